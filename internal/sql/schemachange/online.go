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
	"github.com/transload/transload/internal/store/storage"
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
	maxDelayPerRow          = 250 * time.Millisecond
	// The time for fewer than minThrottledChangeCount changes is mostly that of their commit, which no delay shortens.
	minThrottledChangeCount = 32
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
	unread   logentry.Span
	throttle *commit.WriterThrottle
	// delayPerRow applies after a full batch, and stepDelayPerRow during a step of the build.
	delayPerRow, stepDelayPerRow time.Duration
	appliedChangeCount           int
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
	throttle, stopThrottle := e.epoch.ThrottleWriters(e.job.LogID)
	defer stopThrottle()
	reader := &changeLogReader{execution: e, plan: p, throttle: throttle}
	reader.unread.Start, reader.unread.End = rowcodec.IndexBounds(e.job.LogID)
	if p.Work.Removal != nil {
		return e.removeOnline(ctx, p, reader)
	}
	b, err := e.newBuilder(ctx, p)
	if err != nil {
		return nil, err
	}
	reader.newBatch = b.newIndexChanges
	stepStart := time.Now()
	if err := b.buildIndexes(ctx, func() error {
		defer func() { stepStart = time.Now() }()
		return reader.catchUpAfterStep(ctx, time.Since(stepStart))
	}); err != nil {
		return nil, err
	}
	return reader.finishStatement(ctx, b.listCounters)
}

// catchUpAfterStep keeps the writers delayed during the next step if applying their changes takes longer than the steps.
// Otherwise each step would leave a backlog that only the speed of the writers bounds.
func (r *changeLogReader) catchUpAfterStep(ctx context.Context, stepDuration time.Duration) error {
	startTime, earlierCount := time.Now(), r.appliedChangeCount
	_, err := r.catchUp(ctx)
	duration, changeCount := time.Since(startTime), r.appliedChangeCount-earlierCount
	if duration > stepDuration && changeCount >= minThrottledChangeCount {
		r.stepDelayPerRow = min(2*max(r.stepDelayPerRow, duration/time.Duration(changeCount)), maxDelayPerRow)
	} else {
		r.stepDelayPerRow /= 2
	}
	r.throttle.SetDelay(r.stepDelayPerRow)
	return err
}

// finishStatement applies the rest of the log and commits the statement.
func (r *changeLogReader) finishStatement(ctx context.Context, listCounters counterFunction) (*ddl.Result, error) {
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
	// The writers continue during the wait for readers, and their backlog would make each attempt fail.
	release, err := r.lockWithoutReaders(ctx, r.plan, func() error {
		_, err := r.applyBatches(ctx, r.epoch.GetChangeLogBound(r.job.LogID), math.MaxInt)
		return err
	})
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

// catchUp applies and deletes the entries so far.
func (r *changeLogReader) catchUp(ctx context.Context) (batchCount int, err error) {
	applied := logentry.Span{Start: r.unread.Start, End: r.epoch.GetChangeLogBound(r.job.LogID)}
	if batchCount, err = r.applyBatches(ctx, applied.End, math.MaxInt); err != nil || batchCount == 0 {
		return 0, err
	}
	_, err = r.epoch.Submit(ctx, &logentry.Transaction{DeleteSpans: []logentry.Span{applied}})
	return batchCount, err
}

// adjustThrottle follows a full batch, and keeps the writers below three quarters of its rate. The least delay is twice the time in which
// a change was applied, because a large transaction adds its entries during only one of many batches.
func (r *changeLogReader) adjustThrottle(changeCount int, duration time.Duration) {
	switch addedCount := r.throttle.TakeEntryCount(); {
	case 4*addedCount > 3*changeCount:
		r.delayPerRow *= 2
	case 2*addedCount < changeCount:
		r.delayPerRow -= r.delayPerRow / 4
	}
	r.delayPerRow = min(max(r.delayPerRow, 2*duration/time.Duration(changeCount)), maxDelayPerRow)
	r.throttle.SetDelay(r.delayPerRow)
}

// applyBatches applies the unread entries below end, in at most maxBatchCount batches.
func (r *changeLogReader) applyBatches(ctx context.Context, end []byte, maxBatchCount int) (batchCount int, err error) {
	for ; err == nil && batchCount < maxBatchCount && bytes.Compare(r.unread.Start, end) < 0; batchCount++ {
		err = r.applyBatch(ctx, end)
	}
	return batchCount, err
}

func (r *changeLogReader) applyBatch(ctx context.Context, end []byte) error {
	startTime := time.Now()
	r.throttle.TakeEntryCount()
	view, err := r.openView(ctx, r.plan.listReadTables()...)
	if err != nil {
		return err
	}
	defer view.Close()
	batch, changeCount, nextKey := r.newBatch(ctx, view), 0, end
	err = visitSpan(ctx, view, logentry.Span{Start: r.unread.Start, End: end}, func(key, value []byte) error {
		if changeCount == maxBatchChangeCount || batch.getSize() >= min(maxBatchSize, r.MemoryBudget) {
			nextKey = bytes.Clone(key)
			return errLimitReached
		}
		changeCount++
		return batch.addChange(commit.DecodeChange(key, value))
	})
	r.appliedChangeCount += changeCount
	if r.unread.Start = nextKey; err == nil && batch.getSize() > 0 {
		err = r.commitBatch(ctx, batch)
	}
	if !bytes.Equal(nextKey, end) {
		r.adjustThrottle(changeCount, time.Since(startTime))
	}
	return err
}

// commitBatch uses bulk files if a large row keeps batch from fitting in a log entry.
func (r *changeLogReader) commitBatch(ctx context.Context, batch changeBatch) error {
	writes := batch.listWrites()
	if batch.getSize() <= commit.MaxTransactionSize/2 {
		return commitInternal(ctx, r.epoch, &logentry.Transaction{Writes: writes})
	}
	// Only the last write of each key counts.
	slices.Reverse(writes)
	slices.SortStableFunc(writes, func(a, b logentry.Write) int { return bytes.Compare(a.Key, b.Key) })
	files, err := r.writeFiles(ctx, func(output storage.Writer) (err error) {
		for _, write := range slices.CompactFunc(writes, func(a, b logentry.Write) bool { return bytes.Equal(a.Key, b.Key) }) {
			if write.Delete {
				err = output.Delete(write.Key)
			} else {
				err = output.Set(write.Key, write.Value)
			}
			if err != nil {
				break
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	defer r.epoch.DiscardFiles(files...)
	return commitInternal(ctx, r.epoch, &logentry.Transaction{Files: files})
}
