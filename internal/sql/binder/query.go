package binder

import (
	"strconv"

	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// relation is a bound query. The first columns of node are those that columns describes.
type relation struct {
	node    plan.Node
	columns []Column
	// block is nil unless the query is one SELECT.
	block *block
}

// queryUse tells what the result of a query is for.
type queryUse struct {
	// isResult is true for the query whose rows go to the client. isOutermost is also true for the source of INSERT.
	isResult, isOutermost bool
	// isOperand is true for an operand of a set operation, and isScalar for a scalar or row subquery.
	isOperand, isScalar bool
	// isPredicate is true for the subquery of EXISTS, IN, ANY and ALL, and isExistenceTest for the first of these.
	isPredicate, isExistenceTest bool
	// isEvaluatedOnce is block.isEvaluatedOnce.
	isEvaluatedOnce bool
	// isTable is true for the query of a view or derived table, and so is mayMerge unless that must be stored.
	isTable, mayMerge bool
	// extendBlock, if not nil, may add items to a query that is one block.
	extendBlock func(*scope)
}

// ignoresOrder reports whether MySQL drops the ORDER BY of a query with the given clauses.
func (u queryUse) ignoresOrder(clauses *ast.Clauses) bool {
	return (u.isPredicate || u.isOperand || u.isScalar) && clauses.Limit == nil
}

func (s scope) bindQuery(query ast.QueryExpression, use queryUse) (result relation) {
	defer s.height.leaveQuery(s.height.enterQuery())
	clauses := query.GetClauses()
	s = s.defineCommonTables(clauses.With, use)
	var sortedItems []*item
	switch query := query.(type) {
	case *ast.Select:
		result = s.bindSelect(query, use).build(s.binder)
	case *ast.SetOperation:
		result = s.bindSetOperation(query, use)
	case *ast.Values:
		result = s.bindValues(query, use)
	case *ast.Parenthesized:
		inner := s.bindQuery(query.Query, queryUse{isEvaluatedOnce: use.isEvaluatedOnce})
		result = relation{node: &plan.Derived{Input: inner.node}, columns: markStored(inner.columns)}
		if own := query.Query.GetClauses(); inner.block != nil && own.OrderBy == nil && own.Limit == nil {
			sortedItems = inner.block.items
		}
	}
	if result.block == nil {
		if keys := s.bindResultOrder(clauses.OrderBy, result, sortedItems); !use.ignoresOrder(clauses) {
			result.node = addSort(result.node, keys)
		}
	}
	result.node = s.addLimit(result.node, clauses.Limit)
	if use.isResult && clauses.Limit != nil {
		result.node.(*plan.Limit).CountsAllRows = containsNode(query, func(block *ast.Select) bool { return block.CountsAllRows })
	}
	return result
}

// markStored modifies and returns the columns of a query that MySQL does not merge.
func markStored(columns []Column) []Column {
	for i := range columns {
		columns[i].merge = notMerged
	}
	return columns
}

// addLimit returns input itself if limit is nil.
func (s *scope) addLimit(input plan.Node, limit *ast.Limit) plan.Node {
	if limit == nil {
		return input
	}
	return &plan.Limit{Input: input, Count: s.bindRowCount(limit.Count), Offset: s.bindRowCount(limit.Offset), IsBuffered: s.buffersResult || plan.UsesTemporaryTable(input)}
}

// bindRowCount returns nil if count is nil.
func (s *scope) bindRowCount(count ast.Expression) plan.Expression {
	switch count := count.(type) {
	case nil:
		return nil
	case *ast.ColumnName:
		variable := s.bindProgramVariable(count)
		if variable == nil {
			fail(sqlerror.RoutineUndeclaredVariable, "Undeclared variable: %s", count.Name)
		}
		// As in MySQL, NULL counts as 0, and a negative number as a large one.
		return s.newCall("|", s.newCall("ifnull", variable, newInteger(0)), newInteger(0))
	default:
		return s.bindScalar(count)
	}
}

func (s scope) bindValues(query *ast.Values, use queryUse) relation {
	rejectIf(len(query.OrderBy) > 0, "ORDER BY after VALUES, which MySQL ignores")
	s.block, s.clause, s.visible = &block{}, clauseSelect, namespace{}
	node, columns := &plan.Values{Rows: make([][]plan.Expression, len(query.Rows))}, make([]Column, len(query.Rows[0]))
	for rowIndex, row := range query.Rows {
		if len(row) == 0 {
			fail(sqlerror.TableValueConstructorMustHaveColumns, "Each row of a VALUES clause must have at least one column, unless when used as source in an INSERT statement.")
		}
		if len(row) != len(columns) {
			failValueCount(rowIndex + 1)
		}
		for i, e := range row {
			value := s.bindScalar(e)
			if node.Rows[rowIndex] = append(node.Rows[rowIndex], value); rowIndex == 0 {
				columns[i] = Column{Name: "column_" + strconv.Itoa(i), Type: value.Type(), IsNullable: true, hasOwnName: true}
			} else {
				columns[i].Type = s.mergeColumnTypes(columns[i].Type, value.Type())
			}
		}
	}
	// MySQL sends the values of an outermost VALUES in their own types.
	rejectIf(use.isResult && slices.ContainsFunc(node.Rows, func(row []plan.Expression) bool { return !slices.EqualFunc(row, columns, hasSameText) }),
		"a VALUES statement whose column has values of several types")
	node.Output = s.allocateColumns(columns)
	return relation{node: node, columns: columns}
}

// hasSameText reports whether the conversion of value to the type of target leaves its text unchanged.
func hasSameText(value plan.Expression, target Column) bool {
	a, b := value.Type(), target.Type
	return a.Kind == sqlvalue.KindNull || b.Class() == sqlvalue.ClassString || b.Class() == sqlvalue.ClassInteger || a.Kind == b.Kind && a.Scale == b.Scale
}

// allocateColumns returns a new column of the plan for each of columns.
func (b *binder) allocateColumns(columns []Column) []*plan.Column {
	allocated := make([]*plan.Column, len(columns))
	for i := range columns {
		allocated[i] = b.Allocator.NewColumn(columns[i].Name, columns[i].Type)
	}
	return allocated
}
