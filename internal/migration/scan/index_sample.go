package scan

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A row whose index entry no lookup can identify gets the virtual values of the source's global settings.
// The functions here test, on a sample, that its entry has those.

const (
	// sampledEntryCount applies to each end of an index.
	sampledEntryCount = 100_000
	// sampledRowCount applies to an index whose entries cannot be read.
	sampledRowCount = 10_000
	// sampleHints limit the metadata lock. A query that exceeds the time yields a smaller sample.
	sampleHints = "/*+ MAX_EXECUTION_TIME(1000) " + invisibleIndexHint + " */ "
)

// UncopyableIndexHint says how to make the entries of an index identifiable.
const UncopyableIndexHint = "give the table an integer primary key and an index on that virtual column alone, in a session with the application's settings; or make those settings global"

var concurrentDDLErrors = []uint16{mysql.ER_BAD_DB_ERROR, mysql.ER_NO_SUCH_TABLE, mysql.ER_BAD_FIELD_ERROR, mysql.ER_KEY_DOES_NOT_EXITS, mysql.ER_TABLE_DEF_CHANGED}

// FindUncopyableIndex returns an index of table with a virtual value that RangeQuery.Read would not give its row, or nil.
func FindUncopyableIndex(ctx context.Context, conn *source.Conn, table *catalog.Table) (*catalog.Index, error) {
	if !conn.Profile().ComputesIndexedColumns {
		return nil, nil
	}
	for _, sample := range listIndexSamples(table) {
		differs, err := sample.findDifference(ctx, conn)
		if differs {
			return sample.index, nil
		}
		if err != nil && !source.IsQueryTimeout(err) && !slices.Contains(concurrentDDLErrors, source.GetErrorNumber(err)) {
			return nil, fmt.Errorf("sample index %s of %s: %w", catalog.QuoteIdentifier(sample.index.Name), table.QualifiedName(), err)
		}
	}
	return nil, nil
}

// MayHaveGuessedValues reports whether a row of table that is read from MySQL may get virtual values that only a comparison can confirm.
func MayHaveGuessedValues(table *catalog.Table) bool { return listIndexSamples(table) != nil }

func listIndexSamples(table *catalog.Table) (samples []indexSample) {
	for _, v := range assignColumns(table) {
		// No unidentified entry enforces uniqueness, so a value that the cluster computes for each reader may differ.
		sample := indexSample{table: table, index: v.index, virtualColumns: slices.DeleteFunc(v.resolvedColumns, table.IsComputedOnRead)}
		if len(sample.virtualColumns) > 0 && sample.mayHaveUnidentifiedEntries() {
			samples = append(samples, sample)
		}
	}
	return samples
}

// indexSample compares some entries of index with the values that the source computes for virtualColumns.
type indexSample struct {
	table          *catalog.Table
	index          *catalog.Index
	virtualColumns []int
}

func (s indexSample) mayHaveUnidentifiedEntries() bool {
	if s.index.Unique {
		return slices.ContainsFunc(s.index.Parts, func(part catalog.IndexPart) bool {
			return s.table.Columns[part.Column].Nullable && !slices.Equal(s.virtualColumns, []int{part.Column})
		})
	}
	return s.table.HasRowID() || !isCovering(s.table, s.index) && listWriterZones(s.table, s.virtualColumns, maxZoneOffset) == nil
}

