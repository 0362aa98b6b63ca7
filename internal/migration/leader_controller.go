package migration

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/cutover"
	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/identity"
	"github.com/transload/transload/internal/migration/lag"
	"github.com/transload/transload/internal/migration/promotion"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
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

	store *recordstore.Store

	// tasksMutex guards the tasks. A task never takes it, because its holder waits for tasks.
	tasksMutex                                                                    sync.Mutex
	copyTask, checkTask, monitorTask, switchTask, proxyTask, shadowValidationTask task

	streamProgress stream.Progress
	identity       *identity.Tracker
	lag            *lag.Monitor
	copier         *copier.Copier
	comparer       *comparison.Comparer
	unstreamed     *unstreamed.Detector
	reverse        *reverse.Stream
	proxies        *proxying.Coordinator
	cutover        *cutover.Coordinator
	promoter       *promotion.Promoter
}

func newLeaderController(ctx context.Context, manager *Manager, epoch *commit.Epoch) *leaderController {
	c := &leaderController{manager: manager, epoch: epoch, machine: manager.config.Machine, logger: manager.config.Logger}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.store = recordstore.New(c.ctx, epoch, c.machine, c.logger)
	config, throttle := manager.config, rate.NewLimiter(rate.Inf, 1)
	c.identity = identity.New(c.store, &c.streamProgress)
	c.lag = lag.New(c.store, &c.streamProgress, c.identity)
	c.copier = copier.New(c.store, copier.Config{
		Engine: config.Engine, Evaluator: config.Evaluator, Members: config.Members, MemoryBudget: config.MemoryBudget, DataDirectory: config.DataDirectory, Throttle: throttle,
		Progress: &c.streamProgress, Identity: c.identity, ProbeConnections: c.lag.ProbeConnections, NewPreflightOptions: manager.newPreflightOptions,
		ReportRetry: c.copyTask.setRetryError,
	})
	c.reverse = reverse.New(c.store, reverse.Config{
		Transactions: config.Transactions, SQLAddress: config.SQLAddress, PurgedGTIDSet: config.PurgedGTIDSet, ListPeerSQLAddresses: config.ListPeerSQLAddresses,
		NewReplicaRules: config.Engine.NewReplicaRules, Evaluator: config.Evaluator, Throttle: throttle, ReportRetry: c.switchTask.setRetryError,
		ListDifferingTables: func(current *state.Record) (source.TableNames, error) {
			return comparison.ListDifferingTables(c.machine.State(), current)
		},
	})
	c.comparer = comparison.New(c.ctx, c.store, comparison.Config{
		Throttle: throttle, Evaluator: config.Evaluator, ReadFreeBytes: config.ReadFreeBytes, Members: config.Members, IdentifySource: c.identity.IdentifySource,
		OpenViewAt: c.copier.OpenViewAt, OpenReverseViewAt: c.reverse.OpenViewAt, WaitUntilApplied: c.copier.WaitUntilApplied, WaitForRecopy: c.copier.WaitForRecopy,
		RequestSave: c.reverse.RequestSave, WaitForSaves: c.reverse.WaitForSaves, ChangeCatalog: c.changeCatalog, RejectBlockedTables: manager.rejectBlockedTables,
		FormatRecopyCommand: manager.formatRecopyCommand, ReportRetry: c.checkTask.setRetryError,
	})
	c.unstreamed = unstreamed.New(c.store, &c.comparer.Feed)
	c.copier.Comparer, c.copier.Unstreamed = c.comparer, c.unstreamed
	c.proxies = proxying.New(c.store, proxying.Config{
		Engine: config.Engine, Transactions: config.Transactions, ListPeerSQLAddresses: config.ListPeerSQLAddresses, CallProxies: config.CallProxies,
		OpenViews: c.copier.OpenViewsBetween,
	})
	c.cutover = cutover.New(c.ctx, c.store, cutover.Config{
		Progress: &c.streamProgress, Copier: c.copier, Comparer: c.comparer, Unstreamed: c.unstreamed, Reverse: c.reverse, Proxies: c.proxies, Identity: c.identity,
		Engine: config.Engine, Definitions: config.Definitions, SQLAddress: config.SQLAddress, WaitForArchive: config.WaitForArchive, PauseEvents: config.PauseEvents,
		HasAccount: manager.hasAccount, WaitForLowLag: c.waitForLowLag, ReconcileTasks: c.reconcileTasks,
		ReportRetry: c.switchTask.setRetryError, GetRetryError: c.switchTask.getRetryError,
	})
	c.promoter = promotion.New(c.store, promotion.Config{
		Progress: &c.streamProgress, Lag: c.lag, Comparer: c.comparer, Proxies: c.proxies, HasConnected: c.cutover.HasConnected,
		Transactions: config.Transactions, WaitForArchive: config.WaitForArchive,
	})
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
	if current.IsUnfencingSource() && c.cutover.HasMetConnectionLimit(current.AttemptNumber) {
		keys = state.Tasks{Switch: keys.Switch, ProxyMonitor: keys.ProxyMonitor}
	}
	if keys.ShadowValidation != (state.TaskKey{}) { // Enabling the proxy again starts a new validation.
		keys.ShadowValidation.Number = c.proxies.ShadowValidation().ID ^ keys.ShadowValidation.Number<<1
	}
	c.copier.SetThrottle(&current)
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
		return c.cutover.RunPhase(ctx, current)
	})
	c.copyTask.ensure(c, keys.Copy, func(ctx context.Context) error { return c.copier.Run(ctx, current) })
	c.monitorTask.ensure(c, keys.LagMonitor, func(ctx context.Context) error { return c.lag.Run(ctx, current) })
	c.proxyTask.ensure(c, keys.ProxyMonitor, c.proxies.Monitor)
	c.shadowValidationTask.ensure(c, keys.ShadowValidation, func(ctx context.Context) error { return c.proxies.RunShadowValidation(ctx, current) })
	c.checkTask.ensure(c, keys.Comparison, func(ctx context.Context) error { return c.comparer.RunBackgroundChecks(ctx, current) })
}

func (c *leaderController) addMeasurements(status *Status, current *state.Record, applied *statemachine.State) {
	if status.RecopyCount = c.copier.RecopyCount(); current.Phase == PhaseLoading || status.IsRecopying {
		status.Load = c.copier.GetLoadStatus(applied)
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
	if current.IsMigrating() {
		status.Stream = c.lag.GetStatus(applied.SourceGTIDSet(), measurement)
	}
	if status.Stream != nil {
		status.Stream.BlockingConnectionIDs = c.manager.config.Engine.GetTransactionManager().ListStreamBlockers()
	}
	if measured := c.proxies.Status(); measured != nil && current.Proxy != nil {
		status.Proxy, status.ShadowValidation = measured, c.proxies.ShadowValidation().GetReport()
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

// detachRestoredRecord keeps a cluster that was restored from a backup from acting on the source of the
// original, which may have moved on to any later phase. Such a cluster has a new server UUID.
func (c *leaderController) detachRestoredRecord() error {
	return c.store.CommitEvent(nil, state.LeaderElected{})
}
