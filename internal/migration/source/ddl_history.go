package source

import (
	"regexp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

// NewDDLSession returns the settings under which the source executed statement, except for its time zone.
func NewDDLSession(statement *binlog.Statement, serverVersion int, nameCase catalog.NameCase) ddl.Session {
	return ddl.Session{
		Origin: ddl.OriginStream, NameCase: nameCase,
		Database: statement.Database, SQLMode: binlog.FormatSQLMode(statement.SQLMode),
		ClientCollation: catalog.Collation(statement.ClientCollation), StatementSettings: statement.StatementSettings,
		UTF8MB4Collation: catalog.Collation(statement.UTF8MB4Collation), ServerVersion: serverVersion,
		Time: statement.Time, User: statement.InvokerUser, Host: statement.InvokerHost, HasLocalizedTimeNames: statement.HasLocalizedTimeNames,
	}
}

// maximumDeferredAlterCount bounds the statements that wait for a catalog. Further ones count as changes.
const maximumDeferredAlterCount = 10_000

// conditionalCreatePattern matches each CREATE TABLE that can succeed although a table has its name.
var conditionalCreatePattern = regexp.MustCompile(`(?i)EXISTS|TEMPORARY`)

// ddlHistory is the effect of the DDL that the source executed after a snapshot.
type ddlHistory struct {
	// definitions has the snapshot's catalog with the harmless statements applied. It is nil until setCatalog.
	definitions    *catalog.Catalog
	deferredAlters []alterStatement

	// changedTables has the statements after which a query for the snapshot's columns may return other rows or
	// values. The key of a dropped database has an empty Name. A table has one GTID for each such statement.
	changedTables map[ddl.Name]*gtid.Set
	// redefinedObjects have a CREATE statement that may differ from the snapshot's.
	redefinedObjects map[ddl.Name]bool
	// relistedDatabases gained or lost an object.
	relistedDatabases map[string]bool
	// relistedObjects has those objects. The value is true for a name that only CREATE TABLE and DROP TABLE have added or removed.
	relistedObjects map[ddl.Name]bool
	// newTables did not exist at the snapshot.
	newTables map[ddl.Name]bool
	// renamedDatabases had a table or column renamed, which also changes foreign keys and triggers that refer to it.
	renamedDatabases map[string]bool
	// unknownChanges are the statements that could not be classified, and so may have changed anything.
	unknownChanges gtid.Set
	objects        objectHistory
}

// alterStatement changes one table in place.
type alterStatement struct {
	id      gtid.GTID
	table   ddl.Name
	session ddl.Session
	sql     string
}

func newDDLHistory() *ddlHistory {
	return &ddlHistory{
		objects: newObjectHistory(), changedTables: map[ddl.Name]*gtid.Set{}, redefinedObjects: map[ddl.Name]bool{},
		relistedDatabases: map[string]bool{}, renamedDatabases: map[string]bool{}, relistedObjects: map[ddl.Name]bool{}, newTables: map[ddl.Name]bool{},
	}
}

func (h *ddlHistory) addStatement(id gtid.GTID, session ddl.Session, sql string) {
	classification, err := ddl.Classify(session, sql)
	if err != nil {
		h.unknownChanges.Add(id)
		return
	}
	action, object := classification.Action, classification.Object
	if action == ddl.ActionNone {
		return
	}
	isRename := action == ddl.ActionRename || (action == ddl.ActionAlter && len(classification.Targets) > 1)
	isInPlace := object == ddl.ObjectIndex || (action == ddl.ActionAlter && !isRename)
	for _, name := range classification.Targets {
		if action != ddl.ActionTruncate && !isInPlace {
			wasPlainTable, isKnown := h.relistedObjects[name]
			h.relistedObjects[name] = object == ddl.ObjectTable && !isRename && (wasPlainTable || !isKnown)
			if !isKnown && object == ddl.ObjectTable && action == ddl.ActionCreate && !conditionalCreatePattern.MatchString(sql) {
				h.newTables[name] = true
			}
		}
		if action != ddl.ActionTruncate {
			h.objects.addTarget(classification, name, isRename)
			h.redefinedObjects[name] = true
			h.relistedDatabases[name.Database] = h.relistedDatabases[name.Database] || !isInPlace
			h.renamedDatabases[name.Database] = h.renamedDatabases[name.Database] || isRename || classification.RenamesColumns
		}
		isTable := object == ddl.ObjectTable || object == ddl.ObjectIndex
		switch {
		case isTable && isInPlace:
			h.addAlter(alterStatement{id: id, table: name, session: session, sql: sql})
		case isTable || (object == ddl.ObjectDatabase && action == ddl.ActionDrop):
			h.markChanged(name, id)
		}
	}
}

func (h *ddlHistory) addAlter(statement alterStatement) {
	switch {
	case h.definitions == nil && len(h.deferredAlters) < maximumDeferredAlterCount:
		h.deferredAlters = append(h.deferredAlters, statement)
	case h.definitions == nil || h.changedTables[statement.table] != nil || !h.applyIfHarmless(statement):
		h.markChanged(statement.table, statement.id)
	}
}

// applyIfHarmless reports whether statement keeps the table's rows and columns. If InnoDB rebuilds the table
// all the same, it refuses older snapshots with error 1412, or rejectIncompleteTable does.
func (h *ddlHistory) applyIfHarmless(statement alterStatement) bool {
	// The definitions of parent tables may be outdated.
	statement.session.DisableForeignKeyChecks = true
	result, err := ddl.Plan(h.definitions, statement.session, statement.sql)
	if err != nil || !result.KeepsColumnValues {
		return false
	}
	next, err := h.definitions.Apply(result.Change)
	if err == nil {
		h.definitions = next
	}
	return err == nil
}

func (h *ddlHistory) markChanged(name ddl.Name, id gtid.GTID) {
	if h.changedTables[name] == nil {
		h.changedTables[name] = &gtid.Set{}
	}
	h.changedTables[name].Add(id)
}

func (h *ddlHistory) setCatalog(definitions *catalog.Catalog) {
	h.definitions = definitions
	for _, statement := range h.deferredAlters {
		h.addAlter(statement)
	}
	h.deferredAlters = nil
}

// hasChangedTable reports whether a statement of executed may have changed what a read of table returns.
func (h *ddlHistory) hasChangedTable(table *catalog.Table, executed gtid.Set) bool {
	name := ddl.Name{Database: table.Database, Name: table.Name}
	isExecuted := func(changes *gtid.Set) bool { return changes != nil && changes.Intersects(executed) }
	return isExecuted(h.changedTables[name]) || isExecuted(h.changedTables[ddl.Name{Database: table.Database}]) ||
		slices.ContainsFunc(h.deferredAlters, func(statement alterStatement) bool { return statement.table == name })
}

// containsSelected reports whether databases has a selected one.
func containsSelected(databases map[string]bool, selected []string) bool {
	for database, isMember := range databases {
		if isMember && IsSelected(selected, database) {
			return true
		}
	}
	return false
}
