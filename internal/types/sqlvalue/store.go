package sqlvalue

import (
	"math"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// Store appends v to dst as a value of column, with the rounding, warnings and strict-mode errors
// of an INSERT or UPDATE. NULL gives nil; NOT NULL and defaults are the caller's concern.
func (c *Context) Store(dst []byte, column *catalog.Column, v Value) rowcodec.Value {
	if v.IsNull() {
		return nil
	}
	s, t := storer{c, column}, &column.Type
	if _, isJSON := v.Datum.(*JSON); isJSON && t.Kind.IsNumeric() {
		v = c.getJSONNumber(v, getJSONCastName(t.Kind))
	}
	if document, isJSON := v.Datum.(*JSON); isJSON && t.Kind.IsTemporal() && !c.IsStrict && !v.Type.IsColumn {
		if v = c.getJSONTemporal(document); v.IsNull() { // A JSON column that holds no date gives the zero date instead.
			return nil
		}
	}
	// What MySQL stores in these cases depends on how it copies the value.
	isNumber := t.Kind.IsNumeric() || t.Kind == catalog.KindBit || t.Kind == catalog.KindYear
	if v.Type.Kind.IsTemporal() && v.Type.IsColumn && isNumber ||
		v.Type.Kind == catalog.KindBit && (t.Kind == catalog.KindText || t.Kind == catalog.KindBlob) || v.Type.Kind == catalog.KindFloat && t.Kind.IsString() {
		c.Reject("storing a %s in the %s column '%s' without CAST", v.Type.Kind, t.Kind, column.Name)
	}
	if v.Type.IsBitLiteral && t.Kind.IsNumeric() && !t.Kind.IsInteger() {
		v = s.limitBitLiteral(v.Datum.(string))
	}
	switch kind := t.Kind; {
	case kind.IsInteger():
		return rowcodec.AppendUint(dst, t, s.convertInteger(v))
	case kind == catalog.KindDecimal:
		return s.appendDecimal(dst, v)
	case kind.IsNumeric():
		return rowcodec.AppendFloat(dst, t, s.convertFloat(v))
	case kind == catalog.KindBit:
		return rowcodec.AppendUint(dst, t, s.convertBit(v))
	case kind == catalog.KindYear:
		return rowcodec.AppendUint(dst, t, s.convertYear(v))
	case kind == catalog.KindTime:
		return rowcodec.AppendTime(dst, t, s.convertTime(v))
	case kind.IsTemporal():
		return rowcodec.AppendDateTime(dst, t, s.convertDateTime(v))
	case kind.IsString():
		return rowcodec.AppendString(dst, t, ViewBytes(s.convertString(v)))
	case kind == catalog.KindEnum:
		return rowcodec.AppendUint(dst, t, s.convertEnum(v))
	case kind == catalog.KindSet:
		return rowcodec.AppendUint(dst, t, s.convertSet(v))
	case kind == catalog.KindJSON:
		return s.convertJSON(v).AppendBinary(c, dst)
	default:
		return rowcodec.AppendString(dst, t, ViewBytes(s.convertOpaque(v)))
	}
}

func getJSONCastName(kind catalog.Kind) string {
	switch {
	case kind.IsInteger():
		return "INTEGER"
	case kind == catalog.KindDecimal:
		return "DECIMAL"
	default:
		return "DOUBLE"
	}
}

// storer converts values for one column.
type storer struct {
	*Context
	column *catalog.Column
}

const messageTruncated = "Data truncated for column '%s' at row %d"

func (s storer) warnOutOfRange() {
	s.Warn(sqlerror.OutOfRange, "Out of range value for column '%s' at row %d", s.column.Name, s.RowNumber)
}

func (s storer) warnDataTruncated() {
	s.Warn(sqlerror.DataTruncated, messageTruncated, s.column.Name, s.RowNumber)
}
func (s storer) noteDataTruncated() {
	s.Note(sqlerror.DataTruncated, messageTruncated, s.column.Name, s.RowNumber)
}

func (s storer) warnIncorrect(number uint16, typeName, text string) {
	s.Warn(number, "Incorrect %s value: '%.128s' for column '%s' at row %d", typeName, text, s.column.Name, s.RowNumber)
}

// isText reports whether v is stored in a numeric column by parsing it.
func isText(v Value) bool {
	_, isString := v.Datum.(string)
	return isString && !v.Type.IsBitLiteral
}

// limitBitLiteral converts a literal such as 0xFF to a BIGINT with the signedness of the column, as MySQL does before it stores one.
func (s storer) limitBitLiteral(text string) Value {
	number, maximum := decodeBitLiteral(text), uint64(math.MaxInt64)
	if s.column.Type.Unsigned {
		maximum = math.MaxUint64
	}
	if len(text) > 8 || number > maximum {
		s.warnOutOfRange()
		number = maximum
	}
	return Value{TypeUnsigned, number}
}

var emptyExponentPattern = regexp.MustCompile(`^\s*[-+]?\d+\.?\d*[eE][-+]?$`)

// roundInteger returns v rounded to an integer. Text is returned as scanned, for the caller's warnings.
func (s storer) roundInteger(v Value, isUnsigned bool) (result Integer, isInRange bool, scanned numberText) {
	scanned.mantissa = "0"
	switch datum := v.GetExactDatum().(type) {
	case float64:
		rounded := math.RoundToEven(datum)
		if isUnsigned && rounded >= 1<<63 {
			if rounded >= 1<<64-1<<12 && rounded <= 1<<64 {
				s.Reject("storing a floating-point number near 2^64 in the integer column '%s'", s.column.Name)
			}
			if rounded >= 1<<64 {
				return Integer{math.MaxUint64, true}, false, scanned
			}
			return Integer{uint64(rounded), true}, true, scanned
		}
		return NewSigned(roundDouble(rounded)), rounded >= -1<<63 && rounded < 1<<63, scanned
	case Decimal:
		result, isInRange = RoundToInteger(datum, isUnsigned)
		return result, isInRange && (!isUnsigned || datum.Sign() >= 0), scanned
	case string:
		if v.Type.IsBitLiteral {
			if len(datum) > 8 {
				return Integer{math.MaxUint64, true}, false, scanned
			}
			break
		}
		text := s.getNumberText(v)
		// An integer column accepts an exponent without digits.
		if scanned = scanNumber(text, false); scanned.hasTrailer && emptyExponentPattern.MatchString(text) {
			scanned.hasTrailer = false
		}
		number, _ := scanned.toDecimal()
		result, isInRange = RoundToInteger(number, isUnsigned)
		return result, isInRange, scanned
	}
	return s.ToInteger(v), true, scanned
}

func (s storer) warnIntegerText(v Value, scanned numberText) {
	if scanned.mantissa == "" {
		s.warnIncorrect(sqlerror.IncorrectColumnValue, "integer", s.ToUTF8(v))
	} else if scanned.hasTrailer {
		s.warnDataTruncated()
	}
}

func (s storer) convertInteger(v Value) uint64 {
	minimum, maximum := rowcodec.GetIntegerRange(&s.column.Type)
	result, isInRange, scanned := s.roundInteger(v, s.column.Type.Unsigned)
	if CompareIntegers(result, NewSigned(minimum)) < 0 {
		result, isInRange = NewSigned(minimum), false
	} else if CompareIntegers(result, Integer{maximum, true}) > 0 {
		result, isInRange = Integer{maximum, true}, false
	}
	if isInRange {
		s.warnIntegerText(v, scanned)
	} else {
		s.warnOutOfRange()
	}
	return result.Bits
}

func (s storer) appendDecimal(dst []byte, v Value) []byte {
	t := &s.column.Type
	var number Decimal
	var isInRange, isTruncated bool
	if isText(v) {
		scanned := s.scanFraction(v)
		number, isInRange = scanned.toDecimal()
		if scanned.mantissa == "" || s.IsStrict && (scanned.hasTrailer || !isInRange) {
			s.warnIncorrect(sqlerror.IncorrectColumnValue, "decimal", s.ToUTF8(v))
		} else {
			isTruncated = scanned.hasTrailer
		}
	} else if v.Type.HasMixedSources { // The conversion may be refused.
		number, isInRange = s.ToDecimal(v), true
	} else {
		isInRange = s.Try(func(dryRun *Context) { number = dryRun.ToDecimal(v) })
	}
	rounded := number.Round(int32(t.Scale))
	switch {
	case t.Unsigned && number.Sign() < 0:
		rounded = rounded.Sub(rounded)
		s.warnOutOfRange()
	case !isInRange || !rounded.FitsDigits(t.Precision-t.Scale):
		rounded = GetLargestDecimal(t.Precision, t.Scale, number.Sign() < 0)
		s.warnOutOfRange()
	case isTruncated || !rounded.Equal(number):
		s.noteDataTruncated()
	}
	encoded, _, err := scalar.AppendDecimal(dst, rounded.AppendFixed(make([]byte, 0, 32), int32(t.Scale)), t.Precision, t.Scale)
	s.FailWith(err)
	return encoded
}

// getLargestScaledFloat returns the limit of FLOAT(precision, scale) and DOUBLE(precision, scale).
func getLargestScaledFloat(precision, scale int) float64 {
	return math.Pow10(precision-scale) - 1/math.Pow10(scale)
}

func (s storer) convertFloat(v Value) (number float64) {
	t := &s.column.Type
	if isText(v) {
		scanned := s.scanFraction(v)
		var isInRange bool
		if number, isInRange = scanned.toDouble(); !isInRange {
			s.warnOutOfRange()
		} else if scanned.mantissa == "" || scanned.hasTrailer {
			s.warnDataTruncated()
		}
	} else {
		number = s.ToDouble(v)
	}
	limit := math.MaxFloat64
	if t.Kind == catalog.KindFloat {
		limit = math.MaxFloat32
	}
	if t.Unsigned && number < 0 {
		s.warnOutOfRange()
		return 0
	}
	if t.Precision > 0 {
		limit = min(limit, getLargestScaledFloat(t.Precision, t.Scale))
		number = RoundToColumnScale(number, t.Scale)
	}
	if math.Abs(number) > limit {
		if v.Type.IsColumn && v.Type.Kind == t.Kind && t.Precision > 0 { // MySQL may copy the bytes unchecked.
			s.Reject("copying a %s beyond the digits of the column '%s'", t.Kind, s.column.Name)
		}
		s.warnOutOfRange()
		return math.Copysign(limit, number)
	}
	return number
}

// RoundToColumnScale returns what a DOUBLE column with scale fractional digits holds for number.
func RoundToColumnScale(number float64, scale int) float64 {
	unit := math.Pow10(scale)
	return math.Floor(number) + math.RoundToEven((number-math.Floor(number))*unit)/unit
}

func (s storer) convertBit(v Value) uint64 {
	maximum := uint64(math.MaxUint64) >> (64 - s.column.Type.Length)
	var number uint64
	fits := true
	switch datum := v.GetExactDatum().(type) {
	case float64:
		number = uint64(roundDouble(math.Trunc(datum)))
	case Decimal:
		var integer Integer
		if integer, fits = RoundToInteger(datum, true); !fits || datum.Sign() < 0 {
			s.warnOutOfRange()
		}
		number, fits = integer.Bits, true
	case int64, uint64:
		number = s.ToInteger(v).Bits
	default:
		text, _ := s.GetText(v)
		text = strings.TrimLeft(text, "\x00")
		number, fits = decodeBitLiteral(text), len(text) <= 8
	}
	switch {
	case fits && number <= maximum:
		return number
	case s.Mode.Strict:
		s.warnTooLong()
	default:
		s.warnOutOfRange()
	}
	return maximum
}

func (s storer) convertYear(v Value) uint64 {
	if number, isDouble := v.Datum.(float64); isDouble {
		v.Datum = math.Floor(number)
	} else if v.Type.Kind == catalog.KindTime {
		s.Reject("storing a TIME in the YEAR column '%s'", s.column.Name)
	} else if v.Type.Kind.IsTemporal() {
		temporal, _ := s.ToDateTime(v, DateRules{})
		v = Value{TypeSigned, int64(temporal.Year)}
	}
	result, isInRange, scanned := s.roundInteger(v, false)
	year := result.Saturate()
	if number, isDecimal := v.GetExactDatum().(Decimal); isDecimal && number.Sign() < 0 {
		isInRange = false
	}
	if !isInRange || year < 0 || year >= 100 && year <= 1900 || year > 2155 {
		s.warnOutOfRange()
		return 0
	}
	s.warnIntegerText(v, scanned)
	// The number 0 and the text '0000' are the zero year, but the text '0' is 2000.
	if year >= 100 || scanned.mantissa == "" || year == 0 && (!isText(v) || len(v.Datum.(string)) == 4) {
		return uint64(year)
	}
	return uint64(ExpandYear(int(year)))
}
