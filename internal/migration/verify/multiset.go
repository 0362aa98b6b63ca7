package verify

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// bucketCount keeps a bucket of a table with 400 million rows to some thousand rows.
const bucketCount = 1 << 16

// compareMultisets compares a table that the source returns in no order, in bounded memory. The
// first pass adds the source's row hashes to buckets and subtracts the cluster's. If a bucket is not
// zero, a second pass counts the rows of some such buckets, to name the ones that differ.
func (c *rangeQueryComparison) compareMultisets(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	sums, localSums := make([]uint64, bucketCount), make([]uint64, bucketCount)
	local, err := openLocalRows(c.reader, c.table, scan.Range{})
	if err != nil {
		return err
	}
	defer local.close()
	isAfterPrefix := func() bool { return bytes.Compare(local.iterator.Key(), c.prefix.LastKey) > 0 }
	if err := local.consumeUntil(ctx, isAfterPrefix, func(rowcodec.Row) {}); err != nil {
		return err
	}
	rangeQuery.SkippedRowCount = local.rowCount
	matcher, indexes := prefixMatcher{save: c.savePrefix, rowCount: local.rowCount}, scan.ListComparableColumns(c.table)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return local.consumeUntil(groupContext, nil, func(row rowcodec.Row) {
			hash := hashRow(c.table, indexes, row)
			localSums[hash%bucketCount] += hash
			matcher.addRow(&matcher.cluster, hash, local.iterator.Key())
		})
	})
	group.Go(func() error {
		return c.visitSourceRows(groupContext, rangeQuery, func(hash uint64, _ rowcodec.Row) {
			sums[hash%bucketCount] += hash
			matcher.addRow(&matcher.source, hash, nil)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if rangeQuery.SkippedRowCount > 0 && !slices.Equal(sums, localSums) {
		c.prefix = equalPrefix{}
		c.savePrefix(c.prefix)
		return c.compareMultisets(ctx, rangeQuery)
	}
	c.setTotals(rangeQuery.SkippedRowCount+matcher.source.rowCount, local)

	selected := map[uint64]bool{}
	var unselectedCount int64
	for bucket, sum := range sums {
		if sum -= localSums[bucket]; sum != 0 && len(selected) < MaxListedDifferences {
			selected[uint64(bucket)] = true
		} else if sum != 0 {
			unselectedCount++
		}
	}
	if len(selected) == 0 {
		return nil
	}
	type rowBalance struct {
		count int64
		key   string
	}
	balances := map[uint64]*rowBalance{}
	countRows := func(sign int64) func(uint64, rowcodec.Row) {
		return func(hash uint64, row rowcodec.Row) {
			if !selected[hash%bucketCount] {
				return
			}
			if balances[hash] == nil {
				balances[hash] = &rowBalance{key: scan.DescribeKey(c.table, row)}
			}
			balances[hash].count += sign
		}
	}
	if err := c.visitSourceRows(ctx, rangeQuery, countRows(1)); err != nil {
		return err
	}
	if _, err := c.visitClusterRows(ctx, countRows(-1)); err != nil {
		return err
	}
	for _, balance := range balances {
		kind := RowMissing
		if balance.count < 0 {
			kind = RowExtra
		}
		for range max(balance.count, -balance.count) {
			c.addDifference(func() Difference { return Difference{Kind: kind, Key: balance.key} })
		}
	}
	c.Result.DifferenceCount += unselectedCount
	return nil
}

func (c *rangeQueryComparison) visitSourceRows(ctx context.Context, rangeQuery *scan.RangeQuery, visit func(hash uint64, row rowcodec.Row)) error {
	indexes := scan.ListComparableColumns(c.table)
	return rangeQuery.Read(ctx, func(_ []byte, row rowcodec.Row) error {
		visit(hashRow(c.table, indexes, row), row)
		return nil
	})
}

func (c *rangeQueryComparison) visitClusterRows(ctx context.Context, visit func(hash uint64, row rowcodec.Row)) (*localRows, error) {
	local, err := openLocalRows(c.reader, c.table, scan.Range{})
	if err != nil {
		return nil, err
	}
	defer local.close()
	indexes := scan.ListComparableColumns(c.table)
	return local, local.consumeUntil(ctx, nil, func(row rowcodec.Row) { visit(hashRow(c.table, indexes, row), row) })
}
