package expression

import (
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Inlined is an expression that the planner has put in place of a column. Like the column, it is never a constant, so it compares
// and converts as the column did.
type Inlined struct {
	operandList
	isStored bool
}

// NewInlined returns e for use in place of a column that holds its value.
func NewInlined(e Expression) Expression {
	if _, isColumn := e.(*Column); isColumn {
		return e
	}
	return NewOpaque(e)
}

// GetInlined returns the expression that e inlines without a change of its value, or else e.
func GetInlined(e Expression) Expression {
	if inlined, isInlined := e.(*Inlined); isInlined && !inlined.isStored {
		return GetInlined(inlined.operandList[0])
	}
	return e
}

// NewOpaque returns an expression with the value of e that is neither a column nor a constant.
func NewOpaque(e Expression) Expression { return &Inlined{operandList: operandList{e}} }

// NewStored returns e with ConvertStored applied to its value.
func NewStored(e Expression) Expression {
	if _, isSubquery := e.(*Subquery); isSubquery || !HasHiddenDigits(e.Type()) && !e.Type().IsTimestampColumn() || IsConstant(e) {
		return e
	}
	return &Inlined{operandList{e}, true}
}

// Type implements Expression.
func (i *Inlined) Type() *sqlvalue.Type { return i.operandList[0].Type() }

func (i *Inlined) String() string { return i.operandList[0].String() }

func (i *Inlined) withOperands(operands []Expression) Expression {
	return &Inlined{operands, i.isStored}
}

// Eval implements Expression.
func (i *Inlined) Eval(ctx *Context) (sqlvalue.Datum, error) {
	datum, err := i.operandList[0].Eval(ctx)
	if i.isStored && err == nil {
		datum = ctx.ConvertStored(sqlvalue.Value{Type: i.Type(), Datum: datum})
	}
	return datum, err
}

// HasHiddenDigits reports whether a value of type t may have more fractional digits than t shows, as a quotient has.
func HasHiddenDigits(t *sqlvalue.Type) bool {
	return t.HasHiddenDigits || t.Kind == catalog.KindDecimal && !t.IsColumn && t.Scale > 0
}

// ConvertsText reports whether column is text that a comparison with value may convert to another type or collation, which its index cannot do.
func ConvertsText(column, value *sqlvalue.Type) bool {
	return column.Class() == sqlvalue.ClassString &&
		(value.Class() != sqlvalue.ClassString || value.Collation != column.Collation && value.Coercibility <= column.Coercibility)
}

// DiscardsInstants reports whether a temporary table of MySQL may change a TIMESTAMP.
func (s *State) DiscardsInstants() bool { return s.TimeZone != time.UTC && !s.CopiesInstants() }

// ConvertStored returns v as MySQL reads it from a temporary table: without hidden digits, and with only the local time of a TIMESTAMP.
func (s *State) ConvertStored(v sqlvalue.Value) sqlvalue.Datum {
	switch number, isDecimal := v.Datum.(sqlvalue.Decimal); {
	case v.IsNull(), isDecimal && int(-number.Exponent()) == v.Type.Scale:
	case v.Type.Kind == catalog.KindDecimal:
		return s.ToDecimal(v).Round(int32(v.Type.Scale))
	case s.DiscardsInstants():
		return sqlvalue.DiscardInstant(v.Datum)
	}
	return v.Datum
}

// IsKnownBeforeExecution reports whether e depends only on literals, parameters, user variables and settings.
func IsKnownBeforeExecution(e Expression) bool {
	return !IsVolatile(e) && !Contains(e, func(e Expression) bool {
		switch e.(type) {
		case *Column, *Subquery, *Function:
			return true
		}
		return false
	})
}

// TryEvaluate appends the values of expressions, which satisfy IsKnownBeforeExecution, to dst. It reports false instead of a
// warning or error.
func TryEvaluate(ctx *Context, dst Row, expressions ...Expression) (_ Row, isClean bool) {
	defer func(report func(sqlvalue.Warning)) { ctx.ReportWarning = report }(ctx.ReportWarning)
	isClean, ctx.ReportWarning = true, func(sqlvalue.Warning) { isClean = false }
	dst, err := AppendValues(ctx, dst, expressions)
	if isClean = isClean && err == nil; !isClean {
		ctx.ClearCache() // The execution must derive the value again, and warn.
	}
	return dst, isClean
}

// AppendValues appends the values of expressions to dst.
func AppendValues(ctx *Context, dst Row, expressions []Expression) (Row, error) {
	dst = slices.Grow(dst, len(expressions))
	for _, e := range expressions {
		datum, err := e.Eval(ctx)
		if err != nil {
			return dst, err
		}
		dst = append(dst, datum)
	}
	return dst, nil
}
