// Package confirm has the source confirm the rows that the stream has computed or inferred, such as the results of cascades.
//
// A Recorder commits the keys of those rows with the transaction that has changed them. Run looks the keys up on both
// sides, deletes the records of equal rows, and has a table that differs copied again. A cutover completes only without records.
// After it, the keys come from WrittenRows, and a row that differs blocks the rollback.
//
// Keys that are too many, or that cannot be looked up, are replaced with a request to compare their whole table.
package confirm

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// keysRecordPrefix, or txn.AmbiguousRowsRecordPrefix, is followed by "TABLE_ID/LOG_INDEX/RANDOM". The value is a keysRecord.
	keysRecordPrefix  = "migration/unconfirmed/"
	keysRecordVersion = 1
)

// keyFormat says how to look up the keys of a record. It outlasts any DDL that keeps Columns.
type keyFormat struct {
	Version int         `json:"version"`
	Columns []keyColumn `json:"columns"`
	// ComparesAllColumns is false if only the existence of the rows, their foreign keys and their virtual columns are in doubt.
	ComparesAllColumns bool `json:"compares_all_columns,omitempty"`
	// Reason completes the sentence "the table differs from the source after".
	Reason string `json:"reason"`
}

func newKeyFormat(table *catalog.Table, columnIndexes []int, inference Inference) keyFormat {
	format := keyFormat{Version: keysRecordVersion, ComparesAllColumns: inference.AffectsAllColumns, Reason: inference.Reason}
	for _, columnIndex := range columnIndexes {
		format.Columns = append(format.Columns, keyColumn{table.Columns[columnIndex].Name, table.Columns[columnIndex].Type})
	}
	return format
}

type keyColumn struct {
	Name string       `json:"name"`
	Type catalog.Type `json:"type"`
}

// keysRecord has keys of one table. Each stands for all rows with those values, and so also for their absence.
type keysRecord struct {
	Format json.RawMessage    `json:"format"`
	Keys   [][]rowcodec.Value `json:"keys"`
}

// storedRecord is an encoded keysRecord with the parts of its name.
type storedRecord struct {
	name  string
	value []byte
	// table is nil if it has been dropped or replaced by a copy.
	table *catalog.Table
	// logIndex is an index that was applied before the record.
	logIndex    uint64
	isAmbiguous bool
}

func newKeysRecordName(tableID uint32, logIndex uint64, isAmbiguous bool) string {
	prefix := keysRecordPrefix
	if isAmbiguous {
		prefix = txn.AmbiguousRowsRecordPrefix
	}
	return fmt.Sprintf("%s%d/%d/%s", prefix, tableID, logIndex, rand.Text())
}

// scanRecords yields the ambiguous records of state, and then the others.
func scanRecords(state *statemachine.State) iter.Seq[storedRecord] {
	return func(yield func(storedRecord) bool) {
		for _, prefix := range []string{txn.AmbiguousRowsRecordPrefix, keysRecordPrefix} {
			for name, value := range state.ScanRecords(prefix) {
				idText, rest, _ := strings.Cut(name[len(prefix):], "/")
				indexText, _, _ := strings.Cut(rest, "/")
				// newKeysRecordName has formatted both numbers.
				tableID, _ := strconv.ParseUint(idText, 10, 32)
				logIndex, _ := strconv.ParseUint(indexText, 10, 64)
				if !yield(storedRecord{name, value, state.Catalog.TableByID(uint32(tableID)), logIndex, prefix != keysRecordPrefix}) {
					return
				}
			}
		}
	}
}

// isDue is false while the table awaits a copy or receives one.
func (r storedRecord) isDue() bool { return r.table != nil && r.table.Recopy == nil }

// HasRecords reports whether table has unconfirmed rows in state.
func HasRecords(state *statemachine.State, table *catalog.Table) bool {
	for range state.ScanRecords(fmt.Sprint(keysRecordPrefix, table.ID, "/")) {
		return true
	}
	return txn.HasAmbiguousRows(state, table)
}

// requestAllRows returns the write that has table compared instead of its keys. If isAmbiguous, only root can read it until then.
func requestAllRows(table *catalog.Table, isAmbiguous bool) logentry.RecordWrite {
	request := comparisonstate.Request{Reason: "rows that the source cannot confirm by their keys"}
	if isAmbiguous {
		request.Access = comparisonstate.Unconfirmed
	}
	return comparisonstate.RequestComparison(table, request)
}

// CarryMarks returns the writes for a statement that exchanges the rows of tables. If only root can read one of them in state,
// that holds for each until its comparison.
func CarryMarks(state *statemachine.State, tables []*catalog.Table) (writes []logentry.RecordWrite) {
	if slices.ContainsFunc(tables, func(table *catalog.Table) bool {
		return comparisonstate.GetReadAccess(state, table) != comparisonstate.Readable || txn.HasAmbiguousRows(state, table)
	}) {
		for _, table := range tables {
			writes = append(writes, requestAllRows(table, true))
		}
	}
	return writes
}

// Backlog describes the rows that await their confirmation.
type Backlog struct {
	Tables []string `json:"tables"`
	// AmbiguousTables are those that only root can read meanwhile.
	AmbiguousTables []string `json:"ambiguous_tables,omitempty"`
	// FirstIndex and LastIndex are the log indexes after which the oldest and the newest of those rows have committed.
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
}

// ReadBacklog returns nil if every row is confirmed, except in invalid tables.
func ReadBacklog(state *statemachine.State) (backlog *Backlog) {
	var previous storedRecord
	for record := range scanRecords(state) {
		if !record.isDue() {
			continue
		}
		if backlog == nil {
			backlog = &Backlog{FirstIndex: record.logIndex}
		}
		backlog.FirstIndex, backlog.LastIndex = min(backlog.FirstIndex, record.logIndex), max(backlog.LastIndex, record.logIndex)
		if record.table != previous.table {
			if backlog.Tables = append(backlog.Tables, record.table.QualifiedName()); record.isAmbiguous {
				backlog.AmbiguousTables = append(backlog.AmbiguousTables, record.table.QualifiedName())
			}
		}
		previous = record
	}
	if backlog != nil {
		backlog.Tables = slices.Compact(slices.Sorted(slices.Values(backlog.Tables)))
	}
	return backlog
}

// Overlaps reports whether b may still have rows of earlier. Either may be nil.
func (b *Backlog) Overlaps(earlier *Backlog) bool {
	return b != nil && earlier != nil && b.FirstIndex <= earlier.LastIndex
}
