package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// WaitUntilReady keeps a broken or lagging stream from causing a useless freeze.
// It measures the stream once more, so that the comparison after a recent restart or error of the source precedes the freeze.
func (s *Stream) WaitUntilReady(ctx context.Context, checked state.Record, timeout time.Duration, throttle *commitThrottle) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %s expired", timeout))
	defer cancel()
	ctx, cancelOnAttempt := poll.CancelWhen(ctx, state.ErrSuperseded, func() bool { return s.store.HasAttemptAfter(checked) })
	defer cancelOnAttempt()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	err := poll.WaitUntil(ctx, func() error {
		if s.rebuilds.hasGivenUp() {
			giveUp(errors.New("the rebuild has failed"))
			return s.checkResyncHasEnded()
		} else if err := checkReverseStatus(s.status.Load()); err != nil {
			return s.rebuilds.addRefusal(err)
		}
		// A transaction of a short backlog that the source rejects would otherwise abort the freeze.
		const maxBacklogWait = 5 * time.Second
		backlogContext, cancelBacklog := context.WithTimeout(ctx, min(timeout/8, maxBacklogWait))
		defer cancelBacklog()
		s.waitForReverseBacklog(backlogContext)
		var measurementError, lockError, scanError error
		err := s.runOnReverseSession(ctx, func(sessionContext context.Context, session fence.Session) error {
			if _, measurementError = s.measureLag(sessionContext, session); measurementError == nil {
				lockError = s.endRowLockHolders(sessionContext, session, false)
				scanError = cmp.Or(s.detectManualCommits(sessionContext, session.Conn, reverseStatusInterval), s.saveOverwrittenRows(sessionContext, session, true))
			}
			return measurementError
		})
		return cmp.Or(checkReverseStatus(s.status.Load()), measurementError, lockError, s.checkResyncHasEnded(), err, scanError)
	})
	// On a slow source, even maxReverseLag would make a long freeze.
	for err == nil && throttle.isActive.Load() && ctx.Err() == nil {
		_ = poll.Sleep(ctx, poll.MinimumRetryDelay)
	}
	if s.store.HasAttemptAfter(checked) {
		return state.ErrSuperseded
	}
	return err
}

// BeginFenceLift makes IsLiftingFence true until end is called.
func (s *Stream) BeginFenceLift() (end func()) {
	s.fenceLiftCount.Add(1)
	return func() { s.fenceLiftCount.Add(-1) }
}

// IsLiftingFence reports whether a rollback needs the supplementary schema fence to stay lifted.
func (s *Stream) IsLiftingFence() bool { return s.fenceLiftCount.Load() > 0 }

// PrepareFenceLift leaves to the freeze only the read-only databases that are in use. The freeze reports any error.
// If it must be called again, it has advanced for about half of timeout.
func (s *Stream) PrepareFenceLift(ctx context.Context, checked state.Record, timeout time.Duration) (needsRepetition bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*timeout)
	defer cancel()
	return errors.Is(s.runBeforeFreeze(ctx, checked, func(ctx context.Context, session fence.Session) error {
		return session.LiftUnusedSupplementaryFence(ctx, timeout/2)
	}), fence.ErrAlterationsRemain)
}

// runBeforeFreeze runs step on the stream's session, unless an attempt follows checked first.
func (s *Stream) runBeforeFreeze(ctx context.Context, checked state.Record, step func(context.Context, fence.Session) error) error {
	ctx, cancel := poll.CancelWhen(ctx, state.ErrSuperseded, func() bool { return s.store.HasAttemptAfter(checked) })
	defer cancel()
	var stepError error
	err := s.runOnReverseSession(ctx, func(sessionContext context.Context, session fence.Session) error {
		stepContext, cancel := context.WithCancel(sessionContext)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		stepError = step(stepContext, session)
		return nil // The next periodic task detects the loss of the session.
	})
	return cmp.Or(err, stepError)
}

func checkReverseStatus(status *Status) error {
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

// WaitForLowLag waits briefly for a moment at which the source is nearly current, because proxied clients wait
// for the rest of its lag. The attempt itself reports a source that fails.
func (s *Stream) WaitForLowLag(ctx context.Context, current state.Record) {
	const preferenceTime, preferredReverseLag, largeLag = 5 * time.Second, 25 * time.Millisecond, 150 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, preferenceTime)
	defer cancel()
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return
	}
	defer conn.Close()
	defer s.needsLowerReverseLag.Store(false)
	// A lag that is large and grows would only be larger later.
	for lag, isGrowing, firstStart := preferenceTime, false, time.Now(); err == nil && lag > preferredReverseLag && !isGrowing; {
		start := time.Now()
		err = waitForApplier(ctx, conn, s.store.Machine.State().ExecutedGTIDSet(), preferenceTime)
		lag, isGrowing = time.Since(start), time.Since(start) > max(lag, largeLag)
		if lag > preferredReverseLag && time.Since(firstStart) > largeLag && current.CanAddApplierWorkers() && !current.SourceIsMySQL57 && !s.needsLowerReverseLag.Swap(true) {
			for lag, isGrowing = preferenceTime, false; err == nil && !s.status.Load().HasExtraApplierWorkers; {
				err = poll.Sleep(ctx, poll.MinimumRetryDelay)
			}
		}
	}
}

// Drain returns when the source has every transaction of the fenced cluster, and can be unfenced.
func (s *Stream) Drain(ctx context.Context, session fence.Session, current state.Record) error {
	const pollInterval = 2 * time.Millisecond
	failpoint.Trigger("rollback-before-drain")
	if err := s.detectSourceRestart(ctx, session); err != nil {
		return err
	}
	if err := s.checkResyncHasEnded(); err != nil {
		return fmt.Errorf("%w; repeat the command", err)
	}
	for isRestarted, unblockTime := false, time.Now(); ; {
		if time.Since(unblockTime) > reverseStatusInterval {
			s.endApplierBlockers(ctx, session)
			unblockTime = time.Now()
		}
		status, err := s.measureLag(ctx, session)
		switch {
		case err != nil:
			return err
		case status.LagTransactions == 0:
			if err := fence.CheckUnfencePrivileges(ctx, current); err != nil {
				return err
			}
			if err := session.LiftSupplementaryFence(ctx); err != nil {
				return err
			}
			if err := s.endRowLockHolders(ctx, session, true); err != nil {
				return err
			}
			if _, err := session.EndNamedLockHolders(ctx, current); err != nil {
				return err
			}
			return s.confirmReverseStreamEnd(ctx, session)
		case !status.Running && isRestarted:
			return errors.New("the reverse stream is not running: " + status.Error)
		case !status.Running:
			// It may still point at the previous leader.
			err, isRestarted = s.startChannel(ctx, session, current), true
		case poll.Sleep(ctx, pollInterval) != nil:
			err = fmt.Errorf("%w: the source lacks %d transactions", context.Cause(ctx), status.LagTransactions)
		}
		if err != nil {
			return err
		}
	}
}
