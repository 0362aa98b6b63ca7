package stream

import (
	"context"
	"maps"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// MySQL drops an index that it created for a foreign key once another index starts with its columns. No definition shows which
// indexes are implicit in that sense, and the load cannot probe every table. The source's current indexes tell whether a statement
// has dropped one, but only together with all later DDL on the table.

// maxAmbiguousIndexCount bounds the assumptions that inferImplicitIndexes tests, which are the subsets of those indexes.
const maxAmbiguousIndexCount = 6

var errAmbiguousIndex = sqlerror.NewUnsupported("DDL that may replace the index of a foreign key, and whose result the source no longer shows")

// inferImplicitIndexes runs before statement, of transaction id, and commits which of the indexes that it may replace are implicit.
// It fails with errAmbiguousIndex if no assumption explains the source's current indexes, or if several do and another table depends on which is true.
func (r *resolver) inferImplicitIndexes(ctx context.Context, id gtid.GTID, statement *statement.Classified) error {
	schema, classification := r.epoch.State().Catalog, statement.Classification
	if len(classification.Targets) == 0 || r.options.replay != nil || r.options.Progress.skipsSourceChecks() {
		return nil
	}
	table := schema.Table(classification.Targets[0].Database, classification.Targets[0].Name)
	if table == nil || !classification.NamesTables() {
		return nil
	}
	current := laterStatement{session: statement.Session, sql: statement.SQL, names: classification.Targets, redefinedTables: classification.Targets}
	ambiguous := listAmbiguousIndexes(schema, table, current)
	if len(ambiguous) == 0 {
		return nil
	}
	if len(ambiguous) > maxAmbiguousIndexCount {
		return errAmbiguousIndex
	}
	// The second attempt reads the table under the name that later DDL has given it.
	name := table.QualifiedName()
	for range 2 {
		onSource, later, err := r.readCurrentIndexes(ctx, id, name)
		if err != nil {
			return err
		}
		readName, statements := name, append([]laterStatement{current}, later...)
		matches := slices.DeleteFunc(listSubsets(ambiguous), func(implicitNames []string) bool {
			final, isPlanned := planTable(schema, ddl.MarkImplicitIndexes(table, implicitNames), statements...)
			if final != nil {
				name = final.QualifiedName()
			}
			return !isPlanned || (final != nil && (name != readName || !slices.Equal(listIndexNames(final), onSource)))
		})
		switch {
		case len(matches) == 0:
		case len(matches) > 1 && mayCopyDefinition(ddl.GetTableName(table), statements):
			return errAmbiguousIndex
		case len(matches[0]) == 0:
			return nil
		default:
			marked := ddl.MarkImplicitIndexes(table, matches[0])
			marked.Version++
			return r.epoch.Commit(ctx, &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{marked}}})
		}
	}
	return errAmbiguousIndex
}

// mayCopyDefinition reports whether statements may create a table LIKE table, which they may also rename.
func mayCopyDefinition(table ddl.Name, statements []laterStatement) bool {
	aliases := map[ddl.Name]bool{table: true}
	isAlias := func(name ddl.Name) bool { return aliases[name] }
	for _, statement := range statements {
		if statement.isLike && slices.ContainsFunc(statement.names, isAlias) {
			return true
		}
		if slices.ContainsFunc(statement.redefinedTables, isAlias) {
			for _, name := range statement.redefinedTables {
				aliases[name] = true
			}
		}
	}
	return false
}

// listAmbiguousIndexes returns the indexes of table that statement drops only if they are implicit.
func listAmbiguousIndexes(schema *catalog.Catalog, table *catalog.Table, statement laterStatement) (names []string) {
	ifExplicit, _ := planTable(schema, table, statement)
	if ifExplicit == nil {
		return nil
	}
	for _, index := range ddl.ListPossiblyImplicitIndexes(table) {
		ifImplicit, _ := planTable(schema, ddl.MarkImplicitIndexes(table, []string{index.Name}), statement)
		if ifImplicit != nil && !slices.Equal(listIndexNames(ifImplicit), listIndexNames(ifExplicit)) && !isPrefixOfAnotherIndex(table, index) {
			names = append(names, index.Name)
		}
	}
	return names
}

// isPrefixOfAnotherIndex is true only for an explicit index, because MySQL would already have dropped an implicit one.
func isPrefixOfAnotherIndex(table *catalog.Table, index *catalog.Index) bool {
	return slices.ContainsFunc(table.ListUserIndexes(), func(other *catalog.Index) bool {
		return other.Name != index.Name && other.Kind == index.Kind && len(other.Parts) >= len(index.Parts) &&
			slices.Equal(other.Parts[:len(index.Parts)], index.Parts)
	})
}

// listSubsets starts with the empty subset.
func listSubsets(names []string) [][]string {
	subsets := [][]string{nil}
	for _, name := range names {
		for _, subset := range subsets {
			subsets = append(subsets, append(slices.Clip(subset), name))
		}
	}
	return subsets
}

// planTable returns what statements make of table, which is nil if they drop it. isPlanned is false if one that may redefine it cannot be planned.
func planTable(schema *catalog.Catalog, table *catalog.Table, statements ...laterStatement) (_ *catalog.Table, isPlanned bool) {
	schema, err := schema.Apply(&catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{table}})
	if err != nil {
		return nil, false
	}
	for _, statement := range statements {
		if table == nil || (len(statement.names) > 0 && !slices.Contains(statement.redefinedTables, ddl.GetTableName(table))) {
			continue
		}
		result, err := ddl.Plan(schema, statement.session, statement.sql)
		if err == nil {
			schema, err = schema.Apply(result.Change)
		}
		if err != nil {
			return nil, false
		}
		table = schema.TableByID(table.ID)
	}
	return table, true
}

// listIndexNames returns sorted names.
func listIndexNames(table *catalog.Table) (names []string) {
	for _, index := range table.ListUserIndexes() {
		names = append(names, index.Name)
	}
	slices.Sort(names)
	return names
}

// readCurrentIndexes returns the sorted index names of a table on the source, and at least all DDL between id and that state.
func (r *resolver) readCurrentIndexes(ctx context.Context, id gtid.GTID, qualifiedName string) (names []string, later []laterStatement, err error) {
	conn, err := r.connectToSource(ctx)
	if err != nil {
		return nil, nil, err
	}
	indexes, err := conn.ListIndexColumns(ctx, qualifiedName)
	if number := source.GetErrorNumber(err); err != nil && number != sqlerror.NoSuchTable && number != sqlerror.UnknownDatabase {
		return nil, nil, err
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err == nil {
		later, err = r.listLaterStatements(ctx, id, executed)
	}
	return slices.Sorted(maps.Keys(indexes)), later, err
}
