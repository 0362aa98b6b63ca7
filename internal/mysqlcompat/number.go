package mysqlcompat

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/transload/transload/internal/sqlerror"
)

// decimalContext has room for the product of two DECIMALs, and rounds half away from zero as MySQL does.
var decimalContext = apd.Context{Precision: 200, MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent, Rounding: apd.RoundHalfUp}

// integer is a value from math.MinInt64 to math.MaxUint64.
type integer struct {
	bits uint64
	// isLarge is true above math.MaxInt64. Otherwise bits is an int64.
	isLarge bool
}

func newSigned(number int64) integer { return integer{bits: uint64(number)} }

func newUnsigned(number uint64) integer {
	return integer{bits: number, isLarge: number > math.MaxInt64}
}

func (i integer) isNegative() bool { return !i.isLarge && int64(i.bits) < 0 }

func (i integer) compare(other integer) int {
	if i.isNegative() == other.isNegative() {
		return cmp.Compare(i.bits, other.bits)
	}
	if i.isNegative() {
		return -1
	}
	return 1
}

func (i integer) setDecimal(decimal *apd.Decimal) *apd.Decimal {
	if decimal.SetInt64(int64(i.bits)); i.isLarge {
		decimal.Negative = false
		decimal.Coeff.SetUint64(i.bits)
	}
	return decimal
}

func (i integer) appendText(dst []byte) []byte {
	if i.isLarge {
		return strconv.AppendUint(dst, i.bits, 10)
	}
	return strconv.AppendInt(dst, int64(i.bits), 10)
}

// asInteger returns value if it has an integer or boolean Go type.
func asInteger(value any) (integer, bool) {
	switch value := value.(type) {
	case int64:
		return newSigned(value), true
	case int32:
		return newSigned(int64(value)), true
	case uint64:
		return newUnsigned(value), true
	case int8:
		return newSigned(int64(value)), true
	case int16:
		return newSigned(int64(value)), true
	case int:
		return newSigned(int64(value)), true
	case uint8:
		return newSigned(int64(value)), true
	case uint16:
		return newSigned(int64(value)), true
	case uint32:
		return newSigned(int64(value)), true
	case uint:
		return newUnsigned(uint64(value)), true
	case bool:
		if value {
			return newSigned(1), true
		}
		return integer{}, true
	}
	return integer{}, false
}

