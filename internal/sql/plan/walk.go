package plan

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
)

// ListInputs returns the children of node.
func ListInputs(node Node) []Node {
	switch node := node.(type) {
	case *Filter:
		return []Node{node.Input}
	case *Project:
		return []Node{node.Input}
	case *Group:
		return []Node{node.Input}
	case *Window:
		return []Node{node.Input}
	case *Distinct:
		return []Node{node.Input}
	case *Sort:
		return []Node{node.Input}
	case *Limit:
		return []Node{node.Input}
	case *Derived:
		return []Node{node.Input}
	case *Join:
		return []Node{node.Left, node.Right}
	case *SetOperation:
		return []Node{node.Left, node.Right}
	case *Recursion:
		return []Node{node.Seed, node.Step}
	}
	return nil
}

// Modify returns a copy of node to which change has been applied.
func Modify[T any](node *T, change func(copied *T)) *T {
	copied := *node
	change(&copied)
	return &copied
}

// MapInputs returns node with each child replaced by the result of replace.
func MapInputs(node Node, replace func(Node) Node) Node {
	switch node := node.(type) {
	case *Filter:
		return &Filter{Input: replace(node.Input), Conditions: node.Conditions}
	case *Project:
		return &Project{replace(node.Input), node.Items}
	case *Group:
		return Modify(node, func(g *Group) { g.Input = replace(g.Input) })
	case *Window:
		return &Window{replace(node.Input), node.Calls}
	case *Distinct:
		return &Distinct{replace(node.Input), node.Keys}
	case *Sort:
		return &Sort{replace(node.Input), node.Keys}
	case *Limit:
		return &Limit{replace(node.Input), node.Count, node.Offset, node.CountsAllRows, node.IsBuffered}
	case *Derived:
		return &Derived{replace(node.Input), node.Name, node.Shared}
	case *Join:
		return &Join{node.Kind, replace(node.Left), replace(node.Right), node.Conditions, node.IsStraight}
	case *SetOperation:
		return Modify(node, func(s *SetOperation) { s.Left, s.Right = replace(s.Left), replace(s.Right) })
	case *Recursion:
		return Modify(node, func(r *Recursion) { r.Seed, r.Step = replace(r.Seed), replace(r.Step) })
	}
	return node
}

// ListValues returns the expressions of definitions.
func ListValues(definitions []Definition) []Expression {
	values := make([]Expression, len(definitions))
	for i, definition := range definitions {
		values[i] = definition.Value
	}
	return values
}

// ListExpressions returns the expressions that node itself evaluates.
func ListExpressions(node Node) (expressions []Expression) {
	switch node := node.(type) {
	case *Values:
		return slices.Concat(node.Rows...)
	case *JSONTable:
		return []Expression{node.Document}
	case *WorkingScan:
		return []Expression{node.Working}
	case *Filter:
		return node.Conditions
	case *Join:
		return node.Conditions
	case *Project:
		return ListValues(node.Items)
	case *Group:
		expressions = ListValues(node.Keys)
		for _, aggregation := range node.Aggregates {
			expressions = append(expressions, aggregation.Function.ListOperands()...)
		}
	case *Window:
		for _, call := range node.Calls {
			expressions = append(expressions, slices.Concat(call.Function.ListOperands(), call.PartitionBy, expression.ListSortValues(call.OrderBy))...)
		}
	case *Distinct:
		return expression.ToExpressions(node.Keys)
	case *Sort:
		return expression.ListSortValues(node.Keys)
	}
	return expressions
}

// VisitNodes calls visit for the nodes of a tree, children first. It does not enter subqueries.
func VisitNodes(root Node, visit func(Node)) {
	for _, input := range ListInputs(root) {
		VisitNodes(input, visit)
	}
	visit(root)
}

