package dml

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/planner"
)

// joinOrder has the restrictions on the order in which MySQL reads the tables of a join.
type joinOrder struct {
	// unread has the operands that have no position yet, in the order of the join tree.
	unread []*joinOperand
	// read has the columns of the other operands.
	read expression.ColumnSet
	// conditions are true for each row of the result.
	conditions []plan.Expression
	// hasSemiJoin is true if a subquery is a candidate for each position after the constant tables.
	hasSemiJoin bool
}

// joinOperand is a table, or a part of a join that is not analyzed.
type joinOperand struct {
	// scan is nil unless the operand is a stored table or a merged view of one.
	scan *plan.Scan
	// The operand defines columns, and follows the operands that define prerequisites.
	columns, prerequisites expression.ColumnSet
	// outerJoin is set if the operand is the nullable side of that join.
	outerJoin *plan.Join
}

// newJoinOrder returns no operands unless node is a join, with or without a filter.
func newJoinOrder(node plan.Node) *joinOrder {
	order := &joinOrder{}
	if filter, isFilter := node.(*plan.Filter); isFilter {
		node, order.conditions = filter.Input, slices.Clone(filter.Conditions)
		order.hasSemiJoin = slices.ContainsFunc(filter.Conditions, mayBecomeSemiJoin)
	}
	if _, isJoin := node.(*plan.Join); isJoin {
		order.addNode(node, nil)
		slices.Reverse(order.unread)
	}
	return order
}

// addNode adds operands from right to left, because the conditions of a join can make an earlier outer join an inner one.
func (o *joinOrder) addNode(node plan.Node, prerequisites expression.ColumnSet) {
	join, isJoin := node.(*plan.Join)
	if !isJoin {
		o.addOperand(node, prerequisites, nil)
		return
	}
	left, right := plan.ListDefinedColumns(join.Left), plan.ListDefinedColumns(join.Right)
	var preceding expression.ColumnSet
	if join.IsStraight {
		preceding = left
	}
	if o.isInner(join) {
		o.conditions = append(o.conditions, join.Conditions...)
		o.addNode(join.Right, prerequisites.Union(preceding))
	} else {
		if !slices.ContainsFunc(o.conditions, func(e plan.Expression) bool { return mayRejectNulls(e, right) }) {
			if preceding = expression.ListColumns(join.Conditions...).Intersection(left); len(preceding) == 0 {
				preceding = left
			}
			// MySQL keeps the order of consecutive outer joins.
			if previous, isJoin := join.Left.(*plan.Join); isJoin && !o.isInner(previous) {
				preceding = preceding.Union(plan.ListDefinedColumns(previous.Right))
			}
		}
		o.addOperand(join.Right, prerequisites.Union(preceding), join)
	}
	o.addNode(join.Left, prerequisites)
}

// isInner reports whether join is an inner join, or conditions make it one.
func (o *joinOrder) isInner(join *plan.Join) bool {
	right := plan.ListDefinedColumns(join.Right)
	return join.Kind == plan.InnerJoin || slices.ContainsFunc(o.conditions, func(e plan.Expression) bool { return !expression.IsVolatile(e) && planner.RejectsNulls(e, right) })
}

func (o *joinOrder) addOperand(node plan.Node, prerequisites expression.ColumnSet, outerJoin *plan.Join) {
	operand := &joinOperand{findOnlyScan(node), plan.ListDefinedColumns(node), prerequisites.Union(plan.ListOuterColumns(node)), outerJoin}
	o.unread = append(o.unread, operand)
}

// listCandidates returns the operands that MySQL may read next.
func (o *joinOrder) listCandidates() []*joinOperand {
	return slices.DeleteFunc(slices.Clone(o.unread), func(operand *joinOperand) bool {
		return slices.ContainsFunc(o.unread, func(other *joinOperand) bool { return operand.prerequisites.Intersects(other.columns) })
	})
}

// takeScan removes the first candidate that matches, and returns its scan. It returns nil if there is none.
func (o *joinOrder) takeScan(matches func(*joinOperand) bool) *plan.Scan {
	for _, candidate := range o.listCandidates() {
		if candidate.scan != nil && matches(candidate) {
			o.unread = slices.DeleteFunc(o.unread, func(operand *joinOperand) bool { return operand == candidate })
			o.read = o.read.Union(candidate.columns)
			return candidate.scan
		}
	}
	return nil
}

// takeScans repeats takeScan until no candidate matches.
func (o *joinOrder) takeScans(matches func(*joinOperand) bool) (scans []*plan.Scan) {
	for scan := o.takeScan(matches); scan != nil; scan = o.takeScan(matches) {
		scans = append(scans, scan)
	}
	return scans
}

// takeOrderedScans takes the tables for which MySQL has no alternative, including those of a nested join that comes last.
func (o *joinOrder) takeOrderedScans() []*plan.Scan {
	scans := o.takeScans(o.isOnlyCandidate)
	if len(o.unread) == 1 && o.unread[0].outerJoin != nil {
		return append(scans, newJoinOrder(o.unread[0].outerJoin.Right).takeOrderedScans()...)
	}
	return scans
}

func (o *joinOrder) isOnlyCandidate(*joinOperand) bool {
	return !o.hasSemiJoin && len(o.listCandidates()) == 1
}

// isConstant reports whether a unique key selects the only row of operand, provided that the tables before it are constant too.
func (o *joinOrder) isConstant(operand *joinOperand) bool {
	return o.getLookupKind(operand) == uniqueLookup
}

// hasPrerequisite reports whether scan must follow an unread operand.
func (o *joinOrder) hasPrerequisite(scan *plan.Scan) bool {
	hasScan := func(operand *joinOperand) bool { return operand.columns.Contains(scan.Output[0].ID) }
	return slices.ContainsFunc(o.unread, hasScan) && !slices.ContainsFunc(o.listCandidates(), hasScan)
}

// findFirstScan returns the table that STRAIGHT_JOIN or LEFT JOIN makes the first one of the join in node, or nil.
func findFirstScan(node plan.Node) *plan.Scan {
	order := newJoinOrder(node)
	return order.takeScan(order.isOnlyCandidate)
}

// findOnlyScan returns the scan of node if that is a table or a merged view of one without subqueries, or else nil.
func findOnlyScan(node plan.Node) *plan.Scan {
	switch node := node.(type) {
	case *plan.Scan:
		return node
	case *plan.Derived:
		if node.Shared != nil && node.Shared.IsMerged && !node.IsStoredOnce() {
			return findOnlyScan(node.Input)
		}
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
	switch call := condition.(type) {
	case *expression.Subquery, *expression.Exists:
		return false
	case *expression.Call:
		switch call.Name {
		case "not":
			if mayBecomeSemiJoin(call.Operands()[0]) {
				return false
			}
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
			first.Options.ReadOrder = 1
		}
	}
}
