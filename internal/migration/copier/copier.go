// Package copier runs the load, the stream and the recopies, and keeps the accounts equal to the source's.
package copier

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/identity"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/migration/unstreamed"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/statemachine"
)

var errStreamNotRunning = fmt.Errorf("the stream is not running: %w", source.ErrRetry)

// Config holds the dependencies of a Copier.
type Config struct {
	Engine        *engine.Engine
	Evaluator     schemachange.Evaluator
	Members       offload.Members
	MemoryBudget  int64
	DataDirectory string
	// Throttle limits the reads of snapshots. SetThrottle changes it.
	Throttle *rate.Limiter
	Progress *stream.Progress
	Identity *identity.Tracker
	// ProbeConnections is that of lag.Monitor.
	ProbeConnections chan *source.Conn
	// NewPreflightOptions returns the checks of a table that is copied again.
	NewPreflightOptions func(current state.Record, storesUnencrypted bool) preflight.Options
	ReportRetry         func(error)
}

// Copier is what a term keeps about its load and stream.
type Copier struct {
	// Comparer and Unstreamed must be set before Run. They are not in Config, because Comparer opens its views through the Copier.
	Comparer   *comparison.Comparer
	Unstreamed *unstreamed.Detector

	store  *recordstore.Store
	config Config
	// follower is nil unless the load is published and the stream runs.
	follower      atomic.Pointer[stream.Follower]
	readCounts    load.ReadCounts
	loadEstimator loadEstimator
	recopyCount   atomic.Uint64
	// recopyWaiterCount is the number of running calls of WaitForRecopy.
	recopyWaiterCount atomic.Int32
}

// New returns a Copier that does nothing until Run is called.
func New(store *recordstore.Store, config Config) *Copier {
	return &Copier{store: store, config: config}
}

// RecopyCount returns the number of recopies that this term has completed.
func (c *Copier) RecopyCount() uint64 { return c.recopyCount.Load() }

// SetThrottle applies the rate limits of current.
func (c *Copier) SetThrottle(current *state.Record) {
	source.SetMinimumRate(current.Source, current.MinBytesPerSecond)
	if current.Replica != nil {
		source.SetMinimumRate(*current.Replica, current.MinBytesPerSecond)
	}
	if bytesPerSecond := current.MaxBytesPerSecond; bytesPerSecond == 0 {
		c.config.Throttle.SetLimit(rate.Inf)
	} else {
		// The burst is a tenth of a second's bytes.
		c.config.Throttle.SetBurst(int(max(bytesPerSecond/10, 1)))
		c.config.Throttle.SetLimit(rate.Limit(bytesPerSecond))
	}
}

// Run loads and follows. An error that a retry cannot repair stops the migration on every leader.
func (c *Copier) Run(ctx context.Context, current state.Record) error {
	stopDetector := poll.StartGoroutine(ctx, func(ctx context.Context) { c.Unstreamed.Run(ctx, c.config.ProbeConnections) })
	var cause error
	for cause == nil {
		cause = c.loadAndFollow(ctx, current)
	}
	stopDetector()
	if ctx.Err() != nil || stream.IsTransient(cause) {
		return cause
	}
	// A recorded failure would stop the next leader too, whose disk is healthy.
	if diskfile.IsDeviceFault(cause, c.config.DataDirectory) {
		return c.store.Machine.ReportDiskFault(cause)
	}
	err := c.store.CommitEvent(nil, state.CopyFailed{RunNumber: current.RunNumber, Cause: state.DescribeError(cause)})
	// The end of the epoch can cancel the load before ctx. Nothing is recorded then, and the next leader continues.
	if err == nil {
		c.store.Logger.Error("migration stopped", "error", cause)
	}
	return err
}

