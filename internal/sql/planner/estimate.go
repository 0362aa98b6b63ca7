package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

const (
	// conditionSelectivity applies to conditions that no index serves.
	conditionSelectivity = 0.3
	// unknownRowCount is assumed for an input without stored tables, and systemRowCount for a system table.
	unknownRowCount, systemRowCount = 20, 1000
)

// estimate describes reading all rows of a node.
type estimate struct{ rowCount, cost float64 }

// estimateSelectivity guesses the share of rows that satisfy conditions that no index serves. The constants are MySQL's.
func estimateSelectivity(conditions ...plan.Expression) float64 {
	const minSelectivity = 1e-9
	product := 1.0
	for _, condition := range conditions {
		product *= estimateConditionSelectivity(condition)
	}
	return max(product, minSelectivity)
}

func estimateConditionSelectivity(condition plan.Expression) (selectivity float64) {
	const equalitySelectivity = 0.1
	call, isCall := condition.(*expression.Call)
	if !isCall {
		return conditionSelectivity
	}
	switch operands := call.Operands(); call.Name {
	case "and":
		return estimateSelectivity(operands...)
	case "or":
		for _, operand := range operands {
			selectivity += estimateConditionSelectivity(operand)
		}
		return min(selectivity, 1)
	case "not":
		return max(1-estimateSelectivity(operands...), equalitySelectivity)
	case "in":
		return min(equalitySelectivity*float64(len(operands)-1), 0.5)
	case "=", "<=>", "isnull", "like", "between":
		return equalitySelectivity
	}
	return conditionSelectivity
}

// serves reports whether the ranges of c account for condition.
func (r *restriction) serves(c candidate, condition plan.Expression) bool {
	indexes := r.listPositions(expression.ListColumns(condition))
	for _, operand := range condition.Operands() {
		if column := r.findGeneratedColumn(operand); column != nil {
			indexes = append(indexes, r.FindColumnIndex(column.ID))
		}
	}
	if !c.isRestricted || c.index == nil || len(indexes) == 0 {
		return c.isRestricted || len(indexes) == 0
	}
	return slices.ContainsFunc(indexes, func(index int) bool { return hasPart(c.index.Parts, index) })
}

func (b *Builder) estimate(node plan.Node) estimate {
	result, isKnown := b.estimates[node]
	if !isKnown {
		result = b.computeEstimate(node)
		result.rowCount = max(result.rowCount, 1)
		b.estimates[node] = result
	}
	return result
}

func (b *Builder) computeEstimate(node plan.Node) (total estimate) {
	if table, isTable := b.matchTable(node); isTable {
		if b.findHashedKeys(table) != nil {
			return estimate{1, hashProbeCost + executor.LookupCost}
		}
		r := b.newRestriction(table)
		cheapest := r.findCheapest()
		_, unserved := partition(table.conditions, func(e plan.Expression) bool { return r.serves(cheapest, e) })
		return estimate{cheapest.rowCount * b.estimateFilter(table, unserved), cheapest.getScanCost()}
	}
	if b.isJoin(node) {
		return b.newJoinGraph(node).findOrder(request{}).estimate
	}
	for _, input := range plan.ListInputs(node) {
		part := b.estimate(input)
		total = estimate{total.rowCount + part.rowCount, total.cost + part.cost}
	}
	switch node := node.(type) {
	case *plan.Values:
		return estimate{float64(len(node.Rows)), float64(len(node.Rows))}
	case *plan.JSONTable, *plan.WorkingScan:
		return estimate{unknownRowCount, unknownRowCount}
	case *plan.SystemScan:
		return estimate{systemRowCount, systemRowCount}
	case *plan.Group:
		if total.rowCount *= conditionSelectivity; len(node.Keys) == 0 {
			total.rowCount = 1
		}
	case *plan.Filter:
		if total.rowCount *= estimateSelectivity(node.Conditions...); b.selectsOneTable(node) {
			total.cost = total.rowCount
		}
	case *plan.Limit:
		if node.Count != nil {
			total.rowCount = min(total.rowCount, b.evaluateLimit(node.Count))
		}
	}
	return total
}
