// Package switchover has the order of the steps that move writes between the source and the cluster.
//
// A cutover is these commits:
//
//	following    -> cutting_over  client writes to the cluster wait; only now may the source be fenced
//	cutting_over -> completed     the GTID sets are equal: enables client writes and ends the stream
//	cutting_over -> unfencing     the attempt is aborted; only now may the source be unfenced
//	unfencing    -> following     the source is writable again
//
// A rollback mirrors it:
//
//	completed        -> rolling_back      fences the cluster
//	rolling_back     -> completed         the attempt is aborted, and the cluster is writable again
//	rolling_back     -> restoring_source  the source has every transaction; only now may it be unfenced
//	restoring_source -> rolled_back       the source is writable; only now may the persisted fence be removed
//	restoring_source -> completed         a promotion, after the loss of the source
//
// Every step is idempotent, so any leader continues by running the recorded phase from its start.
package switchover

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// Leader is the cluster during one term of leadership.
type Leader interface {
	// CommitEvent commits event and writes. It returns state.ErrSuperseded unless the phase and the attempt are those of expected.
	CommitEvent(expected *state.Record, event state.Event, writes ...logentry.RecordWrite) error
	// OpenSession ends any other Session, and fails unless the phase and the attempt are still those of current.
	OpenSession(ctx context.Context, current state.Record) (Session, error)
	// RetryUntilTimeout repeats run after transient errors, until the timeout of attempt.
	RetryUntilTimeout(ctx context.Context, attempt *state.Attempt, run func(context.Context) error) error
	// ReadSchedulerChange returns state.RollbackDrainEnded.IsEventSchedulerOn.
	ReadSchedulerChange(current state.Record) *bool
	// MaintainOldSource commits state.CutoverReported, and then keeps the old source fenced and following.
	MaintainOldSource(ctx context.Context, current state.Record) error
	// CleanUpSource does current.Cleanup, and commits state.CleanupEnded.
	CleanUpSource(ctx context.Context, current state.Record) error
}

// Session is the connection through which one phase changes the source. It ends when the source restarts.
type Session interface {
	// StopWrites returns when no transaction can commit on the source any more, even after a restart.
	StopWrites(ctx context.Context) error
	ReadExecutedGTIDSet(ctx context.Context) (gtid.Set, error)
	// DrainStream returns when the cluster is equal to the fenced source at final.
	DrainStream(ctx context.Context, final gtid.Set) error
	// CompleteCutover commits state.CutoverCompleted, unless the source has changed since final.
	CompleteCutover(ctx context.Context, final gtid.Set) error

	// DrainReverseStream returns when the source is equal to the fenced cluster.
	DrainReverseStream(ctx context.Context) error
	// CopySettings gives the source the global settings that have changed on the cluster.
	CopySettings(ctx context.Context) (warnings []string, err error)
	EndReverseStream(ctx context.Context) error

	// LiftFenceUntilRestart keeps the persisted fence, which LiftFence also removes.
	LiftFenceUntilRestart(ctx context.Context) error
	LiftFence(ctx context.Context) error
	// DisableEndedEvents is the part of RestoreEvents that enables none.
	DisableEndedEvents(ctx context.Context) error
	// RestoreEvents gives the source's events their status. ResumeEvents starts its scheduler, and returns the writes that
	// keep the cluster from repeating a run.
	RestoreEvents(ctx context.Context) (warnings []string, err error)
	ResumeEvents(ctx context.Context) (warnings []string, writes []logentry.RecordWrite, err error)
	Close()
}

// RunPhase does the work of state.Tasks.Switch. The caller repeats it after an error.
func RunPhase(ctx context.Context, leader Leader, current state.Record) error {
	run := phaseRun{leader, current}
	if current.IsCleanupDue() {
		return leader.CleanUpSource(ctx, current)
	}
	switch current.Phase {
	case state.PhaseCuttingOver:
		return run.attemptCutover(ctx)
	case state.PhaseUnfencing:
		return run.runInSession(ctx, run.revertCutover)
	case state.PhaseCompleted:
		return leader.MaintainOldSource(ctx, current)
	case state.PhaseRollingBack:
		return run.attemptRollback(ctx)
	case state.PhaseRestoringSource:
		return run.runInSession(ctx, run.restoreSource)
	case state.PhaseRolledBack:
		return run.runInSession(ctx, run.completeRollback)
	default:
		return nil
	}
}

