package migration

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// commitBuilder adds to transaction the writes outside the record, and returns the event to commit with them.
// It gets a copy of the record of applied. If it returns state.ErrNoChange, nothing is committed.
type commitBuilder = func(current state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error)

// commitRecord is the only writer of the record. If expected is not nil, the phase and the attempt must still be as in it.
// The wait ends only with the term, so the applied record is current when it returns.
func (c *leaderController) commitRecord(expected *state.Record, build commitBuilder) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	applied := c.machine.State()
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
		SourceGTIDSet: applied.SourceGTIDSet(), ExecutedGTIDSet: applied.ExecutedGTIDSet(),
	}, event)
	if err != nil {
		return ignoreNoChange(err)
	}
	if err := errors.Join(addEffectsToTransaction(effects, next.Selection, &transaction, applied), addRecordToTransaction(&next, &transaction, applied)); err != nil {
		return err
	}
	if err := c.epoch.Commit(c.ctx, &transaction); err != nil {
		return err
	}
	c.logTransition(&current, &next, effects)
	select {
	case c.recordChanged <- struct{}{}:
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

// commitEvent is commitRecord for an event without other writes.
func (c *leaderController) commitEvent(expected *state.Record, event state.Event) error {
	return c.commitRecord(expected, func(state.Record, *statemachine.State, *logentry.Transaction) (state.Event, error) { return event, nil })
}

// commitWrites is commitRecord for writes that depend on the record and do not change it.
func (c *leaderController) commitWrites(expected *state.Record, build func(state.Record, *logentry.Transaction) error) error {
	return c.commitRecord(expected, func(current state.Record, _ *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		return state.RecordKept{}, build(current, transaction)
	})
}

func (c *leaderController) logTransition(previous, next *state.Record, effects state.Effects) {
	if next.Phase != previous.Phase {
		c.logger.Info("migration phase changed", "from", previous.Phase, "to", next.Phase)
	}
	if effects.ComparisonCause != "" {
		c.logger.Warn("all tables must be compared before a cutover or rollback", "cause", effects.ComparisonCause)
	}
	if next.SourceOnlyGTIDSet != previous.SourceOnlyGTIDSet && next.SourceOnlyGTIDSet != "" {
		c.logger.Error("the old source has committed transactions after the cutover, which the cluster lacks", "gtid_set", next.SourceOnlyGTIDSet)
	}
}

// comparisonRequestRecordName has "index:" and the log index of the last state.Effects.ComparisonCause.
const comparisonRequestRecordName = state.RecordPrefix + "relaxed_restart"

func addEffectsToTransaction(effects state.Effects, selection source.Selection, transaction *logentry.Transaction, applied *statemachine.State) error {
	transaction.AccessPolicy, transaction.ResetGTIDs = effects.AccessPolicy, effects.ResetGTIDSet
	conditions := &transaction.Conditions
	conditions.SourceGTIDs, conditions.CatalogVersion, conditions.NoTables = effects.RequiredSourceGTIDSet, effects.RequiredCatalogVersion, effects.RequiresNoTables
	if effects.ComparisonCause != "" {
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: comparisonRequestRecordName, Value: fmt.Append(nil, "index:", applied.AppliedIndex)})
	}
	if effects.ReorderedGTIDSet != "" {
		transaction.Records = append(transaction.Records, stream.NewComparisonRequests(applied.Catalog, selection, effects.ReorderedGTIDSet)...)
	}
	if effects.DropsReverseAccount {
		return changeAccounts(transaction, applied, formatDropUser(reverseUser))
	}
	return nil
}

// addRecordToTransaction makes transaction store r, on the condition that the record is still as in applied.
func addRecordToTransaction(r *state.Record, transaction *logentry.Transaction, applied *statemachine.State) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	scope := logentry.RecordWrite{Name: schemachange.ScopeRecordName}
	if r.Reverse != nil {
		limits := schemachange.Scope{
			Allowed: r.Databases, Denied: catalog.ListSystemDatabases(), ExcludedTables: r.ExcludedTables, DisabledEngines: r.Reverse.Restrictions.DisabledEngines,
			IsMySQL57: r.SourceIsMySQL57, SourceLimits: r.Reverse.Restrictions.SourceLimits,
		}
		if scope.Value, err = limits.Encode(); err != nil {
			return err
		}
	}
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: state.RecordName, Value: encoded}, scope)
	if r.Phase == state.PhaseCuttingOver && r.SourceIsMySQL57 { // The cutover compares the definitions with the source's.
		transaction.Records = append(transaction.Records, markedDefinitionsRecord)
	}
	// The record stays through an aborted second cutover.
	switch r.Phase {
	case PhaseRestoringSource, PhaseRolledBack:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName, Value: []byte(PhaseRolledBack)})
	case PhaseCompleted:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName})
	}
	transaction.Conditions.Records = append(transaction.Conditions.Records, logentry.RecordWrite{Name: state.RecordName, Value: applied.Record(state.RecordName)})
	return nil
}
