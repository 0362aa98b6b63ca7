package confirm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The old source computes stored generated columns again, so the GTID of a write does not prove that it has the same values.
// The leader keeps the keys of such writes in memory until it has read equal rows there, because records would slow each commit.
// Where it lacks keys, the whole table is compared.

const (
	// maxWrittenKeyBytes bounds the keys of one table. Each key also counts with keyOverheadBytes.
	maxWrittenKeyBytes = 16 << 20
	keyOverheadBytes   = 64
	// Beyond maxDifferingKeyCount rows, a scan records the difference, so that they are not read again in each round.
	maxDifferingKeyCount = 2000
)

// ErrDifferingRow is the result of a round in which a written row differs on the old source.
var ErrDifferingRow = errors.New("the source has other generated values")

var errTooManyKeys = errors.New("the keys exceed maxWrittenKeyBytes")

// writtenTable has the writes to one table that no comparison has covered.
type writtenTable struct {
	// keys has the applied index of the last write, by storage key.
	keys     map[string]uint64
	keyBytes int
	// scanIndex, unless it is 0, is the applied index of the last write that keys may lack.
	scanIndex uint64
}

// WrittenRows has the keys to confirm while the source follows the cluster. It is safe for concurrent use.
type WrittenRows struct {
	mutex  sync.Mutex
	tables map[uint32]*writtenTable
	// isUncertain caches hasUncertainValues by table ID for schema.
	schema      *catalog.Catalog
	isUncertain map[uint32]bool
}

// WatchWrittenRows follows the writes to machine until ctx ends. The keys of an earlier leader are unknown.
func WatchWrittenRows(ctx context.Context, machine *statemachine.Machine) *WrittenRows {
	w := &WrittenRows{tables: map[uint32]*writtenTable{}}
	if initial := machine.Watch(ctx, w.addTransaction); isFollowedBySource(initial) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, table := range initial.Catalog.AllTables() {
			if hasUncertainValues(table) {
				w.getTable(table.ID).requireScan(initial.AppliedIndex)
			}
		}
	}
	return w
}

func isFollowedBySource(applied *statemachine.State) bool {
	return applied.Record(schemachange.ScopeRecordName) != nil
}

// hasUncertainValues trusts simple expressions only in a table whose every write would otherwise cost a scan in the freeze.
func hasUncertainValues(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return column.Generated != nil && column.Generated.Stored && (replicarules.IsComparableByKey(table) || !ddl.IsExactExpression(table, &column))
	})
}

// getTable requires mutex.
func (w *WrittenRows) getTable(id uint32) *writtenTable {
	if w.tables[id] == nil {
		w.tables[id] = &writtenTable{keys: map[string]uint64{}}
	}
	return w.tables[id]
}

// addTransaction is a statemachine.Watcher.
func (w *WrittenRows) addTransaction(t *logentry.Transaction, after *statemachine.State) {
	if !isFollowedBySource(after) {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.schema != after.Catalog {
		w.schema, w.isUncertain = after.Catalog, map[uint32]bool{}
	}
	var changedIDs []uint32
	for id := range t.ScanTableIDs {
		isUncertain, isCached := w.isUncertain[id]
		if !isCached {
			table := after.Catalog.TableByID(id)
			isUncertain = table != nil && hasUncertainValues(table)
			w.isUncertain[id] = isUncertain
		}
		if isUncertain && !slices.Contains(changedIDs, id) {
			changedIDs = append(changedIDs, id)
		}
	}
	for _, id := range changedIDs {
		written := w.getTable(id)
		if !replicarules.IsComparableByKey(after.Catalog.TableByID(id)) || t.VisitRows(func(rows []logentry.RowChange) error { return written.addRows(id, rows, after.AppliedIndex) }) != nil {
			*written = writtenTable{keys: map[string]uint64{}, scanIndex: after.AppliedIndex}
		}
	}
}

func (t *writtenTable) addRows(tableID uint32, rows []logentry.RowChange, appliedIndex uint64) error {
	for _, row := range rows {
		if row.TableID != tableID {
			continue
		}
		if t.deleteKey(string(row.Key)); row.After != nil {
			t.keys[string(row.Key)] = appliedIndex
			t.keyBytes += len(row.Key) + keyOverheadBytes
		}
	}
	if t.keyBytes > maxWrittenKeyBytes {
		return errTooManyKeys
	}
	return nil
}

func (t *writtenTable) deleteKey(key string) {
	if _, exists := t.keys[key]; exists {
		delete(t.keys, key)
		t.keyBytes -= len(key) + keyOverheadBytes
	}
}

// removeKeys forgets the writes up to appliedIndex, except for those to the storage keys of kept. It returns one of those, or nil.
func (t *writtenTable) removeKeys(appliedIndex uint64, kept map[string]rowcodec.Row) (first rowcodec.Row) {
	var firstKey string
	for key, writeIndex := range t.keys {
		if writeIndex > appliedIndex {
			continue
		} else if kept[key] == nil {
			t.deleteKey(key)
		} else if first == nil || key < firstKey {
			first, firstKey = kept[key], key
		}
	}
	return first
}

// requireScan replaces the keys of the writes up to appliedIndex with a comparison of the whole table.
func (t *writtenTable) requireScan(appliedIndex uint64) {
	t.scanIndex = max(t.scanIndex, appliedIndex)
	t.removeKeys(appliedIndex, nil)
}

// listKeys returns, by table ID, the storage keys whose last write is in appliedIndex.
func (w *WrittenRows) listKeys(appliedIndex uint64) map[uint32][]string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.tables, func(_ uint32, written *writtenTable) bool { return written.scanIndex == 0 && len(written.keys) == 0 })
	keys := map[uint32][]string{}
	for id, written := range w.tables {
		for key, writeIndex := range written.keys {
			if writeIndex <= appliedIndex {
				keys[id] = append(keys[id], key)
			}
		}
	}
	return keys
}

