package builtin

import (
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// bindRowComparison compares the elements of two rows until a pair decides the result.
func bindRowComparison(b *binder) *Function {
	b.name, b.arguments = strings.TrimPrefix(b.name, "row "), slices.Clone(b.arguments)
	width := len(b.arguments) / 2
	for _, start := range []int{0, width} { // MySQL evaluates the constants at the start of each row.
		for i := start; i < start+width && b.arguments[i].isResolvable(); i++ {
			b.checkConstants(asIs(i))
		}
	}
	comparators := make([]*Comparator, width)
	for i := range comparators {
		if !ComparesAlikeInRow(b.types[i]) || !ComparesAlikeInRow(b.types[width+i]) {
			b.arguments[i].IsConstant, b.arguments[width+i].IsConstant = false, false
		}
		if b.name == "=" {
			b.convertRowMember(i, width+i)
		} else if isNumberBesideDateTime(b.arguments[i], b.arguments[width+i]) || isNumberBesideDateTime(b.arguments[width+i], b.arguments[i]) {
			return b.reject("an ordered comparison of rows with a DATETIME column and a number; write the date as a string")
		}
		comparators[i] = b.newOperatorComparator(i, width+i)
		if b.name == "=" {
			comparators[i].general = comparators[i].general.WithoutTolerance()
		}
		comparators[i].general.DateText = max(getListedDateTextRule(b.arguments[i]), getListedDateTextRule(b.arguments[width+i]))
	}
	function := newLazy(sqlvalue.TypeBoolean, func(c *Call) datum {
		result := sqlvalue.NewBoolean(strings.HasSuffix(b.name, "="))
		for i, comparator := range comparators {
			switch order, isKnown := comparator.compareArguments(c, i, width+i); {
			case order != 0:
				return sqlvalue.NewBoolean(b.name[0] == '<' && order < 0 || b.name[0] == '>' && order > 0)
			case !isKnown && b.name != "=":
				return nil
			case !isKnown:
				result = nil
			}
		}
		return result
	})
	function.rejectsInvalidDates = b.name != "="
	return function
}

// convertRowMember is for an element of a row in the list of IN, which MySQL converts to the type of the element on the left.
func (b *binder) convertRowMember(leftIndex, index int) {
	switch left, member := b.types[leftIndex], b.types[index]; {
	case left.Class() == sqlvalue.ClassString && member.IsNumber():
		b.arguments[index].Type = sqlvalue.GetTextRule(member).NewString(member.Length)
		b.types[index] = b.arguments[index].Type
	case left.Class() != sqlvalue.ClassInteger || member.Class() == sqlvalue.ClassInteger || member.Kind == sqlvalue.KindNull:
	case !b.arguments[index].IsConstant || b.arguments[index].ReadsTables:
		b.Reject("IN of rows with an integer on the left and a computed value of another type in the list")
	default:
		b.constantChecks = append(b.constantChecks, step{index, func(c *Call, index int) {
			if _, fraction := math.Modf(c.getDouble(index)); fraction != 0 {
				c.Reject("IN of rows with an integer on the left and a fraction in the list")
			}
		}})
	}
}

// ComparesAlikeInRow reports whether an element of a row compares as it does alone. Within rows, MySQL does not convert a
// constant to the type of a TIME or YEAR column.
func ComparesAlikeInRow(t *sqlvalue.Type) bool {
	return t.Kind != catalog.KindTime && t.Kind != catalog.KindYear
}

// isNumberBesideDateTime reports whether MySQL compares the digits of a DATETIME column in a row with number, which it otherwise reads as a date.
func isNumberBesideDateTime(column, number Argument) bool {
	return column.Type.IsColumn && (column.Type.Kind == catalog.KindDateTime || column.Type.Kind == catalog.KindTimestamp) &&
		number.IsConstant && !number.IsParameter && number.Type.IsNumber()
}
