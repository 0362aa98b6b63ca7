package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// leaderController is the manager during one term of leadership. Operations only change the record; the controller
// runs the tasks that the record calls for. A new leader therefore has no separate recovery path.
type leaderController struct {
	ctx     context.Context
	cancel  context.CancelFunc
	manager *Manager
	epoch   *commit.Epoch
	machine *statemachine.Machine
	logger  *slog.Logger

	// updateMutex serializes changes of the record.
	updateMutex   sync.Mutex
	recordChanged chan struct{}
	// tasksMutex guards the tasks. A task never takes it, because its holder waits for tasks.
	tasksMutex                        sync.Mutex
	copyTask, monitorTask, switchTask task

	copyState
	checkState
	proxyState
	lagMonitor    atomic.Pointer[lagMonitor]
	sourceAddress atomic.Pointer[source.AddressMonitor]
	reverseStatus atomic.Pointer[ReverseStreamStatus]
	reverseSource reverseSource
	// probeLock admits one checkReverseStream at a time.
	probeLock *semaphore.Weighted
	// rollbackWaiterCount is the number of rollback requests that are in their checks.
	rollbackWaiterCount atomic.Int32
	// needsLowerReverseLag is true while a rollback waits for that.
	needsLowerReverseLag atomic.Bool
	// releasedLockNames are the named locks whose holders the last cutover has ended. Only switchTask uses them.
	releasedLockNames []string
	// freezeDuration is that of the cutover that this term completed.
	freezeDuration atomic.Int64
}

func newLeaderController(ctx context.Context, manager *Manager, epoch *commit.Epoch) *leaderController {
	c := &leaderController{manager: manager, epoch: epoch, machine: manager.config.Machine, logger: manager.config.Logger, recordChanged: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.throttle, c.probeLock = rate.NewLimiter(rate.Inf, 1), semaphore.NewWeighted(1)
	c.shadowValidation.Store(rehearsal.New())
	c.initializeChecks()
	return c
}

func (c *leaderController) run() {
	defer c.cancel()
	defer context.AfterFunc(c.epoch.Context(), c.cancel)()
	if err := retry(c.ctx, stream.IsTransient, func(context.Context) error { return c.detachRestoredRecord() }); err != nil {
		if c.ctx.Err() == nil {
			c.logger.Error("migration cannot run", "error", err)
		}
		<-c.ctx.Done()
		return
	}
	c.manager.controller.Store(c)
	defer c.manager.controller.Store(nil)
	for c.reconcileTasks(); c.ctx.Err() == nil; c.reconcileTasks() {
		select {
		case <-c.recordChanged:
		case <-c.ctx.Done():
		}
	}
	// The last pass may have seen the context end only after it started a task.
	c.reconcileTasks()
}

// reconcileTasks returns when exactly the tasks that the applied record calls for are running.
func (c *leaderController) reconcileTasks() {
	c.tasksMutex.Lock()
	defer c.tasksMutex.Unlock()
	current, _ := readRecord(c.machine.State()) // run has decoded it once, and only this term writes it.
	var copyKey, monitorKey, switchKey taskKey
	if c.ctx.Err() == nil && current.isMigrating() && !current.IsDetached {
		if monitorKey.number = current.RunNumber; !current.Paused && current.Failure == "" {
			copyKey.number = current.RunNumber
		}
	}
	if c.ctx.Err() == nil && (current.Attempt != nil || (current.Phase == PhaseCompleted && !current.IsFinished)) {
		switchKey = taskKey{current.Phase, current.AttemptNumber}
	}
	if c.ctx.Err() == nil && current.isCleanupDue() {
		switchKey = taskKey{PhaseNone, current.AttemptNumber}
	}
	c.setThrottle(current.MaxBytesPerSecond)
	c.switchTask.ensure(c, switchKey, func(ctx context.Context) error { return c.runSwitchPhase(ctx, current) })
	c.copyTask.ensure(c, copyKey, func(ctx context.Context) error { return c.runCopy(ctx, current) })
	c.monitorTask.ensure(c, monitorKey, func(ctx context.Context) error { return c.monitorLag(ctx, current) })
	c.reconcileProxyTasks(current)
	c.reconcileCheckTask(current)
}

// runSwitchPhase does the work of one phase of a cutover or rollback.
func (c *leaderController) runSwitchPhase(ctx context.Context, current record) error {
	if current.isCleanupDue() {
		return c.runCleanup(ctx, current)
	}
	switch current.Phase {
	case PhaseCuttingOver:
		return c.runCutoverAttempt(ctx, current)
	case PhaseUnfencing:
		return c.finishAbortedCutover(ctx, current)
	case PhaseCompleted:
		return c.runCompletedPhase(ctx, current)
	case PhaseRollingBack:
		return c.runRollbackAttempt(ctx, current)
	case PhaseRestoringSource:
		return c.restoreSource(ctx, current)
	case PhaseRolledBack:
		return c.finishRollback(ctx, current)
	default:
		return nil
	}
}

// errNoChange makes updateRecord succeed without a commit.
var errNoChange = errors.New("the record needs no change")

// errSuperseded means that the record has moved past the phase that a task works on.
var errSuperseded = errors.New("the migration has moved to another phase or attempt")

// updateRecord commits the record as modify leaves it, together with what modify adds to the
// transaction. The wait ends only with the term, so the applied record is current when it returns.
func (c *leaderController) updateRecord(modify func(*record, *logentry.Transaction) error) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	state := c.machine.State()
	updated, err := readRecord(state)
	if err != nil {
		return err
	}
	previousPhase := updated.Phase
	var transaction logentry.Transaction
	if err := modify(&updated, &transaction); errors.Is(err, errNoChange) {
		return nil
	} else if err != nil {
		return err
	}
	if err := updated.addToTransaction(&transaction, state); err != nil {
		return err
	}
	if err := c.epoch.Commit(c.ctx, &transaction); err != nil {
		return err
	}
	if updated.Phase != previousPhase {
		c.logger.Info("migration phase changed", "from", previousPhase, "to", updated.Phase)
	}
	select {
	case c.recordChanged <- struct{}{}:
	default:
	}
	return nil
}

