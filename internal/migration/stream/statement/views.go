package statement

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// MySQL resolves the names of a view once, and the cluster at each use. The two agree as long as no table of the view gains a column
// that the view's text could mean. Before DDL adds one, the view is invalidated, so that its copy has the source's resolved text.

// ListUnqualifiedNames returns the identifiers and keywords of sql that are neither part of a qualified name nor follow AS, in lower case.
func ListUnqualifiedNames(sql string, mode lexer.Mode) (names []string) {
	for cursor := lexer.NewCursor(sql, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		if cursor.Token.IsName() && !cursor.Previous.Is(".") && !cursor.Previous.Is("AS") && !cursor.Peek().Is(".") {
			names = append(names, strings.ToLower(cursor.Token.Unquote(mode)))
		}
	}
	return names
}

// ContainsAny reports whether names and searched share an element.
func ContainsAny(names, searched []string) bool {
	return slices.ContainsFunc(searched, func(name string) bool { return slices.Contains(names, name) })
}

// listColumnNames returns, in lower case, the columns of a table, or a superset of those of a view.
func listColumnNames(table *catalog.Table, view *catalog.Object) (names []string) {
	if table != nil {
		for _, column := range table.Columns {
			names = append(names, strings.ToLower(column.Name))
		}
	} else if view != nil {
		mode := lexer.ParseMode(view.SQLMode)
		for cursor := lexer.NewCursor(view.SQL, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
			if cursor.Token.IsName() {
				names = append(names, strings.ToLower(cursor.Token.Unquote(mode)))
			}
		}
	}
	return names
}

// FindReboundViews returns the views of schema in which change may give a name another meaning.
func FindReboundViews(schema *catalog.Catalog, change *catalog.Change) (views []ddl.Name) {
	addedColumns := map[ddl.Name][]string{}
	addColumns := func(name ddl.Name, columns []string) {
		previous := listColumnNames(schema.Table(name.Database, name.Name), schema.Object(catalog.ObjectView, name.Database, name.Name))
		if added := slices.DeleteFunc(columns, func(column string) bool { return slices.Contains(previous, column) }); len(added) > 0 {
			addedColumns[name] = append(added, "natural", "table")
		}
	}
	for _, table := range change.PutTables {
		addColumns(ddl.GetTableName(table), listColumnNames(table, nil))
	}
	for _, object := range change.PutObjects {
		if object.Kind == catalog.ObjectView {
			addColumns(ddl.Name{Database: object.Database, Name: object.Name}, listColumnNames(nil, object))
		}
	}
	if len(addedColumns) == 0 {
		return nil
	}
	return selectViews(schema, func(view *catalog.Object, used ddl.Name) bool {
		return addedColumns[used] != nil && ContainsAny(ListUnqualifiedNames(view.Body, lexer.ParseMode(view.SQLMode)), addedColumns[used])
	})
}

// ListDependentViews returns the views that may use one of tables directly.
func ListDependentViews(schema *catalog.Catalog, tables []*catalog.Table) []ddl.Name {
	return selectViews(schema, func(_ *catalog.Object, used ddl.Name) bool {
		return slices.Contains(tables, schema.Table(used.Database, used.Name))
	})
}

func selectViews(schema *catalog.Catalog, isSelected func(view *catalog.Object, used ddl.Name) bool) (views []ddl.Name) {
	for _, view := range schema.AllObjects() {
		if view.Kind == catalog.ObjectView && slices.ContainsFunc(ListNames(view, schema.NameCase), func(used ddl.Name) bool { return isSelected(view, used) }) {
			views = append(views, ddl.Name{Database: view.Database, Name: view.Name})
		}
	}
	return views
}
