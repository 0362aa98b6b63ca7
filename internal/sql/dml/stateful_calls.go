package dml

import (
	"maps"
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
	errStatefulLimit = sqlerror.NewUnsupported("a write with LIMIT over a filtered or joined derived table that calls a stored function with side effects; " +
		"give the derived table a LIMIT")
	errStatefulGroupOrder = sqlerror.NewUnsupported("a write that sorts groups by a stored function with side effects; group the rows in a derived table")
	errStatefulAlias      = sqlerror.NewUnsupported("a write whose HAVING reads a select list item with RAND(seed), or a stored function with side effects; " +
		"compute the item in a derived table with a LIMIT")
)

// validateStatefulCalls checks query and values, the other expressions of its statement, in which nil is DEFAULT.
func validateStatefulCalls(query plan.Node, values []plan.Expression) (err error) {
	readCounts := map[expression.ColumnID]int{}
	statefulColumns := map[expression.ColumnID]plan.Expression{}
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
		addMergedStatefulColumns(statefulColumns, node)
		switch {
		case isHavingWithStatefulAlias(node):
			err = errStatefulAlias
		case sortsGroupsByEffects(node):
			err = errStatefulGroupOrder
		case limitsFilteredEffects(node):
			err = errStatefulLimit
		}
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
	for id := range statefulColumns {
		if readCounts[id] > 1 {
			return errStatefulColumn
		}
	}
	return err
}

// isHavingWithStatefulAlias reports whether node is a HAVING that reads an item which MySQL evaluates again for the select list.
func isHavingWithStatefulAlias(node plan.Node) bool {
	filter, isFilter := node.(*plan.Filter)
	if !isFilter || !filter.IncludesHaving {
		return false
	}
	_, computesItems := filter.Input.(*plan.Project)
	return computesItems && slices.ContainsFunc(plan.ListExpressions(filter.Input), expression.HasStatefulCall)
}

// sortsGroupsByEffects reports whether node sorts groups by a call with side effects, which MySQL evaluates for each row of a group.
func sortsGroupsByEffects(node plan.Node) (hasEffects bool) {
	if _, isSort := node.(*plan.Sort); !isSort {
		return false
	}
	for {
		hasEffects = hasEffects || hasCallWithEffects(node)
		switch node = plan.ListInputs(node)[0]; node.(type) {
		case *plan.Project, *plan.Filter:
		case *plan.Group:
			return hasEffects
		default:
			return false
		}
	}
}

func hasCallWithEffects(node plan.Node) bool {
	return slices.ContainsFunc(plan.ListExpressions(node), func(e plan.Expression) bool { return expression.Contains(e, expression.IsCallWithEffects) })
}

// limitsFilteredEffects reports whether node is a LIMIT that would skip side effects of a filtered or joined table which MySQL
// materializes.
func limitsFilteredEffects(node plan.Node) bool {
	limit, isLimit := node.(*plan.Limit)
	return isLimit && streamsFilteredEffects(limit.Input, false)
}

func streamsFilteredEffects(node plan.Node, isFiltered bool) (hasEffects bool) {
	switch node := node.(type) {
	case *plan.Project:
	case *plan.Filter, *plan.Join:
		isFiltered = true
	case *plan.Derived:
		if isFiltered && node.Shared != nil && !node.Shared.IsMerged && !node.IsStoredOnce() {
			plan.VisitNodes(node, func(inner plan.Node) { hasEffects = hasEffects || hasCallWithEffects(inner) })
		}
		return hasEffects
	default:
		return false
	}
	return slices.ContainsFunc(plan.ListInputs(node), func(input plan.Node) bool { return streamsFilteredEffects(input, isFiltered) })
}

