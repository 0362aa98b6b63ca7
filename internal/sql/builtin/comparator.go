package builtin

import (
	"slices"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Comparator compares two operands as the comparison operators do.
//
// Mostly the operands' types decide how. But MySQL first tries to store a constant in the type of a
// BIGINT, YEAR or temporal column that it is compared with, and compares in that type if the constant fits.
type Comparator struct {
	general sqlvalue.Comparison
	// column is nil, or the type in which the operand at constantIndex is tried.
	column        *catalog.Column
	inColumnType  sqlvalue.Comparison
	constantIndex int
	// isInIntegerList marks a member of an IN list of only constant integers, which MySQL compares with their signs.
	isInIntegerList bool
	// isInTimeList marks one of several constants beside a TIME column. If one is no time, MySQL misreads the others.
	isInTimeList bool
	// hasDateVariable says that the constant is a text variable beside a date column. MySQL ignores its invalid suffix.
	hasDateVariable bool
	// acceptsInvalidDate says that a constant that is no date causes only a warning.
	acceptsInvalidDate bool
	// castsDate says that MySQL casts a DATE operand to DATETIME, which reads its value without checking sql_mode.
	castsDate bool
}

// Operand is a value in the form in which it is compared.
type Operand struct {
	Comparison *sqlvalue.Comparison
	Datum      sqlvalue.Datum
}

// NewComparator returns the comparator of the named operation.
func NewComparator(settings *sqlvalue.Settings, operation string, left, right Argument) (*Comparator, error) {
	general, err := settings.NewComparison(operation, left.Type, right.Type)
	m := &Comparator{general: general, constantIndex: 1}
	m.castsDate = slices.Contains(comparisonOperators, operation) && !left.IsConstant && !right.IsConstant && left.Type.Kind.IsTemporal() &&
		right.Type.Kind.IsTemporal() && (left.Type.Kind == catalog.KindDate) != (right.Type.Kind == catalog.KindDate)
	if !settings.DerivesParameterTypes() {
		left.IsConstant = left.IsConstant || left.isTemporalUserVariable(right.Type)
		right.IsConstant = right.IsConstant || right.isTemporalUserVariable(left.Type)
	}
	if left.IsConstant && !right.IsConstant {
		left, right, m.constantIndex = right, left, 0
	}
	if left.Type.IsColumn && (left.Type.Kind == catalog.KindBigInt || left.Type.Kind == catalog.KindYear || left.Type.Kind == catalog.KindTime) &&
		right.IsConstant && right.Type.Class() == sqlvalue.ClassJSON {
		return m, sqlerror.NewUnsupported("comparing a %s column with a constant JSON value", left.Type.Kind)
	}
	// MySQL evaluates the constant under an sql_mode that accepts the date.
	if convertsConstant(left.Type, right.Type) && right.ReadsInvalidDate {
		return m, sqlerror.NewUnsupported("comparing a %s column with a constant that is computed from an invalid date", left.Type.Kind)
	}
	if general.Type.Class() == sqlvalue.ClassDateTime && !right.IsConstant && (left.Type.ReadsDateFromInteger || right.Type.ReadsDateFromInteger) {
		return m, sqlerror.NewUnsupported("comparing NULLIF of a string with a date that is not constant")
	}
	if general.Type.Class() == sqlvalue.ClassDateTime && !right.IsConstant && (left.Type.HasRoundedDate || right.Type.HasRoundedDate) {
		return m, sqlerror.NewUnsupported("comparing a date with NULLIF of one that has fractional seconds; use IF")
	}
	if comparesTimeAsBytes(left, right) || comparesTimeAsBytes(right, left) {
		m.general, err = settings.NewComparison(operation, left.Type, sqlvalue.NewString(catalog.CollationBinary, sqlvalue.CoercibilityExplicit, right.Type.Length))
	}
	if left.Type.IsColumn && left.Type.Kind == catalog.KindTime && right.isResolvable() && right.Type.Class() == sqlvalue.ClassDateTime {
		return m, sqlerror.NewUnsupported("comparing a TIME column with a constant date")
	}
	if settings.DerivesParameterTypes() && (left.isDecimalParameter() || right.isDecimalParameter()) { // It has the largest scale.
		m.general = m.general.WithoutTolerance()
	}
	if m.general.DateText = getDateTextRule(left, right); left.isTextParameter() {
		m.general.DateText = sqlvalue.DateTextParameter
	}
	m.general.TruncatesTextToDate = slices.Contains(comparisonOperators, operation) && (castsToDate(left, right) || castsToDate(right, left))
	m.acceptsInvalidDate = settings.DerivesParameterTypes() && (left.isTextProgramVariable() || right.isTextProgramVariable() || right.isComputedFromParameter()) &&
		(operation == "nullif" || slices.Contains(comparisonOperators, operation))
	if err != nil || left.IsConstant || !right.IsConstant || right.Type.Kind == sqlvalue.KindNull || general.Type.Class() == sqlvalue.ClassJSON {
		return m, err
	}
	kind, isText := left.Type.Kind, right.Type.Class() == sqlvalue.ClassString
	isTextVariable := right.isTextProgramVariable() && settings.DerivesParameterTypes()
	if isTextVariable && general.Type.Class() == sqlvalue.ClassDateTime && slices.Contains(comparisonOperators, operation) {
		m.hasDateVariable = left.Type.IsColumn
	}
	if right.IsUserVariable && isText && settings.ComparesDatesAsText() && general.Type.Class() == sqlvalue.ClassDateTime && slices.Contains(comparisonOperators, operation) {
		m.hasDateVariable, m.acceptsInvalidDate = true, true
	}
	switch {
	case isTextVariable && kind == catalog.KindTime && right.Type.RoundedTo == nil && operation != "case of": // An index lookup converts it.
	case right.HasFromClause && kind != catalog.KindBigInt: // MySQL converts a subquery's value only for an index lookup.
	case kind == catalog.KindDecimal && isText:
		m.general, err = settings.NewComparison(operation, left.Type, left.Type)
	case !left.Type.IsColumn, kind == catalog.KindYear && (right.IsParameter || right.ReadsClock): // Neither is a two-digit year.
	case kind == catalog.KindYear, kind == catalog.KindBigInt && general.Type.Class() == sqlvalue.ClassDouble,
		kind.IsTemporal() && general.Type.Class() != left.Type.Class() && !right.Type.Kind.IsTemporal(),
		kind == catalog.KindTime && right.Type.Kind == kind && right.IsComputed && !right.ReadsClock && right.Type.Scale > left.Type.Scale && operation != "case of":
		m.column = &catalog.Column{Type: catalog.Type{Kind: kind, Unsigned: left.Type.Unsigned && kind.IsInteger()}}
		if kind.IsTemporal() {
			m.column.Type.Scale = left.Type.Scale
		}
		if kind == catalog.KindTime && isText && right.IsParameter && settings.DerivesParameterTypes() && slices.Contains(orderOperators, operation) {
			m.column.Type.Scale = 6 // MySQL does not round a parameter.
		}
		m.inColumnType, err = settings.NewComparison(operation, left.Type, left.Type)
	}
	return m, err
}

// isTemporalUserVariable reports whether a is a text user variable that the statement does not assign, and other a date or time column.
func (a *Argument) isTemporalUserVariable(other *sqlvalue.Type) bool {
	return a.IsUserVariable && !a.MayChangeType && a.Type.Class() == sqlvalue.ClassString && other.IsColumn && other.Kind.IsTemporal()
}

func (a *Argument) isTextProgramVariable() bool {
	return a.IsProgramVariable && a.Type.Class() == sqlvalue.ClassString
}

func (a *Argument) isTextParameter() bool {
	return a.IsParameter && a.Type.Class() == sqlvalue.ClassString
}

// isComputedFromParameter reports whether MySQL cannot validate a as a date while it prepares the statement.
func (a *Argument) isComputedFromParameter() bool {
	return a.ReadsParameters && a.IsConstant && !a.HasFromClause
}

func (a *Argument) isDecimalParameter() bool {
	return a.IsParameter && a.Type.Class() == sqlvalue.ClassDecimal
}

var (
	orderOperators      = []string{"<", "<=", ">", ">="}
	comparisonOperators = append([]string{"=", "<>", "<=>"}, orderOperators...)
)

// comparesTimeAsBytes reports whether the operands are a TIME and NULLIF of a temporal value. MySQL orders their text as ASCII.
func comparesTimeAsBytes(time, text Argument) bool {
	return time.Type.Kind == catalog.KindTime && (text.FunctionName == "nullif" || text.ReadsTables && text.Type.HasMixedSources) &&
		text.Type.Kind.IsText() && !text.Type.ReadsDateFromInteger && text.Type.IsASCII
}

// castsToDate reports whether MySQL's optimizer adds a cast to DATE around text, the other operand of a comparison operator.
func castsToDate(date, text Argument) bool {
	isVariable := func(a Argument) bool { return a.ReadsColumns && (!a.ReadsTables || a.FunctionName != "") }
	return date.Type.Kind == catalog.KindDate && text.Type.Class() == sqlvalue.ClassString && isVariable(date) && isVariable(text)
}

// convertsConstant reports whether MySQL tries to store a constant in the type of the other operand before it compares the two.
func convertsConstant(other, constant *sqlvalue.Type) bool {
	return other.IsColumn && (other.Kind == catalog.KindBigInt || other.Kind == catalog.KindYear || other.Kind == catalog.KindTime ||
		other.Kind.IsTemporal() && constant.IsNumber())
}

// getDateTextRule returns how the text of operand is read if it is compared with the date other.
func getDateTextRule(other, operand Argument) sqlvalue.DateTextRule {
	switch {
	case operand.IsParameter:
		return sqlvalue.DateTextParameter
	case operand.IsConstant && !operand.IsComputed && other.Type.IsColumn && (other.Type.Kind == catalog.KindDateTime || other.Type.Kind == catalog.KindTimestamp):
		return sqlvalue.DateTextLiteral
	default:
		return sqlvalue.DateTextComputed
	}
}

// getListedDateTextRule is getDateTextRule for an operand of IN, BETWEEN or CASE, or an element of a row.
func getListedDateTextRule(operand Argument) sqlvalue.DateTextRule {
	if operand.IsParameter {
		return sqlvalue.DateTextParameter
	}
	return sqlvalue.DateTextComputed
}

// GetGeneralComparison returns the comparison of operands that are not constant.
func (m *Comparator) GetGeneralComparison() *sqlvalue.Comparison { return &m.general }

// TriesColumnType reports whether the comparison depends on the value of the constant.
func (m *Comparator) TriesColumnType() bool { return m.column != nil }

// HasKeys reports whether operands are equal exactly if their keys under the general comparison are.
func (m *Comparator) HasKeys() bool { return m.column == nil && m.general.IsExact() }

// Compare orders two operands that are not NULL.
func (m *Comparator) Compare(c *sqlvalue.Context, left, right sqlvalue.Value) int {
	sign := 1
	if m.constantIndex == 0 {
		left, right, sign = right, left, -1
	}
	prepared := m.Prepare(c, right)
	converted := prepared.Comparison.Convert(c, left)
	if converted == nil || prepared.Datum == nil {
		c.Reject("comparing the date from a subquery with a parameter that is no date")
		return 0
	}
	return prepared.Comparison.Compare(c, converted, prepared.Datum) * sign
}

// Prepare converts the operand that is constant, or else the right one. The result says how to convert the other.
func (m *Comparator) Prepare(c *sqlvalue.Context, v sqlvalue.Value) Operand {
	if m.column != nil && !v.IsNull() {
		if converted, fits := m.convertToColumnType(c, v); fits {
			return Operand{&m.inColumnType, converted}
		}
	}
	return Operand{&m.general, m.general.Convert(c, m.convertDateVariable(c, v))}
}

// convertDateVariable returns v, or the date that its text starts with if hasDateVariable.
func (m *Comparator) convertDateVariable(c *sqlvalue.Context, v sqlvalue.Value) sqlvalue.Value {
	if !m.hasDateVariable || v.IsNull() {
		return v
	}
	converted := v
	c.Try(func(lenient *sqlvalue.Context) {
		lenient.Mode.AllowInvalidDates = true
		if date, isValid := lenient.ToComparedDateTime(v, sqlvalue.DateTextLiteral); isValid {
			converted = value{Type: m.general.Type.With(func(t *sqlvalue.Type) { t.RoundedTo = v.Type.RoundedTo }), Datum: date}
		}
	})
	return converted
}

func (m *Comparator) convertToColumnType(c *sqlvalue.Context, v sqlvalue.Value) (converted sqlvalue.Datum, fits bool) {
	if m.column.Type.Kind == catalog.KindTime && v.Type.Class() == sqlvalue.ClassString {
		if _, isValid := c.ParseTemporal(v, true, sqlvalue.DateRules{AllowInvalidDates: true}); !isValid {
			if c.IsStrict && strings.TrimSpace(c.ToUTF8(v)) != "" {
				c.Warn(sqlerror.IncorrectValue, "Incorrect time value: '%.128s'", c.ToUTF8(v))
			}
			return nil, false
		}
	}
	fits = c.Try(func(dryRun *sqlvalue.Context) {
		dryRun.Mode.NoZeroDate, dryRun.Mode.NoZeroInDate, dryRun.Mode.AllowInvalidDates = false, false, true
		// A DATE drops the time of a number, with a note that does not count.
		if m.column.Type.Kind == catalog.KindDate {
			if date, isValid := dryRun.ToDateTime(v, sqlvalue.DateRules{}); isValid {
				v = value{Type: sqlvalue.TypeDate, Datum: sqlvalue.NewDateTime(sqlvalue.GetDate(date.Fields))}
			}
		}
		converted = dryRun.Load(&m.column.Type, dryRun.Store(nil, m.column, v))
		// A BIGINT must not be rounded.
		if m.column.Type.Kind == catalog.KindBigInt && !dryRun.ToDecimal(v).Equal(dryRun.ToDecimal(value{Type: m.inColumnType.Type, Datum: converted})) {
			dryRun.Note(0, "")
		}
	})
	if text, isText := v.Datum.(string); isText && !fits && m.column.Type.Kind != catalog.KindBigInt && !v.Type.IsBitLiteral &&
		(m.column.Type.Kind != catalog.KindYear || strings.TrimLeftFunc(text, unicode.IsDigit) != "") && strings.IndexFunc(strings.TrimLeft(text, " -"), unicode.IsDigit) == 0 {
		c.Reject("comparing a %s column with the string '%.32s'", m.column.Type.Kind, text)
	}
	if !fits && c.IsStrict && m.column.Type.Kind.IsTemporal() {
		c.Reject("comparing a %s column with '%.32s' in a strict write", m.column.Type.Kind, c.ToUTF8(v))
	}
	return converted, fits
}

// Compare orders v and a prepared operand. It reports false if either is NULL.
func (o Operand) Compare(c *sqlvalue.Context, v sqlvalue.Value) (order int, isKnown bool) {
	if v.IsNull() || o.Datum == nil {
		return 0, false
	}
	return o.Comparison.Compare(c, o.Comparison.Convert(c, v), o.Datum), true
}

// compareArguments orders two arguments of a call. It reports false if either is NULL. As in MySQL, the left one is
// converted before the right one is evaluated, and the right one is not evaluated if the left one is NULL.
func (m *Comparator) compareArguments(c *Call, leftIndex, rightIndex int) (order int, isKnown bool) {
	comparison, left := m.convertArgument(c, leftIndex, rightIndex, 0)
	if left == nil {
		return 0, false
	}
	_, right := m.convertArgument(c, rightIndex, leftIndex, 1)
	if right == nil {
		return 0, false
	}
	return comparison.Compare(&c.Context, left, right), true
}

// convertArgument converts the argument at index for a comparison with the one at otherIndex. side is 0 for the left operand.
func (m *Comparator) convertArgument(c *Call, index, otherIndex, side int) (*sqlvalue.Comparison, datum) {
	// The key includes both indexes, because one constant may be compared with several arguments.
	prepare := func(index, otherIndex int) Operand {
		return deriveKeyed(c, index, otherIndex, func() Operand { return m.prepareConstant(c, index) })
	}
	comparison := &m.general
	switch argument := &c.function.arguments[index]; {
	case comparison.Type.Class() == sqlvalue.ClassDateTime && (!m.castsDate || argument.Type.Kind != catalog.KindDate) && c.isInvalidExtremeDate(index):
		return comparison, nil
	case m.column != nil && side != m.constantIndex:
		if c.get(index).IsNull() {
			return comparison, nil
		}
		comparison = prepare(otherIndex, index).Comparison
	case m.column != nil, m.hasDateVariable && side == m.constantIndex,
		argument.IsConstant && (argument.Type.Class() != comparison.Type.Class() || argument.Type.RoundedTo != nil):
		prepared := prepare(index, otherIndex)
		return prepared.Comparison, prepared.Datum
	}
	return comparison, comparison.Convert(&c.Context, c.get(index))
}

// isInvalidExtremeDate reports whether the argument at index is GREATEST or LEAST of dates, with a value that sql_mode rejects.
// MySQL compares that as NULL, although it returns the date itself.
func (c *Call) isInvalidExtremeDate(index int) bool {
	if argument := &c.function.arguments[index]; argument.FunctionName != "greatest" && argument.FunctionName != "least" ||
		argument.Type.Class() != sqlvalue.ClassDateTime || c.get(index).IsNull() {
		return false
	}
	_, isValid := c.ParseTemporal(c.get(index), false, c.GetDateRules())
	return !isValid
}

// compareMember orders the first argument and a member of the list of IN or CASE. As in MySQL, two integers are equal if
// their 64 bits are, except in a list of only constant integers. For a column and a constant in a condition, MySQL's scan
// and index lookup disagree, and this follows the lookup.
func (m *Comparator) compareMember(c *Call, index int) (order int, isKnown bool) {
	order, isKnown = m.compareArguments(c, 0, index)
	left, right := c.function.arguments[0].Type, c.function.arguments[index].Type
	if order != 0 && left.Unsigned != right.Unsigned && left.Class() == sqlvalue.ClassInteger && right.Class() == sqlvalue.ClassInteger &&
		c.getInteger(0).Bits == c.getInteger(index).Bits && !m.isInIntegerList &&
		(!c.function.isCondition || !left.IsColumn || !c.function.arguments[index].IsConstant) {
		return 0, true
	}
	return order, isKnown
}

func (c *Call) isInvalidTimeText(index int) bool {
	if _, isText := c.get(index).Datum.(string); !isText {
		return false
	}
	_, isValid := c.ParseTemporal(c.get(index), true, sqlvalue.DateRules{AllowInvalidDates: true})
	return !isValid
}

// isInvalidDateText reports, without a warning, whether the string at index is neither NULL nor a date.
func (c *Call) isInvalidDateText(index int) bool {
	v, isValid := c.get(index), true
	if !v.IsNull() {
		c.Try(func(dryRun *sqlvalue.Context) { _, isValid = dryRun.ToComparedDateTime(v, sqlvalue.DateTextLiteral) })
	}
	return !isValid
}

func (c *Call) failWithInvalidDate(v value) {
	c.WarnInvalidDate(v)
	c.Fail(sqlerror.WrongValue, "Incorrect DATETIME value: '%.128s'", c.ToUTF8(v))
}

// prepareConstant fails, as MySQL does, if a constant string is compared with a date and is not one.
func (m *Comparator) prepareConstant(c *Call, index int) Operand {
	v := m.convertDateVariable(&c.Context, c.get(index))
	if m.hasDateVariable && !c.function.isCondition && !c.ComparesDatesAsText() && c.isInvalidDateText(index) { // Only a condition accepts February 30.
		return Operand{&m.general, m.general.Convert(&c.Context, c.get(index))}
	}
	if m.isInTimeList && c.isInvalidTimeText(index) {
		c.Reject("comparing a TIME column with several strings of which '%.32s' is no time", c.ToUTF8(v))
	}
	if m.general.Type.Class() == sqlvalue.ClassDateTime && v.Type.Class() == sqlvalue.ClassString && !v.IsNull() && !c.function.arguments[index].IsParameter &&
		!m.acceptsInvalidDate {
		rule := m.general.DateText
		if !c.function.isCondition {
			rule = sqlvalue.DateTextComputed
		}
		if _, isValid := c.ToComparedDateTime(v, rule); !isValid && c.function.rejectsInvalidDates && !c.function.arguments[index].ReadsClock {
			if c.function.arguments[index].HasFromClause { // MySQL fails only for some plans.
				c.Reject("comparing a date with the string '%.32s' from a subquery", c.ToUTF8(v))
			}
			if c.ComparesDatesAsText() && !c.IsStrict {
				c.Reject("comparing a date with the invalid date '%.32s' as MySQL 5.7 does; use CAST(... AS CHAR)", c.ToUTF8(v))
			}
			c.failWithInvalidDate(v)
		}
	}
	return m.Prepare(&c.Context, v)
}

// newOperatorComparator returns the comparator of a comparison operator, and checks the constants that MySQL converts
// while it resolves the statement.
func (b *binder) newOperatorComparator(leftIndex, rightIndex int) *Comparator {
	m := b.newComparator(leftIndex, rightIndex)
	indexes := [2]int{leftIndex, rightIndex}
	for side, index := range indexes {
		otherIndex := indexes[1-side]
		if m.general.Type.Class() == sqlvalue.ClassDateTime && b.types[index].Class() == sqlvalue.ClassString {
			b.checkConstants(step{index, func(c *Call, _ int) { m.convertArgument(c, index, otherIndex, side) }})
			if b.name == "=" && b.DerivesParameterTypes() && (m.hasDateVariable || b.arguments[index].isTemporalUserVariable(b.types[otherIndex]) ||
				b.arguments[index].isComputedFromParameter() && b.types[otherIndex].IsColumn) {
				b.equalityChecks = append(b.equalityChecks, step{index, m.validateDateVariable})
			}
		} else if convertsConstant(b.types[otherIndex], b.types[index]) {
			b.checkConstants(asIs(index))
		}
	}
	return m
}

func (m *Comparator) validateDateVariable(c *Call, index int) {
	if v := m.convertDateVariable(&c.Context, c.get(index)); v.Type.Class() == sqlvalue.ClassString && c.isInvalidDateText(index) {
		c.failWithInvalidDate(v)
	}
}

// isNullLiteral reports whether the argument is NULL itself, as opposed to an expression whose value is NULL.
func (a *Argument) isNullLiteral() bool {
	return a.Type.Kind == sqlvalue.KindNull && a.IsConstant && !a.IsComputed
}

// treatJSONAsText is for CASE, which compares the text of documents.
func (b *binder) treatJSONAsText(indexes ...int) {
	b.arguments = slices.Clone(b.arguments)
	for _, index := range indexes {
		if b.types[index].Class() == sqlvalue.ClassJSON {
			if slices.ContainsFunc(indexes, func(other int) bool { return b.types[other].Kind.IsTemporal() }) {
				b.Reject("CASE that compares JSON with a date or time")
			}
			b.types[index], b.arguments[index].Type = sqlvalue.TypeJSONText, sqlvalue.TypeJSONText
		}
	}
}

func (b *binder) newComparator(leftIndex, rightIndex int) *Comparator {
	comparator, err := NewComparator(&b.Settings, b.name, b.arguments[leftIndex], b.arguments[rightIndex])
	if b.FailWith(err); err == nil && comparator.general.Type.Class() == sqlvalue.ClassString {
		b.recordComparedType(comparator.general.Type)
		b.checkConversions(comparator.general.Type.Collation, []*sqlvalue.Type{b.types[leftIndex], b.types[rightIndex]}, leftIndex, rightIndex)
	}
	return comparator
}

func isExactNumber(t *sqlvalue.Type) bool {
	return t.Class() == sqlvalue.ClassInteger || t.Class() == sqlvalue.ClassDecimal
}

// NewMemberComparators returns the comparators of IN, which compares the first of arguments with each other one.
func NewMemberComparators(settings *sqlvalue.Settings, arguments []Argument) ([]*Comparator, error) {
	b := newBinder(settings, "in", arguments)
	comparators := b.newListComparators(b.listMemberIndexes())
	return comparators, b.Err()
}

func (b *binder) listMemberIndexes() (indexes []int) {
	for i := 1; i < len(b.arguments); i++ {
		indexes = append(indexes, i)
	}
	return indexes
}

// newListComparators compares the first argument with each other one, in one collation for all strings.
func (b *binder) newListComparators(indexes []int) []*Comparator {
	types := []*sqlvalue.Type{b.types[0]}
	for _, index := range indexes {
		types = append(types, b.types[index])
	}
	joint, err := b.NewComparison(b.name, types...)
	if b.FailWith(err); err == nil && joint.Type.Class() == sqlvalue.ClassString {
		b.recordComparedType(joint.Type)
		b.checkConversions(joint.Type.Collation, types, append([]int{0}, indexes...)...)
	}
	isVariableList := b.name == "in" && slices.ContainsFunc(b.arguments[1:], func(a Argument) bool { return !a.IsConstant })
	isString := func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassString }
	if b.name == "in" && joint.Type.Class() == sqlvalue.ClassDateTime && isString(types[0]) && slices.ContainsFunc(types[1:], isString) {
		b.Reject("IN of a string and a list of both dates and strings")
	}
	if b.name == "case of" && isString(types[0]) && slices.ContainsFunc(types[1:], func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassDateTime }) {
		b.Reject("CASE that compares a string with a date")
	}
	if isVariableList && types[0].Kind == catalog.KindTime && slices.ContainsFunc(types[1:], isString) {
		b.Reject("IN of a TIME and a list of strings that is not constant")
	}
	isIntegerList := b.name == "in" && joint.Type.Class() == sqlvalue.ClassInteger &&
		!slices.ContainsFunc(b.arguments[1:], func(a Argument) bool { return !a.IsConstant })
	comparators := make([]*Comparator, len(indexes))
	triesTime := types[0].IsColumn && types[0].Kind == catalog.KindTime && !slices.ContainsFunc(indexes, func(index int) bool { return !b.arguments[index].IsConstant })
	for i, index := range indexes {
		if joint.Type.Class() == sqlvalue.ClassString && !triesTime {
			comparators[i] = &Comparator{general: joint, constantIndex: 1}
		} else {
			comparators[i] = b.newComparator(0, index)
		}
		if comparators[i].isInIntegerList = isIntegerList; triesTime && isString(joint.Type) {
			comparators[i].isInTimeList = len(indexes) > 1 && !b.arguments[index].IsUserVariable
		}
		comparators[i].general = comparators[i].general.WithoutTolerance()
		comparators[i].general.DateText = getListedDateTextRule(b.arguments[generic.IfElse(b.arguments[0].isTextParameter() && b.DerivesParameterTypes(), 0, index)])
		// Only the first argument's column type is tried, and by IN only if the whole list is constant.
		if comparators[i].constantIndex == 0 || isVariableList {
			comparators[i].column = nil
		}
	}
	isOtherType := func(t *sqlvalue.Type) bool { return isExactNumber(t) || t.Kind == sqlvalue.KindNull }
	// A BIGINT column is compared with a string as a DOUBLE by CASE, and by IN if another member compares in another type.
	if types[0].Kind == catalog.KindBigInt && (b.name == "case of" || b.name == "in" && slices.ContainsFunc(types[1:], isOtherType)) {
		for i, index := range indexes {
			if !b.arguments[index].IsParameter {
				comparators[i].column = nil
			}
		}
	}
	return comparators
}
