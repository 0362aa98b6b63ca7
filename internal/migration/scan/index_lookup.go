package scan

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

// lookupBatchSize is the number of conditions in one OR, whose cost on the source is quadratic in it.
const lookupBatchSize = 128

const invisibleIndexHint = "SET_VAR(optimizer_switch = 'use_invisible_indexes=on')"

// indexLookup searches one secondary index of the source.
type indexLookup struct {
	rangeQuery *RangeQuery
	// conn belongs to the snapshot if the table IsOrdered.
	conn  *source.Conn
	index *catalog.Index
	// batchEnds are the first and the last of the rows that are being resolved.
	batchEnds [2]rowcodec.Row
	// hasEntryByCondition caches hasEntry.
	hasEntryByCondition map[string]bool
}

// identifiesRows reports whether any row's entry can be found without reading those of other rows.
func (l *indexLookup) identifiesRows() bool { return l.index.Unique || !l.rangeQuery.Table.HasRowID() }

// canFindRow is identifiesRows for one row. MySQL does not search a unique index by the primary key, which its entries with NULL would need.
func (l *indexLookup) canFindRow(row rowcodec.Row) bool {
	return l.identifiesRows() && (!l.index.Unique || !slices.ContainsFunc(l.index.Parts, func(part catalog.IndexPart) bool { return row[part.Column] == nil }))
}

// listEntryColumns returns the indexes of the columns of l.index and of the primary key. Without a key, the stored inputs
// of the virtual columns identify a row.
func (l *indexLookup) listEntryColumns() (columnIndexes []int) {
	table := l.rangeQuery.Table
	for columnIndex, column := range table.Columns {
		isInput := !column.IsVirtual() && !isJSON(column) && slices.ContainsFunc(table.Columns, func(reader catalog.Column) bool {
			return reader.IsVirtual() && column.MayBeReadBy(reader.Generated.Expression)
		})
		if l.index.HasColumn(columnIndex) || table.HasRowID() && isInput || !table.HasRowID() && table.Primary.HasColumn(columnIndex) {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	return columnIndexes
}

// findRows calls visit with the index of each of rows that has an entry with its values. The session has the fixed offset zone meanwhile.
func (l *indexLookup) findRows(ctx context.Context, zone *time.Location, rows []rowcodec.Row, visit func(rowIndex int)) (err error) {
	if len(rows) == 0 {
		return nil
	}
	table, batchEnds := l.rangeQuery.Table, l.batchEnds[:]
	if zone != time.UTC {
		if err := l.conn.Execute(ctx, "SET time_zone = '"+ddl.FormatZoneOffset(time.Unix(0, 0).In(zone))+"'"); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, l.conn.Execute(ctx, "SET time_zone = '+00:00'")) }()
		table, rows, batchEnds = newLocalTable(table), localizeRows(table, rows, zone), localizeRows(table, batchEnds, zone)
	}
	if isCovering(table, l.index) {
		return l.findCoveredRows(ctx, table, [2]rowcodec.Row(batchEnds), rows, visit)
	}
	columnIndexes := l.listEntryColumns()
	for start := 0; start < len(rows) && err == nil; start += lookupBatchSize {
		var conditions, branches []string
		for offset, row := range rows[start:min(start+lookupBatchSize, len(rows))] {
			condition, err := FormatEqualities(table, columnIndexes, row)
			if err != nil {
				return err
			}
			conditions, branches = append(conditions, condition), append(branches, fmt.Sprint("WHEN ", condition, " THEN ", start+offset))
		}
		err = l.visitEntries(ctx, "CASE "+strings.Join(branches, " ")+" END", strings.Join(conditions, " OR "), func(cells [][]byte) error {
			// The result is NULL if the source has read the row and computed another value than its entry has.
			if rowIndex, err := strconv.Atoi(string(cells[0])); err == nil {
				visit(rowIndex)
			}
			return nil
		})
	}
	return err
}

