package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/store/logentry"
)

// Rollback fences the cluster, waits until the source has applied its last transactions, and unfences the source.
func (c *Coordinator) Rollback(ctx context.Context, request RollbackRequest) (warnings []string, err error) {
	timeout, err := resolveTimeout(request.Timeout)
	if err != nil {
		return nil, err
	}
	checkContext, cancel := newRollbackCheckContext(ctx, timeout, request.ElapsedTime)
	defer cancel()
	defer c.spareConnections.closeAll()
	if err := c.beginRollback(ctx, checkContext, timeout, request.AttemptNumber); err != nil {
		return nil, err
	}
	current, err := c.WaitForAttemptEnd(ctx)
	if err == nil && current.Phase != state.PhaseRolledBack {
		return nil, fmt.Errorf("the rollback was aborted, and the cluster accepts writes again: %s", current.AttemptFailure)
	}
	if warnings = current.RollbackWarnings; current.Fence.ChannelControl == profile.ControlByOperator {
		warnings = append(slices.Clip(warnings), reverse.OperatorRemovalNote)
	}
	return warnings, err
}

func (c *Coordinator) beginRollback(ctx, checkContext context.Context, timeout time.Duration, attemptNumber uint64) error {
	checked, err := c.store.Read()
	if err != nil {
		return err
	}
	if needsAttempt, err := checked.NeedsRollbackAttempt(attemptNumber); errors.Is(err, state.ErrLeftoverFence) {
		return c.addEventHint(checkContext, checked, err)
	} else if !needsAttempt {
		return err
	}
	defer c.config.Reverse.AddRollbackWaiter()()
	defer c.config.Reverse.AllowRebuilds()()
	throttle := c.config.Reverse.StartCommitThrottle(ctx, checked.Source, timeout)
	defer throttle.Stop()
	waitUntilReady := func(ctx context.Context) error {
		return c.config.Reverse.WaitUntilReady(ctx, checked, timeout, throttle)
	}
	if err = c.checkRollback(checkContext, checked, timeout, waitUntilReady); err == nil {
		defer c.config.Reverse.BeginFenceLift()()
	}
	// The freeze must not lift the fence of a large schema. The checks are repeated after each part, and its time does not count.
	const maxUncheckedLiftTime = 250 * time.Millisecond
	liftStart := time.Now()
	for err == nil && c.config.Reverse.PrepareFenceLift(ctx, checked, timeout) {
		var cancel context.CancelFunc
		checkContext, cancel = newRollbackCheckContext(ctx, timeout, 0)
		defer cancel()
		err = c.checkRollback(checkContext, checked, timeout, waitUntilReady)
		liftStart = time.Now()
	}
	// The lift stalls the source's applier for as long as it takes, which is seconds with thousands of tables.
	hasStalledApplier := time.Since(liftStart) > maxUncheckedLiftTime
	if err == nil && hasStalledApplier {
		var cancel context.CancelFunc
		checkContext, cancel = newRollbackCheckContext(ctx, timeout, 0)
		defer cancel()
		if err = waitUntilReady(checkContext); err == nil {
			c.config.Reverse.PrepareCounters(checkContext, checked)
		}
	}
	if errors.Is(err, state.ErrSuperseded) && c.store.HasAttemptAfter(checked) {
		return nil // A concurrent request began an attempt, and this one joins it.
	}
	var resumeEvents func()
	if err == nil {
		resumeEvents, err = c.pauseEvents(ctx, checkContext)
	}
	if err != nil {
		return fmt.Errorf("cannot roll back: %w", err)
	}
	defer resumeEvents()
	c.spareConnections.open(checkContext, checked.Source)
	if checked.Proxy != nil || hasStalledApplier {
		c.config.Reverse.WaitForLowLag(ctx, checked)
	}
	throttle.Stop() // The drain waits for commits.
	c.config.Proxies.Drain(ctx, checked, proxy.DrainRequest{AttemptNumber: checked.AttemptNumber + 1}, func() {})
	return c.store.CommitEvent(nil, state.RollbackBegan{
		CheckedAttemptNumber: checked.AttemptNumber, Time: time.Now(), Timeout: timeout, ClusterIsReadOnly: c.store.Epoch.State().AccessPolicy.Mode == logentry.AccessReadOnly,
	})
}

// newRollbackCheckContext gives timeout to both the wait for the source and the comparisons.
func newRollbackCheckContext(ctx context.Context, timeout, elapsedTime time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, 2*timeout-elapsedTime, fmt.Errorf("timeout of %s expired", timeout))
}

// checkRollback makes every check that is possible without a freeze, and then prepares the counters.
func (c *Coordinator) checkRollback(ctx context.Context, checked state.Record, timeout time.Duration, waitUntilReady func(context.Context) error) (err error) {
	for isRepeated := true; isRepeated; {
		if err := waitUntilReady(ctx); err != nil {
			return err
		}
		err = c.config.Comparer.CheckTablesBeforeFreeze(ctx, checked, timeout)
		// The leader restarts such an applier, or rebuilds what it has rejected.
		current, _ := c.store.Read() // waitUntilReady reports this error.
		isRepeated = (errors.Is(err, reverse.ErrApplierFailed) || current.HasStaleObjects()) && poll.Sleep(ctx, poll.MinimumRetryDelay) == nil
	}
	if err == nil {
		err = c.config.Reverse.ValidateSettingsForSource(ctx, checked)
	}
	if err == nil {
		c.config.Reverse.PrepareCounters(ctx, checked)
	}
	return err
}

// pauseEvents waits, until checkContext ends, for the event runs that have committed. The fence would end such a body, and neither side would
// run the rest. A pause delays the other events, whose times the source may skip, so they catch up between pauses of growing length.
func (c *Coordinator) pauseEvents(ctx, checkContext context.Context) (resume func(), err error) {
	const catchUpTime = 2 * time.Second
	for timeout := time.Second; ; timeout = min(2*timeout, time.Minute) {
		pause, resume := context.WithCancel(ctx)
		timer := time.AfterFunc(timeout, resume)
		if err = c.config.PauseEvents(pause); timer.Stop() && err == nil {
			return resume, nil
		}
		if resume(); poll.Sleep(checkContext, catchUpTime) != nil {
			return nil, cmp.Or(err, context.Cause(checkContext))
		}
	}
}
