package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// waitForReceivedTransactions returns once the stream of a lost source has stopped advancing. A promotion discards the rest.
func (c *leaderController) waitForReceivedTransactions(ctx context.Context, acceptsDifferences bool) error {
	const idleTime, applyTimeout = 250 * time.Millisecond, 15 * time.Second
	if acceptsDifferences {
		defer c.streamProgress.BeginPromotion()()
	}
	for isAdvancing := c.machine.State().AccessPolicy.Mode.AcceptsSource(); isAdvancing; {
		before := c.machine.State().SourceGTIDSet()
		if err := cmp.Or(poll.Sleep(ctx, idleTime), c.epoch.Barrier(ctx)); err != nil {
			return err
		}
		isAdvancing = !c.machine.State().SourceGTIDSet().Equal(before)
	}
	if ids := c.manager.config.Transactions.ListStreamBlockers(); len(ids) > 0 {
		return fmt.Errorf("received transactions of the source wait for the table locks of connection %d; end it with KILL, and repeat the command", ids[0])
	}
	if c.streamProgress.IsWaitingForSource() && !acceptsDifferences {
		return errors.New("received transactions follow a statement that the stream must check on the source. Pass --accept-differences to apply them without that check")
	}
	// DDL or a large transaction can take longer than idleTime.
	ctx, cancel := context.WithTimeoutCause(ctx, applyTimeout, fmt.Errorf("timeout of %s expired", applyTimeout))
	defer cancel()
	return poll.WaitUntil(ctx, func() error {
		if c.streamProgress.IsWaitingForSource() && acceptsDifferences {
			return errors.New("a received statement cannot be applied without the source; discard it and the later transactions with `transload migrate pause` first")
		}
		if c.streamProgress.IsApplying(c.machine.State().SourceGTIDSet()) || c.hasRelayedTransactions() {
			return errors.New("the stream is still applying received transactions; repeat the command, or discard them with `transload migrate pause` first")
		}
		return c.epoch.Barrier(ctx)
	})
}

// hasRelayedTransactions reports whether the stream will apply transactions that an earlier leader has received.
func (c *leaderController) hasRelayedTransactions() bool {
	applied := c.machine.State()
	current, err := state.Read(applied)
	return err == nil && current.IsFollowing() && !current.Paused && current.Failure == "" && stream.HasRelayedTransactions(applied, current.Source.Address)
}

// Promote enables writes on the cluster without the source, which is lost. The migration is then in PhaseCompleted,
// so the leader fences a source that returns, and reports the transactions that only the source has.
func (m *Manager) Promote(ctx context.Context, request PromoteRequest) (Status, error) {
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		applied := c.machine.State()
		checked, err := state.Read(applied)
		if err != nil || checked.Phase == PhaseCompleted {
			return cmp.Or(err, checked.CheckCompletionIsInEffect("promote", applied.AccessPolicy.Mode))
		}
		if err := checked.CheckPromotionIsPossible(applied.AccessPolicy.Mode); err != nil {
			return err
		}
		if err := c.rejectRunningSource(ctx, checked); err != nil {
			return fmt.Errorf("cannot promote: %w", err)
		}
		// A request that is refused must not have made the stream omit its checks.
		if err := request.CheckConfirmation(checked.GetFenceGuarantee(), checked.Proxy != nil); err != nil {
			return err
		}
		if err := c.waitForReceivedTransactions(ctx, request.AcceptsDifferences); err != nil {
			return fmt.Errorf("cannot promote: %w", err)
		}
		archiveError := c.waitForArchiveBeforePromotion(ctx)
		if archiveError != nil && !request.AcceptsDataLoss {
			return fmt.Errorf("cannot promote: %w. Pass --accept-data-loss to promote the cluster nevertheless", archiveError)
		}
		if err := c.rejectReturnedSource(ctx, checked); err != nil {
			return fmt.Errorf("cannot promote: %w", err)
		}
		isSourceContained := checked.HasUnfinishedRollback && c.containsFencedSource(ctx, checked)
		mayHaveProxiedSessions := c.mayHaveProxiedSessions(ctx, checked)
		return c.store.CommitRecord(&checked, func(current state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
			promoted := state.Promoted{Request: request, CheckedRunNumber: checked.RunNumber, MayHaveProxiedSessions: mayHaveProxiedSessions, Notes: c.listPromotionNotes(applied)}
			if archiveError != nil {
				promoted.Notes = append(promoted.Notes, "The archive is behind. It cannot restore the writes after the promotion until its next backup is complete.")
			}
			stream.AddRelayLogDeletion(transaction, applied)
			transaction.Records = append(transaction.Records, stream.ListInflatedCounterDeletions(applied)...)
			promoted.LostGTIDSet, _, promoted.LossError = c.readMissingGTIDs(applied)
			if !request.AcceptsDataLoss {
				promoted.LossError = errors.Join(promoted.LossError, c.validateNoKnownLoss(&current, promoted.LostGTIDSet, isSourceContained))
			}
			if !request.AcceptsDifferences {
				promoted.LossError = errors.Join(promoted.LossError, c.comparer.CheckTablesForPromotion(&current), rejectAmbiguousRows(applied), checkAccountsForPromotion(applied))
			}
			if current.GetFenceGuarantee() == state.FencedContinuously {
				return promoted, nil
			}
			if err := unlogged.PromoteEvents(transaction, applied, &current, c.estimateSourceTime(applied)); err != nil {
				return nil, err
			}
			return promoted, unlogged.ReplaceMarked(ctx, transaction, c.machine, stream.FindInsertedIDBound)
		})
	})
}

