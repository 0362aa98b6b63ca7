package migration

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/migration/follow"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/statemachine"
)

var errStreamNotRunning = fmt.Errorf("the stream is not running: %w", source.ErrRetry)

// copyState is what a term keeps about its load and stream.
type copyState struct {
	throttle       *rate.Limiter
	streamProgress follow.Progress
	// follower is nil unless the load is published and the stream runs.
	follower atomic.Pointer[follow.Follower]
	loadRate rateEstimator
}

func (c *copyState) setThrottle(bytesPerSecond int64) {
	if bytesPerSecond == 0 {
		c.throttle.SetLimit(rate.Inf)
	} else {
		// The burst is a tenth of a second's bytes.
		c.throttle.SetBurst(int(max(bytesPerSecond/10, 1)))
		c.throttle.SetLimit(rate.Limit(bytesPerSecond))
	}
}

// runCopy loads and follows. An error that a retry cannot repair stops the migration on every leader.
func (t *term) runCopy(ctx context.Context, current record) error {
	cause := t.loadAndFollow(ctx, current)
	if ctx.Err() != nil || follow.IsTransient(cause) {
		return cause
	}
	t.logger.Error("migration stopped", "error", cause)
	return t.updateRecord(func(updated *record, _ *command.Transaction) error {
		if updated.RunNumber != current.RunNumber || !updated.isMigrating() {
			return errSuperseded
		}
		updated.Failure = describeError(cause)
		return nil
	})
}

func (t *term) loadAndFollow(ctx context.Context, current record) error {
	options := follow.Options{
		Source: current.Source, Databases: current.Databases, Evaluator: t.manager.config.Evaluator,
		MemoryBudget: t.manager.config.MemoryBudget, Progress: &t.streamProgress, Logger: t.logger,
	}
	t.getLoadStatus(t.machine.State()) // The first reading starts the measurement of the rate.
	err := load.Run(ctx, t.epoch, load.Options{
		Source: current.Source, Databases: current.Databases, DumpPath: current.DumpPath, Throttle: t.throttle,
		ReportRetry: t.copyTask.setRetryError, Logger: t.logger,
		CatchUp: func(ctx context.Context, until gtid.Set, filter follow.Filter) error {
			restricted := options
			restricted.Until, restricted.Filter = &until, filter
			return follow.New(t.epoch, restricted).Run(ctx)
		},
	})
	if err != nil {
		return err
	}
	follower := follow.New(t.epoch, options)
	t.follower.Store(follower)
	defer t.follower.Store(nil)
	err = t.updateRecord(func(updated *record, _ *command.Transaction) error {
		if updated.Phase != PhaseLoading || updated.RunNumber != current.RunNumber {
			return errNoChange
		}
		updated.Phase = PhaseFollowing
		return nil
	})
	if err != nil {
		return err
	}
	t.copyTask.setRetryError(nil)
	return follower.Run(ctx)
}

// Verify compares the cluster with the source at one GTID set, while both keep running.
func (m *Manager) Verify(ctx context.Context) (result *verify.Report, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, t *term) error {
		current, err := readRecord(t.machine.State())
		if err != nil {
			return err
		}
		if err := checkStreamIsRunning("verify", &current); err != nil {
			return err
		}
		result, err = verify.Run(ctx, verify.Options{Source: current.Source, Databases: current.Databases, Throttle: t.throttle, ViewAt: t.openViewAt})
		return err
	})
	return result, err
}

func (t *term) openViewAt(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
	follower := t.follower.Load()
	if follower == nil {
		return nil, errStreamNotRunning
	}
	return follower.ViewAt(ctx, openSnapshot)
}

func (t *term) getLoadStatus(state *statemachine.State) *LoadStatus {
	tables, err := load.ReadProgress(state)
	if err != nil {
		return nil // The load fails on the same record and reports it.
	}
	status := &LoadStatus{Tables: make([]TableStatus, len(tables))}
	for index, table := range tables {
		status.Tables[index] = TableStatus{
			Database: table.Database, Name: table.Name, CopiedRows: table.CopiedRows, CopiedBytes: table.CopiedBytes,
			EstimatedRows: table.EstimatedRows, EstimatedBytes: table.EstimatedBytes, Complete: table.IsComplete,
		}
		status.CopiedRows += table.CopiedRows
		status.CopiedBytes += table.CopiedBytes
		status.EstimatedRows += table.EstimatedRows
		status.EstimatedBytes += table.EstimatedBytes
	}
	if status.BytesPerSecond = t.loadRate.update(status.CopiedBytes, time.Now()); status.BytesPerSecond > 0 {
		status.ETASeconds = new(float64(status.EstimatedBytes-status.CopiedBytes) / status.BytesPerSecond)
	}
	return status
}

// rateEstimator derives a rate from readings of a total that arrive at any intervals.
type rateEstimator struct {
	mutex sync.Mutex
	// The rate is measured from older, which is one to two windows old while readings are frequent.
	older, newer reading
}

type reading struct {
	total int64
	time  time.Time
}

func (e *rateEstimator) update(total int64, now time.Time) float64 {
	const window = 10 * time.Second
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch latest := (reading{total, now}); {
	case e.older.time.IsZero() || total < e.newer.total:
		e.older, e.newer = latest, latest
		return 0
	case now.Sub(e.newer.time) > window:
		e.older, e.newer = e.newer, latest
	}
	return float64(total-e.older.total) / max(now.Sub(e.older.time).Seconds(), 0.001)
}
