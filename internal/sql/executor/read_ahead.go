package executor

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const (
	// readAheadCost is the cost that a span must have had before workers read the rest of it.
	readAheadCost = 4096
	// readAheadRetryCost is the further cost after which a scan that had no workers tries again.
	readAheadRetryCost = 8 * readAheadCost
	// A batch ends at batchCost or at batchSize bytes.
	batchCost, batchSize = 1024, 256 << 10
	// batchMemory covers the entries, rows and values of one batch.
	batchMemory = 4 * batchSize
	// extraBatchCount batches beyond one for each worker let the workers continue while the statement emits rows.
	extraBatchCount = 2
	// With fewer than minWorkerCount workers, a scan costs more than it gains.
	minWorkerCount, maxWorkerCount = 2, 4
)

// workerSlots leaves half of the processors to other work, however many scans run.
var workerSlots = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0) / 2))

// batch is a run of consecutive index entries.
type batch struct {
	// data holds the key and the value of each entry, which end at the offsets in ends.
	data []byte
	ends [][2]int
	// A worker has evaluated the first evaluatedCount entries. It leaves to the statement an entry that fails or warns, and the rest.
	evaluatedCount int
	// values holds the decoded and precomputed columns of each match. For direct output, encodedRows holds its stored form, which ends at rowEnds.
	values      []sqlvalue.Datum
	encodedRows []byte
	rowEnds     []int
	// isLast marks the end of the span, and err its cause. With isBeforeLargeEntry, the span instead continues at the entry
	// where the iterator is, which is too large to copy.
	isLast, isBeforeLargeEntry bool
	err                        error
	ready                      chan struct{}
}

func (b *batch) getEntry(index int) (key, value []byte) {
	start := 0
	if index > 0 {
		start = b.ends[index-1][1]
	}
	return b.data[start:b.ends[index][0]:b.ends[index][0]], b.data[b.ends[index][0]:b.ends[index][1]:b.ends[index][1]]
}

func (r *readAhead) runWorker(worker *expression.Worker, reader *rowReader) {
	rows := storage.NewIteratorPool(r.view.Reader)
	defer rows.Close()
	for {
		select {
		case <-r.stopped:
			return
		case b := <-r.free:
			if !r.fill(b) {
				return
			}
			b.evaluate(worker, reader, rows)
			b.ready <- struct{}{}
		}
	}
}

// fill reports false if an earlier batch was the last.
func (r *readAhead) fill(b *batch) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isExhausted {
		return false
	}
	b.copyEntries(r.iterator, r.entryCount, r.countsLargeCells)
	r.isExhausted = b.isLast
	r.filled <- b
	return true
}

func (b *batch) copyEntries(iterator storage.Iterator, maxCount int, countsLargeCells bool) {
	// A panic fails only the statement, as it does in a sequential scan.
	defer func() {
		if recovered := recover(); recovered != nil {
			b.isLast, b.err = true, fmt.Errorf("panic while reading index entries: %v", recovered)
		}
	}()
	largeCellSize := 0
	for b.data, b.ends = b.data[:0], b.ends[:0]; len(b.ends) < maxCount && len(b.data)+largeCellSize < batchSize; {
		if !iterator.Next() {
			b.isLast, b.err = true, iterator.Err()
			return
		}
		key, value := iterator.Key(), iterator.StoredValue()
		if b.err = iterator.Err(); b.err != nil || len(value) > batchSize {
			b.isLast, b.isBeforeLargeEntry = true, b.err == nil
			return
		}
		if countsLargeCells {
			largeCellSize += rowcodec.GetLargeCellSize(value)
		}
		b.data = append(append(b.data, key...), value...)
		b.ends = append(b.ends, [2]int{len(b.data) - len(value), len(b.data)})
	}
}

// mayExceedBatch reports whether reading stored may join a row that is too large for a worker.
func (r *rowReader) mayExceedBatch(stored []byte) bool {
	return rowcodec.GetLargeCellSize(stored) > batchSize && r.mayReadLargeCells()
}

func (b *batch) evaluate(worker *expression.Worker, reader *rowReader, rows storage.Reader) {
	// The statement meets the same panic when it evaluates the entry, and fails alone.
	defer func() { _ = recover() }()
	clear(b.values)
	b.values, b.encodedRows, b.rowEnds = b.values[:0], b.encodedRows[:0], b.rowEnds[:0]
	size := 0
	for b.evaluatedCount = 0; b.evaluatedCount < len(b.ends) && size < 2*batchSize; b.evaluatedCount++ {
		key, value := b.getEntry(b.evaluatedCount)
		if reader.mayExceedBatch(value) {
			return
		}
		worker.HasWarned = false
		encoded, isMatch, err := reader.readEntry(worker.Context, rows, key, value)
		for i := 0; isMatch && err == nil && i < len(reader.Precomputed); i++ {
			worker.Context.Registers[reader.Precomputed[i].Column.ID], err = reader.Precomputed[i].Value.Eval(worker.Context)
		}
		if err != nil || worker.HasWarned || len(encoded) > batchSize {
			return
		}
		if isMatch {
			if b.values, size = worker.Context.AppendRegisters(b.values, reader.Decoded), size+len(encoded); reader.IsDirect {
				b.encodedRows = append(b.encodedRows, encoded...)
			}
			for _, item := range reader.Precomputed {
				b.values = append(b.values, worker.Context.Registers[item.Column.ID])
			}
			b.rowEnds = append(b.rowEnds, len(b.encodedRows))
		}
	}
}

