package dml

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// The result of a stateful call depends on the number of earlier calls. A write is rejected where MySQL's rewrites of a subquery or
// derived table change that number.

var (
	errStatefulSubquery = sqlerror.NewUnsupported("a write with RAND(seed), or a stored function with side effects, in this subquery of IN, ANY or ALL; " +
		"store the rows of the subquery in an earlier statement")
	errStatefulColumn = sqlerror.NewUnsupported("a write that reads a derived column with RAND(seed), or a stored function with side effects, " +
		"more than once; give the derived table a LIMIT")
)

// validateStatefulCalls checks query and values, the other expressions of its statement, in which nil is DEFAULT.
func validateStatefulCalls(query plan.Node, values []plan.Expression) (err error) {
	readCounts := map[expression.ColumnID]int{}
	var statefulColumns []*plan.Column
	visitExpression := func(e plan.Expression) {
		switch e := e.(type) {
		case *plan.Column:
			readCounts[e.ID]++
		case *expression.Quantified:
			if hasUnknownCallCount(e) {
				err = errStatefulSubquery
			}
		case *expression.Call:
			if isSplitUnionWithSeed(e) {
				err = errStatefulSubquery
			}
		}
	}
	visitNode := func(node plan.Node) {
		statefulColumns = append(statefulColumns, listMergedStatefulColumns(node)...)
		for _, root := range plan.ListExpressions(node) {
			expression.Visit(root, visitExpression)
		}
	}
	plan.VisitAllNodes(query, visitNode)
	for _, value := range values {
		if _, isLiteral := value.(plan.DeferredLiteral); value != nil && !isLiteral {
			expression.Visit(value, visitExpression)
			plan.VisitSubqueries(value, func(subquery plan.Node) { plan.VisitAllNodes(subquery, visitNode) })
		}
	}
	if slices.ContainsFunc(statefulColumns, func(column *plan.Column) bool { return readCounts[column.ID] > 1 }) {
		return errStatefulColumn
	}
	return err
}

func isSeededRandom(e plan.Expression) bool {
	call, isCall := e.(*expression.Call)
	return isCall && call.Name == "rand" && len(call.Operands()) == 1 && len(expression.ListColumns(call)) == 0
}

func isCallWithEffects(e plan.Expression) bool {
	if !isVolatileStoredCall(e) {
		return false
	}
	uses := &e.(*expression.Function).Definition.Uses
	return uses.AssignsUserVariable || len(uses.WrittenTables) > 0
}

// listMergedStatefulColumns returns the columns with a stateful call if node is a derived table that MySQL merges, which copies the
// call to each reader.
func listMergedStatefulColumns(node plan.Node) (columns []*plan.Column) {
	derived, isDerived := node.(*plan.Derived)
	if !isDerived || derived.Shared == nil || !derived.Shared.IsMerged {
		return nil
	}
	if project, isProject := derived.Input.(*plan.Project); isProject {
		for _, item := range project.Items {
			if expression.Contains(item.Value, isSeededRandom) || expression.Contains(item.Value, isCallWithEffects) {
				columns = append(columns, item.Column)
			}
		}
	}
	return columns
}

// subqueryShape describes a subquery without the derived tables that MySQL materializes once.
type subqueryShape struct {
	scans                               []*plan.Scan
	hasSeededRandom, hasCallWithEffects bool
	hasSetOperation, hasAggregation     bool
}

func (s *subqueryShape) addNode(node plan.Node) {
	switch node := node.(type) {
	case *plan.Scan:
		s.scans = append(s.scans, node)
	case *plan.SetOperation:
		s.hasSetOperation = true
	case *plan.Group:
		s.hasAggregation = true
	case *plan.Derived:
		if node.Shared != nil && !node.Shared.IsMerged {
			return
		}
	}
	for _, e := range plan.ListExpressions(node) {
		s.hasSeededRandom = s.hasSeededRandom || expression.Contains(e, isSeededRandom)
		s.hasCallWithEffects = s.hasCallWithEffects || expression.Contains(e, isCallWithEffects)
	}
	for _, input := range plan.ListInputs(node) {
		s.addNode(input)
	}
}

// hasUnknownCallCount reports whether the subquery of comparison has a stateful call that MySQL may evaluate for other rows.
func hasUnknownCallCount(comparison *expression.Quantified) bool {
	var shape subqueryShape
	switch shape.addNode(comparison.Query.Plan); {
	case shape.hasSetOperation, !shape.hasSeededRandom && !shape.hasCallWithEffects:
		return shape.hasSeededRandom
	case shape.hasAggregation, len(shape.scans) > 1:
		return true
	case shape.hasCallWithEffects && len(expression.ListColumns(comparison)) == 0: // MySQL looks up the constant.
		return len(shape.scans) == 1
	}
	return shape.hasSeededRandom && len(shape.scans) == 1 && selectsUnindexedColumn(comparison.Query.Plan, shape.scans[0])
}

// isSplitUnionWithSeed reports whether call is the disjunction that the binder makes of IN (... UNION ...), and has RAND(seed).
func isSplitUnionWithSeed(call *expression.Call) bool {
	if !isDisjunction(call) {
		return false
	}
	var shape subqueryShape
	for _, operand := range call.Operands() {
		comparison, isQuantified := operand.(*expression.Quantified)
		if !isQuantified {
			return false
		}
		shape.addNode(comparison.Query.Plan)
	}
	return shape.hasSeededRandom
}

// selectsUnindexedColumn reports whether MySQL may materialize query because it cannot look up a selected column of scan.
func selectsUnindexedColumn(query plan.Node, scan *plan.Scan) bool {
	selected := expression.NewColumnSet(query.Columns()...)
	if _, isProject := query.(*plan.Project); isProject {
		selected = expression.ListColumns(plan.ListExpressions(query)...)
	}
	return len(selected) > 0 && !slices.ContainsFunc(selected, func(id expression.ColumnID) bool {
		return scan.Table.FindIndexStartingWith([]int{scan.FindPosition(id)}) != nil
	})
}
