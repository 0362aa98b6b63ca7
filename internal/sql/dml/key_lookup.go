package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/planner"
)

// lookupKind says how an index can find the rows of a table, from worst to best.
type lookupKind uint8

const (
	noLookup lookupKind = iota
	prefixLookup
	uniqueLookup
)

// getLookupKind returns how an index can find the rows of operand if that is read next.
func (o *joinOrder) getLookupKind(operand *joinOperand) lookupKind {
	switch {
	case operand.scan == nil:
	case operand.outerJoin == nil:
		return getLookupKind(operand.scan, o.conditions, o.read)
	case len(operand.prerequisites) > 0: // Otherwise the join may be an inner one in MySQL, but is not for the planner.
		return getLookupKind(operand.scan, operand.outerJoin.Conditions, o.read)
	}
	return noLookup
}

// getLookupKind considers the equalities in conditions with constants and with the columns in constants.
func getLookupKind(scan *plan.Scan, conditions []plan.Expression, constants expression.ColumnSet) (kind lookupKind) {
	fixed := addEqualColumns(constants, conditions)
	isFree := func(part catalog.IndexPart) bool {
		return part.Expression != "" || !fixed.Contains(scan.Output[part.Column].ID)
	}
	for _, index := range scan.Table.ListUserIndexes() {
		switch {
		case !scan.CanUseIndex(index) || isFree(index.Parts[0]):
		case index.Unique && !slices.ContainsFunc(index.Parts, isFree):
			return uniqueLookup
		default:
			kind = prefixLookup
		}
	}
	return kind
}

// addEqualColumns returns constants with the columns that conditions equate with a value of those, directly or through other columns.
func addEqualColumns(constants expression.ColumnSet, conditions []plan.Expression) expression.ColumnSet {
	fixed := constants
	isKey := func(column *plan.Column, value plan.Expression) bool {
		if other, isColumn := value.(*plan.Column); isColumn && !constants.Contains(other.ID) {
			return fixed.Contains(other.ID) && planner.CompareAlike(column.Type(), other.Type())
		}
		return expression.ListColumns(value).IsSubsetOf(constants) && !expression.IsVolatile(value) && !expression.ConvertsText(column.Type(), value.Type())
	}
	for previousCount := -1; previousCount < len(fixed); {
		previousCount = len(fixed)
		for _, condition := range conditions {
			call, isCall := condition.(*expression.Call)
			if !isCall || len(call.Operands()) != 2 || call.Name != string(expression.Equal) && call.Name != "in" {
				continue
			}
			for side, operand := range call.Operands() {
				if column, isColumn := operand.(*plan.Column); isColumn && isKey(column, call.Operands()[1-side]) {
					fixed = fixed.Union(expression.NewColumnSet(column))
				}
			}
		}
	}
	return fixed
}
