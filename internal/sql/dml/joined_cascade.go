package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL deletes each row of the first table of a join before it reads the next, so a cascade can remove the partner of a later row.

// interleaveCascades returns the input of change. If that is a DELETE whose target MySQL must read first, and whose cascades can reach
// the partners of other rows, the result repeats the join for each row of the target.
func interleaveCascades(change *plan.Change) plan.Node {
	target := change.Targets[0].Scan
	if len(change.Targets) > 1 || change.Targets[0].Assignments != nil || !cascadesToOtherPartners(change.Input, target) {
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

// cascadesToOtherPartners reports whether input reads target once, and joins one of its children by other columns than the foreign key.
func cascadesToOtherPartners(input plan.Node, target *plan.Scan) (isFound bool) {
	var joined expression.ColumnSet
	for _, condition := range plan.ListTreeExpressions(input) {
		comparison, left, right, _ := expression.MatchComparison(condition)
		leftColumn, _ := left.(*plan.Column)
		if rightColumn, _ := right.(*plan.Column); comparison == expression.Equal && leftColumn != nil && rightColumn != nil {
			joined = joined.Union(expression.NewColumnSet(leftColumn, rightColumn))
		}
	}
	isReadTwice := false
	plan.VisitNodes(input, func(node plan.Node) {
		if child, isScan := node.(*plan.Scan); isScan && child != target {
			isReadTwice = isReadTwice || child.Table == target.Table
			isFound = isFound || slices.ContainsFunc(child.Table.ForeignKeys, func(key *catalog.ForeignKey) bool {
				return hasAction(key) && key.ReferencedDatabase == target.Table.Database && key.ReferencedTable == target.Table.Name &&
					!joined.Contains(child.Output[key.Columns[0]].ID)
			})
		}
	})
	return isFound && !isReadTwice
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
