package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// errPlanOutdated means that the stream changed a table after jobs were planned for it.
var errPlanOutdated = errors.New("the definition or the copied ranges of a table changed before the snapshot")

// round is the work of one snapshot.
type round struct {
	// snapshot may be renewed once reached is closed. position is its set during this round.
	snapshot *source.Snapshot
	gtidSet  gtid.Set
	// received, if set, leads from the previous round's position toward position.
	received *source.ReceivedTransactions
	// tables have the definitions with which the chunks of queue are encoded.
	tables []*catalog.Table
	queue  *chunkQueue
	// reached is closed once the load position is the snapshot's set.
	reached chan struct{}
}

func (r *round) waitUntilReached(ctx context.Context) error {
	select {
	case <-r.reached:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// runRounds copies jobs under snapshot and its successors, and closes each. It returns nil once all jobs are committed,
// or once the stream has invalidated another table.
//
// One goroutine reads and the other writes: it advances the stream to a round's set, and then commits the round's chunks.
// So reading does not wait for the stream, and no chunk is stored before the other copied ranges have its position.
func (l *loader) runRounds(ctx context.Context, snapshot *source.Snapshot, jobs []*scan.Job, snapshotAge time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	l.options.ReadCounts.reset(l.epoch.State(), listTargetTables(jobs))
	defer l.options.ReadCounts.reset(nil, nil)
	rounds := make(chan *round, 1)
	var readError error
	var received *source.ReceivedTransactions
	go func() {
		defer close(rounds)
		received, readError = l.readRounds(ctx, snapshot, jobs, snapshotAge, rounds)
	}()
	var writeError error
	var abandoned []*chunkQueue
	for next := range rounds {
		if writeError == nil {
			writeError = l.writeRound(ctx, next)
		}
		if writeError == nil {
			writeError = l.mergeDueIndexes(ctx, snapshotAge/2)
		}
		if writeError != nil {
			cancel(writeError)
			abandoned = append(abandoned, next.queue)
		}
	}
	for _, queue := range abandoned {
		queue.discard()
	}
	// A read with an outdated definition may fail in any way.
	if writeError != nil {
		return writeError
	}
	// After a failure, the source may be a server that lacks the last of these transactions.
	if readError == nil {
		l.options.Received.Store(received)
	}
	return readError
}

// readRounds reads at most one snapshot that the stream has not reached. It returns the transactions after the last snapshot.
func (l *loader) readRounds(ctx context.Context, snapshot *source.Snapshot, jobs []*scan.Job, snapshotAge time.Duration, rounds chan<- *round) (*source.ReceivedTransactions, error) {
	var received *source.ReceivedTransactions
	for {
		current := &round{snapshot: snapshot, gtidSet: snapshot.GTIDSet, received: received, tables: listTargetTables(jobs), reached: make(chan struct{})}
		current.queue = l.newChunkQueue(ctx, &current.gtidSet)
		rounds <- current
		err := l.copyJobsUntilTimeout(ctx, current, jobs, snapshotAge)
		current.queue.end()
		jobs = slices.DeleteFunc(jobs, func(job *scan.Job) bool {
			return !slices.ContainsFunc(job.Targets, func(target *scan.Target) bool { return len(target.Ranges) > 0 })
		})
		if err != nil || len(jobs) == 0 {
			snapshot.Close()
			return snapshot.TakeReceived(), err
		}
		if snapshot, received, err = l.replaceSnapshot(ctx, current); snapshot == nil {
			return received, err
		}
	}
}

// replaceSnapshot ends the snapshot of previous, and returns the transactions after it. The next snapshot is nil if
// the stream has invalidated a table.
func (l *loader) replaceSnapshot(ctx context.Context, previous *round) (next *source.Snapshot, received *source.ReceivedTransactions, err error) {
	received = previous.snapshot.TakeReceived()
	select {
	case <-previous.reached:
		if !needsDefinitions(l.epoch.State()) && previous.snapshot.ShouldRenew(ctx) {
			if received, err = previous.snapshot.Renew(ctx); err == nil {
				next, err = l.acceptSnapshot(ctx, previous.snapshot)
				return next, received, err
			}
			l.options.Logger.Debug("load snapshot not renewed", "cause", err)
		}
	default:
	}
	previous.snapshot.Close()
	if err := previous.waitUntilReached(ctx); err != nil {
		return nil, nil, err
	}
	if needsDefinitions(l.epoch.State()) {
		return nil, received, nil
	}
	next, err = l.openSnapshot(ctx, stageCopy)
	return next, received, err
}

func (l *loader) writeRound(ctx context.Context, r *round) error {
	before := l.epoch.State()
	if !before.SourceGTIDSet().Equal(r.gtidSet) {
		l.options.Received.Store(r.received.RestrictTo(r.gtidSet))
		if err := l.advanceToSnapshot(ctx, r.gtidSet); err != nil {
			return err
		}
	}
	if hasChangedTables(r.tables, before, l.epoch.State()) {
		return errPlanOutdated
	}
	r.snapshot.SetCatalog(l.epoch.State().Catalog)
	l.options.ReportRetry(nil)
	close(r.reached)
	if err := r.queue.commitAll(ctx); err != nil {
		return err
	}
	if err := l.settleUncoveredRows(ctx); err != nil {
		return err
	}
	if err := l.publishCompleteTables(ctx, r.gtidSet); err != nil {
		return err
	}
	return cmp.Or(l.stalls.observeTables(l.epoch.State()), r.queue.getRejection())
}

// hasChangedTables reports whether after has another definition of one of tables, or other copied ranges than before.
func hasChangedTables(tables []*catalog.Table, before, after *statemachine.State) bool {
	return slices.ContainsFunc(tables, func(table *catalog.Table) bool {
		name := getTableRecordName(table)
		return after.Catalog.TableByID(table.ID) != table || !bytes.Equal(before.Record(name), after.Record(name))
	})
}
