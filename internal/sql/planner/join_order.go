package planner

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// maxFirstInputs bounds the inputs that are tried as the first one.
const maxFirstInputs = 6

// joinStep adds one input to the rows so far. Its estimate has the rows after it, and its own cost.
type joinStep struct {
	estimate
	input *joinInput
	// conditions decide whether two rows match. filters apply to the result of an outer join.
	conditions, filters []joinCondition
	// lookup, if not nil, is the input with conditions inside, and is evaluated for each left row. Otherwise the input is read into a
	// hash table with keys, unless it is lateral.
	lookup plan.Node
	keys   []executor.HashKey
}

// minUnmatchedShare is assumed even if the estimates say that every row of the first input has a match.
const minUnmatchedShare = 0.01

// joinOrder is a plan for a joinGraph.
type joinOrder struct {
	estimate
	graph   *joinGraph
	steps   []joinStep
	isRisky bool
}

func (o joinOrder) getCost() float64 { return o.cost }

// selectOrder orders the inputs from each promising first one, and returns the cheapest result.
func (g *joinGraph) selectOrder(above request) joinOrder {
	orders := g.listOrders()
	// The orders have the same rows. The lowest estimate comes from the one whose indexes account for the most conditions.
	rowCount := max(findMinimum(orders, func(o joinOrder) float64 { return o.rowCount }).rowCount, 1)
	var streaming []joinOrder
	for i := range orders {
		if orders[i].rowCount = rowCount; above.order == nil || g.builder.mayGiveOrder(orders[i].steps[0].input.node, above.order) {
			streaming = append(streaming, orders[i])
		} else {
			orders[i].cost += rowCount * sortedRowCost
		}
	}
	safeCost := findMinimum(orders, joinOrder.getCost).cost
	for i := 0; i < len(streaming) && above.limit > 0 && above.limit < rowCount; i++ {
		// The join stops early, which favors lookups over hash tables.
		first, fraction := streaming[i].steps[0], above.limit/rowCount
		limited := streaming[i].graph.orderFrom(first.input, fraction)
		limited.cost, limited.isRisky = above.weighRisk(limited.cost, limited.cost/fraction*max(1-rowCount/first.rowCount, minUnmatchedShare), safeCost)
		limited.rowCount = rowCount
		orders = append(orders, limited)
	}
	return findMinimum(orders, joinOrder.getCost)
}

// mayGiveOrder reports whether an index of the table that node streams has the order.
func (b *Builder) mayGiveOrder(node plan.Node, order []orderColumn) bool {
	if table, isTable := b.matchTable(node); isTable {
		r := b.newRestriction(table)
		return slices.ContainsFunc(append(r.listCandidates(order), r.listFunctionalCandidates(order)...), func(c candidate) bool { return c.givesOrder })
	}
	project, isProject := node.(*plan.Project)
	return isProject && b.mayGiveOrder(project.Input, order)
}

// listOrders begins with the order from the first input of the statement's text, which wins a tie.
func (g *joinGraph) listOrders() []joinOrder {
	type start struct {
		graph *joinGraph
		first *joinInput
	}
	if ordered := g.listOrderedInputs(); ordered != nil && ordered[0].kind == plan.InnerJoin && !ordered[0].needs(g.columns) {
		return []joinOrder{g.orderFrom(ordered[0], 1)}
	}
	starts := append(make([]start, 0, len(g.inputs)), start{g, g.inputs[0]})
	for i, input := range g.inputs {
		switch converted := g.convertSemiJoin(i); {
		case converted != nil:
			starts = append(starts, start{converted, converted.inputs[i]})
		case input.kind != plan.InnerJoin || input.needs(g.columns):
		case input.isVolatile && slices.ContainsFunc(plan.ListTreeExpressions(input.node), expression.AssignsVariables):
			// A derived table with @name := value is evaluated even if the join has no rows.
			return []joinOrder{g.orderFrom(input, 1)}
		case i > 0:
			starts = append(starts, start{g, input})
		}
	}
	slices.SortStableFunc(starts[1:], func(a, b start) int {
		return cmp.Compare(g.builder.estimate(a.first.node).cost, g.builder.estimate(b.first.node).cost)
	})
	starts = preferMatches(starts, func(s start) bool { return !s.first.predecessors.Intersects(g.columns) })
	if !g.isSearched {
		starts = starts[:min(len(starts), maxFirstInputs)]
	}
	orders := make([]joinOrder, 0, len(starts))
	for _, start := range starts {
		orders = append(orders, start.graph.orderFrom(start.first, 1))
	}
	return orders
}

// orderFrom plans for reading the given fraction of the first input.
func (g *joinGraph) orderFrom(first *joinInput, fraction float64) joinOrder {
	remaining := slices.DeleteFunc(slices.Clone(g.inputs), func(input *joinInput) bool { return input == first })
	missing, whole := g.columns.Difference(first.columns), g.builder.estimate(first.node)
	order := joinOrder{graph: g, estimate: estimate{whole.rowCount * fraction, whole.cost * fraction}}
	initial, _ := partition(g.conditions, func(c joinCondition) bool { return !c.columns.Intersects(missing) })
	order.steps = []joinStep{{estimate: order.estimate, input: first, conditions: initial}}
	if g.isSearched {
		return g.searchOrder(order)
	}
	for len(remaining) > 0 {
		steps := g.listNextSteps(remaining, missing, order.rowCount)
		// Each row of the result costs at least a lookup in the next step.
		best := findMinimum(steps, func(step joinStep) float64 { return step.cost + step.rowCount*executor.LookupCost })
		order.steps, order.estimate, missing = append(order.steps, best), estimate{best.rowCount, order.cost + best.cost}, missing.Difference(best.input.columns)
		remaining = slices.DeleteFunc(remaining, func(input *joinInput) bool { return input == best.input })
	}
	return order
}

// listNextSteps returns a step for each of remaining that may come next. It ignores hints that contradict an outer join or each other.
func (g *joinGraph) listNextSteps(remaining []*joinInput, missing expression.ColumnSet, leftRowCount float64) (steps []joinStep) {
	for _, input := range remaining {
		if others := missing.Difference(input.columns); !input.needs(others) {
			steps = append(steps, g.newStep(input, others, leftRowCount))
		}
	}
	if ordered, _ := partition(steps, func(step joinStep) bool { return step.input.readOrder > 0 }); ordered != nil {
		return []joinStep{findMinimum(ordered, func(step joinStep) float64 { return float64(step.input.readOrder) })}
	}
	return preferMatches(steps, func(step joinStep) bool { return !step.input.predecessors.Intersects(missing) })
}

// newStep joins input by the conditions that it completes, given the columns that are missing after it.
func (g *joinGraph) newStep(input *joinInput, missing expression.ColumnSet, leftRowCount float64) joinStep {
	step := joinStep{input: input, conditions: input.conditions}
	completed, _ := partition(g.conditions, func(c joinCondition) bool {
		return c.columns.Intersects(input.columns) && !c.columns.Intersects(missing)
	})
	if input.kind == plan.InnerJoin {
		step.conditions = completed
	} else {
		step.filters = completed
	}
	switch matchCount := g.selectMethod(&step, leftRowCount); input.kind {
	case plan.InnerJoin:
		step.rowCount = leftRowCount * matchCount
	case plan.LeftJoin:
		step.rowCount = leftRowCount * max(matchCount, 1)
	case plan.SemiJoin:
		step.rowCount = leftRowCount * min(matchCount, 1)
	case plan.AntiJoin:
		step.rowCount = leftRowCount
	}
	return step
}
