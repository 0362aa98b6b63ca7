package verify

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A row's values alone determine its partition, so a later transaction changes the same partitions on both sides. As a key range does,
// a partition that was equal at one snapshot therefore stays equal. The cluster stores all partitions together, and sums them in one scan.

// maximumListValueCount bounds the time to find the LIST partition of a row, which is compared with each value.
const maximumListValueCount = 100

var partitionIndexColumn = &catalog.Column{Name: "partition", Type: catalog.Type{Kind: catalog.KindBigInt}, Nullable: true}

// equalPartitions are those that an unfinished comparison of a table that is not ordered has found equal.
type equalPartitions struct {
	// Digest identifies the partitioning, and RowCounts is keyed by the index of a partition in it.
	Digest    uint64        `json:"digest"`
	RowCounts map[int]int64 `json:"row_counts"`
}

// partitionSum summarizes the rows of one partition.
type partitionSum struct{ rowCount, hashSum uint64 }

func countListValues(partitioning *catalog.Partitioning) (valueCount int) {
	for _, partition := range partitioning.Partitions {
		if partitioning.Method == "LIST" {
			valueCount += len(partition.Values)
		}
	}
	return valueCount
}

// matchPartitions reports whether each partition is equal, and then sets the totals. False proves no difference.
func (c *rangeQueryComparison) matchPartitions(ctx context.Context, rangeQuery *scan.RangeQuery) (isEqual bool, _ error) {
	names := ddl.ListSelectablePartitions(c.table)
	if len(names) < 2 || c.evaluator == nil || countListValues(c.table.Partitioning) > maximumListValueCount {
		return false, nil
	}
	if canRead, err := rangeQuery.CanReadPartitions(ctx, names); !canRead {
		return false, err
	}
	expression := ddl.FormatPartitionIndex(c.table)
	progress := equalPartitions{xxhash.Sum64String(fmt.Sprint(expression, names)), map[int]int64{}}
	if c.partitions.Digest == progress.Digest {
		maps.Copy(progress.RowCounts, c.partitions.RowCounts)
	}
	var pendingIndexes []int
	var pendingNames []string
	for index, name := range names {
		if _, isCompared := progress.RowCounts[index]; !isCompared {
			pendingIndexes, pendingNames = append(pendingIndexes, index), append(pendingNames, name)
		}
	}

	sourceSums, finished := make([]partitionSum, len(pendingNames)), make(chan int, len(pendingNames))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(finished)
		columnIndexes := scan.ListComparableColumns(c.table)
		return rangeQuery.ReadPartitions(ctx, pendingNames, func(ordinal int, row rowcodec.Row) {
			sourceSums[ordinal].rowCount++
			sourceSums[ordinal].hashSum += hashRow(c.table, columnIndexes, row)
		}, func(ordinal int) { finished <- ordinal })
	})
	group.Go(func() error {
		localSums, err := c.sumPartitions(ctx, expression, len(names))
		if err != nil {
			return err
		}
		isEqual = localSums[len(names)].rowCount == 0
		for ordinal := range finished {
			if index := pendingIndexes[ordinal]; isEqual && sourceSums[ordinal] == localSums[index] {
				progress.RowCounts[index] = int64(localSums[index].rowCount)
				c.savePartitions(equalPartitions{progress.Digest, maps.Clone(progress.RowCounts)})
			} else {
				isEqual = false
			}
		}
		return nil
	})
	err := group.Wait()
	return isEqual && err == nil, err
}

// sumPartitions scans the cluster's rows, and sets the totals to theirs. A further sum has the rows for which expression fails.
func (c *rangeQueryComparison) sumPartitions(ctx context.Context, expression string, partitionCount int) (sums []partitionSum, _ error) {
	const rowCountOffset, hashSumOffset, byteCountOffset, balancesPerPartition = 0, 1, 2, 3
	group, ctx := errgroup.WithContext(ctx)
	s := &indexSums{
		reader: c.reader, workers: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+1) / 2), group: group, scannedCount: new(atomic.Int64),
		balances: make([]atomic.Uint64, balancesPerPartition*(partitionCount+1)),
	}
	s.startScan(ctx, c.table.Primary, func() entrySummer {
		var row rowcodec.Row
		findPartition, columnIndexes := c.compilePartitionIndex(ctx, expression, partitionCount), scan.ListComparableColumns(c.table)
		return func(balances []uint64, _, value []byte) (err error) {
			if row, err = rowcodec.DecodeRow(row, c.table, value); err != nil {
				return err
			}
			balances = balances[balancesPerPartition*findPartition(row):]
			balances[rowCountOffset]++
			balances[hashSumOffset] += hashRow(c.table, columnIndexes, row)
			balances[byteCountOffset] += uint64(len(value))
			return nil
		}
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var total localRows
	for balances := range slices.Chunk(s.balances, balancesPerPartition) {
		sums = append(sums, partitionSum{balances[rowCountOffset].Load(), balances[hashSumOffset].Load()})
		total.rowCount += int64(balances[rowCountOffset].Load())
		total.byteCount += int64(balances[byteCountOffset].Load())
	}
	c.setTotals(total.rowCount, &total)
	return sums, nil
}

// compilePartitionIndex returns a function that evaluates expression. Its result is partitionCount after any failure.
func (c *rangeQueryComparison) compilePartitionIndex(ctx context.Context, expression string, partitionCount int) func(rowcodec.Row) int {
	session := ddl.Session{Origin: ddl.OriginStream, Database: c.table.Database}
	evaluate, err := c.evaluator.Compile(ctx, session, c.table, expression, partitionIndexColumn)
	if err != nil {
		return func(rowcodec.Row) int { return partitionCount }
	}
	return func(row rowcodec.Row) int {
		value, err := evaluate(row)
		if err != nil || value == nil {
			return partitionCount
		}
		return int(min(uint64(rowcodec.DecodeInt(&partitionIndexColumn.Type, value)), uint64(partitionCount)))
	}
}
