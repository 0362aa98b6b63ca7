package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// findFilterAfterLookup returns executor.Scan.AfterLookup, which omits the comparisons of integers that the spans enforce.
// conditions are those of scan before their compilation.
func (r *restriction) findFilterAfterLookup(scan *executor.Scan, conditions []plan.Expression) *executor.RowFilter {
	if len(scan.Passes) != 1 || len(scan.Conditions) != len(conditions) || r.readsComputedColumn() {
		return nil
	}
	pass := &scan.Passes[0]
	// In a locking read, a row may be newer than its entry in a secondary index.
	if pass.Index != r.Table.Primary || pass.SearchedTable != nil || pass.Sample != nil || countTerms(&pass.Condition) != countTerms(&r.Conjunction) {
		return nil
	}
	// The compilation reorders conditions.
	_, remaining := partition(conditions, r.isIntegerLookup)
	_, compiled := partition(scan.Conditions, r.isIntegerLookup)
	if len(remaining) != len(compiled) {
		return nil
	}
	needed := r.outputs.Union(expression.ListColumns(remaining...))
	return &executor.RowFilter{Conditions: compiled, Decoded: expression.ListColumns(conditions...).Intersection(r.columns).Intersection(needed)}
}

func countTerms(conjunction *keyrange.Conjunction) (count int) {
	conjunction.VisitTerms(func(*keyrange.Term) { count++ })
	return count
}

// isIntegerLookup reports whether condition is a range or consists of equalities, and each of its comparisons is of integers and a term.
func (r *restriction) isIntegerLookup(condition plan.Expression) bool {
	count, ok := countIntegerEqualities(condition)
	if call, isCall := condition.(*expression.Call); isCall && slices.Contains([]string{"<", "<=", ">", ">=", "between"}, call.Name) {
		count, ok = len(call.Operands())-1, isTrueForAll(call.Operands(), isPlainInteger)
	}
	if !ok {
		return false
	}
	var terms keyrange.Conjunction
	plan.Modify(r, func(copied *restriction) { copied.operands = nil }).addCondition(&terms, condition)
	return countTerms(&terms) == count
}

// countIntegerEqualities reports false if e has anything but AND, OR, and = or IN of integers that need no computation.
func countIntegerEqualities(e plan.Expression) (count int, ok bool) {
	call, isCall := e.(*expression.Call)
	if !isCall {
		return 0, false
	}
	switch operands := call.Operands(); call.Name {
	case "and", "or":
		for _, operand := range operands {
			operandCount, ok := countIntegerEqualities(operand)
			if !ok {
				return 0, false
			}
			count += operandCount
		}
		return count, true
	case "=", "in":
		return len(operands) - 1, isTrueForAll(operands, isPlainInteger)
	case expression.RowCallPrefix + "=":
		return len(operands) / 2, isTrueForAll(operands, isPlainInteger)
	}
	return 0, false
}

func isPlainInteger(e plan.Expression) bool {
	switch e.(type) {
	case *plan.Column, *expression.Parameter, *expression.Constant:
		return e.Type().Kind.IsInteger()
	}
	return false
}
