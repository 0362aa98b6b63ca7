package scan

import (
	"context"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// rangeSliceCount exceeds the connections that read one table, so that unequal slices balance.
	rangeSliceCount = 32
	// maximumValueSliceCount is the number of values of a YEAR.
	maximumValueSliceCount = 256
	// maximumSlicedRowBytes bounds the memory of the slices, for which the scheduler has reserved none.
	maximumSlicedRowBytes = 256 << 10
)

// tableSlice is a part of a table that is not ordered, which one query reads. The zero tableSlice is the whole table.
// Unlike key ranges, the slices of a table are of use only together, under one snapshot. See journal/range-splitting.md.
type tableSlice struct {
	partition string
	// condition selects one range of the primary index.
	condition string
}

// formatClauses returns the text after the select list that reads those rows of s that satisfy filter, which may be empty.
func (s tableSlice) formatClauses(table *catalog.Table, conn *source.Conn, filter string) string {
	text, keyword := formatFrom(table), " WHERE "
	if s.partition != "" {
		text = " FROM " + table.QualifiedName() + " PARTITION (" + catalog.QuoteIdentifier(s.partition) + ") AS t"
	}
	if s.condition != "" {
		text, keyword = formatFromIndex(table, table.Primary)+keyword+s.condition, " AND "
	} else if conn.Profile().HasStorageEngines {
		text += source.IgnoreSecondaryIndexes
	}
	if filter == "" {
		return text
	}
	return text + keyword + filter
}

// canReadSlices reports whether the table is large and not ordered, and several connections may read it at once.
func (p *RangeQuery) canReadSlices() bool {
	table := p.Table
	return p.isLargeTable && !IsOrdered(table) && (!table.HasRowID() || table.Partitioning != nil) && table.HasTransactionalEngine() &&
		p.SkippedRowCount == 0 && p.estimatedRowBytes <= maximumSlicedRowBytes && len(assignColumns(table)) == 0 &&
		len(p.snapshot.Connections) > 1 && p.snapshot.Connections[0].Profile().HasStorageEngines
}

// planSlices returns slices that have each row once, or fewer than two if one query should read the table.
func (p *RangeQuery) planSlices(ctx context.Context) (planned []tableSlice, err error) {
	table := p.Table
	if !p.canReadSlices() {
		return nil, nil
	}
	err = p.conns.use(ctx, table, func(conn *source.Conn) (err error) {
		if table.Partitioning != nil {
			planned, err = listPartitionSlices(ctx, conn, table, "IFNULL(SUBPARTITION_NAME, PARTITION_NAME)")
		} else {
			planned, err = p.listKeySlices(ctx, conn)
		}
		if err != nil {
			return err
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
	return planned, err
}

func listPartitionSlices(ctx context.Context, conn *source.Conn, table *catalog.Table, nameExpression string) (planned []tableSlice, _ error) {
	rows, err := conn.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, "+nameExpression+" FROM information_schema.PARTITIONS"+
		" WHERE TABLE_SCHEMA = "+catalog.QuoteString(table.Database)+" AND TABLE_NAME = "+catalog.QuoteString(table.Name))
	for _, row := range rows {
		// MySQL 5.7 compares these names without regard to case.
		if row[0] == table.Database && row[1] == table.Name {
			planned = append(planned, tableSlice{partition: row[2]})
		}
	}
	return planned, err
}

// listKeySlices divides the table by the first part of its primary key, if that selects index ranges.
func (p *RangeQuery) listKeySlices(ctx context.Context, conn *source.Conn) (planned []tableSlice, _ error) {
	table, primary, leading := *p.Table, *p.Table.Primary, *p
	primary.Parts = primary.Parts[:1]
	table.Primary, leading.Table = &primary, &table
	if column := &table.Columns[primary.Parts[0].Column]; column.Type.Kind == catalog.KindEnum || column.Type.Kind == catalog.KindYear {
		return leading.listValueSlices(ctx, conn, column)
	}
	if !IsOrdered(&table) {
		return nil, nil
	}
	for pending := []Range{{}}; len(pending) > 0; pending = pending[1:] {
		var bounds []Bound
		var err error
		if missingCount := rangeSliceCount - len(planned) - len(pending); missingCount > 0 {
			leading.Range = pending[0]
			if bounds, err = leading.findSplitBounds(ctx, conn, missingCount); err == nil {
				err = conn.ReleaseMetadataLocks(ctx)
			}
		}
		if err != nil {
			return nil, err
		}
		if len(bounds) > 0 {
			pending = append(pending, pending[0].splitAt(bounds)...)
			continue
		}
		condition, err := formatRangeCondition(&table, pending[0])
		if err != nil {
			return nil, err
		}
		planned = append(planned, tableSlice{condition: condition})
	}
	return planned, nil
}

// listValueSlices returns a slice for each value from the smallest to the largest of column, the ENUM or YEAR that leads the key.
func (p *RangeQuery) listValueSlices(ctx context.Context, conn *source.Conn, column *catalog.Column) (planned []tableSlice, _ error) {
	var extremes []int
	for _, isReverse := range []bool{false, true} {
		query := p.newQuery(formatColumn(column) + " + 0" + formatFromIndex(p.Table, p.Table.Primary) + formatOrder(p.Table, p.Table.Primary, isReverse) + " LIMIT 1")
		query.HasTimeLimit, query.IsThrottled = true, false
		if err := p.visitRows(ctx, conn, query, func(cells [][]byte) error {
			value, err := strconv.Atoi(string(cells[0]))
			extremes = append(extremes, value)
			return err
		}); err != nil {
			return nil, err
		}
	}
	// MySQL may convert a zero before it looks it up.
	if len(extremes) < 2 || slices.Min(extremes) == 0 || slices.Max(extremes)-slices.Min(extremes) >= maximumValueSliceCount {
		return nil, nil
	}
	for value := slices.Min(extremes); value <= slices.Max(extremes); value++ {
		planned = append(planned, tableSlice{condition: formatColumn(column) + " = " + strconv.Itoa(value)})
	}
	return planned, nil
}

// readSlices reads on several connections, and calls visit for one row at a time. If planned omits a row, one query reads the table.
func (p *RangeQuery) readSlices(ctx context.Context, planned []tableSlice, visit rowVisitor) error {
	if isCovered, err := p.confirmCoverage(ctx, planned); err != nil {
		return err
	} else if !isCovered {
		return p.readOnOneConnection(ctx, visit)
	}
	var mutex sync.Mutex
	visitAlone := func(key []byte, row rowcodec.Row) error {
		mutex.Lock()
		defer mutex.Unlock()
		return visit(key, row)
	}
	return p.readEachSlice(ctx, planned, func(ctx context.Context, _ int, query *RangeQuery) error {
		return query.readOnOneConnection(ctx, visitAlone)
	})
}

// readEachSlice calls read concurrently, with a copy of p for each of planned. It then adds their totals to p.
func (p *RangeQuery) readEachSlice(ctx context.Context, planned []tableSlice, read func(ctx context.Context, index int, query *RangeQuery) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(2, len(p.snapshot.Connections)/2))
	queries := make([]RangeQuery, len(planned))
	for i, slice := range planned {
		query := &queries[i]
		*query = *p
		query.slice = slice
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err := read(ctx, i, query); err != nil {
				return err
			}
			return query.throttle(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i := range queries {
		query := &queries[i]
		p.rowCount, p.byteCount, p.throttledByteCount = p.rowCount+query.rowCount, p.byteCount+query.byteCount, p.throttledByteCount+query.throttledByteCount
		p.readDuration += query.readDuration
	}
	return nil
}
