package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/logentry"
)

// The stream waits at the snapshot of a round, so a round must end well within the source's retention. A job that cannot is
// copied beside the stream, which keeps its changes in a stream.Spool. Its tables count as not copied until all of those are applied,
// so after any failure they are discarded like other uncovered rows. See journal/bugs-load.md#single-snapshot-outlasts-retention.

// minimumRoundTimeout leaves time for a range query.
const minimumRoundTimeout = time.Second

var errRoundTimeout = fmt.Errorf("the stream has waited for half of the source's binlog retention: %w", source.ErrRetry)

// copyJobsUntilTimeout is copyJobs that ends with errRoundTimeout, and then selects the jobs that need a spool.
func (l *loader) copyJobsUntilTimeout(ctx context.Context, r *round, jobs []*scan.Job, maximumAge time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func(startTime time.Time, retention time.Duration) {
		if r.waitUntilReached(ctx) == nil && retention > 0 && poll.Sleep(ctx, max(retention/2-time.Since(startTime), minimumRoundTimeout)) == nil {
			cancel(errRoundTimeout)
		}
	}(time.Now(), l.retention)
	if err := l.copyJobs(ctx, r, jobs, maximumAge); err == nil || !errors.Is(context.Cause(ctx), errRoundTimeout) {
		return err
	}
	for _, job := range jobs {
		if job.HasLostAllReads() {
			for _, target := range job.Targets {
				l.spooledTableIDs[target.Table.ID] = true
			}
		}
	}
	return errRoundTimeout
}

// selectSpooledJobs returns the jobs that need a spool and wait for no other.
func (l *loader) selectSpooledJobs(jobs []*scan.Job) []*scan.Job {
	return slices.DeleteFunc(slices.Clone(jobs), func(job *scan.Job) bool { return len(job.After) > 0 || !l.spooledTableIDs[job.Targets[0].Table.ID] })
}

// copyBesideStream completes jobs under snapshot, whose set must be the load position. conn is to the snapshot's server.
func (l *loader) copyBesideStream(ctx context.Context, conn *source.Conn, snapshot *source.Snapshot, jobs []*scan.Job, interval time.Duration) (err error) {
	tables := listTargetTables(jobs)
	for _, job := range jobs {
		for _, target := range job.Targets {
			if _, err := discardTable(ctx, l.epoch, target.Table, false); err != nil {
				return err
			}
			target.Ranges = []scan.Range{{}}
			l.options.Logger.Info("table is copied beside the stream", "table", target.Table.QualifiedName())
		}
	}
	l.spool = stream.OpenSpool(l.epoch, tables)
	defer func() {
		// After a failure, rounds may do better: they keep the prefix of a table without a key across DDL.
		for _, table := range tables {
			delete(l.spooledTableIDs, table.ID)
		}
		l.spool.Close()
		if l.spool = nil; errors.Is(err, stream.ErrSpoolIncomplete) {
			err = fmt.Errorf("%w: %w", err, source.ErrRetry)
		}
	}()
	l.options.ReadCounts.reset(l.epoch.State(), tables)
	defer l.options.ReadCounts.reset(nil, nil)
	l.options.ReportRetry(nil)
	advanceStream := func(ctx context.Context) error {
		err := l.catchUpWith(ctx, conn)
		if state := l.epoch.State(); err == nil && hasChangedTables(tables, state, state) {
			return errPlanOutdated
		}
		return err
	}
	if err := l.readBesideStream(ctx, snapshot, jobs, interval, advanceStream); err != nil {
		return err
	}
	// settleUncoveredRows must find the rows that the spool inserts into an empty table.
	if err := l.updateTableRecords(ctx, tables, func(record *tableRecord) { record.CopiedRows = max(record.CopiedRows, 1) }); err != nil {
		return err
	}
	for isComplete := false; !isComplete; {
		if err := advanceStream(ctx); err != nil {
			return err
		}
		if isComplete, err = l.spool.Apply(ctx, l.epoch, interval); err != nil {
			return err
		}
	}
	l.hasCopiedRange.Store(true)
	if err := l.updateTableRecords(ctx, tables, func(record *tableRecord) { record.Copied = scan.RangeSet{{}} }); err != nil {
		return err
	}
	return l.publishCompleteTables(ctx, l.epoch.State().SourceGTIDSet())
}

// readBesideStream commits the rows of jobs, and calls advanceStream after each interval until then.
func (l *loader) readBesideStream(ctx context.Context, snapshot *source.Snapshot, jobs []*scan.Job, interval time.Duration, advanceStream func(context.Context) error) error {
	defer snapshot.Close()
	snapshot.SetCatalog(l.epoch.State().Catalog)
	group, ctx := errgroup.WithContext(ctx)
	current := &round{snapshot: snapshot, queue: l.newChunkQueue(ctx, nil)}
	defer current.queue.discard()
	committed := make(chan struct{})
	group.Go(func() error {
		defer current.queue.end()
		return l.copyJobs(ctx, current, jobs, 0)
	})
	group.Go(func() error {
		defer close(committed)
		if err := current.queue.commitAll(ctx); err != nil {
			return err
		}
		return current.queue.getRejection()
	})
	group.Go(func() (err error) {
		for err == nil {
			select {
			case <-committed:
				return nil
			case <-time.After(interval):
				err = advanceStream(ctx)
			}
		}
		return err
	})
	return group.Wait()
}

func (l *loader) updateTableRecords(ctx context.Context, tables []*catalog.Table, update func(*tableRecord)) error {
	var transaction logentry.Transaction
	for _, table := range tables {
		record, err := readTableRecord(l.epoch.State(), table)
		if err != nil {
			return err
		}
		update(&record)
		transaction.Records = append(transaction.Records, record.encode(table))
	}
	return l.epoch.Commit(ctx, &transaction)
}