// waitForArchiveBeforePromotion allows for a running backup and one more. A promotion ends an outage, so it waits no longer.
func (c *leaderController) waitForArchiveBeforePromotion(ctx context.Context) error {
	const timeout = 30 * time.Second
	if c.manager.config.WaitForArchive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.manager.config.WaitForArchive(ctx)
}

func rejectAmbiguousRows(applied *statemachine.State) error {
	if backlog := confirm.ReadBacklog(applied); backlog != nil && len(backlog.AmbiguousTables) > 0 {
		return fmt.Errorf("cannot promote: the source has not confirmed the ambiguous rows of %s. Pass --accept-differences to promote the cluster as it is",
			strings.Join(backlog.AmbiguousTables, ", "))
	}
	return nil
}

// containsFencedSource reports whether the source responds, is fenced, and has no transaction that the cluster lacks.
func (c *leaderController) containsFencedSource(ctx context.Context, current state.Record) bool {
	if !fence.IsSourceFenced(ctx, current.Source) {
		return false
	}
	executed, err := source.ReadExecutedGTIDSet(ctx, current.Source)
	return err == nil && c.machine.State().ExecutedGTIDSet().ContainsSet(executed.Subtract(current.ImplicitTruncations))
}

// rejectRunningSource fails if the source answers and may accept writes.
func (c *leaderController) rejectRunningSource(ctx context.Context, current state.Record) error {
	if current.GetFenceGuarantee() == state.FencedContinuously || current.HasUnfinishedRollback && fence.IsSourceFenced(ctx, current.Source) {
		return nil
	}
	return c.checkSourceIsUnreachable(ctx, current.Source)
}

// rejectReturnedSource repeats rejectRunningSource after the waits of a promotion. The timeout bounds what a silent address adds to the outage.
func (c *leaderController) rejectReturnedSource(ctx context.Context, current state.Record) error {
	const timeout = 3 * time.Second
	errTimeout := errors.New("the source does not answer")
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errTimeout)
	defer cancel()
	if err := c.rejectRunningSource(ctx, current); !errors.Is(err, errTimeout) {
		return err
	}
	return nil
}

// checkSourceIsUnreachable cannot prove that the source has stopped, but it catches a wrong confirmation.
func (c *leaderController) checkSourceIsUnreachable(ctx context.Context, config source.Config) error {
	conn, err := source.Connect(ctx, config)
	if err == nil {
		defer conn.Close()
		// A load balancer may fall back to this cluster.
		if errors.Is(fence.RejectOwnCluster(ctx, c.store, conn), fence.ErrOwnCluster) {
			return nil
		}
	} else if source.GetErrorNumber(err) == 0 {
		return context.Cause(ctx)
	}
	return fmt.Errorf("the source %s is running", config)
}

// abandonUnfencing ends an attempt that waits only to unfence a stopped source. The cluster stays closed to writes.
func (c *leaderController) abandonUnfencing(ctx context.Context) error {
	checked, err := c.store.Read()
	if err != nil {
		return err
	}
	if err := checked.CheckUnfencingMayBeAbandoned(); err != nil {
		return err
	}
	if err := c.checkSourceIsUnreachable(ctx, checked.Source); err != nil {
		return fmt.Errorf("cannot abort with --source-is-stopped: %w", err)
	}
	return c.store.CommitEvent(&checked, state.UnfencingAbandoned{})
}
