package expression

import "cmp"

// Comparison is a comparison operator.
type Comparison string

// The comparison operators.
const (
	Equal          Comparison = "="
	NotEqual       Comparison = "<>"
	NullSafeEqual  Comparison = "<=>"
	Less           Comparison = "<"
	LessOrEqual    Comparison = "<="
	Greater        Comparison = ">"
	GreaterOrEqual Comparison = ">="
)

var (
	swappedComparisons = map[Comparison]Comparison{Less: Greater, LessOrEqual: GreaterOrEqual, Greater: Less, GreaterOrEqual: LessOrEqual}
	negatedComparisons = map[Comparison]Comparison{
		Equal: NotEqual, NotEqual: Equal, Less: GreaterOrEqual, LessOrEqual: Greater, Greater: LessOrEqual, GreaterOrEqual: Less,
	}
)

// Swap returns the operator for exchanged operands.
func (c Comparison) Swap() Comparison { return cmp.Or(swappedComparisons[c], c) }

// Negate returns the operator with the opposite result, or "" for <=>.
func (c Comparison) Negate() Comparison { return negatedComparisons[c] }

// IsEquality reports whether c is = or <=>.
func (c Comparison) IsEquality() bool { return c == Equal || c == NullSafeEqual }

// Accepts reports whether operands with the given order satisfy the operator.
func (c Comparison) Accepts(order int) bool {
	switch c {
	case NotEqual:
		return order != 0
	case Less:
		return order < 0
	case LessOrEqual:
		return order <= 0
	case Greater:
		return order > 0
	case GreaterOrEqual:
		return order >= 0
	default:
		return order == 0
	}
}

// MatchComparison returns the parts of e if it compares two scalars. <> is NOT of =, and so does not match.
func MatchComparison(e Expression) (comparison Comparison, left, right Expression, ok bool) {
	call, isCall := e.(*Call)
	if !isCall {
		return "", nil, nil, false
	}
	if comparison = Comparison(call.Name); !comparison.IsEquality() && comparison.Swap() == comparison {
		return "", nil, nil, false
	}
	return comparison, call.operandList[0], call.operandList[1], true
}

// NewComparison compares two scalars or rows.
func NewComparison(ctx *Context, comparison Comparison, left, right Expression) (_ Expression, err error) {
	if comparison == NotEqual {
		equality, err := NewComparison(ctx, Equal, left, right)
		if err != nil {
			return nil, err
		}
		return NewCall(ctx, "not", equality)
	}
	if !IsRow(left) {
		return NewCall(ctx, string(comparison), left, right)
	}
	if !comparison.IsEquality() || len(left.Operands()) != len(right.Operands()) || !isTuple(left) || !isTuple(right) {
		return newRowComparison(ctx, comparison, left, right)
	}
	// MySQL's parser splits an equality of rows into equalities of their elements.
	equalities := make([]Expression, len(left.Operands()))
	for i := range equalities {
		if equalities[i], err = NewComparison(ctx, comparison, left.Operands()[i], right.Operands()[i]); err != nil {
			return nil, err
		}
	}
	return NewCall(ctx, "and", equalities...)
}

// NewInList returns value IN (members), for scalars or rows.
func NewInList(ctx *Context, value Expression, members []Expression) (_ Expression, err error) {
	if len(members) == 1 {
		return NewComparison(ctx, Equal, value, members[0])
	}
	if !IsRow(value) {
		return NewCall(ctx, "in", append([]Expression{value}, members...)...)
	}
	equalities := make([]Expression, len(members))
	for i, member := range members {
		left, right, err := convertListedJSON(ctx, value, member)
		if err != nil {
			return nil, err
		}
		if equalities[i], err = newRowComparison(ctx, Equal, left, right); err != nil {
			return nil, err
		}
	}
	return NewCall(ctx, "or", equalities...)
}
