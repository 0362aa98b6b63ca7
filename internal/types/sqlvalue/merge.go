package sqlvalue

import (
	"slices"

	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// MergeTypes returns the type that holds the values of all types, as for CASE, COALESCE and UNION.
func (s *Settings) MergeTypes(operation string, types ...*Type) (*Type, error) {
	present := slices.DeleteFunc(slices.Clone(types), func(t *Type) bool { return t.Kind == KindNull })
	if len(present) == 0 {
		return TypeNull, nil
	}
	isEvery := func(predicate func(*Type) bool) bool {
		return !slices.ContainsFunc(present, func(t *Type) bool { return !predicate(t) })
	}
	hasKind := func(kind catalog.Kind) bool { return !isEvery(func(t *Type) bool { return t.Kind != kind }) }
	var length, scale int
	for _, t := range present {
		length, scale = max(length, t.Length), max(scale, t.Scale)
	}
	first := present[0]
	isSameKind := isEvery(func(t *Type) bool { return t.Kind == first.Kind })
	switch {
	case isSameKind && slices.Contains([]catalog.Kind{catalog.KindJSON, catalog.KindGeometry, catalog.KindYear, catalog.KindBit}, first.Kind):
		return first.With(func(t *Type) { t.Length, t.IsColumn, t.ZeroFill = length, false, false }), nil
	case operation == "UNION" && hasKind(catalog.KindYear) && hasKind(catalog.KindTinyInt):
		return nil, sqlerror.NewUnsupported("UNION of a YEAR and a TINYINT")
	case isEvery((*Type).IsNumber):
		return mergeNumberTypes(present, scale), nil
	case isSameKind && first.Kind.IsTemporal():
		return NewTemporal(first.Kind, scale), nil
	case isEvery(func(t *Type) bool { return t.Kind.IsTemporal() }):
		return NewTemporal(catalog.KindDateTime, scale).With(func(t *Type) { t.HasMixedSources = true }), nil
	}
	if hasKind(catalog.KindBit) && operation == "UNION" && !hasKind(catalog.KindText) && !hasKind(catalog.KindBlob) && !hasKind(catalog.KindJSON) {
		return NewString(catalog.CollationBinary, CoercibilityImplicit, max(first.GetMaxSize(), present[len(present)-1].GetMaxSize())), nil
	} else if hasKind(catalog.KindBit) {
		return nil, sqlerror.NewUnsupported("%s of a BIT and a value that is not a number", operation)
	}
	rule, err := MergeCollations(s.Collation, operation, false, types...)
	if err != nil {
		return nil, err
	}
	if hasKind(catalog.KindYear) && rule.Collation == catalog.CollationBinary {
		return nil, sqlerror.NewUnsupported("%s of a YEAR and a binary string", operation)
	}
	result := rule.NewString(length)
	result.MayBeLatin1 = !isEvery(func(t *Type) bool { return t.Collation != 0 && !t.MayBeLatin1 })
	if hasKind(catalog.KindText) || hasKind(catalog.KindBlob) || hasKind(catalog.KindJSON) {
		if result.Kind = catalog.KindText; rule.Collation == catalog.CollationBinary {
			result.Kind = catalog.KindBlob
		}
	}
	return result, nil
}

func mergeNumberTypes(types []*Type, scale int) *Type {
	var integerDigits int
	var hasDouble, hasFloat, hasDecimal, hasSigned, hasUnsigned, hasUnsignedBigInt, needsDouble bool
	kind := catalog.KindTinyInt
	for _, t := range types {
		integerDigits = max(integerDigits, t.GetIntegerDigits())
		hasDouble, hasFloat = hasDouble || t.Kind == catalog.KindDouble, hasFloat || t.Kind == catalog.KindFloat
		hasDecimal, hasSigned, hasUnsigned = hasDecimal || t.Kind == catalog.KindDecimal, hasSigned || !t.Unsigned, hasUnsigned || t.Unsigned
		needsDouble = needsDouble || t.Kind == catalog.KindInt || t.Kind == catalog.KindDecimal || t.Kind == catalog.KindBit ||
			t.Kind == catalog.KindBigInt && !hasFloat // After a FLOAT, a BIGINT leaves the type as it is.
		switch {
		case t.Kind == catalog.KindBit:
			kind, hasUnsignedBigInt = catalog.KindBigInt, true
		case t.Kind == catalog.KindYear:
			kind = max(kind, catalog.KindSmallInt)
		case t.Kind.IsInteger():
			kind, hasUnsignedBigInt = max(kind, t.Kind), hasUnsignedBigInt || t.Unsigned && t.Kind == catalog.KindBigInt
		}
	}
	lacksOneDigit := !slices.ContainsFunc(types, func(t *Type) bool {
		return t.GetIntegerDigits() == integerDigits && !t.LacksOneDigit && (!t.Unsigned || !hasSigned || hasDecimal || hasUnsignedBigInt)
	})
	switch {
	case hasDouble || hasFloat && needsDouble:
		return NewDouble(scale)
	case hasFloat:
		return NewDouble(scale).With(func(t *Type) { t.Kind, t.HasMixedSources = catalog.KindFloat, true })
	case hasDecimal || hasSigned && hasUnsignedBigInt:
		return NewDecimal(integerDigits+scale, scale).With(func(t *Type) { t.LacksOneDigit = lacksOneDigit })
	}
	if hasSigned && slices.ContainsFunc(types, func(t *Type) bool { return t.Unsigned && t.Kind == kind }) {
		kind++
	}
	return NewInteger(integerDigits, hasUnsigned && !hasSigned).With(func(t *Type) { t.Kind, t.LacksOneDigit = kind, lacksOneDigit })
}

// Coerce returns v as a datum of a type that MergeTypes returned for v's type.
func (c *Context) Coerce(v Value, target *Type) Datum {
	switch class := target.Class(); {
	case v.IsNull():
		return nil
	case class == ClassString && v.Type.IsBinaryString() && GetValidLength(v.Datum.(string), target.Collation) < len(v.Datum.(string)):
		return c.Reject("a binary string that is not valid %s as a branch of a text result", target.Collation.CharsetName())
	case target.IsBinaryString() && v.Type.Kind.IsText() && !IsASCII(v.Datum.(string)) && v.Type.Collation.CharsetName() != "utf8mb4":
		return c.Reject("%s text as a branch of a binary result", v.Type.Collation.CharsetName())
	case class == ClassString && v.Type.Kind == catalog.KindBit: // A set operation stores the digits of the number.
		return c.Coerce(Value{TypeUnsigned, v.Datum}, target)
	case target.Kind == catalog.KindBinary:
		text := c.ToString(v, target.Collation)
		return text + strings.Repeat("\x00", max(target.Length-len(text), 0))
	case class == ClassString:
		return c.ToString(v, target.Collation)
	case class == ClassInteger:
		return Integer{c.ToInteger(v).Bits, target.Unsigned}.Datum()
	case class == v.Type.Class():
		return DiscardInstant(v.GetExactDatum())
	case class == ClassDecimal:
		return c.ToDecimal(v)
	case class == ClassDouble:
		return c.ToDouble(v)
	default:
		temporal, _ := c.ToDateTime(v, DateRules{})
		return NewDateTime(temporal.Fields)
	}
}
