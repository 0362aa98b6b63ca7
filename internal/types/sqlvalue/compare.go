package sqlvalue

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Compare orders two data of type t as ORDER BY does: NULL is first, and ENUM and SET go by number.
func (c *Context) Compare(t *Type, a, b Datum) int {
	if a == nil || b == nil {
		return cmp.Compare(NewBoolean(a != nil).(int64), NewBoolean(b != nil).(int64))
	}
	left, right := Value{t, a}, Value{t, b}
	switch datum := a.(type) {
	case string:
		return CompareStrings(datum, c.ToString(right, t.Collation), t.Collation)
	case int64, uint64:
		return CompareIntegers(c.ToInteger(left), c.ToInteger(right))
	case float64:
		return cmp.Compare(datum, c.ToDouble(right))
	case DateTime:
		return cmp.Compare(datum&^instantBits, b.(DateTime)&^instantBits)
	case Time:
		return cmp.Compare(datum, b.(Time))
	case *JSON:
		return c.CompareJSON(datum.GetRoot(c), b.(*JSON).GetRoot(c))
	default:
		return c.ToDecimal(left).Cmp(c.ToDecimal(right))
	}
}

// CompareIntegers compares by value, whatever the signedness.
func CompareIntegers(a, b Integer) int {
	switch {
	case a.IsNegative() == b.IsNegative():
		return cmp.Compare(a.Bits, b.Bits)
	case a.IsNegative():
		return -1
	default:
		return 1
	}
}

// AppendKey appends a key for sorting, grouping and hashing. The keys of two data of one type compare
// bytewise as the data do in ORDER BY. No key is a prefix of another.
func (c *Context) AppendKey(dst []byte, v Value) []byte {
	if v.IsNull() {
		return append(dst, 0)
	}
	switch datum := v.Datum.(type) {
	case string:
		return appendStringKey(append(dst, 1), datum, v.Type.Collation)
	case int64:
		return appendSignedKey(dst, datum)
	case uint64:
		return binary.BigEndian.AppendUint64(append(dst, 2), datum)
	case float64:
		// Adding 0 turns -0 into 0. The bits of negative numbers descend.
		bits := int64(math.Float64bits(datum + 0))
		return appendSignedKey(dst, bits^(bits>>63&math.MaxInt64))
	case DateTime:
		return appendSignedKey(dst, int64(datum&^instantBits))
	case Time:
		return appendSignedKey(dst, int64(datum))
	case *JSON:
		return c.appendJSONKey(append(dst, 1), datum.GetRoot(c))
	default:
		return appendDecimalKey(dst, c.ToDecimal(v).Round(int32(v.Type.Scale)).String())
	}
}

func appendSignedKey(dst []byte, number int64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, byte(2+number>>63)), uint64(number))
}

// appendDecimalKey takes a number without an exponent and without trailing zeros after its point.
func appendDecimalKey(dst []byte, text string) []byte {
	digits, isNegative := strings.CutPrefix(text, "-")
	start := len(dst)
	dst = binary.BigEndian.AppendUint16(append(dst, 0x80), uint16(countDigits(digits)))
	dst = append(append(dst, digits...), 0)
	for i := start; isNegative && i < len(dst); i++ {
		dst[i] = ^dst[i]
	}
	return dst
}

// Comparison is the type to which MySQL converts both operands of a comparison operator.
type Comparison struct {
	Type *Type
	// tolerance is the difference below which two floating-point numbers with fixed digits are equal.
	tolerance float64
	DateText  DateTextRule
	// TruncatesTextToDate drops the time of a string that is compared with a DATE.
	TruncatesTextToDate bool
}

// DateTextRule says where a string that is compared with a date comes from. That decides how MySQL reads it.
type DateTextRule uint8

const (
	// DateTextComputed is any other string. Whether MySQL applies its time zone offset depends on the plan, so one is refused.
	DateTextComputed DateTextRule = iota
	// DateTextLiteral is a literal beside a DATETIME or TIMESTAMP column in a condition. Its offset is applied.
	DateTextLiteral
	// DateTextParameter is a parameter. Its offset is applied, sql_mode does not restrict it, and it is NULL if it is no date.
	DateTextParameter
)

var (
	typeComparedDecimal  = NewDecimal(MaxPrecision, MaxScale)
	typeComparedDateTime = NewTemporal(catalog.KindDateTime, MaxTemporalScale)
	typeComparedTime     = NewTemporal(catalog.KindTime, MaxTemporalScale)
)