// roundToInteger returns the nearest integer, and false if it had to clamp the result.
func roundToInteger(decimal *apd.Decimal) (integer, bool) {
	const maxDigits = 20
	var rounded apd.Decimal
	if decimal.NumDigits()+int64(decimal.Exponent) <= maxDigits {
		_, _ = decimalContext.Quantize(&rounded, decimal, 0) // The precision exceeds maxDigits, so it cannot fail.
		switch magnitude := rounded.Coeff.Uint64(); {
		case !rounded.Coeff.IsUint64():
		case !rounded.Negative:
			return newUnsigned(magnitude), true
		case magnitude <= 1<<63:
			return integer{bits: -magnitude}, true
		}
	}
	if decimal.Negative {
		return newSigned(math.MinInt64), false
	}
	return newUnsigned(math.MaxUint64), false
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func skipDigits(text string, offset int) int {
	for offset < len(text) && isDigit(text[offset]) {
		offset++
	}
	return offset
}

// numberSyntax tells how much of a string is a number.
type numberSyntax uint8

const (
	numberComplete numberSyntax = iota
	numberWithSuffix
	numberAbsent
)

// parseNumberPrefix reads the number at the start of text, as MySQL does. The result is 0 if there is none.
func parseNumberPrefix(text string) (*apd.Decimal, numberSyntax) {
	const maxExponentDigits, maxLength = 4, 1000
	text = strings.Trim(text, " \t\n\r")
	start := 0
	if text != "" && (text[0] == '-' || text[0] == '+') {
		start = 1
	}
	end := skipDigits(text, start)
	digitCount := end - start
	if end < len(text) && text[end] == '.' {
		end = skipDigits(text, end+1)
		digitCount = end - start - 1
	}
	if digitCount == 0 {
		return new(apd.Decimal), numberAbsent
	}
	number := text[:min(end, maxLength)]
	if end+1 < len(text) && text[end]|0x20 == 'e' {
		exponentStart := end + 1
		if text[exponentStart] == '-' || text[exponentStart] == '+' {
			exponentStart++
		}
		if exponentEnd := skipDigits(text, exponentStart); exponentEnd > exponentStart {
			number, end = number+text[end:min(exponentEnd, exponentStart+maxExponentDigits)], exponentEnd
		}
	}
	decimal, _, err := apd.NewFromString(number)
	switch {
	case err != nil:
		return new(apd.Decimal), numberAbsent
	case end < len(text):
		return decimal, numberWithSuffix
	}
	return decimal, numberComplete
}

// convertToDecimal returns the number that a value of type t has in a numeric context. The caller must not modify it.
func convertToDecimal(value any, t sql.Type) (*apd.Decimal, numberSyntax) {
	if number, ok := asInteger(value); ok {
		return number.setDecimal(new(apd.Decimal)), numberComplete
	}
	switch value := value.(type) {
	case *apd.Decimal:
		return value, numberComplete
	case float32, float64:
		return parseNumberPrefix(strconv.FormatFloat(toDouble(nil, value, nil), 'e', -1, 64))
	case string:
		return parseNumberPrefix(value)
	case []byte:
		if t == hexLiteralType {
			number, _ := decodeBigEndian(value)
			return newUnsigned(number).setDecimal(new(apd.Decimal)), numberComplete
		}
	case time.Time, types.Timespan:
		text, _ := appendText(context.Background(), nil, value, t)
		digits := strings.NewReplacer("-", "", ":", "", " ", "").Replace(string(text[1:]))
		return parseNumberPrefix(string(text[:1]) + digits)
	case sql.JSONWrapper:
		if content, err := value.ToInterface(context.Background()); err == nil {
			return convertToDecimal(content, nil)
		}
	case nil, []any, map[string]any:
		return new(apd.Decimal), numberAbsent
	}
	text, _ := appendText(context.Background(), nil, value, t)
	return parseNumberPrefix(string(text))
}

// decodeBigEndian returns the last eight bytes as a number, and false if the others are not all zero.
func decodeBigEndian(encoded []byte) (number uint64, fits bool) {
	fits = true
	for _, next := range encoded {
		fits = fits && number>>56 == 0
		number = number<<8 | uint64(next)
	}
	return number, fits
}

// toDecimal is convertToDecimal with MySQL's warning for text that is not a number. A nil ctx suppresses the warning.
func toDecimal(ctx *sql.Context, value any, t sql.Type) *apd.Decimal {
	decimal, syntax := convertToDecimal(value, t)
	if syntax != numberComplete && ctx != nil && value != "" {
		text, _ := appendText(ctx, nil, value, t)
		Warn(ctx, sqlerror.New(sqlerror.IncorrectValue, "Truncated incorrect DOUBLE value: '%.128s'", text))
	}
	return decimal
}

func toDouble(ctx *sql.Context, value any, t sql.Type) float64 {
	switch value := value.(type) {
	case float64:
		return value
	case float32:
		return float64(value)
	}
	if number, ok := asInteger(value); ok && !number.isLarge {
		return float64(int64(number.bits))
	}
	number, _ := toDecimal(ctx, value, t).Float64() // An overflow gives an infinity.
	return max(min(number, math.MaxFloat64), -math.MaxFloat64)
}

func toInteger(ctx *sql.Context, value any, t sql.Type) integer {
	number, ok := asInteger(value)
	if !ok {
		number, _ = roundToInteger(toDecimal(ctx, value, t))
	}
	return number
}

// ToUnsigned returns a value as a count, such as that of LIMIT, and false if it is negative or NULL.
func ToUnsigned(value any) (uint64, bool) {
	number := toInteger(nil, value, nil)
	return number.bits, value != nil && !number.isNegative()
}

// IsTrue reports whether a value satisfies a condition.
func IsTrue(ctx *sql.Context, value any) bool {
	if truth, ok := value.(bool); ok || value == nil {
		return truth
	}
	return toDouble(ctx, value, nil) != 0
}

func isDateType(t sql.Type) bool { return t != nil && t.Type() == sqltypes.Date }
