package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// mayReadSubqueryFirst reports whether MySQL may run a single-table write of rows as a join that starts with the table of a subquery.
// ORDER BY and LIMIT prevent that.
func mayReadSubqueryFirst(rows plan.Node) bool {
	filter, isFilter := rows.(*plan.Filter)
	return isFilter && !isUniqueLookup(filter) && slices.ContainsFunc(filter.Conditions, func(condition plan.Expression) bool {
		switch condition := condition.(type) {
		case *expression.Exists:
			return joinsTables(condition.Query.Plan)
		case *expression.Quantified:
			return condition.Comparison == expression.Equal && joinsTables(condition.Query.Plan)
		}
		return false
	})
}

// joinsTables reports whether a subquery can become a semi join with a table that MySQL does not treat as a constant.
func joinsTables(node plan.Node) bool {
	switch node := node.(type) {
	case *plan.Project:
		return joinsTables(node.Input)
	case *plan.Distinct:
		return joinsTables(node.Input)
	case *plan.Sort:
		return joinsTables(node.Input)
	case *plan.Group:
		return len(node.Aggregates) == 0 && joinsTables(node.Input)
	case *plan.Filter:
		return !isUniqueLookup(node) && joinsTables(node.Input)
	case *plan.Scan, *plan.Join, *plan.Derived:
		return true
	}
	return false
}

// isUniqueLookup reports whether filter compares each column of a unique index of its table with a constant.
func isUniqueLookup(filter *plan.Filter) bool {
	scan, isScan := filter.Input.(*plan.Scan)
	if !isScan {
		return false
	}
	var fixed []plan.Expression
	for _, condition := range filter.Conditions {
		if comparison, left, right, _ := expression.MatchComparison(condition); comparison == expression.Equal {
			if isConstantOrVariable(left) {
				left, right = right, left
			}
			if _, isColumn := left.(*plan.Column); isColumn && isConstantOrVariable(right) {
				fixed = append(fixed, left)
			}
		}
	}
	fixedColumns := expression.ListColumns(fixed...)
	return slices.ContainsFunc(scan.Table.ListUserIndexes(), func(index *catalog.Index) bool {
		return index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" || !fixedColumns.Contains(scan.Output[part.Column].ID)
		})
	})
}

func isConstantOrVariable(e plan.Expression) bool {
	variable, isVariable := e.(*expression.UserVariable)
	return isVariable && !variable.IsAssigned || expression.IsConstant(e)
}
