package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// After the cutover the source lags behind the cluster. To compare them at one GTID set, the leader opens a
// view and lets the source's applier run exactly up to it. Writes to the cluster never wait.

// untilCondition is the keyword of START REPLICA, and the value of Until_Condition in SHOW REPLICA STATUS.
const untilCondition = "SQL_BEFORE_GTIDS"

var errApplierFailed = errors.New("the reverse stream is not running")

// openReverseViewAt is verify.Options.ViewAt while the source follows the cluster.
func (c *leaderController) openReverseViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (view *statemachine.View, err error) {
	c.waitForReverseBacklog(ctx)
	ctx, cancel := context.WithTimeoutCause(ctx, 2*reverseStepTimeout, fmt.Errorf("the reverse stream is not running, or lags: %w", source.ErrRetry))
	defer cancel()
	if err := poll.WaitUntil(ctx, c.checkResyncHasEnded); err != nil {
		return nil, err
	}
	requestError := c.runOnReverseSession(ctx, func(sessionContext context.Context, session controlSession) error {
		sessionContext, cancel := context.WithTimeoutCause(sessionContext, reverseStepTimeout,
			fmt.Errorf("the source did not reach the cluster's GTID set within %s: %w", reverseStepTimeout, source.ErrRetry))
		defer cancel()
		if c.checkResyncHasEnded() != nil { // This session may be the first after a restart.
			err = fmt.Errorf("%w: %w", errResyncing, source.ErrRetry)
			return nil
		}
		stream := channel{session.Conn, reverseChannel}
		if view, err = c.stopApplierAtView(sessionContext, stream); err != nil {
			return err
		}
		failpoint.Trigger("reverse-view-applier-stopped")
		if _, err = openSnapshot(ctx); err != nil {
			view.Close()
		}
		return c.restartApplier(sessionContext, stream)
	})
	return view, cmp.Or(requestError, err)
}

// waitForReverseBacklog waits, without a timeout, until the source has the transactions before the call. It also returns if the
// reverse stream stops or fails, which the caller's next step reports.
func (c *leaderController) waitForReverseBacklog(ctx context.Context) {
	ctx, cancel := cancelWhen(ctx, errApplierFailed, func() bool {
		status := c.reverseStatus.Load()
		return status != nil && !status.Running
	})
	defer cancel()
	if current, err := state.Read(c.machine.State()); err == nil {
		_ = waitUntilSourceHasState(ctx, current, c.machine.State())
	}
}

// runOnReverseSession lends the session of runCompletedPhase to run, whose error ends that session. It fails only if run did not start.
func (c *leaderController) runOnReverseSession(ctx context.Context, run func(context.Context, controlSession) error) error {
	done := make(chan struct{})
	request := func(sessionContext context.Context, session controlSession) error {
		defer close(done)
		return run(sessionContext, session)
	}
	select {
	case c.reverseViewRequests <- request:
		<-done
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// serveReverseView waits for reverseStatusInterval, or serves one call of runOnReverseSession. After an error the
// applier may be stopped, and the caller must start the stream again.
func (c *leaderController) serveReverseView(ctx context.Context, session controlSession) error {
	interval, cancel := context.WithTimeout(ctx, reverseStatusInterval)
	defer cancel()
	select {
	case request := <-c.reverseViewRequests:
		return request(ctx, session)
	case <-interval.Done():
		return context.Cause(ctx)
	}
}

// stopApplierAtView returns a view once the source has its transactions and can apply no later one.
func (c *leaderController) stopApplierAtView(ctx context.Context, stream channel) (*statemachine.View, error) {
	if err := c.stopApplier(ctx, stream); err != nil {
		return nil, err
	}
	// The source may follow a node that has applied more than this one.
	if err := c.epoch.Barrier(ctx); err != nil {
		return nil, err
	}
	view := c.machine.View()
	next := view.LastClientGTID()
	next.Number++
	err := stream.execute(ctx, "START REPLICA SQL_THREAD UNTIL "+untilCondition+" = "+catalog.QuoteString(next.String()))
	if err == nil {
		err = waitUntilSourceHas(ctx, stream.conn, view.ExecutedGTIDSet())
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// clearUntilCondition restarts an applier that an interrupted stopApplierAtView has left with its condition,
// which START REPLICA removes only from a stopped applier.
func (c *leaderController) clearUntilCondition(ctx context.Context, stream channel) error {
	rows, err := stream.conn.Query(ctx, stream.conn.Dialect().Translate("SHOW REPLICA STATUS FOR CHANNEL ")+catalog.QuoteString(stream.name))
	if err != nil || len(rows) == 0 || !slices.Contains(rows[0], untilCondition) {
		return err
	}
	return c.restartApplier(ctx, stream)
}

// waitUntilSourceHas returns when the reverse stream has applied required, or its applier has failed.
func waitUntilSourceHas(ctx context.Context, conn *source.Conn, required gtid.Set) error {
	backoff := poll.Backoff{Minimum: minimumRetryDelay, Maximum: reverseStatusInterval}
	for {
		if executed, err := conn.ReadExecutedGTIDSet(ctx); err != nil || executed.ContainsSet(required) {
			return err
		}
		if threads, err := (channel{conn, reverseChannel}).readState(ctx); err != nil {
			return err
		} else if threads.applierError != "" {
			return fmt.Errorf("%w: %s", errApplierFailed, threads.applierError)
		}
		if backoff.Wait(ctx) != nil {
			return context.Cause(ctx)
		}
	}
}

// waitUntilSourceHasState returns when the source has the transactions of applied, which it has at once unless it follows the cluster.
func waitUntilSourceHasState(ctx context.Context, current state.Record, applied *statemachine.State) error {
	if current.Reverse == nil {
		return nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	return waitUntilSourceHas(ctx, conn, applied.ExecutedGTIDSet())
}
