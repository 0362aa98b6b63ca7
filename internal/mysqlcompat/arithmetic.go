package mysqlcompat

import (
	"fmt"
	"math"
	"math/big"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/sqlerror"
)

// integerArithmetic is +, - or * on integers. Where go-mysql-server wraps around, it fails with error 1690.
type integerArithmetic struct {
	predicate
	operator   byte
	isUnsigned bool
}

func newIntegerArithmetic(ctx *sql.Context, operator byte, left, right sql.Expression) sql.Expression {
	unsigned := isUnsigned(left.Type(ctx)) || isUnsigned(right.Type(ctx))
	if operator == '-' && GetState(ctx).Mode.NoUnsignedSubtraction {
		unsigned = false
	}
	return &integerArithmetic{predicate: predicate{[]sql.Expression{left, right}}, operator: operator, isUnsigned: unsigned}
}

func (a *integerArithmetic) Type(*sql.Context) sql.Type {
	if a.isUnsigned {
		return types.Uint64
	}
	return types.Int64
}

func (a *integerArithmetic) IsNullable(ctx *sql.Context) bool {
	return a.operands[0].IsNullable(ctx) || a.operands[1].IsNullable(ctx)
}

func (a *integerArithmetic) String() string {
	return fmt.Sprintf("(%s %c %s)", a.operands[0], a.operator, a.operands[1])
}

func (a *integerArithmetic) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &integerArithmetic{predicate: predicate{children}, operator: a.operator, isUnsigned: a.isUnsigned}, nil
}

func (a *integerArithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var operands [2]integer
	for i, operand := range a.operands {
		value, err := operand.Eval(ctx, row)
		if value == nil || err != nil {
			return nil, err
		}
		operands[i] = toInteger(ctx, value, nil)
	}
	result, fits := computeInteger(a.operator, operands[0], operands[1])
	switch {
	case a.isUnsigned && fits && !result.isNegative():
		return result.bits, nil
	case a.isUnsigned:
		return nil, sqlerror.New(1690, "BIGINT UNSIGNED value is out of range in '%s'", a)
	case fits && !result.isLarge:
		return int64(result.bits), nil
	}
	return nil, sqlerror.New(1690, "BIGINT value is out of range in '%s'", a)
}

func computeInteger(operator byte, left, right integer) (result integer, fits bool) {
	if left.fitsInt32() && right.fitsInt32() {
		switch operator {
		case '+':
			return integer{bits: left.bits + right.bits}, true
		case '-':
			return integer{bits: left.bits - right.bits}, true
		}
		return integer{bits: left.bits * right.bits}, true
	}
	exact := left.toBig()
	switch operator {
	case '+':
		exact.Add(exact, right.toBig())
	case '-':
		exact.Sub(exact, right.toBig())
	default:
		exact.Mul(exact, right.toBig())
	}
	if exact.IsInt64() {
		return newSigned(exact.Int64()), true
	}
	return newUnsigned(exact.Uint64()), exact.IsUint64()
}

func (i integer) fitsInt32() bool {
	return !i.isLarge && int64(i.bits) >= math.MinInt32 && int64(i.bits) <= math.MaxInt32
}

func (i integer) toBig() *big.Int {
	if i.isLarge {
		return new(big.Int).SetUint64(i.bits)
	}
	return big.NewInt(int64(i.bits))
}
