package source

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// volatileTables has the definitions, at a snapshot, of tables that recurring DDL changes. The SQL of a table that did not exist is empty.
// Listing a large schema takes longer than the interval of such DDL, so these are read first and then correct the list.
type volatileTables map[ddl.Name]*Definition

// readVolatileTables omits a name that may be that of a view, or whose table cannot be read.
func (s *Snapshot) readVolatileTables(ctx context.Context, selection Selection, names map[ddl.Name]bool) (volatileTables, error) {
	var batches [][]*Definition
	for name := range names {
		if definition := (Definition{Kind: KindTable, Database: name.Database, Name: name.Name}); name.Name != "" && selection.IncludesDefinition(definition) {
			batches = append(batches, []*Definition{&definition})
		}
	}
	err := distributeBatches(ctx, s.Connections, batches, func(conn *Conn, batch []*Definition) error {
		definition := batch[0]
		readError := conn.readDefinitions(ctx, batch)
		number := GetErrorNumber(readError)
		if readError == nil || number != 0 {
			isAbsent := number == sqlerror.NoSuchTable || number == sqlerror.UnknownDatabase
			if !isAbsent && (readError != nil || !strings.HasPrefix(definition.SQL, "CREATE TABLE")) {
				batch[0] = nil
			}
			readError = conn.ReleaseMetadataLocks(ctx)
		}
		return s.confirmDictionaryRead(ctx, readError, func(history *ddlHistory) bool {
			if history.newTables[definition.getName()] {
				batch[0] = nil
				return false
			}
			return history.redefinedObjects[definition.getName()] || containsSelected(history.renamedDatabases, selection.Databases)
		})
	})
	tables := volatileTables{}
	for _, batch := range batches {
		if definition := batch[0]; definition != nil {
			tables[definition.getName()] = definition
		}
	}
	return tables, err
}

// explainChanges adds the new tables of history, and reports whether t has every object that the selected databases have gained or lost.
func (t volatileTables) explainChanges(history *ddlHistory, selection Selection) bool {
	// A damaged table is listed although SHOW CREATE TABLE denies it, and must not be omitted.
	maps.DeleteFunc(t, func(name ddl.Name, known *Definition) bool { return known.SQL == "" && !history.relistedObjects[name] })
	for name := range history.newTables {
		t[name] = &Definition{}
	}
	for name, isPlainTable := range history.relistedObjects {
		if IsSelected(selection.Databases, name.Database) && (!isPlainTable || t[name] == nil && selection.IncludesTable(name)) {
			return false
		}
	}
	return true
}

// correctSchema gives the tables of t in schema, which was listed after the snapshot, their existence and SQL at the snapshot.
func (t volatileTables) correctSchema(schema *Schema) {
	schema.Restrict(func(listed Definition) bool {
		known := t[listed.getName()]
		return listed.Kind != KindTable || known == nil || known.SQL != ""
	})
	isListed := map[ddl.Name]bool{}
	for index, listed := range schema.Definitions {
		if known := t[listed.getName()]; known != nil && listed.Kind == KindTable {
			schema.Definitions[index], isListed[listed.getName()] = *known, true
		}
	}
	for name, known := range t {
		if known.SQL != "" && !isListed[name] && slices.Contains(schema.Databases, name.Database) {
			schema.Definitions = slices.Insert(schema.Definitions, len(schema.Databases), *known)
			schema.Tables = append(schema.Tables, TableSummary{Database: name.Database, Name: name.Name})
		}
	}
}
