package binder

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

var (
	// notNullFunctions never return NULL.
	notNullFunctions = append(strings.Fields("count bit_and bit_or bit_xor row_number rank dense_rank percent_rank cume_dist isnull <=> now curdate curtime rand pi"),
		"utc_timestamp", "utc_date", "utc_time", "sysdate", "is true", "is false", "field", "interval")
	// nullPropagatingFunctions return NULL only for an operand that is NULL.
	nullPropagatingFunctions = append(strings.Fields("+ - * = <> < <= > >= & | ^ ~ and or xor not in between like abs sign round floor ceiling truncate greatest least length char_length "+
		"<< >> bit_count degrees radians strcmp bit_length ascii ord crc32 locate instr find_in_set period_add period_diff is_ipv4 is_ipv6"),
		"unary -", "cast as signed", "cast as unsigned", "cast as decimal", "cast as double", "cast as float")
	// strictlyNullableFunctions are like nullPropagatingFunctions outside strict mode, and nullable in it.
	strictlyNullableFunctions = append(strings.Fields("lower upper concat left right substring trim ltrim rtrim reverse replace md5 sha hex substring_index soundex lpad rpad quote collate"),
		"convert using", "cast as char", "cast as binary")
)

// IsDefinedNotNull reports whether the column is NOT NULL in a table that is created from its query.
func (c *Column) IsDefinedNotNull() bool { return !c.IsNullable || c.IsDeclaredNotNull }

// isNeverNull reports whether MySQL declares e NOT NULL. isOtherNeverNull decides for columns, and for functions without a fixed rule.
func isNeverNull(e plan.Expression, isOtherNeverNull func(plan.Expression) bool) bool {
	switch e := e.(type) {
	case *expression.Constant:
		return !e.Value.IsNull()
	case *expression.Exists:
		return true
	case *expression.Call:
		switch operands := e.Operands(); {
		case e.Name == "coalesce" || e.Name == "ifnull":
			return slices.ContainsFunc(operands, func(operand plan.Expression) bool { return isNeverNull(operand, isOtherNeverNull) })
		case e.Name == "if" || e.Name == "case" || e.Name == "case of":
			return areNeverNull(expression.ListPeerOperands(e.Name, operands), isOtherNeverNull)
		case slices.Contains(notNullFunctions, e.Name) || e.Name == "unix_timestamp" && len(operands) == 0:
			return true
		case slices.Contains(nullPropagatingFunctions, e.Name):
			return areNeverNull(operands, isOtherNeverNull)
		}
	}
	return isOtherNeverNull(e)
}

func areNeverNull(operands []plan.Expression, isOtherNeverNull func(plan.Expression) bool) bool {
	return !slices.ContainsFunc(operands, func(operand plan.Expression) bool { return !isNeverNull(operand, isOtherNeverNull) })
}

// IsKeyNotNull reports whether MySQL declares the hidden column of an index on key NOT NULL, in a session with or without strict mode.
func IsKeyNotNull(table *catalog.Table, key plan.RowExpression, isStrict bool) bool {
	var isOtherNeverNull func(plan.Expression) bool
	isOtherNeverNull = func(e plan.Expression) bool {
		switch e := e.(type) {
		case *plan.Column:
			return !table.Columns[e.ID-key.Columns[0].ID].Nullable
		case *expression.Call:
			return !isStrict && slices.Contains(strictlyNullableFunctions, e.Name) && areNeverNull(e.Operands(), isOtherNeverNull)
		}
		return false
	}
	return isNeverNull(key.Value, isOtherNeverNull)
}

// isDeclaredNotNull returns Column.IsDeclaredNotNull for the item e. addsNulls says that grouping can make a column of a table NULL.
func (b *block) isDeclaredNotNull(e plan.Expression, addsNulls bool) bool {
	return isNeverNull(e, func(operand plan.Expression) bool {
		read, isColumn := operand.(*plan.Column)
		if !isColumn {
			return false
		}
		isResult := func(result *plan.Column, function *expression.Aggregate) bool {
			return result.ID == read.ID && slices.Contains(notNullFunctions, function.Name)
		}
		return slices.ContainsFunc(b.aggregates, func(a plan.Aggregation) bool { return isResult(a.Column, a.Function) }) ||
			slices.ContainsFunc(b.windowCalls, func(call plan.WindowCall) bool { return isResult(call.Column, call.Function) }) ||
			!addsNulls && slices.ContainsFunc(b.tables, func(t *table) bool {
				return slices.ContainsFunc(t.columns, func(c *column) bool {
					stored, isColumn := c.value.(*plan.Column)
					return isColumn && stored.ID == read.ID && c.IsDefinedNotNull()
				})
			})
	})
}