// NewComparison returns the comparison of values of the given types by the named operation.
func (s *Settings) NewComparison(operation string, types ...*Type) (Comparison, error) {
	var counts [ClassJSON + 1]int
	scale := 0
	for _, t := range types {
		counts[t.Class()]++
		scale = max(scale, t.Scale)
	}
	count, numberCount := len(types)-counts[ClassNull], counts[ClassInteger]+counts[ClassDecimal]+counts[ClassDouble]
	switch {
	case counts[ClassJSON] > 0 && slices.ContainsFunc(types, func(t *Type) bool { return t.Coercibility == CoercibilityNone }):
		return Comparison{Type: TypeJSON}, sqlerror.NewUnsupported("comparing JSON with a string of mixed collations")
	case counts[ClassDateTime] > 0 && slices.ContainsFunc(types, func(t *Type) bool { return t.Coercibility == CoercibilityNone }):
		return Comparison{Type: typeComparedDateTime}, sqlerror.NewUnsupported("comparing a date with a string of mixed collations")
	case counts[ClassJSON] > 0:
		return Comparison{Type: TypeJSON}, nil
	case counts[ClassDateTime]+counts[ClassTime] > 0 && slices.ContainsFunc(types, func(t *Type) bool { return t.Kind == catalog.KindYear }):
		return Comparison{Type: TypeDouble}, sqlerror.NewUnsupported("comparing a YEAR with a date or time")
	case counts[ClassDateTime] > 0 && numberCount == 0:
		return Comparison{Type: typeComparedDateTime}, nil
	case counts[ClassTime] > 0 && counts[ClassTime] == count:
		return Comparison{Type: typeComparedTime}, nil
	case numberCount == 0:
		rule, err := MergeCollations(s.Collation, operation, true, types...)
		return Comparison{Type: rule.NewString(0)}, err
	case counts[ClassInteger] == count:
		return Comparison{Type: TypeSigned}, nil
	case counts[ClassInteger]+counts[ClassDecimal] == count:
		return Comparison{Type: typeComparedDecimal}, nil
	case len(types) == 2 && scale < VariableScale && numberCount == 2 && types[0].RoundedTo == nil && types[1].RoundedTo == nil:
		return Comparison{Type: TypeDouble, tolerance: 5 / math.Pow10(scale+1)}, nil
	default:
		return Comparison{Type: TypeDouble}, nil
	}
}

// IsExact reports whether equality is transitive, so that keys can stand for values.
func (m Comparison) IsExact() bool { return m.tolerance == 0 }

// WithoutTolerance returns the comparison that IN and CASE use instead of m.
func (m Comparison) WithoutTolerance() Comparison {
	m.tolerance = 0
	return m
}

// Convert returns v as a datum of m.Type. Only NULL gives NULL, except as DateTextRule says.
func (m Comparison) Convert(c *Context, v Value) Datum {
	converted := m.convertUnrounded(c, v)
	if converted != nil && v.Type.RoundedTo != nil {
		return c.roundCompared(converted, v.Type.RoundedTo)
	}
	return converted
}

func (m Comparison) convertUnrounded(c *Context, v Value) Datum {
	if v.IsNull() {
		return nil
	}
	if v.Type.ZeroMayBeNull && v.Datum == DateTime(0) {
		c.Reject("comparing a zero date from FROM_DAYS")
	}
	switch class := m.Type.Class(); {
	case class == ClassString:
		if _, isString := v.Datum.(string); isString && v.Type.Collation == m.Type.Collation {
			return v.Datum
		}
		return c.ToString(v, m.Type.Collation)
	case class == v.Type.Class():
		return v.GetExactDatum()
	case class == ClassInteger:
		return c.ToInteger(v).Datum()
	case class == ClassDecimal:
		return c.ToDecimal(v)
	case class == ClassDouble:
		return c.ToDouble(v)
	case class == ClassJSON:
		return NewJSON(c.ToJSONNode(v))
	case class == ClassTime:
		duration, _ := c.ToTime(v)
		return duration
	}
	converted, isValid := c.ToComparedDateTime(v, m.DateText)
	if !isValid {
		if c.WarnInvalidDate(v); m.DateText == DateTextParameter {
			return nil
		} else if v.Type.InvalidDateMayBeNull {
			c.Reject("comparing a date with a string from CASE, IF, MIN or MAX that is no date")
		}
	} else {
		c.adviseDeprecatedForm(v, true)
	}
	if m.TruncatesTextToDate {
		return NewDateTime(GetDate(converted.Fields()))
	}
	return converted
}

// ToComparedDateTime converts v for a comparison with a date. Input that is no date gives the zero date.
func (c *Context) ToComparedDateTime(v Value, textRule DateTextRule) (converted DateTime, isValid bool) {
	rules := c.GetDateRules()
	if textRule == DateTextParameter {
		rules = DateRules{AllowInvalidDates: true}
	}
	parsed := c.readTemporal(v, false, rules)
	if !parsed.isValid {
		return 0, false
	}
	if textRule == DateTextParameter && !c.Mode.AllowInvalidDates && (DateRules{}).check(parsed.Fields) != problemNone {
		c.Reject("comparing a date with the parameter '%.32s', which is not in the calendar", c.ToUTF8(v))
	} else if parsed.isShifted && textRule == DateTextComputed {
		c.Reject("this comparison of a date with a string that has a time zone offset; CAST the string to DATETIME")
	}
	if parsed.problem != problemNone {
		c.WarnTruncated("date", c.ToUTF8(v))
	}
	c.addToday(&parsed.Temporal)
	return NewDateTime(parsed.Fields), true
}

// Compare orders two results of Convert that are not NULL.
func (m Comparison) Compare(c *Context, a, b Datum) int {
	if m.tolerance > 0 && math.Abs(a.(float64)-b.(float64)) < m.tolerance {
		return 0
	}
	return c.Compare(m.Type, a, b)
}
