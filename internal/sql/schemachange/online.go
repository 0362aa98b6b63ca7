package schemachange

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// During an online statement, writers add the key and before image of each changed row to the job's change log (see commit.DecodeChange).
// The statement applies that log in batches, until one batch is enough. Writers wait only for the remaining batches and the commit.
const (
	maxBatchChangeCount = 2048
	maxBatchSize        = 4 << 20
	// initialLockedBatchCount is the number of batches after which the statement releases its locks and tries again. It doubles each time,
	// because every transaction that the lock waits for may be larger.
	initialLockedBatchCount = 4
	// The delay of writers for each changed row is zero, or within these bounds.
	minWriterDelay = 4 * time.Microsecond
	maxWriterDelay = 250 * time.Millisecond
)

// changeBatch receives entries of a change log, in any order, and compares them with one view that is not older than they are.
type changeBatch interface {
	// addChange must copy its arguments. before is nil for an insert.
	addChange(key, before []byte) error
	// getSize returns the bytes of listWrites.
	getSize() int
	listWrites() []logentry.Write
}

// changeLogReader applies the change log of a job.
type changeLogReader struct {
	*execution
	plan     plan
	newBatch func(context.Context, *statemachine.View) changeBatch
	// unread is the part of the log that this execution has not applied.
	unread logentry.Span
	// lastPassTime is the start of the previous call of catchUp.
	lastPassTime time.Time
	writerDelay  time.Duration
}

// canRunOnline reports whether the entries of each row depend on that row alone, and its new parents are in other tables.
func (p plan) canRunOnline() bool {
	return p.Work != nil && !isSequential(p.Work) && !slices.ContainsFunc(p.Work.ForeignKeys, func(foreignKey *catalog.ForeignKey) bool {
		return p.findOtherParent(foreignKey) == nil || p.Work.New.FindIndexStartingWith(foreignKey.Columns) == nil
	})
}

func (e *execution) runOnline(ctx context.Context, p plan) (*ddl.Result, error) {
	if isEmpty, err := e.hasNoRows(ctx, p.Work.Old); err != nil {
		return nil, err
	} else if isEmpty {
		// An empty table is changed in one transaction.
		e.isOffline = true
		return nil, errRestart
	}
	if err := e.startJob(ctx, p); err != nil {
		return nil, err
	}
	defer e.epoch.SetWriterDelay(e.job.LogID, 0)
	reader := &changeLogReader{execution: e, plan: p, lastPassTime: time.Now()}
	reader.unread.Start, reader.unread.End = rowcodec.IndexBounds(e.job.LogID)
	if p.Work.Removal != nil {
		return e.removeOnline(ctx, p, reader)
	}
	b, err := e.newBuilder(ctx, p)
	if err != nil {
		return nil, err
	}
	reader.newBatch = b.newIndexChanges
	err = b.buildIndexes(ctx, func() error {
		_, err := reader.catchUp(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return reader.finishStatement(ctx, b.listCounters)
}

// finishStatement applies the rest of the log and commits the statement.
func (r *changeLogReader) finishStatement(ctx context.Context, listCounters counterFunction) (*ddl.Result, error) {
	if err := r.waitForReaders(ctx, r.plan); err != nil {
		return nil, err
	}
	for lockedBatchCount := initialLockedBatchCount; ; {
		if batchCount, err := r.catchUp(ctx); err != nil {
			return nil, err
		} else if batchCount > 1 {
			continue
		}
		if result, isComplete, err := r.tryPublish(ctx, lockedBatchCount, listCounters); isComplete || err != nil {
			return result, err
		}
		lockedBatchCount *= 2
	}
}

// tryPublish excludes the writers, and commits the statement unless the log has more than maxBatchCount batches.
func (r *changeLogReader) tryPublish(ctx context.Context, maxBatchCount int, listCounters counterFunction) (result *ddl.Result, isComplete bool, err error) {
	release, err := r.lockTables(ctx, r.plan)
	if err != nil {
		return nil, false, err
	}
	defer release()
	if _, err := r.applyBatches(ctx, r.unread.End, maxBatchCount); err != nil || !bytes.Equal(r.unread.Start, r.unread.End) {
		return nil, false, err
	}
	result, err = r.publish(ctx, r.plan, listCounters)
	return result, true, err
}

// catchUp applies and deletes the entries so far. It slows the writers while that takes over half of the time in which they wrote them,
// so the passes shrink at any write rate.
func (r *changeLogReader) catchUp(ctx context.Context) (batchCount int, err error) {
	startTime := time.Now()
	applied := logentry.Span{Start: r.unread.Start, End: r.epoch.GetChangeLogBound(r.job.LogID)}
	if batchCount, err = r.applyBatches(ctx, applied.End, math.MaxInt); err != nil || batchCount == 0 {
		return 0, err
	}
	switch duration, writeDuration := time.Since(startTime), startTime.Sub(r.lastPassTime); {
	case batchCount > 1 && duration > writeDuration/2:
		r.writerDelay = min(max(2*r.writerDelay, minWriterDelay), maxWriterDelay)
	case duration < writeDuration/4:
		r.writerDelay = (r.writerDelay / 2).Truncate(minWriterDelay)
	}
	r.lastPassTime = startTime
	r.epoch.SetWriterDelay(r.job.LogID, r.writerDelay)
	_, err = r.epoch.Submit(ctx, &logentry.Transaction{DeleteSpans: []logentry.Span{applied}})
	return batchCount, err
}

// applyBatches applies the unread entries below end, in at most maxBatchCount batches.
func (r *changeLogReader) applyBatches(ctx context.Context, end []byte, maxBatchCount int) (batchCount int, err error) {
	for ; err == nil && batchCount < maxBatchCount && bytes.Compare(r.unread.Start, end) < 0; batchCount++ {
		err = r.applyBatch(ctx, end)
	}
	return batchCount, err
}

func (r *changeLogReader) applyBatch(ctx context.Context, end []byte) error {
	view, err := r.openView(ctx, r.plan.listReadTables()...)
	if err != nil {
		return err
	}
	defer view.Close()
	batch, changeCount, nextKey := r.newBatch(ctx, view), 0, end
	err = visitSpan(ctx, view, logentry.Span{Start: r.unread.Start, End: end}, func(key, value []byte) error {
		if changeCount++; changeCount > maxBatchChangeCount || batch.getSize() >= min(maxBatchSize, r.MemoryBudget) {
			nextKey = bytes.Clone(key)
			return errLimitReached
		}
		return batch.addChange(commit.DecodeChange(key, value))
	})
	if r.unread.Start = nextKey; err != nil || batch.getSize() == 0 {
		return err
	}
	return commitInternal(ctx, r.epoch, &logentry.Transaction{Writes: batch.listWrites()})
}
