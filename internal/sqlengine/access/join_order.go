package access

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/sqlerror"
)

// Relative costs of joins, in rows of a scan of the primary index.
const (
	lookupCost = 8
	hashCost   = 2
	// hashSetupCost favors lookups in small tables. They lock fewer rows, and their plans can be reused.
	hashSetupCost = 500
	// conditionSelectivity applies to conditions that no index serves.
	conditionSelectivity = 0.3
	// unknownRowCount is assumed for an input without stored tables.
	unknownRowCount = 100
	// maxFirstInputs bounds the inputs that are tried as the first one.
	maxFirstInputs = 6
)

// errNestedLateralJoin exists because the executor of a lateral join misplaces the columns of an enclosing row.
var errNestedLateralJoin = sqlerror.NewUnsupported("a LATERAL join inside a subquery or the right operand of another join")

func hasLateralJoin(ctx *sql.Context, root sql.Node) (isFound bool) {
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		join, isJoin := node.(*plan.JoinNode)
		isFound = isFound || isJoin && join.Op.IsLateral()
		return !isFound
	})
	return isFound
}

// joinStep adds one input to the rows so far.
type joinStep struct {
	input *joinInput
	// conditions decide whether two rows match. filters apply to the result of an outer join.
	conditions, filters []joinCondition
	// probe and build are set for a hash join. Without them or a lookup, each row rereads the input.
	isLookup       bool
	probe, build   expression.Tuple
	cost, rowCount float64
}

// chooseJoin orders a tree of joins greedily from each promising first input. It replaces go-mysql-server's memo, which
// loses conditions when it reorders outer joins, and knows nothing of rows per key.
func chooseJoin(ctx *sql.Context, root sql.Node, above request) (sql.Node, bool, error) {
	graph := newJoinGraph(ctx, root)
	if slices.ContainsFunc(graph.inputs[1:], func(input *joinInput) bool { return hasLateralJoin(ctx, input.node) }) {
		return nil, false, errNestedLateralJoin
	}
	getState(ctx).UsedStatistics = true
	limit, err := mysqlcompat.EvaluateCount(ctx, above.counts...)
	for i := 0; i < len(graph.inputs) && err == nil; i++ {
		graph.inputs[i].rowCount, graph.inputs[i].scanCost, err = estimateNode(ctx, graph.inputs[i].node)
	}
	if err != nil {
		return nil, false, err
	}
	var best []joinStep
	var bestCost float64
	for _, start := range graph.listStarts(ctx) {
		steps, err := start.graph.orderFrom(ctx, start.first)
		if err != nil {
			return nil, false, err
		}
		if cost := sumCosts(ctx, steps, above.order, float64(limit)); best == nil || cost < bestCost {
			best, bestCost = steps, cost
		}
	}
	// A join copies the columns of its inputs.
	above.reusesRow = true
	node, isOrdered, err := choosePaths(ctx, addFilter(ctx, best[0].input.node, best[0].conditions), above)
	for i := 1; i < len(best) && err == nil; i++ {
		node, err = best[i].join(ctx, node)
	}
	if err == nil && graph.residual != nil {
		node, err = chooseSubqueryPaths(ctx, plan.NewFilter(ctx, expression.JoinAnd(graph.residual...), node))
	}
	return node, isOrdered, err
}

type joinStart struct {
	graph *joinGraph
	first *joinInput
}

// listStarts begins with the first input of the statement's text, which wins a tie.
func (g *joinGraph) listStarts(ctx *sql.Context) (starts []joinStart) {
	for _, input := range g.inputs {
		if input.assignsVariables && input.kind == plan.JoinTypeInner && !g.isOrderFixed {
			return []joinStart{{g, input}}
		}
	}
	for i := 1; i < len(g.inputs) && !g.isOrderFixed; i++ {
		if g.inputs[i].kind == plan.JoinTypeInner {
			starts = append(starts, joinStart{g, g.inputs[i]})
		} else if converted := g.convertSemiJoin(ctx, i); converted != nil {
			starts = append(starts, joinStart{converted, converted.inputs[i]})
		}
	}
	slices.SortStableFunc(starts, func(a, b joinStart) int { return cmp.Compare(a.first.scanCost, b.first.scanCost) })
	return append([]joinStart{{g, g.inputs[0]}}, starts[:min(len(starts), maxFirstInputs-1)]...)
}