// findCoveredRows is findRows for an index that isCovering. It searches each distinct value once, within the keys of the batch.
// With an equality for each key, MySQL would scan the whole index while its statistics are stale.
func (l *indexLookup) findCoveredRows(ctx context.Context, table *catalog.Table, batchEnds [2]rowcodec.Row, rows []rowcodec.Row, visit func(rowIndex int)) error {
	keyCondition, keyError := formatInclusiveRange(table, batchEnds[0], batchEnds[1])
	valueConditions, valueError := formatValueConditions(table, listIndexColumns(l.index), rows, l.conn.Profile())
	if err := cmp.Or(keyError, valueError); err != nil {
		return err
	}
	rowIndexByEntry := make(map[string]int, len(rows))
	var buffer []byte
	for rowIndex, row := range rows {
		buffer = rowcodec.AppendRowPrefix(rowcodec.AppendPrimaryKey(buffer[:0], table, row), table, l.index, row)
		rowIndexByEntry[string(buffer)] = rowIndex
	}
	decoder := newDecoder(table, l.listEntryColumns(), l.conn.Profile(), nil, formatAllJSONTypes)
	visitEntry := decoder.newCellVisitor(func(key []byte, entry rowcodec.Row) error {
		if rowIndex, isFound := rowIndexByEntry[string(rowcodec.AppendRowPrefix(key, table, l.index, entry))]; isFound {
			visit(rowIndex)
		}
		return nil
	})
	for _, valueCondition := range valueConditions {
		if err := l.visitEntries(ctx, decoder.selectList, "("+valueCondition+") AND "+keyCondition, visitEntry); err != nil {
			return err
		}
	}
	return nil
}

func listIndexColumns(index *catalog.Index) (columnIndexes []int) {
	for _, part := range index.Parts {
		columnIndexes = append(columnIndexes, part.Column)
	}
	return columnIndexes
}

// hasEntry reports whether any row has an entry with the values of row.
func (l *indexLookup) hasEntry(ctx context.Context, row rowcodec.Row) (bool, error) {
	condition, err := FormatEqualities(l.rangeQuery.Table, listIndexColumns(l.index), row)
	hasEntry, isCached := l.hasEntryByCondition[condition]
	if isCached || err != nil {
		return hasEntry, err
	}
	err = l.visitEntries(ctx, "1", condition+" LIMIT 1", func([][]byte) error {
		hasEntry = true
		return nil
	})
	if len(l.hasEntryByCondition) < maximumPendingRowCount {
		l.hasEntryByCondition[condition] = hasEntry
	}
	return hasEntry, err
}

// scanEntries reads the whole index, which isCovering, and visits the entries between l.batchEnds.
func (l *indexLookup) scanEntries(ctx context.Context, visit rowVisitor) error {
	table := l.rangeQuery.Table
	condition, err := formatInclusiveRange(table, l.batchEnds[0], l.batchEnds[1])
	if err != nil {
		return err
	}
	decoder := newDecoder(table, l.listEntryColumns(), l.conn.Profile(), nil, formatAllJSONTypes)
	return l.visitEntries(ctx, decoder.selectList, condition, decoder.newCellVisitor(visit))
}

func (l *indexLookup) visitEntries(ctx context.Context, selectList, condition string, visit func(cells [][]byte) error) (err error) {
	query := l.rangeQuery.newIndexQuery(l.index, selectList, " WHERE "+condition)
	if IsOrdered(l.rangeQuery.Table) {
		// No single lookup is long enough to yield to DDL, which must not wait for all of them.
		if err = l.rangeQuery.visitRows(ctx, l.conn, query, visit); err == nil {
			err = l.conn.ReleaseMetadataLocks(ctx)
		}
	} else {
		// The time limit ends a wait behind DDL that waits for the scan of the table.
		err = l.conn.VisitRows(ctx, "SELECT /*+ MAX_EXECUTION_TIME(1500) "+query.Hints+" */ "+query.Text, visit)
	}
	return l.rangeQuery.translateMissingIndex(l.index, err)
}

func (p *RangeQuery) newIndexQuery(index *catalog.Index, selectList, clauses string) source.ReadQuery {
	query := p.newQuery(selectList + formatFromIndex(p.Table, index) + clauses)
	if index.Invisible {
		query.Hints = invisibleIndexHint
	}
	return query
}

// translateMissingIndex turns the error of a query on index into source.ErrDefinitionChanged if the source lacks that index.
func (p *RangeQuery) translateMissingIndex(index *catalog.Index, err error) error {
	if source.GetErrorNumber(err) == mysql.ER_KEY_DOES_NOT_EXITS {
		return fmt.Errorf("the source lacks index %s of %s: %w", catalog.QuoteIdentifier(index.Name), p.Table.QualifiedName(), source.ErrDefinitionChanged)
	}
	return err
}
