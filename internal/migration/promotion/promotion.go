// Package promotion enables writes on the cluster without the source, which is lost, and refuses to if that would lose known data.
package promotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/lag"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// Config holds the dependencies of a Promoter.
type Config struct {
	Progress *stream.Progress
	Lag      *lag.Monitor
	Comparer *comparison.Comparer
	Proxies  *proxying.Coordinator
	// HasConnected reports whether this term has reached the source in an attempt.
	HasConnected func(attemptNumber uint64) bool
	// Transactions and WaitForArchive are those of migration.Config.
	Transactions   *txn.Manager
	WaitForArchive func(context.Context) error
}

// Promoter acts on a lost source during one term of leadership.
type Promoter struct {
	store  *recordstore.Store
	config Config
}

// New returns the Promoter of the term of store.
func New(store *recordstore.Store, config Config) *Promoter {
	return &Promoter{store: store, config: config}
}

// Promote enables writes on the cluster without the source, which is lost. The migration is then in state.PhaseCompleted,
// so the leader fences a source that returns, and reports the transactions that only the source has.
func (p *Promoter) Promote(ctx context.Context, request state.PromoteRequest) error {
	applied := p.store.Machine.State()
	checked, err := state.Read(applied)
	if err != nil || checked.Phase == state.PhaseCompleted {
		return cmp.Or(err, checked.CheckCompletionIsInEffect("promote", applied.AccessPolicy.Mode))
	}
	if err := checked.CheckPromotionIsPossible(applied.AccessPolicy.Mode); err != nil {
		return err
	}
	if err := p.rejectRunningSource(ctx, checked); err != nil {
		return fmt.Errorf("cannot promote: %w", err)
	}
	// A request that is refused must not have made the stream omit its checks.
	if err := request.CheckConfirmation(checked.GetFenceGuarantee(), checked.Proxy != nil); err != nil {
		return err
	}
	if err := p.waitForReceivedTransactions(ctx, request.AcceptsDifferences); err != nil {
		return fmt.Errorf("cannot promote: %w", err)
	}
	archiveError := p.waitForArchiveBeforePromotion(ctx)
	if archiveError != nil && !request.AcceptsDataLoss {
		return fmt.Errorf("cannot promote: %w. Pass --accept-data-loss to promote the cluster nevertheless", archiveError)
	}
	if err := p.rejectReturnedSource(ctx, checked); err != nil {
		return fmt.Errorf("cannot promote: %w", err)
	}
	isSourceContained := checked.HasUnfinishedRollback && p.containsFencedSource(ctx, checked)
	mayHaveProxiedSessions := p.config.Proxies.MayHaveProxiedSessions(ctx, checked)
	return p.store.CommitRecord(&checked, func(current state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		promoted := state.Promoted{Request: request, CheckedRunNumber: checked.RunNumber, MayHaveProxiedSessions: mayHaveProxiedSessions, Notes: p.listPromotionNotes(applied)}
		if archiveError != nil {
			promoted.Notes = append(promoted.Notes, "The archive is behind. It cannot restore the writes after the promotion until its next backup is complete.")
		}
		stream.AddRelayLogDeletion(transaction, applied)
		transaction.Records = append(transaction.Records, stream.ListInflatedCounterDeletions(applied)...)
		promoted.LostGTIDSet, _, promoted.LossError = p.config.Lag.ReadMissingGTIDs(applied)
		if !request.AcceptsDataLoss {
			promoted.LossError = errors.Join(promoted.LossError, p.validateNoKnownLoss(&current, promoted.LostGTIDSet, isSourceContained))
		}
		if !request.AcceptsDifferences {
			promoted.LossError = errors.Join(promoted.LossError, p.config.Comparer.CheckTablesForPromotion(&current), rejectAmbiguousRows(applied), checkAccountsForPromotion(applied))
		}
		if current.GetFenceGuarantee() == state.FencedContinuously {
			return promoted, nil
		}
		if err := unlogged.PromoteEvents(transaction, applied, &current, p.config.Lag.EstimateSourceTime(applied)); err != nil {
			return nil, err
		}
		return promoted, unlogged.ReplaceMarked(ctx, transaction, p.store.Machine, stream.FindInsertedIDBound)
	})
}

