package builtin

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var controlDefinitions = map[string]definition{
	"and": defineJunction(false),
	"or":  defineJunction(true),
	"xor": {2, 2, func(*binder) *Function {
		steps := []step{{0, func(c *Call, index int) { c.isTrue(index) }}, asIs(1)}
		return newOrdered(sqlvalue.TypeBoolean, steps, func(c *Call) datum { return sqlvalue.NewBoolean(c.isTrue(0) != c.isTrue(1)) })
	}},
	"not": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum { return sqlvalue.NewBoolean(!c.isTrue(0)) })
	}},
	// "truth" turns any value into 1, 0 or NULL, for the SQL engine's own conditions.
	"truth": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum { return sqlvalue.NewBoolean(c.isTrue(0)) })
	}},
	// "valid date" is NULL for the result of GREATEST or LEAST if sql_mode rejects that date.
	"valid date": {1, 1, func(b *binder) *Function {
		return newStrict(b.types[0], func(c *Call) datum { return generic.IfElse(c.isInvalidExtremeDate(0), nil, c.get(0).Datum) })
	}},
	"isnull":    {1, 1, bindIsNull},
	"is true":   defineTest(func(c *Call) bool { return c.isTrue(0) }),
	"is false":  defineTest(func(c *Call) bool { return !c.get(0).IsNull() && !c.isTrue(0) }),
	"any_value": {1, 1, bindCoalesce},
	"coalesce":  {1, anyCount, bindCoalesce},
	"ifnull":    {2, 2, bindCoalesce},
	"nullif":    {2, 2, bindNullIf},
	"if":        {3, 3, func(b *binder) *Function { return bindCase(b, 0) }},
	// The arguments are condition, result, ..., else; "case of" starts with the value that is compared.
	"case":    {3, anyCount, func(b *binder) *Function { return bindCase(b, 0) }},
	"case of": {4, anyCount, func(b *binder) *Function { return bindCase(b, 1) }},
}

// isTrue evaluates an operand of a logical operator. MySQL compares a document with the number 0.
func (c *Call) isTrue(index int) bool {
	if document, isJSON := c.get(index).Datum.(*sqlvalue.JSON); isJSON {
		c.Advise(sqlerror.ImplicitComparisonForJSON, "Evaluating a JSON value in SQL boolean context does an implicit comparison against JSON integer 0")
		zero := c.ToJSONNode(value{Type: sqlvalue.TypeSigned, Datum: int64(0)})
		return c.CompareJSON(document.GetRoot(&c.Context), &zero) != 0
	}
	return c.ToBoolean(c.get(index))
}

// defineJunction defines the operator whose result is decisive if one operand is.
func defineJunction(decisive bool) definition {
	return definition{2, anyCount, func(*binder) *Function {
		return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
			result := sqlvalue.NewBoolean(!decisive)
			for i := range c.count() {
				if c.get(i).IsNull() {
					result = nil
				} else if c.isTrue(i) == decisive {
					return sqlvalue.NewBoolean(decisive)
				}
			}
			return result
		})
	}}
}

func defineTest(test func(*Call) bool) definition {
	return definition{1, 1, func(*binder) *Function {
		return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum { return sqlvalue.NewBoolean(test(c)) })
	}}
}

func bindIsNull(b *binder) *Function {
	b.checkConstants(step{0, func(c *Call, index int) { c.isNull(index) }})
	return newLazy(sqlvalue.TypeBoolean, func(c *Call) datum { return sqlvalue.NewBoolean(c.isNull(0)) })
}

func markQuietAsDouble(t *sqlvalue.Type) { t.IsQuietAsDouble = true }

// mayGiveBinaryText reports whether MySQL may label the text of the argument as binary, as it does for a literal such as 1e0.
func (a *Argument) mayGiveBinaryText() bool {
	return a.Type.MayBeBinary || a.IsConstant && !a.IsComputed && a.Type.Class() == sqlvalue.ClassDouble
}

// hasOnlyLabels reports whether the arguments are ENUM or SET values beside NULL. MySQL keeps such a type for the result.
func (b *binder) hasOnlyLabels() bool {
	return slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.Kind == sqlvalue.KindNull }) &&
		slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.Kind.HasLabels() }) &&
		!slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.Kind != sqlvalue.KindNull && !t.Kind.HasLabels() })
}

