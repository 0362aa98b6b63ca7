package indexkey

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Matcher recognizes the index expressions of Table in a query.
type Matcher struct {
	Table *catalog.Table
	// Settings are those of the session.
	Settings *sqlvalue.Settings
	// FindColumnIndex returns the position in Table of a column of the query, or -1.
	FindColumnIndex func(expression.ColumnID) int
}

// Matches reports whether, for each row whose key is known, e has the value that an index holds in part.
func (m *Matcher) Matches(part *catalog.IndexPart, e plan.Expression) bool {
	call, isCall := e.(*expression.Call)
	switch {
	case !isCall:
		return false
	case part.Key != nil && e.Type().Kind.IsText() && e.Type().Collation != part.Key.Type.Collation:
		return false
	case part.Key != nil:
		key := getCompiledKey(m.Table, part)
		return key != nil && m.isEquivalent(key, key.Value, e) && m.hasSameResults(key) && (!key.mayRoundKey || !isInUniqueIndex(m.Table, part)) &&
			(part.Key.Type.Kind != catalog.KindDecimal || part.Key.Type.Scale == key.resultType.Scale)
	case call.Name != string(part.Function):
		return false
	}
	return m.isColumnAt(call.Operands()[0], part.Column)
}

// FindPrefixLength returns N if part has the first N characters of e, as CAST(e AS CHAR(N)) in the binary collation of e does, or else 0.
// That is MySQL's way to index the result of ->>.
func (m *Matcher) FindPrefixLength(part *catalog.IndexPart, e plan.Expression) int {
	t := e.Type()
	if part.Key == nil || !t.Kind.IsText() || t.Collation != part.Key.Type.Collation || !t.Collation.Implementation().IsBinary() {
		return 0
	}
	key := getCompiledKey(m.Table, part)
	if _, isCall := e.(*expression.Call); !isCall || key == nil || !m.hasSameResults(key) || key.resultType.Collation.CharsetName() != t.Collation.CharsetName() {
		return 0
	}
	cast, _ := key.Value.(*expression.Call)
	if cast != nil && cast.Name == "collate" {
		cast, _ = cast.Operands()[0].(*expression.Call)
	}
	if cast == nil || cast.Name != "cast as char" || cast.Operands()[1].Type().Kind == sqlvalue.KindNull || !m.isEquivalent(key, cast.Operands()[0], e) {
		return 0
	}
	return cast.Type().Length
}

func (m *Matcher) isColumnAt(e plan.Expression, index int) bool {
	column, isColumn := e.(*plan.Column)
	return isColumn && m.FindColumnIndex(column.ID) == index
}

// hasSameResults reports whether the session computes the stored values of key. A key lacks the hidden digits of a quotient.
func (m *Matcher) hasSameResults(key *compiledKey) bool {
	isQuotient := func(e plan.Expression) bool {
		call, isCall := e.(*expression.Call)
		return isCall && (call.Name == "/" || call.Type().Scale == sqlvalue.MaxScale)
	}
	if key.dependsOnTableCollation || !m.Settings.LimitsFloatText() && expression.Contains(key.Value, mayReadFloatText) {
		return false
	}
	mode, hasQuotient := m.Settings.Mode, expression.Contains(key.Value, isQuotient)
	return !mode.NoUnsignedSubtraction && !mode.TimeTruncateFractional && !mode.NoBackslashEscapes &&
		(!key.dependsOnTimeZone || sqlvalue.IsUTC(m.Settings.TimeZone)) && (!key.extractsWeek || m.Settings.DefaultWeekFormat == defaultSettings.DefaultWeekFormat) &&
		(!hasQuotient || key.Value.Type().Kind != catalog.KindDecimal && m.Settings.DivisionScaleIncrement == defaultSettings.DivisionScaleIncrement)
}

// mayReadFloatText reports whether e computes a value of another class from a FLOAT or DOUBLE without a scale.
func mayReadFloatText(e plan.Expression) bool {
	return e.Type().Class() != sqlvalue.ClassDouble && slices.ContainsFunc(e.Operands(), func(operand plan.Expression) bool {
		return operand.Type().Class() == sqlvalue.ClassDouble && operand.Type().Scale == sqlvalue.VariableScale
	})
}

// isEquivalent compares a subexpression of key with one of the query, which may spell it otherwise than MySQL prints it.
func (m *Matcher) isEquivalent(key *compiledKey, stored, written plan.Expression) bool {
	if column, isColumn := stored.(*plan.Column); isColumn {
		return m.isColumnAt(written, key.findIndex(column.ID))
	}
	if arguments, err := expression.DescribeArguments(stored, written); err != nil {
		return false
	} else if a, b := arguments[0].Known, arguments[1].Known; a != nil && b != nil {
		return !arguments[1].ReadsClock && isSameConstant(*a, *b)
	}
	a, isStoredCall := stored.(*expression.Call)
	b, isWrittenCall := written.(*expression.Call)
	if !isStoredCall || !isWrittenCall || !isSameType(a.Type(), b.Type()) ||
		a.Name == "json_value" && a.Type().Length != b.Type().Length {
		return false
	}
	storedName, storedOperands := normalizeCall(a)
	writtenName, writtenOperands := normalizeCall(b)
	return storedName == writtenName && slices.EqualFunc(storedOperands, writtenOperands, func(stored, written plan.Expression) bool {
		return m.isEquivalent(key, stored, written)
	})
}

