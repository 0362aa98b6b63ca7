package scalar

import (
	"bytes"
	"errors"
	"strconv"
)

// MySQL's binary DECIMAL stores groups of nine digits as big-endian 32-bit integers, with a shorter
// group at the outer end of the integer and of the fractional part. A negative number has all bits
// inverted, and the first bit is then flipped, so that the bytes sort as the numbers do.
const (
	groupDigitCount = 9
	// MaxDecimalPrecision is the digit count of the largest DECIMAL, including intermediate results.
	MaxDecimalPrecision = 81
	maxDecimalExponent  = 1000
)

// The errors of the parsers in this package.
var (
	ErrSyntax = errors.New("invalid syntax")
	ErrRange  = errors.New("value out of range")
)

var powersOfTen = [...]uint32{1, 10, 100, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

func getGroupSize(digitCount int) int { return (digitCount+1)/2 - digitCount/groupDigitCount }

// GetDecimalSize returns the byte count of a binary DECIMAL(precision, scale).
func GetDecimalSize(precision, scale int) int {
	integerCount := precision - scale
	return (integerCount/groupDigitCount+scale/groupDigitCount)*4 +
		getGroupSize(integerCount%groupDigitCount) + getGroupSize(scale%groupDigitCount)
}

// getGroupDigitCount returns the digit count of the group that starts at digit position.
func getGroupDigitCount(offset, precision, scale int) int {
	if leading := (precision - scale) % groupDigitCount; offset == 0 && leading > 0 {
		return leading
	}
	return min(groupDigitCount, precision-offset)
}

// AppendDecimal appends the binary DECIMAL(precision, scale) for text, which has the form
// [±]digits[.digits][e[±]digits]. It rounds half away from zero and reports whether the value changed.
func AppendDecimal(dst, text []byte, precision, scale int) (result []byte, rounded bool, err error) {
	var buffer [MaxDecimalPrecision]byte
	digits := buffer[:precision]
	negative, rounded, err := parseDecimalDigits(digits, text, scale)
	if err != nil {
		return dst, false, err
	}
	var mask uint32
	if negative {
		mask = ^mask
	}
	start := len(dst)
	for offset := 0; offset < precision; {
		digitCount := getGroupDigitCount(offset, precision, scale)
		var group uint32
		for _, digit := range digits[offset : offset+digitCount] {
			group = group*10 + uint32(digit)
		}
		for shift := 8 * (getGroupSize(digitCount) - 1); shift >= 0; shift -= 8 {
			dst = append(dst, byte((group^mask)>>shift))
		}
		offset += digitCount
	}
	dst[start] ^= 0x80
	return dst, rounded, nil
}

// parseDecimalDigits fills the zeroed digits with the digit values of text, scale of them after the point.
func parseDecimalDigits(digits, text []byte, scale int) (negative, rounded bool, err error) {
	if len(text) > 0 && (text[0] == '-' || text[0] == '+') {
		negative, text = text[0] == '-', text[1:]
	}
	integerCount, digitCount, exponent := -1, 0, 0
	for i, character := range text {
		if isDigit(character) {
			digitCount++
		} else if character == '.' && integerCount < 0 {
			integerCount = i
		} else if character|0x20 == 'e' {
			if exponent, err = strconv.Atoi(string(text[i+1:])); err != nil {
				return false, false, ErrSyntax
			}
			exponent = max(-maxDecimalExponent, min(exponent, maxDecimalExponent))
			text = text[:i]
			break
		} else {
			return false, false, ErrSyntax
		}
	}
	if digitCount == 0 {
		return false, false, ErrSyntax
	}
	if integerCount < 0 {
		integerCount = digitCount
	}
	offset := len(digits) - scale - integerCount - exponent
	var carry, anyDigit byte
	for _, character := range text {
		switch {
		case character == '.':
			continue
		case character == '0':
		case offset < 0:
			return false, false, ErrRange
		case offset < len(digits):
			digits[offset], anyDigit = character-'0', 1
		default:
			rounded = true
			if offset == len(digits) && character >= '5' {
				carry, anyDigit = 1, 1
			}
		}
		offset++
	}
	for i := len(digits) - 1; carry > 0; i-- {
		if i < 0 {
			return false, false, ErrRange
		}
		sum := digits[i] + carry
		digits[i], carry = sum%10, sum/10
	}
	return negative && anyDigit != 0, rounded, nil
}

// DecodeUnscaledDecimal returns a binary DECIMAL(precision, scale) times 10^scale. It reports false if that may not fit.
func DecodeUnscaledDecimal(encoded []byte, precision, scale int) (unscaled int64, ok bool) {
	const maxInt64Digits = 18
	if precision < 1 || precision > maxInt64Digits || len(encoded) != GetDecimalSize(precision, scale) {
		return 0, false
	}
	mask, sign, signBit := byte(0), int64(1), byte(0x80)
	if encoded[0]&0x80 == 0 {
		mask, sign = 0xFF, -1
	}
	for offset := 0; offset < precision; {
		digitCount := getGroupDigitCount(offset, precision, scale)
		size := getGroupSize(digitCount)
		var group int64
		for _, part := range encoded[:size] {
			group, signBit = group<<8|int64(part^mask^signBit), 0
		}
		unscaled, encoded, offset = unscaled*int64(powersOfTen[digitCount])+group, encoded[size:], offset+digitCount
	}
	return sign * unscaled, true
}

// AppendDecimalText appends the text of a binary DECIMAL(precision, scale), with scale fractional digits.
func AppendDecimalText(dst, encoded []byte, precision, scale int) ([]byte, error) {
	if precision < 1 || precision > MaxDecimalPrecision || scale < 0 || scale > precision || len(encoded) != GetDecimalSize(precision, scale) {
		return dst, ErrSyntax
	}
	var mask byte
	if encoded[0]&0x80 == 0 {
		mask = 0xFF
		dst = append(dst, '-')
	}
	var buffer [MaxDecimalPrecision]byte
	digits, signBit := buffer[:0], byte(0x80)
	for len(digits) < precision {
		digitCount := getGroupDigitCount(len(digits), precision, scale)
		size := getGroupSize(digitCount)
		var group uint32
		for _, part := range encoded[:size] {
			group, signBit = group<<8|uint32(part^mask^signBit), 0
		}
		if group >= powersOfTen[digitCount] {
			return dst, ErrRange
		}
		digits, encoded = appendDigits(digits, group, digitCount), encoded[size:]
	}
	integer := bytes.TrimLeft(digits[:precision-scale], "0")
	if len(integer) == 0 {
		dst = append(dst, '0')
	}
	dst = append(dst, integer...)
	if scale > 0 {
		dst = append(append(dst, '.'), digits[precision-scale:]...)
	}
	return dst, nil
}
