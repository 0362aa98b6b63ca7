package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

func isExtreme(call *expression.Aggregate) bool { return call.Name == "min" || call.Name == "max" }

// buildGroup reads only a sample of the rows if that gives the same groups. Otherwise it asks for rows in the order of the
// keys, so that the groups need no hash table and are themselves in order.
func (b *Builder) buildGroup(group *plan.Group, above request) (_ executor.Operator, isOrdered bool) {
	input, operator := &plan.Project{Input: group.Input, Items: group.Keys}, b.newGroupOperator(group, above.required)
	if group.RollupLevel != nil {
		operator.Saved = operator.Saved.Union(expression.NewColumnSet(input.Columns()...))
		operator.Input = b.buildAll(&plan.Sort{Input: input, Keys: operator.Keys}, operator.Read)
		return &executor.Rollup{Group: *operator, Level: group.RollupLevel.ID}, false
	}
	keys, below := listIDs(input.Columns()), request{required: operator.Read, groupKeys: expression.NewColumnSet(input.Columns()...)}
	for _, aggregation := range operator.Aggregates {
		below.groupKeys = below.groupKeys.Difference(expression.ListColumns(aggregation.Function.ListOperands()...))
	}
	ordersByKeys := above.order != nil && isTrueForAll(above.order, func(column orderColumn) bool { return slices.Contains(keys, column.id) })
	if ordersByKeys {
		below.order, below.isSpeculative = slices.Clone(above.order), above.isSpeculative
	}
	if len(keys) > 0 && (ordersByKeys || above.order == nil) {
		below.limit = above.limit / conditionSelectivity
	}
	for _, key := range keys {
		if !slices.ContainsFunc(below.order, func(column orderColumn) bool { return column.id == key }) {
			below.order = append(below.order, orderColumn{id: key})
		}
	}
	isSpeculative := false
	if below.sampling = findSampling(keys, operator.Aggregates); below.sampling != nil && len(keys) == 0 && isRestartable(group) {
		below.isSpeculative = &isSpeculative
	}
	if operator.Input, operator.IsAdjacent = b.build(input, below); isSpeculative {
		fallback := plan.Modify(operator, func(g *executor.Group) { g.Input = b.buildAll(input, g.Read) })
		return newSpeculation(group, request{required: above.required}, operator, fallback, b.estimate(group.Input).cost*speculationShare), false
	}
	if !planRowHash(operator) {
		b.precomputeArguments(operator)
	}
	if stored := listOwnScaleColumns(group.Columns()); stored != nil && b.isGroupedInTemporaryTable(group) {
		return b.addStore(operator, stored, above.required), operator.IsAdjacent && ordersByKeys
	}
	return operator, operator.IsAdjacent && ordersByKeys
}

// newGroupOperator returns the operator of group without its input, and without the aggregates that nothing reads.
func (b *Builder) newGroupOperator(group *plan.Group, required expression.ColumnSet) *executor.Group {
	input := &plan.Project{Input: group.Input, Items: group.Keys}
	operator := &executor.Group{Keys: executor.NewKeys(input.Columns()), Saved: listSaved(input, required), MySQLSorts: group.IsSortedInMySQL()}
	read := expression.ToExpressions(input.Columns())
	rounds := slices.ContainsFunc(group.Aggregates, accumulatesQuotients) && b.isGroupedInTemporaryTable(group)
	for _, aggregation := range group.Aggregates {
		if operands := aggregation.Function.ListOperands(); required.Contains(aggregation.Column.ID) || slices.ContainsFunc(operands, expression.IsVolatile) {
			read, aggregation.Function = append(read, operands...), mapAggregateOperands(aggregation.Function, b.compile)
			operator.Aggregates = append(operator.Aggregates, executor.Aggregation{Aggregation: aggregation, RoundsArgument: rounds && accumulatesQuotients(aggregation)})
		}
	}
	operator.Read = operator.Saved.Union(expression.ListColumns(read...))
	return operator
}