func isSameType(a, b *sqlvalue.Type) bool {
	return a.Kind == b.Kind && a.Unsigned == b.Unsigned && a.Scale == b.Scale && a.Collation == b.Collation
}

// isSameConstant ignores the collation of an ASCII literal. Where that matters, it is also the collation of a result.
func isSameConstant(a, b sqlvalue.Value) bool {
	var context sqlvalue.Context
	if a.IsNull() || b.IsNull() {
		return a.IsNull() == b.IsNull()
	}
	text := string(context.AppendText(nil, a))
	isLiteral := func(t *sqlvalue.Type) bool { return t.Kind.IsText() && t.Coercibility == sqlvalue.CoercibilityLiteral }
	return text == string(context.AppendText(nil, b)) && a.Type.Coercibility == b.Type.Coercibility && a.Type.IsBitLiteral == b.Type.IsBitLiteral &&
		a.Type.IsBoolean == b.Type.IsBoolean && (isSameType(a.Type, b.Type) || isLiteral(a.Type) && isLiteral(b.Type) && sqlvalue.IsASCII(text))
}

// normalizeCall returns the name and the operands of call in one form for all of its spellings.
func normalizeCall(call *expression.Call) (name string, operands []plan.Expression) {
	isCallOf := func(index int, name string) bool {
		inner, isCall := call.Operands()[index].(*expression.Call)
		return isCall && inner.Name == name
	}
	switch name, operands = call.Name, listSignificantOperands(call); {
	case name == "date", name == "time":
		return "cast as " + name, operands
	case name == "collate" && isCallOf(0, "cast as char"): // The cast has the session's collation, which this replaces.
		return "collated cast", listSignificantOperands(operands[0].(*expression.Call))
	case name == "unchecked str_to_date": // It differs only for a day that no key can hold, in MySQL too.
		return "str_to_date", operands
	case name == "instr":
		return "locate", []plan.Expression{operands[1], operands[0]}
	case name == "-" && isCallOf(0, "to_days") && isCallOf(1, "to_days"):
		return "datediff", slices.Concat(operands[0].Operands(), operands[1].Operands())
	}
	return name, operands
}

// listSignificantOperands omits the operands that only decide the type of the result, or repeat a default.
func listSignificantOperands(call *expression.Call) []plan.Expression {
	operands := call.Operands()
	hasText := func(text string) func(plan.Expression) bool {
		return func(e plan.Expression) bool {
			constant, isConstant := e.(*expression.Constant)
			return isConstant && fmt.Sprint(constant.Value.Datum) == text
		}
	}
	switch {
	case call.Name == "cast as char", call.Name == "json_value" && !slices.ContainsFunc(operands[2:], hasText("default")) && !slices.ContainsFunc(operands[2:], hasText("error")):
		return operands[:2]
	case call.Name == "cast as time", call.Name == "round" && slices.ContainsFunc(operands[1:], hasText("0")):
		return operands[:1]
	}
	return operands
}

// ComputesColumn reports whether e has the value of the generated column at columnIndex. As in MySQL, that ignores the rows for which a
// write outside strict mode has cut the value to the column's length or range.
func (m *Matcher) ComputesColumn(columnIndex int, e plan.Expression) bool {
	column, t := &m.Table.Columns[columnIndex], e.Type()
	switch kind := column.Type.Kind; {
	case kind.IsInteger() && t.Kind.IsInteger(), kind == catalog.KindDate && t.Kind == kind:
	case kind == catalog.KindDateTime && t.Kind == kind && column.Type.Scale >= t.Scale:
	case (kind == catalog.KindVarChar || kind == catalog.KindText || kind == catalog.KindChar) && t.Kind.IsText() && t.Collation == column.Type.Collation &&
		// A NO PAD collation compares trailing spaces. CHAR drops them, and even a strict write drops those that exceed the column's length.
		(!strings.Contains(t.Collation.Name(), "_0900_") || kind == catalog.KindVarChar && t.Length <= column.Type.Length):
	case kind == catalog.KindVarBinary && t.IsBinaryString():
	default:
		return false
	}
	key := compileKey(m.Table, column.Generated.Expression)
	return key != nil && !key.dependsOnTimeZone && !key.extractsWeek && !key.hasQuotient && !expression.Contains(key.Value, isUnstable) &&
		m.isEquivalent(key, key.Value, e) && m.hasSameResults(key)
}
