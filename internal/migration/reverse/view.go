package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// After the cutover the source lags behind the cluster. To compare them at one GTID set, the leader opens a
// view and lets the source's applier run exactly up to it. Writes to the cluster never wait.

// untilCondition is the keyword of START REPLICA, and the value of Until_Condition in SHOW REPLICA STATUS.
const untilCondition = "SQL_BEFORE_GTIDS"

// ErrApplierFailed means that the old source's applier has stopped with an error.
var ErrApplierFailed = errors.New("the reverse stream is not running")

// errStreamEnded is not transient, because no later call of OpenViewAt can succeed.
var errStreamEnded = fmt.Errorf("a rollback or `transload migrate finish` has ended the reverse stream during the comparison: %w", state.ErrSuperseded)

// OpenViewAt is verify.Options.ViewAt while the source follows the cluster.
func (s *Stream) OpenViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	return s.openViewWhen(ctx, s.checkResyncHasEnded, openSnapshot)
}

// openViewDuringResync is OpenViewAt for the resync itself.
func (s *Stream) openViewDuringResync(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	return s.openViewWhen(ctx, s.checkResyncIsRunning, openSnapshot)
}

func (s *Stream) openViewWhen(ctx context.Context, checkReady func() error, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	return s.runAtView(ctx, checkReady, func(ctx context.Context, session fence.Session, view *statemachine.View) error {
		snapshotSet, err := openSnapshot(ctx)
		if err == nil && (session.GetReverseChannel().Control.IsManaged() || session.Profile().NeedsReplay) {
			return rejectAdvancedSource(view, snapshotSet)
		}
		return err
	})
}

// runAtView waits until checkReady succeeds, and calls run while the source's applier is paused at view. The caller closes that unless there is an error.
func (s *Stream) runAtView(ctx context.Context, checkReady func() error, run func(context.Context, fence.Session, *statemachine.View) error) (view *statemachine.View, err error) {
	ctx, cancelOnEnd := poll.CancelWhen(ctx, errStreamEnded, func() bool {
		current, err := s.store.Read()
		return err == nil && current.Reverse == nil
	})
	defer cancelOnEnd()
	defer func() {
		if err != nil && errors.Is(context.Cause(ctx), errStreamEnded) {
			err = errStreamEnded
		}
	}()
	s.waitForReverseBacklog(ctx)
	ctx, cancel := context.WithTimeoutCause(ctx, 2*fence.StepTimeout, fmt.Errorf("the reverse stream is not running, or lags: %w", source.ErrRetry))
	defer cancel()
	if err := poll.WaitUntil(ctx, checkReady); err != nil {
		return nil, err
	}
	requestError := s.runOnReverseSession(ctx, func(sessionContext context.Context, session fence.Session) error {
		pauseContext, cancel := context.WithTimeoutCause(sessionContext, fence.StepTimeout,
			fmt.Errorf("the source did not reach the cluster's GTID set within %s: %w", fence.StepTimeout, source.ErrRetry))
		defer cancel()
		if checkReady() != nil { // This session may be the first after a restart.
			err = fmt.Errorf("%w: %w", errResyncing, source.ErrRetry)
			return nil
		}
		applier := s.getApplier(session)
		if view, err = applier.pauseAtView(pauseContext); err != nil {
			return err
		}
		failpoint.Trigger("reverse-view-applier-stopped")
		if err = run(ctx, session, view); err != nil {
			view.Close()
		}
		return runStep(sessionContext, applier.resume)
	})
	return view, cmp.Or(requestError, err)
}

// waitForReverseBacklog waits, without a timeout, until the source has the transactions before the call. It also returns if the
// reverse stream stops or fails, which the caller's next step reports.
func (s *Stream) waitForReverseBacklog(ctx context.Context) {
	ctx, cancel := poll.CancelWhen(ctx, ErrApplierFailed, func() bool {
		status := s.status.Load()
		return status != nil && !status.Running
	})
	defer cancel()
	if current, err := s.store.Read(); err == nil {
		_ = WaitUntilSourceHasState(ctx, current, s.store.Machine.State())
	}
}

// runOnReverseSession lends the session of ServeRequest to run, whose error ends that session. It fails only if run did not start.
func (s *Stream) runOnReverseSession(ctx context.Context, run func(context.Context, fence.Session) error) error {
	done := make(chan struct{})
	request := func(sessionContext context.Context, session fence.Session) error {
		defer close(done)
		return run(sessionContext, session)
	}
	select {
	case s.sessionRequests <- request:
		<-done
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// ServeRequest waits for reverseStatusInterval, or serves one call of runOnReverseSession. After an error the
// applier may be stopped, and the caller must start the stream again.
func (s *Stream) ServeRequest(ctx context.Context, session fence.Session) error {
	interval, cancel := context.WithTimeout(ctx, reverseStatusInterval)
	defer cancel()
	select {
	case request := <-s.sessionRequests:
		return request(ctx, session)
	case <-interval.Done():
		return context.Cause(ctx)
	}
}

// stopApplierAtView returns a view once the source has its transactions and can apply no later one.
func (s *Stream) stopApplierAtView(ctx context.Context, channel fence.Channel) (*statemachine.View, error) {
	if err := s.stopApplier(ctx, channel); err != nil {
		return nil, err
	}
	// The source may follow a node that has applied more than this one.
	if err := s.store.Epoch.Barrier(ctx); err != nil {
		return nil, err
	}
	view := s.store.Machine.View()
	next := view.LastClientGTID()
	next.Number++
	err := channel.StartApplierUntil(ctx, untilCondition+" = "+catalog.QuoteString(next.String()))
	if err == nil {
		err = waitUntilSourceHas(ctx, channel, view.ExecutedGTIDSet())
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// clearUntilCondition restarts an applier that an interrupted stopApplierAtView has left with its condition,
// which START REPLICA removes only from a stopped applier.
func (s *Stream) clearUntilCondition(ctx context.Context, channel fence.Channel) error {
	rows, err := channel.Conn.Query(ctx, "SHOW "+channel.Conn.Profile().Replication.Replica+" STATUS FOR CHANNEL "+catalog.QuoteString(channel.Name))
	if err != nil || len(rows) == 0 || !slices.Contains(rows[0], untilCondition) {
		return err
	}
	return s.restartApplier(ctx, channel)
}

// waitUntilSourceHas returns when the reverse stream has applied required, or its applier has failed.
func waitUntilSourceHas(ctx context.Context, channel fence.Channel, required gtid.Set) error {
	backoff := poll.Backoff{Minimum: poll.MinimumRetryDelay, Maximum: reverseStatusInterval}
	for {
		if executed, err := channel.Conn.ReadExecutedGTIDSet(ctx); err != nil || executed.ContainsSet(required) {
			return err
		}
		if threads, err := channel.ReadState(ctx); err != nil {
			return err
		} else if threads.ApplierError != "" {
			return fmt.Errorf("%w: %s", ErrApplierFailed, threads.ApplierError)
		}
		if backoff.Wait(ctx) != nil {
			return context.Cause(ctx)
		}
	}
}

// WaitUntilSourceHasState returns when the source has the transactions of applied, which it has at once unless it follows the cluster.
func WaitUntilSourceHasState(ctx context.Context, current state.Record, applied *statemachine.State) error {
	if current.Reverse == nil {
		return nil
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	return waitUntilSourceHas(ctx, fence.NewReverseChannel(conn, current.Fence), applied.ExecutedGTIDSet())
}
