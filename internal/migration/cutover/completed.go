package cutover

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/maintenance"
	"github.com/transload/transload/internal/migration/state"
)

// maxFenceReportDelay bounds the time for which a cutover's result waits for the supplementary fence of a large schema.
const maxFenceReportDelay = 15 * time.Second

// runCompletedPhase ends the cutover's attempt with its result, and then watches the old source and
// its reverse stream until Finish. It returns only with an error.
func (c *Coordinator) runCompletedPhase(ctx context.Context, current state.Record) error {
	if current.Reverse == nil && (current.Fence.IsExternal || current.Fence.Schemas != nil) {
		if err := c.recordCutoverResult(current, nil); err != nil {
			return err
		}
	}
	failpoint.Trigger("completed-before-session")
	startContext, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	session, err := fence.OpenSession(startContext, c.store, current)
	if err == nil {
		defer session.Close()
		err = session.Restore(startContext, current)
	}
	if err == nil {
		err = session.StopEventScheduler(startContext, current) // A restart of the source starts it.
	}
	var reserver fence.LockReserver
	if err == nil {
		reserver.ReleasedNames, c.releasedLockNames = c.releasedLockNames, nil
		err = reserver.ReserveLocks(startContext, session, current)
	}
	var supplement fence.SupplementaryFence
	extendSupplement := func(ctx context.Context) error {
		if c.config.Reverse.IsLiftingFence() {
			return nil
		}
		return supplement.Extend(ctx, session, current)
	}
	if err == nil {
		err = extendSupplement(startContext)
	}
	var tasks []maintenance.PeriodicTask
	if err == nil {
		tasks, err = c.config.Reverse.Start(ctx, session, current)
		tasks = append(tasks, listFenceTasks(session, &reserver, current)...)
		tasks = append(tasks, maintenance.PeriodicTask{Name: "extend the supplementary fence", Run: extendSupplement})
	}
	// The cutover's result announces the supplementary fence.
	for deadline := time.Now().Add(maxFenceReportDelay); err == nil && current.Attempt != nil && supplement.HasRemainingWork && time.Now().Before(deadline); {
		err = extendSupplement(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if recordError := c.recordCutoverResult(current, err); recordError != nil {
		return recordError
	}
	// Any failure ends the session after its round, because a new one restores the fence and restarts the channel.
	for {
		if err == nil {
			c.config.ReportRetry(reserver.Denial)
		}
		if err = errors.Join(err, maintenance.RunRound(ctx, tasks, session.Ping)); err == nil {
			err = c.config.Reverse.ServeRequest(ctx, session)
		}
		if err != nil {
			break
		}
	}
	if ctx.Err() == nil {
		c.config.Reverse.SetError(err)
	}
	return err
}

func listFenceTasks(session fence.Session, reserver *fence.LockReserver, current state.Record) []maintenance.PeriodicTask {
	areEventsFenced := false
	return []maintenance.PeriodicTask{
		{Name: "reserve named locks", Run: func(ctx context.Context) error { return reserver.ReserveLocks(ctx, session, current) }},
		{Name: "disable events", Run: func(ctx context.Context) (err error) {
			if !areEventsFenced {
				areEventsFenced, err = session.CompleteEventFence(ctx, current)
			}
			return err
		}},
	}
}

func (c *Coordinator) recordCutoverResult(expected state.Record, reverseError error) error {
	if expected.Reverse == nil {
		reverseError = nil
	}
	return c.store.CommitEvent(&expected, state.CutoverReported{FreezeDuration: time.Duration(c.freezeDuration.Load()), ReverseFailure: state.DescribeError(reverseError)})
}