// loadAndFollow returns nil when tables must be copied again or rewritten.
func (c *Copier) loadAndFollow(ctx context.Context, current state.Record) error {
	options := stream.Options{
		Source: current.Source, Selection: current.Selection, Evaluator: c.config.Evaluator, StoresUnencrypted: current.StoresUnencrypted,
		MemoryBudget: c.config.MemoryBudget, Progress: c.config.Progress, Logger: c.store.Logger, Received: &source.TransactionCache{},
		UnmigratedPrograms: &stream.UnmigratedPrograms{}, Feed: &c.Comparer.Feed,
		PrepareConnection: func(ctx context.Context, conn *source.Conn) error {
			return c.config.Identity.PrepareStream(ctx, conn, current.Source)
		},
		Locks: c.config.Engine.GetTransactionManager(),
	}
	c.GetLoadStatus(c.store.Machine.State()) // The first reading starts the measurement of the rate.
	startTime, isRecopy := time.Now(), IsRecopying(c.store.Machine.State())
	checks := c.config.NewPreflightOptions(current, current.StoresUnencrypted)
	stopConfirmations := func() {}
	if isRecopy {
		stopConfirmations = confirm.StartDuringRecopy(ctx, c.store.Epoch, current.Source, c.store.Logger)
	}
	err := load.Run(ctx, c.store.Epoch, load.Options{
		Source: current.Source, Selection: current.Selection, DumpPath: current.DumpPath, Throttle: c.config.Throttle,
		ReadCounts: &c.readCounts, Replica: current.Replica, Received: options.Received, Evaluator: options.Evaluator, Members: c.config.Members,
		CheckTable: checks.CheckRecopiedTable, CheckPrivileges: checks.CheckRecopyPrivileges, ReportRetry: c.config.ReportRetry, Logger: c.store.Logger,
		CheckSource: stream.New(c.store.Epoch, options).CheckSource,
		CatchUp: func(ctx context.Context, until gtid.Set, filter stream.Filter) error {
			restricted := options
			restricted.Until, restricted.Filter = &until, filter
			return stream.New(c.store.Epoch, restricted).Run(ctx)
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
	c.config.Engine.RebuildDeferredWeights(ctx, c.store.Epoch)
	c.Unstreamed.StartAfterLoad(ctx)
	follower := stream.New(c.store.Epoch, options)
	c.follower.Store(follower)
	defer c.follower.Store(nil)
	err = c.store.CommitEvent(nil, state.LoadCompleted{RunNumber: current.RunNumber})
	if err != nil {
		return err
	}
	c.config.ReportRetry(nil)
	defer poll.StartGoroutine(ctx, c.repairStaleAccounts)()
	return c.followUntilRecopy(ctx, follower, nextRecopyTime)
}

// OpenViewAt is stream.Follower.ViewAt of the running stream.
func (c *Copier) OpenViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	// During a recopy, the load runs the stream.
	follower := c.follower.Load()
	for ; follower == nil && IsRecopying(c.store.Machine.State()) && c.checkCopyIsRunning() == nil; follower = c.follower.Load() {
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

// OpenViewsBetween implements rehearsal.Options.OpenViews.
func (c *Copier) OpenViewsBetween(ctx context.Context, openSnapshot func(context.Context) (first, last gtid.Set, err error)) (stream.Views, error) {
	follower := c.follower.Load()
	if follower == nil || c.store.Machine.State().Record(statement.MissingProgramsRecordName) != nil {
		return nil, errStreamNotRunning
	}
	return follower.OpenViewsBetween(ctx, openSnapshot)
}

// WaitForStream returns when isMet accepts the applied state, or the stream has stopped.
func (c *Copier) WaitForStream(ctx context.Context, isMet func(*statemachine.State) bool) error {
	return c.store.WaitForState(ctx, func(applied *statemachine.State) (bool, error) {
		if current, err := state.Read(applied); err != nil {
			return false, err
		} else if current.Failure != "" {
			return false, errors.New("the stream stopped: " + current.Failure)
		}
		return isMet(applied), nil
	})
}

// WaitUntilApplied returns when the stream has applied final, or has stopped.
func (c *Copier) WaitUntilApplied(ctx context.Context, final gtid.Set) error {
	err := c.WaitForStream(ctx, func(applied *statemachine.State) bool { return applied.SourceGTIDSet().ContainsSet(final) })
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %d transactions are not applied", err, final.Subtract(c.store.Machine.State().SourceGTIDSet()).Count())
	}
	return err
}

// DetectSourceRestore fails if the source has reused applied GTIDs. The stream notices that only at its next connection.
func (c *Copier) DetectSourceRestore(ctx context.Context, current state.Record) error {
	follower := stream.New(c.store.Epoch, stream.Options{Source: current.Source, Selection: current.Selection, Logger: c.store.Logger})
	return poll.Retry(ctx, func(err error) bool { return errors.Is(err, statemachine.ErrConditionFailed) }, follower.CheckBinlogEnd)
}
