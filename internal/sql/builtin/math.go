package builtin

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var mathDefinitions = map[string]definition{
	"ceiling":  {1, 1, func(b *binder) *Function { return bindIntegerPart(b, sqlvalue.Decimal.Ceil, math.Ceil) }},
	"floor":    {1, 1, func(b *binder) *Function { return bindIntegerPart(b, sqlvalue.Decimal.Floor, math.Floor) }},
	"round":    {1, 2, func(b *binder) *Function { return bindRound(b, false) }},
	"truncate": {2, 2, func(b *binder) *Function { return bindRound(b, true) }},
	"sign": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.TypeSigned, func(c *Call) datum { return int64(cmp.Compare(c.getDouble(0), 0)) })
	}},
	"pi": {0, 0, func(*binder) *Function {
		return newStrict(sqlvalue.NewDouble(6), func(*Call) datum { return float64(math.Pi) })
	}},
	"rand":    {0, 1, bindRandom},
	"sqrt":    defineRealFunction(func(x float64) bool { return x >= 0 }, math.Sqrt),
	"exp":     defineRealFunction(nil, computeExp),
	"sin":     defineRealFunction(nil, computeSin),
	"cos":     defineRealFunction(nil, computeCos),
	"tan":     defineRealFunction(nil, computeTan),
	"cot":     defineRealFunction(nil, func(x float64) float64 { return 1 / computeTan(x) }),
	"asin":    defineRealFunction(isSine, computeArcSin),
	"acos":    defineRealFunction(isSine, computeArcCos),
	"degrees": defineRealFunction(nil, func(x float64) float64 { return x * (180 / math.Pi) }),
	"radians": defineRealFunction(nil, func(x float64) float64 { return x * (math.Pi / 180) }),
	"atan":    {1, 2, bindArcTan},
	"atan2":   {1, 2, bindArcTan},
	"pow":     {2, 2, bindPower},
	"ln":      defineLogarithm(1, math.E),
	"log":     defineLogarithm(2, math.E),
	"log2":    defineLogarithm(1, 2),
	"log10":   defineLogarithm(1, 10),
}

func isSine(x float64) bool { return math.Abs(x) <= 1 }

// defineRealFunction defines a function that is NULL outside its domain. A nil isInDomain accepts all numbers.
func defineRealFunction(isInDomain func(float64) bool, compute func(float64) float64) definition {
	return definition{1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.TypeDouble, func(c *Call) datum {
			if x := c.getDouble(0); isInDomain == nil || isInDomain(x) {
				return c.checkDouble(compute(x))
			}
			return nil
		})
	}}
}

func bindArcTan(*binder) *Function {
	return newOrdered(sqlvalue.TypeDouble, listSteps(2, asDouble), func(c *Call) datum {
		if c.count() == 1 {
			return computeArcTan(c.getDouble(0), 1)
		}
		return computeArcTan(c.getDouble(0), c.getDouble(1))
	})
}

func bindPower(*binder) *Function {
	return newExhaustive(sqlvalue.TypeDouble, listSteps(2, asDouble), func(c *Call) datum {
		return c.checkDouble(computePower(c.getDouble(0), c.getDouble(1)))
	})
}

func defineLogarithm(maximumCount int, base float64) definition {
	return definition{1, maximumCount, func(*binder) *Function {
		return newLazy(sqlvalue.TypeDouble, func(c *Call) datum {
			var operands [2]float64
			for i := range c.count() {
				if operands[i] = c.getDouble(i); c.get(i).IsNull() {
					return nil
				}
				if operands[i] <= 0 || i == 1 && operands[0] == 1 {
					return c.Warn(sqlerror.InvalidArgumentForLogarithm, "Invalid argument for logarithm")
				}
			}
			if c.count() == 2 {
				return computeLog(operands[1], math.E) / computeLog(operands[0], math.E)
			}
			return computeLog(operands[0], base)
		})
	}}
}

func bindIntegerPart(b *binder, onDecimal func(sqlvalue.Decimal) sqlvalue.Decimal, onDouble func(float64) float64) *Function {
	const maxBigIntLength = 20
	t := b.types[0]
	switch t.Class() {
	case sqlvalue.ClassInteger:
		return newStrict(sqlvalue.NewInteger(maxBigIntLength, t.Unsigned), func(c *Call) datum { return c.getInteger(0).Datum() })
	case sqlvalue.ClassDecimal:
		resultType := sqlvalue.NewDecimal(t.GetIntegerDigits()+min(t.Scale, 1), 0)
		if resultType.Length >= maxBigIntLength {
			return newStrict(resultType, func(c *Call) datum { return onDecimal(c.getDecimal(0)).Round(0) })
		}
		return newStrict(sqlvalue.TypeSigned, func(c *Call) datum {
			result, _ := sqlvalue.RoundToInteger(onDecimal(c.getDecimal(0)), false)
			return result.Datum()
		})
	default:
		return newStrict(sqlvalue.TypeDouble, func(c *Call) datum { return onDouble(c.getDouble(0)) })
	}
}

