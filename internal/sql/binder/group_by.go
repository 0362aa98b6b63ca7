package binder

import (
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (s scope) bindGroupBy(keys []ast.Expression, use queryUse) {
	s.clause = clauseGroup
	b := s.block
	for _, key := range keys {
		selected := s.findKeyItem(key)
		if selected == nil {
			selected = &item{name: "???"}
			selected.value, selected.column = s.bindOperand(key)
			// A column counts as unselected if another item has its name as an alias.
			b.hasUnselectedKey = b.hasUnselectedKey || selected.column != nil || !b.isSelected(selected.value) && !expression.IsKnownBeforeExecution(selected.value)
		}
		if selected.reads(b.aggregateColumns) || selected.reads(b.windowColumns) {
			fail(sqlerror.WrongGroupField, "Can't group on '%s'", selected.name)
		}
		selected.value = s.defineGroupInput(selected.value, selected, true)
		if selected.column != nil {
			b.groupedColumns = append(b.groupedColumns, selected.column)
		}
		rejectIf(b.hasRollup && (expression.IsConstant(selected.value) || findExpression(plan.ListValues(b.keys), selected.value) >= 0),
			"ROLLUP of a repeated key or a constant")
		b.keys = append(b.keys, s.defineGroupKey(selected, use))
	}
}

func (s *scope) defineGroupKey(selected *item, use queryUse) plan.Definition {
	if isCallOf(selected.value, "truncated temporal") && !expression.ReturnsOperand(selected.value.Operands()[0]) { // MySQL rounds such a key.
		s.requireExactValue(selected.value, selected.value.Type().Scale)
	}
	if selected.computed != nil && selected.stage != asGroupKey && expression.IsVolatile(selected.value) {
		return plan.Definition{Column: s.computeEarly(selected, beforeGrouping), Value: selected.computed}
	}
	if grouped, isColumn := selected.value.(*plan.Column); isColumn && !s.block.showsOuterColumn(selected) {
		return plan.Definition{Column: grouped, Value: grouped}
	}
	// The grouping of a predicate may be dropped, so its select list does not read the keys.
	if selected.computed == nil && !use.isPredicate && !expression.IsMovable(selected.value) {
		return plan.Definition{Column: s.computeEarly(selected, asGroupKey), Value: selected.value}
	}
	return plan.Definition{Column: s.Allocator.NewColumn("", selected.value.Type()), Value: selected.value}
}

// sortByGroupKeys adds the implicit order of MySQL 5.7. ROLLUP has that order anyway, and MySQL 5.7 has no windows.
func (b *block) sortByGroupKeys() {
	if b.hasRollup || len(b.windowCalls) > 0 {
		return
	}
	for _, key := range b.keys {
		b.order = append(b.order, expression.SortKey{Value: key.Column})
	}
}

func (b *block) addGrouping(statement *binder, input plan.Node) plan.Node {
	if !b.hasGroupBy {
		b.skipSubqueriesWithoutRows(statement)
	}
	group := &plan.Group{MayHaveUngroupedColumns: !statement.ctx.Mode.OnlyFullGroupBy, Input: input, Keys: b.keys, Aggregates: b.aggregates, IsBigResult: b.isBigResult}
	if !b.hasRollup {
		return group
	}
	group.RollupLevel = statement.Allocator.NewColumn("rollup level", sqlvalue.TypeSigned)
	keyValues := plan.ListValues(b.keys)
	// Only the column of a key is NULL in a super-aggregate row, and not the columns from which the key is computed.
	b.replaceGroupedValues(func(e plan.Expression) plan.Expression {
		if index := findExpression(keyValues, e); index >= 0 {
			return b.keys[index].Column
		}
		return nil
	})
	definitions := make([]plan.Definition, len(b.groupingCalls))
	for i, call := range b.groupingCalls {
		keyIndexes := make([]int, len(call.arguments))
		for j, argument := range call.arguments {
			if keyIndexes[j] = findExpression(keyValues, argument); keyIndexes[j] < 0 {
				fail(sqlerror.FieldInGroupingNotGroupBy, "Argument #%d of GROUPING function is not in GROUP BY", j+1)
			}
		}
		definitions[i] = plan.Definition{Column: call.column, Value: expression.NewGrouping(group.RollupLevel, keyIndexes)}
	}
	return plan.AddColumns(group, definitions)
}

// skipSubqueriesWithoutRows makes each item that is a correlated subquery NULL if b aggregates no rows, as MySQL does.
func (b *block) skipSubqueriesWithoutRows(statement *binder) {
	for _, selected := range b.items {
		if subquery, isSubquery := selected.value.(*expression.Subquery); isSubquery && subquery.HasTables && !subquery.IsInvariant() {
			rowCount := b.addAggregate(statement, must(expression.NewAggregate(statement.ctx, "count", []plan.Expression{newInteger(1)}, false, nil)))
			selected.value = plan.NewSubquery(plan.AddFilter(subquery.Plan, []plan.Expression{rowCount}))
		}
	}
}

// replaceGroupedValues applies expression.Replace to each expression that b evaluates after its grouping.
func (b *block) replaceGroupedValues(replace func(plan.Expression) plan.Expression) {
	b.visitGroupedValues(func(_ string, _ int, e *plan.Expression) { *e = expression.Replace(*e, replace) })
}

// visitGroupedValues calls visit with each expression that b evaluates after its grouping, and with its clause and index in that.
func (b *block) visitGroupedValues(visit func(clauseName string, index int, e *plan.Expression)) {
	for i, selected := range b.items {
		visit(selectListName, i, &selected.value)
	}
	for i := range b.order {
		visit("ORDER BY clause", i, &b.order[i].Value)
	}
	for i := range b.having {
		visit(havingName, 0, &b.having[i])
	}
	const windowName = "PARTITION BY or ORDER BY clause of a window"
	for callIndex, call := range b.windowCalls {
		for i := range call.Function.Arguments {
			visit("the window functions", callIndex, &call.Function.Arguments[i])
		}
		for i := range call.PartitionBy {
			visit(windowName, i, &call.PartitionBy[i])
		}
		for i := range call.OrderBy {
			visit(windowName, i, &call.OrderBy[i].Value)
		}
	}
}
