package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// A rollback mirrors a cutover:
//
//	completed        -> rolling_back      fences the cluster
//	rolling_back     -> completed         the attempt is aborted, and the cluster is writable again
//	rolling_back     -> restoring_source  the source has every transaction; only now may it be unfenced
//	restoring_source -> rolled_back       the source is writable; only now may the persisted fence be removed
//	restoring_source -> completed         Promote, after the loss of the source

// Rollback fences the cluster, waits until the source has applied its last transactions, and unfences the source.
func (m *Manager) Rollback(ctx context.Context, request RollbackRequest) (Status, error) {
	timeout, err := resolveTimeout(request.Timeout)
	if err != nil {
		return m.Status(), err
	}
	var warnings []string
	status, err := m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		// The wait for the source and the comparisons each have timeout.
		checkContext, cancel := context.WithTimeoutCause(ctx, 2*timeout-request.ElapsedTime, fmt.Errorf("timeout of %s expired", timeout))
		defer cancel()
		if err := c.beginRollback(ctx, checkContext, timeout, request.AttemptNumber); err != nil {
			return err
		}
		current, err := c.waitForAttemptEnd(ctx)
		if err == nil && current.Phase != PhaseRolledBack {
			return fmt.Errorf("the rollback was aborted, and the cluster accepts writes again: %s", current.AttemptFailure)
		}
		warnings = current.RollbackWarnings
		return err
	})
	status.Warnings = warnings
	return status, err
}

func (c *leaderController) beginRollback(ctx, checkContext context.Context, timeout time.Duration, attemptNumber uint64) error {
	checked, err := c.store.Read()
	if err != nil {
		return err
	}
	if needsAttempt, err := checked.NeedsRollbackAttempt(attemptNumber); errors.Is(err, state.ErrLeftoverFence) {
		return c.addEventHint(checkContext, checked, err)
	} else if !needsAttempt {
		return err
	}
	defer c.reverse.AddRollbackWaiter()()
	throttle := c.reverse.StartCommitThrottle(ctx, checked.Source, timeout)
	defer throttle.Stop()
	for isRepeated := true; isRepeated; {
		err = c.reverse.WaitUntilReady(checkContext, checked, timeout, throttle)
		if errors.Is(err, state.ErrSuperseded) {
			return nil // A concurrent request began an attempt, and this one joins it.
		} else if err == nil {
			err = c.checkTablesBeforeFreeze(checkContext, checked, timeout)
		}
		// recoverWorkers restarts such an applier.
		current, readError := c.store.Read()
		isRepeated = errors.Is(err, reverse.ErrApplierFailed) && readError == nil && current.HasAddedWorkers() && poll.Sleep(checkContext, poll.MinimumRetryDelay) == nil
	}
	if err == nil {
		err = c.reverse.ValidateSettingsForSource(checkContext, checked)
	}
	var resumeEvents func()
	if err == nil {
		resumeEvents, err = c.pauseEvents(ctx, checkContext)
	}
	if err != nil {
		return fmt.Errorf("cannot roll back: %w", err)
	}
	defer resumeEvents()
	if checked.Proxy != nil {
		c.reverse.WaitForLowLag(ctx, checked)
	}
	throttle.Stop() // The drain waits for commits.
	c.drainProxies(ctx, checked, proxy.DrainRequest{AttemptNumber: checked.AttemptNumber + 1})
	return c.store.CommitEvent(nil, state.RollbackBegan{
		CheckedAttemptNumber: checked.AttemptNumber, Time: time.Now(), Timeout: timeout, ClusterIsReadOnly: c.epoch.State().AccessPolicy.Mode == logentry.AccessReadOnly,
	})
}

// pauseEvents waits, until checkContext ends, for the event runs that have committed. The fence would end such a body, and neither side would
// run the rest. A pause delays the other events, whose times the source may skip, so they catch up between pauses of growing length.
func (c *leaderController) pauseEvents(ctx, checkContext context.Context) (resume func(), err error) {
	const catchUpTime = 2 * time.Second
	for timeout := time.Second; ; timeout = min(2*timeout, time.Minute) {
		pause, resume := context.WithCancel(ctx)
		timer := time.AfterFunc(timeout, resume)
		if err = c.manager.config.PauseEvents(pause); timer.Stop() && err == nil {
			return resume, nil
		}
		if resume(); poll.Sleep(checkContext, catchUpTime) != nil {
			return nil, cmp.Or(err, context.Cause(checkContext))
		}
	}
}

func (c *leaderController) runRollbackAttempt(ctx context.Context, current state.Record) error {
	err := c.runAttempt(ctx, current.Attempt, func(ctx context.Context) error {
		if err := c.reverse.Drain(ctx, current); err != nil {
			return err
		}
		return c.checkTablesInFreeze(ctx, current)
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	failpoint.Trigger("rollback-after-drain")
	ended, applied := state.RollbackDrainEnded{Failure: state.DescribeError(err)}, c.machine.State()
	if _, hasChanged := reverse.ListChangedSettings(current.Reverse, applied)[reverse.EventSchedulerVariable]; hasChanged {
		ended.IsEventSchedulerOn = new(c.manager.config.Engine.IsEventSchedulerOn(applied))
	}
	return c.store.CommitEvent(&current, ended)
}

// restoreSource makes the source writable but keeps the persisted super_read_only, so that a source that dies in this
// phase restarts fenced, and Promote is safe.
func (c *leaderController) restoreSource(ctx context.Context, current state.Record) error {
	session, err := fence.OpenSession(ctx, c.store, current)
	if err != nil {
		return err
	}
	defer session.Close()
	err = c.store.CommitEvent(&current, state.UnfencingBegan{})
	if err != nil {
		return err
	}
	warnings, err := reverse.CopyChangedSettings(ctx, session, reverse.ListChangedSettings(current.Reverse, c.machine.State()))
	if err != nil {
		return err
	}
	if err := session.LiftWithoutEvents(ctx, current); err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	return c.store.CommitEvent(&current, state.SourceRestored{Warnings: warnings})
}

// finishRollback follows the freeze, and starts the stream again. The persisted fence outlasts the events that
// the cluster has completed, which a restart of the source would otherwise run again.
func (c *leaderController) finishRollback(ctx context.Context, current state.Record) error {
	session, err := fence.OpenSession(ctx, c.store, current)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.LiftWithoutEvents(ctx, current); err != nil {
		return err
	}
	warnings, lastEventTime, err := session.RestoreEvents(ctx, c.machine.State(), current)
	if err == nil {
		err = session.Lift(ctx, current, fence.Permanently)
	}
	if err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	if err := reverse.EndReverseStream(ctx, session, current.Attempt.OriginalValues); err != nil {
		return err
	}
	failpoint.Trigger("rollback-before-scheduler")
	if err := session.WaitForClock(ctx, lastEventTime); err != nil {
		return err
	}
	skipWarnings, err := session.ResumeSourceEvents(ctx, current)
	if err != nil {
		return err
	}
	skips, err := session.SkipUnrecordedEventRuns(ctx, c.machine.State(), current)
	if err != nil {
		return err
	}
	return c.store.CommitRecord(&current, func(_ state.Record, _ *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		transaction.Records = skips
		return state.RollbackCompleted{Warnings: slices.Concat(warnings, skipWarnings)}, nil
	})
}
