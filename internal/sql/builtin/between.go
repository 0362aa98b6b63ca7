package builtin

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// bindBetween compares all three arguments in one type, unless the bounds are tried in a column's type.
func bindBetween(b *binder) *Function {
	b.rejectJSON()
	if !b.DerivesParameterTypes() && b.types[0].Kind == catalog.KindTime &&
		b.arguments[1].isTemporalUserVariable(b.types[0]) && b.arguments[2].isTemporalUserVariable(b.types[0]) {
		b.arguments = slices.Clone(b.arguments)
		b.arguments[1].IsConstant, b.arguments[2].IsConstant = true, true
	}
	joint, err := b.NewComparison(b.name, b.types...)
	b.FailWith(err)
	if b.types[0].Class() == sqlvalue.ClassDateTime && b.types[1].Class() == sqlvalue.ClassString && b.types[2].Class() == sqlvalue.ClassString &&
		b.types[1].Collation != b.types[2].Collation && b.types[1].Coercibility == b.types[2].Coercibility {
		return b.reject("BETWEEN of a date and strings in two collations")
	}
	if b.types[0].IsColumn && b.types[0].Class() == sqlvalue.ClassDateTime && slices.ContainsFunc(b.types, (*sqlvalue.Type).IsNumber) &&
		slices.ContainsFunc(b.arguments[1:], func(bound Argument) bool { return b.mayBeMorePrecise(&bound, b.types[0]) }) {
		return b.reject("BETWEEN of a date column, a number and a more precise bound") // MySQL rounds that bound to the column's type.
	}
	isNumericVariable := func(bound Argument) bool { return bound.IsUserVariable && bound.Type.IsNumber() }
	if b.types[0].IsColumn && b.types[0].Class() == sqlvalue.ClassDateTime && slices.ContainsFunc(b.arguments[1:], isNumericVariable) &&
		slices.ContainsFunc(b.arguments[1:], func(bound Argument) bool { return bound.IsConstant }) {
		return b.reject("BETWEEN of a date column, a constant and a number in a user variable") // MySQL converts only the constant to a date.
	}
	if joint.Type.Class() == sqlvalue.ClassDateTime { // The collations must agree although no text is compared.
		_, err = sqlvalue.MergeCollations(b.Collation, b.name, true, b.types...)
		b.FailWith(err)
	}
	if b.types[0].Class() == sqlvalue.ClassDateTime && b.DerivesParameterTypes() && b.arguments[1].isConstantText() && b.arguments[2].isConstantText() &&
		b.arguments[1].FunctionName == b.arguments[2].FunctionName {
		b.constantChecks = append(b.constantChecks, step{1, validateEqualDateBounds})
	}
	comparators := []*Comparator{{general: joint, constantIndex: 1}, {general: joint, constantIndex: 1}}
	for i, comparator := range comparators {
		if comparator.general.DateText = getDateTextRule(b.arguments[0], b.arguments[i+1]); b.arguments[0].isTextParameter() && b.DerivesParameterTypes() {
			comparator.general.DateText = sqlvalue.DateTextParameter
		}
		if other := &b.arguments[2-i]; b.types[0].IsColumn && b.types[0].Kind == catalog.KindYear && b.arguments[i+1].IsConstant &&
			!other.IsConstant && other.Type.Class() != sqlvalue.ClassInteger {
			return b.reject("BETWEEN of a YEAR, a constant and a computed value that is no integer")
		}
		if bound := b.arguments[i+1].Known; bound != nil && b.types[0].IsColumn && !b.arguments[2-i].IsConstant && joint.Type.Class() == sqlvalue.ClassDouble &&
			bound.Type.Class() == sqlvalue.ClassInteger && b.ToInteger(*bound).GetMagnitude() > 1<<53 {
			return b.reject("BETWEEN with a floating-point bound and an integer bound above 2^53")
		}
		if convertsConstant(b.types[0], b.types[i+1]) {
			b.checkConstants(asIs(i + 1))
		}
	}
	isUnsignedBigInt := b.types[0].Kind == catalog.KindBigInt && b.types[0].Unsigned && !b.arguments[1].IsParameter && !b.arguments[2].IsParameter
	// Strings beside a number are compared as numbers, so their collations need not agree.
	if b.types[0].Class() != sqlvalue.ClassString || joint.Type.Class() == sqlvalue.ClassString {
		if separate := b.newListComparators([]int{1, 2}); separate[0].column != nil && separate[1].column != nil ||
			(separate[0].column != nil || separate[1].column != nil) && !isUnsignedBigInt {
			comparators = separate
		}
	}
	if b.types[0].IsColumn && b.types[0].Kind == catalog.KindTime {
		comparators = []*Comparator{b.bindTimeBound(1, 2, comparators[0]), b.bindTimeBound(2, 1, comparators[1])}
	}
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		lowerOrder, isLowerKnown := comparators[0].compareArguments(c, 0, 1)
		upperOrder, isUpperKnown := comparators[1].compareArguments(c, 0, 2)
		if isOutside := lowerOrder < 0 || upperOrder > 0; isOutside || isLowerKnown && isUpperKnown {
			return sqlvalue.NewBoolean(!isOutside)
		}
		return nil
	})
}

