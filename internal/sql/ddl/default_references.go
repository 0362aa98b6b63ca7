package ddl

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
)

// A generated column or check with DEFAULT(column) changes its meaning with that default. MySQL then copies the table.

// listDefaultReferences returns the arguments of DEFAULT() in expression.
func listDefaultReferences(expression string) (columnNames []string) {
	for c := lexer.NewCursor(expression, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
		if c.Accept("default", "(") {
			columnNames = append(columnNames, c.Token.Unquote(lexer.Mode{}))
		}
	}
	return columnNames
}

// assignsDefault reports whether the statement defines the named column, or sets or drops its default.
func (b *tableBuilder) assignsDefault(columnName string) bool {
	return slices.ContainsFunc(b.change.Columns, func(column *syntax.Column) bool { return catalog.EqualNames(column.Name, columnName) }) ||
		slices.ContainsFunc(b.change.ColumnEdits, func(edit syntax.ColumnEdit) bool {
			return (edit.SetDefault != nil || edit.DropDefault) && catalog.EqualNames(edit.Name, columnName)
		})
}

// listReferencedDefaults returns the names of the columns whose default a generated column or check reads.
func listReferencedDefaults(table *catalog.Table) (columnNames []string) {
	for _, column := range table.Columns {
		if column.Generated != nil {
			columnNames = append(columnNames, listDefaultReferences(column.Generated.Expression)...)
		}
	}
	for _, check := range table.Checks {
		if check.Enforced {
			columnNames = append(columnNames, listDefaultReferences(check.Expression)...)
		}
	}
	return columnNames
}

// changesReferencedDefault reports whether the statement assigns such a default of an old column.
func (b *tableBuilder) changesReferencedDefault() bool {
	return slices.ContainsFunc(listReferencedDefaults(b.table), func(name string) bool { return b.old.FindColumn(name) >= 0 && b.assignsDefault(name) })
}

func (b *tableBuilder) validateReferencedDefaults() {
	for _, name := range listReferencedDefaults(b.table) {
		switch i, oldIndex := b.table.FindColumn(name), b.old.FindColumn(name); {
		case i < 0 || b.table.Columns[i].Default != nil || !b.session.isStrict() || b.isCreate():
		case b.assignsDefault(name):
			b.failForClient(sqlerror.NoDefaultForField, "Field '%s' doesn't have a default value", name)
		case oldIndex < 0 || b.old.Columns[oldIndex].Default != nil || !containsName(listReferencedDefaults(b.old), name):
			b.rejectIfReplayed("DEFAULT(%s) of a column without a default", name)
		}
	}
}
