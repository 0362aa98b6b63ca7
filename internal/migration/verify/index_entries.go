package verify

import (
	"context"
	"slices"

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
		if differs, err := c.compareInferredIndex(ctx, rangeQuery, index); err != nil {
			return err
		} else if differs {
			c.addDifference(func() Difference {
				return Difference{Kind: SourceIndexMismatch, Key: catalog.QuoteIdentifier(index.Index.Name)}
			})
		}
	}
	return nil
}

// entryBucket has the number of the source's values with some hashes, and the sum of those hashes, minus the cluster's.
type entryBucket struct {
	count int64
	sum   uint64
}

func (c *rangeQueryComparison) compareInferredIndex(ctx context.Context, rangeQuery *scan.RangeQuery, index scan.InferredIndex) (differs bool, err error) {
	buckets := make([]entryBucket, bucketCount)
	countEntries := func(buckets []entryBucket, sign int64) func(rowcodec.Row) {
		return func(row rowcodec.Row) {
			hash := hashRow(c.table, index.ColumnIndexes, row)
			buckets[hash%bucketCount].count += sign
			buckets[hash%bucketCount].sum += uint64(sign) * hash
		}
	}
	subtractEntry := countEntries(buckets, -1)
	if _, err := c.visitClusterRows(ctx, func(_ uint64, row rowcodec.Row) { subtractEntry(row) }); err != nil {
		return false, err
	}
	computedBuckets := slices.Clone(buckets)
	if err := rangeQuery.ReadEntries(ctx, index, countEntries(buckets, 1)); err != nil {
		return false, err
	}
	// A negative count alone is a hidden entry. An entry with another value also adds to another bucket.
	differs = slices.ContainsFunc(buckets, func(bucket entryBucket) bool { return bucket.count > 0 || bucket.count == 0 && bucket.sum != 0 })
	isUnbalanced := func(bucket entryBucket) bool { return bucket != entryBucket{} }
	if differs || !slices.ContainsFunc(buckets, isUnbalanced) || !index.HasAllDependentColumns(c.table) {
		return differs, nil
	}
	// InnoDB hides only an entry that differs from the value that the reader computes. So the cluster lacks it if it has exactly those values.
	err = rangeQuery.ReadComputedValues(ctx, index, countEntries(computedBuckets, 1))
	return !slices.ContainsFunc(computedBuckets, isUnbalanced), err
}
