package binder

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// groupingCall is a call of GROUPING. Its arguments are matched with the keys once GROUP BY is bound.
type groupingCall struct {
	column    *plan.Column
	arguments []plan.Expression
}

func failInvalidAggregate() { fail(sqlerror.InvalidGroupFunctionUse, "Invalid use of group function") }

// hasAggregateOrWindow ignores subqueries.
func hasAggregateOrWindow(e ast.Expression) (isFound bool) {
	ast.Walk(e, func(node ast.Node) bool {
		call, isCall := node.(*ast.Call)
		isFound = isFound || isCall && (call.Over != nil || call.Database == "" && builtin.IsAggregate(call.Name))
		_, isQuery := node.(ast.QueryExpression)
		return !isQuery
	})
	return isFound
}

// bindAggregateFunction binds the arguments of an aggregate or window function.
func (s *scope) bindAggregateFunction(call *ast.Call) *expression.Aggregate {
	failOnError(s.ctx.Err()) // The search for equal calls takes quadratic time.
	arguments := s.bindExpressions(call.Arguments)
	for i := 0; i < len(arguments) && call.Over == nil; i++ {
		rejectIf(call.Distinct && expression.AssignsVariables(arguments[i]), unorderedAssignment)
		arguments[i] = s.defineGroupInput(arguments[i], s.item, false)
	}
	var order []expression.SortKey
	for _, key := range call.OrderBy {
		bound := expression.SortKey{IsDescending: key.Descending}
		if index, isPosition := getPosition(key.Key, len(arguments), clauseOrder); isPosition {
			bound.Value = arguments[index]
		} else {
			bound.Value = s.bindSortValue(key.Key)
			rejectIf(expression.AssignsVariables(bound.Value), unorderedAssignment)
			if subquery, isSubquery := bound.Value.(*expression.Subquery); isSubquery && subquery.IsInvariant() { // MySQL does not evaluate it.
				bound.Value = newInteger(1)
			}
		}
		order = append(order, bound)
	}
	if call.Separator != nil {
		separator := must(parseLiteral(s.ctx, call.Separator, s.getTextCollation()))
		arguments = slices.Insert(arguments, 0, plan.Expression(expression.NewConstant(separator.Type, separator.Datum, formatLiteral(call.Separator))))
	} else if call.Name == "count" && len(arguments) == 0 {
		arguments = append(arguments, newInteger(1))
	}
	return must(expression.NewAggregate(s.ctx, call.Name, arguments, call.Distinct, order))
}

// bindAggregate adds the aggregate to the block that computes it, and returns the column of its result.
func (s *scope) bindAggregate(call *ast.Call) plan.Expression {
	inner, readCount := *s, s.columnReadCount
	inner.isInAggregate = true
	function := inner.bindAggregateFunction(call)
	owner := s.findAggregatingBlock(expression.ListColumns(function.ListOperands()...), s.columnReadCount > readCount)
	isDropped := s.clause == clauseOrder && !owner.hasGroupBy // A single row is not sorted.
	if isDropped || !hasVolatileOperand(function) {
		return owner.addAggregate(s.binder, function)
	}
	// Each occurrence has its own side effects. MySQL updates the aggregates that are whole select items last.
	if slices.ContainsFunc(owner.items, func(selected *item) bool { return selected.syntax == call }) {
		return owner.insertAggregate(s.binder, function, len(owner.aggregates))
	}
	return owner.insertAggregate(s.binder, function, 0)
}

func hasVolatileOperand(function *expression.Aggregate) bool {
	return slices.ContainsFunc(function.ListOperands(), expression.IsVolatile)
}

// addAggregate returns the column with the result of function, which may be that of an equal aggregate.
func (b *block) addAggregate(statement *binder, function *expression.Aggregate) *plan.Column {
	for _, earlier := range b.aggregates {
		if isSameAggregate(earlier.Function, function) {
			return earlier.Column
		}
	}
	return b.insertAggregate(statement, function, len(b.aggregates))
}

func (b *block) insertAggregate(statement *binder, function *expression.Aggregate, index int) *plan.Column {
	result := statement.Allocator.NewColumn(function.String(), function.Type)
	b.aggregates = slices.Insert(b.aggregates, index, plan.Aggregation{Column: result, Function: function})
	b.aggregateColumns = append(b.aggregateColumns, result.ID)
	return result
}

func (s *scope) acceptsAggregate() bool {
	return s.block.isQuery && s.clause != clauseOn && s.clause != clauseWhere && s.clause != clauseFrom
}

// findAggregatingBlock returns the block that computes an aggregate at s whose arguments read columns. As in MySQL, that is the
// outermost block that accepts an aggregate, among those up to the innermost one that has one of columns. namesColumn is false
// if the arguments read columns only through aliases, which do not count.
func (s *scope) findAggregatingBlock(columns expression.ColumnSet, namesColumn bool) *block {
	var owner *scope
	level := s
	for ; level != nil; level = level.outer {
		if level.acceptsAggregate() && (level == s || level.clause != clauseGroup) {
			owner = level
		}
		if slices.ContainsFunc(level.visible.tables, func(t *table) bool { return columns.Intersects(expression.NewColumnSet(t.node.Columns()...)) }) {
			break
		}
	}
	if (level == nil || !namesColumn) && s.acceptsAggregate() {
		owner = s
	} else if owner == nil || owner == s && level != s && s.ctx.Mode.ANSI {
		failInvalidAggregate()
	}
	for level = s; level != owner.outer; level = level.outer {
		if columns.Intersects(level.block.aggregateColumns) {
			failInvalidAggregate()
		}
	}
	return owner.block
}

func (s *scope) bindGrouping(call *ast.Call) plan.Expression {
	const maxArgumentCount = 64
	arguments := s.bindExpressions(call.Arguments)
	if len(arguments) > maxArgumentCount {
		fail(sqlerror.TooManyFunctionArguments, "Too many arguments for function %s: %d; max allowed is %d.", call.Name, len(arguments), maxArgumentCount)
	}
	if !s.acceptsAggregate() || s.isInAggregate || !s.block.hasRollup {
		failInvalidAggregate()
	}
	for _, earlier := range s.block.groupingCalls {
		if slices.EqualFunc(earlier.arguments, arguments, isSameExpression) {
			return earlier.column
		}
	}
	result := s.Allocator.NewColumn("grouping("+expression.FormatList(arguments)+")", sqlvalue.TypeSigned)
	s.block.groupingCalls = append(s.block.groupingCalls, groupingCall{result, arguments})
	s.block.aggregateColumns = append(s.block.aggregateColumns, result.ID)
	return result
}
