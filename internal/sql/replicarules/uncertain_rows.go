package replicarules

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A row is uncertain if the old source computes other values for it when a session with stricter date modes has opened its table.
// The transaction that writes such a row also writes a record, and a rollback compares the recorded rows. See journal/source-table-cache.md.

const (
	uncertainRowPrefix, uncertainTablePrefix = "migration/uncertain_row/", "migration/uncertain_table/"
	// maxUncertainRowCount bounds the recorded rows of a table, apart from those of concurrent transactions.
	maxUncertainRowCount = 2000
)

// GetUncertainTableRecordName returns the name of a record that changes with each uncertain row of table that has no record of its own.
func GetUncertainTableRecordName(table *catalog.Table) string {
	return uncertainTablePrefix + strconv.FormatUint(uint64(table.ID), 10)
}

func getUncertainRowPrefix(table *catalog.Table) string {
	return fmt.Sprint(uncertainRowPrefix, table.Primary.ID, "/")
}

// HasUncertainRows reports whether any table has a recorded row.
func HasUncertainRows(state *statemachine.State) bool {
	for range state.ScanRecords(uncertainRowPrefix) {
		return true
	}
	return false
}

// ListUncertainKeys returns the storage keys of the recorded rows of table. Some may no longer exist.
func ListUncertainKeys(state *statemachine.State, table *catalog.Table) (keys [][]byte) {
	for _, key := range state.ScanRecords(getUncertainRowPrefix(table)) {
		keys = append(keys, key)
	}
	return keys
}

// isUncertain applies to a row for which dependsOnTableCache is false.
func (r *Rules) isUncertain(table *catalog.Table, dependencies *ddl.RowDependencies, row rowcodec.Row) bool {
	return len(dependencies.DateParsers) > 0 && r.parsesOtherDates(table, dependencies, row, sqlvalue.Mode{NoZeroDate: true, NoZeroInDate: true})
}

// newUncertainRecord returns the record of row, or else that of its table.
func (r *Rules) newUncertainRecord(table *catalog.Table, row rowcodec.Row) *logentry.RecordWrite {
	// A lookup by the primary key shows no index entry, and SQL cannot name every floating-point key.
	isComparableByKey := !table.HasRowID() && !slices.ContainsFunc(table.Indexes, table.IsIndexOnExpression) &&
		!slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool {
			kind := table.Columns[part.Column].Type.Kind
			return kind == catalog.KindFloat || kind == catalog.KindDouble || kind == catalog.KindSet
		})
	if isComparableByKey {
		key, state := rowcodec.AppendPrimaryKey(nil, table, row), r.host.GetState()
		record := &logentry.RecordWrite{Name: fmt.Sprintf("%s%x", getUncertainRowPrefix(table), sha256.Sum256(key)), Value: key}
		if state.Record(record.Name) != nil {
			return record
		}
		if r.uncertainRowCount < maxUncertainRowCount && len(ListUncertainKeys(state, table)) < maxUncertainRowCount {
			r.uncertainRowCount++
			return record
		}
	}
	return newUncertainTableRecord(table)
}

func newUncertainTableRecord(table *catalog.Table) *logentry.RecordWrite {
	return &logentry.RecordWrite{Name: GetUncertainTableRecordName(table), Value: []byte(rand.Text())}
}

// isIdentifiedByJSON reports whether row has a JSON value, and no unique key that tells it from the other rows.
func isIdentifiedByJSON(table *catalog.Table, row rowcodec.Row) bool {
	for columnIndex := range table.Columns {
		if table.Columns[columnIndex].Type.Kind == catalog.KindJSON && row[columnIndex] != nil {
			return !slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool {
				return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return part.Expression != "" || row[part.Column] == nil })
			})
		}
	}
	return false
}
