package planner

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// Relative costs of joins, in rows of a scan of the primary index.
const (
	// The costs of storing a row in a hash table, of looking up a key, and of testing a row that it finds.
	hashBuildCost, hashProbeCost, hashMatchCost = 4, 2, 0.5
	// hashSetupCost favors lookups in small tables, which lock fewer rows.
	hashSetupCost = 500
	// fallibleHashPenalty favors lookups if a condition can fail, because a hash table evaluates it for unmatched rows too.
	fallibleHashPenalty = 10
	// Above maxHashedRows, a hash table may not fit in memory, so any index is preferred.
	maxHashedRows = 500_000
	// derivedLookupCost is the cost of starting one evaluation of a derived table.
	derivedLookupCost = 3 * executor.LookupCost
	// maxLookupDepth bounds the nested derived tables that are estimated with the keys of a join, because each level multiplies the work.
	maxLookupDepth = 3
	// maxLookupCount bounds those estimates in the whole statement.
	maxLookupCount = 200
)

// lookup is an input with the conditions of its join inside. Its estimate is for one left row.
type lookup struct {
	estimate
	// node is nil if the input should not be evaluated repeatedly.
	node plan.Node
	// usesKeys says that an index serves one of those conditions.
	usesKeys, takesLocks bool
}

func (g *joinGraph) planLookup(input *joinInput, conditions []plan.Expression) lookup {
	key := fmt.Sprint(expression.ListColumns(conditions...))
	planned, isPlanned := input.lookups[key]
	if isPlanned {
		return planned
	}
	b, whole := g.builder, g.builder.estimate(input.node)
	planned.estimate = estimate{whole.rowCount * estimateSelectivity(conditions...), derivedLookupCost + whole.cost}
	switch table, isTable := b.matchTable(input.node); {
	case input.isVolatile:
	case isTable:
		planned = b.planTableLookup(table, conditions, whole.rowCount)
	case len(conditions) > 0 && b.lookupDepth < maxLookupDepth && b.lookupCount < maxLookupCount:
		b.lookupDepth, b.lookupCount = b.lookupDepth+1, b.lookupCount+1
		node := b.pushConditions(input.node, conditions)
		if restricted := b.estimate(node); restricted.cost < whole.cost {
			planned = lookup{estimate: estimate{restricted.rowCount, derivedLookupCost + restricted.cost}, node: node, usesKeys: true}
		}
		b.lookupDepth--
	}
	input.lookups[key] = planned
	return planned
}

// planTableLookup requires the number of rows that pass the table's own conditions.
func (b *Builder) planTableLookup(table filteredTable, conditions []plan.Expression, filteredRowCount float64) lookup {
	fallible, infallible := partition(conditions, containsFallibleCall)
	r := b.newRestriction(filteredTable{table.Scan, slices.Concat(infallible, table.conditions, fallible)})
	cheapest := r.findCheapest()
	isServed := func(e plan.Expression) bool { return r.serves(cheapest, e) }
	servedKeys, unservedKeys := partition(conditions, isServed)
	selectivity := estimateSelectivity(unservedKeys...)
	if served, unserved := partition(table.conditions, isServed); served == nil && unserved != nil {
		selectivity *= min(filteredRowCount/r.estimateTableRows(), 1)
	} else {
		selectivity *= b.estimateFilter(table, unserved)
	}
	return lookup{estimate: estimate{min(cheapest.rowCount*selectivity, filteredRowCount), executor.LookupCost + cheapest.getScanCost()},
		node: plan.AddFilter(table.Scan, r.conditions), usesKeys: cheapest.isRestricted && servedKeys != nil, takesLocks: table.Options.TakesLocks()}
}