func bindCoalesce(b *binder) *Function {
	resultType := b.mergeTypes(b.types...).WithDigitText(true).With(markQuietAsDouble)
	resultType.HasMixedSources = resultType.HasMixedSources || resultType.Kind == catalog.KindJSON || b.hasOnlyLabels()
	resultType.ZeroMayBeNull = slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.ZeroMayBeNull })
	resultType.MaySkipZeroDate = resultType.Class() == sqlvalue.ClassDateTime && len(b.types) > 1
	// MySQL returns an argument's text with the character set that the argument gave it.
	resultType.MayBeBinary = resultType.Kind.IsString() && slices.ContainsFunc(b.arguments, func(a Argument) bool {
		return a.mayGiveBinaryText() || a.Type.Kind != sqlvalue.KindNull && a.Type.IsBinaryString() != resultType.IsBinaryString()
	})
	return newLazy(resultType, func(c *Call) datum {
		for i := range c.count() {
			if v := c.get(i); !v.IsNull() {
				if resultType.MayBeBinary && v.Type.IsBinaryString() != resultType.IsBinaryString() && !sqlvalue.IsASCII(c.getBytes(i)) {
					return c.Reject("%s of binary strings and text that is not ASCII", b.name)
				}
				return c.Coerce(v, resultType)
			}
		}
		return nil
	})
}

func bindNullIf(b *binder) *Function {
	comparator, resultType := b.newOperatorComparator(0, 1), b.mergeTypes(b.types[0]).With(func(t *sqlvalue.Type) {
		t.ShowsOwnScale, t.IsAverage = b.types[0].ShowsOwnScale, b.types[0].IsAverage
		t.HasMixedSources = t.HasMixedSources || t.IsAverage && b.types[0].HasMixedSources
	})
	if t := b.types[0]; t.Kind.IsTemporal() || t.Kind == catalog.KindYear {
		resultType = sqlvalue.GetTextRule(t).NewString(t.Length)
	} else if other := b.types[1]; b.arguments[0].IsConstant && other.IsColumn && (other.Kind == catalog.KindBigInt || other.Kind == catalog.KindYear) {
		return b.reject("NULLIF of a constant and a BIGINT or YEAR column")
	} else if t.IsBinaryString() && other.Kind.IsText() && other.Collation.CharsetName() != "utf8mb4" {
		return b.reject("NULLIF of a binary string and %s text", other.Collation.CharsetName())
	}
	if t := b.types[0]; t.Kind.IsText() && comparator.general.Type.Class() == sqlvalue.ClassString && b.arguments[0].IsConstant &&
		t.Collation.CharsetName() != comparator.general.Type.Collation.CharsetName() && !comparator.general.Type.IsBinaryString() {
		return b.reject("NULLIF of a constant and text in another character set")
	}
	if resultType.Kind.IsString() {
		resultType.HasMixedSources, resultType.IsQuietAsDouble = hasNumberOfItsOwn(b.types[0]), b.types[0].IsQuietAsDouble
		resultType.ReadsDateFromInteger = b.types[0].Kind.IsString()
		resultType.HasRoundedDate = b.types[0].Class() == sqlvalue.ClassDateTime && b.types[0].Scale > 0
		resultType.RoundsWithoutCarry = resultType.HasRoundedDate && !b.types[0].IsColumn
	}
	comparesTimeOfDay := b.arguments[0].IsParameter && b.types[0].Kind == catalog.KindDateTime && b.types[1].Kind == catalog.KindTime
	comparesTextAsTime := b.DerivesParameterTypes() && b.arguments[0].isTextParameter() && b.types[1].Kind == catalog.KindTime
	function := newLazy(resultType, func(c *Call) datum {
		if comparesTextAsTime && !c.get(0).IsNull() {
			if duration, hasValue := c.ToTime(c.get(0)); hasValue && c.get(1).Datum == duration {
				return nil
			}
		} else if date, isDate := c.get(0).Datum.(sqlvalue.DateTime); isDate && comparesTimeOfDay {
			if c.get(1).Datum == sqlvalue.GetTimeOfDay(date.Fields()) {
				return nil
			}
		} else if order, isKnown := comparator.compareArguments(c, 0, 1); isKnown && order == 0 {
			return nil
		}
		return c.getBranchResult(0)
	})
	function.rejectsInvalidDates = true
	return function
}

