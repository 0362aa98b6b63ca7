package sqlvalue

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
)

// maxDecimalDigits is the digit count of MySQL's intermediate DECIMAL results.
const maxDecimalDigits = 81

// Integer is a 64-bit integer of either signedness.
type Integer struct {
	Bits       uint64
	IsUnsigned bool
}

// NewSigned returns number as an Integer.
func NewSigned(number int64) Integer { return Integer{Bits: uint64(number)} }

// IsNegative reports whether i is below zero.
func (i Integer) IsNegative() bool { return !i.IsUnsigned && int64(i.Bits) < 0 }

// GetMagnitude returns the absolute value of i.
func (i Integer) GetMagnitude() uint64 {
	if i.IsNegative() {
		return -i.Bits
	}
	return i.Bits
}

// Saturate returns i, or math.MaxInt64 if i is larger.
func (i Integer) Saturate() int64 {
	if i.IsUnsigned {
		return int64(min(i.Bits, math.MaxInt64))
	}
	return int64(i.Bits)
}

// Datum returns i as an int64 or a uint64.
func (i Integer) Datum() Datum {
	if i.IsUnsigned {
		return i.Bits
	}
	return int64(i.Bits)
}

// GetLargestDecimal returns the DECIMAL(precision, scale) that is furthest from zero.
func GetLargestDecimal(precision, scale int, isNegative bool) Decimal {
	largest := decimal.New(1, int32(precision-scale)).Sub(decimal.New(1, int32(-scale)))
	if isNegative {
		return largest.Neg()
	}
	return largest
}

// RoundToInteger rounds half away from zero, and saturates.
func RoundToInteger(number Decimal, isUnsigned bool) (result Integer, isInRange bool) {
	number, result.IsUnsigned = number.Round(0), isUnsigned
	switch signed, fitsSigned := number.Int64(); {
	case fitsSigned && (signed >= 0 || !isUnsigned):
		result.Bits = uint64(signed)
		return result, true
	case number.Sign() < 0 && !isUnsigned:
		result.Bits = 1 << 63
	case number.Sign() < 0:
	case !isUnsigned:
		result.Bits = math.MaxInt64
	default:
		if result.Bits, isInRange = number.Uint64(); !isInRange {
			result.Bits = math.MaxUint64
		}
	}
	return result, isInRange
}

// getNumberText returns a string in a form that the number and date parsers read.
func (c *Context) getNumberText(v Value) string {
	if v.Type.HasMixedSources {
		c.Reject("a number from a string that may stand for a date, FLOAT, ENUM, SET or JSON value")
	}
	text := v.Datum.(string)
	if v.Type.Collation != 0 && IsWide(v.Type.Collation) {
		text, _ = Transcode(text, catalog.CollationDefault, v.Type.Collation)
	}
	return text
}

// scanFraction scans a string for a DECIMAL or floating-point number, which unlike an integer may follow a line break.
func (c *Context) scanFraction(v Value) numberText {
	return scanNumber(strings.TrimLeft(c.getNumberText(v), whiteSpace), false)
}

// hasUnreportedTrailer reports whether MySQL converts text to a floating-point number without a warning, and so without an error in
// strict mode. It does for a VARCHAR column or variable if the bytes after the number are twice as many as those of its length prefix.
func hasUnreportedTrailer(text string, t *Type) bool {
	offset := len(text) - 2
	if t.GetMaxSize() > math.MaxUint8 {
		offset -= 2
	}
	return t.IsColumn && !t.IsFromSubquery && (t.Kind == catalog.KindVarChar || t.Kind == catalog.KindVarBinary) && offset >= 0 &&
		!strings.ContainsAny(text[offset:offset+1], "0123456789.") && !strings.HasSuffix(text[:offset], " ") && (offset == 0 || !scanNumber(text[:offset], false).hasTrailer)
}

func decodeBitLiteral(text string) (number uint64) {
	for i := range len(text) {
		number = number<<8 | uint64(text[i])
	}
	return number
}

