package engine

import (
	"context"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
)

// ListColumnsComparingByDefaultCollation returns the names of the generated columns of tables that compare text in the collation of a session,
// which is catalog.CollationDefault here.
func (e *Engine) ListColumnsComparingByDefaultCollation(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table) map[*catalog.Table][]string {
	return e.listGeneratedColumns(ctx, schema, tables, func(_ *catalog.Column, value expression.Expression) bool {
		return expression.DependsOnCollation(value, catalog.CollationDefault)
	})
}

// ListVirtualColumnsDifferingInVersion returns the names of the virtual columns of tables that may have other values in mysqlVersion.
func (e *Engine) ListVirtualColumnsDifferingInVersion(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table, mysqlVersion int) map[*catalog.Table][]string {
	return e.listGeneratedColumns(ctx, schema, tables, func(column *catalog.Column, value expression.Expression) bool {
		return !column.Generated.Stored && expression.HasOtherValueInVersion(value, mysqlVersion, !column.Type.Kind.IsText())
	})
}

func (e *Engine) listGeneratedColumns(ctx context.Context, schema *catalog.Catalog, tables []*catalog.Table,
	isSelected func(*catalog.Column, expression.Expression) bool,
) map[*catalog.Table][]string {
	b, names := e.newDefinitionBinder(ctx, schema), map[*catalog.Table][]string{}
	for _, table := range tables {
		for _, column := range table.Columns {
			if column.Generated == nil {
				continue
			}
			// FindUnsupportedDefinitions reports an expression that does not bind.
			_ = b.run(func() error {
				bound, err := binder.BindDefinition(b.ctx, &environment{session: b.session, ctx: b.ctx}, table, column.Generated.Expression, catalog.CollationDefault)
				if err == nil && isSelected(&column, bound.Value) {
					names[table] = append(names[table], column.Name)
				}
				return err
			})
		}
	}
	return names
}
