// Package decimal implements exact decimal numbers. A number whose digits fit 63 bits is computed without an allocation;
// Vitess's arbitrary-precision package computes the others. Both give the same value and the same exponent.
package decimal

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"

	wide "vitess.io/vitess/go/mysql/decimal"
)

// Decimal is the number coefficient * 10^exponent. It is immutable, and its zero value is 0.
type Decimal struct {
	// coefficient is never math.MinInt64, so it can be negated. It is 0 if large is set.
	coefficient int64
	exponent    int32
	// large is nil unless the coefficient is out of that range.
	large *wide.Decimal
}

// Zero is 0 without fractional digits.
var Zero Decimal

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// New returns coefficient * 10^exponent.
func New(coefficient int64, exponent int32) Decimal {
	if coefficient == math.MinInt64 {
		return Decimal{exponent: exponent, large: new(wide.New(coefficient, exponent))}
	}
	return Decimal{coefficient: coefficient, exponent: exponent}
}

// NewFromInt returns number without fractional digits.
func NewFromInt(number int64) Decimal { return New(number, 0) }

// NewFromUint returns number without fractional digits.
func NewFromUint(number uint64) Decimal {
	if number > math.MaxInt64 {
		return Decimal{large: new(wide.NewFromUint(number))}
	}
	return Decimal{coefficient: int64(number)}
}

// NewFromMySQL parses a number without an exponent, of at most the digits of MySQL's DECIMAL arithmetic.
func NewFromMySQL(text []byte) (Decimal, error) {
	if number, ok := parseShort(text); ok {
		return number, nil
	}
	parsed, err := wide.NewFromMySQL(bytes.Clone(text)) // The copy lets text stay on the stack.
	return newFromWide(parsed), err
}

// NewFromString parses a number of any length.
func NewFromString(text string) (Decimal, error) {
	if number, ok := parseShort(text); ok {
		return number, nil
	}
	parsed, err := wide.NewFromString(text)
	return newFromWide(parsed), err
}

// parseShort parses [-]digits[.[digits]] of at most 18 characters.
func parseShort[T string | []byte](text T) (number Decimal, ok bool) {
	if len(text) >= len(powersOfTen) {
		return Zero, false
	}
	sign, exponentStep := int64(1), int32(0)
	for i := range len(text) {
		switch character := text[i]; {
		case character >= '0' && character <= '9':
			number.coefficient, number.exponent, ok = 10*number.coefficient+sign*int64(character-'0'), number.exponent+exponentStep, true
		case character == '-' && i == 0:
			sign = -1
		case character == '.' && ok && exponentStep == 0:
			exponentStep = -1
		default:
			return Zero, false
		}
	}
	return number, ok
}

func newFromWide(number wide.Decimal) Decimal {
	exponent := number.Exponent()
	if coefficient, fits := number.Mul(wide.New(1, -exponent)).Int64(); fits {
		return New(coefficient, exponent)
	}
	return Decimal{exponent: exponent, large: &number}
}

func (d Decimal) widen() wide.Decimal {
	if d.large != nil {
		return *d.large
	}
	return wide.New(d.coefficient, d.exponent)
}

func getMagnitude(number int64) uint64 { return uint64(max(number, -number)) }

func multiply(a, b int64) (product int64, fits bool) {
	high, low := bits.Mul64(getMagnitude(a), getMagnitude(b))
	return a * b, high == 0 && low <= math.MaxInt64
}

// getCoefficient returns the coefficient of d for an exponent that is not above its own.
func (d Decimal) getCoefficient(exponent int32) (coefficient int64, fits bool) {
	switch shift := int(d.exponent) - int(exponent); {
	case d.large != nil || shift >= len(powersOfTen):
		return 0, false
	case shift == 0:
		return d.coefficient, true
	default:
		return multiply(d.coefficient, powersOfTen[shift])
	}
}

// align returns the coefficients of a and b for the lower of their exponents.
func align(a, b Decimal) (left, right int64, exponent int32, fits bool) {
	exponent = min(a.exponent, b.exponent)
	left, fitsLeft := a.getCoefficient(exponent)
	right, fitsRight := b.getCoefficient(exponent)
	return left, right, exponent, fitsLeft && fitsRight
}

// Exponent returns the negated count of fractional digits.
func (d Decimal) Exponent() int32 { return d.exponent }

// Sign returns -1, 0 or 1.
func (d Decimal) Sign() int {
	if d.large != nil {
		return d.large.Sign()
	}
	return cmp.Compare(d.coefficient, 0)
}

// IsZero reports whether d is 0.
func (d Decimal) IsZero() bool { return d.large == nil && d.coefficient == 0 }

// Neg returns -d.
func (d Decimal) Neg() Decimal {
	if d.large != nil {
		return newFromWide(d.large.Neg())
	}
	return Decimal{coefficient: -d.coefficient, exponent: d.exponent}
}

// Abs returns the absolute value of d.
func (d Decimal) Abs() Decimal {
	if d.Sign() < 0 {
		return d.Neg()
	}
	return d
}

// Add returns d + other, with the fractional digits of the operand that has more.
func (d Decimal) Add(other Decimal) Decimal {
	if a, b, exponent, fits := align(d, other); fits && (a+b > a) == (b > 0) {
		return New(a+b, exponent)
	}
	return newFromWide(d.widen().Add(other.widen()))
}

// Sub is like Add, but a result of 0 has no fractional digits.
func (d Decimal) Sub(other Decimal) Decimal {
	if difference := d.Add(other.Neg()); !difference.IsZero() {
		return difference
	}
	return Zero
}

// Mul returns d * other with all its digits. A result of 0 has no fractional digits.
func (d Decimal) Mul(other Decimal) Decimal {
	if d.IsZero() || other.IsZero() {
		return Zero
	}
	if product, fits := multiply(d.coefficient, other.coefficient); fits && d.large == nil && other.large == nil {
		return Decimal{coefficient: product, exponent: d.exponent + other.exponent}
	}
	return newFromWide(d.widen().Mul(other.widen()))
}

// QuoRem returns the quotient, truncated after scale fractional digits, and the remainder. divisor must not be 0.
func (d Decimal) QuoRem(divisor Decimal, scale int32) (quotient, remainder Decimal) {
	if a, b, exponent, fits := align(d, New(divisor.coefficient, divisor.exponent-scale)); fits && divisor.large == nil {
		return New(a/b, -scale), New(a%b, exponent)
	}
	wideQuotient, wideRemainder := d.widen().QuoRem(divisor.widen(), scale)
	return newFromWide(wideQuotient), newFromWide(wideRemainder)
}

// Cmp compares the values of d and other.
func (d Decimal) Cmp(other Decimal) int {
	if a, b, _, fits := align(d, other); fits {
		return cmp.Compare(a, b)
	}
	return d.widen().Cmp(other.widen())
}

// Equal reports whether the values of d and other are equal.
func (d Decimal) Equal(other Decimal) bool { return d.Cmp(other) == 0 }

// FitsDigits reports whether d has at most digitCount digits before the point.
func (d Decimal) FitsDigits(digitCount int) bool {
	switch length := digitCount - int(d.exponent); {
	case d.large != nil:
		return d.large.CmpAbs(wide.New(1, int32(digitCount))) < 0
	case length >= len(powersOfTen):
		return true
	default:
		return getMagnitude(d.coefficient) < uint64(powersOfTen[max(length, 0)])
	}
}
