package builtin

import (
	"cmp"
	"math"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A cast takes its length, scale, character set or collation as further arguments. NULL is an omitted one.
var castDefinitions = map[string]definition{
	"cast as signed":   {1, 1, func(*binder) *Function { return bindIntegerCast(sqlvalue.TypeSigned) }},
	"cast as unsigned": {1, 1, func(*binder) *Function { return bindIntegerCast(sqlvalue.TypeUnsigned) }},
	"cast as decimal":  {3, 3, bindDecimalCast},
	// "fixed double" only gives the text of a DOUBLE a number of fractional digits.
	"fixed double": {2, 2, func(b *binder) *Function {
		resultType := sqlvalue.NewDouble(b.getKnownLength(1, 0)).With(func(t *sqlvalue.Type) { t.HasPaddedScale = true })
		return newCast(resultType, func(c *Call) datum { return c.get(0).Datum })
	}},
	"cast as double": {1, 1, func(*binder) *Function { return bindFloatCast(false) }},
	"cast as float":  {1, 1, func(*binder) *Function { return bindFloatCast(true) }},
	"cast as real":   {1, 1, func(b *binder) *Function { return bindFloatCast(b.Mode.RealAsFloat) }},
	"cast as char":   {3, 3, func(b *binder) *Function { return bindStringCast(b, b.getKnownLength(1, -1), b.getCharacterSet(2)) }},
	"char as text":   {2, 2, bindCharactersAsText},
	"convert using":  {2, 2, func(b *binder) *Function { return bindStringCast(b, -1, b.getCharacterSet(1)) }},
	"cast as char binary": {3, 3, func(b *binder) *Function {
		collation, _ := catalog.LookupCollation(b.getCharacterSet(2).CharsetName() + "_bin")
		return bindStringCast(b, b.getKnownLength(1, -1), cmp.Or(collation, catalog.CollationBinary))
	}},
	"unary binary": {1, 1, func(b *binder) *Function {
		b.adviseDeprecated("BINARY expr", "CAST")
		return bindStringCast(b, -1, catalog.CollationBinary)
	}},
	"collate":          {2, 2, bindCollate},
	"cast as date":     {1, 1, bindDateCast},
	"date":             {1, 1, bindDateCast},
	"cast as datetime": {2, 2, func(b *binder) *Function { return bindDateTimeCast(b.getScale(1)) }},
	"cast as time":     {2, 2, func(b *binder) *Function { return bindTimeCast(b.getScale(1)) }},
	"time":             {1, 1, bindTime},
	"cast as year":     {1, 1, bindYearCast},
	"at time zone":     {2, 2, bindUniversalTimeCast},
	"gbk sort key":     {1, 1, bindGBKSortKey},
	"cast as json":     {1, 1, bindJSONCast},
	"charset":          defineTypeProperty(func(t *sqlvalue.Type) string { return getCollationOrBinary(t).CharsetName() }),
	"collation":        defineTypeProperty(func(t *sqlvalue.Type) string { return getCollationOrBinary(t).Name() }),
	"coercibility": {1, 1, func(b *binder) *Function {
		coercibility := b.types[0].Coercibility
		if b.arguments[0].IsUserVariable {
			coercibility = sqlvalue.CoercibilityImplicit
		}
		return newLazy(sqlvalue.TypeSigned, func(*Call) datum { return int64(coercibility) })
	}},
}

func getCollationOrBinary(t *sqlvalue.Type) catalog.Collation {
	if t.Collation == 0 {
		return catalog.CollationBinary
	}
	return t.Collation
}

func defineTypeProperty(getProperty func(*sqlvalue.Type) string) definition {
	return definition{1, 1, func(b *binder) *Function {
		if b.name == "collation" {
			b.recordCollation(b.types[0].Collation)
		}
		resultType := sqlvalue.NewString(catalog.CollationUTF8MB3General, sqlvalue.CoercibilityLiteral, 64)
		return newLazy(resultType, func(*Call) datum { return getProperty(b.types[0]) })
	}}
}

func bindIntegerCast(resultType *sqlvalue.Type) *Function {
	return newCast(resultType, func(c *Call) datum {
		v := c.get(0)
		if source, isDecimal := v.GetExactDatum().(sqlvalue.Decimal); isDecimal && resultType.Unsigned && source.Sign() >= 0 {
			v.Type = v.Type.With(func(t *sqlvalue.Type) { t.Unsigned, t.TruncatesToInteger = true, false })
		}
		if v.Type.IsAverage && resultType.Unsigned { // This cast reads a DECIMAL.
			v.Type = v.Type.AsStored()
		}
		if v.Type.IsRegexpResult { // CAST parses the text itself.
			v.Type = v.Type.With(func(t *sqlvalue.Type) { t.IsRegexpResult = false })
		}
		number := c.ToInteger(v)
		if source, isString := v.Datum.(string); isString {
			isNegative := strings.HasPrefix(strings.TrimLeft(source, " \t"), "-")
			if !v.Type.IsBitLiteral && number.IsNegative() && isNegative == resultType.Unsigned {
				c.Advise(sqlerror.UnknownError, "Cast to an integer of the other signedness converted the value to its complement")
			}
		}
		return sqlvalue.Integer{Bits: number.Bits, IsUnsigned: resultType.Unsigned}.Datum()
	})
}

func bindFloatCast(isSingle bool) *Function {
	resultType := sqlvalue.TypeDouble.With(func(t *sqlvalue.Type) { t.TruncatesToInteger = true })
	if !isSingle {
		return newCast(resultType, func(c *Call) datum { return c.getDouble(0) })
	}
	return newCast(resultType.With(func(t *sqlvalue.Type) { t.Kind = catalog.KindFloat }), func(c *Call) datum {
		if number := c.getDouble(0); math.Abs(number) <= math.MaxFloat32 {
			return float64(float32(number))
		}
		return c.failOutOfRange("DOUBLE")
	})
}

func bindDecimalCast(b *binder) *Function {
	const defaultPrecision = 10
	precision, scale := b.getKnownLength(1, 0), b.getKnownLength(2, 0)
	switch {
	case precision == 0 && scale == 0:
		precision = defaultPrecision
	case precision < scale:
		b.Fail(sqlerror.ScaleExceedsPrecision, "For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '').")
	case precision > sqlvalue.MaxPrecision:
		b.Fail(sqlerror.TooBigPrecision, "Too-big precision %d specified for 'CAST'. Maximum is %d.", precision, sqlvalue.MaxPrecision)
	case scale > sqlvalue.MaxScale:
		b.Fail(sqlerror.TooBigScale, "Too big scale %d specified for column 'CAST'. Maximum is %d.", scale, sqlvalue.MaxScale)
	}
	return newCast(sqlvalue.NewDecimal(precision, scale), func(c *Call) datum {
		number := c.getDecimal(0).Round(int32(scale))
		if number.FitsDigits(precision - scale) {
			return number
		}
		c.Warn(sqlerror.OutOfRange, "Out of range value for column '%s' at row %d", c.operands, c.RowNumber)
		return sqlvalue.GetLargestDecimal(precision, scale, number.Sign() < 0)
	})
}

// getCharacterSet returns the default collation of a named character set, or the connection's collation.
func (b *binder) getCharacterSet(index int) catalog.Collation {
	name, isGiven := b.getKnownText(index)
	if !isGiven {
		return b.Collation
	}
	collation, isSupported := catalog.LookupExpressionCollation(name)
	if !isSupported {
		if catalog.IsKnownCollation(name + "_bin") {
			b.Reject("the character set %s", name)
		}
		b.Fail(sqlerror.UnknownCharacterSet, "Unknown character set: '%.64s'", name)
		return b.Collation
	}
	return collation
}

// bindStringCast keeps the whole text if length is negative.
func bindStringCast(b *binder, length int, collation catalog.Collation) *Function {
	isBinary := collation == catalog.CollationBinary
	resultLength, typeName := length, "CHAR"
	if isBinary {
		typeName = "BINARY"
	}
	if length < 0 {
		if resultLength = b.types[0].Length; isBinary {
			resultLength = b.types[0].GetMaxSize()
		}
	}
	if length > 0 && b.ToInteger(*b.arguments[1].Known).Bits > uint64(math.MaxUint32/collation.MaxBytesPerCharacter()) {
		b.Fail(sqlerror.DataOutOfRange, "char(n) value is out of range in 'cast_as_char'")
	}
	rule := sqlvalue.TextRule{Collation: collation, Coercibility: sqlvalue.CoercibilityImplicit, IsASCII: collation.CharsetName() == "ascii"}
	return newCast(rule.NewString(resultLength), func(c *Call) datum {
		original, from := c.GetText(c.get(0))
		if from == catalog.CollationBinary && sqlvalue.IsWide(collation) {
			return c.Reject("converting a binary string to %s", collation.CharsetName())
		}
		text, _ := sqlvalue.Transcode(original, collation, from)
		if text != original {
			c.RejectMislabeledASCII(c.get(0).Type, original, collation)
		}
		if validLength := sqlvalue.GetValidLength(text, collation); validLength < len(text) {
			c.Advise(sqlerror.InvalidCharacterString, "Invalid %s character string: '%X'", collation.CharsetName(), text[validLength:min(len(text), validLength+3)])
			if text = text[:validLength]; c.Mode.Strict {
				return nil
			}
		}
		if kept := takeCharacters(text, collation, length); length >= 0 && len(kept) < len(text) {
			c.Warn(sqlerror.IncorrectValue, "Truncated incorrect %s(%d) value: '%.128s'", typeName, length, c.getUTF8(0))
			text = kept
		}
		if !isBinary && length <= c.MaxPacketSize || length < 0 {
			return text
		}
		if !c.fitsPacket("cast_as_"+strings.ToLower(typeName), length) {
			return nil
		}
		return text + strings.Repeat("\x00", length-len(text))
	})
}

// bindCharactersAsText is the USING clause of CHAR. Unlike that of CONVERT, its result is as coercible as a literal.
func bindCharactersAsText(b *binder) *Function {
	function := bindStringCast(b, -1, b.getCharacterSet(1))
	function.Type = function.Type.With(func(t *sqlvalue.Type) { t.Coercibility = sqlvalue.CoercibilityLiteral })
	return function
}

func bindCollate(b *binder) *Function {
	name, _ := b.getKnownText(1)
	collation, isSupported := catalog.LookupCollation(name)
	t := b.types[0]
	switch {
	case !isSupported && catalog.IsKnownCollation(name):
		return b.reject("the collation %s", name)
	case !isSupported:
		b.Fail(sqlerror.UnknownCollation, "Unknown collation: '%.64s'", name)
		return nil
	case t.Kind == sqlvalue.KindNull && b.arguments[0].Known == nil: // a parameter without a value
	case t.Collation != 0 && t.Collation.CharsetName() != collation.CharsetName():
		b.Fail(sqlerror.CollationCharsetMismatch, "COLLATION '%s' is not valid for CHARACTER SET '%s'", name, t.Collation.CharsetName())
	}
	rule := sqlvalue.TextRule{Collation: collation, Coercibility: sqlvalue.CoercibilityExplicit, IsASCII: t.IsASCII}
	return newCast(rule.NewString(t.Length), func(c *Call) datum { return c.getText(0) })
}

// getScale returns an argument that is a count of fractional digits of a second.
func (b *binder) getScale(index int) int {
	scale := b.getKnownLength(index, 0)
	if scale > sqlvalue.MaxTemporalScale {
		b.Fail(sqlerror.TooBigPrecision, "Too-big precision %d specified for '%s'. Maximum is %d.", scale, b.name, sqlvalue.MaxTemporalScale)
	}
	return scale
}

// getTemporalScale returns the count of fractional digits that an argument has as a date or a time.
func (b *binder) getTemporalScale(index int, prefersTime bool) int {
	argument := b.arguments[index]
	if argument.Known != nil && !argument.ReadsClock && argument.Type.Class() == sqlvalue.ClassString {
		if parsed, _ := b.ParseTemporal(*argument.Known, prefersTime, sqlvalue.DateRules{}); parsed.HasDate || parsed.HasTime {
			return parsed.Scale
		}
	}
	return min(argument.Type.Scale, sqlvalue.MaxTemporalScale)
}

// castToDateTime converts the argument of a cast. MySQL does not apply sql_mode to the value of a DATE or DATETIME column.
// An index key does apply it, which makes the key of a zero date unknown.
func (c *Call) castToDateTime() (sqlvalue.Temporal, bool) {
	value, rules := c.get(0), c.GetDateRules()
	if value.Type.IsColumn && !c.IsIndexKey && (value.Type.Kind == catalog.KindDate || value.Type.Kind == catalog.KindDateTime) {
		rules = sqlvalue.DateRules{}
	}
	return c.ToDateTime(value, rules)
}

func bindDateCast(*binder) *Function {
	return newCast(sqlvalue.TypeDate, func(c *Call) datum {
		if temporal, isValid := c.castToDateTime(); isValid {
			return sqlvalue.NewDateTime(sqlvalue.GetDate(temporal.Fields))
		}
		return nil
	})
}

func bindDateTimeCast(scale int) *Function {
	return newCast(sqlvalue.NewTemporal(catalog.KindDateTime, scale), func(c *Call) datum {
		temporal, isValid := c.castToDateTime()
		if !isValid {
			return nil
		}
		if rounded, isInRange := c.RoundDateTime(temporal.Fields, scale); isInRange {
			return sqlvalue.NewDateTime(rounded)
		}
		return c.warnDateOverflow()
	})
}

func bindTime(b *binder) *Function {
	if b.arguments[0].IsParameter && b.DerivesParameterTypes() {
		return bindTimeCast(sqlvalue.MaxTemporalScale)
	}
	return bindTimeCast(b.getTemporalScale(0, true))
}

func bindTimeCast(scale int) *Function {
	return newCast(sqlvalue.NewTemporal(catalog.KindTime, scale), func(c *Call) datum {
		duration, isValid := c.ToTime(c.get(0))
		switch rounded := c.RoundTime(duration, scale); {
		case !isValid:
			return nil
		case rounded == 0 && (duration < 0 || c.get(0).Type.Class() == sqlvalue.ClassString && strings.HasPrefix(strings.TrimSpace(c.getUTF8(0)), "-")):
			return c.Reject("the time -00:00:00")
		default:
			return rounded
		}
	})
}

func bindYearCast(b *binder) *Function {
	t := b.types[0]
	if !t.IsNumber() && !t.Kind.IsText() && t.Class() != sqlvalue.ClassDateTime && t.Kind != sqlvalue.KindNull || t.HasMixedSources {
		return b.reject("CAST of this %s to YEAR", t.Kind)
	}
	return newCast(sqlvalue.TypeYear.With(func(t *sqlvalue.Type) { t.ZeroFill = false }), func(c *Call) datum {
		var year int
		if date, isDate := c.get(0).Datum.(sqlvalue.DateTime); isDate {
			year = date.Fields().Year
		} else if t.Kind.IsText() && strings.IndexFunc(strings.TrimLeft(c.getUTF8(0), " \t+-"), unicode.IsDigit) != 0 {
			return c.Warn(sqlerror.WrongValue, "Incorrect YEAR value: '%.128s'", c.getUTF8(0))
		} else {
			year = c.getInt(0)
		}
		switch {
		case year == 0 && !t.Kind.IsText(), year > 1900 && year <= 2155:
			return uint64(year)
		case year >= 0 && year < 100:
			return uint64(sqlvalue.ExpandYear(year))
		default:
			return c.WarnTruncated("YEAR", c.getUTF8(0))
		}
	})
}

// bindUniversalTimeCast binds the operand of CAST(value AT TIME ZONE 'UTC' AS DATETIME).
func bindUniversalTimeCast(b *binder) *Function {
	if zone, _ := b.getKnownText(1); !strings.EqualFold(zone, "UTC") && zone != "+00:00" {
		b.Fail(sqlerror.UnknownTimeZone, "Unknown or incorrect time zone: '%.64s'", zone)
	} else if kind := b.types[0].Kind; kind != catalog.KindTimestamp && kind != sqlvalue.KindNull {
		b.Reject("AT TIME ZONE of a %s", kind)
	}
	return newCast(sqlvalue.NewTemporal(catalog.KindDateTime, b.types[0].Scale), func(c *Call) datum {
		instant, isInRange := getInstant(c.get(0).Datum.(sqlvalue.DateTime).Fields(), c.GetZone(c.get(0)))
		if !isInRange {
			return c.Reject("AT TIME ZONE of the zero TIMESTAMP")
		}
		return sqlvalue.NewDateTime(scalar.NewDateTime(instant.UTC()))
	})
}

func bindJSONCast(b *binder) *Function {
	b.name = "cast_as_json"
	return newCast(sqlvalue.TypeJSON, func(c *Call) datum {
		if v := c.get(0); v.Type.Class() != sqlvalue.ClassString {
			return sqlvalue.NewJSON(c.ToJSONNode(v))
		}
		return c.getJSON(b.name, 0)
	})
}
