package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

var (
	// notNullFunctions never return NULL.
	notNullFunctions = append(strings.Fields("count bit_and bit_or bit_xor row_number rank dense_rank percent_rank cume_dist isnull <=> now curdate curtime rand pi"),
		"utc_timestamp", "utc_date", "utc_time", "sysdate", "is true", "is false")
	// nullPropagatingFunctions return NULL only for an operand that is NULL.
	nullPropagatingFunctions = append(strings.Fields("+ - * = <> < <= > >= & | ^ ~ and or xor not in between like abs sign round floor ceiling truncate greatest least length char_length"),
		"unary -", "cast as signed", "cast as unsigned", "cast as decimal", "cast as double")
)

// IsDefinedNotNull reports whether the column is NOT NULL in a table that is created from its query.
func (c *Column) IsDefinedNotNull() bool { return !c.IsNullable || c.IsDeclaredNotNull }

// isDeclaredNotNull returns Column.IsDeclaredNotNull for the item e. addsNulls says that grouping can make a column of a table NULL.
func (b *block) isDeclaredNotNull(e plan.Expression, addsNulls bool) bool {
	isNotNull := func(operand plan.Expression) bool { return b.isDeclaredNotNull(operand, addsNulls) }
	areNotNull := func(operands []plan.Expression) bool {
		return !slices.ContainsFunc(operands, func(operand plan.Expression) bool { return !isNotNull(operand) })
	}
	switch e := e.(type) {
	case *expression.Constant:
		return !e.Value.IsNull()
	case *expression.Call:
		switch operands := e.Operands(); e.Name {
		case "coalesce", "ifnull":
			return slices.ContainsFunc(operands, isNotNull)
		case "if", "case", "case of":
			return areNotNull(expression.ListPeerOperands(e.Name, operands))
		default:
			return slices.Contains(notNullFunctions, e.Name) || e.Name == "unix_timestamp" && len(operands) == 0 ||
				slices.Contains(nullPropagatingFunctions, e.Name) && areNotNull(operands)
		}
	case *expression.Exists:
		return true
	case *plan.Column:
		isResult := func(result *plan.Column, function *expression.Aggregate) bool {
			return result.ID == e.ID && slices.Contains(notNullFunctions, function.Name)
		}
		return slices.ContainsFunc(b.aggregates, func(a plan.Aggregation) bool { return isResult(a.Column, a.Function) }) ||
			slices.ContainsFunc(b.windowCalls, func(call plan.WindowCall) bool { return isResult(call.Column, call.Function) }) ||
			!addsNulls && slices.ContainsFunc(b.tables, func(t *table) bool {
				return slices.ContainsFunc(t.columns, func(c *column) bool {
					stored, isColumn := c.value.(*plan.Column)
					return isColumn && stored.ID == e.ID && c.IsDefinedNotNull()
				})
			})
	}
	return false
}
