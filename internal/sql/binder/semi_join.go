package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL runs a single-table UPDATE with IN (subquery) or EXISTS as one of several tables, unless it has ORDER BY or LIMIT. It then buffers the new
// values if another table precedes the target, or if it reads an index that it changes. A buffered value sees no earlier assignment.

// buffering says whether MySQL buffers the values of an UPDATE.
type buffering uint8

const (
	neverBuffered buffering = iota
	bufferedBySomePlans
	alwaysBuffered
)

// predictBuffering requires an UPDATE of one table.
func predictBuffering(update *plan.Change) buffering {
	target, conditions := update.Targets[0], plan.ListTreeExpressions(update.Input)
	if !update.IsPlannedAsQuery || isUniqueLookup(&plan.Filter{Input: target.Scan, Conditions: conditions}) {
		return neverBuffered
	}
	result := predictIndexBuffering(target, conditions)
	for _, condition := range conditions {
		result = max(result, predictSemiJoinBuffering(condition, false))
	}
	return result
}

// hasSubqueryPredicate reports whether rows or an assignment has IN (subquery) or EXISTS.
func (c *change) hasSubqueryPredicate(rows plan.Node) bool {
	for _, assignments := range c.assignments {
		if slices.ContainsFunc(assignments, func(a plan.Assignment) bool { return a.Value != nil && containsSubqueryPredicate(a.Value) }) {
			return true
		}
	}
	return slices.ContainsFunc(plan.ListTreeExpressions(rows), containsSubqueryPredicate)
}

func containsSubqueryPredicate(root plan.Expression) bool {
	return expression.Contains(root, func(e plan.Expression) bool {
		_, isExists := e.(*expression.Exists)
		quantified, isQuantified := e.(*expression.Quantified)
		return isExists || isQuantified && quantified.Comparison == expression.Equal
	})
}

// predictIndexBuffering considers the indexes through which MySQL can find the rows of target that satisfy conditions.
func predictIndexBuffering(target plan.Target, conditions []plan.Expression) buffering {
	table := target.Scan.Table
	isChanged := func(part catalog.IndexPart) bool {
		return part.Expression == "" && (table.Columns[part.Column].OnUpdateCurrentTimestamp ||
			slices.ContainsFunc(target.Assignments, func(a plan.Assignment) bool { return a.ColumnIndex == part.Column }))
	}
	if slices.ContainsFunc(table.Primary.Parts, isChanged) {
		return alwaysBuffered
	}
	// Even for an equality, MySQL scans the table if the value is frequent.
	tested := listTestedColumns(conditions)
	if slices.ContainsFunc(table.ListUserIndexes(), func(index *catalog.Index) bool {
		return !index.Invisible && index.Parts[0].Expression == "" && tested.Contains(target.Scan.Output[index.Parts[0].Column].ID) &&
			slices.ContainsFunc(index.Parts, isChanged)
	}) {
		return bufferedBySomePlans
	}
	return neverBuffered
}

// listTestedColumns omits the columns that only a subquery reads or is compared with.
func listTestedColumns(conditions []plan.Expression) (columns expression.ColumnSet) {
	for _, condition := range conditions {
		switch condition := condition.(type) {
		case *plan.Column:
			columns = columns.Union(expression.NewColumnSet(condition))
		case *expression.Call:
			columns = columns.Union(listTestedColumns(condition.Operands()))
		}
	}
	return columns
}

// predictSemiJoinBuffering considers the subqueries that must have a row for condition to be true, or false if isNegated.
func predictSemiJoinBuffering(condition plan.Expression, isNegated bool) (result buffering) {
	switch condition := condition.(type) {
	case *expression.Exists:
		if !isNegated {
			return predictJoinOrderBuffering(condition.Query.Plan)
		}
	case *expression.Quantified:
		if !isNegated && condition.Comparison == expression.Equal {
			return predictJoinOrderBuffering(condition.Query.Plan)
		}
	case *expression.Call:
		negates := condition.Name == ast.OperatorNot || condition.Name == "is false"
		if negates || condition.Name == "is true" || condition.Name == ast.OperatorAnd && !isNegated || condition.Name == ast.OperatorOr && isNegated {
			for _, operand := range condition.Operands() {
				result = max(result, predictSemiJoinBuffering(operand, isNegated != negates))
			}
		}
	}
	return result
}

// predictJoinOrderBuffering considers whether MySQL reads the subquery of a semi join first, as it does with a constant table.
func predictJoinOrderBuffering(node plan.Node) buffering {
	switch node := node.(type) {
	case *plan.Project, *plan.Distinct, *plan.Sort, *plan.Limit:
	case *plan.Group:
		if len(node.Aggregates) > 0 {
			return neverBuffered
		}
	case *plan.Filter:
		if node.IncludesHaving {
			return neverBuffered
		}
		if isUniqueLookup(node) && !slices.ContainsFunc(node.Conditions, convertsTextColumn) {
			return alwaysBuffered
		}
	case *plan.Scan, *plan.Join, *plan.Derived, *plan.JSONTable:
		return bufferedBySomePlans
	default:
		return neverBuffered
	}
	return predictJoinOrderBuffering(plan.ListInputs(node)[0])
}

// convertsTextColumn applies expression.ConvertsText to the operands of condition.
func convertsTextColumn(condition plan.Expression) bool {
	_, left, right, isComparison := expression.MatchComparison(condition)
	if !isComparison {
		return false
	}
	column, value := left.Type(), right.Type()
	if isConstantOrVariable(left) {
		column, value = value, column
	}
	return expression.ConvertsText(column, value)
}

// isUniqueLookup reports whether filter compares each column of a unique index of its table with a constant.
func isUniqueLookup(filter *plan.Filter) bool {
	scan, isScan := filter.Input.(*plan.Scan)
	if !isScan {
		return false
	}
	fixedColumns := listFixedColumns(filter.Conditions)
	return slices.ContainsFunc(scan.Table.ListUserIndexes(), func(index *catalog.Index) bool {
		return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" || !fixedColumns.Contains(scan.Output[part.Column].ID)
		})
	})
}

// listFixedColumns returns the columns that conditions equate with a constant.
func listFixedColumns(conditions []plan.Expression) expression.ColumnSet {
	var fixed []plan.Expression
	for _, condition := range conditions {
		if comparison, left, right, _ := expression.MatchComparison(condition); comparison == expression.Equal {
			if isConstantOrVariable(left) {
				left, right = right, left
			}
			if _, isColumn := left.(*plan.Column); isColumn && isConstantOrVariable(right) {
				fixed = append(fixed, left)
			}
		}
	}
	return expression.ListColumns(fixed...)
}

func isConstantOrVariable(e plan.Expression) bool {
	variable, isVariable := e.(*expression.UserVariable)
	return isVariable && !variable.IsAssigned || expression.IsConstant(e)
}
