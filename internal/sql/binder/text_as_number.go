package binder

import (
	"math"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Text and a number are compared as doubles, with a warning if the text is no number. This file has the exceptions that follow from
// MySQL's plan for a join or subquery. An index lookup keeps all digits of the text, which matters for integers above 2^53.

var exactNumberType = sqlvalue.NewDecimal(65, 30)

// convertText returns text as a number of the type target, which is exactNumberType or a double. The former also accepts a DOUBLE for text.
func convertText(text plan.Expression, target *sqlvalue.Type, warns bool) plan.Expression {
	evaluate := func(ctx *expression.Context, arguments []sqlvalue.Value) (number sqlvalue.Datum, _ error) {
		if arguments[0].IsNull() {
			return nil, nil
		}
		isClean := ctx.Try(func(dryRun *sqlvalue.Context) {
			if double, isDouble := arguments[0].Datum.(float64); isDouble && double == math.Trunc(double) {
				number, _ = sqlvalue.ParseDecimal(strconv.FormatFloat(double, 'f', 0, 64)) // ToDecimal keeps only 17 digits.
			} else if isDouble && math.Abs(double) < 1 { // A tiny fraction would become 0. Each one compares with integers as a half does.
				number, _ = sqlvalue.ParseDecimal(strconv.FormatFloat(math.Copysign(0.5, double), 'f', 1, 64))
			} else if target == exactNumberType {
				number = dryRun.ToDecimal(arguments[0])
			} else {
				number = dryRun.ToDouble(arguments[0])
			}
		})
		if warns && !isClean {
			ctx.ToDouble(arguments[0])
		}
		return number, ctx.TakeError()
	}
	definition := &expression.FunctionDefinition{Name: "to_number", MinimumCount: 1, MaximumCount: 1, Type: target, IsStable: true, Evaluate: evaluate}
	return must(expression.NewFunction(definition, text))
}

// isIndexedBigInt reports whether c shows a BIGINT column that is the first part of an index.
func (c *Column) isIndexedBigInt() bool {
	return c.Type.Kind == catalog.KindBigInt && c.Origin.Table != nil && slices.ContainsFunc(c.Origin.Table.ListUserIndexes(), func(index *catalog.Index) bool {
		return !index.Invisible && index.Parts[0].Expression == "" && index.Parts[0].Column == c.Origin.Index
	})
}

func isTextOrDouble(t *sqlvalue.Type) bool {
	return t.Kind.IsText() || t.Class() == sqlvalue.ClassDouble
}

// convertTestedText converts the text in operand that test compares with a number among columns. Outside a join, MySQL reads it
// from a cache that reports no truncation, so a write succeeds in strict mode.
func convertTestedText(operand plan.Expression, columns []Column, test memberTest) plan.Expression {
	if row, isRow := operand.(*expression.Tuple); isRow && len(row.Operands()) == len(columns) {
		elements := make([]plan.Expression, len(columns))
		for i, element := range row.Operands() {
			elements[i] = convertTestedText(element, columns[i:i+1], test)
		}
		return expression.NewTuple(elements...)
	}
	member := columns[0].Type
	keepsConstantDigits := member.Kind == catalog.KindDecimal || member.Kind == catalog.KindBigInt && member.IsColumn
	switch {
	case !expression.IsRow(operand) && operand.Type().Class() == sqlvalue.ClassDouble && test.allowsLookup && columns[0].isIndexedBigInt():
		return convertText(operand, exactNumberType, false)
	case expression.IsRow(operand) || !operand.Type().Kind.IsText() || !member.IsNumber() || member.Kind == catalog.KindYear:
	case test.comparison == expression.Equal && keepsConstantDigits && expression.IsKnownBeforeExecution(operand),
		test.allowsLookup && columns[0].isIndexedBigInt():
		return convertText(operand, exactNumberType, test.isJoin)
	case !test.isJoin:
		return convertText(operand, sqlvalue.TypeDouble, false)
	}
	return operand
}
