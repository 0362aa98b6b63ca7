package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL deletes each row of the first table of a join before it reads the next, so a cascade can remove the partner of a later row,
// and a stored function sees the earlier deletions.

// interleaveDeletion returns the input of change. If that is a DELETE whose target MySQL must read first, and whose join can
// see its earlier rows, the result repeats the join for each row of the target.
func interleaveDeletion(change *plan.Change) plan.Node {
	target := change.Targets[0].Scan
	if len(change.Targets) > 1 || change.Targets[0].Assignments != nil || isReadTwice(change.Input, target) ||
		!cascadesToOtherPartners(change.Input, target) && !callsOnlyUncachedFunctions(change.Input) {
		return change.Input
	}
	var conditions []plan.Expression
	partners := removeFirstTable(change.Input, target, &conditions)
	if partners == nil {
		return change.Input
	}
	query := plan.NewSubquery(partners)
	query.IsVolatile = true
	return plan.AddFilter(target, append(conditions, &expression.Exists{Query: query}))
}

// cascadesToOtherPartners reports whether input joins a child of target by other columns than the foreign key.
func cascadesToOtherPartners(input plan.Node, target *plan.Scan) (isFound bool) {
	var joined expression.ColumnSet
	for _, condition := range plan.ListTreeExpressions(input) {
		comparison, left, right, _ := expression.MatchComparison(condition)
		leftColumn, _ := left.(*plan.Column)
		if rightColumn, _ := right.(*plan.Column); comparison == expression.Equal && leftColumn != nil && rightColumn != nil {
			joined = joined.Union(expression.NewColumnSet(leftColumn, rightColumn))
		}
	}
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

// callsOnlyUncachedFunctions reports whether input calls a stored function, and none that is DETERMINISTIC.
func callsOnlyUncachedFunctions(input plan.Node) bool {
	hasCall, hasDeterministicCall := false, false
	for _, root := range plan.ListTreeExpressions(input) {
		expression.Visit(root, func(e plan.Expression) {
			if function, isFunction := e.(*expression.Function); isFunction && function.Definition.IsStored {
				hasCall, hasDeterministicCall = true, hasDeterministicCall || function.Definition.IsDeterministic
			}
		})
	}
	return hasCall && !hasDeterministicCall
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
