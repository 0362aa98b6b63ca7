package planner

import (
	"cmp"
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

// propagateConstants repeats the comparisons of a column for an equal column of target, so that it does not lock all its rows. unread has
// the columns of target and of the inputs that follow it.
func (g *joinGraph) propagateConstants(target *joinInput, unread expression.ColumnSet) {
	conditions := listExpressions(g.conditions)
	for _, input := range g.inputs {
		if table, isTable := g.builder.matchTable(input.node); isTable && input.kind == plan.InnerJoin && input != target {
			conditions = append(conditions, table.conditions...)
		}
	}
	// sources maps a column to the equal one of target.
	sources := map[expression.ColumnID]*plan.Column{}
	for previousCount := -1; previousCount < len(sources); {
		previousCount = len(sources)
		for _, condition := range conditions {
			operands := matchCall(condition, string(expression.Equal))
			if operands == nil || !isTrueForAll(operands, isColumn) || !CompareAlike(operands[0].Type(), operands[1].Type()) {
				continue
			}
			for side, operand := range operands {
				column, source := operand.(*plan.Column), sources[operands[1-side].(*plan.Column).ID]
				if target.columns.Contains(column.ID) {
					sources[column.ID] = column
				} else if source != nil {
					sources[column.ID] = source
				}
			}
		}
	}
	for _, condition := range conditions {
		if implied := g.transferComparison(condition, sources, unread); implied != nil {
			g.conditions = append(g.conditions, newJoinConditions(implied)...)
		}
	}
}

// transferComparison returns what condition implies for the columns in sources, or nil unless it compares columns with constants in their own types.
func (g *joinGraph) transferComparison(condition plan.Expression, sources map[expression.ColumnID]*plan.Column, unread expression.ColumnSet) plan.Expression {
	if negated := matchCall(condition, "not"); negated != nil {
		if equivalent := g.builder.distributeNegation(negated[0]); equivalent != nil {
			return g.transferComparison(equivalent, sources, unread)
		}
		return g.builder.newCondition("not", g.transferComparison(negated[0], sources, unread))
	}
	if branches := matchCall(condition, "or"); branches != nil {
		branches = mapExpressions(branches, func(e plan.Expression) plan.Expression { return g.transferComparison(e, sources, unread) })
		if slices.Contains(branches, nil) {
			return nil
		}
		return g.builder.newCondition("or", branches...)
	}
	if conjuncts := matchCall(condition, "and"); conjuncts != nil {
		var implied plan.Expression
		for _, conjunct := range conjuncts {
			if term := g.transferComparison(conjunct, sources, unread); implied == nil {
				implied = term
			} else if term != nil {
				implied = g.builder.newCondition("and", implied, term)
			}
		}
		return implied
	}
	if comparison, left, right, isComparison := expression.MatchComparison(condition); isComparison && isFixed(left, unread) {
		condition = cmp.Or(g.builder.newCondition(string(comparison.Swap()), right, left), condition)
	}
	column := g.builder.matchOwnTypeComparison(condition)
	if column == nil || sources[column.ID] == nil || !isTrueForAll(condition.Operands()[1:], func(e plan.Expression) bool { return isFixed(e, unread) }) {
		return nil
	}
	return g.builder.newCondition(condition.(*expression.Call).Name, append([]plan.Expression{sources[column.ID]}, condition.Operands()[1:]...)...)
}

// distributeNegation returns the equivalent of NOT operand if operand is AND, OR or NOT, and otherwise nil.
func (b *Builder) distributeNegation(operand plan.Expression) plan.Expression {
	negate := func(e plan.Expression) plan.Expression { return b.newCondition("not", e) }
	if conjuncts := matchCall(operand, "and"); conjuncts != nil {
		return b.newCondition("or", mapExpressions(conjuncts, negate)...)
	} else if branches := matchCall(operand, "or"); branches != nil {
		return b.newCondition("and", mapExpressions(branches, negate)...)
	} else if negated := matchCall(operand, "not"); negated != nil {
		return negated[0]
	}
	return nil
}
