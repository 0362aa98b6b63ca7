package builtin

import (
	"math"
	"math/bits"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var arithmeticDefinitions = map[string]definition{
	"+":       {2, 2, func(b *binder) *Function { return bindArithmetic(b, addition) }},
	"-":       {2, 2, func(b *binder) *Function { return bindArithmetic(b, subtraction) }},
	"*":       {2, 2, func(b *binder) *Function { return bindArithmetic(b, multiplication) }},
	"/":       {2, 2, func(b *binder) *Function { return bindArithmetic(b, division) }},
	"%":       {2, 2, func(b *binder) *Function { return bindArithmetic(b, remainder) }},
	"div":     {2, 2, bindIntegerDivision},
	"unary -": {1, 1, bindNegation},
	"abs":     {1, 1, bindAbsolute},
	"&":       defineBitOperator(2, func(a, b uint64) uint64 { return a & b }),
	"|":       defineBitOperator(2, func(a, b uint64) uint64 { return a | b }),
	"^":       defineBitOperator(2, func(a, b uint64) uint64 { return a ^ b }),
	"<<":      defineBitOperator(2, func(a, b uint64) uint64 { return a << b }),
	">>":      defineBitOperator(2, func(a, b uint64) uint64 { return a >> b }),
	"~":       defineBitOperator(1, func(a, _ uint64) uint64 { return ^a }),
	"bit_count": {1, 1, func(b *binder) *Function {
		rejectBinaryString(b, b.types[0])
		return newStrict(sqlvalue.TypeSigned, func(c *Call) datum { return int64(bits.OnesCount64(c.getInteger(0).Bits)) })
	}},
	// These are ? / ? where MySQL takes it for an integer. The results of the last three are rounded anyway.
	"integer /":         defineIntegerQuotient(func(quotient sqlvalue.Decimal) sqlvalue.Decimal { return quotient }),
	"stored integer /":  defineIntegerQuotient(func(quotient sqlvalue.Decimal) sqlvalue.Decimal { return quotient.Round(0) }),
	"floored integer /": defineIntegerQuotient(sqlvalue.Decimal.Floor),
	"ceiled integer /":  defineIntegerQuotient(sqlvalue.Decimal.Ceil),
}

// FractionalQuotientFeature is the subject of the error 1235 of defineIntegerQuotient.
const FractionalQuotientFeature = "a fraction from ? / ? of integers beside a signed integer; use DIV, or CAST a parameter to DECIMAL"

// defineIntegerQuotient defines a division of integers that fails unless truncating the quotient gives the result of adjust.
func defineIntegerQuotient(adjust func(sqlvalue.Decimal) sqlvalue.Decimal) definition {
	return definition{2, 2, func(b *binder) *Function {
		exact, truncated := bindArithmetic(b, division), bindIntegerDivision(b)
		return newStrict(truncated.Type, func(c *Call) datum {
			quotient, isDefined := exact.evaluate(c).(sqlvalue.Decimal)
			if !isDefined {
				return nil
			}
			if !adjust(quotient).Equal(quotient.Truncate(0)) {
				return c.Reject(FractionalQuotientFeature)
			}
			return truncated.evaluate(c)
		})
	}}
}

// signedMagnitude is the exact result of an operation on integers.
type signedMagnitude struct {
	magnitude              uint64
	isNegative, isOverflow bool
}

func splitSign(i sqlvalue.Integer) signedMagnitude {
	return signedMagnitude{magnitude: i.GetMagnitude(), isNegative: i.IsNegative()}
}

func addMagnitudes(a, b signedMagnitude) signedMagnitude {
	if a.isNegative == b.isNegative {
		sum, carry := bits.Add64(a.magnitude, b.magnitude, 0)
		return signedMagnitude{sum, a.isNegative, carry != 0}
	}
	if a.magnitude < b.magnitude {
		a, b = b, a
	}
	return signedMagnitude{magnitude: a.magnitude - b.magnitude, isNegative: a.isNegative}
}

// checkInteger returns result in the function's type, or fails if it does not fit.
func (c *Call) checkInteger(result signedMagnitude) datum {
	switch isUnsigned := c.function.Type.Unsigned; {
	case isUnsigned && (result.isOverflow || result.isNegative && result.magnitude > 0):
		return c.failOutOfRange("BIGINT UNSIGNED")
	case isUnsigned:
		return result.magnitude
	case result.isOverflow || result.magnitude > math.MaxInt64 && (!result.isNegative || result.magnitude > 1<<63):
		return c.failOutOfRange("BIGINT")
	case result.isNegative:
		return int64(-result.magnitude)
	default:
		return int64(result.magnitude)
	}
}

func (c *Call) checkDouble(result float64) datum {
	if math.IsInf(result, 0) || math.IsNaN(result) {
		return c.failOutOfRange("DOUBLE")
	}
	return result
}

// groupSize is the count of digits in one word of MySQL's DECIMAL arithmetic.
const groupSize = 9

// checkDecimal keeps what fits MySQL's nine groups of nine digits.
func (c *Call) checkDecimal(result sqlvalue.Decimal) datum {
	const groupCount, safeGroupCount = 9, 4
	if result.Exponent() >= -(groupCount-safeGroupCount)*groupSize && result.FitsDigits(safeGroupCount*groupSize) {
		return result
	}
	for integerGroups := 1; integerGroups <= groupCount; integerGroups++ {
		if result.FitsDigits(integerGroups * groupSize) {
			return result.Truncate(int32((groupCount - integerGroups) * groupSize))
		}
	}
	return c.failOutOfRange("DECIMAL")
}

// divideDecimals truncates the quotient after whole groups of nine digits, as MySQL does. That is why 1/3*3 shows as 1.
func divideDecimals(c *sqlvalue.Context, a, b sqlvalue.Decimal) sqlvalue.Decimal {
	roundUp := func(digitCount int) int { return (digitCount + groupSize - 1) / groupSize * groupSize }
	scaleA, scaleB := int(-a.Exponent()), int(-b.Exponent())
	quotient, _ := a.QuoRem(b, int32(roundUp(max(roundUp(scaleA)+roundUp(scaleB), scaleA+scaleB+c.DivisionScaleIncrement))))
	if quotient.IsZero() {
		return decimal.Zero
	}
	return quotient
}

// multiplyDecimals refuses a product of more than nine groups, for which MySQL drops digits of the factors.
func multiplyDecimals(c *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal {
	const maxGroupCount, safeGroupCount = 9, 2
	countGroups := func(number sqlvalue.Decimal) (count int) {
		count = (int(-number.Exponent()) + groupSize - 1) / groupSize
		for integerGroups := 1; ; integerGroups++ {
			if number.FitsDigits(integerGroups * groupSize) {
				return count + integerGroups
			}
		}
	}
	product := a.Mul(b)
	if product.Exponent() < -safeGroupCount*groupSize && countGroups(a)+countGroups(b) > maxGroupCount && !product.IsZero() {
		c.Reject("a DECIMAL product of more than %d digits", maxGroupCount*groupSize)
	}
	return product
}

func (c *Call) warnDivisionByZero() datum {
	if c.Mode.ErrorForDivisionByZero {
		c.Warn(sqlerror.DivisionByZero, "Division by 0")
	}
	return nil
}

// operator is a binary arithmetic operator in each of MySQL's three domains.
type operator struct {
	// getDigits returns the precision and scale of an exact result.
	getDigits func(b *binder, left, right *sqlvalue.Type) (precision, scale int)
	// onIntegers is nil if the result of two integers is a DECIMAL.
	onIntegers func(a, b signedMagnitude) signedMagnitude
	onDecimals func(c *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal
	onDoubles  func(a, b float64) float64
	divides    bool
}

func getSumDigits(_ *binder, left, right *sqlvalue.Type) (precision, scale int) {
	scale = max(left.Scale, right.Scale)
	return max(left.GetIntegerDigits(), right.GetIntegerDigits()) + 1 + scale, scale
}

var (
	addition = &operator{
		getDigits: getSumDigits, onIntegers: addMagnitudes,
		onDecimals: func(_ *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal { return a.Add(b) },
		onDoubles:  func(a, b float64) float64 { return a + b },
	}
	subtraction = &operator{
		getDigits: getSumDigits,
		onIntegers: func(a, b signedMagnitude) signedMagnitude {
			return addMagnitudes(a, signedMagnitude{magnitude: b.magnitude, isNegative: !b.isNegative})
		},
		onDecimals: func(_ *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal { return a.Sub(b) },
		onDoubles:  func(a, b float64) float64 { return a - b },
	}
	multiplication = &operator{
		getDigits: func(_ *binder, left, right *sqlvalue.Type) (precision, scale int) {
			return left.Precision + right.Precision, left.Scale + right.Scale
		},
		onIntegers: func(a, b signedMagnitude) signedMagnitude {
			high, low := bits.Mul64(a.magnitude, b.magnitude)
			return signedMagnitude{low, a.isNegative != b.isNegative, high != 0}
		},
		onDecimals: multiplyDecimals,
		onDoubles:  func(a, b float64) float64 { return a * b },
	}
	division = &operator{
		getDigits: func(b *binder, left, right *sqlvalue.Type) (precision, scale int) {
			return left.Precision + right.Scale + b.DivisionScaleIncrement, left.Scale + b.DivisionScaleIncrement
		},
		onDecimals: func(c *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal {
			return divideDecimals(&c.Context, a, b)
		},
		onDoubles: func(a, b float64) float64 { return a / b },
		divides:   true,
	}
	remainder = &operator{
		getDigits: func(_ *binder, left, right *sqlvalue.Type) (precision, scale int) {
			return max(left.Precision, right.Precision), max(left.Scale, right.Scale)
		},
		onIntegers: func(a, b signedMagnitude) signedMagnitude {
			return signedMagnitude{magnitude: a.magnitude % b.magnitude, isNegative: a.isNegative}
		},
		onDecimals: func(_ *Call, a, b sqlvalue.Decimal) sqlvalue.Decimal {
			_, rest := a.QuoRem(b, 0)
			return rest
		},
		onDoubles: math.Mod,
		divides:   true,
	}
)

// applyOperator converts both operands before it looks for NULL, so that both give their warnings.
func applyOperator[T any](c *Call, convert func(*Call, int) T, isZero func(T) bool, divides bool, apply func(a, b T) datum) datum {
	left, right := convert(c, 0), convert(c, 1)
	switch {
	case c.get(0).IsNull() || c.get(1).IsNull():
		return nil
	case divides && isZero(right):
		return c.warnDivisionByZero()
	default:
		return apply(left, right)
	}
}

func isZeroInteger(number sqlvalue.Integer) bool { return number.Bits == 0 }
func isZeroDecimal(number sqlvalue.Decimal) bool { return number.Sign() == 0 }
func isZeroDouble(number float64) bool           { return number == 0 }

func bindArithmetic(b *binder, operation *operator) *Function {
	left, right := b.types[0].AsNumber(), b.types[1].AsNumber()
	precision, scale := operation.getDigits(b, left, right)
	class := max(left.Class(), right.Class())
	isUnsigned := left.Unsigned && right.Unsigned
	switch {
	case operation == remainder:
		isUnsigned = left.Unsigned
	case operation == subtraction && b.Mode.NoUnsignedSubtraction:
		isUnsigned = false
	case class == sqlvalue.ClassInteger && operation != division:
		isUnsigned = left.Unsigned || right.Unsigned
	}
	switch {
	case class == sqlvalue.ClassDouble:
		if scale = max(left.Scale, right.Scale); operation == division {
			scale += b.DivisionScaleIncrement
		}
		resultType := sqlvalue.NewDouble(scale)
		resultType.Unsigned = isUnsigned && operation == remainder
		return newLazy(resultType, func(c *Call) datum {
			return applyOperator(c, (*Call).getDouble, isZeroDouble, operation.divides, func(a, b float64) datum {
				return c.checkDouble(operation.onDoubles(a, b))
			})
		})
	case class == sqlvalue.ClassDecimal || operation.onIntegers == nil:
		resultType, name := sqlvalue.NewDecimal(precision, scale), b.name
		resultType.Unsigned = isUnsigned
		return newStrict(resultType, func(c *Call) datum {
			return applyOperator(c, (*Call).getDecimal, isZeroDecimal, operation.divides, func(a, b sqlvalue.Decimal) datum {
				result := operation.onDecimals(c, a, b)
				// Only a sum of zeros keeps its fractional digits, which show in JSON and in string columns.
				if result.IsZero() && (operation != addition || !a.IsZero()) {
					return decimal.Zero
				}
				if isUnsigned && result.Sign() < 0 {
					return c.failOutOfRange("DECIMAL UNSIGNED")
				}
				if result.IsZero() && (!a.IsZero() || name != "+") { // MySQL's zero has no fractional digits.
					return decimal.Zero
				}
				return c.checkDecimal(result)
			})
		})
	}
	return newLazy(sqlvalue.NewInteger(precision, isUnsigned), func(c *Call) datum {
		return applyOperator(c, (*Call).getInteger, isZeroInteger, operation.divides, func(a, b sqlvalue.Integer) datum {
			return c.checkInteger(operation.onIntegers(splitSign(a), splitSign(b)))
		})
	})
}

func bindIntegerDivision(b *binder) *Function {
	left, right := b.types[0], b.types[1]
	resultType := sqlvalue.NewInteger(min(left.GetIntegerDigits()+right.Scale, 21), left.AsNumber().Unsigned || right.AsNumber().Unsigned)
	if left.Class() == sqlvalue.ClassInteger && right.Class() == sqlvalue.ClassInteger {
		return newLazy(resultType, func(c *Call) datum {
			return applyOperator(c, (*Call).getInteger, isZeroInteger, true, func(a, b sqlvalue.Integer) datum {
				magnitude := a.GetMagnitude() / b.GetMagnitude()
				isNegative := a.IsNegative() != b.IsNegative()
				return c.checkInteger(signedMagnitude{magnitude, isNegative, isNegative && magnitude == 1<<63})
			})
		})
	}
	return newOrdered(resultType, listSteps(2, asDecimal), func(c *Call) datum {
		return applyOperator(c, (*Call).getDecimal, isZeroDecimal, true, func(a, b sqlvalue.Decimal) datum {
			quotient, _ := a.QuoRem(b, 0)
			magnitude, isInRange := sqlvalue.RoundToInteger(quotient.Abs(), true)
			return c.checkInteger(signedMagnitude{magnitude.Bits, quotient.Sign() < 0, !isInRange})
		})
	})
}

// getUnaryType returns the result type of a function of one number. Unlike a binary operator, it
// takes every string and temporal value as a DOUBLE.
func getUnaryType(t *sqlvalue.Type) *sqlvalue.Type {
	switch t.Class() {
	case sqlvalue.ClassInteger:
		return sqlvalue.NewInteger(t.Precision, t.Unsigned)
	case sqlvalue.ClassDecimal:
		return sqlvalue.NewDecimal(t.Precision, t.Scale)
	default:
		return sqlvalue.NewDouble(t.Scale)
	}
}

func bindNegation(b *binder) *Function {
	resultType := getUnaryType(b.types[0])
	if resultType.Class() == sqlvalue.ClassInteger {
		resultType = sqlvalue.NewInteger(resultType.Precision, false)
		// MySQL negates a constant as a DECIMAL if its highest bit is set.
		if known := b.arguments[0].Known; known != nil && !b.arguments[0].ReadsClock && b.ToInteger(*known).Bits >= 1<<63 &&
			(known.Datum != uint64(1<<63) || b.arguments[0].IsComputed) {
			resultType = sqlvalue.NewDecimal(resultType.Precision, 0)
		}
	}
	return newStrict(resultType, func(c *Call) datum {
		switch resultType.Class() {
		case sqlvalue.ClassInteger:
			number := c.getInteger(0)
			if argument := &b.arguments[0]; argument.IsComputed && argument.Known == nil && argument.isResolvable() && number.GetMagnitude() >= 1<<63 {
				return c.Reject("negating a computed constant of 2^63 or more")
			}
			return c.checkInteger(signedMagnitude{magnitude: number.GetMagnitude(), isNegative: !number.IsNegative()})
		case sqlvalue.ClassDecimal:
			return c.getDecimal(0).Neg()
		default:
			return -c.getDouble(0)
		}
	})
}

func bindAbsolute(b *binder) *Function {
	resultType := getUnaryType(b.types[0])
	return newStrict(resultType, func(c *Call) datum {
		switch resultType.Class() {
		case sqlvalue.ClassInteger:
			return c.checkInteger(signedMagnitude{magnitude: c.getInteger(0).GetMagnitude()})
		case sqlvalue.ClassDecimal:
			return c.getDecimal(0).Abs()
		default:
			return math.Abs(c.getDouble(0))
		}
	})
}

// rejectBinaryString refuses the operands for which a bit operation works on bytes instead of integers.
func rejectBinaryString(b *binder, t *sqlvalue.Type) {
	if t.IsBinaryString() && !t.IsBitLiteral {
		b.Reject("the bit operation %s on a binary string", b.name)
	}
}

func defineBitOperator(operandCount int, apply func(a, b uint64) uint64) definition {
	return definition{operandCount, operandCount, func(b *binder) *Function {
		for i, t := range b.types {
			if rejectBinaryString(b, t); t.Kind == sqlvalue.KindNull && !b.arguments[i].isNullLiteral() && !b.arguments[i].IsParameter {
				b.Reject("the bit operation %s on a computed NULL without a type", b.name)
			}
		}
		return newOrdered(sqlvalue.TypeUnsigned, listSteps(operandCount, asInteger), func(c *Call) datum {
			left := c.getInteger(0).Bits
			if operandCount == 1 {
				return apply(left, 0)
			}
			return apply(left, c.getInteger(1).Bits)
		})
	}}
}
