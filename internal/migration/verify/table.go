package verify

import (
	"cmp"
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/storage"
)

// tableComparison collects the findings of one table's pieces, across snapshots.
type tableComparison struct {
	// reader and table belong to the current snapshot.
	reader storage.Reader
	table  *catalog.Table

	mutex sync.Mutex
	// findings.indexSums covers pieceRanges[earlierPieceCount:], the pieces of the current snapshot.
	findings
	compared          scan.RangeSet
	pieceRanges       []scan.Range
	earlierPieceCount int
	areIndexesChecked bool
}

// beginSnapshot continues the comparison in a later view, in which table has the same primary index.
func (c *tableComparison) beginSnapshot(reader storage.Reader, table *catalog.Table) {
	c.reader, c.table = reader, table
	c.result.Database, c.result.Name = table.Database, table.Name
	c.indexSums, c.earlierPieceCount = make([]uint64, len(table.Indexes)), len(c.pieceRanges)
}

func (c *tableComparison) comparePiece(ctx context.Context, piece *scan.Piece) error {
	comparison := pieceComparison{reader: c.reader, table: c.table}
	if err := comparison.compare(ctx, piece); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, difference := range comparison.result.Differences {
		c.addDifference(func() Difference { return difference })
	}
	c.result.DifferenceCount += comparison.result.DifferenceCount - int64(len(comparison.result.Differences))
	c.result.SourceRows += comparison.result.SourceRows
	c.result.ClusterRows += comparison.result.ClusterRows
	c.byteCount += comparison.byteCount
	c.transferredRowCount += comparison.transferredRowCount
	c.addIndexSums(comparison.indexSums)
	c.compared, c.pieceRanges = c.compared.Add(c.table, piece.Range), append(c.pieceRanges, piece.Range)
	return nil
}

// sumIndexEntries adds the index entries of keys, which an earlier snapshot compared, as they are in the current view.
func (c *tableComparison) sumIndexEntries(ctx context.Context, keys scan.Range) error {
	local, err := openLocalRows(c.reader, c.table, keys)
	if err != nil {
		return err
	}
	defer local.close()
	if err := local.consumeUpTo(ctx, math.MaxInt64, func(rowcodec.Row) {}); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addIndexSums(local.indexSums)
	return nil
}

// checkIndex compares the entries of a secondary index with those that the rows imply.
func (c *tableComparison) checkIndex(ctx context.Context, position int) error {
	index := c.table.Indexes[position]
	iterator, err := c.reader.NewIterator(rowcodec.IndexBounds(index.ID))
	if err != nil {
		return err
	}
	var sum uint64
	for ctx.Err() == nil && iterator.Next() {
		sum += hashIndexEntry(iterator.Key(), iterator.Value())
	}
	if err := iterator.Close(); err != nil || ctx.Err() != nil {
		return cmp.Or(err, context.Cause(ctx))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sum != c.indexSums[position] {
		c.addDifference(func() Difference { return Difference{Kind: IndexMismatch, Key: catalog.QuoteIdentifier(index.Name)} })
	}
	return nil
}

// checkIndexes checks the secondary indexes of the tables whose rows are all compared, in the current view.
func checkIndexes(ctx context.Context, comparisons []*tableComparison, workerCount int) error {
	var sumTasks, checkTasks []func(context.Context) error
	for _, c := range comparisons {
		if c.areIndexesChecked || !c.compared.IsComplete() || len(c.table.Indexes) == 0 {
			continue
		}
		for _, keys := range c.pieceRanges[:c.earlierPieceCount] {
			sumTasks = append(sumTasks, func(ctx context.Context) error { return c.sumIndexEntries(ctx, keys) })
		}
		for position := range c.table.Indexes {
			checkTasks = append(checkTasks, func(ctx context.Context) error { return c.checkIndex(ctx, position) })
		}
	}
	if err := runTasks(ctx, sumTasks, workerCount); err != nil {
		return err
	}
	if err := runTasks(ctx, checkTasks, workerCount); err != nil {
		return err
	}
	for _, c := range comparisons {
		c.areIndexesChecked = c.compared.IsComplete()
	}
	return nil
}

func runTasks(ctx context.Context, tasks []func(context.Context) error, workerCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}
