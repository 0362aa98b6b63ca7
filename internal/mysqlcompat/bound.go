package mysqlcompat

import (
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

// maxExactDouble is the magnitude up to which a DOUBLE identifies one integer.
const maxExactDouble = 1 << 53

// Bound is the cell of an index column that is nearest to a value: no storable value lies strictly between the two.
type Bound struct {
	Cell rowcodec.Value
	// Order is negative, zero or positive as the cell is less than, equal to or greater than the value.
	Order int
}

// CanUseIndex reports whether an index on the comparator's left operand, a column of the given type, finds the rows that
// compare with the right operand. For ENUM that holds only for equality, because its index is not in text order.
func (c *Comparator) CanUseIndex(column *catalog.Type, isEquality bool) bool {
	switch kind := column.Kind; {
	case classify(c.right) == classNull:
		return true
	case kind.IsNumeric(), kind == catalog.KindBit:
		return c.class.isNumeric()
	case kind == catalog.KindYear:
		return c.class == classInteger
	case kind.IsTemporal():
		return c.class == classify(c.left)
	case kind.IsString(), kind == catalog.KindEnum && isEquality:
		return c.class == classString && c.text.Collation == column.Collation
	}
	return false
}

// FindBound appends to dst the bound for a value of the right operand that is not NULL. It requires CanUseIndex.
// It returns false if the value restricts nothing that an index can express.
func (c *Comparator) FindBound(ctx *sql.Context, dst []byte, column *catalog.Type, value any) (bound Bound, ok bool, err error) {
	switch kind := column.Kind; {
	case kind.IsInteger() && c.class == classInteger:
		number := toInteger(nil, value, c.right)
		bound.Cell, _ = storeInteger(dst, column, value, c.right)
		stored := integer{bits: uint64(rowcodec.DecodeInt(column, bound.Cell))}
		if column.Unsigned {
			stored = newUnsigned(stored.bits)
		}
		bound.Order = stored.compare(number)
		return bound, true, nil
	case kind.IsString():
		text, isExact, err := encodeText(ctx, column.Collation, value, c.right)
		if text == nil {
			text = []byte{}
		}
		return Bound{Cell: text}, isExact, err
	case kind == catalog.KindEnum:
		text, err := getBytes(ctx, value, c.right)
		if err != nil {
			return bound, false, err
		}
		index := findLabel(column, text)
		// The empty string also equals the error value, whose number is 0.
		if bound.Cell, ok = rowcodec.AppendUint(dst, column, uint64(index+1)), len(text) > 0; !ok {
			return bound, false, nil
		}
	case c.class == classDouble && kind != catalog.KindFloat && kind != catalog.KindDouble &&
		(math.Abs(toDouble(nil, value, c.right)) >= maxExactDouble || column.Precision > 15):
		return bound, false, nil
	case kind == catalog.KindYear:
		year := toInteger(nil, value, c.right).bits
		return Bound{Cell: rowcodec.AppendUint(dst, column, year)}, year > 1900 && year <= 2155, nil
	case kind.IsTemporal() && kind != catalog.KindTime:
		if bound.Cell, ok = findDateTimeBound(ctx, dst, column, value, c.right); !ok {
			return bound, false, nil
		}
	default:
		target, operand, operandType := *column, value, c.right
		if kind == catalog.KindBit {
			operand, operandType = toDecimal(nil, value, c.right), nil
			if toDouble(nil, operand, nil) < 0 {
				operand = 0
			}
		} else if kind == catalog.KindFloat || kind == catalog.KindDouble {
			target.Precision = 0
		}
		if bound.Cell, _, err = convertForColumn(ctx, dst, &target, operand, operandType); err != nil {
			return bound, false, err
		}
	}
	stored, err := GetState(ctx).Decode(column, bound.Cell)
	if err != nil {
		return bound, false, err
	}
	bound.Order, err = c.Compare(ctx, stored, value)
	return bound, true, err
}

func findDateTimeBound(ctx *sql.Context, dst []byte, column *catalog.Type, value any, t sql.Type) (rowcodec.Value, bool) {
	input, ok := toDateTime(ctx, value, t)
	fields := input.DateTime
	if ok && column.Kind == catalog.KindTimestamp && !fields.IsZero() {
		seconds := fields.ToTime(GetState(ctx).Location).Unix()
		ok = fields.IsValidDate() && seconds >= 1 && seconds <= math.MaxInt32
		fields = scalar.NewDateTime(time.Unix(seconds, int64(fields.Microsecond)*int64(time.Microsecond)).UTC())
	}
	if !ok {
		return nil, false
	}
	return rowcodec.AppendDateTime(dst, column, fields), true
}
