package expression

import (
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var errInvalidFrameOffset = sqlerror.New(sqlerror.IllegalFrame, "Window '<unnamed window>': frame start or end is negative, NULL or of non-integral type")

// FrameBound is one end of a frame that is not UNBOUNDED.
type FrameBound struct {
	// Sign is -1 for PRECEDING, 1 for FOLLOWING, and 0 for CURRENT ROW.
	Sign int
	// Distance is a literal, or nil for CURRENT ROW. Unit is the lowercase unit of an INTERVAL as a string, or nil.
	Distance, Unit Expression

	// NewFrame sets RowCount in a ROWS frame.
	RowCount int
	// In a RANGE frame it sets Limit, which computes the boundary from the current row, and Comparator for the order key and Limit.
	Limit      Expression
	Comparator Comparator
}

// Frame is the frame of a window. A nil bound is UNBOUNDED.
type Frame struct {
	IsRange    bool
	Start, End *FrameBound
}

// DefaultFrame is the frame of a window without a frame clause.
var DefaultFrame = Frame{IsRange: true, End: &FrameBound{}}

// NewFrame checks and completes the bounds of a window with the given order.
func NewFrame(ctx *Context, order []SortKey, isRange bool, start, end *FrameBound) (_ Frame, err error) {
	for _, bound := range []*FrameBound{start, end} {
		switch {
		case bound == nil || bound.Sign == 0 || err != nil:
		case isRange:
			err = bound.bindLimit(ctx, order)
		default:
			err = bound.bindRowCount(ctx)
		}
	}
	return Frame{isRange, start, end}, err
}

func (b *FrameBound) bindRowCount(ctx *Context) error {
	if b.Unit != nil {
		return sqlerror.New(sqlerror.WindowRowsIntervalUse, "INTERVAL can only be used with RANGE frames.")
	}
	value, err := b.Distance.Eval(ctx)
	count, isValid := ToUnsigned(value)
	if b.RowCount = int(min(count, 1<<60)); err == nil && !isValid {
		return errInvalidFrameOffset
	}
	return err
}

func (b *FrameBound) bindLimit(ctx *Context, order []SortKey) error {
	key := &Column{Name: "key", ValueType: sqlvalue.TypeNull}
	if len(order) == 1 {
		key.ValueType = order[0].Value.Type()
	}
	switch isTemporal := key.ValueType.Kind.IsTemporal(); {
	case !isTemporal && !key.ValueType.IsNumber():
		return sqlerror.New(sqlerror.WindowRangeFrameOrderType, "Window '<unnamed window>' with RANGE N PRECEDING/FOLLOWING frame requires exactly one ORDER BY expression, of numeric or temporal type")
	case isTemporal && b.Unit == nil:
		return sqlerror.New(sqlerror.WindowRangeFrameTemporalType, "Window '<unnamed window>' with RANGE frame has ORDER BY expression of datetime type. Only INTERVAL bound value allowed.")
	case !isTemporal && b.Unit != nil:
		return sqlerror.New(sqlerror.WindowRangeFrameNumericType, "Window '<unnamed window>' with RANGE frame has ORDER BY expression of numeric type, INTERVAL bound value not allowed.")
	}
	amount, err := b.Distance.Eval(ctx)
	if err != nil {
		return err
	}
	if text, _ := ToText(ctx, amount, b.Distance.Type()); amount == nil || strings.HasPrefix(strings.TrimSpace(text), "-") {
		return errInvalidFrameOffset
	}
	operator, operands := "+", []Expression{key, b.Distance}
	if b.Sign < 0 != order[0].IsDescending {
		operator = "-"
	}
	if b.Unit != nil {
		operator, operands = operator+" interval", append(operands, b.Unit)
	} else if key.ValueType.Class() == sqlvalue.ClassInteger { // A DECIMAL does not overflow near the ends of the key's range.
		operands[0], err = NewCall(ctx, "+", key, NewConstant(sqlvalue.NewDecimal(1, 0), decimal.NewFromInt(0), "0."))
	}
	if err == nil {
		b.Limit, err = NewCall(ctx, operator, operands...)
	}
	if err == nil {
		b.Comparator, err = NewComparator(ctx, string(Less), key, b.Limit)
	}
	return err
}

// ComputeLimit returns the boundary of a RANGE frame for a row whose order key is key. Limit reads that from register 0.
func (b *FrameBound) ComputeLimit(ctx *Context, key sqlvalue.Datum) (sqlvalue.Datum, error) {
	defer func(saved sqlvalue.Datum) { ctx.Registers[0] = saved }(ctx.Registers[0])
	ctx.Registers[0] = key
	return b.Limit.Eval(ctx)
}
