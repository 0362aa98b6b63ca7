package binder

import (
	"slices"
	"sync"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// This file enforces ONLY_FULL_GROUP_BY.

const selectListName, havingName = "SELECT list", "HAVING clause"

// findUndeterminedColumn returns one of undetermined that e reads outside ANY_VALUE and outside the subexpressions that satisfy
// isDetermined. It returns nil if there is none.
func findUndeterminedColumn(e plan.Expression, undetermined []*plan.Column, isDetermined func(plan.Expression) bool) *plan.Column {
	if call, isCall := e.(*expression.Call); isCall && call.Name == "any_value" || isDetermined(e) {
		return nil
	}
	if len(e.Operands()) == 0 {
		read := expression.ListColumns(e)
		if index := slices.IndexFunc(undetermined, func(c *plan.Column) bool { return read.Contains(c.ID) }); index >= 0 {
			return undetermined[index]
		}
	}
	for _, operand := range e.Operands() {
		if found := findUndeterminedColumn(operand, undetermined, isDetermined); found != nil {
			return found
		}
	}
	return nil
}

// checkGrouping requires that a grouped block reads, after its grouping, only aggregates and what its keys determine.
func (s *scope) checkGrouping() {
	b := s.block
	if !b.isGrouped() {
		return
	}
	keyValues := plan.ListValues(b.keys)
	listUndetermined := sync.OnceValue(b.listUndeterminedColumns)
	ungrouped := slices.DeleteFunc(slices.Clone(b.rows.Columns()), func(c *plan.Column) bool { return findExpression(keyValues, c) >= 0 })
	b.visitGroupedValues(func(clauseName string, index int, root *plan.Expression) {
		// MySQL compares only whole expressions with the keys. The value of an alias is checked in the select list.
		isDetermined := func(e plan.Expression) bool {
			return e == *root && slices.ContainsFunc(keyValues, func(key plan.Expression) bool { return matchesKey(key, e) }) ||
				e != *root && slices.ContainsFunc(b.items, func(selected *item) bool { return selected.value == e && selected.column == nil })
		}
		// Most queries pass without the functional dependencies.
		if findUndeterminedColumn(*root, ungrouped, isDetermined) == nil {
			return
		}
		undetermined := slices.DeleteFunc(slices.Clone(listUndetermined()), func(c *plan.Column) bool {
			return clauseName == havingName && b.uncheckedColumns.Contains(c.ID)
		})
		switch offender := findUndeterminedColumn(*root, undetermined, isDetermined); {
		case offender == nil:
		case b.hasGroupBy:
			s.deferFailure(sqlerror.WrongFieldWithGroup, "Expression #%d of %s is not in GROUP BY clause and contains nonaggregated column '%s' which is not "+
				"functionally dependent on columns in GROUP BY clause; this is incompatible with sql_mode=only_full_group_by", index+1, clauseName, offender)
		default:
			s.deferFailure(sqlerror.MixOfGroupFunctionAndFields, "In aggregated query without GROUP BY, expression #%d of %s contains nonaggregated column '%s'; "+
				"this is incompatible with sql_mode=only_full_group_by", index+1, clauseName, offender)
		}
	})
}

// listUndeterminedColumns returns the columns of the tables of b that may differ within a group.
func (b *block) listUndeterminedColumns() []*plan.Column {
	var determined expression.ColumnSet
	for _, key := range b.keys {
		determined = determined.Union(expression.NewColumnSet(key.Column))
	}
	if !b.hasRollup { // No key determines a column of a super-aggregate row.
		determined = newDependencies(b).determine(determined)
	}
	return slices.DeleteFunc(slices.Clone(b.rows.Columns()), func(c *plan.Column) bool { return determined.Contains(c.ID) })
}

func (b *block) isSelected(e plan.Expression) bool {
	return slices.ContainsFunc(b.items, func(selected *item) bool { return matchesKey(selected.value, e) })
}

// checkDistinctOrder requires that the select list of a DISTINCT query determines its sort keys, whose syntax is keys.
func (s *scope) checkDistinctOrder(keys []ast.Order) {
	b := s.block
	// MySQL drops DISTINCT if the select list has all keys of the grouping.
	if !b.isDistinct || b.isGrouped() && !b.hasUnselectedKey {
		return
	}
	isDetermined := func(e plan.Expression) bool {
		subquery, isSubquery := e.(*expression.Subquery)
		return b.isSelected(e) || b.isUntruncatedItem(e) || isSubquery && !slices.ContainsFunc(b.rows.Columns(), func(c *plan.Column) bool {
			return subquery.Outer.Contains(c.ID) && !b.isSelected(c)
		})
	}
	columns := (&plan.Group{Input: b.rows, Aggregates: b.aggregates}).Columns()
	for i, key := range b.order {
		// A selected aggregate does not determine a key that repeats it in a larger expression.
		repeatsAggregate := len(b.windowCalls) == 0 && !b.isSelected(key.Value) && hasAggregateOrWindow(keys[i].Key)
		offender := findUndeterminedColumn(key.Value, columns, func(e plan.Expression) bool {
			return isDetermined(e) && (!repeatsAggregate || !expression.ListColumns(e).Intersects(b.aggregateColumns))
		})
		switch {
		case offender == nil:
		case b.aggregateColumns.Contains(offender.ID):
			s.deferFailure(sqlerror.AggregateInOrderNotSelect, "Expression #%d of ORDER BY clause is not in SELECT list, contains aggregate function; "+
				"this is incompatible with DISTINCT", i+1)
		default:
			s.deferFailure(sqlerror.FieldInOrderNotSelect, "Expression #%d of ORDER BY clause is not in SELECT list, references column '%s' which is not in SELECT list; "+
				"this is incompatible with DISTINCT", i+1, offender)
		}
	}
}
