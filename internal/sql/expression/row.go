package expression

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Tuple is a row constructor with at least two elements.
type Tuple struct{ operandList }

// NewTuple returns the row of elements.
func NewTuple(elements ...Expression) *Tuple { return &Tuple{elements} }

// Type implements Expression.
func (*Tuple) Type() *sqlvalue.Type { return sqlvalue.TypeNull }

func (t *Tuple) String() string { return "(" + FormatList(t.operandList) + ")" }

func (*Tuple) withOperands(operands []Expression) Expression { return &Tuple{operands} }

// Eval implements Expression.
func (t *Tuple) Eval(ctx *Context) (sqlvalue.Datum, error) {
	return AppendValues(ctx, nil, t.operandList)
}

func isTuple(e Expression) bool {
	_, matches := e.(*Tuple)
	return matches
}

// IsRow reports whether e has several columns.
func IsRow(e Expression) bool {
	subquery, isSubquery := e.(*Subquery)
	return isTuple(e) || isSubquery && len(subquery.Columns) > 1
}

// ListElements returns one expression for each value of a scalar or row, nested rows flattened. For a subquery with several columns
// it returns those.
func ListElements(e Expression) (elements []Expression) {
	if !IsRow(e) {
		return []Expression{e}
	}
	if subquery, isSubquery := e.(*Subquery); isSubquery {
		return ToExpressions(subquery.Columns)
	}
	for _, operand := range e.Operands() {
		elements = append(elements, ListElements(operand)...)
	}
	return elements
}

// ComparesAlikeInRow reports whether elements compare in a row as they do alone.
func ComparesAlikeInRow(elements ...Expression) bool {
	return !slices.ContainsFunc(elements, func(e Expression) bool { return !builtin.ComparesAlikeInRow(e.Type()) })
}

// RowCallPrefix starts the name of a Call that compares rows. Its operands are the elements of the left row and then of the right one.
const RowCallPrefix = "row "

// rowComparison compares two rows that are nested or come from a subquery.
type rowComparison struct {
	operandList
	comparison Comparison
	rows       rowComparator
}

func newRowComparison(ctx *Context, comparison Comparison, left, right Expression) (Expression, error) {
	if isTuple(left) && isTuple(right) && len(left.Operands()) == len(right.Operands()) {
		if elements := slices.Concat(left.Operands(), right.Operands()); !slices.ContainsFunc(elements, IsRow) {
			return NewCall(ctx, RowCallPrefix+string(comparison), elements...)
		}
	}
	rows, err := newRowComparator(ctx, comparison, left, right)
	return &rowComparison{operandList{left, right}, comparison, rows}, err
}

func (*rowComparison) Type() *sqlvalue.Type { return sqlvalue.TypeBoolean }
func (c *rowComparison) String() string     { return c.formatCall(string(c.comparison)) }

func (c *rowComparison) withOperands(operands []Expression) Expression {
	return &rowComparison{operands, c.comparison, c.rows}
}

func (c *rowComparison) Eval(ctx *Context) (sqlvalue.Datum, error) {
	left, err := c.operandList[0].Eval(ctx)
	if err != nil {
		return nil, err
	}
	right, err := c.operandList[1].Eval(ctx)
	if err != nil {
		return nil, err
	}
	return c.rows.evaluate(ctx, c.comparison, left, right)
}

// rowComparator has one comparator for each column of its operands.
type rowComparator []Comparator

func newRowComparator(ctx *Context, comparison Comparison, left, right Expression) (rows rowComparator, err error) {
	leftElements, rightElements := ListElements(left), ListElements(right)
	if len(leftElements) != len(rightElements) {
		return nil, sqlerror.New(sqlerror.OperandColumns, "Operand should contain %d column(s)", len(leftElements))
	}
	rows = make(rowComparator, len(leftElements))
	for i := 0; i < len(rows) && err == nil; i++ {
		a, b := leftElements[i], rightElements[i]
		if len(rows) > 1 && !ComparesAlikeInRow(a, b) { // Only their types count.
			a, b = &Column{ValueType: a.Type()}, &Column{ValueType: b.Type()}
		}
		if rows[i], err = NewComparator(ctx, string(comparison), a, b); err == nil {
			rows[i].exact.GetGeneralComparison().TruncatesTextToDate = false // MySQL adds no cast to a comparison with a subquery.
		}
	}
	return rows, err
}

// flatten returns the values of a row. A subquery without a result gives NULL for the whole row.
func (r rowComparator) flatten(dst []sqlvalue.Datum, value sqlvalue.Datum) []sqlvalue.Datum {
	if value == nil && dst == nil {
		return make([]sqlvalue.Datum, len(r))
	}
	elements, ok := value.([]sqlvalue.Datum)
	if !ok {
		return append(dst, value)
	}
	dst = slices.Grow(dst, len(r))
	for _, element := range elements {
		dst = r.flatten(dst, element)
	}
	return dst
}

// evaluate returns 1, 0 or NULL.
func (r rowComparator) evaluate(ctx *Context, operator Comparison, left, right sqlvalue.Datum) (sqlvalue.Datum, error) {
	if len(r) == 1 && left != nil && right != nil {
		order, err := r[0].Compare(ctx, left, right)
		return sqlvalue.NewBoolean(operator.Accepts(order)), err
	}
	// In MySQL, the missing row of a subquery does not equal a row of NULLs.
	if operator == NullSafeEqual && len(r) > 1 && (left == nil || right == nil) {
		return sqlvalue.NewBoolean(false), nil
	}
	leftValues, rightValues := r.flatten(nil, left), r.flatten(nil, right)
	result := sqlvalue.NewBoolean(operator.Accepts(0))
	for i := range r {
		switch left, right := leftValues[i], rightValues[i]; {
		case left != nil && right != nil:
			if order, err := r[i].Compare(ctx, left, right); order != 0 || err != nil {
				return sqlvalue.NewBoolean(operator.Accepts(order)), err
			}
		case operator == Equal:
			result = nil
		case operator != NullSafeEqual:
			return nil, nil
		case left != nil || right != nil:
			return sqlvalue.NewBoolean(false), nil
		}
	}
	return result, nil
}

// appendKey appends the key of a left or right operand, and reports whether it contains a NULL.
func (r rowComparator) appendKey(ctx *Context, dst []byte, value sqlvalue.Datum, isLeft bool) (key []byte, hasNull bool, err error) {
	values := []sqlvalue.Datum{value}
	if len(r) > 1 {
		values = r.flatten(nil, value)
	}
	for i := 0; i < len(r) && err == nil; i++ {
		hasNull = hasNull || values[i] == nil
		dst, err = r[i].AppendKey(ctx, dst, values[i], isLeft)
	}
	return dst, hasNull, err
}
