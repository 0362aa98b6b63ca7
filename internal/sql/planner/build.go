package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// request is what the nodes above ask of a subtree.
type request struct {
	// required has the columns that they read.
	required expression.ColumnSet
	// order is nil unless a sort above could be removed.
	order []orderColumn
	// counts, if not nil, are the operands of a LIMIT that reads no more rows than their sum.
	counts []plan.Expression
	// limit, if not 0, estimates the rows that are read if they come in order.
	limit float64
	// isSpeculative, if not nil, offers a fallback. A subtree sets it if its plan may be far slower than another.
	isSpeculative *bool
	// sampling, if not nil, allows a table directly below to skip rows.
	sampling *sampling
	// groupKeys has the required columns that only form groups, so that a value may stand for the equal ones after it.
	groupKeys expression.ColumnSet
}

// orderColumn is one element of a requested order.
type orderColumn struct {
	id           expression.ColumnID
	isDescending bool
	// value is nil, or the expression that gives the column, which a functional index may have.
	value plan.Expression
}

// noColumnID is the id of an orderColumn that is only an expression.
const noColumnID = -1

// forInput returns the request for the input of a node that keeps its order, reads rowRatio rows for each one that it returns, and
// evaluates expressions.
func (r request) forInput(rowRatio float64, expressions ...plan.Expression) request {
	return request{required: r.required.Union(expression.ListColumns(expressions...)), order: r.order, limit: r.limit * rowRatio, isSpeculative: r.isSpeculative}
}

// listSaved returns the columns that a node which buffers the rows of input must keep.
func listSaved(input plan.Node, required expression.ColumnSet) expression.ColumnSet {
	return required.Intersection(plan.ListDefinedColumns(input))
}

// buildAll returns an operator for all rows of node, in any order.
func (b *Builder) buildAll(node plan.Node, required expression.ColumnSet) executor.Operator {
	operator, _ := b.build(node, request{required: required})
	return operator
}

// build returns the operator for a rewritten tree, and reports whether its rows come in the requested order.
func (b *Builder) build(node plan.Node, above request) (_ executor.Operator, isOrdered bool) {
	if table, isTable := b.matchTable(node); isTable {
		return b.buildScan(table, above)
	}
	if b.isJoin(node) {
		join, isOrdered := b.buildJoin(node, above)
		if b.explainedNodes != nil {
			b.explainedNodes[join] = node
		}
		return join, isOrdered
	}
	switch node := node.(type) {
	case *plan.Filter:
		return b.buildFilter(node, above)
	case *plan.Project:
		return b.buildProject(node, above)
	case *plan.Derived:
		return b.buildDerived(node, above)
	case *plan.Distinct:
		return b.buildDistinct(node, above)
	case *plan.Group:
		return b.buildGroup(node, above)
	case *plan.Sort:
		return b.buildSort(node, above), false
	}
	return b.buildUnordered(node, above.required), false
}

// buildUnordered is build for the nodes that pass on nothing of a request.
func (b *Builder) buildUnordered(node plan.Node, required expression.ColumnSet) executor.Operator {
	switch node := node.(type) {
	case *plan.Limit:
		below := request{required: required}
		if node.Count != nil && !node.CountsAllRows {
			below.counts = []plan.Expression{node.Count, node.Offset}
			below.limit = b.evaluateLimit(below.counts...)
		}
		input, _ := b.build(node.Input, below)
		return &executor.Limit{Input: input, Count: node.Count, Offset: node.Offset, SelectList: findSelectList(node, input)}
	case *plan.Window:
		return b.buildWindow(node, required)
	case *plan.SetOperation:
		return b.buildSetOperation(node, required)
	case *plan.Recursion:
		return &executor.Recursion{Seed: b.buildOperand(node.Seed, node.Output, nil, false), Step: b.buildOperand(node.Step, node.Output, nil, true),
			IsDistinct: node.IsDistinct, Keys: executor.NewKeys(node.Output), Columns: listIDs(node.Output), Working: node.Working.ID}
	case *plan.WorkingScan:
		return &executor.WorkingScan{Working: node.Working.ID, Columns: listIDs(node.Output)}
	case *plan.SystemScan:
		return b.buildSystemScan(node, nil, required)
	case *plan.JSONTable:
		return &executor.JSONTable{Document: b.compile(node.Document), Table: node.Table, Output: node.Output}
	}
	return b.buildValues(node.(*plan.Values))
}

// findSelectList returns input, the operator of limit.Input, if it computes the select list of the query block of limit. A projection
// of a derived table is computed for the skipped rows too.
func findSelectList(limit *plan.Limit, input executor.Operator) *executor.Project {
	selectList, hasSelectList := limit.Input.(*plan.Project)
	project, isProject := input.(*executor.Project)
	if limit.IsBuffered || !hasSelectList || !isProject || !slices.ContainsFunc(selectList.Items, func(item plan.Definition) bool {
		return item.Column.ID == project.Items[0].Column.ID && !item.IsPassThrough()
	}) {
		return nil
	}
	return project
}

func (b *Builder) buildValues(values *plan.Values) executor.Operator {
	rows := make([][]executor.Conversion, len(values.Rows))
	for i, row := range values.Rows {
		for j, value := range row {
			rows[i] = append(rows[i], executor.Conversion{Source: b.compile(value), Target: values.Output[j]})
		}
	}
	return &executor.Values{Rows: rows}
}