// findSampling returns nil unless each aggregate is MIN, MAX or COUNT(DISTINCT) of a column.
func findSampling(keys []expression.ColumnID, aggregates []executor.Aggregation) *sampling {
	found := &sampling{groupColumns: slices.Clone(keys)}
	for _, aggregation := range aggregates {
		call := aggregation.Function
		switch column, isColumn := call.Arguments[0].(*plan.Column); {
		case isColumn && call.Name == "count" && call.IsDistinct && len(call.Arguments) == 1:
			found.groupColumns = append(found.groupColumns, column.ID)
		case isColumn && isExtreme(call) && !column.ValueType.Kind.HasLabels(): // They compare an ENUM or SET by its text, not in index order.
			found.extremes = append(found.extremes, orderColumn{id: column.ID, isDescending: call.Name == "max"})
		default:
			return nil
		}
	}
	if len(found.groupColumns)+len(found.extremes) == 0 {
		return nil
	}
	return found
}

func (b *Builder) buildDistinct(distinct *plan.Distinct, above request) (executor.Operator, bool) {
	below := above.forInput(1, plan.ListExpressions(distinct)...)
	below.sampling = &sampling{groupColumns: listIDs(distinct.Keys)}
	input, isOrdered := b.build(distinct.Input, below)
	stored, _ := partition(distinct.Keys, func(key *plan.Column) bool { return key.ValueType.IsTimestampColumn() })
	if decimals := listOwnScaleColumns(distinct.Keys); decimals != nil && !b.isRemovedByMySQL(distinct) {
		stored = append(stored, decimals...)
	}
	operator := &executor.Distinct{Input: input, Keys: executor.NewKeys(distinct.Keys), Saved: listSaved(distinct, above.required)}
	return b.addStore(operator, stored, above.required), isOrdered
}

func (b *Builder) buildWindow(window *plan.Window, required expression.ColumnSet) executor.Operator {
	calls, _ := partition(window.Calls, func(call plan.WindowCall) bool { return required.Contains(call.Column.ID) })
	// The rows come in the order of the last window even if nothing reads its value. Drizzle ORM sorts its relations so.
	switch last := window.Calls[len(window.Calls)-1]; {
	case calls == nil && len(last.OrderBy) > 0:
		return b.buildAll(&plan.Sort{Input: window.Input, Keys: slices.Concat(executor.NewKeys(last.PartitionBy), last.OrderBy)}, required)
	case calls == nil:
		return b.buildAll(window.Input, required)
	case len(last.OrderBy) > 0 && !required.Contains(last.Column.ID):
		calls = append(calls, last)
	}
	input := window.Input
	operator := &executor.Window{Calls: calls, Saved: listSaved(input, required.Union(expression.ListColumns(plan.ListExpressions(&plan.Window{Calls: calls})...)))}
	if keys := executor.NewKeys(calls[0].PartitionBy); sharePartitionColumns(calls) {
		input, operator.AdjacentKeys = &plan.Sort{Input: input, Keys: keys}, keys
	}
	operator.Input = b.buildAll(input, operator.Saved)
	for i := range calls {
		calls[i] = mapWindowOperands(calls[i], b.compile)
	}
	return operator
}

// sharePartitionColumns reports whether all calls have one PARTITION BY of columns whose equal values are adjacent after a sort.
func sharePartitionColumns(calls []plan.WindowCall) bool {
	first := listOrderColumns(executor.NewKeys(calls[0].PartitionBy))
	return first != nil && !slices.ContainsFunc(calls[0].PartitionBy, func(key plan.Expression) bool { return key.Type().IsTimestampColumn() }) &&
		isTrueForAll(calls, func(call plan.WindowCall) bool {
			return slices.Equal(first, listOrderColumns(executor.NewKeys(call.PartitionBy)))
		})
}
