package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL deletes each row of the first table of a join before it reads the next, so a cascade can remove the partner of a later row.

// interleaveDeletion returns the input of change. If that is a DELETE whose target MySQL must read first, and whose join can
// see its cascades, the result repeats the join for each row of the target.
func interleaveDeletion(change *plan.Change) plan.Node {
	target := change.Targets[0].Scan
	if len(change.Targets) > 1 || change.Targets[0].Assignments != nil || isReadTwice(change.Input, target) ||
		!cascadesToOtherPartners(change.Input, target) || !isRepeatableJoin(change.Input) {
		return change.Input
	}
	var conditions []plan.Expression
	partners := removeFirstTable(change.Input, target, &conditions)
	if partners == nil || mayImplyIndexRange(plan.ListTreeExpressions(partners), target) {
		return change.Input
	}
	query := plan.NewSubquery(partners)
	query.IsVolatile = true
	return plan.AddFilter(target, append(conditions, &expression.Exists{Query: query}))
}

// listJoinedColumns returns the columns that conditions equate with another column.
func listJoinedColumns(conditions []plan.Expression) (joined expression.ColumnSet) {
	for _, condition := range conditions {
		comparison, left, right, _ := expression.MatchComparison(condition)
		leftColumn, _ := left.(*plan.Column)
		if rightColumn, _ := right.(*plan.Column); comparison == expression.Equal && leftColumn != nil && rightColumn != nil {
			joined = joined.Union(expression.NewColumnSet(leftColumn, rightColumn))
		}
	}
	return joined
}

// cascadesToOtherPartners reports whether input joins a child of target by other columns than the foreign key.
func cascadesToOtherPartners(input plan.Node, target *plan.Scan) (isFound bool) {
	joined := listJoinedColumns(plan.ListTreeExpressions(input))
	plan.VisitNodes(input, func(node plan.Node) {
		if child, isScan := node.(*plan.Scan); isScan && child != target {
			isFound = isFound || slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
				return hasAction(key) && key.ReferencedDatabase == target.Table.Database && key.ReferencedTable == target.Table.Name &&
					!joined.Contains(child.Output[key.Columns[0]].ID)
			})
		}
	})
	return isFound
}

func isReadTwice(input plan.Node, target *plan.Scan) (isFound bool) {
	plan.VisitAllNodes(input, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		isFound = isFound || isScan && scan != target && scan.Table == target.Table
	})
	return isFound
}

// isRepeatableJoin reports whether input has no derived table, subquery or volatile call, whose evaluation count a repetition would change.
func isRepeatableJoin(input plan.Node) bool {
	switch input.(type) {
	case *plan.Scan, *plan.Join, *plan.Filter:
		return !slices.ContainsFunc(plan.ListExpressions(input), func(e plan.Expression) bool { return expression.IsVolatile(e) || expression.HasSubquery(e) }) &&
			!slices.ContainsFunc(plan.ListInputs(input), func(node plan.Node) bool { return !isRepeatableJoin(node) })
	}
	return false
}

// mayImplyIndexRange reports whether conditions test an indexed column of target, and may have a constant that equalities propagate to it.
// Inside a subquery they would give target no range, so all of its rows would be locked.
func mayImplyIndexRange(conditions []plan.Expression, target *plan.Scan) bool {
	targetColumns := expression.NewColumnSet(target.Output...)
	propagated := targetColumns.Union(listJoinedColumns(conditions))
	return slices.ContainsFunc(conditions, func(condition plan.Expression) bool { return restrictsIndex(target, condition, targetColumns) }) &&
		slices.ContainsFunc(conditions, func(condition plan.Expression) bool {
			return expression.ListColumns(condition).Intersects(propagated) && slices.ContainsFunc(condition.Operands(), func(operand plan.Expression) bool {
				_, isColumn := operand.(*plan.Column)
				return !isColumn
			})
		})
}

// removeFirstTable returns node with the columns of target as outer columns, and moves the filters on target alone to conditions. It
// returns nil unless STRAIGHT_JOIN or LEFT JOIN makes target the first table.
func removeFirstTable(node plan.Node, target *plan.Scan, conditions *[]plan.Expression) plan.Node {
	var remaining []plan.Expression
	if filter, isFilter := node.(*plan.Filter); isFilter {
		for _, condition := range filter.Conditions {
			if expression.ListColumns(condition).IsSubsetOf(expression.NewColumnSet(target.Output...)) {
				*conditions = append(*conditions, condition)
			} else {
				remaining = append(remaining, condition)
			}
		}
		node = filter.Input
	}
	// Any other condition may turn an outer join into an inner one.
	keepsOuterJoins := !slices.ContainsFunc(remaining, func(e plan.Expression) bool {
		call, isCall := e.(*expression.Call)
		return !isCall || call.Name != "isnull"
	})
	first := &node
	for *first != target {
		join, isJoin := (*first).(*plan.Join)
		if !isJoin || !join.IsStraight && (join.Kind != plan.LeftJoin || !keepsOuterJoins) {
			return nil
		}
		copied := *join
		*first, first = &copied, &copied.Left
	}
	*first = plan.NewSingleRow()
	return plan.AddFilter(node, remaining)
}