func (b *Builder) buildFilter(filter *plan.Filter, above request) (_ executor.Operator, isOrdered bool) {
	below := above.forInput(1/estimateSelectivity(filter.Conditions...), filter.Conditions...)
	operator := &executor.Filter{Conditions: b.compileConditions(filter.Conditions)}
	if scan, isSystemTable := filter.Input.(*plan.SystemScan); isSystemTable {
		operator.Input = b.buildSystemScan(scan, filter.Conditions, below.required)
	} else if operator.Input = b.buildStoredLookup(filter.Input, filter.Conditions, below.required); operator.Input == nil {
		operator.Input, isOrdered = b.build(filter.Input, below)
	}
	return operator, isOrdered
}

// isFixed reports whether e has one value while only the columns own change.
func isFixed(e plan.Expression, own expression.ColumnSet) bool {
	return !expression.IsVolatile(e) && !expression.ListColumns(e).Intersects(own)
}

func (b *Builder) buildProject(project *plan.Project, above request) (executor.Operator, bool) {
	below := above
	below.order = slices.Clone(above.order)
	var items []plan.Definition
	for _, item := range slices.Backward(project.Items) {
		if item.IsPassThrough() || !isAlwaysComputed(item) && !below.required.Contains(item.Column.ID) {
			continue
		}
		items = append(items, plan.Definition{Column: item.Column, Value: b.compile(item.Value)})
		below.groupKeys = below.groupKeys.Difference(expression.ListColumns(item.Value))
		if below.required = below.required.Union(expression.ListColumns(item.Value)); expression.IsVolatile(item.Value) {
			below.sampling = nil
		}
		for i := range below.order {
			if source, isColumn := item.Value.(*plan.Column); isColumn && below.order[i].id == item.Column.ID {
				below.order[i].id = source.ID
			} else if below.order[i].id == item.Column.ID {
				below.order[i].value = item.Value
			}
		}
	}
	if above.order != nil && assignsVariables(project) { // The values depend on the order of the input.
		below = request{required: below.required}
	}
	input, isOrdered := b.build(project.Input, below)
	if items == nil {
		return input, isOrdered
	}
	slices.Reverse(items)
	operator := &executor.Project{Input: input, Items: items}
	b.reduceBeforeSort(operator, above.required)
	return operator, isOrdered
}

// listOrderColumns returns nil unless all keys are columns.
func listOrderColumns(keys []expression.SortKey) (order []orderColumn) {
	for _, key := range keys {
		switch value := key.Value.(type) {
		case *plan.Column:
			order = append(order, orderColumn{id: value.ID, isDescending: key.IsDescending})
		case *expression.Call:
			if !expression.IsMovable(value) {
				return nil
			}
			order = append(order, orderColumn{noColumnID, key.IsDescending, value})
		default:
			return nil
		}
	}
	return order
}

func (b *Builder) buildSort(sort *plan.Sort, above request) executor.Operator {
	if above.order != nil {
		above = request{required: above.required}
	}
	below := request{required: above.required.Union(expression.ListColumns(plan.ListExpressions(sort)...)), order: listOrderColumns(sort.Keys)}
	var lateFetchCost float64
	var isOrdered bool
	buildSorted := func(below request) (input executor.Operator) {
		if input, isOrdered = b.build(sort.Input, below); isOrdered {
			return input
		}
		if operator, cost := b.buildLateFetch(sort, above); operator != nil {
			lateFetchCost = cost
			return operator
		}
		return b.newSort(sort, input, listSaved(sort, above.required), above.counts)
	}
	optimistic, isSpeculative := below, false
	if below.order != nil {
		if optimistic.limit = above.limit; above.counts != nil && isRestartable(sort) {
			optimistic.isSpeculative = &isSpeculative
		}
	}
	operator := buildSorted(optimistic)
	getSortCost := func() float64 {
		input := b.estimate(sort.Input)
		return cmp.Or(lateFetchCost, input.cost) + input.rowCount*sortedRowCost
	}
	if isSpeculative {
		fallback := buildSorted(below)
		return newSpeculation(sort, above, operator, fallback, getSortCost()*speculationShare)
	}
	// Rows that are rare in a table often come first in the order, as open orders do among the latest. So a costly sort is preceded
	// by a short probe of the index that has the order, which a limit near 0 selects.
	budget := (above.limit + 1) * probedRowFactor * executor.SecondaryRowCost
	if !isOrdered && optimistic.isSpeculative != nil && b.mayGiveOrder(sort.Input, below.order) && budget <= getSortCost()*maxProbeShare {
		optimistic.limit = math.SmallestNonzeroFloat32
		if probe := buildSorted(optimistic); isOrdered {
			return newSpeculation(sort, above, probe, operator, budget)
		}
	}
	return operator
}

// isRestartable reports whether an evaluation of root may be abandoned for another without a trace.
func isRestartable(root plan.Node) bool {
	return !hasLockingClause(root) && !slices.ContainsFunc(plan.ListTreeExpressions(root), expression.MayHaveEffects)
}

func hasLockingClause(root plan.Node) (takesLocks bool) {
	plan.VisitAllNodes(root, func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		takesLocks = takesLocks || isScan && scan.Options.TakesLocks()
	})
	return takesLocks
}

// newSpeculation combines two plans of a sort or group, which then cost little more than fallback alone.
func newSpeculation(node plan.Node, above request, optimistic, fallback executor.Operator, budget float64) executor.Operator {
	return &executor.Speculation{Optimistic: optimistic, Fallback: fallback, Counts: above.counts, Saved: listSaved(node, above.required),
		Budget: 1 + int(min(budget, math.MaxInt32))}
}
