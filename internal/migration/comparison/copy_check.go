package comparison

import (
	"cmp"
	"context"
	"errors"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/verify/copycheck"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// copyCheckRecordName has the copycheck.Options.Progress from the load until its result is in checkProgressRecordName.
const copyCheckRecordName = state.RecordPrefix + "copy_check"

// StartCopyCheck returns load.Options.CheckReads, and a function that must be called once the stream has ended.
// Only a first load from the source itself is checked: a dump or a replica may have other rows.
func (c *Comparer) StartCopyCheck(ctx context.Context, current state.Record) (checkReads func([]*scan.ReadChecksum), stop func()) {
	if c.store.Machine.State().AccessPolicy.Mode != logentry.AccessLoading || current.DumpPath != "" || current.Replica != nil {
		return nil, func() {}
	}
	checker := c.newCopyChecker(ctx, current)
	c.copyChecker.Store(checker)
	return checker.CheckReads, func() {
		c.copyChecker.CompareAndSwap(checker, nil)
		checker.Close()
	}
}

func (c *Comparer) newCopyChecker(ctx context.Context, current state.Record) *copycheck.Checker {
	return copycheck.New(ctx, copycheck.Options{
		Source: current.Source, Databases: current.Databases, Machine: c.store.Machine, Feed: &c.Feed, Members: c.config.Members,
		MemoryBudget: c.config.MemoryBudget, Logger: c.store.Logger,
		Progress: c.store.Machine.State().Record(copyCheckRecordName),
		SaveProgress: func(progress []byte) {
			// A failure only means that more rows are compared later.
			_ = c.store.CommitWrites(nil, func(recorded state.Record, transaction *logentry.Transaction) error {
				if !recorded.IsMigrating() || recorded.RunNumber != current.RunNumber {
					return state.ErrNoChange
				}
				transaction.Records = []logentry.RecordWrite{{Name: copyCheckRecordName, Value: progress}}
				return nil
			})
		},
		GetRevision: func(applied *statemachine.State, table *catalog.Table) string {
			check := readTableCheck(applied, table, &current)
			if check.includesRows || table.Recopy != nil || !table.HasTransactionalEngine() || load.WasDiscarded(applied, table) {
				return ""
			}
			return check.rowsRevision
		},
		EstimateLoadBytes: func(applied *statemachine.State) (byteCount int64) {
			tables, _ := load.ReadProgress(applied, nil) // The load reports an unreadable record.
			for _, table := range tables {
				byteCount += table.EstimatedBytes
			}
			return byteCount
		},
	})
}

// finishCopyCheck makes the ranges that the load's check has shown equal the progress of the first comparison. The caller holds checkLock.
func (c *Comparer) finishCopyCheck(ctx context.Context, current state.Record) (err error) {
	checker, hasRecord := c.copyChecker.Load(), c.store.Machine.State().Record(copyCheckRecordName) != nil
	if checker == nil && hasRecord && current.Phase == state.PhaseFollowing {
		checker = c.newCopyChecker(ctx, current)
		defer checker.Close()
	}
	var progress []byte
	if checker != nil {
		// The stream reconnects once it has applied what the load had received, which ends a wait for a view.
		const maximumTryCount = 3
		for range maximumTryCount {
			if progress, err = checker.Finish(ctx, c.config.OpenViewAt); !errors.Is(err, source.ErrRetry) {
				break
			}
		}
		if ctx.Err() != nil || stream.IsTransient(err) {
			return cmp.Or(err, context.Cause(ctx))
		} else if err != nil {
			c.store.Logger.Warn("check of copied rows failed; all tables are compared in full", "error", err)
		}
		c.copyChecker.CompareAndSwap(checker, nil)
		checker.Close()
	}
	if progress == nil && !hasRecord {
		return nil
	}
	failpoint.Trigger("copy-check-before-result")
	return c.store.CommitWrites(&current, func(_ state.Record, transaction *logentry.Transaction) error {
		transaction.Records = []logentry.RecordWrite{{Name: copyCheckRecordName}}
		// A leader of an earlier release ignores the record, and may have found a difference since.
		for range c.store.Machine.State().ScanRecords(checkRecordPrefix) {
			return nil
		}
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: checkProgressRecordName, Value: progress})
		return nil
	})
}
