package convert

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"regexp"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

// numberPattern matches the numeric prefix of a string.
var numberPattern = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?`)

var temporalSeparatorRemover = strings.NewReplacer("-", "", " ", "", ":", "")

func (c converter) convertToNumber(dst []byte, value rowcodec.Value) ([]byte, loss) {
	isFloat := c.from.Kind == catalog.KindFloat || c.from.Kind == catalog.KindDouble
	switch kind := c.from.Kind; {
	case isFloat:
		return c.storeFloat(dst, rowcodec.DecodeFloat(value))
	case kind.IsInteger() && c.to.Kind.IsInteger():
		number := rowcodec.DecodeInt(c.from, value)
		if number < 0 && !c.from.Unsigned {
			return c.storeInteger(dst, true, -uint64(number))
		}
		return c.storeInteger(dst, false, uint64(number))
	case kind.IsTemporal() && c.to.Kind.IsNumeric() && (c.from.Scale == 0 || c.to.Kind == catalog.KindDecimal):
		// The number is the digits of the text, such as 20210304050607.
		text, isKnown := c.formatSourceAsUTF8(value)
		if !isKnown {
			return nil, lossUnsupported
		}
		return c.storeExact(dst, text[:1]+temporalSeparatorRemover.Replace(text[1:]))
	case kind.IsTemporal(), kind.IsString() && c.to.Kind == catalog.KindBit:
		return nil, lossUnsupported
	case kind.IsString():
		return c.storeString(dst, value)
	case kind.IsNumeric():
		text, err := rowcodec.AppendText(nil, c.from, value)
		if err != nil {
			return nil, lossUnsupported
		}
		return c.storeExact(dst, string(text))
	default:
		number := rowcodec.DecodeUint(c.from, value)
		if number > math.MaxInt64 {
			return nil, lossUnsupported
		}
		return c.storeExact(dst, strconv.FormatUint(number, 10))
	}
}

func (c converter) storeString(dst []byte, value rowcodec.Value) ([]byte, loss) {
	text, _ := c.formatSourceAsUTF8(value)
	text = strings.Trim(text, " ")
	prefix := numberPattern.FindString(text)
	switch {
	case c.to.Kind == catalog.KindYear:
		if text != prefix || strings.Trim(text, "0123456789") != "" || text == "" {
			return nil, lossUnsupported
		}
		if strings.Trim(text, "0") == "" && len(text) != 4 {
			text = "2000"
		}
		return c.storeExact(dst, text)
	case prefix == text && text != "":
		return c.storeExact(dst, text)
	case strings.ContainsAny(text, "\t\n\v\f\r\x00"), strings.ContainsAny(text[len(prefix):min(len(text), len(prefix)+1)], "eE.+-"):
		return nil, lossUnsupported
	case prefix == "" && (c.to.Kind == catalog.KindFloat || c.to.Kind == catalog.KindDouble):
		return rowcodec.AppendZero(dst, c.to), lossTruncated
	case prefix == "":
		return rowcodec.AppendZero(dst, c.to), lossIncorrect
	}
	result, cause := c.storeExact(dst, prefix)
	if cause != lossNone {
		return nil, lossUnsupported
	}
	if c.to.Kind == catalog.KindDecimal {
		return result, lossInvalid
	}
	return result, lossTruncated
}

// storeExact stores the number in text, rounding half away from zero.
func (c converter) storeExact(dst []byte, text string) ([]byte, loss) {
	switch c.to.Kind {
	case catalog.KindDecimal:
		return c.storeDecimal(dst, text)
	case catalog.KindFloat, catalog.KindDouble:
		number, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return nil, lossUnsupported
		}
		return c.storeFloat(dst, number)
	}
	const precision = 20
	isNegative := text[0] == '-'
	rounded, _, err := scalar.AppendDecimal(nil, []byte(text), precision, 0)
	if err == nil {
		rounded, _ = scalar.AppendDecimalText(nil, rounded, precision, 0)
		var magnitude uint64
		if magnitude, err = strconv.ParseUint(string(bytes.TrimPrefix(rounded, []byte("-"))), 10, 64); err == nil {
			if c.from.Kind == catalog.KindDecimal && (magnitude > math.MaxInt64 || (isNegative && c.to.Unsigned)) {
				return nil, lossUnsupported
			}
			return c.storeInteger(dst, isNegative && magnitude != 0, magnitude)
		}
	}
	if !c.from.Kind.IsString() || !c.to.Kind.IsInteger() {
		return nil, lossUnsupported
	}
	result, _ := c.storeInteger(dst, isNegative, math.MaxUint64)
	return result, lossOutOfRange
}

func (c converter) storeInteger(dst []byte, isNegative bool, magnitude uint64) ([]byte, loss) {
	switch c.to.Kind {
	case catalog.KindBit:
		if isNegative {
			return nil, lossUnsupported
		}
		if bits.Len64(magnitude) > c.to.Length {
			return rowcodec.AppendUint(dst, c.to, 1<<c.to.Length-1), lossTooLong
		}
	case catalog.KindYear:
		switch {
		case isNegative, magnitude > 99 && magnitude < 1901, magnitude > 2155:
			return rowcodec.AppendUint(dst, c.to, 0), lossOutOfRange
		case magnitude >= 1 && magnitude < 70:
			magnitude += 2000
		case magnitude >= 70 && magnitude <= 99:
			magnitude += 1900
		}
	default:
		minimum, maximum := rowcodec.GetIntegerRange(c.to)
		switch {
		case isNegative && magnitude > -uint64(minimum):
			return rowcodec.AppendInt(dst, c.to, minimum), lossOutOfRange
		case isNegative:
			magnitude = -magnitude
		case magnitude > maximum:
			return rowcodec.AppendUint(dst, c.to, maximum), lossOutOfRange
		}
	}
	return rowcodec.AppendUint(dst, c.to, magnitude), lossNone
}

func (c converter) storeDecimal(dst []byte, text string) ([]byte, loss) {
	if c.to.Unsigned && text[0] == '-' {
		if number, _, err := big.ParseFloat(text, 10, 64, big.ToZero); err != nil || number.Sign() != 0 {
			return rowcodec.AppendZero(dst, c.to), lossOutOfRange
		}
	}
	result, _, err := scalar.AppendDecimal(dst, []byte(text), c.to.Precision, c.to.Scale)
	if err == nil {
		return result, lossNone
	}
	if len(text) > 65 || strings.ContainsAny(text, "eE") {
		return nil, lossUnsupported
	}
	limit := strings.Repeat("9", c.to.Precision) + "e-" + strconv.Itoa(c.to.Scale)
	if text[0] == '-' {
		limit = "-" + limit
	}
	result, _, _ = scalar.AppendDecimal(dst, []byte(limit), c.to.Precision, c.to.Scale)
	return result, lossOutOfRange
}

func (c converter) storeFloat(dst []byte, number float64) ([]byte, loss) {
	switch c.to.Kind {
	case catalog.KindFloat, catalog.KindDouble:
	case catalog.KindDecimal:
		return c.storeDecimal(dst, string(scalar.AppendDouble(nil, number)))
	default:
		if number = math.RoundToEven(number); math.Abs(number) >= 1<<63 {
			return nil, lossUnsupported
		}
		return c.storeInteger(dst, number < 0, uint64(math.Abs(number)))
	}
	if c.to.Unsigned && number < 0 {
		return rowcodec.AppendZero(dst, c.to), lossOutOfRange
	}
	limit := math.MaxFloat64
	if c.to.Kind == catalog.KindFloat {
		limit = math.MaxFloat32
	}
	if c.to.Precision > 0 {
		unit := math.Pow10(c.to.Scale)
		limit = min(limit, math.Pow10(c.to.Precision-c.to.Scale)-1/unit)
		number = math.Floor(number) + math.RoundToEven((number-math.Floor(number))*unit)/unit
	}
	if math.Abs(number) > limit {
		return rowcodec.AppendFloat(dst, c.to, math.Copysign(limit, number)), lossOutOfRange
	}
	return rowcodec.AppendFloat(dst, c.to, number), lossNone
}