func bindRound(b *binder, truncates bool) *Function {
	getDigitCount := func(c *Call) int {
		if c.count() == 1 {
			return 0
		}
		return c.getInt(1)
	}
	switch t := b.types[0]; t.Class() {
	case sqlvalue.ClassInteger:
		return newExhaustive(sqlvalue.NewInteger(20, t.Unsigned), listSteps(2, asInteger), func(c *Call) datum {
			return c.checkInteger(roundInteger(splitSign(c.getInteger(0)), getDigitCount(c), truncates))
		})
	case sqlvalue.ClassDecimal:
		scale := 0
		if len(b.arguments) > 1 && (b.arguments[1].Known == nil || !b.arguments[1].Known.IsNull()) {
			scale = min(b.getKnownLength(1, t.Scale), t.Scale)
		}
		precision := t.GetIntegerDigits() + scale
		if !truncates && (scale < t.Scale || scale == 0) {
			precision++
		}
		b.checkConstants(asInteger(1))
		return newExhaustive(sqlvalue.NewDecimal(precision, scale), []step{asIs(0), asInteger(1)}, func(c *Call) datum {
			const maxDigitCount = 100
			digitCount, number := int32(min(max(getDigitCount(c), -maxDigitCount), scale)), c.getDecimal(0)
			if truncates {
				number = number.Truncate(digitCount)
			}
			if number = number.Round(digitCount); digitCount < 0 && number.IsZero() {
				return decimal.New(0, 0)
			}
			// Adding zero removes a positive exponent.
			return c.checkDecimal(number.Add(decimal.New(0, 0)))
		})
	default:
		return newExhaustive(sqlvalue.TypeDouble, []step{asDouble(0), asInteger(1)}, func(c *Call) datum {
			return c.checkDouble(roundDouble(c.getDouble(0), getDigitCount(c), truncates))
		})
	}
}

func roundInteger(number signedMagnitude, digitCount int, truncates bool) signedMagnitude {
	const maxDigitCount = 19
	if digitCount < -maxDigitCount {
		return signedMagnitude{}
	}
	unit := uint64(1)
	for range -digitCount {
		unit *= 10
	}
	rest := number.magnitude % unit
	if number.magnitude -= rest; !truncates && rest >= unit-unit/2 {
		var carry uint64
		number.magnitude, carry = bits.Add64(number.magnitude, unit, 0)
		number.isOverflow = carry != 0
	}
	return number
}

// roundDouble scales in floating point and rounds half to even, with the errors that MySQL makes.
func roundDouble(number float64, digitCount int, truncates bool) float64 {
	round := math.RoundToEven
	if truncates {
		round = math.Trunc
	}
	switch unit := computePower(10, math.Abs(float64(digitCount))); {
	case digitCount < 0 && math.IsInf(unit, 0):
		return 0
	case digitCount < 0:
		return round(number/unit) * unit
	case math.IsInf(number*unit, 0) || math.IsInf(unit, 0):
		return number
	default:
		return round(number*unit) / unit
	}
}

// seededRandom is MySQL's generator, so that RAND(seed) gives MySQL's sequence.
type seededRandom struct{ first, second uint64 }

const randomModulus = 0x3fffffff

func (r *seededRandom) next() float64 {
	r.first = (r.first*3 + r.second) % randomModulus
	r.second = (r.first + r.second + 33) % randomModulus
	return float64(r.first) / randomModulus
}

// Generators holds the sequence of each RAND(seed).
type Generators map[*Function]*seededRandom

func bindRandom(*binder) *Function {
	return markVolatile(newLazy(sqlvalue.TypeDouble, func(c *Call) datum {
		if c.count() == 0 {
			return rand.Float64()
		}
		generator := c.Generators[c.function]
		if argument := &c.function.arguments[0]; generator == nil || argument.ReadsColumns || argument.IsVolatile {
			seed := uint32(c.getInteger(0).Bits)
			if c.Generators == nil {
				c.Generators = Generators{}
			}
			generator = &seededRandom{uint64(seed*0x10001+55555555) % randomModulus, uint64(seed*0x10000001) % randomModulus}
			c.Generators[c.function] = generator
		}
		return generator.next()
	}))
}
