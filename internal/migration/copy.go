package migration

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

var errStreamNotRunning = fmt.Errorf("the stream is not running: %w", source.ErrRetry)

// copyState is what a term keeps about its load and stream.
type copyState struct {
	throttle       *rate.Limiter
	streamProgress stream.Progress
	// follower is nil unless the load is published and the stream runs.
	follower      atomic.Pointer[stream.Follower]
	readCounts    load.ReadCounts
	loadEstimator loadEstimator
	recopyCount   atomic.Uint64
	// recopyWaiterCount is the number of running calls of waitForRecopy.
	recopyWaiterCount atomic.Int32
}

func (c *copyState) setThrottle(current *state.Record) {
	source.SetMinimumRate(current.Source, current.MinBytesPerSecond)
	if current.Replica != nil {
		source.SetMinimumRate(*current.Replica, current.MinBytesPerSecond)
	}
	if bytesPerSecond := current.MaxBytesPerSecond; bytesPerSecond == 0 {
		c.throttle.SetLimit(rate.Inf)
	} else {
		// The burst is a tenth of a second's bytes.
		c.throttle.SetBurst(int(max(bytesPerSecond/10, 1)))
		c.throttle.SetLimit(rate.Limit(bytesPerSecond))
	}
}

// runCopy loads and follows. An error that a retry cannot repair stops the migration on every leader.
func (c *leaderController) runCopy(ctx context.Context, current state.Record) error {
	detectorContext, stopDetector := context.WithCancel(ctx)
	var detector sync.WaitGroup
	detector.Go(func() { c.unstreamed.Run(detectorContext, c.probeConnections) })
	var cause error
	for cause == nil {
		cause = c.loadAndFollow(ctx, current)
	}
	stopDetector()
	detector.Wait()
	if ctx.Err() != nil || stream.IsTransient(cause) {
		return cause
	}
	// A recorded failure would stop the next leader too, whose disk is healthy.
	if diskfile.IsDeviceFault(cause, c.manager.config.DataDirectory) {
		return c.machine.ReportDiskFault(cause)
	}
	err := c.store.CommitEvent(nil, state.CopyFailed{RunNumber: current.RunNumber, Cause: state.DescribeError(cause)})
	// The end of the epoch can cancel the load before ctx. Nothing is recorded then, and the next leader continues.
	if err == nil {
		c.logger.Error("migration stopped", "error", cause)
	}
	return err
}

// loadAndFollow returns nil when tables must be copied again or rewritten.
func (c *leaderController) loadAndFollow(ctx context.Context, current state.Record) error {
	options := stream.Options{
		Source: current.Source, Selection: current.Selection, Evaluator: c.manager.config.Evaluator, StoresUnencrypted: current.StoresUnencrypted,
		MemoryBudget: c.manager.config.MemoryBudget, Progress: &c.streamProgress, Logger: c.logger, Received: &source.TransactionCache{},
		UnmigratedPrograms: &stream.UnmigratedPrograms{}, Feed: &c.comparer.Feed,
		PrepareConnection: func(ctx context.Context, conn *source.Conn) error {
			return c.prepareStream(ctx, conn, current.Source)
		},
		Locks: c.manager.config.Engine.GetTransactionManager(),
	}
	c.getLoadStatus(c.machine.State()) // The first reading starts the measurement of the rate.
	startTime, isRecopy := time.Now(), isRecopying(c.machine.State())
	checks := c.manager.newPreflightOptions(current, current.StoresUnencrypted)
	stopConfirmations := func() {}
	if isRecopy {
		stopConfirmations = confirm.StartDuringRecopy(ctx, c.epoch, current.Source, c.logger)
	}
	err := load.Run(ctx, c.epoch, load.Options{
		Source: current.Source, Selection: current.Selection, DumpPath: current.DumpPath, Throttle: c.throttle,
		ReadCounts: &c.readCounts, Replica: current.Replica, Received: options.Received, Evaluator: options.Evaluator,
		CheckTable: checks.CheckRecopiedTable, CheckPrivileges: checks.CheckRecopyPrivileges, ReportRetry: c.copyTask.setRetryError, Logger: c.logger,
		CheckSource: stream.New(c.epoch, options).CheckSource,
		CatchUp: func(ctx context.Context, until gtid.Set, filter stream.Filter) error {
			restricted := options
			restricted.Until, restricted.Filter = &until, filter
			return stream.New(c.epoch, restricted).Run(ctx)
		},
	})
	if stopConfirmations(); err != nil {
		return err
	}
	nextRecopyTime := time.Now()
	if isRecopy {
		c.recopyCount.Add(1)
		nextRecopyTime = nextRecopyTime.Add(getRecopyDelay(time.Since(startTime)))
	}
	c.manager.config.Engine.RebuildDeferredWeights(ctx, c.epoch)
	c.unstreamed.StartAfterLoad(ctx)
	follower := stream.New(c.epoch, options)
	c.follower.Store(follower)
	defer c.follower.Store(nil)
	err = c.store.CommitEvent(nil, state.LoadCompleted{RunNumber: current.RunNumber})
	if err != nil {
		return err
	}
	c.copyTask.setRetryError(nil)
	repairContext, cancel := context.WithCancel(ctx)
	var repair sync.WaitGroup
	defer repair.Wait()
	defer cancel()
	repair.Go(func() { c.repairStaleAccounts(repairContext) })
	return c.followUntilRecopy(ctx, follower, nextRecopyTime)
}

func (c *leaderController) openViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	// During a recopy, the load runs the stream.
	follower := c.follower.Load()
	for ; follower == nil && isRecopying(c.machine.State()) && c.checkCopyIsRunning() == nil; follower = c.follower.Load() {
		if err := poll.Sleep(ctx, poll.MinimumRetryDelay); err != nil {
			return nil, err
		}
	}
	if follower == nil {
		return nil, errStreamNotRunning
	}
	view, err := follower.ViewAt(ctx, openSnapshot)
	if err == nil && view.Record(statement.MissingProgramsRecordName) != nil {
		view.Close()
		return nil, fmt.Errorf("stored programs are being copied again: %w", source.ErrRetry)
	}
	return view, err
}
