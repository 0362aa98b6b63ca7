package sqlvalue

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/scalar"
)

// AppendText appends the text that MySQL sends for v. It is in the character set of v's type, or
// in ASCII if the type has none. NULL appends nothing.
func (c *Context) AppendText(dst []byte, v Value) []byte {
	t, start := v.Type, len(dst)
	switch datum := v.GetExactDatum().(type) {
	case string:
		return append(dst, datum...)
	case int64:
		dst = strconv.AppendInt(dst, datum, 10)
	case uint64:
		if t.Kind == catalog.KindBit && !t.ShowsDigits || t.Kind.HasLabels() {
			return appendIndexedText(dst, t, datum)
		}
		dst = strconv.AppendUint(dst, datum, 10)
	case float64:
		switch {
		case t.Scale < VariableScale:
			dst = scalar.AppendFixed(dst, datum, t.Scale)
		case t.Kind == catalog.KindFloat:
			dst = scalar.AppendFloat(dst, float32(datum))
		default:
			dst = scalar.AppendDouble(dst, datum)
		}
	case Decimal:
		dst = append(dst, datum.StringFixed(int32(v.GetShownScale()))...)
	case DateTime:
		if t.Kind == catalog.KindDate {
			return datum.Fields().AppendDateText(dst)
		}
		return datum.Fields().AppendDateTimeText(dst, min(t.Scale, MaxTemporalScale))
	case Time:
		return scalar.AppendTimeText(dst, datum, min(t.Scale, MaxTemporalScale))
	case *JSON:
		text, err := datum.GetRoot(c).AppendText(dst)
		c.failJSON(err)
		return text
	}
	if padding := t.Length - (len(dst) - start); t.ZeroFill && padding > 0 && v.Datum != nil {
		dst = append(dst[:start], strings.Repeat("0", padding)+string(dst[start:])...)
	}
	return dst
}

// appendIndexedText appends a BIT, ENUM or SET.
func appendIndexedText(dst []byte, t *Type, number uint64) []byte {
	switch t.Kind {
	case catalog.KindBit:
		for shift := (t.Length - 1) / 8 * 8; shift >= 0; shift -= 8 {
			dst = append(dst, byte(number>>shift))
		}
	case catalog.KindEnum:
		if number > 0 && number <= uint64(len(t.Labels)) {
			dst = append(dst, t.Labels[number-1]...)
		}
	default:
		start := len(dst)
		comma, _ := Transcode(",", t.Collation, catalog.CollationDefault)
		for i, label := range t.Labels {
			if number&(1<<i) != 0 {
				if len(dst) > start {
					dst = append(dst, comma...)
				}
				dst = append(dst, label...)
			}
		}
	}
	return dst
}

// MySQL converts a floating-point number to a string of limited length, whereas it sends a longer text to the client.
const (
	maxFloatTextLength  = 11
	maxDoubleTextLength = 22
	// The text of a column may be longer.
	maxFloatColumnTextLength, maxDoubleColumnTextLength = 12, 24
)

// fitFloatingPointText takes the text that is sent for v, and returns the text of v as an operand.
func (c *Context) fitFloatingPointText(v Value, text string) string {
	if !c.LimitsFloatText() && !v.Type.HasMixedSources && (v.Type.IsColumn || v.Type.Kind == catalog.KindDouble) {
		return text
	}
	number := c.ToDouble(v)
	if v.Type.Kind == catalog.KindFloat {
		// Depending on the function, MySQL converts a merged FLOAT with the digits of a DOUBLE.
		if !v.Type.IsColumn && len(text) > maxFloatTextLength || v.Type.HasMixedSources && text != string(scalar.AppendDouble(nil, number)) {
			c.Reject("the computed FLOAT %s as a string", text)
		}
		if len(text) <= maxFloatColumnTextLength {
			return text
		}
		rounded, _ := strconv.ParseFloat(text, 64)
		return formatScientific(rounded)
	}
	if len(text) <= maxDoubleTextLength || v.Type.IsColumn && len(text) <= maxDoubleColumnTextLength {
		return text
	}
	if text = formatScientific(number); len(text) > maxDoubleTextLength && !v.Type.IsColumn {
		c.Reject("the computed DOUBLE %s as a string", text)
	}
	return text
}

func formatScientific(number float64) string {
	digits, exponent, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
	power, _ := strconv.Atoi(exponent)
	return digits + "e" + strconv.Itoa(power)
}

// GetText returns the text of v and its collation. The text of a number has the connection's collation.
func (c *Context) GetText(v Value) (text string, collation catalog.Collation) {
	if source := v.Type.Unconverted; source != nil && source.Type.Kind == catalog.KindBit {
		return c.GetText(*source)
	} else if source != nil && (v.Type.Scale == VariableScale || source.Type.Class() == ClassString || source.Type.Class() == v.Type.Class()) {
		return c.ToUTF8(*source), catalog.CollationDefault
	}
	text, isString := v.Datum.(string)
	if !isString {
		var buffer [32]byte
		text = string(c.AppendText(buffer[:0], v))
		if v.Type.Kind == catalog.KindDouble && v.Type.HasMixedSources {
			c.Reject("a string from a DOUBLE that may stand for a number of another type")
		} else if v.Type.Class() == ClassDouble && v.Type.Scale == VariableScale && !v.IsNull() {
			if text = c.fitFloatingPointText(v, text); v.Type.ZeroFill {
				text = strings.Repeat("0", max(v.Type.Length-len(text), 0)) + text
			}
		}
	}
	if v.Type.Collation != 0 {
		return text, v.Type.Collation
	}
	if IsWide(c.Collation) {
		return text, catalog.CollationDefault
	}
	return text, c.Collation
}

// ToUTF8 returns the text of v in UTF-8. A binary string keeps its bytes.
func (c *Context) ToUTF8(v Value) string {
	text, collation := c.GetText(v)
	// As in MySQL, the four-byte characters of a utf8mb3 client stay.
	if collation != catalog.CollationDefault && (collation.CharsetName() != "utf8mb3" || !utf8.ValidString(text)) {
		text, _ = Transcode(text, catalog.CollationDefault, collation)
	}
	return text
}

// ToString returns the text of v in the character set of collation, as an operand of a string
// operation. It is an error if a character has no equivalent.
func (c *Context) ToString(v Value, collation catalog.Collation) string {
	text, from := c.GetText(v)
	converted, isExact := Transcode(text, collation, from)
	if converted != text {
		c.RejectMislabeledASCII(v.Type, text, collation)
	}
	if !isExact || from == catalog.CollationBinary && GetValidLength(text, collation) < len(text) {
		c.Fail(sqlerror.CannotConvertString, "Cannot convert string '%s' from %s to %s", FormatBytes(text, 6), from.CharsetName(), collation.CharsetName())
	}
	return converted
}

// RejectMislabeledASCII is for text of type t that a conversion to collation changes. MySQL takes RPAD('a', 2, 'é') for
// ASCII by its first argument, and copies its bytes unconverted.
func (c *Context) RejectMislabeledASCII(t *Type, text string, collation catalog.Collation) {
	if t.IsASCII && !IsASCII(text) {
		c.Reject("converting an ASCII string that a function extended with other characters to %s", collation.CharsetName())
	}
}
