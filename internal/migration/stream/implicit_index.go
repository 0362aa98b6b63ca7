package stream

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// inferImplicitIndexes runs before statement, for the tables that the load could not probe. If it would replace an index
// only if it is implicit, and the source no longer has that index, it commits that the index is implicit. Later
// DDL on the source can mislead it, which the comparison of the definitions then shows.
func (r *resolver) inferImplicitIndexes(ctx context.Context, statement *classifiedStatement) error {
	schema := r.epoch.State().Catalog
	session, sql, classification := statement.session, statement.SQL, statement.classification
	if len(classification.Targets) == 0 || r.options.replay != nil || r.options.Progress.skipsSourceChecks() {
		return nil
	}
	table := schema.Table(classification.Targets[0].Database, classification.Targets[0].Name)
	if table == nil {
		return nil
	}
	var names []string
	ifExplicit := planTable(schema, session, sql, table)
	for _, index := range ddl.ListPossiblyImplicitIndexes(table) {
		if !hasIndex(ifExplicit, index.Name) {
			continue
		}
		ifImplicit := planTable(schema, session, sql, ddl.MarkImplicitIndexes(table, []string{index.Name}))
		if ifImplicit == nil || slices.Equal(listIndexNames(ifImplicit), listIndexNames(ifExplicit)) {
			continue
		}
		if isAbsent, err := r.isIndexAbsentOnSource(ctx, ifImplicit, source.ListPartColumns(table, index)); err != nil {
			return err
		} else if isAbsent {
			names = append(names, index.Name)
		}
	}
	if names == nil {
		return nil
	}
	marked := ddl.MarkImplicitIndexes(table, names)
	marked.Version++
	return r.epoch.Commit(ctx, &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{marked}}})
}

// planTable returns what sql would make of table, or nil if it fails or drops the table.
func planTable(schema *catalog.Catalog, session ddl.Session, sql string, table *catalog.Table) *catalog.Table {
	schema, err := schema.Apply(&catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{table}})
	if err != nil {
		return nil
	}
	result, err := ddl.Plan(schema, session, sql)
	if err != nil {
		return nil
	}
	for _, planned := range result.Change.PutTables {
		if planned.ID == table.ID {
			return planned
		}
	}
	return nil
}

func listIndexNames(table *catalog.Table) (names []string) {
	for _, index := range table.ListUserIndexes() {
		names = append(names, index.Name)
	}
	return names
}

func hasIndex(table *catalog.Table, name string) bool {
	return table != nil && slices.Contains(listIndexNames(table), name)
}

// isIndexAbsentOnSource reports whether the source's table has no index on columns besides those of expected.
func (r *resolver) isIndexAbsentOnSource(ctx context.Context, expected *catalog.Table, columns []string) (bool, error) {
	conn, err := source.Connect(ctx, r.options.Source)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	onSource, err := conn.ListIndexColumns(ctx, expected.QualifiedName())
	if number := source.GetErrorNumber(err); number == sqlerror.NoSuchTable || number == sqlerror.UnknownDatabase {
		return false, nil
	}
	for name, sourceColumns := range onSource {
		// A new index without a name takes that of the index which it replaces.
		isExpected := func(index *catalog.Index) bool {
			return index.Name == name && slices.Equal(source.ListPartColumns(expected, index), columns)
		}
		if slices.Equal(sourceColumns, columns) && !slices.ContainsFunc(expected.ListUserIndexes(), isExpected) {
			return false, nil
		}
	}
	return err == nil, err
}
