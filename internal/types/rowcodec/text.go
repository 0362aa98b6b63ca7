package rowcodec

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/scalar"
)

// ErrSyntax and ErrRange are wrapped by the errors of ParseText.
var (
	ErrSyntax = scalar.ErrSyntax
	ErrRange  = scalar.ErrRange
)

// ParseText appends the value that MySQL's text protocol sends as text when character_set_results
// is binary and time_zone is UTC. It never rounds or truncates, except to the nearest FLOAT or DOUBLE.
//
// MySQL's text is lossy for FLOAT (select column+0e0 instead) and for an ENUM or SET that has the
// empty string as a label (select column+0 and use AppendUint).
func ParseText(dst []byte, t *catalog.Type, text []byte) (Value, error) {
	value, err := parseText(dst, t, text)
	if err != nil {
		return nil, fmt.Errorf("parse %s from %q: %w", t.Name(), string(text[:min(len(text), 64)]), err)
	}
	return value, nil
}

// ParseStoredText is ParseText for a value that MySQL has stored. A cascade copies whole bytes, so a BIT may exceed its width.
func ParseStoredText(dst []byte, t *catalog.Type, text []byte) (Value, error) {
	if t.Kind == catalog.KindBit && len(text) == t.FixedSize() {
		return append(dst, text...), nil
	}
	return ParseText(dst, t, text)
}

func parseText(dst []byte, t *catalog.Type, text []byte) ([]byte, error) {
	switch t.Kind {
	case catalog.KindTinyInt, catalog.KindSmallInt, catalog.KindMediumInt, catalog.KindInt, catalog.KindBigInt:
		return parseInteger(dst, t, text)
	case catalog.KindFloat, catalog.KindDouble:
		number, err := strconv.ParseFloat(string(text), 64)
		if errors.Is(err, strconv.ErrSyntax) || math.IsNaN(number) {
			return nil, ErrSyntax
		}
		if math.IsInf(number, 0) || (t.Kind == catalog.KindFloat && math.IsInf(float64(float32(number)), 0)) {
			return nil, ErrRange
		}
		return AppendFloat(dst, t, number), nil
	case catalog.KindDecimal:
		value, rounded, err := scalar.AppendDecimal(dst, text, t.Precision, t.Scale)
		if rounded || (err == nil && t.Unsigned && value[len(dst)] < 0x80) {
			return nil, ErrRange
		}
		return value, err
	case catalog.KindBit:
		if text = bytes.TrimLeft(text, "\x00"); len(text) > 8 || bits.Len64(decodeBigEndian(text)) > t.Length {
			return nil, ErrRange
		}
		return AppendUint(dst, t, decodeBigEndian(text)), nil
	case catalog.KindYear:
		year, err := parseUnsigned(text)
		if err == nil && year != 0 && (year <= yearBase || year > yearBase+math.MaxUint8) {
			err = ErrRange
		}
		return AppendUint(dst, t, year), err
	case catalog.KindDate, catalog.KindDateTime, catalog.KindTimestamp:
		d, err := scalar.ParseDateTime(text)
		if err == nil && !CanHoldDateTime(t, d) {
			err = ErrRange
		}
		return AppendDateTime(dst, t, d), err
	case catalog.KindTime:
		duration, err := scalar.ParseTime(text)
		if duration%GetScaleUnit(t.Scale) != 0 {
			err = ErrRange
		}
		return AppendTime(dst, t, duration), err
	case catalog.KindEnum, catalog.KindSet:
		return parseLabels(dst, t, text)
	case catalog.KindJSON:
		return binaryjson.ParseOutput(dst, text)
	default:
		value := AppendString(dst, t, text)
		if size := len(value) - len(dst); size > t.Length && size > t.MaxSize() {
			return nil, ErrRange
		}
		return value, nil
	}
}

// CanHoldDateTime reports whether AppendDateTime stores d exactly.
func CanHoldDateTime(t *catalog.Type, d DateTime) bool {
	if !d.IsInRange() || time.Duration(d.Microsecond)*time.Microsecond%GetScaleUnit(t.Scale) != 0 {
		return false
	}
	switch {
	case t.Kind == catalog.KindDate:
		return d.Hour|d.Minute|d.Second == 0
	case t.Kind == catalog.KindTimestamp && !d.IsZero():
		seconds := d.ToTime(time.UTC).Unix()
		return d.IsValidDate() && seconds >= 1 && seconds <= math.MaxInt32
	default:
		return true
	}
}

func parseInteger(dst []byte, t *catalog.Type, text []byte) ([]byte, error) {
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	magnitude, err := parseUnsigned(text)
	minimum, maximum := GetIntegerRange(t)
	switch {
	case err != nil:
		return nil, err
	case negative && magnitude <= -uint64(minimum):
		return AppendUint(dst, t, -magnitude), nil
	case !negative && magnitude <= maximum:
		return AppendUint(dst, t, magnitude), nil
	default:
		return nil, ErrRange
	}
}

func parseUnsigned(text []byte) (number uint64, err error) {
	if len(text) == 0 {
		return 0, ErrSyntax
	}
	for _, character := range text {
		digit := uint64(character - '0')
		if digit > 9 {
			return 0, ErrSyntax
		}
		if number > math.MaxUint64/10 || number*10+digit < digit {
			return 0, ErrRange
		}
		number = number*10 + digit
	}
	return number, nil
}

