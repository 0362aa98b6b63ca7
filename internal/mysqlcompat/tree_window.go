package mysqlcompat

import (
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/sqlengine/syntax"
	"github.com/transload/transload/internal/sqlerror"
)

func isWindowCall(e sqlparser.Expr) bool {
	call, isCall := e.(*sqlparser.FuncExpr)
	return isCall && call.Over != nil
}

func isAggregateCall(e sqlparser.Expr) bool {
	_, isConcatenation := e.(*sqlparser.GroupConcatExpr)
	call, isCall := e.(*sqlparser.FuncExpr)
	return isConcatenation || isCall && call.Over == nil && call.Qualifier.IsEmpty() && slices.Contains(aggregateNames, call.Name.Lowered())
}

// dependsOnGroup reports whether e itself may have another value for each group.
func dependsOnGroup(e sqlparser.Expr) bool {
	switch e.(type) {
	case *sqlparser.ColName, *sqlparser.Subquery, *sqlparser.ExistsExpr, *sqlparser.SubstrExpr:
		return true
	}
	return isAggregateCall(e)
}

// windowSplitter moves the grouping and HAVING of a block with window functions into a derived table. The binder supports only
// one of the two in a block, and would apply HAVING after the windows.
type windowSplitter struct {
	grouped *sqlparser.Select
	table   *sqlparser.AliasedTableExpr
	columns sqlparser.Columns
}

// splitWindowBlock requires a block whose expressions are not yet replaced.
func (p *TreePreparer) splitWindowBlock(query *sqlparser.Select) {
	if !containsExpression(isWindowCall, query.SelectExprs, query.OrderBy) ||
		len(query.GroupBy) == 0 && query.Having == nil && !containsExpression(isAggregateCall, query.SelectExprs, query.OrderBy, query.Window) {
		return
	}
	isNestedWindow := func(e sqlparser.Expr) bool { return isAggregateCall(e) && containsExpression(isWindowCall, e) }
	if containsExpression(isNestedWindow, query.SelectExprs, query.OrderBy, query.Window) {
		return // countCalls reports the error.
	}
	p.derivedTableCount++
	s := windowSplitter{
		grouped: &sqlparser.Select{From: query.From, Where: query.Where, GroupBy: query.GroupBy, Having: query.Having, Lock: query.Lock},
		table:   &sqlparser.AliasedTableExpr{As: sqlparser.NewTableIdent("!grouped" + strconv.Itoa(p.derivedTableCount))},
	}
	// The derived table starts with the select list, whose positions and aliases GROUP BY and HAVING refer to.
	var items []*sqlparser.AliasedExpr
	for _, selected := range query.SelectExprs {
		item, isExpression := selected.(*sqlparser.AliasedExpr)
		if p.refuseIf(!isExpression, "* beside a window function in a grouped query"); !isExpression {
			return
		}
		inner := *item
		if items = append(items, item); containsExpression(isWindowCall, item.Expr) {
			p.rejectWindowReferences(query, item, len(items))
			s.addColumn(&sqlparser.AliasedExpr{Expr: &sqlparser.NullVal{}})
			continue
		}
		if column, isColumn := item.Expr.(*sqlparser.ColName); isColumn && item.As.IsEmpty() {
			item.As = column.Name
		} else if item.As.IsEmpty() {
			item.As = sqlparser.NewColIdent(syntax.RemoveMarkers(item.InputExpression))
		}
		item.Expr = s.addColumn(&inner)
	}
	for _, item := range items {
		if containsExpression(isWindowCall, item.Expr) {
			replaceExpressions(reflect.ValueOf(item), s.extract)
		}
	}
	replaceExpressions(reflect.ValueOf(query.Window), s.extract)
	for _, key := range query.OrderBy {
		if !isItemName(items, key.Expr) {
			replaceExpressions(reflect.ValueOf(key), s.extract)
		}
	}
	s.table.Expr = &sqlparser.Subquery{Select: s.grouped, Columns: s.columns}
	query.From, query.Where, query.GroupBy, query.Having, query.Lock = sqlparser.TableExprs{s.table}, nil, nil, nil, nil
}

func isItemName(items []*sqlparser.AliasedExpr, e sqlparser.Expr) bool {
	column, isColumn := e.(*sqlparser.ColName)
	return isColumn && column.Qualifier.IsEmpty() && slices.ContainsFunc(items, func(item *sqlparser.AliasedExpr) bool { return item.As.Equal(column.Name) })
}

// rejectWindowReferences fails if GROUP BY or HAVING refers to item, which has a window function.
func (p *TreePreparer) rejectWindowReferences(query *sqlparser.Select, item *sqlparser.AliasedExpr, position int) {
	isPosition := func(key sqlparser.Expr) bool {
		literal, isLiteral := key.(*sqlparser.SQLVal)
		return isLiteral && string(literal.Val) == strconv.Itoa(position)
	}
	isAlias := func(e sqlparser.Expr) bool { return isItemName([]*sqlparser.AliasedExpr{item}, e) }
	switch {
	case p.err != nil:
	case slices.ContainsFunc(query.GroupBy, isPosition):
		p.err = sqlerror.New(1056, "Can't group on '%s'", item.As.String())
	case containsExpression(isAlias, query.Having):
		p.err = sqlerror.New(3594, "You cannot use the alias '%s' of an expression containing a window function in this context.", item.As.String())
	}
}

// addColumn adds item to the derived table, and returns a reference to it.
func (s *windowSplitter) addColumn(item *sqlparser.AliasedExpr) sqlparser.Expr {
	name := sqlparser.NewColIdent("!" + strconv.Itoa(len(s.columns)))
	s.grouped.SelectExprs, s.columns = append(s.grouped.SelectExprs, item), append(s.columns, name)
	return &sqlparser.ColName{Name: name, Qualifier: sqlparser.TableName{Name: s.table.As}}
}

// extract moves e into the derived table if it is a value of a group without a window function.
func (s *windowSplitter) extract(e sqlparser.Expr) (_ sqlparser.Expr, isDone bool) {
	switch e := e.(type) {
	case *sqlparser.IntervalExpr, sqlparser.ValTuple:
		return nil, false
	case *sqlparser.FuncExpr:
		if strings.HasPrefix(e.Name.String(), "!") {
			return nil, false
		}
	}
	if containsExpression(isWindowCall, e) {
		return nil, false
	}
	if !containsExpression(dependsOnGroup, e) {
		return e, true
	}
	return s.addColumn(&sqlparser.AliasedExpr{Expr: e, As: sqlparser.NewColIdent("!item" + strconv.Itoa(len(s.columns)))}), true
}