// formatDigits returns a temporal value as YYYYMMDD, YYYYMMDDhhmmss or hhmmss, and its microseconds.
func (c *Context) formatDigits(v Value) (whole, microseconds int64) {
	if v.Type.HasMixedSources {
		c.Reject("a number from a value that may be a date, a time or both")
	}
	if duration, isTime := v.Datum.(Time); isTime {
		return int64(duration/time.Hour*10000 + duration/time.Minute%60*100 + duration/time.Second%60), (duration % time.Second).Microseconds()
	}
	f := v.Datum.(DateTime).Fields()
	whole = int64(f.Year*10000 + f.Month*100 + f.Day)
	if v.Type.Kind == catalog.KindDate {
		return whole, 0
	}
	return whole*1000000 + int64(f.Hour*10000+f.Minute*100+f.Second), int64(f.Microsecond)
}

// ToDouble converts v as MySQL does where it expects a floating-point number. NULL gives 0.
func (c *Context) ToDouble(v Value) float64 {
	v = v.GetUnconverted()
	switch datum := v.getNumericDatum().(type) {
	case float64:
		return datum
	case int64:
		return float64(datum)
	case uint64:
		return float64(datum)
	case Decimal:
		number, _ := datum.Float64()
		return number
	case string:
		if v.Type.IsBitLiteral {
			return float64(decodeBitLiteral(datum))
		}
		scanned := c.scanFraction(v)
		number, isInRange := scanned.toDouble()
		if (!isInRange || scanned.hasTrailer && !hasUnreportedTrailer(datum, v.Type)) && !v.Type.IsQuietAsDouble {
			c.WarnTruncated("DOUBLE", c.ToUTF8(v))
		}
		return number
	case DateTime, Time:
		whole, microseconds := c.formatDigits(v)
		if microseconds != 0 && !v.Type.IsColumn {
			number, _ := c.ToDecimal(v).Float64()
			return number
		}
		return float64(whole) + float64(microseconds)/1e6
	case *JSON:
		return c.ToDouble(c.getJSONNumber(v, "DOUBLE"))
	default:
		return 0
	}
}

// ToDecimal converts v as MySQL does where it expects a DECIMAL. NULL gives 0.
func (c *Context) ToDecimal(v Value) Decimal {
	v = v.GetUnconverted()
	switch datum := v.getNumericDatum().(type) {
	case Decimal:
		return datum
	case int64:
		return decimal.NewFromInt(datum)
	case uint64:
		return decimal.NewFromUint(datum)
	case float64:
		if v.Type.HasMixedSources && math.Abs(datum) >= 1<<53 {
			c.Reject("a DECIMAL from a floating-point number that may stand for a number of another type")
		}
		text := strconv.FormatFloat(datum, 'e', -1, 64)
		number, isInRange := ParseDecimal(text)
		if !isInRange {
			c.WarnTruncated("DECIMAL", text)
		}
		return number
	case string:
		if v.Type.IsBitLiteral {
			return decimal.NewFromUint(decodeBitLiteral(datum))
		}
		if v.Type.IsRegexpResult {
			return decimal.NewFromInt(int64(c.parseInteger(v).Bits))
		}
		scanned := c.scanFraction(v)
		number, isInRange := scanned.toDecimal()
		if scanned.mantissa == "" {
			c.Warn(sqlerror.IncorrectColumnValue, "Incorrect DECIMAL value: '0' for column '' at row -1")
		} else if !isInRange || scanned.hasTrailer {
			c.WarnTruncated("DECIMAL", c.ToUTF8(v))
		}
		return number
	case DateTime, Time:
		whole, microseconds := c.formatDigits(v)
		if microseconds == 0 {
			return decimal.NewFromInt(whole)
		}
		return decimal.NewFromInt(whole).Add(decimal.New(microseconds, -6))
	case *JSON:
		return c.ToDecimal(c.getJSONNumber(v, "DECIMAL"))
	default:
		return decimal.NewFromInt(0)
	}
}

