package confirm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// maxRoundSize bounds the records of one round.
	maxRoundSize = 8 << 20
	// comparedKeyCount is the number of keys that are expanded to rows at once.
	comparedKeyCount = 2048
)

var errNoLookup = errors.New("DDL has changed the columns or the index of the recorded keys")

// lookup has the keys of the records that share a table and a format.
type lookup struct {
	tableID uint32
	format  keyFormat
	records []storedRecord
	// keys are those that are not shown equal yet.
	keys [][]rowcodec.Value
	// err is why the keys could not be compared in this round.
	err error
}

// readLookups returns the work of one round, and the deletions of the records whose table is gone.
func readLookups(state *statemachine.State) (lookups []*lookup, obsolete []storedRecord, _ error) {
	byFormat, size := map[string]*lookup{}, 0
	records := slices.Collect(scanRecords(state))
	// The oldest come first, so that no table starves.
	slices.SortStableFunc(records, func(a, b storedRecord) int { return cmp.Compare(a.logIndex, b.logIndex) })
	for _, record := range records {
		if record.table == nil {
			obsolete = append(obsolete, record)
		}
		if !record.isDue() || size >= maxRoundSize {
			continue
		}
		size += len(record.value)
		var decoded keysRecord
		var format keyFormat
		if json.Unmarshal(record.value, &decoded) != nil || json.Unmarshal(decoded.Format, &format) != nil || format.Version != keysRecordVersion {
			return nil, nil, fmt.Errorf("record %s is not of version %d", record.name, keysRecordVersion)
		}
		name := fmt.Sprintf("%d %s", record.table.ID, decoded.Format)
		if byFormat[name] == nil {
			byFormat[name] = &lookup{tableID: record.table.ID, format: format}
			lookups = append(lookups, byFormat[name])
		}
		shared := byFormat[name]
		shared.records, shared.keys = append(shared.records, record), append(shared.keys, decoded.Keys...)
	}
	return lookups, obsolete, nil
}

func (l *lookup) isPending() bool { return l.err == nil && len(l.keys) > 0 }

func (l *lookup) isAmbiguous() bool {
	return slices.ContainsFunc(l.records, func(record storedRecord) bool { return record.isAmbiguous })
}

// plan returns the query for the current definition of l's table.
func (l *lookup) plan(table *catalog.Table) (query scan.ValueLookup, _ error) {
	query.Table = table
	for _, column := range l.format.Columns {
		columnIndex := slices.IndexFunc(table.Columns, func(other catalog.Column) bool { return other.Name == column.Name && other.Type.Equal(&column.Type) })
		if columnIndex < 0 {
			return query, errNoLookup
		}
		query.KeyColumns = append(query.KeyColumns, columnIndex)
	}
	if !table.HasRowID() && slices.Equal(query.KeyColumns, listIndexColumns(table.Primary)) {
		query.Index = table.Primary // It may have prefixes.
	} else if query.Index = table.FindIndexStartingWith(query.KeyColumns); query.Index == nil {
		return query, errNoLookup
	}
	// The other columns have logged values. Without them, a row that the application keeps updating still compares equal.
	selected := slices.DeleteFunc(scan.ListLookupColumns(table), func(columnIndex int) bool {
		return !l.format.ComparesAllColumns && !table.Columns[columnIndex].IsVirtual() && (table.HasRowID() || !table.Primary.HasColumn(columnIndex)) &&
			!slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return slices.Contains(key.Columns, columnIndex) })
	})
	query.SelectedColumns = slices.Compact(slices.Sorted(slices.Values(append(selected, query.KeyColumns...))))
	return query, nil
}

// removeEqualKeys compares the rows of view with those that conn sees.
func (l *lookup) removeEqualKeys(ctx context.Context, conn *source.Conn, view *statemachine.View) error {
	table := view.Catalog.TableByID(l.tableID)
	if table == nil || table.Recopy != nil {
		return source.ErrRetry
	}
	query, err := l.plan(table)
	if err != nil {
		return err
	}
	var remaining [][]rowcodec.Value
	for keys := range slices.Chunk(l.keys, comparedKeyCount) {
		keyRows := make([]rowcodec.Row, len(keys))
		for rowIndex, key := range keys {
			keyRows[rowIndex] = newKeyRow(table, query.KeyColumns, key)
		}
		differing, err := verify.CompareRowsByValue(ctx, conn, view, query, keyRows)
		if err != nil {
			return err
		}
		for _, keyRow := range differing {
			remaining = append(remaining, selectValues(keyRow, query.KeyColumns))
		}
	}
	l.keys = remaining
	return nil
}

// selectValues returns a copy of the values of row at columnIndexes.
func selectValues(row rowcodec.Row, columnIndexes []int) []rowcodec.Value {
	values := make([]rowcodec.Value, len(columnIndexes))
	for i, columnIndex := range columnIndexes {
		values[i] = bytes.Clone(row[columnIndex])
	}
	return values
}

// newKeyRow is the inverse of selectValues. The other columns are NULL.
func newKeyRow(table *catalog.Table, columnIndexes []int, values []rowcodec.Value) rowcodec.Row {
	row := make(rowcodec.Row, len(table.Columns))
	for i, columnIndex := range columnIndexes {
		row[columnIndex] = values[i]
	}
	return row
}