// bindCase binds the pairs of condition and result that start at firstIndex.
func bindCase(b *binder, firstIndex int) *Function {
	elseIndex := len(b.arguments) - 1
	var conditionIndexes []int
	var resultTypes []*sqlvalue.Type
	for i := firstIndex; i < elseIndex; i += 2 {
		conditionIndexes, resultTypes = append(conditionIndexes, i), append(resultTypes, b.types[i+1])
	}
	matches := func(c *Call, branch int) bool { return c.ToBoolean(c.get(conditionIndexes[branch])) }
	if firstIndex > 0 {
		b.treatJSONAsText(append([]int{0}, conditionIndexes...)...)
		comparators := b.newListComparators(conditionIndexes)
		matches = func(c *Call, branch int) bool {
			if b.arguments[conditionIndexes[branch]].isNullLiteral() {
				return false
			}
			order, isKnown := comparators[branch].compareMember(c, conditionIndexes[branch])
			return isKnown && order == 0
		}
	}
	resultTypes = append(resultTypes, b.types[elseIndex])
	resultType := b.mergeTypes(resultTypes...)
	if resultType.Kind == catalog.KindDecimal {
		hasAverage := slices.ContainsFunc(resultTypes, func(t *sqlvalue.Type) bool { return t.IsAverage })
		resultType.ShowsOwnScale, resultType.IsAverage, resultType.HasMixedSources = true, hasAverage, hasAverage
	} else if resultType.Kind == catalog.KindDouble {
		// As a string, the result is the text of its branch, which a DOUBLE reproduces only for short integers.
		const maxPlainDigitCount = 15
		resultType.HasMixedSources = slices.ContainsFunc(resultTypes, func(t *sqlvalue.Type) bool {
			if t.Class() == sqlvalue.ClassDouble {
				return t.Kind == catalog.KindFloat || t.Scale != resultType.Scale || t.HasMixedSources
			}
			return t.Kind != sqlvalue.KindNull && (t.Scale > 0 || t.Precision > maxPlainDigitCount || resultType.Scale != sqlvalue.VariableScale)
		})
	} else if resultType.Kind.IsString() {
		resultType.HasMixedSources = slices.ContainsFunc(resultTypes, hasNumberOfItsOwn)
		resultType.InvalidDateMayBeNull = true
		resultType.IsQuietAsDouble = !slices.ContainsFunc(resultTypes, func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassString && !t.IsQuietAsDouble })
	}
	function := newLazy(resultType, func(c *Call) datum {
		for branch, index := range conditionIndexes {
			if matches(c, branch) {
				return c.getBranchResult(index + 1)
			}
		}
		return c.getBranchResult(elseIndex)
	})
	function.MayChangeType = slices.ContainsFunc(b.arguments, func(a Argument) bool {
		return a.MayChangeType || a.Type.Kind == catalog.KindTime && resultType.Kind == catalog.KindDateTime
	}) || resultType.Kind != catalog.KindBit && slices.ContainsFunc(resultTypes, func(t *sqlvalue.Type) bool { return t.Kind == catalog.KindBit })
	return function
}

// hasNumberOfItsOwn reports whether a value of type t converts to another number than its text does. A function that
// returns one of its arguments as a string leaves the conversion to that argument in MySQL.
func hasNumberOfItsOwn(t *sqlvalue.Type) bool {
	return t.Kind.IsTemporal() || t.Kind.HasLabels() || t.Kind == catalog.KindJSON || t.Kind == catalog.KindFloat || t.IsBitLiteral || t.HasMixedSources
}

// getBranchResult converts an argument to the result type. The text of a DECIMAL keeps the argument's fractional digits.
func (c *Call) getBranchResult(index int) datum {
	branch, resultType := c.get(index), c.function.Type
	result := c.Coerce(branch, resultType)
	if c.function.MayChangeType {
		c.Unconverted = branch.GetUnconverted()
	}
	if number, isDecimal := result.(sqlvalue.Decimal); isDecimal {
		if scale := branch.GetShownScale(); scale != (value{Type: resultType, Datum: result}).GetShownScale() {
			return sqlvalue.ScaledDecimal{Exact: number, Scale: scale}
		}
	}
	return result
}
