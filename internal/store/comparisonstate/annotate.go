package comparisonstate

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// update has the changes of one transaction.
type update struct {
	Snapshot
	// tables replaces the stored records, by table ID.
	tables map[uint32]Table
	writes []logentry.RecordWrite
}

// Annotate is a commit.Annotator. It replaces the operations in t with their effects, and requests the comparisons that its DDL needs.
func Annotate(t *logentry.Transaction, before, after *statemachine.State) []logentry.RecordWrite {
	isOperation := func(write logentry.RecordWrite) bool {
		return strings.HasPrefix(write.Name, operationPrefix) && write.Value != nil
	}
	hasOperation, writes := slices.ContainsFunc(t.Records, isOperation), t.Records
	if !hasOperation && (t.Catalog == nil || after.Record(globalRecordName) == nil) {
		return nil
	}
	state := *after
	if hasOperation {
		t.Records = slices.DeleteFunc(slices.Clone(writes), isOperation)
		state.Records = before.ApplyWrites(t.Records)
	}
	u := update{Snapshot: readAtVersion(&state, before.Catalog.Version), tables: map[uint32]Table{}}
	if !u.IsInitialized() {
		if !hasOperation {
			return nil
		}
		u.startSeries()
	}
	u.global.Generation++
	if t.Catalog != nil {
		u.requestAfterDDL(t.Catalog, before.Catalog)
	}
	for _, write := range writes {
		if isOperation(write) {
			u.applyOperation(write.Value)
		}
	}
	return u.listWrites()
}

// startSeries converts all earlier records, except for the ReadAccess, to one request for all tables.
func (u *update) startSeries() {
	for _, prefix := range append([]string{tableRecordPrefix}, earlierRecordPrefixes...) {
		for name := range u.state.ScanRecords(prefix) {
			u.writes = append(u.writes, logentry.RecordWrite{Name: name})
		}
	}
	for name := range u.state.ScanRecords(accessRecordPrefix) {
		if findRecordedTable(u.state, name) == nil {
			u.writes = append(u.writes, logentry.RecordWrite{Name: name})
		}
	}
	u.state.Records, u.global.SeriesID = u.state.ApplyWrites(u.writes), rand.Text()
}

// loadTable omits the group requests.
func (u *update) loadTable(tableID uint32) Table {
	if t, isChanged := u.tables[tableID]; isChanged {
		return t
	}
	return u.readStoredTable(tableID)
}

func (u *update) applyOperation(encoded []byte) {
	var o operation
	if json.Unmarshal(encoded, &o) != nil {
		o = operation{Request: &Request{Reason: "unreadable request"}}
	}
	switch {
	case o.Request == nil:
		u.applyResults(o.Position, o.Results)
	case o.TableID != 0:
		u.addRequest(o.TableID, *o.Request)
	case o.Database == "":
		u.global.All = groupRequest{u.global.Generation, o.Request.Reason}
	default:
		if u.global.Databases == nil {
			u.global.Databases = map[string]groupRequest{}
		}
		u.global.Databases[o.Database] = groupRequest{u.global.Generation, o.Request.Reason}
	}
}

func (u *update) addRequest(tableID uint32, request Request) {
	if u.state.Catalog.TableByID(tableID) == nil {
		return
	}
	t, generation := u.loadTable(tableID), u.global.Generation
	if request.Extent != Nothing {
		t.Requested, t.Reason, t.IsNontransactional = generation, request.Reason, request.IsNontransactional
	}
	if request.Extent == AllRows {
		t.RowsRequested = generation
	}
	if request.Access != Readable {
		t.Restricted = generation
		u.setAccess(tableID, []byte(request.Access))
	}
	u.tables[tableID] = t
}

func (u *update) setAccess(tableID uint32, value []byte) {
	if name := formatRecordName(accessRecordPrefix, tableID); value != nil || u.state.Record(name) != nil {
		u.writes = append(u.writes, logentry.RecordWrite{Name: name, Value: value})
	}
}

