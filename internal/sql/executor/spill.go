package executor

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/storage"
)

const (
	minSpillBufferSize = 128 << 10
	maxSpillBufferSize = 64 << 20
	// A merge holds a block and a record of each of at most maxMergedRuns runs.
	maxMergedRuns  = 128
	mergeBlockSize = 20 << 10
	sequenceSize   = 8
)

// externalSort orders rows by key in temporary files. Rows with equal keys keep their order. No key may be a prefix of another.
type externalSort struct {
	sorter     *storage.Sorter
	bufferSize int
	codec      rowCodec
	record     []byte
	rowCount   uint64
	// byteCount is the size of all records.
	byteCount           int64
	disk                tempfile.Reservation
	maxRecordSize       int
	memory, mergeMemory expression.Reservation
}

func newExternalSort(ctx *expression.Context) (*externalSort, error) {
	s := &externalSort{bufferSize: int(min(max(ctx.Memory.Pool.GetSpillThreshold()/2, minSpillBufferSize), maxSpillBufferSize))}
	for err := s.memory.Grow(ctx, s.bufferSize); err != nil; err = s.memory.Grow(ctx, s.bufferSize) {
		if s.bufferSize /= 2; s.bufferSize < minSpillBufferSize {
			return nil, err
		}
	}
	s.sorter = storage.NewSorter(ctx.Memory.Pool.SpillDirectory, s.bufferSize)
	return s, nil
}

// add retains neither key nor row.
func (s *externalSort) add(ctx *expression.Context, key []byte, row expression.Row) (err error) {
	s.rowCount++
	s.record = binary.BigEndian.AppendUint64(append(s.record[:0], key...), s.rowCount)
	if s.record, err = s.codec.appendRow(ctx, s.record, row); err != nil {
		return err
	}
	s.byteCount, s.maxRecordSize = s.byteCount+int64(len(s.record)), max(s.maxRecordSize, len(s.record))
	if s.byteCount > s.disk.Size() {
		if err := s.reserveRun(ctx); err != nil {
			return err
		}
	}
	return s.sorter.Set(s.record[:len(key)+sequenceSize], s.record[len(key)+sequenceSize:])
}

// reserveRun charges the disk space of the next run, and the memory with which the runs will be merged.
func (s *externalSort) reserveRun(ctx *expression.Context) error {
	pool := ctx.Memory.Pool
	if err := s.disk.GrowTo(&pool.SpillQuota, pool.SpillDirectory, s.byteCount+int64(s.bufferSize)); err != nil {
		return convertQuotaError(err)
	}
	s.mergeMemory.Release(ctx)
	runCount := int(min(s.disk.Size()/int64(max(s.bufferSize, s.maxRecordSize))+1, maxMergedRuns))
	return s.mergeMemory.Grow(ctx, runCount*(mergeBlockSize+s.maxRecordSize))
}

// mergeWriter receives the output of a merge.
type mergeWriter func(key, value []byte) error

func (write mergeWriter) Set(key, value []byte) error { return write(key, value) }
func (mergeWriter) Delete([]byte) error               { return errors.New("unexpected deletion in an external sort") }

// visitRecords ends the input, and passes each key and encoded row, which are valid during the call. It returns an error of visit unwrapped.
func (s *externalSort) visitRecords(ctx *expression.Context, visit func(key, encodedRow []byte) error) (visitError error) {
	err := storage.MergeSorters(ctx, mergeWriter(func(key, value []byte) error {
		visitError = cmp.Or(visit(key[:len(key)-sequenceSize], value), ctx.CheckProgress())
		return visitError
	}), s.sorter)
	return cmp.Or(visitError, err)
}

// visitRows is visitRecords with decoded rows, which stay valid.
func (s *externalSort) visitRows(ctx *expression.Context, visit func(key []byte, row expression.Row) error) error {
	return s.visitRecords(ctx, func(key, encodedRow []byte) error {
		row, err := s.codec.decodeRow(ctx, encodedRow)
		if err != nil {
			return err
		}
		return visit(key, row)
	})
}

// visitFirstRows is visitRows for only the first row of each key.
func (s *externalSort) visitFirstRows(ctx *expression.Context, visit func(row expression.Row) error) error {
	var keys keyRuns
	return s.visitRows(ctx, func(key []byte, row expression.Row) error {
		if keys.startsRun(key) {
			return visit(row)
		}
		return nil
	})
}

// close accepts a nil receiver.
func (s *externalSort) close(ctx *expression.Context) {
	if s != nil {
		s.memory.Release(ctx)
		s.mergeMemory.Release(ctx)
		s.codec.memory.Release(ctx)
		s.disk.Release(&ctx.Memory.Pool.SpillQuota)
		_ = s.sorter.Close() // The node removes leftover files when it starts.
	}
}
