package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// checkStatefulMembers refuses IN (SELECT f() ...) in query if f may return another value for each call. MySQL chooses by cost
// whether it runs that subquery once or for each row.
func (p *writePlanner) checkStatefulMembers(query plan.Node, target *catalog.Table) {
	for _, root := range plan.ListTreeExpressions(query) {
		expression.Visit(root, func(e plan.Expression) {
			if quantified, isQuantified := e.(*expression.Quantified); isQuantified && quantified.Comparison == expression.Equal &&
				len(quantified.Query.Outer) == 0 && selectsStatefulCall(quantified.Query.Plan, target.QualifiedName()) {
				p.err = sqlerror.NewUnsupported("a write with IN (SELECT f() ...) whose stored function has side effects or reads the target; call it in an earlier statement")
			}
		})
	}
}

// getConstantCallUses returns nil unless e is a stored function of constants.
func getConstantCallUses(e plan.Expression) *expression.RoutineUses {
	if !isVolatileStoredCall(e) || len(expression.ListColumns(e)) > 0 {
		return nil
	}
	return &e.(*expression.Function).Definition.Uses
}

func isConstantCallWithEffects(e plan.Expression) bool {
	return expression.IsCallWithEffects(e) && len(expression.ListColumns(e)) == 0
}

// comparesColumnWithStatefulCall reports whether e compares a column with a stored function of constants that has side effects. MySQL calls a
// DETERMINISTIC one only once.
func comparesColumnWithStatefulCall(e plan.Expression) bool {
	_, _, _, isComparison := expression.MatchComparison(e)
	return isComparison && len(expression.ListColumns(e)) > 0 &&
		expression.Contains(e, func(operand plan.Expression) bool {
			return isConstantCallWithEffects(operand) && !isDeterministicCall(operand)
		})
}

// selectsStatefulCall reports whether query selects a stored function of constants that has side effects or reads targetName, or
// selects its rows by one that has side effects.
func selectsStatefulCall(query plan.Node, targetName string) bool {
	switch query := query.(type) {
	case *plan.Project:
		if slices.ContainsFunc(query.Items, func(item plan.Definition) bool {
			return expression.Contains(item.Value, func(e plan.Expression) bool {
				uses := getConstantCallUses(e)
				return isConstantCallWithEffects(e) || uses != nil && slices.Contains(uses.ReadTables, targetName) && len(expression.ListColumns(item.Value)) == 0
			})
		}) {
			return true
		}
		targetName = ""
	case *plan.Filter:
		if slices.ContainsFunc(query.Conditions, func(e plan.Expression) bool { return expression.Contains(e, comparesColumnWithStatefulCall) }) {
			return true
		}
	case *plan.Derived:
		return false
	case *plan.SetOperation: // A union may add the result of a lookup function to a list.
		targetName = ""
	}
	return slices.ContainsFunc(plan.ListInputs(query), func(input plan.Node) bool { return selectsStatefulCall(input, targetName) })
}
