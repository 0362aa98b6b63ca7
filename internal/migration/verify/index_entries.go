package verify

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// compareInferredIndexes compares the multiset of the values in each of scan.ListInferredIndexes with that of the cluster's rows.
// It reads the whole table, so it does nothing unless rangeQuery has the table's first range.
func (c *rangeQueryComparison) compareInferredIndexes(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	if rangeQuery.Range.Lower != nil {
		return nil
	}
	for _, index := range scan.ListInferredIndexes(c.table) {
		counts, sums := make([]int64, bucketCount), make([]uint64, bucketCount)
		countEntries := func(sign int64) func(rowcodec.Row) {
			return func(row rowcodec.Row) {
				hash := hashRow(c.table, index.ColumnIndexes, row)
				counts[hash%bucketCount] += sign
				sums[hash%bucketCount] += uint64(sign) * hash
			}
		}
		if err := rangeQuery.ReadEntries(ctx, index, countEntries(1)); err != nil {
			return err
		}
		subtractEntry := countEntries(-1)
		if _, err := c.visitClusterRows(ctx, func(_ uint64, row rowcodec.Row) { subtractEntry(row) }); err != nil {
			return err
		}
		for bucket, count := range counts {
			// A negative count alone is a hidden entry. An entry with another value also adds to another bucket.
			if count > 0 || count == 0 && sums[bucket] != 0 {
				c.addDifference(func() Difference {
					return Difference{Kind: SourceIndexMismatch, Key: catalog.QuoteIdentifier(index.Index.Name)}
				})
				break
			}
		}
	}
	return nil
}
