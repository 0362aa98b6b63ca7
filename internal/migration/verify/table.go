package verify

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/statemachine"
)

// tableComparison collects the findings of one table's range queries, across snapshots.
type tableComparison struct {
	// indexID is that of the primary index.
	indexID uint32
	// reader, table and estimatedBytes belong to the current snapshot.
	reader         *statemachine.View
	table          *catalog.Table
	estimatedBytes int64

	mutex sync.Mutex
	tableProgress
	// compared is the union of Segments.
	compared scan.RangeSet
	// backup is a second check of the indexes beside Assignment, or zero. Only waitForIndexCheck uses it.
	backup indexAssignment
}

// beginSnapshot continues the comparison in a later view, in which table has the same primary index.
func (c *tableComparison) beginSnapshot(reader *statemachine.View, table *catalog.Table, estimatedBytes int64) {
	c.reader, c.table, c.estimatedBytes = reader, table, max(estimatedBytes, c.ByteCount)
	c.Result.ID, c.Result.Database, c.Result.Name = table.ID, table.Database, table.Name
	c.compared = nil
	for _, keys := range slices.Concat(c.Segments...) {
		c.compared = c.compared.Add(table, keys)
	}
}

// compareRangeQuery discards its findings if confirmUnchanged, or the check for DDL on the source, fails after the reads.
func (c *tableComparison) compareRangeQuery(ctx context.Context, rangeQuery *scan.RangeQuery, evaluator schemachange.Evaluator, confirmUnchanged func(*catalog.Table) error) error {
	comparison := rangeQueryComparison{
		reader: c.reader, table: c.table, evaluator: evaluator,
		prefix: c.Prefix, savePrefix: c.savePrefix, partitions: c.Partitions, savePartitions: c.savePartitions,
	}
	readError := comparison.compare(ctx, rangeQuery)
	if readError == nil && comparison.Result.DifferenceCount == 0 {
		readError = comparison.compareInferredIndexes(ctx, rangeQuery)
	}
	if err := cmp.Or(confirmUnchanged(c.table), readError); err != nil {
		return err
	}
	found, keys := comparison.findings, rangeQuery.Range
	rangeQuery.OnConfirmed(func() { c.addFindings(keys, &found) })
	return nil
}

// addFindings marks keys as compared.
func (c *tableComparison) addFindings(keys scan.Range, comparison *findings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, difference := range comparison.Result.Differences {
		c.addDifference(func() Difference { return difference })
	}
	c.Result.DifferenceCount += comparison.Result.DifferenceCount - int64(len(comparison.Result.Differences))
	if !scan.IsOrdered(c.table) {
		c.Prefix, c.Partitions = equalPrefix{}, equalPartitions{}
	}
	c.Result.SourceRows += comparison.Result.SourceRows
	c.Result.ClusterRows += comparison.Result.ClusterRows
	c.ByteCount += comparison.ByteCount
	c.TransferredRowCount += comparison.TransferredRowCount
	c.compared = c.compared.Add(c.table, keys)
	c.Segments = []scan.RangeSet{c.compared}
}

// savePrefix ignores a table with partitions, since the source inserts rows into each of them.
func (c *tableComparison) savePrefix(prefix equalPrefix) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.table.Partitioning == nil {
		c.Prefix = prefix
	}
}

func (c *tableComparison) savePartitions(partitions equalPartitions) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Partitions = partitions
}

func (c *tableComparison) addIndexDifferences() {
	for _, name := range c.DifferingIndexes {
		c.addDifference(func() Difference { return Difference{Kind: IndexMismatch, Key: catalog.QuoteIdentifier(name)} })
	}
}
