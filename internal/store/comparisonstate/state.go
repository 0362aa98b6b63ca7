// Package comparisonstate stores, for each table, whether it may differ from the table of a migration's source.
//
// A writer commits a request with the transaction that causes the doubt. Annotate runs in commit order. It gives the request
// the next generation, adds one for each changed definition, and updates the table's record. A comparison reads the Position
// before the data, so its Result satisfies exactly the requests up to that generation.
//
// A table that is known to be equal has no record, so reading the state costs nothing for it.
// See journal/one-comparison-state.md.
package comparisonstate

import (
	"cmp"
	"encoding/json"
	"path"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// globalRecordName has a globalState. Release 89daf07a compares all tables after each change of this record, so a leader of that
	// release misses no request.
	globalRecordName = "migration/relaxed_restart"
	// tableRecordPrefix is followed by a catalog.Table.ID. The value is a Table.
	tableRecordPrefix = "migration/comparison/"
)

// earlierRecordPrefixes name the requests and results of earlier releases, and operations that no Annotate has consumed.
var earlierRecordPrefixes = []string{
	"migration/check/", "migration/skipped/", "migration/cascade/", "migration/unconfirmed_table/", "migration/uncertain_table/", operationPrefix,
}

// Position precedes a comparison.
type Position struct {
	// SeriesID changes whenever Generation starts again.
	SeriesID   string `json:"series_id"`
	Generation uint64 `json:"generation"`
}

// groupRequest is for the rows of many tables. The next Result moves it to their records.
type groupRequest struct {
	Generation uint64 `json:"generation"`
	Reason     string `json:"reason"`
}

type globalState struct {
	Position
	// CatalogVersion is the last one that Annotate has seen.
	CatalogVersion uint64                  `json:"catalog_version"`
	All            groupRequest            `json:"all,omitzero"`
	Databases      map[string]groupRequest `json:"databases,omitempty"`
}

// Table is the state of one table. Its numbers are generations. The zero value is an equal table.
type Table struct {
	Requested uint64 `json:"requested,omitempty"`
	Compared  uint64 `json:"compared,omitempty"`
	// RowsRequested is that of the last request for the rows, or 0 once a scan has found them equal.
	RowsRequested uint64 `json:"rows_requested,omitempty"`
	// Restricted is that of the last restriction of the ReadAccess, or 0 once it has ended.
	Restricted uint64 `json:"restricted,omitempty"`
	// Reason is that of the last request.
	Reason string `json:"reason,omitempty"`
	// Differences are those of the last comparison. They are outdated while Requested > Compared.
	Differences []string `json:"differences,omitempty"`
	// IsNontransactional means that the source's table has no snapshots, whatever the catalog says: the binlog omits default_storage_engine.
	IsNontransactional bool `json:"is_nontransactional,omitempty"`
}

// IsPending reports whether a request is outstanding.
func (t Table) IsPending() bool {
	return t.Requested > t.Compared || t.RowsRequested != 0 && len(t.Differences) == 0
}

// Differs reports whether a comparison after the last request has found a difference.
func (t Table) Differs() bool { return !t.IsPending() && len(t.Differences) > 0 }

// Snapshot reads the comparison state of one statemachine.State.
type Snapshot struct {
	state  *statemachine.State
	global globalState
}

// Read returns a Snapshot in which every table is pending, unless Annotate has seen all requests and all DDL. That is not so before
// its first operation, or after a leader of an earlier release.
func Read(state *statemachine.State) Snapshot { return readAtVersion(state, state.Catalog.Version) }

func readAtVersion(state *statemachine.State, catalogVersion uint64) Snapshot {
	s := Snapshot{state: state}
	if json.Unmarshal(state.Record(globalRecordName), &s.global) != nil || s.global.CatalogVersion != catalogVersion || hasEarlierRecord(state) {
		s.global = globalState{Position: Position{Generation: 1}, All: groupRequest{1, "a new table or copy"}}
	}
	return s
}

func hasEarlierRecord(state *statemachine.State) bool {
	for _, prefix := range earlierRecordPrefixes {
		for range state.ScanRecords(prefix) {
			return true
		}
	}
	return false
}

// Position returns the position for a comparison that starts now. Its results have no effect unless IsInitialized is true.
func (s Snapshot) Position() Position { return s.global.Position }

// IsInitialized is true after any operation, such as Initialize.
func (s Snapshot) IsInitialized() bool { return s.global.SeriesID != "" }

// GetTable returns the state of table.
func (s Snapshot) GetTable(table *catalog.Table) Table {
	return s.global.addGroupRequests(s.readStoredTable(table.ID), table)
}

func (s Snapshot) readStoredTable(tableID uint32) (stored Table) {
	if encoded := s.state.Record(formatRecordName(tableRecordPrefix, tableID)); s.IsInitialized() && encoded != nil && json.Unmarshal(encoded, &stored) != nil {
		return Table{Requested: s.global.Generation, RowsRequested: s.global.Generation, Reason: "unreadable record"}
	}
	return stored
}

func (g *globalState) addGroupRequests(t Table, table *catalog.Table) Table {
	for _, request := range []groupRequest{g.All, g.Databases[table.Database]} {
		if t.RowsRequested = max(t.RowsRequested, request.Generation); request.Generation > t.Requested {
			t.Requested, t.Reason, t.IsNontransactional = request.Generation, request.Reason, false
		}
	}
	return t
}

// listGroupTables returns the tables with a groupRequest.
func (g *globalState) listGroupTables(schema *catalog.Catalog) (tables []*catalog.Table) {
	if g.All.Generation != 0 {
		return schema.AllTables()
	}
	for database := range g.Databases {
		tables = append(tables, schema.Tables(database)...)
	}
	return tables
}

// ListTables returns, in name order, the tables whose state is not the zero value.
func (s Snapshot) ListTables() []*catalog.Table {
	tables := append(s.global.listGroupTables(s.state.Catalog), listRecordedTables(s.state, tableRecordPrefix)...)
	slices.SortFunc(tables, func(a, b *catalog.Table) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Name, b.Name))
	})
	return slices.Compact(tables)
}

func formatRecordName(prefix string, tableID uint32) string {
	return prefix + strconv.FormatUint(uint64(tableID), 10)
}

// findRecordedTable returns nil if the table that a result of formatRecordName names has been dropped.
func findRecordedTable(state *statemachine.State, recordName string) *catalog.Table {
	id, _ := strconv.ParseUint(path.Base(recordName), 10, 32) // No table has the ID 0.
	return state.Catalog.TableByID(uint32(id))
}

func listRecordedTables(state *statemachine.State, prefix string) (tables []*catalog.Table) {
	for name := range state.ScanRecords(prefix) {
		if table := findRecordedTable(state, name); table != nil {
			tables = append(tables, table)
		}
	}
	return tables
}
