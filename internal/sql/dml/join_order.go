package dml

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// findFirstScan returns the table that STRAIGHT_JOIN or LEFT JOIN makes the first one of the join in node, or nil.
func findFirstScan(node plan.Node) *plan.Scan {
	var conditions []plan.Expression
	if filter, isFilter := node.(*plan.Filter); isFilter {
		node, conditions = filter.Input, filter.Conditions
	}
	join, isJoin := node.(*plan.Join)
	if !isJoin || slices.ContainsFunc(conditions, mayBecomeSemiJoin) {
		return nil
	}
	for ; isJoin; join, isJoin = node.(*plan.Join) {
		nullable := plan.ListDefinedColumns(join.Right)
		if !join.IsStraight && (join.Kind != plan.LeftJoin || slices.ContainsFunc(conditions, func(e plan.Expression) bool { return mayRejectNulls(e, nullable) })) {
			return nil
		}
		if node = join.Left; join.Kind == plan.InnerJoin {
			conditions = slices.Concat(conditions, join.Conditions)
		}
	}
	return findOnlyScan(node)
}

// findOnlyScan returns the scan of node if that is a table or a writable view of one without subqueries, or else nil.
func findOnlyScan(node plan.Node) *plan.Scan {
	switch node := node.(type) {
	case *plan.Scan:
		return node
	case *plan.Project, *plan.Filter:
		if !slices.ContainsFunc(plan.ListExpressions(node), expression.HasSubquery) {
			return findOnlyScan(plan.ListInputs(node)[0])
		}
	}
	return nil
}

// mayBecomeSemiJoin reports whether MySQL may read the subquery of condition before all tables of the join.
func mayBecomeSemiJoin(condition plan.Expression) bool {
	switch condition.(type) {
	case *expression.Exists, *expression.Quantified:
		return true
	}
	return false
}

// mayRejectNulls reports whether condition may turn an outer join that supplies the columns nullable into an inner join.
func mayRejectNulls(condition plan.Expression, nullable expression.ColumnSet) bool {
	if call, isCall := condition.(*expression.Call); isCall {
		switch call.Name {
		case "isnull", "coalesce", "ifnull", string(expression.NullSafeEqual):
			return false
		case "if":
			return mayRejectNulls(call.Operands()[1], nullable) && mayRejectNulls(call.Operands()[2], nullable)
		case "or":
			return !slices.ContainsFunc(call.Operands(), func(e plan.Expression) bool { return !mayRejectNulls(e, nullable) })
		case "and", "=", "<", ">", "<=", ">=":
			return slices.ContainsFunc(call.Operands(), func(e plan.Expression) bool { return mayRejectNulls(e, nullable) })
		}
	}
	return expression.ListColumns(condition).Intersects(nullable)
}

// keepStraightJoinOrder makes the planner obey STRAIGHT_JOIN in query if the order of its rows decides the results of values.
func keepStraightJoinOrder(query plan.Node, values []plan.Expression) {
	switch query.(type) {
	case *plan.Project, *plan.Limit:
		keepStraightJoinOrder(plan.ListInputs(query)[0], slices.Concat(values, plan.ListExpressions(query)))
	default:
		if first := findFirstScan(query); first != nil && slices.ContainsFunc(values, func(e plan.Expression) bool { return e != nil && expression.IsVolatile(e) }) {
			first.Options.IsReadFirst = true
		}
	}
}
