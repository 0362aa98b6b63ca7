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

// term is the manager during one term of leadership. Operations only change the record; the term
// runs the tasks that the record calls for. A new leader therefore has no separate recovery path.
type term struct {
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

func newTerm(ctx context.Context, manager *Manager, epoch *commit.Epoch) *term {
	t := &term{manager: manager, epoch: epoch, machine: manager.config.Machine, logger: manager.config.Logger, recordChanged: make(chan struct{}, 1)}
	t.ctx, t.cancel = context.WithCancel(ctx)
	t.throttle, t.probeLock = rate.NewLimiter(rate.Inf, 1), semaphore.NewWeighted(1)
	t.rehearsal.Store(rehearsal.New())
	t.initializeChecks()
	return t
}

func (t *term) run() {
	defer t.cancel()
	defer context.AfterFunc(t.epoch.Context(), t.cancel)()
	if err := retry(t.ctx, stream.IsTransient, func(context.Context) error { return t.detachRestoredRecord() }); err != nil {
		if t.ctx.Err() == nil {
			t.logger.Error("migration cannot run", "error", err)
		}
		<-t.ctx.Done()
		return
	}
	t.manager.term.Store(t)
	defer t.manager.term.Store(nil)
	for t.reconcileTasks(); t.ctx.Err() == nil; t.reconcileTasks() {
		select {
		case <-t.recordChanged:
		case <-t.ctx.Done():
		}
	}
	// The last pass may have seen the context end only after it started a task.
	t.reconcileTasks()
}

// reconcileTasks returns when exactly the tasks that the applied record calls for are running.
func (t *term) reconcileTasks() {
	t.tasksMutex.Lock()
	defer t.tasksMutex.Unlock()
	current, _ := readRecord(t.machine.State()) // run has decoded it once, and only this term writes it.
	var copyKey, monitorKey, switchKey taskKey
	if t.ctx.Err() == nil && current.isMigrating() && !current.IsDetached {
		if monitorKey.number = current.RunNumber; !current.Paused && current.Failure == "" {
			copyKey.number = current.RunNumber
		}
	}
	if t.ctx.Err() == nil && (current.Attempt != nil || (current.Phase == PhaseCompleted && !current.IsFinished)) {
		switchKey = taskKey{current.Phase, current.AttemptNumber}
	}
	if t.ctx.Err() == nil && current.isCleanupDue() {
		switchKey = taskKey{PhaseNone, current.AttemptNumber}
	}
	t.setThrottle(current.MaxBytesPerSecond)
	t.switchTask.ensure(t, switchKey, func(ctx context.Context) error { return t.runSwitchPhase(ctx, current) })
	t.copyTask.ensure(t, copyKey, func(ctx context.Context) error { return t.runCopy(ctx, current) })
	t.monitorTask.ensure(t, monitorKey, func(ctx context.Context) error { return t.monitorLag(ctx, current) })
	t.reconcileProxyTasks(current)
	t.reconcileCheckTask(current)
}

// runSwitchPhase does the work of one phase of a cutover or rollback.
func (t *term) runSwitchPhase(ctx context.Context, current record) error {
	if current.isCleanupDue() {
		return t.runCleanup(ctx, current)
	}
	switch current.Phase {
	case PhaseCuttingOver:
		return t.runCutoverAttempt(ctx, current)
	case PhaseUnfencing:
		return t.finishAbortedCutover(ctx, current)
	case PhaseCompleted:
		return t.runCompletedPhase(ctx, current)
	case PhaseRollingBack:
		return t.runRollbackAttempt(ctx, current)
	case PhaseRestoringSource:
		return t.restoreSource(ctx, current)
	case PhaseRolledBack:
		return t.finishRollback(ctx, current)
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
func (t *term) updateRecord(modify func(*record, *logentry.Transaction) error) error {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	state := t.machine.State()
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
	if err := t.epoch.Commit(t.ctx, &transaction); err != nil {
		return err
	}
	if updated.Phase != previousPhase {
		t.logger.Info("migration phase changed", "from", previousPhase, "to", updated.Phase)
	}
	select {
	case t.recordChanged <- struct{}{}:
	default:
	}
	return nil
}

// advancePhase is updateRecord on the condition that phase and attempt are still those of expected.
// It is why an attempt is either aborted or completed, never both.
func (t *term) advancePhase(expected record, modify func(*record, *logentry.Transaction) error) error {
	return t.updateRecord(func(current *record, transaction *logentry.Transaction) error {
		if current.Phase != expected.Phase || current.AttemptNumber != expected.AttemptNumber {
			return errSuperseded
		}
		return modify(current, transaction)
	})
}

// waitForState returns when check reports true, or fails, for an applied state.
func (t *term) waitForState(ctx context.Context, check func(*statemachine.State) (bool, error)) error {
	for state := t.machine.State(); ; {
		isMet, err := check(state)
		if isMet || err != nil {
			return err
		}
		if state, err = t.machine.WaitForChange(ctx, state.AppliedIndex); err != nil {
			return err
		}
	}
}

// waitForAttemptEnd returns the record once no cutover or rollback attempt is running. The leader retries the
// unfencing of the source without limit, so the wait for it fails after another timeout of the attempt.
func (t *term) waitForAttemptEnd(ctx context.Context) (current record, err error) {
	const minimumUnfenceTimeout = 5 * time.Second
	waitForRecord := func(ctx context.Context, isExpected func() bool) error {
		return t.waitForState(ctx, func(state *statemachine.State) (bool, error) {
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
				timeout, current.Phase, describeLostSourceRemedy(current.Phase))
		}
	}
	if retryError := t.switchTask.getRetryError(); err != nil && retryError != "" {
		err = errors.Join(err, errors.New("the leader keeps retrying: "+retryError))
	}
	return current, err
}

func (t *term) addMeasurements(status *Status, current *record, state *statemachine.State) {
	if status.RecopyCount = t.recopyCount.Load(); current.Phase == PhaseLoading || status.IsRecopying {
		status.Load = t.getLoadStatus(state)
	}
	if status.WaitingFor = source.DescribeLongestWait(current.Source); status.WaitingFor == "" && current.Replica != nil {
		status.WaitingFor = source.DescribeLongestWait(*current.Replica)
	}
	if status.WaitingFor == "" && current.Phase == PhaseLoading {
		status.WaitingFor = dump.DescribeLongestWait(source.MinimumReportedWait)
	}
	measurement := t.streamProgress.Measure()
	if monitor := t.lagMonitor.Load(); monitor != nil && current.isMigrating() {
		status.Stream = monitor.getStatus(state.UpstreamGTIDSet(), measurement, time.Now())
		status.Stream.IsLagUnknown = !t.sourceAddress.Load().IsConfirmed()
		status.Stream.BlockingConnectionIDs = t.manager.config.Engine.GetTransactionManager().ListStreamBlockers()
	}
	if measured := t.proxyStatus.Load(); measured != nil && current.Proxy != nil {
		status.Proxy, status.Rehearsal = measured, t.rehearsal.Load().GetReport()
	}
	if current.Reverse != nil {
		status.ReverseStream = t.reverseStatus.Load()
	}
	if status.RetryError = t.switchTask.getRetryError(); status.RetryError == "" && current.isMigrating() && !current.Paused && current.Failure == "" {
		if status.RetryError = measurement.RetryError; status.RetryError == "" {
			status.RetryError = t.copyTask.getRetryError()
		}
	}
	if status.RetryError == "" {
		status.RetryError = t.checkTask.getRetryError()
	}
}
