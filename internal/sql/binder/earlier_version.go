package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// newVersionedCall is newCall with the result that the version of MySQL has. A table's definition follows MySQL 8.4, because an index may hold its value.
func (b *binder) newVersionedCall(name string, operands []plan.Expression) plan.Expression {
	if b.isTableDefinition {
		return b.newCall(name, operands...)
	}
	if (name == "greatest" || name == "least") && b.ctx.ComparesMixedExtremesAsNumbers() {
		b.convertTextBesideNumbers(operands)
	}
	if name == "str_to_date" && len(operands) == 2 && b.ctx.AcceptsInvalidParsedDays() {
		name = "unchecked str_to_date"
	}
	call := b.newCall(name, operands...)
	if (name == "round" || name == "truncate") && len(operands) == 2 && b.ctx.PadsRoundedNumbers() {
		return b.padRoundedNumber(call)
	}
	return call
}

// convertTextBesideNumbers casts the strings among operands to DOUBLE if another operand is a number, and none is a date or time.
func (b *binder) convertTextBesideNumbers(operands []plan.Expression) {
	if !slices.ContainsFunc(operands, func(e plan.Expression) bool { return e.Type().IsNumber() }) ||
		slices.ContainsFunc(operands, func(e plan.Expression) bool { return e.Type().Kind.IsTemporal() }) {
		return
	}
	for i, operand := range operands {
		if operand.Type().Kind.IsText() {
			operands[i] = b.newCall("cast as double", operand)
		}
	}
}

// padRoundedNumber gives a DECIMAL or DOUBLE from ROUND or TRUNCATE the requested number of fractional digits, also if its operand has fewer.
func (b *binder) padRoundedNumber(rounded plan.Expression) plan.Expression {
	call := rounded.(*expression.Call)
	t, digits := rounded.Type(), call.Function.Arguments()[1].Known
	if t.Class() == sqlvalue.ClassInteger || digits == nil {
		return rounded
	}
	var scale int64
	if digits.IsNull() || !b.ctx.Try(func(dryRun *sqlvalue.Context) { scale = int64(dryRun.ToInteger(*digits).Bits) }) {
		return rounded
	}
	if t.Kind == catalog.KindDouble && scale <= sqlvalue.MaxScale {
		return b.newCall("fixed double", rounded, newInteger(max(scale, 0)))
	}
	integerDigits := int64(call.Operands()[0].Type().GetIntegerDigits())
	widestScale := min(sqlvalue.MaxScale, sqlvalue.MaxPrecision-integerDigits)
	if scale = min(scale, sqlvalue.MaxScale); t.Kind != catalog.KindDecimal || scale <= int64(t.Scale) || scale > widestScale {
		return rounded
	}
	// A quotient has more digits than its type, and MySQL rounds those.
	widened := b.newCall("cast as decimal", call.Operands()[0], newInteger(integerDigits+widestScale), newInteger(widestScale))
	return b.newCall(call.Name, widened, newInteger(scale))
}

// limitFixedDouble returns the type that MySQL 5.7 gives a UNION of first and second, for which later versions have merged.
func limitFixedDouble(merged, first, second *sqlvalue.Type) *sqlvalue.Type {
	const maxFixedLength = 17
	length := max(first.Length-first.Scale, second.Length-second.Scale) + merged.Scale
	if length > maxFixedLength && (first.Length != second.Length || first.Scale != second.Scale) {
		return sqlvalue.TypeDouble
	}
	return merged.With(func(t *sqlvalue.Type) { t.Length, t.HasPaddedScale = length, true })
}