func parseLabels(dst []byte, t *catalog.Type, text []byte) ([]byte, error) {
	if !isUTF8(t.Collation) {
		text, _ = Transcode(nil, catalog.CollationDefault, t.Collation, text)
	}
	if t.Kind == catalog.KindEnum {
		index := findLabel(t, text)
		if index < 0 && len(text) > 0 {
			return nil, ErrRange
		}
		return AppendUint(dst, t, uint64(index+1)), nil
	}
	var members uint64
	if len(text) > 0 {
		for label := range bytes.SplitSeq(text, []byte{','}) {
			index := findLabel(t, label)
			if index < 0 {
				return nil, ErrRange
			}
			members |= 1 << index
		}
	}
	return AppendUint(dst, t, members), nil
}

func findLabel(t *catalog.Type, text []byte) int {
	return slices.IndexFunc(t.Labels, func(label string) bool { return label == string(text) })
}

// Validate checks the size of a value, which all decoding functions rely on. NULL is valid.
func Validate(t *catalog.Type, value Value) error {
	if size := t.FixedSize(); value != nil && size != 0 && len(value) != size {
		return fmt.Errorf("value of type %s has %d bytes, expected %d", t, len(value), size)
	}
	return nil
}

// AppendText appends a value that is not NULL in the form that ParseText reads.
func AppendText(dst []byte, t *catalog.Type, value Value) ([]byte, error) {
	if err := Validate(t, ensureNotNil(value)); err != nil {
		return dst, err
	}
	dst = ensureNotNil(dst)
	switch t.Kind {
	case catalog.KindYear:
		return padWithZeros(strconv.AppendUint(dst, DecodeUint(t, value), 10), len(dst), 4), nil
	case catalog.KindDate:
		return DecodeDateTime(t, value).AppendDateText(dst), nil
	case catalog.KindDateTime, catalog.KindTimestamp:
		return DecodeDateTime(t, value).AppendDateTimeText(dst, t.Scale), nil
	case catalog.KindTime:
		return scalar.AppendTimeText(dst, DecodeTime(value), t.Scale), nil
	case catalog.KindEnum, catalog.KindSet:
		return appendLabels(dst, t, DecodeUint(t, value))
	case catalog.KindJSON:
		return binaryjson.AppendText(dst, value)
	default:
		if t.Kind.IsNumeric() {
			return appendNumberText(dst, t, value)
		}
		return append(dst, value...), nil
	}
}

// Display widths of FLOAT ZEROFILL and DOUBLE ZEROFILL without a precision.
const (
	floatDisplayWidth  = 12
	doubleDisplayWidth = 22
)

// FitsDisplayWidth reports whether the result of AppendText is also what MySQL makes of the value when
// it converts it to a string. MySQL shortens a FLOAT or DOUBLE there, though not in a result set.
func FitsDisplayWidth(t *catalog.Type, text []byte) bool {
	return t.Precision > 0 || (t.Kind != catalog.KindFloat || len(text) <= floatDisplayWidth) && (t.Kind != catalog.KindDouble || len(text) <= doubleDisplayWidth)
}

func appendNumberText(dst []byte, t *catalog.Type, value Value) (text []byte, err error) {
	var width int
	switch {
	case t.Kind.IsInteger() && t.Unsigned:
		text, width = strconv.AppendUint(dst, DecodeUint(t, value), 10), t.Length
	case t.Kind.IsInteger():
		text = strconv.AppendInt(dst, DecodeInt(t, value), 10)
	case t.Kind == catalog.KindDecimal:
		text, err = scalar.AppendDecimalText(dst, value, t.Precision, t.Scale)
		width = t.Precision + min(t.Scale, 1)
	case t.Precision > 0:
		text, width = scalar.AppendFixed(dst, DecodeFloat(value), t.Scale), t.Precision
	case t.Kind == catalog.KindFloat:
		text, width = scalar.AppendFloat(dst, float32(DecodeFloat(value))), floatDisplayWidth
	default:
		text, width = scalar.AppendDouble(dst, DecodeFloat(value)), doubleDisplayWidth
	}
	if t.ZeroFill {
		text = padWithZeros(text, len(dst), width)
	}
	return text, err
}

// padWithZeros inserts zeros at start until text[start:] has width bytes.
func padWithZeros(text []byte, start, width int) []byte {
	for len(text)-start < width {
		text = slices.Insert(text, start, '0')
	}
	return text
}

func appendLabels(dst []byte, t *catalog.Type, number uint64) ([]byte, error) {
	start := len(dst)
	switch {
	case t.Kind == catalog.KindSet && bits.Len64(number) <= len(t.Labels):
		for ; number != 0; number &= number - 1 {
			if len(dst) > start {
				dst = append(dst, ',')
			}
			dst = append(dst, t.Labels[bits.TrailingZeros64(number)]...)
		}
	case t.Kind == catalog.KindSet || number > uint64(len(t.Labels)):
		return dst, fmt.Errorf("%s value %d is outside its %d labels", t.Kind, number, len(t.Labels))
	case number > 0:
		dst = append(dst, t.Labels[number-1]...)
	}
	if !isUTF8(t.Collation) {
		dst, _ = Transcode(dst[:start], t.Collation, catalog.CollationDefault, bytes.Clone(dst[start:]))
	}
	return dst, nil
}
