// Package recordstore commits the events of package state to the replicated log.
package recordstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Store reads and commits the record during one term of leadership.
type Store struct {
	Epoch   *commit.Epoch
	Machine *statemachine.Machine
	Logger  *slog.Logger
	// Changed receives a value after each commit, unless it has one.
	Changed chan struct{}

	// ctx ends with the term.
	ctx context.Context
	// mutex serializes changes of the record.
	mutex sync.Mutex
}

// New returns the store of the term of epoch. ctx must end with that term.
func New(ctx context.Context, epoch *commit.Epoch, machine *statemachine.Machine, logger *slog.Logger) *Store {
	return &Store{Epoch: epoch, Machine: machine, Logger: logger, Changed: make(chan struct{}, 1), ctx: ctx}
}

// Read returns the applied record.
func (s *Store) Read() (state.Record, error) { return state.Read(s.Machine.State()) }

// ConfirmPhase succeeds only if a quorum has confirmed, during the call, that expected is current.
func (s *Store) ConfirmPhase(ctx context.Context, expected state.Record) error {
	if err := s.Epoch.Barrier(ctx); err != nil {
		return err
	}
	current, err := s.Read()
	return cmp.Or(err, current.CheckPhase(&expected))
}

// Builder adds to transaction the writes outside the record, and returns the event to commit with them.
// It gets a copy of the record of applied. If it returns state.ErrNoChange, nothing is committed.
type Builder = func(current state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error)

// CommitRecord is the only writer of the record. If expected is not nil, the phase and the attempt must still be as in it.
// The wait ends only with the term, so the applied record is current when it returns.
func (s *Store) CommitRecord(expected *state.Record, build Builder) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	applied := s.Machine.State()
	current, err := state.Read(applied)
	if err == nil && expected != nil {
		err = current.CheckPhase(expected)
	}
	if err != nil {
		return err
	}
	var transaction logentry.Transaction
	event, err := build(current.Clone(), applied, &transaction)
	if err != nil {
		return ignoreNoChange(err)
	}
	next, effects, err := state.Apply(current, state.Cluster{
		ServerUUID: applied.ServerUUID, AccessMode: applied.AccessPolicy.Mode, CatalogVersion: applied.Catalog.Version,
		SourceGTIDSet: applied.SourceGTIDSet(), ExecutedGTIDSet: applied.ExecutedGTIDSet(), SourceEndGTIDSet: s.Epoch.PredictSourceEndGTIDs(),
	}, event)
	if err != nil {
		return ignoreNoChange(err)
	}
	if err := errors.Join(addEffectsToTransaction(effects, &transaction, applied), AddRecordToTransaction(&next, &transaction, applied)); err != nil {
		return err
	}
	if err := s.Epoch.Commit(s.ctx, &transaction); err != nil {
		return err
	}
	s.logTransition(&current, &next, effects)
	select {
	case s.Changed <- struct{}{}:
	default:
	}
	return nil
}

func ignoreNoChange(err error) error {
	if errors.Is(err, state.ErrNoChange) {
		return nil
	}
	return err
}

// CommitEvent is CommitRecord for an event and writes that are already known.
func (s *Store) CommitEvent(expected *state.Record, event state.Event, writes ...logentry.RecordWrite) error {
	return s.CommitRecord(expected, func(_ state.Record, _ *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		transaction.Records = slices.Clone(writes)
		return event, nil
	})
}

// CommitWrites is CommitRecord for writes that depend on the record and do not change it. It commits nothing if build adds no record.
func (s *Store) CommitWrites(expected *state.Record, build func(state.Record, *logentry.Transaction) error) error {
	return s.CommitRecord(expected, func(current state.Record, _ *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		if err := build(current, transaction); err != nil || len(transaction.Records) == 0 {
			return nil, cmp.Or(err, state.ErrNoChange)
		}
		return state.RecordKept{}, nil
	})
}

func (s *Store) logTransition(previous, next *state.Record, effects state.Effects) {
	if next.Phase != previous.Phase {
		s.Logger.Info("migration phase changed", "from", previous.Phase, "to", next.Phase)
	}
	if effects.ComparisonCause != "" {
		s.Logger.Warn("all tables must be compared before a cutover or rollback", "cause", effects.ComparisonCause)
	}
	if next.SourceOnlyGTIDSet != previous.SourceOnlyGTIDSet && next.SourceOnlyGTIDSet != "" {
		s.Logger.Error("the old source has committed transactions after the cutover, which the cluster lacks", "gtid_set", next.SourceOnlyGTIDSet)
	}
}

// SubtractCommittedGTIDs returns the text of the GTIDs of executed that the cluster has not committed.
func (s *Store) SubtractCommittedGTIDs(ctx context.Context, executed gtid.Set) (string, error) {
	if executed.Subtract(s.Machine.State().ExecutedGTIDSet()).IsEmpty() {
		return "", nil
	}
	// The reverse stream can deliver a committed transaction before the state of this node shows it.
	if err := s.Epoch.Barrier(ctx); err != nil {
		return "", err
	}
	return executed.Subtract(s.Machine.State().ExecutedGTIDSet()).String(), nil
}

// HasAttemptAfter reports whether an attempt has begun since the record was checked.
func (s *Store) HasAttemptAfter(checked state.Record) bool {
	current, err := s.Read()
	return err == nil && current.AttemptNumber != checked.AttemptNumber
}

// WaitForState returns when check reports true, or fails, for an applied state.
func (s *Store) WaitForState(ctx context.Context, check func(*statemachine.State) (bool, error)) error {
	for applied := s.Machine.State(); ; {
		isMet, err := check(applied)
		if isMet || err != nil {
			return err
		}
		if applied, err = s.Machine.WaitForChange(ctx, applied.AppliedIndex); err != nil {
			return err
		}
	}
}