func (a *Argument) isConstantText() bool {
	return a.isResolvable() && !a.IsProgramVariable && !a.IsUserVariable && a.Type.Class() == sqlvalue.ClassString
}

// validateEqualDateBounds fails if the bounds at lowerIndex and after it are the same invalid date. MySQL turns such a BETWEEN into an equality.
func validateEqualDateBounds(c *Call, lowerIndex int) {
	if lower := c.get(lowerIndex); !c.function.isNegated && lower.Datum == c.get(lowerIndex+1).Datum && c.isInvalidDateText(lowerIndex) {
		c.failWithInvalidDate(lower)
	}
}

// bindTimeBound returns the comparator, by default comparator, of a TIME column and the bound of BETWEEN at index. MySQL converts each constant
// bound that is a time to a packed integer. If it converts only one, it compares that integer with unpacked values.
func (b *binder) bindTimeBound(index, otherIndex int, comparator *Comparator) *Comparator {
	bound, other := &b.arguments[index], &b.arguments[otherIndex]
	isConverted := func(a *Argument) bool { return a.IsConstant && !a.HasFromClause }
	needsConversion := func(a *Argument) bool { return a.Type.IsNumber() || a.Type.Class() == sqlvalue.ClassString }
	if bound.Type.IsNumber() && bound.isResolvable() {
		b.constantChecks = append(b.constantChecks, step{index, rejectNumberBeyondTime})
	}
	switch {
	case !isConverted(bound):
	case !isConverted(other) && other.Type.Class() == sqlvalue.ClassString:
		b.Reject("BETWEEN of a TIME column, a constant and a string that is not constant")
	case !needsConversion(bound):
	case other.Type.Kind == catalog.KindTime:
		return b.newComparator(0, index)
	case !isConverted(other):
		b.Reject("BETWEEN of a TIME column, a constant and a %s that is not constant; CAST the bounds to TIME", other.Type.Kind)
	case bound.isResolvable() && !bound.IsUserVariable && needsConversion(other) && comparator.column != nil:
		b.constantChecks = append(b.constantChecks, step{index, func(c *Call, index int) {
			if v := c.get(index); !v.IsNull() && comparator.Prepare(&c.Context, v).Comparison == &comparator.general {
				c.Reject("BETWEEN of a TIME column and the bound '%.32s', which is no time", c.ToUTF8(v))
			}
		}})
	}
	return comparator
}

// rejectNumberBeyondTime refuses a bound of BETWEEN that MySQL compares with the packed form of a TIME column.
func rejectNumberBeyondTime(c *Call, index int) {
	const maxTimeNumber = 838_59_59
	if !c.get(index).IsNull() && math.Abs(c.getDouble(index)) > maxTimeNumber {
		c.Reject("BETWEEN of a TIME column and a number outside the range of TIME")
	}
}

// mayBeMorePrecise reports whether bound may have a time or fractional seconds that the type column lacks.
func (b *binder) mayBeMorePrecise(bound *Argument, column *sqlvalue.Type) bool {
	if bound.Type.Kind == catalog.KindDateTime && bound.IsConstant && !bound.ReadsClock {
		return bound.Type.Scale > column.Scale || column.Kind == catalog.KindDate
	}
	if !bound.Type.Kind.IsString() || bound.Known == nil || bound.Known.IsNull() {
		return bound.Type.Kind.IsString()
	}
	parsed, _ := b.ParseTemporal(*bound.Known, false, sqlvalue.DateRules{})
	return parsed.Scale > column.Scale || parsed.HasTime && column.Kind == catalog.KindDate
}