func sumCosts(ctx *sql.Context, steps []joinStep, order []orderColumn, limit float64) (cost float64) {
	for _, step := range steps {
		cost += step.cost
	}
	if order == nil {
		return cost
	}
	rowCount := steps[len(steps)-1].rowCount
	reference, isTable := matchTableReference(steps[0].input.node)
	if !isTable || !slices.ContainsFunc(reference.newRestriction(ctx).listCandidates(order), func(c candidate) bool { return c.givesOrder }) {
		return cost + rowCount*sortedRowCost
	}
	if limit > 0 && limit < rowCount {
		return cost * limit / rowCount
	}
	return cost
}

func estimateNode(ctx *sql.Context, node sql.Node) (rowCount, cost float64, err error) {
	if reference, ok := matchTableReference(node); ok {
		cheapest, err := reference.newRestriction(ctx).findCheapest(ctx)
		if rowCount = cheapest.rowCount; reference.filter != nil && !cheapest.isRestricted {
			rowCount = max(rowCount*conditionSelectivity, 1)
		}
		return rowCount, cheapest.getScanCost(), err
	}
	if len(node.Children()) == 0 {
		return unknownRowCount, unknownRowCount, nil
	}
	for _, child := range node.Children() {
		childRowCount, childCost, err := estimateNode(ctx, child)
		if err != nil {
			return 0, 0, err
		}
		rowCount, cost = max(rowCount, childRowCount), cost+childCost
	}
	switch node := node.(type) {
	case *plan.GroupBy:
		if rowCount = max(rowCount*conditionSelectivity, 1); len(node.GroupByExprs) == 0 {
			rowCount = 1
		}
	case *plan.Limit:
		if limit, err := mysqlcompat.EvaluateCount(ctx, node.Limit); err == nil {
			rowCount = max(min(rowCount, float64(limit)), 1)
		}
	}
	return rowCount, cost, nil
}

func (g *joinGraph) orderFrom(ctx *sql.Context, first *joinInput) ([]joinStep, error) {
	remaining := slices.DeleteFunc(slices.Clone(g.inputs), func(input *joinInput) bool { return input == first })
	missing := g.columns.Difference(first.columns)
	steps := []joinStep{{input: first, cost: first.scanCost, rowCount: first.rowCount}}
	for _, condition := range g.conditions {
		if !condition.columns.Intersects(missing) {
			steps[0].conditions = append(steps[0].conditions, condition)
		}
	}
	for len(remaining) > 0 {
		var best joinStep
		for _, input := range remaining {
			others := missing.Difference(input.columns)
			if best.input != nil && g.isOrderFixed || slices.ContainsFunc(input.conditions, func(c joinCondition) bool { return c.columns.Intersects(others) }) {
				continue
			}
			step := g.newStep(input, others)
			if err := step.chooseMethod(ctx, steps[len(steps)-1].rowCount); err != nil {
				return nil, err
			}
			// Each row of the result costs at least a lookup in the next step.
			if best.input == nil || step.cost+step.rowCount*lookupCost < best.cost+best.rowCount*lookupCost {
				best = step
			}
		}
		steps, missing = append(steps, best), missing.Difference(best.input.columns)
		remaining = slices.DeleteFunc(remaining, func(input *joinInput) bool { return input == best.input })
	}
	return steps, nil
}

// newStep assigns the conditions that input completes, given the columns that are missing after it.
func (g *joinGraph) newStep(input *joinInput, missing sql.ColSet) joinStep {
	step := joinStep{input: input, conditions: input.conditions}
	for _, condition := range g.conditions {
		switch {
		case !condition.columns.Intersects(input.columns) || condition.columns.Intersects(missing):
		case input.kind == plan.JoinTypeInner:
			step.conditions = append(step.conditions, condition)
		default:
			step.filters = append(step.filters, condition)
		}
	}
	return step
}

