package schemachange

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

const (
	// maxWorkerCount leaves processors to the other work of the node.
	maxWorkerCount = 8
	spansPerWorker = 4
	// filesPerTransaction bounds the duration of one ingestion.
	filesPerTransaction = 16
	// Each round adds a sorted run to an index, and a leader change repeats one. A round therefore reads twice the memory budget,
	// or the bytes of all earlier rounds divided by roundGrowthDivisor if that is more, for at most maxRoundDuration.
	roundGrowthDivisor = 4
	maxRoundDuration   = 30 * time.Second
	// rowsPerLimitCheck is also the least progress of a worker in a round.
	rowsPerLimitCheck = 64
)

// errLimitReached ends a visit of keys early.
var errLimitReached = errors.New("the step has reached its limit")

// round scans a part of the remaining rows in one view, and commits their entries with a checkpoint.
type round struct {
	*builder
	view *statemachine.View
	// sortedIndexes are those whose entries are not in the order of the scan.
	sortedIndexes []*catalog.Index
	sorterBudget  int
	maxByteCount  int64
	deadline      time.Time
	// nextKeys is aligned with job.ScanSpans, and has the key at which each continues.
	nextKeys                            [][]byte
	takenSpanCount, byteCount, rowCount atomic.Int64

	fileMutex    sync.Mutex
	writtenFiles []logentry.FileReference
}

// roundWorker transforms spans of the old table. Rows whose order is kept go straight into sstables,
// and every other entry into the sorter of its index.
type roundWorker struct {
	*transformer
	sorters map[uint32]*entrySorter
}

func getWorkerCount() int { return min(maxWorkerCount, runtime.GOMAXPROCS(0)) }

func (b *builder) runRound(ctx context.Context) error {
	work := b.plan.Work
	view, err := b.openView(ctx, b.plan.listReadTables()...)
	if err != nil {
		return err
	}
	defer view.Close()
	if err := b.splitScanSpans(view); err != nil {
		return err
	}
	r := &round{
		builder: b, view: view, deadline: time.Now().Add(maxRoundDuration),
		maxByteCount: max(2*int64(b.MemoryBudget), b.job.ScannedBytes/roundGrowthDivisor),
	}
	defer func() { b.epoch.DiscardFiles(r.writtenFiles...) }()
	r.sortedIndexes = slices.DeleteFunc(b.listIndexes(), func(index *catalog.Index) bool {
		return index.ID == work.New.Primary.ID && b.keepsKeyOrder
	})
	for _, span := range b.job.ScanSpans {
		r.nextKeys = append(r.nextKeys, span.Start)
	}
	if err := r.writeEntries(ctx); err != nil {
		return err
	}
	return r.commitFiles(ctx)
}

func (b *builder) listIndexes() []*catalog.Index {
	indexes := slices.Clone(b.plan.Work.Indexes)
	if b.keyMap != nil {
		indexes = append(indexes, b.keyMap)
	}
	return indexes
}

// splitScanSpans divides the remaining rows if they have fewer spans than there are workers.
func (b *builder) splitScanSpans(view *statemachine.View) error {
	if isSequential(b.plan.Work) || len(b.job.ScanSpans) >= getWorkerCount() {
		return nil
	}
	var spans []scanSpan
	for _, span := range b.job.ScanSpans {
		parts, err := splitSpan(b.epoch.Machine(), view, span.getBounds(), getWorkerCount()*spansPerWorker/len(b.job.ScanSpans))
		if err != nil {
			return err
		}
		for _, part := range parts {
			spans = append(spans, scanSpan{Start: part.Start, End: part.End, IngestedEnd: span.IngestedEnd})
		}
	}
	b.job.ScanSpans = spans
	return nil
}