func (u *update) applyResults(position Position, results []Result) {
	if position.SeriesID != u.global.SeriesID {
		return
	}
	for _, table := range u.global.listGroupTables(u.state.Catalog) {
		u.tables[table.ID] = u.global.addGroupRequests(u.loadTable(table.ID), table)
	}
	u.global.All, u.global.Databases = groupRequest{}, nil
	for _, result := range results {
		t := u.loadTable(result.TableID)
		if result.HasDefinition {
			t.Compared, t.Differences = position.Generation, result.Differences
			t.IsNontransactional = result.IsNontransactional && t.Requested <= position.Generation
		}
		// Without HasDefinition, a recorded difference may be newer than the result.
		if result.AreRowsEqual && t.RowsRequested <= position.Generation && (result.HasDefinition || len(t.Differences) == 0) {
			t.RowsRequested = 0
		} else if result.IncludesRows && !result.AreRowsEqual {
			t.RowsRequested = cmp.Or(t.RowsRequested, position.Generation) // A concurrent verification may have found them equal.
		}
		if result.EndsRestriction && t.Restricted <= position.Generation {
			t.Restricted = 0
			u.setAccess(result.TableID, nil)
		}
		u.tables[result.TableID] = t
	}
}

// requestAfterDDL covers each changed table, because each side executes DDL separately, and a copy can be wrong.
func (u *update) requestAfterDDL(change *catalog.Change, before *catalog.Catalog) {
	after := u.state.Catalog
	for _, tableID := range change.DropTables {
		u.tables[tableID] = Table{}
		u.setAccess(tableID, nil)
		u.requestDescendants(before, before.TableByID(tableID), AllRows)
	}
	for _, table := range change.PutTables {
		old, request := before.TableByID(table.ID), Request{Reason: "DDL"}
		switch {
		case old == nil || old.Recopy != nil && table.Recopy == nil:
			request.Reason = "a new table or copy"
		case old.GetRowsVersion() != table.GetRowsVersion():
		case old.Version != table.Version:
			request.Extent = Definition
		default:
			continue
		}
		u.addRequest(table.ID, request)
		u.requestDescendants(before, old, request.Extent)
		u.requestDescendants(after, table, request.Extent)
	}
}

// requestDescendants covers the tables that the referential actions of parent, which may be nil, reach in schema: in a parent that differs,
// a minimal row image changes another row, and the stream cascades to other children. The reverse stream has the cascaded rows instead.
func (u *update) requestDescendants(schema *catalog.Catalog, parent *catalog.Table, extent Extent) {
	if parent == nil || !u.state.AccessPolicy.Mode.AcceptsSource() {
		return
	}
	isVisited := map[uint32]bool{parent.ID: true}
	for queue := []*catalog.Table{parent}; len(queue) > 0; queue = queue[1:] {
		for _, reference := range schema.ReferencingForeignKeys(queue[0]) {
			if child := reference.Child; reference.ForeignKey.ChangesChild() && !isVisited[child.ID] {
				isVisited[child.ID], queue = true, append(queue, child)
				u.addRequest(child.ID, Request{Extent: extent, Reason: "DDL or a copy of a parent table"})
			}
		}
	}
}

func (u *update) listWrites() []logentry.RecordWrite {
	for _, tableID := range slices.Sorted(maps.Keys(u.tables)) {
		t, write := u.tables[tableID], logentry.RecordWrite{Name: formatRecordName(tableRecordPrefix, tableID)}
		if (t.IsPending() || t.Differs() || t.Restricted != 0) && u.state.Catalog.TableByID(tableID) != nil {
			write.Value = encodeJSON(t)
		}
		if !bytes.Equal(write.Value, u.state.Record(write.Name)) {
			u.writes = append(u.writes, write)
		}
	}
	u.global.CatalogVersion = u.state.Catalog.Version
	return append(u.writes, logentry.RecordWrite{Name: globalRecordName, Value: encodeJSON(u.global)})
}