func (r tableReference) newLookup(ctx *sql.Context, conditions []joinCondition) *restriction {
	restriction := r.newRestriction(ctx)
	for _, condition := range conditions {
		if mysqlcompat.IsMovable(condition.Expression) {
			restriction.addCondition(ctx, &restriction.conjunction, condition.Expression)
		}
	}
	return restriction
}

func (s *joinStep) chooseMethod(ctx *sql.Context, leftRowCount float64) error {
	input := s.input
	matchCount, locksRows := input.rowCount, false
	if s.cost = leftRowCount * (lookupCost + input.scanCost); len(s.conditions) > 0 {
		matchCount = max(matchCount*conditionSelectivity, 1)
	}
	if reference, ok := matchTableReference(input.node); ok {
		if restriction := reference.newLookup(ctx, s.conditions); len(restriction.operands) > len(reference.newRestriction(ctx).operands) {
			cheapest, err := restriction.findCheapest(ctx)
			if err != nil {
				return err
			}
			if cheapest.isRestricted && cheapest.getScanCost() <= input.scanCost+lookupCost*secondaryRowCost {
				s.isLookup, s.cost = true, leftRowCount*(lookupCost+cheapest.getScanCost())
				matchCount, locksRows = min(cheapest.rowCount, input.rowCount), reference.table.Options.Exclusive || reference.table.Options.Shared
			}
		}
	}
	cost := input.scanCost + hashCost*(input.rowCount+leftRowCount)
	if s.isLookup {
		cost += hashSetupCost
	}
	if probe, build := input.findHashKeys(ctx, s.conditions); build != nil && cost < s.cost && !locksRows && input.isInvariant(ctx) {
		if !s.isLookup {
			matchCount = max(input.rowCount/leftRowCount, 1)
		}
		s.isLookup, s.probe, s.build, s.cost = false, probe, build, cost
	}
	if s.rowCount = leftRowCount * matchCount; input.kind.IsPartial() {
		s.rowCount = leftRowCount
	}
	return nil
}

func (s *joinStep) join(ctx *sql.Context, left sql.Node) (_ sql.Node, err error) {
	var right sql.Node
	kind := s.input.kind
	if s.isLookup {
		if right, err = chooseSubqueryPaths(ctx, s.input.node); err == nil {
			reference, _ := matchTableReference(right)
			right, _, err = reference.applyRestriction(ctx, reference.newLookup(ctx, s.conditions), request{reusesRow: true})
		}
		kind = kind.AsLookup()
	} else if right, _, err = choosePaths(ctx, s.input.node, request{}); err == nil && s.build != nil {
		kind = kind.AsHash()
		right = plan.NewHashLookup(ctx, right, s.build, s.probe, kind)
	}
	if err != nil {
		return nil, err
	}
	condition := sql.Expression(expression.NewLiteral(int64(1), types.Int64))
	if len(s.conditions) > 0 {
		condition = joinConditions(s.conditions)
	}
	joined, err := chooseSubqueryPaths(ctx, plan.NewJoin(ctx, left, right, kind, condition))
	return addFilter(ctx, joined, s.filters), err
}

func joinConditions(conditions []joinCondition) sql.Expression {
	conjuncts := make([]sql.Expression, len(conditions))
	for i, condition := range conditions {
		conjuncts[i] = condition.Expression
	}
	return expression.JoinAnd(conjuncts...)
}

func addFilter(ctx *sql.Context, node sql.Node, conditions []joinCondition) sql.Node {
	if len(conditions) == 0 {
		return node
	}
	if filter, ok := node.(*plan.Filter); ok {
		return plan.NewFilter(ctx, expression.NewAnd(filter.Expression, joinConditions(conditions)), filter.Child)
	}
	return plan.NewFilter(ctx, joinConditions(conditions), node)
}