func (r *round) writeEntries(ctx context.Context) (err error) {
	workers := make([]*roundWorker, min(getWorkerCount(), len(r.job.ScanSpans)))
	sorters := map[uint32][]*entrySorter{}
	memorySize, release := r.epoch.ReserveSortMemory(r.MemoryBudget)
	defer release()
	r.sorterBudget = memorySize / len(workers) / max(len(r.sortedIndexes), 1)
	for i := range workers {
		workers[i] = &roundWorker{sorters: map[uint32]*entrySorter{}}
		if workers[i].transformer, err = r.newEntryTransformer(ctx); err != nil {
			return err
		}
		workers[i].rowCount = r.job.ScannedRows
		for _, index := range r.sortedIndexes {
			sorter := &entrySorter{Sorter: r.epoch.NewSorter(r.sorterBudget)}
			defer sorter.Close()
			workers[i].sorters[index.ID], sorters[index.ID] = sorter, append(sorters[index.ID], sorter)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, worker := range workers {
		group.Go(func() error { return r.runWorker(admission.WithSiblingTask(groupContext), worker) })
	}
	err = group.Wait()
	for i := 0; err == nil && i < len(r.sortedIndexes); i++ {
		err = r.mergeIndex(ctx, r.sortedIndexes[i], sorters[r.sortedIndexes[i].ID])
	}
	if duplicate, isDuplicate := errors.AsType[*duplicateError](err); isDuplicate {
		return r.describeDuplicate(ctx, duplicate)
	}
	return err
}

func (r *round) isFull() bool {
	return !r.isSingleRound && (r.byteCount.Load() >= r.maxByteCount || time.Now().After(r.deadline))
}

func (r *round) runWorker(ctx context.Context, worker *roundWorker) error {
	defer admission.ReleaseSlot(ctx)
	for isFull := false; !isFull; isFull = r.isFull() {
		spanIndex := int(r.takenSpanCount.Add(1)) - 1
		if spanIndex >= len(r.nextKeys) {
			break
		}
		if err := r.addFiles(ctx, func(output storage.Writer) error { return r.transformSpan(ctx, worker, spanIndex, output) }); err != nil {
			return err
		}
	}
	for _, sorter := range worker.sorters {
		if err := sorter.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) transformSpan(ctx context.Context, worker *roundWorker, spanIndex int, output storage.Writer) error {
	var oldKey []byte
	addEntry := func(e entry) error {
		sorter := worker.sorters[e.index.ID]
		if sorter == nil {
			return output.Set(e.key, e.value)
		}
		prefix, err := worker.getUniquePrefix(e)
		if err != nil {
			return err
		}
		return sorter.add(e, prefix, oldKey)
	}
	span := r.job.ScanSpans[spanIndex]
	r.nextKeys[spanIndex] = span.End
	var rowCount, byteCount int64
	err := visitSpan(ctx, r.view, span.getBounds(), func(key, value []byte) error {
		if rowCount > 0 && rowCount%rowsPerLimitCheck == 0 {
			r.byteCount.Add(byteCount)
			if byteCount = 0; r.isFull() {
				r.nextKeys[spanIndex] = bytes.Clone(key)
				return errLimitReached
			}
			if admission.Yield(ctx) != nil {
				return context.Cause(ctx)
			}
		}
		oldKey, rowCount, byteCount = key, rowCount+1, byteCount+int64(len(key)+len(value))
		return worker.visitEntries(r.view, key, value, addEntry)
	})
	r.byteCount.Add(byteCount)
	r.rowCount.Add(rowCount)
	return err
}

// describeDuplicate scans the round's rows for one with the duplicate prefix, because a key cannot be decoded into its values.
func (r *round) describeDuplicate(ctx context.Context, duplicate *duplicateError) error {
	for i, span := range r.job.ScanSpans {
		err := visitSpan(ctx, r.view, logentry.Span{Start: span.Start, End: r.nextKeys[i]}, func(key, value []byte) error {
			return r.transformer.visitEntries(r.view, key, value, func(candidate entry) error {
				if bytes.HasPrefix(candidate.key, duplicate.prefix) {
					return r.transformer.newDuplicateError(candidate.index)
				}
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	return duplicate
}

// addFiles replicates the ascending keys that write produces, as sstables.
func (r *round) addFiles(ctx context.Context, write func(output storage.Writer) error) error {
	files, err := r.writeFiles(ctx, func(output storage.Writer) error {
		defer admission.ReleaseSlot(ctx)
		return write(output)
	})
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	r.writtenFiles = append(r.writtenFiles, files...)
	return err
}

// commitFiles ingests the round's files. Each transaction records which rows may have entries, and the last that they are complete.
func (r *round) commitFiles(ctx context.Context) error {
	for i, span := range r.job.ScanSpans {
		r.job.ScanSpans[i].IngestedEnd = slices.MaxFunc([][]byte{span.IngestedEnd, r.nextKeys[i]}, bytes.Compare)
	}
	for batch := range slices.Chunk(r.writtenFiles, filesPerTransaction) {
		// The ingestion needs flushed memtables. Here the flush delays no other transaction.
		if err := r.epoch.Machine().Flush(); err != nil {
			return err
		}
		if err := commitInternal(ctx, r.epoch, &logentry.Transaction{Files: batch, Records: r.job.encodeRecords()}); err != nil {
			return err
		}
	}
	failpoint.Trigger("schema-change-before-checkpoint")
	if err := r.advanceJob(); err != nil {
		return err
	}
	return r.submitCheckpoint(ctx)
}

// submitCheckpoint does not wait, because the next step begins with a barrier or a commit.
func (b *builder) submitCheckpoint(ctx context.Context) error {
	_, err := b.epoch.Submit(ctx, &logentry.Transaction{Records: b.job.encodeRecords()})
	return err
}

func (r *round) advanceJob() error {
	j := r.job
	for i := range j.ScanSpans {
		j.ScanSpans[i].Start = r.nextKeys[i]
	}
	j.ScanSpans = slices.DeleteFunc(j.ScanSpans, func(span scanSpan) bool { return bytes.Equal(span.Start, span.End) })
	hasEarlierRounds := j.ScannedRows > 0
	j.ScannedRows, j.ScannedBytes = j.ScannedRows+r.rowCount.Load(), j.ScannedBytes+r.byteCount.Load()
	if len(j.ScanSpans) == 0 {
		if j.ScannedPercent = 100; hasEarlierRounds {
			j.UniqueSpans = r.listUniqueSpans()
		}
		return nil
	}
	totalSize, totalErr := r.estimateSize(newScanSpan(getIndexSpan(r.plan.Work.Old.Primary)))
	remainingSize, err := r.estimateSize(j.ScanSpans...)
	if remainingSize < totalSize {
		j.ScannedPercent = max(j.ScannedPercent, min(99, int(100*(totalSize-remainingSize)/totalSize)))
	}
	return errors.Join(totalErr, err)
}
