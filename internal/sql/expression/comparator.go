package expression

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Comparator compares the values of two expressions as MySQL's comparison operators do.
type Comparator struct {
	exact       *builtin.Comparator
	left, right *sqlvalue.Type
}

// NewComparator returns the comparator of left and right, or error 1267 if their collations conflict.
func NewComparator(ctx *Context, operation string, left, right Expression) (Comparator, error) {
	arguments, err := DescribeArguments(left, right)
	if err != nil {
		return Comparator{}, err
	}
	exact, err := builtin.NewComparator(&ctx.Settings, operation, arguments[0], arguments[1])
	return Comparator{exact, arguments[0].Type, arguments[1].Type}, err
}

// NewMemberComparators returns the comparator of value and each of members in value IN (members).
func NewMemberComparators(ctx *Context, value Expression, members []Expression) ([]Comparator, error) {
	arguments, err := DescribeArguments(append([]Expression{value}, members...)...)
	if err != nil {
		return nil, err
	}
	exact, err := builtin.NewMemberComparators(&ctx.Settings, arguments)
	comparators := make([]Comparator, len(exact))
	for i := range exact {
		comparators[i] = Comparator{exact[i], arguments[0].Type, arguments[i+1].Type}
	}
	return comparators, err
}

// ComparesPairwise reports whether BETWEEN or IN compares its first operand with each other one as a single comparison would.
func ComparesPairwise(ctx *Context, operands ...Expression) bool {
	operandTypes := make([]*sqlvalue.Type, len(operands))
	for i, operand := range operands {
		operandTypes[i] = operand.Type()
	}
	settings := &ctx.Settings
	joint, err := settings.NewComparison("", operandTypes...)
	isExact := func(t *sqlvalue.Type) bool {
		return t.Class() == sqlvalue.ClassInteger || t.Class() == sqlvalue.ClassDecimal
	}
	return err == nil && !slices.ContainsFunc(operandTypes[1:], func(t *sqlvalue.Type) bool {
		pair, err := settings.NewComparison("", operandTypes[0], t)
		isSame := pair.Type.Class() == joint.Type.Class() && pair.Type.Collation == joint.Type.Collation || isExact(pair.Type) && isExact(joint.Type)
		return err != nil || !isSame && t.Kind != sqlvalue.KindNull
	})
}

// DependsOnCollation reports whether e or one of its subexpressions, apart from subqueries, compares text in collation.
func DependsOnCollation(e Expression, collation catalog.Collation) bool {
	return Contains(e, func(part Expression) bool {
		switch part := part.(type) {
		case *Call:
			return part.Function.DependsOnCollation(collation)
		case *rowComparison:
			return slices.ContainsFunc(part.rows, func(c Comparator) bool {
				compared := c.exact.GetGeneralComparison().Type
				return compared.Class() == sqlvalue.ClassString && compared.Collation == collation
			})
		default:
			return false
		}
	})
}

// Compare orders two values that are not NULL.
func (c *Comparator) Compare(ctx *Context, left, right sqlvalue.Datum) (int, error) {
	order := c.exact.Compare(&ctx.Environment.Context, sqlvalue.Value{Type: c.left, Datum: left}, sqlvalue.Value{Type: c.right, Datum: right})
	return order, ctx.TakeError()
}

// AppendKey appends a hash key of a left or right operand. Equal operands have equal keys; the converse may not hold.
func (c *Comparator) AppendKey(ctx *Context, dst []byte, datum sqlvalue.Datum, isLeft bool) ([]byte, error) {
	if !c.exact.HasKeys() {
		return dst, nil
	}
	state, comparison, v := ctx.State, c.exact.GetGeneralComparison(), sqlvalue.Value{Type: c.right, Datum: datum}
	if isLeft {
		v.Type = c.left
	}
	dst = state.AppendKey(dst, sqlvalue.Value{Type: comparison.Type, Datum: comparison.Convert(&state.Context, v)})
	return dst, state.TakeError()
}

// Bound is the cell of an index column that is nearest to a value: no storable value lies strictly between the two.
type Bound struct {
	Cell rowcodec.Value
	// Order is negative, zero or positive as the cell is less than, equal to or greater than the value.
	Order int
	// isMalformed marks text with bytes that the column cannot store. Its key ends before those, and so may be that of a stored prefix.
	isMalformed bool
}

// IsEqual reports whether a lookup of the value finds the rows that have Cell.
func (b Bound) IsEqual() bool { return b.Order == 0 && !b.isMalformed }

// CanUseIndex reports whether an index on the comparator's left operand, a column of the given type, may find the rows that
// compare with the right operand. For an ENUM and text that holds only for equality, because its index is in the order of its numbers.
func (c *Comparator) CanUseIndex(column *catalog.Type, isEquality bool) bool {
	return c.right.Kind == sqlvalue.KindNull || c.exact.TriesColumnType() || isInIndexOrder(column, c.exact.GetGeneralComparison(), isEquality)
}