type phaseRun struct {
	leader  Leader
	current state.Record
}

func (r phaseRun) runInSession(ctx context.Context, run func(context.Context, Session) error) error {
	session, err := r.leader.OpenSession(ctx, r.current)
	if err != nil {
		return err
	}
	defer session.Close()
	return run(ctx, session)
}

func (r phaseRun) retryInNewSessions(ctx context.Context, run func(context.Context, Session) error) error {
	return r.leader.RetryUntilTimeout(ctx, r.current.Attempt, func(ctx context.Context) error { return r.runInSession(ctx, run) })
}

// attemptCutover completes the attempt, or aborts it after a failure or its timeout.
func (r phaseRun) attemptCutover(ctx context.Context) error {
	err := r.retryInNewSessions(ctx, completeCutover)
	if err == nil || ctx.Err() != nil {
		return err
	}
	return r.leader.CommitEvent(&r.current, state.CutoverFailed{Cause: state.DescribeError(err)})
}

func completeCutover(ctx context.Context, session Session) error {
	if err := session.StopWrites(ctx); err != nil {
		return err
	}
	final, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if err := session.DrainStream(ctx, final); err != nil {
		return err
	}
	return session.CompleteCutover(ctx, final)
}

func (r phaseRun) revertCutover(ctx context.Context, session Session) error {
	if err := session.LiftFence(ctx); err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	statusWarnings, err := session.RestoreEvents(ctx)
	if err != nil {
		return err
	}
	skipWarnings, writes, err := session.ResumeEvents(ctx)
	if err != nil {
		return err
	}
	return r.leader.CommitEvent(&r.current, state.CutoverReverted{Warnings: slices.Concat(statusWarnings, skipWarnings)}, writes...)
}

func (r phaseRun) attemptRollback(ctx context.Context) error {
	err := r.retryInNewSessions(ctx, func(ctx context.Context, session Session) error { return session.DrainReverseStream(ctx) })
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	failpoint.Trigger("rollback-after-drain")
	return r.leader.CommitEvent(&r.current, state.RollbackDrainEnded{Failure: state.DescribeError(err), IsEventSchedulerOn: r.leader.ReadSchedulerChange(r.current)})
}

// restoreSource keeps the persisted fence, so that a source that dies in this phase restarts fenced, and a promotion is safe.
func (r phaseRun) restoreSource(ctx context.Context, session Session) error {
	if err := r.leader.CommitEvent(&r.current, state.UnfencingBegan{}); err != nil {
		return err
	}
	warnings, err := session.CopySettings(ctx)
	if err != nil {
		return err
	}
	if err := session.LiftFenceUntilRestart(ctx); err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	return r.leader.CommitEvent(&r.current, state.SourceRestored{Warnings: warnings})
}

// completeRollback follows the freeze. The persisted fence outlasts the events that the cluster has completed, which a
// restart of the source would otherwise run again. The others are enabled after its removal, because it would fail their runs.
func (r phaseRun) completeRollback(ctx context.Context, session Session) error {
	if err := session.LiftFenceUntilRestart(ctx); err != nil {
		return err
	}
	if err := session.DisableEndedEvents(ctx); err != nil {
		return err
	}
	if err := session.LiftFence(ctx); err != nil {
		return err
	}
	failpoint.Trigger("after-unfence")
	statusWarnings, err := session.RestoreEvents(ctx)
	if err != nil {
		return err
	}
	if err := session.EndReverseStream(ctx); err != nil {
		return err
	}
	failpoint.Trigger("rollback-before-scheduler")
	skipWarnings, writes, err := session.ResumeEvents(ctx)
	if err != nil {
		return err
	}
	return r.leader.CommitEvent(&r.current, state.RollbackCompleted{Warnings: slices.Concat(statusWarnings, skipWarnings)}, writes...)
}
