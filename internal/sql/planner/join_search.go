package planner

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

const (
	// minSearchedCost is the cost of the greedy order from which samples and a search take a small share of the join's time.
	minSearchedCost = 200_000
	// maxSearchedStepCount bounds the steps that are estimated for one join. The search is exhaustive for up to 9 inputs.
	maxSearchedStepCount = 60_000
	// maxSearchedInputCount is the number of bits in partialOrder.inputBits.
	maxSearchedInputCount = 64
)

// MarkPlainRead precedes BuildQuery if the statement locks no table of root that lacks a locking clause. Only such a query obeys
// join hints and has its join orders searched, because the order of any other statement decides which rows it locks or changes.
func (b *Builder) MarkPlainRead(root plan.Node) { b.plainRead = root }

// isPlainRead reports whether the statement takes no locks, and assumes that each execution agrees in that.
func (b *Builder) isPlainRead() bool {
	if b.plainRead != nil && !b.isPlainReadChecked {
		takesLocks := executor.LocksPlainReads(b.ctx)
		b.Assumptions = append(b.Assumptions, func(ctx *expression.Context) bool { return executor.LocksPlainReads(ctx) == takesLocks })
		if b.isPlainReadChecked = true; takesLocks || hasLockingClause(b.plainRead) {
			b.plainRead = nil
		}
	}
	return b.plainRead != nil
}

// findOrder returns the best greedy order, unless that is costly and the statement allows a search.
func (g *joinGraph) findOrder(above request) joinOrder {
	b, greedy := g.builder, g.selectOrder(above)
	if greedy.cost < minSearchedCost || len(g.inputs) > maxSearchedInputCount || !b.isPlainRead() || !isRestartable(b.plainRead) {
		return greedy
	}
	if b.samples == nil {
		b.samples = newTableSamples(b)
		clear(b.estimates)
	}
	for _, input := range g.inputs {
		clear(input.lookups)
	}
	g.isSearched = true
	return g.selectOrder(above)
}

// partialOrder is the best known order of some inputs.
type partialOrder struct {
	joinOrder
	// inputBits has the bit of each index in joinGraph.inputs that the order has, and missing the columns of the others.
	inputBits uint64
	missing   expression.ColumnSet
}

// getRank adds the least cost of the next step.
func (o *partialOrder) getRank() float64 { return o.cost + o.rowCount*hashProbeCost }

// searchOrder completes an order of one input by dynamic programming over the sets of inputs.
func (g *joinGraph) searchOrder(start joinOrder) joinOrder {
	first, inputCount := start.steps[0].input, len(g.inputs)
	maxOrderCount := max(maxSearchedStepCount/(inputCount*inputCount*inputCount), 1)
	orders := []partialOrder{{start, 1 << slices.Index(g.inputs, first), g.columns.Difference(first.columns)}}
	for range inputCount - 1 {
		var extended []partialOrder
		for i := range orders {
			extended = g.appendExtensions(extended, &orders[i])
		}
		slices.SortStableFunc(extended, func(a, b partialOrder) int { return cmp.Compare(a.getRank(), b.getRank()) })
		isKept := map[uint64]bool{}
		orders = orders[:0]
		for _, order := range extended {
			if !isKept[order.inputBits] && len(orders) < maxOrderCount {
				orders, isKept[order.inputBits] = append(orders, order), true
			}
		}
	}
	return orders[0].joinOrder
}

// appendExtensions appends order with each input that may come next. It forms a cross product only if it must.
func (g *joinGraph) appendExtensions(dst []partialOrder, order *partialOrder) []partialOrder {
	var remaining []*joinInput
	for i, input := range g.inputs {
		if order.inputBits&(1<<i) == 0 {
			remaining = append(remaining, input)
		}
	}
	steps := preferMatches(g.listNextSteps(remaining, order.missing, order.rowCount), func(step joinStep) bool {
		return len(step.conditions) > 0 || step.input.outer.Intersects(g.columns) || step.rowCount <= order.rowCount
	})
	for _, step := range steps {
		dst = append(dst, partialOrder{
			joinOrder{graph: g, estimate: estimate{step.rowCount, order.cost + step.cost}, steps: append(slices.Clip(order.steps), step)},
			order.inputBits | 1<<slices.Index(g.inputs, step.input), order.missing.Difference(step.input.columns),
		})
	}
	return dst
}

// preferMatches removes the items that do not match, unless none does.
func preferMatches[T any](items []T, matches func(T) bool) []T {
	if !slices.ContainsFunc(items, matches) {
		return items
	}
	return slices.DeleteFunc(items, func(item T) bool { return !matches(item) })
}
