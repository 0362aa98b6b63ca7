package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
)

// ListSchema returns the objects that existed at the snapshot, without their SQL, or ErrDefinitionChanged.
func (s *Snapshot) ListSchema(ctx context.Context, selection Selection) (*Schema, error) {
	return s.listSchemaUnless(ctx, selection, func(history *ddlHistory) bool {
		return containsSelected(history.relistedDatabases, selection.Databases)
	})
}

// ListCurrentTables returns at least those of names that exist now, which may be after the snapshot.
func (s *Snapshot) ListCurrentTables(ctx context.Context, names []ddl.Name) (tables []TableSummary, _ error) {
	byDatabase := map[string][]string{}
	for _, name := range names {
		byDatabase[name.Database] = append(byDatabase[name.Database], name.Name)
	}
	readError := s.watcher.useControl(func(control *Conn) (err error) {
		tables, err = control.listNamedTables(ctx, slices.Sorted(maps.Keys(byDatabase)), byDatabase)
		return err
	})
	return tables, s.confirmDictionaryRead(ctx, readError, func(*ddlHistory) bool { return false })
}

func (s *Snapshot) listSchemaUnless(ctx context.Context, selection Selection, isChanged func(*ddlHistory) bool) (*Schema, error) {
	var schema *Schema
	readError := s.watcher.useControl(func(control *Conn) (err error) {
		schema, err = control.listSchema(ctx, selection)
		return err
	})
	return schema, s.confirmDictionaryRead(ctx, readError, isChanged)
}

// ReadSchema returns the definitions as they were at the snapshot, or ErrDefinitionChanged. DDL on an
// object whose definition has been read does no harm, so the objects in frequentlyChanged are read first.
func (s *Snapshot) ReadSchema(ctx context.Context, selection Selection, frequentlyChanged map[ddl.Name]bool) (*Schema, error) {
	known, err := s.readVolatileTables(ctx, selection, frequentlyChanged)
	if err != nil {
		return nil, err
	}
	return s.readRemainingSchema(ctx, selection, known, frequentlyChanged)
}

func (s *Snapshot) readRemainingSchema(ctx context.Context, selection Selection, known volatileTables, frequentlyChanged map[ddl.Name]bool) (*Schema, error) {
	schema, err := s.listSchemaUnless(ctx, selection, func(history *ddlHistory) bool { return !known.explainChanges(history, selection) })
	if err != nil {
		return nil, err
	}
	known.correctSchema(schema)
	return schema, s.ReadDefinitions(ctx, schema, frequentlyChanged)
}

// ReadDefinitions completes the result of ListSchema, or a part of it, as ReadSchema does.
func (s *Snapshot) ReadDefinitions(ctx context.Context, schema *Schema, frequentlyChanged map[ddl.Name]bool) error {
	return distributeBatches(ctx, s.Connections, listDefinitionBatches(schema, frequentlyChanged), func(conn *Conn, batch []*Definition) error {
		readError := s.readDefinitionBatch(ctx, conn, batch)
		return s.confirmDictionaryRead(ctx, readError, func(history *ddlHistory) bool {
			return containsSelected(history.renamedDatabases, schema.Databases) ||
				slices.ContainsFunc(batch, func(definition *Definition) bool { return history.redefinedObjects[definition.getName()] })
		})
	})
}

// listDefinitionBatches returns the definitions of schema that have to be read, those in frequentlyChanged first.
func listDefinitionBatches(schema *Schema, frequentlyChanged map[ddl.Name]bool) [][]*Definition {
	var early, others []*Definition
	for i := range schema.Definitions {
		if definition := &schema.Definitions[i]; definition.Kind == KindTable && definition.SQL != "" {
			continue
		} else if frequentlyChanged[definition.getName()] {
			early = append(early, definition)
		} else {
			others = append(others, definition)
		}
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(early, definitionBatchSize)), slices.Chunk(others, definitionBatchSize))
}

// readDefinitionBatch reads the current definitions of batch on conn, which is a connection of s.
func (s *Snapshot) readDefinitionBatch(ctx context.Context, conn *Conn, batch []*Definition) error {
	err := conn.readDefinitions(ctx, batch)
	if GetErrorNumber(err) == mysql.ER_CANT_EXECUTE_IN_READ_ONLY_TRANSACTION {
		// SHOW CREATE VIEW opens the tables that the view's functions write. Locks of conn could make it wait behind DDL.
		err = cmp.Or(conn.ReleaseMetadataLocks(ctx), s.watcher.useControl(func(control *Conn) error { return control.readDefinitions(ctx, batch) }))
	}
	if err != nil {
		return err
	}
	return conn.ReleaseMetadataLocks(ctx)
}

// RejectNontransactionalTables returns an error if one of tables has an engine that shows a snapshot its latest rows.
// It asks the source, because the binlog omits an engine that comes from default_storage_engine. A later
// change of the engine invalidates the reads of its table.
func (s *Snapshot) RejectNontransactionalTables(ctx context.Context, tables []*catalog.Table) error {
	if !s.Connections[0].Profile().HasStorageEngines {
		return nil
	}
	isRead, databases := map[ddl.Name]bool{}, map[string]bool{}
	for _, table := range tables {
		isRead[ddl.GetTableName(table)], databases[table.Database] = !table.IsCopiedWithoutSnapshot() && !s.lockedCopy.contains(table), true
	}
	rows, err := s.queryDictionary(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, ENGINE FROM information_schema.TABLES", slices.Sorted(maps.Keys(databases)))
	for _, row := range rows {
		if engine := row[2]; isRead[ddl.Name{Database: row[0], Name: row[1]}] && engine != "" && !strings.EqualFold(engine, "InnoDB") {
			return fmt.Errorf("table %s has engine %s, which has no consistent snapshots; run ALTER TABLE %[1]s ENGINE=InnoDB on the source, "+
				"then `transload migrate resume`", catalog.QuoteQualifiedName(row[0], row[1]), engine)
		}
	}
	return err
}

// queryDictionary runs query, which has no WHERE clause, for the rows whose TABLE_SCHEMA is in databases.
func (s *Snapshot) queryDictionary(ctx context.Context, query string, databases []string) (rows [][]string, err error) {
	if len(databases) == 0 {
		return nil, nil
	}
	err = s.watcher.useControl(func(control *Conn) (err error) {
		rows, err = control.Query(ctx, query+" WHERE TABLE_SCHEMA IN ("+FormatStringList(databases)+")")
		return err
	})
	return rows, err
}

// CollectRedefinedObjects adds to names the objects that DDL is known to have changed after the snapshot.
func (s *Snapshot) CollectRedefinedObjects(names map[ddl.Name]bool) {
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	maps.Copy(names, s.watcher.history.redefinedObjects)
}

// confirmDictionaryRead returns ErrDefinitionChanged if isChanged, or if a read failed and any object
// was dropped. Otherwise it returns readError.
func (s *Snapshot) confirmDictionaryRead(ctx context.Context, readError error, isChanged func(*ddlHistory) bool) error {
	executed, err := s.watcher.readExecuted(ctx)
	if err == nil {
		err = s.watcher.check(ctx, executed, "schema", func(history *ddlHistory) bool {
			return isChanged(history) || (readError != nil && containsSelected(history.relistedDatabases, nil))
		})
	}
	if readError != nil && !errors.Is(err, ErrDefinitionChanged) {
		return readError
	}
	return err
}
