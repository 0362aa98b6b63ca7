package mysqlcompat

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/sqlerror"
)

// This file corrects or refuses the column references of INSERT that go-mysql-server's binder cannot resolve.

// InsertedRowTable is the table of the field that stands for VALUES(column) after INSERT ... SELECT. No identifier contains it.
const InsertedRowTable = "\x00inserted"

// walkInsert is walk for the children of insert.
func (p *TreePreparer) walkInsert(insert *sqlparser.Insert) {
	assignments := insert.OnDup
	insert.OnDup = nil
	p.walk(reflect.ValueOf(insert).Elem())
	insert.OnDup = assignments
	if query, ok := insert.Rows.(sqlparser.SelectStatement); ok {
		p.insertDestination = sqlparser.TableName{Name: insert.Table.Name}
		block, isBlock := query.(*sqlparser.Select)
		if isBlock {
			visitTableExpressions(block.From, func(table *sqlparser.AliasedTableExpr) {
				p.selectsFromDestination = p.selectsFromDestination || getExposedName(table) == insert.Table.Name.String()
			})
		}
		if !isBlock || len(block.GroupBy) > 0 {
			p.qualifyDestinationColumns(assignments)
		}
	}
	p.walk(reflect.ValueOf(assignments))
}

// qualifyDestinationColumns qualifies each bare column name. After a grouped query or a set operation, MySQL resolves names only in
// the destination.
func (p *TreePreparer) qualifyDestinationColumns(assignments sqlparser.OnDup) {
	visitBlockColumns(reflect.ValueOf(assignments), false, func(column *sqlparser.ColName, _ reflect.Value, _ bool) {
		isVariable := strings.HasPrefix(column.Name.String(), "@") || p.replaceColumn(column) != sqlparser.Expr(column)
		if column.Qualifier.IsEmpty() && !isVariable {
			column.Qualifier = p.insertDestination
		}
	})
}

// replaceInsertedValue returns a field of InsertedRowTable with the name and type of the destination's column.
func (p *TreePreparer) replaceInsertedValue(call *sqlparser.ValuesFuncExpr) sqlparser.Expr {
	p.refuseIf(p.selectsFromDestination, "VALUES() after a SELECT from a table with the name of the destination; give it an alias")
	children := sqlparser.Exprs{&sqlparser.ColName{Qualifier: p.insertDestination, Name: call.Name.Name}}
	return sqlparser.InjectedExpr{Children: children, Expression: &injection{"values", children,
		func(_ *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			field, ok := operands[0].(*expression.GetField)
			if !ok {
				return nil, sqlerror.NewUnsupported("VALUES(%s), which is not a column", call.Name.Name.String())
			}
			return field.WithTable(InsertedRowTable), nil
		}}}
}

// refuseInsertedColumnReferences refuses a value that reads a column of the new row, which the binder would report as unknown.
func (p *TreePreparer) refuseInsertedColumnReferences(insert *sqlparser.Insert) {
	rows, ok := insert.Rows.(*sqlparser.AliasedValues)
	if !ok {
		return
	}
	visitBlockColumns(reflect.ValueOf(rows.Values), false, func(column *sqlparser.ColName, _ reflect.Value, _ bool) {
		p.refuseIf(slices.ContainsFunc(insert.Columns, column.Name.Equal), "a value in INSERT that refers to an inserted column")
	})
}