// ToInteger converts v as MySQL does where it expects an integer: numbers are rounded, and a string
// ends at its decimal point. NULL gives 0.
func (c *Context) ToInteger(v Value) Integer {
	switch datum := v.getNumericDatum().(type) {
	case int64:
		return NewSigned(datum)
	case uint64:
		return Integer{datum, true}
	case float64:
		if math.Abs(datum) >= 1<<63 {
			c.Reject("a floating-point number of 2^63 or more as an integer")
		}
		// CASE and IF round their branch in its own type.
		if _, fraction := math.Modf(math.Abs(datum)); v.Type.HasMixedSources && (fraction == 0.5 || math.Abs(datum) >= 1<<53) {
			c.Reject("an integer from a floating-point number that may stand for a number of another type")
		}
		if v.Type.TruncatesToInteger {
			datum = math.Trunc(datum)
		}
		return NewSigned(roundDouble(datum))
	case Decimal:
		if v.Type.TruncatesToInteger {
			datum = datum.Truncate(0)
		}
		result, isInRange := RoundToInteger(datum, v.Type.Unsigned)
		if v.Type.IsAverage {
			rounded := c.ToInteger(Value{TypeDouble, c.ToDouble(v)})
			if v.Type.HasMixedSources && rounded != result {
				c.Reject("rounding to an integer a half that may come from AVG; use ROUND")
			}
			return rounded
		}
		if !isInRange && !v.Type.IsColumn && !v.Type.Unsigned && datum.Sign() > 0 && datum.FitsDigits(20) {
			c.Reject("a computed DECIMAL of 2^63 or more as an integer")
		} else if !isInRange {
			c.WarnTruncated("DECIMAL", datum.String())
		}
		return result
	case string:
		if v.Type.IsBitLiteral {
			return Integer{decodeBitLiteral(datum), true}
		}
		return c.parseInteger(v)
	case DateTime:
		fields := datum.Fields()
		rounded, _ := setFraction(fields, c.roundToSeconds(v.Type, GetTimeOfDay(fields))-GetTimeOfDay(fields).Truncate(time.Second))
		whole, _ := c.formatDigits(Value{v.Type, NewDateTime(rounded)})
		return NewSigned(whole)
	case Time:
		whole, _ := c.formatDigits(Value{v.Type, c.roundToSeconds(v.Type, datum)})
		return NewSigned(whole)
	case *JSON:
		return c.ToInteger(c.getJSONNumber(v, "INTEGER"))
	default:
		return Integer{}
	}
}

// roundToSeconds ignores TIME_TRUNCATE_FRACTIONAL for a column, as MySQL does. Among its functions, some follow that
// mode and carry into the minutes, and others round their digits as a DECIMAL.
func (c *Context) roundToSeconds(t *Type, duration Time) Time {
	rounded := duration.Round(time.Second)
	if !t.IsColumn && rounded.Abs() > duration.Abs() && (c.Mode.TimeTruncateFractional || rounded%time.Minute == 0) {
		c.Reject("rounding this computed time to an integer")
	}
	return rounded
}

func roundDouble(number float64) int64 {
	switch number = math.RoundToEven(number); {
	case number >= math.MaxInt64:
		return math.MaxInt64
	case number <= math.MinInt64:
		return math.MinInt64
	default:
		return int64(number)
	}
}

// parseInteger reads numbers up to 2^64-1, and like MySQL returns their bits as a signed number.
func (c *Context) parseInteger(v Value) Integer {
	scanned := scanNumber(c.getNumberText(v), true)
	var result Integer
	var err error
	if strings.HasPrefix(scanned.mantissa, "-") {
		var number int64
		number, err = strconv.ParseInt(scanned.mantissa, 10, 64)
		result = NewSigned(number)
	} else {
		result.Bits, err = strconv.ParseUint(strings.TrimPrefix(scanned.mantissa, "+"), 10, 64)
	}
	if (err != nil || scanned.hasTrailer) && !v.Type.IsRegexpResult {
		c.Warn(sqlerror.IncorrectValue, "Truncated incorrect INTEGER value: '%.128s'", c.ToUTF8(v))
	}
	return result
}

// ToBoolean reports whether v is neither zero nor NULL.
func (c *Context) ToBoolean(v Value) bool {
	switch datum := v.GetExactDatum().(type) {
	case int64:
		return datum != 0
	case Decimal:
		return datum.Sign() != 0
	default:
		return c.ToDouble(v) != 0
	}
}

// getNumericDatum is GetExactDatum for a conversion to a number. As in MySQL, a SET with its 64th member is negative.
func (v Value) getNumericDatum() Datum {
	if bits, isUnsigned := v.Datum.(uint64); isUnsigned && v.Type.Kind == catalog.KindSet && bits > math.MaxInt64 {
		return int64(bits)
	}
	return v.GetExactDatum()
}
