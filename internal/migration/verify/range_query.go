package verify

import (
	"bytes"
	"cmp"
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// findings are the differences and totals of some rows.
type findings struct {
	Result    TableResult `json:"result"`
	ByteCount int64       `json:"byte_count"`
	// TransferredRowCount is the number of rows that the source had to send.
	TransferredRowCount int64 `json:"transferred_row_count"`
}

// addDifference calls describe only if the difference is listed.
func (f *findings) addDifference(describe func() Difference) {
	if f.Result.DifferenceCount++; len(f.Result.Differences) < MaxListedDifferences {
		f.Result.Differences = append(f.Result.Differences, describe())
	}
}

// rangeQueryComparison compares one range query. Its findings count only if the range query is read without an error.
type rangeQueryComparison struct {
	findings
	reader    storage.Reader
	table     *catalog.Table
	evaluator schemachange.Evaluator
	// prefix and partitions are what earlier snapshots have compared of a table that is not ordered.
	prefix         equalPrefix
	partitions     equalPartitions
	savePartitions func(equalPartitions)
	savePrefix     func(equalPrefix)
}

func (c *rangeQueryComparison) addRowDifference(kind DifferenceKind, row rowcodec.Row, columns []string) {
	c.addDifference(func() Difference {
		return Difference{Kind: kind, Key: scan.DescribeKey(c.table, row), Columns: columns}
	})
}

func (c *rangeQueryComparison) setTotals(sourceRowCount int64, local *localRows) {
	c.Result.SourceRows, c.Result.ClusterRows = sourceRowCount, local.rowCount
	c.ByteCount = local.byteCount
}

// compare reads the source's rows unless their digest equals the cluster's.
func (c *rangeQueryComparison) compare(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	for digest := rangeQuery.NewDigest(); digest != nil && c.prefix.LastKey == nil; digest = rangeQuery.NewFallbackDigest(digest) {
		if isEqual, err := c.compareDigests(ctx, rangeQuery, digest); isEqual || err != nil {
			return err
		}
	}
	err := c.compareRows(ctx, rangeQuery)
	c.TransferredRowCount = c.Result.SourceRows
	return err
}

// compareDigests lets the cluster's rows decide where the range query ends.
func (c *rangeQueryComparison) compareDigests(ctx context.Context, rangeQuery *scan.RangeQuery, digest *scan.Digest) (bool, error) {
	local, err := openLocalRows(c.reader, c.table, rangeQuery.Range)
	if err != nil {
		return false, err
	}
	defer local.close()
	var key []byte
	hasWrongKey := false
	checkKey := func(row rowcodec.Row) {
		if !c.table.HasRowID() {
			key = rowcodec.AppendPrimaryKey(key[:0], c.table, row)
			hasWrongKey = hasWrongKey || !bytes.Equal(key, local.iterator.Key())
		}
	}
	err = local.consumeUntil(ctx, digest.IsFull, func(row rowcodec.Row) {
		checkKey(row)
		digest.AddRow(row)
	})
	if err != nil {
		return false, err
	}
	var upper scan.Bound
	if local.hasRow {
		if err := local.decode(); err != nil {
			return false, err
		}
		checkKey(local.row)
		upper = scan.NewBound(c.table, local.row)
	}
	if hasWrongKey {
		return false, nil
	}
	c.setTotals(local.rowCount, local)
	// An iterator that does not move keeps the sstables that compaction has replaced.
	local.close()
	return rangeQuery.MatchDigest(ctx, digest, upper)
}

func (c *rangeQueryComparison) compareRows(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	if !scan.IsOrdered(c.table) {
		if isEqual, err := c.matchPartitions(ctx, rangeQuery); isEqual || err != nil {
			return err
		}
		return c.compareMultisets(ctx, rangeQuery)
	}
	local, err := openLocalRows(c.reader, c.table, rangeQuery.Range)
	if err != nil {
		return err
	}
	defer local.close()
	reportExtraRowsBefore := func(key []byte) error {
		for local.hasRow && bytes.Compare(local.iterator.Key(), key) < 0 {
			err := local.consume(func(row rowcodec.Row) { c.addRowDifference(RowExtra, row, nil) })
			if err != nil {
				return err
			}
		}
		return local.iterator.Err()
	}
	var sourceRowCount int64
	indexes := scan.ListComparableColumns(c.table)
	err = rangeQuery.Read(ctx, func(key []byte, sourceRow rowcodec.Row) error {
		sourceRowCount++
		if err := reportExtraRowsBefore(key); err != nil {
			return err
		}
		if !local.hasRow || !bytes.Equal(local.iterator.Key(), key) {
			c.addRowDifference(RowMissing, sourceRow, nil)
			return nil
		}
		return local.consume(func(row rowcodec.Row) {
			if columns := listDifferingColumns(c.table, indexes, sourceRow, row); len(columns) > 0 {
				c.addRowDifference(RowChanged, sourceRow, columns)
			}
		})
	})
	if err != nil {
		return err
	}
	_, upper := rangeQuery.Range.EncodeKeys(c.table)
	if err := reportExtraRowsBefore(upper); err != nil {
		return err
	}
	c.setTotals(sourceRowCount, local)
	return nil
}

// localRows iterates over the cluster's rows and counts those that it has passed.
type localRows struct {
	table    *catalog.Table
	iterator storage.Iterator
	hasRow   bool

	rowCount, byteCount int64

	row rowcodec.Row
}

func openLocalRows(reader storage.Reader, table *catalog.Table, keys scan.Range) (*localRows, error) {
	iterator, err := reader.NewIterator(keys.EncodeKeys(table))
	if err != nil {
		return nil, err
	}
	return &localRows{table: table, iterator: iterator, hasRow: iterator.Next()}, nil
}

// decode sets l.row to the current row.
func (l *localRows) decode() (err error) {
	if l.row, err = rowcodec.DecodeRow(l.row, l.table, l.iterator.Value()); err != nil {
		return cmp.Or(l.iterator.Err(), err)
	}
	return nil
}

// consume passes the current row to visit and moves to the next.
func (l *localRows) consume(visit func(rowcodec.Row)) error {
	if err := l.decode(); err != nil {
		return err
	}
	l.rowCount++
	l.byteCount += int64(len(l.iterator.Value()))
	visit(l.row)
	l.hasRow = l.iterator.Next()
	return nil
}

// consumeUntil passes rows to visit until there are no more, or isDone, which may be nil.
func (l *localRows) consumeUntil(ctx context.Context, isDone func() bool, visit func(rowcodec.Row)) (err error) {
	for l.hasRow && (isDone == nil || !isDone()) && err == nil && ctx.Err() == nil {
		err = l.consume(visit)
	}
	return cmp.Or(err, l.iterator.Err(), context.Cause(ctx))
}

// close releases the iterator, whose error the callers have already checked.
func (l *localRows) close() { _ = l.iterator.Close() }
