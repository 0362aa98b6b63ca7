package mysqlcompat

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// viewParser is the parser of go-mysql-server's binder, which parses nothing but the definitions of views.
type viewParser struct {
	sql.Parser
	isBuiltInFunction func(name string) bool
}

// NewViewParser returns a parser that prepares the query of CREATE VIEW as TreePreparer does for any other query. The
// qualifier of the view's name gives the default database of the query. isBuiltInFunction is TreePreparer.IsBuiltInFunction.
func NewViewParser(isBuiltInFunction func(name string) bool) sql.Parser {
	return viewParser{sql.NewMysqlParser(), isBuiltInFunction}
}

func (p viewParser) ParseWithOptions(ctx context.Context, text string, delimiter rune, isMulti bool,
	options sqlparser.ParserOptions) (sqlparser.Statement, string, string, error) {
	tree, parsed, remainder, err := p.Parser.ParseWithOptions(ctx, text, delimiter, isMulti, options)
	if definition, ok := tree.(*sqlparser.DDL); ok && err == nil && definition.ViewSpec != nil {
		view := definition.ViewSpec
		preparer := TreePreparer{IsBuiltInFunction: p.isBuiltInFunction}
		err = preparer.Prepare(view.ViewExpr)
		for _, table := range preparer.unqualifiedTables {
			if name := table.Expr.(sqlparser.TableName); !slices.Contains(preparer.commonTableNames, name.Name.String()) {
				table.Expr = sqlparser.TableName{DbQualifier: view.ViewName.DbQualifier, Name: name.Name}
			}
		}
		if view.ViewName.DbQualifier = sqlparser.NewTableIdent(""); view.Columns == nil {
			view.Columns = listColumnNames(view.ViewExpr)
		}
	}
	return tree, parsed, remainder, err
}

// listColumnNames returns the names of a query's columns, whose letter case the binder loses, or nil if the query has a *.
func listColumnNames(query sqlparser.SelectStatement) (names sqlparser.Columns) {
	switch query := query.(type) {
	case *sqlparser.SetOp:
		return listColumnNames(query.Left)
	case *sqlparser.ParenSelect:
		return listColumnNames(query.Select)
	case *sqlparser.Select:
		for _, item := range query.SelectExprs {
			column, ok := item.(*sqlparser.AliasedExpr)
			if !ok {
				return nil
			}
			name := column.As
			if reference, ok := column.Expr.(*sqlparser.ColName); ok && name.IsEmpty() {
				name = reference.Name
			} else if name.IsEmpty() {
				name = sqlparser.NewColIdent(column.InputExpression)
			}
			names = append(names, name)
		}
	}
	return names
}
