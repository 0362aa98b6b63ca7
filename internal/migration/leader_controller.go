package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/switchover"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/migration/unstreamed"
	"github.com/transload/transload/internal/store/commit"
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

	store   *recordstore.Store
	reverse *reverse.Stream

	// tasksMutex guards the tasks. A task never takes it, because its holder waits for tasks.
	tasksMutex                                   sync.Mutex
	copyTask, checkTask, monitorTask, switchTask task

	copyState
	comparer   *comparison.Comparer
	unstreamed *unstreamed.Detector
	proxyState
	lagMonitor    atomic.Pointer[lagMonitor]
	sourceAddress atomic.Pointer[source.AddressMonitor]
	// probeConnections passes on the logins of sourceAddress. Further logins could lock the account, or use up its hourly limit.
	probeConnections chan *source.Conn
	// releasedLockNames are the named locks whose holders the last cutover has ended. Only switchTask uses them.
	releasedLockNames []string
	// preparedSnapshot is the result of prepareFreeze, or nil.
	preparedSnapshot atomic.Pointer[unlogged.Snapshot]
	spareConnections spareConnections
	// connectedAttemptNumber is the last attempt in which this term has reached the source.
	connectedAttemptNumber atomic.Uint64
	// connectionLimitAttemptNumber is the last attempt whose unfencing has met a connection limit of the source.
	connectionLimitAttemptNumber atomic.Uint64
	// freezeDuration is that of the cutover that this term completed.
	freezeDuration atomic.Int64
}

func newLeaderController(ctx context.Context, manager *Manager, epoch *commit.Epoch) *leaderController {
	c := &leaderController{manager: manager, epoch: epoch, machine: manager.config.Machine, logger: manager.config.Logger}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.probeConnections = make(chan *source.Conn)
	c.store, c.throttle = recordstore.New(c.ctx, epoch, c.machine, c.logger), rate.NewLimiter(rate.Inf, 1)
	config := manager.config
	c.reverse = reverse.New(c.store, reverse.Config{
		Transactions: config.Transactions, SQLAddress: config.SQLAddress, PurgedGTIDSet: config.PurgedGTIDSet, ListPeerSQLAddresses: config.ListPeerSQLAddresses,
		NewReplicaRules: config.Engine.NewReplicaRules, ReportRetry: c.switchTask.setRetryError,
		ListDifferingTables: func(current *state.Record) (source.TableNames, error) {
			return comparison.ListDifferingTables(c.machine.State(), current)
		},
	})
	c.shadowValidation.Store(rehearsal.New())
	c.comparer = comparison.New(c.ctx, c.store, comparison.Config{
		Throttle: c.throttle, Evaluator: config.Evaluator, ReadFreeBytes: config.ReadFreeBytes, Members: config.Members, IdentifySource: c.identifySource,
		OpenViewAt: c.openViewAt, OpenReverseViewAt: c.reverse.OpenViewAt, WaitUntilApplied: c.waitUntilApplied, WaitForRecopy: c.waitForRecopy,
		RequestSave: c.reverse.RequestSave, WaitForSaves: c.reverse.WaitForSaves, ChangeCatalog: c.changeCatalog, RejectBlockedTables: manager.rejectBlockedTables,
		FormatRecopyCommand: manager.formatRecopyCommand, ReportRetry: c.checkTask.setRetryError,
	})
	c.unstreamed = unstreamed.New(c.store, &c.comparer.Feed)
	return c
}

func (c *leaderController) run() {
	defer c.cancel()
	defer context.AfterFunc(c.epoch.Context(), c.cancel)()
	if err := poll.Retry(c.ctx, stream.IsTransient, func(context.Context) error { return c.detachRestoredRecord() }); err != nil {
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
		case <-c.store.Changed:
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
	current, _ := c.store.Read() // run has decoded it once, and only this term writes it.
	var keys state.Tasks
	if c.ctx.Err() == nil {
		keys = current.ListTasks()
	}
	// The source may have only the one connection that it reserves for an administrator.
	if current.IsUnfencingSource() && c.connectionLimitAttemptNumber.Load() == current.AttemptNumber {
		keys = state.Tasks{Switch: keys.Switch, ProxyMonitor: keys.ProxyMonitor}
	}
	if keys.ShadowValidation != (state.TaskKey{}) { // Enabling the proxy again starts a new validation.
		keys.ShadowValidation.Number = c.shadowValidation.Load().ID ^ keys.ShadowValidation.Number<<1
	}
	c.setThrottle(&current)
	// The unfencing outlasts the attempt's timeout, and must not wait for a connection that has become silent. Slow steps get more time.
	unfenceTimeout := fence.StepTimeout
	c.switchTask.ensure(c, keys.Switch, func(ctx context.Context) error {
		defer c.epoch.EndFreezeStall()
		if current.IsUnfencingSource() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, unfenceTimeout, fmt.Errorf("the source has not completed the unfencing within %s", unfenceTimeout))
			defer cancel()
			defer func() {
				if ctx.Err() != nil {
					unfenceTimeout = min(2*unfenceTimeout, time.Hour)
				}
			}()
		}
		return switchover.RunPhase(ctx, &switchLeader{Store: c.store, controller: c}, current)
	})
	c.copyTask.ensure(c, keys.Copy, func(ctx context.Context) error { return c.runCopy(ctx, current) })
	c.monitorTask.ensure(c, keys.LagMonitor, func(ctx context.Context) error { return c.monitorLag(ctx, current) })
	c.proxyTask.ensure(c, keys.ProxyMonitor, c.monitorProxies)
	c.shadowValidationTask.ensure(c, keys.ShadowValidation, func(ctx context.Context) error { return c.runShadowValidation(ctx, current) })
	c.checkTask.ensure(c, keys.Comparison, func(ctx context.Context) error { return c.comparer.RunBackgroundChecks(ctx, current) })
}

