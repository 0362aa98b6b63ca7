package verify

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// splitIntervalBytes is how much a scan reads between two attempts to hand half of its remainder to an idle worker.
const splitIntervalBytes = 1 << 20

// entrySummer adds what one stored key and value contribute to each of balances.
type entrySummer func(balances []uint64, key, value []byte) error

// indexSums computes sums over the entries of indexes, in parallel.
type indexSums struct {
	reader   storage.Reader
	workers  *semaphore.Weighted
	group    *errgroup.Group
	balances []atomic.Uint64
	// scannedCount grows by the entries of each splitIntervalBytes.
	scannedCount *atomic.Int64
}

// listDifferingIndexes returns the names of the secondary indexes of table whose entries do not match its rows.
// The balance of an index is the sum of the hashes of the entries that the rows imply, minus that of the stored entries.
// Each of its goroutines holds one unit of workers.
func listDifferingIndexes(ctx context.Context, view *statemachine.View, table *catalog.Table, workers *semaphore.Weighted, scannedCount *atomic.Int64) (names []string, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	s := &indexSums{reader: view, workers: workers, group: group, balances: make([]atomic.Uint64, len(table.Indexes)), scannedCount: scannedCount}
	s.startScan(ctx, table.Primary, func() entrySummer { return newRowSummer(table) })
	for ordinal, index := range table.Indexes {
		s.startScan(ctx, index, func() entrySummer {
			return func(balances []uint64, key, value []byte) error {
				balances[ordinal] -= hashIndexEntry(key, value)
				return nil
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// After an upgrade, the engine compares such indexes with its present functions, and rebuilds those that differ.
	hasUncheckedKeys := view.GetTableFunctionsVersion(table.ID) < statemachine.FunctionsVersion
	for ordinal, index := range table.Indexes {
		if s.balances[ordinal].Load() != 0 && (!hasUncheckedKeys || !table.IsIndexOnExpression(index)) {
			names = append(names, index.Name)
		}
	}
	return names, nil
}

// startScan adds the entries of index to s.balances, in goroutines of s.group.
func (s *indexSums) startScan(ctx context.Context, index *catalog.Index, newSummer func() entrySummer) {
	s.group.Go(func() error {
		if s.workers.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
		lower, upper := rowcodec.IndexBounds(index.ID)
		return s.sumRange(ctx, lower, upper, newSummer)
	})
}

func hashIndexEntry(key, value []byte) uint64 {
	return xxhash.Sum64(key) ^ bits.RotateLeft64(xxhash.Sum64(value), 1)
}

func newRowSummer(table *catalog.Table) entrySummer {
	var row rowcodec.Row
	var encoder rowcodec.EntryEncoder
	return func(balances []uint64, key, value []byte) (err error) {
		if row, err = rowcodec.DecodeRow(row, table, value); err != nil {
			return err
		}
		for ordinal, index := range table.Indexes {
			for _, entry := range encoder.Encode(table, index, row, key) {
				balances[ordinal] += hashIndexEntry(entry.Key, entry.Value)
			}
		}
		return nil
	}
}

// sumRange releases the worker that its caller has acquired.
func (s *indexSums) sumRange(ctx context.Context, lower, upper []byte, newSummer func() entrySummer) (err error) {
	defer s.workers.Release(1)
	iterator, err := s.reader.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(iterator.Close(), err) }()
	sumEntry, balances, byteCount := newSummer(), make([]uint64, len(s.balances)), 0
	for entryCount := int64(1); iterator.Next() && bytes.Compare(iterator.Key(), upper) < 0; entryCount++ {
		key, value := iterator.Key(), iterator.Value()
		if err := sumEntry(balances, key, value); err != nil {
			return err
		}
		if byteCount += len(key) + len(value); byteCount >= splitIntervalBytes {
			if upper, err = s.splitRange(ctx, key, upper, newSummer); err != nil {
				return err
			}
			s.scannedCount.Add(entryCount)
			byteCount, entryCount = 0, 0
		}
	}
	for ordinal, balance := range balances {
		s.balances[ordinal].Add(balance)
	}
	return nil
}

// splitRange hands the later half of the keys after current to an idle worker, if there is one. It returns the end of the caller's part.
func (s *indexSums) splitRange(ctx context.Context, current, upper []byte, newSummer func() entrySummer) ([]byte, error) {
	if ctx.Err() != nil || !s.workers.TryAcquire(1) {
		return upper, context.Cause(ctx)
	}
	middle, err := findMiddleKey(s.reader, current, upper)
	if middle == nil {
		s.workers.Release(1)
		return upper, err
	}
	s.group.Go(func() error { return s.sumRange(ctx, middle, upper, newSummer) })
	return middle, nil
}
