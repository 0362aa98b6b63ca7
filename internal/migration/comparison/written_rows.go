package comparison

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// The old source computes stored generated columns again, so the GTID of a write does not prove that it has the same values.
// The leader keeps the keys of such writes in memory until it has read equal rows there. Where it lacks keys, the whole table is compared.

const (
	// maxUncertainKeyBytes bounds the keys of one table. Each key also counts with keyOverheadBytes.
	maxUncertainKeyBytes = 16 << 20
	keyOverheadBytes     = 64
)

var errTooManyKeys = errors.New("the keys exceed maxUncertainKeyBytes")

// uncertainTable has the writes to one table that no comparison has covered.
type uncertainTable struct {
	// keys has the applied index of the last write, by storage key.
	keys     map[string]uint64
	keyBytes int
	// scanIndex, unless it is 0, is the applied index of the last write that keys may lack.
	scanIndex uint64
}

func (t *uncertainTable) deleteKey(key string) {
	if _, exists := t.keys[key]; exists {
		delete(t.keys, key)
		t.keyBytes -= len(key) + keyOverheadBytes
	}
}

// uncertainRows is safe for concurrent use.
type uncertainRows struct {
	mutex  sync.Mutex
	tables map[uint32]*uncertainTable
	// isUncertain caches hasUncertainValues by table ID for schema.
	schema      *catalog.Catalog
	isUncertain map[uint32]bool
}

// watchUncertainRows follows the writes to machine until ctx ends. The keys of an earlier leader are unknown.
func watchUncertainRows(ctx context.Context, machine *statemachine.Machine) *uncertainRows {
	u := &uncertainRows{tables: map[uint32]*uncertainTable{}}
	if initial := machine.Watch(ctx, u.addTransaction); isFollowedBySource(initial) {
		for _, table := range initial.Catalog.AllTables() {
			if hasUncertainValues(table) {
				u.requireScan(table.ID, initial.AppliedIndex)
			}
		}
	}
	return u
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
func (u *uncertainRows) getTable(id uint32) *uncertainTable {
	if u.tables[id] == nil {
		u.tables[id] = &uncertainTable{keys: map[string]uint64{}}
	}
	return u.tables[id]
}

// addTransaction is a statemachine.Watcher.
func (u *uncertainRows) addTransaction(t *logentry.Transaction, after *statemachine.State) {
	if !isFollowedBySource(after) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.schema != after.Catalog {
		u.schema, u.isUncertain = after.Catalog, map[uint32]bool{}
	}
	var changedIDs []uint32
	for id := range t.ScanTableIDs {
		isUncertain, isCached := u.isUncertain[id]
		if !isCached {
			table := after.Catalog.TableByID(id)
			isUncertain = table != nil && hasUncertainValues(table)
			u.isUncertain[id] = isUncertain
		}
		if isUncertain && !slices.Contains(changedIDs, id) {
			changedIDs = append(changedIDs, id)
		}
	}
	for _, id := range changedIDs {
		written := u.getTable(id)
		if !replicarules.IsComparableByKey(after.Catalog.TableByID(id)) || t.VisitRows(func(rows []logentry.RowChange) error { return written.addRows(id, rows, after.AppliedIndex) }) != nil {
			*written = uncertainTable{keys: map[string]uint64{}, scanIndex: after.AppliedIndex}
		}
	}
}

func (t *uncertainTable) addRows(tableID uint32, rows []logentry.RowChange, appliedIndex uint64) error {
	for _, row := range rows {
		if row.TableID != tableID {
			continue
		}
		if t.deleteKey(string(row.Key)); row.After != nil {
			t.keys[string(row.Key)] = appliedIndex
			t.keyBytes += len(row.Key) + keyOverheadBytes
		}
	}
	if t.keyBytes > maxUncertainKeyBytes {
		return errTooManyKeys
	}
	return nil
}

// requireScan replaces the keys of the writes up to appliedIndex with a comparison of the whole table.
func (u *uncertainRows) requireScan(tableID uint32, appliedIndex uint64) {
	u.mutex.Lock()
	written := u.getTable(tableID)
	written.scanIndex = max(written.scanIndex, appliedIndex)
	u.mutex.Unlock()
	u.removeKeys(tableID, u.listKeys(tableID, appliedIndex), appliedIndex)
}

// listScanIndexes returns uncertainTable.scanIndex for each table with uncertain writes.
func (u *uncertainRows) listScanIndexes() map[uint32]uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.tables, func(_ uint32, written *uncertainTable) bool { return written.scanIndex == 0 && len(written.keys) == 0 })
	indexes := map[uint32]uint64{}
	for id, written := range u.tables {
		indexes[id] = written.scanIndex
	}
	return indexes
}

// removeScan follows the commit that has made the table pending after scanIndex.
func (u *uncertainRows) removeScan(tableID uint32, scanIndex uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if written := u.getTable(tableID); written.scanIndex <= scanIndex {
		written.scanIndex = 0
	}
}

// listKeys returns the keys that have no write after appliedIndex.
func (u *uncertainRows) listKeys(tableID uint32, appliedIndex uint64) (keys []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for key, writeIndex := range u.getTable(tableID).keys {
		if writeIndex <= appliedIndex {
			keys = append(keys, key)
		}
	}
	return keys
}

// removeKeys keeps those of keys that have a write after appliedIndex.
func (u *uncertainRows) removeKeys(tableID uint32, keys []string, appliedIndex uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	written := u.getTable(tableID)
	for _, key := range keys {
		if written.keys[key] <= appliedIndex {
			written.deleteKey(key)
		}
	}
}