// selectMethod sets the method and the cost of step, and returns the matches of one left row.
func (g *joinGraph) selectMethod(step *joinStep, leftRowCount float64) (matchCount float64) {
	input := step.input
	whole, nested := g.builder.estimate(input.node), g.planLookup(input, listExpressions(step.conditions))
	if input.kind.IsPartial() && nested.usesKeys { // It stops at the first match.
		nested.cost = executor.LookupCost + nested.cost/max(nested.rowCount, 1)
	}
	step.lookup, step.cost, matchCount = nested.node, leftRowCount*nested.cost, nested.rowCount
	isSampled := false
	if g.isSearched && !input.outer.Intersects(g.columns) {
		var selectivity float64
		if selectivity, isSampled = g.builder.samples.estimateJoin(step.conditions); isSampled {
			matchCount = whole.rowCount * selectivity
		}
	}
	if input.isChanging {
		if step.lookup == nil {
			step.lookup = g.builder.pushConditions(input.node, listExpressions(step.conditions))
		}
		return matchCount
	}
	if input.outer.Intersects(g.columns) || nested.usesKeys && nested.takesLocks {
		return matchCount
	}
	keys, testedCount := g.builder.findHashKeys(input.columns, step.conditions), whole.rowCount
	if keys != nil {
		if !nested.usesKeys && !isSampled {
			matchCount = max(whole.rowCount/max(leftRowCount, 1), 1)
		}
		testedCount = matchCount
	}
	cost := whole.cost + hashBuildCost*whole.rowCount + leftRowCount*(hashProbeCost+hashMatchCost*testedCount)
	if nested.usesKeys || keys == nil {
		cost = (cost + hashSetupCost) * max(whole.rowCount/maxHashedRows, 1)
	}
	if keys != nil && !nested.usesKeys && g.reusesHashTable(input) {
		cost = leftRowCount * (hashProbeCost + hashMatchCost)
	}
	maxHashCost := step.cost
	if nested.usesKeys && slices.ContainsFunc(append(listExpressions(step.conditions), plan.ListTreeExpressions(input.node)...), containsFallibleCall) {
		maxHashCost /= fallibleHashPenalty
	}
	if nested.node == nil || cost < maxHashCost {
		step.lookup, step.keys, step.cost = nil, keys, cost
	}
	return matchCount
}

func (b *Builder) buildJoin(root plan.Node, above request) (executor.Operator, bool) {
	order := b.newJoinGraph(root).findOrder(above)
	above.acceptRisk(order.isRisky)
	g, first := order.graph, order.steps[0]
	operator, isOrdered := g.buildSteps(order.steps, above.forInput(b.estimate(first.input.node).rowCount/order.rowCount, g.residual...))
	return b.addFilterOperator(operator, g.residual), isOrdered
}

func (b *Builder) addFilterOperator(input executor.Operator, conditions []plan.Expression) executor.Operator {
	if len(conditions) == 0 {
		return input
	}
	return &executor.Filter{Input: input, Conditions: b.compileConditions(conditions)}
}

// buildSteps passes above on to the first step, with the columns that the others read.
func (g *joinGraph) buildSteps(steps []joinStep, above request) (_ executor.Operator, isOrdered bool) {
	b, step := g.builder, steps[len(steps)-1]
	input, conditions, filters := step.input, listExpressions(step.conditions), listExpressions(step.filters)
	if len(steps) == 1 {
		return b.build(plan.AddFilter(input.node, conditions), above)
	}
	outputs := above.required.Union(expression.ListColumns(filters...))
	above.required = outputs.Union(expression.ListColumns(conditions...)).Union(input.outer)
	join := &executor.Join{Kind: input.kind}
	if join.Left, isOrdered = g.buildSteps(steps[:len(steps)-1], above); input.kind == plan.LeftJoin || input.kind == plan.AntiJoin {
		join.Nullable = outputs.Intersection(input.columns)
	}
	switch _, isTable := b.matchTable(input.node); {
	case step.lookup != nil && isTable && len(steps) == 2 && input.kind == plan.InnerJoin && hasAtMostOneRow(steps[0].input.node):
		join.Method, above.required, above.limit = "Lookup", outputs, above.limit*max(step.rowCount, 1)
		join.Right, isOrdered = b.build(step.lookup, above)
	case step.lookup != nil && isTable:
		join.Method, join.Right = "Lookup", b.buildAll(step.lookup, outputs)
	case step.lookup != nil:
		join.Method, join.Right = "ForEachKey", b.buildAll(step.lookup, outputs)
	case input.outer.Intersects(g.columns):
		join.Method, join.Right, join.Conditions = "Lateral", b.buildAll(input.node, above.required), b.compileConditions(conditions)
	default:
		table := &executor.HashLookup{Input: b.buildAll(input.node, above.required), Saved: above.required.Intersection(input.columns), Outer: input.outer}
		for _, key := range step.keys {
			table.Keys = append(table.Keys, executor.HashKey{Probe: b.compile(key.Probe), Build: b.compile(key.Build), Comparator: key.Comparator})
		}
		if slices.ContainsFunc(conditions, containsFallibleCall) {
			join.Guards, conditions = partition(conditions, func(e plan.Expression) bool { return isFixed(e, input.columns) && !containsFallibleCall(e) })
			join.Guards = b.compileConditions(join.Guards)
		}
		join.Method, join.Right, join.Conditions = "Hash", table, b.compileConditions(conditions)
	}
	return b.addFilterOperator(join, filters), isOrdered
}

func hasAtMostOneRow(node plan.Node) bool {
	switch node := node.(type) {
	case *plan.Project, *plan.Filter, *plan.Derived:
		return hasAtMostOneRow(plan.ListInputs(node)[0])
	case *plan.Group:
		return len(node.Keys) == 0
	case *plan.Values:
		return len(node.Rows) == 1
	}
	return false
}