func isInIndexOrder(column *catalog.Type, comparison *sqlvalue.Comparison, isEquality bool) bool {
	const maxExactDoubleDigits = 15
	switch kind, class := column.Kind, comparison.Type.Class(); {
	case kind.IsNumeric():
		return comparison.Type.IsNumber() && comparison.IsExact() &&
			(kind != catalog.KindDecimal || class != sqlvalue.ClassDouble || column.Precision <= maxExactDoubleDigits)
	case kind == catalog.KindBit, kind == catalog.KindYear:
		return class == sqlvalue.ClassInteger
	case kind == catalog.KindEnum && comparison.Type.IsNumber():
		return true
	case kind == catalog.KindTime:
		return class == sqlvalue.ClassTime
	case kind.IsTemporal():
		return class == sqlvalue.ClassDateTime
	default:
		return (kind.IsString() || kind == catalog.KindEnum && isEquality) && class == sqlvalue.ClassString && comparison.Type.Collation == column.Collation
	}
}

// FindBound appends to dst the bound for a value of the right operand that is not NULL. It requires CanUseIndex.
// It returns false if the value restricts nothing that an index can express, or if the filter has to report on it.
func (c *Comparator) FindBound(ctx *Context, dst []byte, column *catalog.Type, datum sqlvalue.Datum) (bound Bound, ok bool) {
	// The common case: an integer that the column can hold.
	if number, isInteger := datum.(int64); isInteger && column.Kind.IsInteger() {
		if minimum, maximum := rowcodec.GetIntegerRange(column); number >= minimum && (number < 0 || uint64(number) <= maximum) {
			return Bound{Cell: rowcodec.AppendInt(dst, column, number)}, true
		}
	}
	var operand builtin.Operand
	value, hasFailed := sqlvalue.Value{Type: c.right, Datum: datum}, false
	isUsable := ctx.Try(func(dryRun *sqlvalue.Context) {
		operand, hasFailed = c.exact.Prepare(dryRun, value), dryRun.HasFailed()
	})
	// Text that is no number selects the key of its numeric prefix. It warns here, because the filter may get no row.
	if !isUsable && !hasFailed && !ctx.IsStrict && (column.Kind.IsInteger() || column.Kind == catalog.KindDecimal) && c.right.Class() == sqlvalue.ClassString {
		operand, isUsable = c.exact.Prepare(&ctx.Environment.Context, value), true
	}
	if !isUsable || !isInIndexOrder(column, operand.Comparison, true) {
		return bound, false
	}
	if column.Kind.IsString() {
		text := operand.Datum.(string)
		isMalformed := column.Kind.IsText() && sqlvalue.GetValidLength(text, column.Collation) < len(text)
		return Bound{Cell: sqlvalue.ViewBytes(text), isMalformed: isMalformed}, !ctx.Mode.PadCharToFullLength
	}
	ctx.Try(func(dryRun *sqlvalue.Context) {
		dryRun.TimeZone = dryRun.GetZone(value)
		bound, ok = findNearestCell(dryRun, dst, column, operand)
	})
	return bound, ok
}

func findNearestCell(dryRun *sqlvalue.Context, dst []byte, column *catalog.Type, operand builtin.Operand) (bound Bound, ok bool) {
	const maxExactDouble = 1 << 53
	v := sqlvalue.Value{Type: operand.Comparison.Type, Datum: operand.Datum}
	target := &catalog.Column{Type: *column}
	switch kind := column.Kind; {
	case kind == catalog.KindEnum && v.Type.IsNumber():
		// Store would refuse zero, which is the number of the error value.
		bound.Cell = rowcodec.AppendUint(dst, column, uint64(min(max(dryRun.ToDouble(v), 0), float64(len(column.Labels)))))
		bound.Order, _ = operand.Compare(dryRun, sqlvalue.Value{Type: sqlvalue.NewColumnType(column), Datum: dryRun.Load(column, bound.Cell)})
		return bound, true
	case kind == catalog.KindFloat || kind == catalog.KindDouble:
		target.Type.Precision = 0
	case kind.IsInteger() && v.Type.Class() == sqlvalue.ClassDouble && math.Abs(dryRun.ToDouble(v)) >= maxExactDouble,
		kind == catalog.KindBit && dryRun.ToInteger(v).IsNegative(),
		kind == catalog.KindYear && (dryRun.ToInteger(v).Saturate() <= 1900 || dryRun.ToInteger(v).Saturate() > 2155),
		kind == catalog.KindEnum && sqlvalue.CompareStrings(v.Datum.(string), "", column.Collation) == 0: // the text of the error value
		return bound, false
	}
	// A number is clamped to the column's range, but an invalid date or TIMESTAMP would become the zero date.
	dryRun.Mode, dryRun.IsStrict = sqlvalue.Mode{AllowInvalidDates: true, TimeTruncateFractional: true}, column.Kind.IsTemporal()
	if bound.Cell = dryRun.Store(dst, target, v); dryRun.Err() != nil {
		return bound, false
	}
	bound.Order, _ = operand.Compare(dryRun, sqlvalue.Value{Type: sqlvalue.NewColumnType(column), Datum: dryRun.Load(column, bound.Cell)})
	return bound, true
}

// ComparesTextAsBytes reports whether the left operand, a column of the given type, is text that is compared with a binary string.
func (c *Comparator) ComparesTextAsBytes(column *catalog.Type) bool {
	return column.Kind.IsText() && c.right.IsBinaryString() && c.exact.GetGeneralComparison().Type.IsBinaryString()
}