func (s indexSample) findDifference(ctx context.Context, server *source.Conn) (bool, error) {
	conn, err := server.ConnectAgain(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	if err := conn.Execute(ctx, "SET time_zone = DEFAULT", "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return false, err
	}
	hasPrefix := slices.ContainsFunc(s.index.Parts, func(part catalog.IndexPart) bool { return part.PrefixLength > 0 })
	for columnIndex := range s.table.Columns {
		column := &s.table.Columns[columnIndex]
		if hasPrefix || column.IsVirtual() || s.index.HasColumn(columnIndex) || !s.table.HasRowID() && s.table.Primary.HasColumn(columnIndex) {
			continue
		}
		if differs, err := s.compareEntries(ctx, conn, column, false); differs || err != nil {
			return differs, err
		}
		return s.compareEntries(ctx, conn, column, true)
	}
	return s.findRowWithoutEntry(ctx, conn)
}

// compareEntries reads one end of the index twice. The second query also needs uncoveredColumn, so the source computes its values from the rows.
func (s indexSample) compareEntries(ctx context.Context, conn *source.Conn, uncoveredColumn *catalog.Column, isReverse bool) (bool, error) {
	if err := conn.Execute(ctx, "START TRANSACTION READ ONLY"); err != nil {
		return false, err
	}
	var results [2][]rowcodec.Row
	for i, extraCell := range []string{"", ", LENGTH(" + formatColumn(uncoveredColumn) + ")"} {
		query := fmt.Sprint("SELECT ", sampleHints, formatColumns(s.table, listIndexColumns(s.index)), extraCell,
			formatFromIndex(s.table, s.index), formatOrder(s.table, s.index, isReverse), " LIMIT ", sampledEntryCount)
		err := conn.VisitRows(ctx, query, func(cells [][]byte) error {
			row := make(rowcodec.Row, len(s.index.Parts))
			for partIndex := range row {
				row[partIndex] = cells[partIndex]
			}
			results[i] = append(results[i], row.Clone())
			return nil
		})
		if err != nil && !source.IsQueryTimeout(err) {
			return false, err
		}
	}
	entries, computed := results[0], results[1]
	count := min(len(entries), len(computed))
	return !slices.EqualFunc(entries[:count], computed[:count], s.isCopiedExactly), nil
}

// isCopiedExactly reports whether a row gets the values of its entry. Both arguments have the text of each index part.
func (s indexSample) isCopiedExactly(entry, computed rowcodec.Row) bool {
	for partIndex, part := range s.index.Parts {
		value, otherValues := entry[partIndex], slices.Concat(entry[:partIndex], entry[partIndex+1:])
		isEqual := (value == nil) == (computed[partIndex] == nil) && string(value) == string(computed[partIndex])
		isIdentified := s.index.Unique && !slices.ContainsFunc(otherValues, func(other rowcodec.Value) bool { return other == nil })
		// hasEntry finds a date that only another sql_mode accepts.
		isFoundByValue := !s.index.Unique && computed[partIndex] == nil
		if slices.Contains(s.virtualColumns, part.Column) && !isEqual && !isIdentified && !isFoundByValue {
			return false
		}
	}
	return true
}

// findRowWithoutEntry searches the index for the first rows of the table, under the values that the source computes.
func (s indexSample) findRowWithoutEntry(ctx context.Context, conn *source.Conn) (bool, error) {
	var columnIndexes []int
	var equalities, filters, nullTests []string
	for columnIndex, column := range s.table.Columns {
		name := catalog.QuoteIdentifier(column.Name)
		if s.index.HasColumn(columnIndex) || !s.table.HasRowID() && s.table.Primary.HasColumn(columnIndex) {
			columnIndexes, equalities, nullTests = append(columnIndexes, columnIndex), append(equalities, "t."+name+" <=> s."+name), append(nullTests, "s."+name+" <=> NULL")
		}
		if slices.Contains(s.virtualColumns, columnIndex) {
			filters = append(filters, "s."+name+" IS NOT NULL")
		}
	}
	if s.index.Unique {
		filters = append(filters, "("+strings.Join(nullTests, " OR ")+")")
	}
	rows, err := conn.Query(ctx, fmt.Sprintf("SELECT %s1 FROM (SELECT %s FROM %s AS t%s LIMIT %d) AS s WHERE %s AND (SELECT 1%s WHERE %s LIMIT 1) IS NULL LIMIT 1",
		sampleHints, formatColumns(s.table, columnIndexes), s.table.QualifiedName(), source.IgnoreSecondaryIndexes, sampledRowCount,
		strings.Join(filters, " AND "), formatFromIndex(s.table, s.index), strings.Join(equalities, " AND ")))
	return len(rows) > 0, err
}