// advancePhase is updateRecord on the condition that phase and attempt are still those of expected.
// It is why an attempt is either aborted or completed, never both.
func (c *leaderController) advancePhase(expected record, modify func(*record, *logentry.Transaction) error) error {
	return c.updateRecord(func(current *record, transaction *logentry.Transaction) error {
		if current.Phase != expected.Phase || current.AttemptNumber != expected.AttemptNumber {
			return errSuperseded
		}
		return modify(current, transaction)
	})
}

// waitForState returns when check reports true, or fails, for an applied state.
func (c *leaderController) waitForState(ctx context.Context, check func(*statemachine.State) (bool, error)) error {
	for state := c.machine.State(); ; {
		isMet, err := check(state)
		if isMet || err != nil {
			return err
		}
		if state, err = c.machine.WaitForChange(ctx, state.AppliedIndex); err != nil {
			return err
		}
	}
}

// waitForAttemptEnd returns the record once no cutover or rollback attempt is running. The leader retries the
// unfencing of the source without limit, so the wait for it fails after another timeout of the attempt.
func (c *leaderController) waitForAttemptEnd(ctx context.Context) (current record, err error) {
	const minimumUnfenceTimeout = 5 * time.Second
	waitForRecord := func(ctx context.Context, isExpected func() bool) error {
		return c.waitForState(ctx, func(state *statemachine.State) (bool, error) {
			current, err = readRecord(state)
			return isExpected(), err
		})
	}
	err = waitForRecord(ctx, func() bool { return current.Attempt == nil || current.isUnfencingSource() })
	if err == nil && current.Attempt != nil {
		timeout := max(current.Attempt.Timeout, minimumUnfenceTimeout)
		unfenceContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err = waitForRecord(unfenceContext, func() bool { return current.Attempt == nil }); err != nil && unfenceContext.Err() != nil && ctx.Err() == nil {
			err = fmt.Errorf("the source was not unfenced within %s, and the migration stays in phase %s; %s",
				timeout, current.Phase, describeLostSourceHint(current.Phase))
		}
	}
	if retryError := c.switchTask.getRetryError(); err != nil && retryError != "" {
		err = errors.Join(err, errors.New("the leader keeps retrying: "+retryError))
	}
	return current, err
}

func (c *leaderController) addMeasurements(status *Status, current *record, state *statemachine.State) {
	if status.RecopyCount = c.recopyCount.Load(); current.Phase == PhaseLoading || status.IsRecopying {
		status.Load = c.getLoadStatus(state)
	}
	if status.WaitingFor = source.DescribeLongestWait(current.Source); status.WaitingFor == "" && current.Replica != nil {
		status.WaitingFor = source.DescribeLongestWait(*current.Replica)
	}
	if status.WaitingFor == "" && current.Phase == PhaseLoading {
		status.WaitingFor = dump.DescribeLongestWait(source.MinimumReportedWait)
	}
	measurement := c.streamProgress.Measure()
	if monitor := c.lagMonitor.Load(); monitor != nil && current.isMigrating() {
		status.Stream = monitor.getStatus(state.SourceGTIDSet(), measurement, time.Now())
		status.Stream.IsLagUnknown = !c.sourceAddress.Load().IsConfirmed()
		status.Stream.BlockingConnectionIDs = c.manager.config.Engine.GetTransactionManager().ListStreamBlockers()
	}
	if measured := c.proxyStatus.Load(); measured != nil && current.Proxy != nil {
		status.Proxy, status.ShadowValidation = measured, c.shadowValidation.Load().GetReport()
	}
	if current.Reverse != nil {
		status.ReverseStream = c.reverseStatus.Load()
	}
	if status.RetryError = c.switchTask.getRetryError(); status.RetryError == "" && current.isMigrating() && !current.Paused && current.Failure == "" {
		if status.RetryError = measurement.RetryError; status.RetryError == "" {
			status.RetryError = c.copyTask.getRetryError()
		}
	}
	if status.RetryError == "" {
		status.RetryError = c.checkTask.getRetryError()
	}
}
