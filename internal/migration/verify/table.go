package verify

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// tableComparison collects the findings of one table's range queries, across snapshots.
type tableComparison struct {
	// indexID is that of the primary index.
	indexID uint32
	// reader and table belong to the current snapshot.
	reader storage.Reader
	table  *catalog.Table

	mutex sync.Mutex
	// findings.indexSums belongs to the current view.
	tableProgress
	// compared is the union of Segments, and earlierRanges are their ranges at the start of the current snapshot.
	compared      scan.RangeSet
	earlierRanges []scan.Range
	// pendingSumCount is the number of scans that sumIndexes has yet to finish in the current view.
	pendingSumCount int
	// storedSums has, for each secondary index, the sum of the hashes of its entries in the current view.
	storedSums []uint64
}

// beginSnapshot continues the comparison in a later view, in which table has the same primary index.
func (c *tableComparison) beginSnapshot(reader storage.Reader, table *catalog.Table) {
	c.reader, c.table = reader, table
	c.Result.ID, c.Result.Database, c.Result.Name = table.ID, table.Database, table.Name
	c.indexSums, c.storedSums = make([]uint64, len(table.Indexes)), make([]uint64, len(table.Indexes))
	c.compared, c.earlierRanges = nil, slices.Concat(c.Segments...)
	for _, keys := range c.earlierRanges {
		c.compared = c.compared.Add(table, keys)
	}
	if c.pendingSumCount = 0; len(table.Indexes) > 0 && c.CheckedVersion != table.Version {
		c.pendingSumCount = len(table.Indexes) + len(c.earlierRanges)
	}
	c.checkIndexesIfSummed()
}

// compareRangeQuery discards its findings if confirmUnchanged fails after the reads.
func (c *tableComparison) compareRangeQuery(ctx context.Context, rangeQuery *scan.RangeQuery, confirmUnchanged func(*catalog.Table) error) error {
	comparison := rangeQueryComparison{reader: c.reader, table: c.table, prefix: c.Prefix, savePrefix: c.savePrefix}
	readError := comparison.compare(ctx, rangeQuery)
	if readError == nil && comparison.Result.DifferenceCount == 0 {
		readError = comparison.compareInferredIndexes(ctx, rangeQuery)
	}
	if err := cmp.Or(confirmUnchanged(c.table), readError); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, difference := range comparison.Result.Differences {
		c.addDifference(func() Difference { return difference })
	}
	c.Result.DifferenceCount += comparison.Result.DifferenceCount - int64(len(comparison.Result.Differences))
	if !scan.IsOrdered(c.table) {
		c.Prefix = equalPrefix{}
	}
	c.Result.SourceRows += comparison.Result.SourceRows
	c.Result.ClusterRows += comparison.Result.ClusterRows
	c.ByteCount += comparison.ByteCount
	c.TransferredRowCount += comparison.TransferredRowCount
	c.addIndexSums(comparison.indexSums)
	if int64(len(c.Segments))*segmentBytes <= c.ByteCount {
		c.Segments = append(c.Segments, nil)
	}
	segment := &c.Segments[len(c.Segments)-1]
	c.compared, *segment = c.compared.Add(c.table, rangeQuery.Range), segment.Add(c.table, rangeQuery.Range)
	c.checkIndexesIfSummed()
	return nil
}

// savePrefix ignores a table with partitions, since the source inserts rows into each of them.
func (c *tableComparison) savePrefix(prefix equalPrefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.table.Partitioning == nil {
		c.Prefix = prefix
	}
}

// sumIndexEntries adds the index entries of keys, which an earlier snapshot compared, as they are in the current view.
func (c *tableComparison) sumIndexEntries(ctx context.Context, keys scan.Range) error {
	local, err := openLocalRows(c.reader, c.table, keys)
	if err != nil {
		return err
	}
	defer local.close()
	if err := local.consumeUntil(ctx, nil, func(rowcodec.Row) {}); err != nil {
		return err
	}
	c.finishSum(func() { c.addIndexSums(local.indexSums) })
	return nil
}

// finishSum ends one scan of sumIndexes, whose result addResult stores.
func (c *tableComparison) finishSum(addResult func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addResult()
	c.pendingSumCount--
	c.checkIndexesIfSummed()
}

func (c *tableComparison) sumStoredEntries(ctx context.Context, index int) error {
	iterator, err := c.reader.NewIterator(rowcodec.IndexBounds(c.table.Indexes[index].ID))
	if err != nil {
		return err
	}
	var sum uint64
	for ctx.Err() == nil && iterator.Next() {
		sum += hashIndexEntry(iterator.Key(), iterator.Value())
	}
	if err := cmp.Or(iterator.Close(), context.Cause(ctx)); err != nil {
		return err
	}
	c.finishSum(func() { c.storedSums[index] = sum })
	return nil
}

// sumIndexes does the part of the index check that needs no source, so it can run beside the range queries.
func sumIndexes(ctx context.Context, comparisons []*tableComparison, workerCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, c := range comparisons {
		if c.pendingSumCount == 0 {
			continue
		}
		for index := range c.table.Indexes {
			group.Go(func() error { return c.sumStoredEntries(ctx, index) })
		}
		for _, keys := range c.earlierRanges {
			group.Go(func() error { return c.sumIndexEntries(ctx, keys) })
		}
	}
	return group.Wait()
}

// checkIndexesIfSummed compares each secondary index with the entries that the rows imply.
func (c *tableComparison) checkIndexesIfSummed() {
	if !c.compared.IsComplete() || c.pendingSumCount > 0 || c.CheckedVersion == c.table.Version {
		return
	}
	c.CheckedVersion, c.DifferingIndexes = c.table.Version, nil
	for ordinal, index := range c.table.Indexes {
		if c.storedSums[ordinal] != c.indexSums[ordinal] {
			c.DifferingIndexes = append(c.DifferingIndexes, index.Name)
		}
	}
}

func (c *tableComparison) addIndexDifferences() {
	for _, name := range c.DifferingIndexes {
		c.addDifference(func() Difference { return Difference{Kind: IndexMismatch, Key: catalog.QuoteIdentifier(name)} })
	}
}