// newWrittenLookup returns the lookup of the rows of view that have storageKeys. It has no key if the table is gone, or not in selection.
func newWrittenLookup(view *statemachine.View, selection source.Selection, tableID uint32, storageKeys []string) (*lookup, error) {
	written, table := &lookup{tableID: tableID}, view.Catalog.TableByID(tableID)
	if table == nil || table.HasRowID() || !selection.IncludesTable(ddl.GetTableName(table)) {
		return written, nil
	}
	columnIndexes := listIndexColumns(table.Primary)
	written.format = newKeyFormat(table, columnIndexes, Inference{AffectsAllColumns: true})
	for _, key := range storageKeys {
		encoded, isFound, err := view.Get(nil, []byte(key))
		var row rowcodec.Row
		if err == nil && isFound {
			row, err = rowcodec.DecodeRow(nil, table, encoded)
		}
		if err != nil {
			return nil, err
		} else if isFound {
			written.keys = append(written.keys, selectValues(row, columnIndexes))
		}
	}
	return written, nil
}

// concludeLookup ends the writes up to applied, after which the lookup has read both sides. It needs no common snapshot, since it
// ignores each row that has been written since. latest has every write that the source may have had.
func (w *WrittenRows) concludeLookup(compared *lookup, applied, latest *statemachine.State) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	written, table := w.getTable(compared.tableID), applied.Catalog.TableByID(compared.tableID)
	if table == nil || latest.Catalog.TableByID(table.ID) != table || source.IsRejection(compared.err) || errors.Is(compared.err, errNoLookup) ||
		compared.err == nil && len(compared.keys) > maxDifferingKeyCount {
		written.requireScan(applied.AppliedIndex)
		return nil
	} else if compared.err != nil {
		return compared.err
	}
	differing := map[string]rowcodec.Row{}
	for _, key := range compared.keys {
		row := newKeyRow(table, listIndexColumns(table.Primary), key)
		differing[string(rowcodec.AppendPrimaryKey(nil, table, row))] = row
	}
	if row := written.removeKeys(applied.AppliedIndex, differing); row != nil {
		return fmt.Errorf("%w in row %s of %s. If a session with another sql_mode has opened that table there, run FLUSH LOCAL TABLES on the source, then delete "+
			"and insert the row on the cluster. Otherwise make the column an ordinary one with ALTER TABLE ... MODIFY, and run `transload migrate resend`",
			ErrDifferingRow, scan.DescribeKey(table, row), table.QualifiedName())
	}
	return nil
}

// requestScans commits the requests for the tables whose keys are incomplete. Unless includesKeyless is set, it omits those that
// each write would make pending again.
func (w *WrittenRows) requestScans(ctx context.Context, epoch *commit.Epoch, includesKeyless bool) error {
	applied, transaction, requested := epoch.Machine().State(), &logentry.Transaction{}, map[uint32]uint64{}
	w.mutex.Lock()
	for id, written := range w.tables {
		if table := applied.Catalog.TableByID(id); written.scanIndex == 0 || written.scanIndex > applied.AppliedIndex {
			continue
		} else if table == nil {
			written.scanIndex = 0
		} else if includesKeyless || replicarules.IsComparableByKey(table) {
			transaction.Records, requested[id] = append(transaction.Records, requestAllRows(table, false)), written.scanIndex
		}
	}
	w.mutex.Unlock()
	if len(requested) == 0 {
		return nil
	} else if err := epoch.Commit(ctx, transaction); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, scanIndex := range requested {
		if written := w.getTable(id); written.scanIndex <= scanIndex {
			written.scanIndex = 0
		}
	}
	return nil
}