// VisitSubqueries calls visit for the plan of each outermost subquery in e.
func VisitSubqueries(e Expression, visit func(Node)) {
	expression.Visit(e, func(e Expression) {
		if subquery, isSubquery := e.(*expression.Subquery); isSubquery {
			visit(subquery.Plan)
		}
	})
}

// VisitAllNodes is VisitNodes that enters subqueries.
func VisitAllNodes(root Node, visit func(Node)) {
	VisitNodes(root, func(node Node) {
		for _, e := range ListExpressions(node) {
			VisitSubqueries(e, func(subquery Node) { VisitAllNodes(subquery, visit) })
		}
		visit(node)
	})
}

// ListDefinedColumns returns the columns that the nodes of a tree define, outside subqueries.
func ListDefinedColumns(root Node) expression.ColumnSet {
	var columns []*Column
	VisitNodes(root, func(node Node) { columns = append(columns, ListOwnColumns(node)...) })
	return expression.NewColumnSet(columns...)
}

// ListTreeExpressions returns the expressions of all nodes of a tree.
func ListTreeExpressions(root Node) (expressions []Expression) {
	VisitNodes(root, func(node Node) { expressions = append(expressions, ListExpressions(node)...) })
	return expressions
}

// ListOuterColumns returns the columns that a tree reads and does not define.
func ListOuterColumns(root Node) expression.ColumnSet {
	return expression.ListColumns(ListTreeExpressions(root)...).Difference(ListDefinedColumns(root))
}

// IsVolatile reports whether a tree may give other rows, or has an effect, when it is evaluated again for the same outer row.
func IsVolatile(root Node) bool {
	return slices.ContainsFunc(ListTreeExpressions(root), expression.IsVolatile)
}

// isEvaluationVolatile applies isVolatile to a tree without the derived tables that a statement evaluates only once.
func isEvaluationVolatile(node Node, isVolatile func(Expression) bool) bool {
	if derived, isDerived := node.(*Derived); isDerived && derived.IsStoredOnce() && len(ListOuterColumns(node)) == 0 {
		return slices.ContainsFunc(ListTreeExpressions(node), expression.AssignsVariables)
	}
	return slices.ContainsFunc(ListExpressions(node), isVolatile) ||
		slices.ContainsFunc(ListInputs(node), func(input Node) bool { return isEvaluationVolatile(input, isVolatile) })
}

// NewSubquery returns query as an expression: a scalar, or a row if it has several columns.
func NewSubquery(query Node) *expression.Subquery {
	subquery := &expression.Subquery{Plan: query, Columns: query.Columns(), Outer: ListOuterColumns(query),
		PreventsCaching: isEvaluationVolatile(query, expression.PreventsCaching), MayHaveEffects: isEvaluationVolatile(query, expression.MayHaveEffects)}
	subquery.HasPlaceholders = slices.ContainsFunc(ListTreeExpressions(query), expression.HasPlaceholder)
	// MySQL evaluates VALUES again each time, like a query without FROM.
	hasFromClause := false
	VisitNodes(query, func(node Node) {
		_, isDerived := node.(*Derived)
		_, isValues := node.(*Values)
		isTable := ListInputs(node) == nil && len(node.Columns()) > 0
		subquery.HasTables, hasFromClause = subquery.HasTables || isTable, hasFromClause || isDerived || isTable && !isValues
	})
	isCached := hasFromClause && len(subquery.Outer) == 0 && !subquery.PreventsCaching
	subquery.IsVolatile = subquery.MayHaveEffects && !isCached && isEvaluationVolatile(query, expression.IsVolatile)
	return subquery
}

// UsesTemporaryTable reports whether MySQL stores the select list of query for all rows before it returns the first.
func UsesTemporaryTable(query Node) bool {
	for isSorted := false; ; query = ListInputs(query)[0] {
		switch query.(type) {
		case *Group, *Distinct, *Window, *SetOperation:
			return true
		case *Join:
			return isSorted
		case *Sort:
			isSorted = true
		case *Project, *Filter, *Limit:
		default:
			return false
		}
	}
}
