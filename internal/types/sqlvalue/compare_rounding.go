package sqlvalue

import (
	"math"

	"github.com/transload/transload/internal/catalog"
)

// roundCompared returns operand, a result of Comparison.Convert, as MySQL compares it with a column of the type column.
func (c *Context) roundCompared(operand Datum, column *Type) Datum {
	switch operand := operand.(type) {
	case float64:
		if column.Kind == catalog.KindFloat {
			return roundComparedFloat(operand, column)
		}
	case DateTime:
		if fields := operand.Fields(); fields.Microsecond != 0 {
			if rounded, isValid := c.RoundDateTime(fields, column.Scale); isValid && rounded != fields {
				return NewDateTime(rounded)
			}
		}
	case Time:
		return c.RoundTime(operand, column.Scale)
	}
	return operand
}

// roundComparedFloat returns the value that a FLOAT(M,D) stores for number, unless that drops significant digits of number.
// A number beyond the range of column is beyond all its values, even if the largest one was rounded up to single precision.
func roundComparedFloat(number float64, column *Type) float64 {
	rounded := RoundToColumnScale(number, column.Scale)
	switch {
	case math.Abs(rounded) > getLargestScaledFloat(column.Length, column.Scale):
		return math.Copysign(math.MaxFloat64, number)
	case float32(rounded) == float32(number):
		return float64(float32(rounded))
	default:
		return number
	}
}
