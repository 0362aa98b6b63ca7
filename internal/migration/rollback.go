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
	"github.com/transload/transload/internal/migration/source"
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
	checked, err := state.Read(c.machine.State())
	if err != nil {
		return err
	}
	if needsAttempt, err := checked.NeedsRollbackAttempt(attemptNumber); errors.Is(err, state.ErrLeftoverFence) {
		return c.addEventHint(checkContext, checked, err)
	} else if !needsAttempt {
		return err
	}
	c.rollbackWaiterCount.Add(1)
	defer c.rollbackWaiterCount.Add(-1)
	throttle := c.startCommitThrottle(ctx, checked.Source, timeout)
	defer throttle.stop()
	for isRepeated := true; isRepeated; {
		err = c.waitForReverseStream(checkContext, checked, timeout, throttle)
		if errors.Is(err, state.ErrSuperseded) {
			return nil // A concurrent request began an attempt, and this one joins it.
		} else if err == nil {
			err = c.checkTablesBeforeFreeze(checkContext, checked, timeout)
		}
		// recoverWorkers restarts such an applier.
		current, readError := state.Read(c.machine.State())
		isRepeated = errors.Is(err, errApplierFailed) && readError == nil && current.HasAddedWorkers() && poll.Sleep(checkContext, minimumRetryDelay) == nil
	}
	if err == nil {
		err = c.validateSettingsForSource(checkContext, checked)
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
		c.waitForLowReverseLag(ctx, checked)
	}
	throttle.stop() // The drain waits for commits.
	c.drainProxies(ctx, checked, proxy.DrainRequest{AttemptNumber: checked.AttemptNumber + 1})
	return c.commitEvent(nil, state.RollbackBegan{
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

// waitForReverseStream keeps a broken or lagging stream from causing a useless freeze.
// It measures the stream once more, so that the comparison after a recent restart or error of the source precedes the freeze.
func (c *leaderController) waitForReverseStream(ctx context.Context, checked state.Record, timeout time.Duration, throttle *commitThrottle) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %s expired", timeout))
	defer cancel()
	ctx, cancelOnAttempt := cancelWhen(ctx, state.ErrSuperseded, func() bool { return c.hasAttemptAfter(checked) })
	defer cancelOnAttempt()
	err := poll.WaitUntil(ctx, func() error {
		if err := checkReverseStatus(c.reverseStatus.Load()); err != nil {
			return err
		}
		var measurementError, lockError error
		err := c.runOnReverseSession(ctx, func(sessionContext context.Context, session controlSession) error {
			if _, measurementError = c.measureReverseStream(sessionContext, session); measurementError == nil {
				lockError = c.endRowLockHolders(sessionContext, session, false)
			}
			return measurementError
		})
		return cmp.Or(checkReverseStatus(c.reverseStatus.Load()), measurementError, lockError, err, c.checkResyncHasEnded())
	})
	// On a slow source, even maxReverseLag would make a long freeze.
	for err == nil && throttle.isActive.Load() && ctx.Err() == nil {
		_ = poll.Sleep(ctx, minimumRetryDelay)
	}
	if c.hasAttemptAfter(checked) {
		return state.ErrSuperseded
	}
	return err
}

// hasAttemptAfter reports whether an attempt has begun since the record was checked.
func (c *leaderController) hasAttemptAfter(checked state.Record) bool {
	current, err := state.Read(c.machine.State())
	return err == nil && current.AttemptNumber != checked.AttemptNumber
}

func checkReverseStatus(status *ReverseStreamStatus) error {
	switch {
	case status == nil:
		return errors.New("the reverse stream has not started")
	case !status.Running:
		return errors.New("the reverse stream is not running: " + status.Error)
	case status.LagTransactions > maxReverseLag:
		return fmt.Errorf("the source is %d transactions behind the cluster; repeat the command with a longer --timeout", status.LagTransactions)
	default:
		return nil
	}
}

func (c *leaderController) runRollbackAttempt(ctx context.Context, current state.Record) error {
	err := c.runAttempt(ctx, current.Attempt, func(ctx context.Context) error {
		if err := c.drainReverseStream(ctx, current); err != nil {
			return err
		}
		return c.checkTablesInFreeze(ctx, current)
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	failpoint.Trigger("rollback-after-drain")
	ended, applied := state.RollbackDrainEnded{Failure: describeError(err)}, c.machine.State()
	if _, hasChanged := listChangedSettings(current.Reverse, applied)[eventSchedulerVariable]; hasChanged {
		ended.IsEventSchedulerOn = new(c.manager.config.Engine.IsEventSchedulerOn(applied))
	}
	return c.commitEvent(&current, ended)
}

func (c *leaderController) drainReverseStream(ctx context.Context, current state.Record) error {
	const pollInterval = 2 * time.Millisecond
	session, err := c.openControlSession(ctx, current)
	if err != nil {
		return err
	}
	defer session.Close()
	failpoint.Trigger("rollback-before-drain")
	if err := c.detectSourceRestart(ctx, session); err != nil {
		return err
	}
	if err := c.checkResyncHasEnded(); err != nil {
		return fmt.Errorf("%w; repeat the command", err)
	}
	for isRestarted, unblockTime := false, time.Now(); ; {
		if time.Since(unblockTime) > reverseStatusInterval {
			c.endApplierBlockers(ctx, session)
			unblockTime = time.Now()
		}
		status, err := c.measureReverseStream(ctx, session)
		switch {
		case err != nil:
			return err
		case status.LagTransactions == 0:
			if err := checkUnfencePrivileges(ctx, current); err != nil {
				return err
			}
			if err := c.endRowLockHolders(ctx, session, true); err != nil {
				return err
			}
			if _, err := c.endNamedLockHolders(ctx, session, current); err != nil {
				return err
			}
			return c.confirmReverseStreamEnd(ctx, session)
		case !status.Running && isRestarted:
			return errors.New("the reverse stream is not running: " + status.Error)
		case !status.Running:
			// It may still point at the previous leader.
			err, isRestarted = c.startReverseStream(ctx, session, current), true
		case poll.Sleep(ctx, pollInterval) != nil:
			err = fmt.Errorf("%w: the source lacks %d transactions", context.Cause(ctx), status.LagTransactions)
		}
		if err != nil {
			return err
		}
	}
}

// restoreSource makes the source writable but keeps the persisted super_read_only, so that a source that dies in this
// phase restarts fenced, and Promote is safe.
func (c *leaderController) restoreSource(ctx context.Context, current state.Record) error {
	session, err := c.openControlSession(ctx, current)
	if err != nil {
		return err
	}
	defer session.Close()
	err = c.commitEvent(&current, state.UnfencingBegan{})
	if err != nil {
		return err
	}
	warnings, err := session.copyChangedSettings(ctx, listChangedSettings(current.Reverse, c.machine.State()))
	if err != nil {
		return err
	}
	if err := session.liftFenceWithoutEvents(ctx, current); err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	return c.commitEvent(&current, state.SourceRestored{Warnings: warnings})
}

// liftFenceWithoutEvents makes the source writable until its next restart, which would also have started its scheduler.
func (s controlSession) liftFenceWithoutEvents(ctx context.Context, current state.Record) error {
	// MySQL 5.7 has started such events under the fence already, which hasSchedulerStayedOff must see.
	if s.Dialect() != source.MySQL57 {
		if err := s.stopEventScheduler(ctx, current); err != nil {
			return err
		}
	}
	return s.liftFence(ctx, current, untilRestart)
}

// finishRollback follows the freeze, and starts the stream again. The persisted fence outlasts the events that
// the cluster has completed, which a restart of the source would otherwise run again.
func (c *leaderController) finishRollback(ctx context.Context, current state.Record) error {
	session, err := c.openControlSession(ctx, current)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.liftFenceWithoutEvents(ctx, current); err != nil {
		return err
	}
	warnings, lastEventTime, err := session.restoreEvents(ctx, c.machine.State(), current)
	if err == nil {
		err = session.liftFence(ctx, current, permanently)
	}
	if err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	if err := session.endReverseStream(ctx, current.Attempt.OriginalValues); err != nil {
		return err
	}
	failpoint.Trigger("rollback-before-scheduler")
	if err := session.waitForClock(ctx, lastEventTime); err != nil {
		return err
	}
	skipWarnings, err := c.resumeSourceEvents(ctx, session, current)
	if err != nil {
		return err
	}
	skips, err := session.skipUnrecordedEventRuns(ctx, c.machine.State(), current)
	if err != nil {
		return err
	}
	return c.commitRecord(&current, func(_ state.Record, _ *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		transaction.Records = skips
		return state.RollbackCompleted{Warnings: slices.Concat(warnings, skipWarnings)}, nil
	})
}
