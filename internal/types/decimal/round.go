package decimal

import (
	"math"
	"strconv"
	"strings"
)

// split divides the coefficient by the power of ten that leaves scale fractional digits, which must be fewer than d has.
func (d Decimal) split(scale int32) (quotient, remainder, unit int64, fits bool) {
	shift := -int(scale) - int(d.exponent)
	if d.large != nil || shift >= len(powersOfTen) {
		return 0, 0, 0, false
	}
	unit = powersOfTen[shift]
	return d.coefficient / unit, d.coefficient % unit, unit, true
}

// Truncate drops the digits beyond scale fractional ones.
func (d Decimal) Truncate(scale int32) Decimal {
	if -scale <= d.exponent {
		return d
	}
	if quotient, _, _, fits := d.split(scale); fits {
		return New(quotient, -scale)
	}
	return newFromWide(d.widen().Truncate(scale))
}

// Round returns d with exactly scale fractional digits. It rounds half away from zero.
func (d Decimal) Round(scale int32) Decimal {
	if -scale <= d.exponent {
		if coefficient, fits := d.getCoefficient(-scale); fits {
			return New(coefficient, -scale)
		}
	} else if quotient, remainder, unit, fits := d.split(scale); fits {
		return New(quotient+2*remainder/unit, -scale)
	}
	return newFromWide(d.widen().Round(scale))
}

// Ceil returns the least integer that is not below d.
func (d Decimal) Ceil() Decimal { return d.roundToward(1) }

// Floor returns the greatest integer that is not above d.
func (d Decimal) Floor() Decimal { return d.roundToward(-1) }

// roundToward returns the nearest integer in the direction sign, which is 1 or -1.
func (d Decimal) roundToward(sign int) Decimal {
	truncated := d.Truncate(0)
	if d.Cmp(truncated) == sign {
		return truncated.Add(NewFromInt(int64(sign)))
	}
	return truncated
}

// Int64 returns the integer part of d.
func (d Decimal) Int64() (number int64, fits bool) {
	if number, fits = d.Truncate(0).getCoefficient(0); fits {
		return number, true
	}
	return d.widen().Int64()
}

// Uint64 returns the integer part of d.
func (d Decimal) Uint64() (number uint64, fits bool) { return d.widen().Uint64() }

// Float64 returns the floating-point number that is nearest to d.
func (d Decimal) Float64() (number float64, isFinite bool) {
	const maxExactInteger, maxExactPower = 1 << 53, 22
	// The quotient of two exact numbers is rounded correctly.
	if d.large == nil && getMagnitude(d.coefficient) <= maxExactInteger && d.exponent <= 0 && d.exponent >= -maxExactPower {
		return float64(d.coefficient) / math.Pow10(int(-d.exponent)), true
	}
	return d.widen().Float64()
}

// StringFixed returns the text of d.Round(scale).
func (d Decimal) StringFixed(scale int32) string {
	var buffer [48]byte
	return string(d.AppendFixed(buffer[:0], scale))
}

// AppendFixed appends the result of StringFixed to text.
func (d Decimal) AppendFixed(text []byte, scale int32) []byte {
	rounded := d.Round(scale)
	if rounded.large != nil || scale < 0 {
		return append(text, rounded.widen().StringFixed(scale)...)
	}
	var buffer [20]byte
	digits := strconv.AppendUint(buffer[:0], getMagnitude(rounded.coefficient), 10)
	if rounded.coefficient < 0 {
		text = append(text, '-')
	}
	integerLength := len(digits) - int(scale)
	if integerLength <= 0 {
		return append(append(append(text, "0."...), strings.Repeat("0", -integerLength)...), digits...)
	}
	if text = append(text, digits[:integerLength]...); scale > 0 {
		text = append(append(text, '.'), digits[integerLength:]...)
	}
	return text
}

// String returns the text of d without trailing zeros after its point.
func (d Decimal) String() string {
	if d.large != nil || d.exponent > 0 {
		return d.widen().String()
	}
	if d.exponent == 0 {
		return strconv.FormatInt(d.coefficient, 10)
	}
	return strings.TrimSuffix(strings.TrimRight(d.StringFixed(-d.exponent), "0"), ".")
}
