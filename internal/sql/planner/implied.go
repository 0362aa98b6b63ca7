package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// addImpliedConditions adds, for each OR over several inputs or after the join, the equalities that all of its branches have, and for each input
// the OR of what the branches require of it. Those can serve as join keys and as index ranges.
func (g *joinGraph) addImpliedConditions() {
	_, spanning := partition(g.conditions, func(condition joinCondition) bool {
		return slices.ContainsFunc(g.inputs, func(input *joinInput) bool { return g.isLocal(condition, input) })
	})
	fallible, _ := partition(g.residual, func(e plan.Expression) bool { return !expression.IsVolatile(e) })
	for _, condition := range append(spanning, newJoinConditions(fallible...)...) {
		if matchCall(condition.expression, "or") == nil {
			continue
		}
		var branches [][]joinCondition
		for _, branch := range appendFlattened(nil, "or", condition.expression) {
			branches = append(branches, newJoinConditions(appendFlattened(nil, "and", branch)...))
		}
		for _, conjunct := range branches[0] {
			if isTrueForAll(branches, func(branch []joinCondition) bool { return slices.ContainsFunc(branch, conjunct.isSameColumnEquality) }) {
				g.conditions = append(g.conditions, conjunct)
			}
		}
		for _, input := range g.inputs {
			if implied := g.projectBranches(input, branches); implied != nil {
				g.conditions = append(g.conditions, newJoinConditions(implied)...)
			}
		}
	}
}

func isColumn(e plan.Expression) bool {
	_, matches := e.(*plan.Column)
	return matches
}

func (c joinCondition) isSameColumnEquality(other joinCondition) bool {
	isColumnEquality := func(e plan.Expression) bool {
		return matchCall(e, string(expression.Equal)) != nil && isTrueForAll(e.Operands(), isColumn)
	}
	return slices.Equal(c.columns, other.columns) && isColumnEquality(c.expression) && isColumnEquality(other.expression)
}

// projectBranches returns nil unless each branch compares a column of input with a value. It omits other expressions, which
// could fail on rows that the join would never have evaluated.
func (g *joinGraph) projectBranches(input *joinInput, branches [][]joinCondition) plan.Expression {
	var alternatives []plan.Expression
	for _, branch := range branches {
		local, _ := partition(branch, func(c joinCondition) bool {
			operands := c.expression.Operands()
			return len(c.columns) == 1 && c.columns.IsSubsetOf(input.columns) && len(operands) > 1 && isColumn(operands[0]) && expression.IsMovable(c.expression) &&
				!containsFallibleCall(c.expression)
		})
		switch len(local) {
		case 0:
			return nil
		case 1:
			alternatives = append(alternatives, local[0].expression)
		default:
			alternatives = append(alternatives, g.builder.newCondition("and", listExpressions(local)...))
		}
	}
	return g.builder.newCondition("or", alternatives...)
}

// propagateConstants adds a = constant for the first input if a = b and b = constant, so that it does not lock all its rows.
func (g *joinGraph) propagateConstants() {
	conditions := listExpressions(g.conditions)
	for _, input := range g.inputs[1:] {
		if table, isTable := g.builder.matchTable(input.node); isTable && input.kind == plan.InnerJoin {
			conditions = append(conditions, table.conditions...)
		}
	}
	constants := map[expression.ColumnID]plan.Expression{}
	for previousCount := -1; previousCount < len(constants); {
		previousCount = len(constants)
		for _, condition := range conditions {
			operands := matchCall(condition, string(expression.Equal))
			for side, operand := range operands {
				column, isColumn := operand.(*plan.Column)
				if !isColumn || constants[column.ID] != nil {
					continue
				}
				value := operands[1-side]
				if other, isColumn := value.(*plan.Column); isColumn && compareAlike(column.ValueType, other.ValueType) {
					value = constants[other.ID]
				}
				if value == nil || !isFixed(value, g.columns) {
					continue
				}
				implied := g.builder.newCondition(string(expression.Equal), column, value)
				if implied == nil || g.builder.matchOwnTypeComparison(implied) == nil {
					continue
				}
				if constants[column.ID] = value; g.inputs[0].columns.Contains(column.ID) {
					g.conditions = append(g.conditions, newJoinConditions(implied)...)
				}
			}
		}
	}
}