// materializeStatefulTables keeps the LIMIT and ORDER BY of node from changing the stateful calls of a derived table that MySQL
// materializes. It stops at a filter or join, whose conditions MySQL may push into the table.
func materializeStatefulTables(node plan.Node) {
	switch node := node.(type) {
	case *plan.Limit, *plan.Sort, *plan.Project:
	case *plan.Derived:
		if table := node.Shared; table != nil && !table.IsMerged {
			plan.VisitNodes(node.Input, func(inner plan.Node) {
				table.IsEvaluatedOnce = table.IsEvaluatedOnce || slices.ContainsFunc(plan.ListExpressions(inner), expression.HasStatefulCall)
			})
		}
	default:
		return
	}
	materializeStatefulTables(plan.ListInputs(node)[0])
}

// inlineUpsertCalls returns bound with the stateful calls of merged derived tables copied into ON DUPLICATE KEY UPDATE, where MySQL
// evaluates them for each duplicate. It copies only calls that read no column, and none if the query joins, sorts or buffers rows.
func inlineUpsertCalls(bound *plan.Insert) *plan.Insert {
	selectList, isProject := bound.Query.(*plan.Project)
	if !isProject || bound.Upsert == nil || bound.BuffersResult {
		return bound
	}
	calls := map[expression.ColumnID]plan.Expression{}
	source := selectList.Input
	if filter, isFilter := source.(*plan.Filter); isFilter {
		source = filter.Input
	}
	addMergedStatefulColumns(calls, source)
	insertedColumns := expression.ListColumns(plan.ListExpressions(selectList)[:len(bound.ColumnIndexes)]...)
	maps.DeleteFunc(calls, func(id expression.ColumnID, call plan.Expression) bool {
		// The derived table evaluates RAND even if its column is not read.
		return len(expression.ListColumns(call)) > 0 || expression.HasSubquery(call) || expression.PreventsCaching(call) && !insertedColumns.Contains(id)
	})
	if len(calls) == 0 || slices.Contains(newFeedback(bound.Table, nil, selectList, nil).readTables, bound.Table) {
		return bound
	}
	findCall := func(e plan.Expression) plan.Expression {
		if column, isColumn := e.(*plan.Column); isColumn {
			return calls[column.ID]
		}
		return nil
	}
	inlined, query, clause := *bound, *selectList, *bound.Upsert
	query.Items, clause.Assignments = slices.Clone(query.Items), slices.Clone(clause.Assignments)
	// The items after the inserted ones are the inputs of the assignments.
	for i := len(query.Items) - 1; i >= len(bound.ColumnIndexes); i-- {
		if call := findCall(query.Items[i].Value); call != nil {
			calls[query.Items[i].Column.ID] = call
			query.Items = slices.Delete(query.Items, i, i+1)
		}
	}
	for i, assignment := range clause.Assignments {
		if _, isLiteral := assignment.Value.(plan.DeferredLiteral); assignment.Value != nil && !isLiteral {
			clause.Assignments[i].Value = expression.Replace(assignment.Value, findCall)
		}
	}
	inlined.Query, inlined.Upsert = &query, &clause
	return &inlined
}

// addMergedStatefulColumns adds the value of each column with a stateful call if node is a derived table that MySQL merges, which
// copies the call to each reader.
func addMergedStatefulColumns(values map[expression.ColumnID]plan.Expression, node plan.Node) {
	derived, isDerived := node.(*plan.Derived)
	if !isDerived || derived.Shared == nil || !derived.Shared.IsMerged {
		return
	}
	if project, isProject := derived.Input.(*plan.Project); isProject {
		for _, item := range project.Items {
			if expression.HasStatefulCall(item.Value) {
				values[item.Column.ID] = item.Value
			}
		}
	}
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
		s.hasSeededRandom = s.hasSeededRandom || expression.Contains(e, expression.IsSeededRandom)
		s.hasCallWithEffects = s.hasCallWithEffects || expression.Contains(e, expression.IsCallWithEffects)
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
		return scan.Table.FindIndexStartingWith([]int{scan.FindColumnIndex(id)}) != nil
	})
}