// readAhead reads the rest of a long span of a snapshot in several goroutines. They take turns to copy a batch from the one
// iterator, and then fetch, decode and filter its rows in parallel. The statement receives the rows in the order of the index.
type readAhead struct {
	// mutex guards iterator and isExhausted, and keeps filled in the order of the index.
	mutex       sync.Mutex
	iterator    storage.Iterator
	isExhausted bool
	entryCount  int
	// countsLargeCells is true if the size of a batch includes the cells that its workers may join.
	countsLargeCells bool
	free, filled     chan *batch
	stopped          chan struct{}
	view             *statemachine.View
}

// canReadAhead reports whether workers can evaluate the current pass, and would have enough to do.
func (s *scanRun) canReadAhead() bool {
	own := expression.NewColumnSet(s.Source.Output...)
	switch {
	case s.IsUnion, s.pass.Sample != nil, s.Computed != nil, s.Source.StoredRow != nil:
		return false
	case s.isCovering && s.IsDirect: // An index entry has no stored row that a worker could pass on.
		return false
	case len(s.Conditions) == 0 && len(s.Decoded) == 0 && s.getEntryCost() == 1:
		return false
	}
	return !slices.ContainsFunc(s.Conditions, func(e expression.Expression) bool { return !expression.IsConcurrencySafe(e, own) })
}

// runReadAhead emits rows from the entry after that of cursor on, and reports whether it reached the end of the span. It does nothing
// if the node has no processors or memory to spare.
func (s *scanRun) runReadAhead(ctx *expression.Context, cursor *txn.Cursor) (isExhausted bool, err error) {
	workerCount := 0
	for workerCount < maxWorkerCount && workerSlots.TryAcquire(1) {
		workerCount++
	}
	batchCount := workerCount + extraBatchCount
	var memory expression.Reservation
	defer memory.Release(ctx)
	r := &readAhead{entryCount: batchCost / s.getEntryCost(), free: make(chan *batch, batchCount), filled: make(chan *batch, batchCount), stopped: make(chan struct{})}
	if workerCount >= minWorkerCount && memory.Grow(ctx, batchCount*batchMemory) == nil {
		r.iterator, r.view = cursor.Share()
		r.countsLargeCells = s.mayReadLargeCells()
	}
	if r.iterator == nil {
		workerSlots.Release(int64(workerCount))
		return false, nil
	}
	defer r.view.Close()
	for range batchCount {
		r.free <- &batch{ready: make(chan struct{}, 1)}
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(r.stopped)
	for range workerCount {
		worker, reader := expression.NewWorker(ctx), &rowReader{Scan: s.Scan, pass: s.pass, assumed: s.assumed, isCovering: s.isCovering}
		workers.Go(func() {
			defer workerSlots.Release(1)
			defer worker.Close()
			r.runWorker(worker, reader)
		})
	}
	return s.emitBatches(ctx, r)
}

func (s *scanRun) emitBatches(ctx *expression.Context, r *readAhead) (isExhausted bool, err error) {
	rows := storage.NewIteratorPool(r.view.Reader)
	defer func() { err = cmp.Or(err, rows.Close()) }()
	emitEntry := func(key, value []byte) error {
		if _, isMatch, err := s.readEntry(ctx, rows, key, value); !isMatch || err != nil {
			return err
		}
		return s.emitRow(ctx, nil, nil)
	}
	var withheld []*batch
	for {
		b := <-r.filled
		<-b.ready
		ctx.ExaminedRowCount += uint64(len(b.ends))
		err := s.emitMatches(ctx, b)
		for i := b.evaluatedCount; i < len(b.ends) && err == nil; i++ {
			err = emitEntry(b.getEntry(i))
		}
		switch err = cmp.Or(err, b.err, admission.Yield(ctx), s.state.charge(batchCost)); {
		case err == nil && b.isBeforeLargeEntry:
			ctx.ExaminedRowCount++
			return false, emitEntry(r.iterator.Key(), r.iterator.StoredValue())
		case err != nil || b.isLast:
			return true, err
		}
		// Workers hold no slots of their own, so on a busy node they get only as many batches as there are processors to spare.
		withheld = append(withheld, b)
		withheldCount := 0
		if spareCount := admission.CountSpareSlots(ctx); spareCount+1 < cap(r.free)-extraBatchCount {
			withheldCount = cap(r.free) - spareCount - 1
		}
		for ; len(withheld) > withheldCount; withheld = withheld[:len(withheld)-1] {
			r.free <- withheld[len(withheld)-1]
		}
	}
}

func (s *scanRun) emitMatches(ctx *expression.Context, b *batch) (err error) {
	if s.Precomputed != nil {
		ctx.Registers[s.HasPrecomputed] = sqlvalue.NewBoolean(true)
		defer func() { ctx.Registers[s.HasPrecomputed] = nil }()
	}
	for i, start := 0, 0; i < len(b.rowEnds) && err == nil; i++ {
		values := b.values[i*(len(s.Decoded)+len(s.Precomputed)):]
		for j, item := range s.Precomputed {
			ctx.Registers[item.Column.ID] = values[len(s.Decoded)+j]
		}
		if ctx.RestoreRegisters(s.Decoded, values); s.IsDirect {
			err, start = s.decodeCells(b.encodedRows[start:b.rowEnds[i]]), b.rowEnds[i]
		}
		if err == nil {
			err = s.emitRow(ctx, nil, nil)
		}
	}
	return err
}