// waitForState returns when check reports true, or fails, for an applied state.
func (c *leaderController) waitForState(ctx context.Context, check func(*statemachine.State) (bool, error)) error {
	for applied := c.machine.State(); ; {
		isMet, err := check(applied)
		if isMet || err != nil {
			return err
		}
		if applied, err = c.machine.WaitForChange(ctx, applied.AppliedIndex); err != nil {
			return err
		}
	}
}

// waitForAttemptEnd returns the record once no cutover or rollback attempt is running. The leader retries the
// unfencing of the source without limit, so the wait for it fails after another timeout of the attempt.
func (c *leaderController) waitForAttemptEnd(ctx context.Context) (current state.Record, err error) {
	const minimumUnfenceTimeout = 5 * time.Second
	waitForRecord := func(ctx context.Context, isExpected func() bool) error {
		return c.waitForState(ctx, func(applied *statemachine.State) (bool, error) {
			current, err = state.Read(applied)
			return isExpected(), err
		})
	}
	err = waitForRecord(ctx, func() bool { return current.Attempt == nil || current.IsUnfencingSource() })
	if err == nil && current.Attempt != nil {
		timeout := max(current.Attempt.Timeout, minimumUnfenceTimeout)
		unfenceContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err = waitForRecord(unfenceContext, func() bool { return current.Attempt == nil }); err != nil && unfenceContext.Err() != nil && ctx.Err() == nil {
			err = fmt.Errorf("the source was not unfenced within %s, and the migration stays in phase %s; %s",
				timeout, current.Phase, state.DescribeLostSourceHint(current.Phase))
		}
	}
	if retryError := c.switchTask.getRetryError(); err != nil && retryError != "" {
		err = errors.Join(err, errors.New("the leader keeps retrying: "+retryError))
	}
	return current, err
}

func (c *leaderController) addMeasurements(status *Status, current *state.Record, applied *statemachine.State) {
	if status.RecopyCount = c.recopyCount.Load(); current.Phase == PhaseLoading || status.IsRecopying {
		status.Load = c.getLoadStatus(applied)
	}
	if status.WaitingFor = source.DescribeLongestWait(current.Source); status.WaitingFor == "" && current.Replica != nil {
		status.WaitingFor = source.DescribeLongestWait(*current.Replica)
	}
	if status.WaitingFor == "" && current.Phase == PhaseLoading {
		status.WaitingFor = dump.DescribeLongestWait(source.MinimumReportedWait)
	}
	if status.SourceThrottle = source.GetThrottleStatus(current.Source); status.SourceThrottle == nil && current.Replica != nil {
		status.SourceThrottle = source.GetThrottleStatus(*current.Replica)
	}
	measurement := c.streamProgress.Measure()
	if monitor := c.lagMonitor.Load(); monitor != nil && current.IsMigrating() {
		status.Stream = monitor.getStatus(applied.SourceGTIDSet(), measurement, time.Now())
		status.Stream.IsLagUnknown = !c.sourceAddress.Load().IsConfirmed()
		status.Stream.BlockingConnectionIDs = c.manager.config.Engine.GetTransactionManager().ListStreamBlockers()
	}
	if measured := c.proxyStatus.Load(); measured != nil && current.Proxy != nil {
		status.Proxy, status.ShadowValidation = measured, c.shadowValidation.Load().GetReport()
	}
	if current.Reverse != nil {
		status.ReverseStream = c.reverse.Status()
	}
	if status.RetryError = c.switchTask.getRetryError(); status.RetryError == "" && current.IsMigrating() && !current.Paused && current.Failure == "" {
		if status.RetryError = measurement.RetryError; status.RetryError == "" {
			status.RetryError = c.copyTask.getRetryError()
		}
	}
	if status.RetryError == "" {
		status.RetryError = c.checkTask.getRetryError()
	}
}