// waitForReceivedTransactions returns once the stream of a lost source has stopped advancing. A promotion discards the rest.
func (p *Promoter) waitForReceivedTransactions(ctx context.Context, acceptsDifferences bool) error {
	const idleTime, applyTimeout = 250 * time.Millisecond, 15 * time.Second
	if acceptsDifferences {
		defer p.config.Progress.BeginPromotion()()
	}
	for isAdvancing := p.store.Machine.State().AccessPolicy.Mode.AcceptsSource(); isAdvancing; {
		before := p.store.Machine.State().SourceGTIDSet()
		if err := cmp.Or(poll.Sleep(ctx, idleTime), p.store.Epoch.Barrier(ctx)); err != nil {
			return err
		}
		isAdvancing = !p.store.Machine.State().SourceGTIDSet().Equal(before)
	}
	if ids := p.config.Transactions.ListStreamBlockers(); len(ids) > 0 {
		return fmt.Errorf("received transactions of the source wait for the table locks of connection %d; end it with KILL, and repeat the command", ids[0])
	}
	if p.config.Progress.IsWaitingForSource() && !acceptsDifferences {
		return errors.New("received transactions follow a statement that the stream must check on the source. Pass --accept-differences to apply them without that check")
	}
	// DDL or a large transaction can take longer than idleTime.
	ctx, cancel := context.WithTimeoutCause(ctx, applyTimeout, fmt.Errorf("timeout of %s expired", applyTimeout))
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		if p.config.Progress.IsWaitingForSource() && acceptsDifferences {
			return errors.New("a received statement cannot be applied without the source; discard it and the later transactions with `transload migrate pause` first")
		}
		if p.config.Progress.IsApplying(p.store.Machine.State().SourceGTIDSet()) || p.hasRelayedTransactions() {
			return errors.New("the stream is still applying received transactions; repeat the command, or discard them with `transload migrate pause` first")
		}
		return p.store.Epoch.Barrier(ctx)
	})
}

// hasRelayedTransactions reports whether the stream will apply transactions that an earlier leader has received.
func (p *Promoter) hasRelayedTransactions() bool {
	applied := p.store.Machine.State()
	current, err := state.Read(applied)
	return err == nil && current.IsFollowing() && !current.Paused && current.Failure == "" && stream.HasRelayedTransactions(applied, current.Source.Address)
}

// waitForArchiveBeforePromotion allows for a running backup and one more, if both are short. A promotion ends an outage, so it waits no longer.
func (p *Promoter) waitForArchiveBeforePromotion(ctx context.Context) error {
	const timeout = 30 * time.Second
	if p.config.WaitForArchive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.config.WaitForArchive(ctx)
}

// containsFencedSource reports whether the source responds, is fenced, and has no transaction that the cluster lacks.
func (p *Promoter) containsFencedSource(ctx context.Context, current state.Record) bool {
	if !fence.IsSourceFenced(ctx, current.Source) {
		return false
	}
	executed, err := source.ReadExecutedGTIDSet(ctx, current.Source)
	return err == nil && p.store.Machine.State().ExecutedGTIDSet().ContainsSet(executed.Subtract(current.ImplicitTruncations))
}

// rejectRunningSource fails if the source answers and may accept writes.
func (p *Promoter) rejectRunningSource(ctx context.Context, current state.Record) error {
	if current.GetFenceGuarantee() == state.FencedContinuously || current.HasUnfinishedRollback && fence.IsSourceFenced(ctx, current.Source) {
		return nil
	}
	return p.checkSourceIsUnreachable(ctx, current.Source)
}

// rejectReturnedSource repeats rejectRunningSource after the waits of a promotion. The timeout bounds what a silent address adds to the outage.
func (p *Promoter) rejectReturnedSource(ctx context.Context, current state.Record) error {
	const timeout = 3 * time.Second
	errTimeout := errors.New("the source does not answer")
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
	defer cancel()
	if err := p.rejectRunningSource(ctx, current); !errors.Is(err, errTimeout) {
		return err
	}
	return nil
}

// checkSourceIsUnreachable cannot prove that the source has stopped, but it catches a wrong confirmation.
func (p *Promoter) checkSourceIsUnreachable(ctx context.Context, config source.Config) error {
	conn, err := source.Connect(ctx, config)
	if err == nil {
		defer conn.Close()
		// A load balancer may fall back to this cluster.
		if errors.Is(fence.RejectOwnCluster(ctx, p.store, conn), fence.ErrOwnCluster) {
			return nil
		}
	} else if source.GetErrorNumber(err) == 0 {
		return context.Cause(ctx)
	}
	return fmt.Errorf("the source %s is running", config)
}

// AbandonUnfencing ends an attempt that waits only to unfence a stopped source. The cluster stays closed to writes.
func (p *Promoter) AbandonUnfencing(ctx context.Context) error {
	checked, err := p.store.Read()
	if err != nil {
		return err
	}
	if err := checked.CheckUnfencingMayBeAbandoned(); err != nil {
		return err
	}
	if err := p.checkSourceIsUnreachable(ctx, checked.Source); err != nil {
		return fmt.Errorf("cannot abort with --source-is-stopped: %w", err)
	}
	return p.store.CommitEvent(&checked, state.UnfencingAbandoned{})
}
