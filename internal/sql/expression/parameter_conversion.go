package expression

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// invalidParameterTypes maps the type of a converted string to an equal type, whose identity marks a lossy conversion.
var invalidParameterTypes = func() map[*sqlvalue.Type]*sqlvalue.Type {
	marked := map[*sqlvalue.Type]*sqlvalue.Type{}
	for _, t := range []*sqlvalue.Type{
		sqlvalue.TypeSigned, decimalParameterTypes[sqlvalue.MaxScale], sqlvalue.TypeDouble, sqlvalue.TypeDate, dateTimeParameterTypes[1], timeParameterTypes[1],
		quotientOperandType, storedQuotientOperandType, flooredQuotientOperandType, ceiledQuotientOperandType, decimalParameterTypes[0],
	} {
		marked[t] = new(*t)
	}
	return marked
}()

// IsInvalidParameterType reports whether ParameterContexts.Convert gave t to a string that is not wholly a value of its context.
func IsInvalidParameterType(t *sqlvalue.Type) bool {
	for _, marked := range invalidParameterTypes {
		if t == marked {
			return true
		}
	}
	return false
}

// InvalidParameter is a Parameter whose type satisfies IsInvalidParameterType. As in MySQL, only its evaluation warns, so
// a strict write accepts it in a branch that is not taken.
type InvalidParameter struct{ Parameter }

// Eval implements Expression.
func (p *InvalidParameter) Eval(ctx *Context) (sqlvalue.Datum, error) {
	ctx.Warn(sqlerror.IncorrectValue, "Truncated incorrect %s value in parameter %d", p.ValueType.Kind, p.Index+1)
	return ctx.Parameters[p.Index], ctx.TakeError()
}

// Convert returns parameters with each string, and each DATETIME beside a TIME, converted to the type of its context. It does not modify parameters.
func (p ParameterContexts) Convert(state *State, parameters []sqlvalue.Value) (converted []sqlvalue.Value, isChanged bool) {
	converted = parameters
	for index, context := range p {
		// A larger index is that of a variable of a stored program.
		if index >= len(parameters) {
			continue
		}
		value, isValid := context.convertValue(state, parameters[index])
		if context.isBesideDate() && parameters[index].Type.IsNumber() && (!isValid || isZero(state, parameters[index])) && p.hasZeroBesideDate(state, parameters) {
			value, isValid = parameters[index], true
		}
		if !isValid {
			value.Type = invalidParameterTypes[value.Type]
		}
		if value.Type == parameters[index].Type && (value.Type.Class() != sqlvalue.ClassString || value.Datum == parameters[index].Datum) {
			continue
		}
		if !isChanged {
			converted, isChanged = slices.Clone(parameters), true
		}
		converted[index] = value
	}
	return converted, isChanged
}

func (c parameterContext) isBesideDate() bool {
	return c == contextComparedDay || c == contextListedDay
}

func isZero(state *State, v sqlvalue.Value) bool {
	return v.Type.IsNumber() && !v.IsNull() && state.ToDouble(v) == 0
}

// hasZeroBesideDate reports whether a placeholder that is compared with a DATE has the number 0. MySQL converts that to a DATETIME, and so
// prepares the statement again. A number that is no date, such as the bound 99999999, is then compared as a number.
func (p ParameterContexts) hasZeroBesideDate(state *State, parameters []sqlvalue.Value) bool {
	for index, context := range p {
		if context.isBesideDate() && index < len(parameters) && isZero(state, parameters[index]) {
			return true
		}
	}
	return false
}

// versionDependentContexts change the value or its text, and so convert nothing unless sqlvalue.Settings.DerivesParameterTypes.
var versionDependentContexts = []parameterContext{
	contextTruncatedInteger, contextIntegerOperand, contextSignedOperand, contextDecimalOperand, contextDoubleOperand, contextSeconds,
	contextQuotient, contextStoredQuotient, contextFlooredQuotient, contextCeiledQuotient, contextDecimalQuotient, contextDoubleQuotient, contextUnconverted,
	contextValidDate, contextValidInteger, contextDerivedInteger, contextDerivedUnsigned, contextValidDecimal,
	contextInteger, contextUnsigned, contextDecimal, contextDividedInteger, contextUnsignedQuotient, contextStoredUnsignedQuotient,
}

func (c parameterContext) convertValue(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	switch {
	case !state.DerivesParameterTypes() && slices.Contains(versionDependentContexts, c):
	case c == contextStoredTime:
		return contextTime.convertValue(state, v)
	case c == contextComparedDay:
		return contextComparedDate.convertValue(state, v)
	case c == contextListedDay:
		return contextListedDate.convertValue(state, v)
	case v.Type.Class() == sqlvalue.ClassDecimal && state.DerivesParameterTypes() &&
		(c == contextUnconverted || quotientOperandTypes[c] != nil):
		return contextDecimalQuotient.convertQuotientOperand(state, v)
	case (c == contextComparedDate || c == contextListedDate) && v.Type.IsNumber() && state.DerivesParameterTypes():
		return c.convertComparedDateNumber(state, v)
	case c == contextUnconverted, c == contextListedDate:
	case c == contextValidTime && !state.DerivesParameterTypes():
		return contextTime.convertValue(state, v)
	case c == contextValidDate, c == contextValidTime, c == contextDateOrTime && state.DerivesParameterTypes():
		return convertValidTemporal(state, v, c == contextValidTime), true
	case c == contextTimeOperand:
		if state.AddsToParameterAsTime() && !v.IsNull() && v.Type.Kind != catalog.KindDate { // For a DATE, MySQL prepares the statement again.
			return convertToTime(state, v)
		}
	case c == contextDecimalQuotient, c == contextDoubleQuotient:
		return c.convertQuotientOperand(state, v)
	case c == contextSeconds:
		if class := v.Type.Class(); !v.IsNull() && (class == sqlvalue.ClassInteger || class == sqlvalue.ClassDecimal && v.Type.Scale < sqlvalue.MaxTemporalScale) {
			v = sqlvalue.Value{Type: decimalParameterTypes[sqlvalue.MaxTemporalScale], Datum: state.ToDecimal(v)}
		}
	case quotientOperandTypes[c] != nil:
		return c.convertIntegerQuotientOperand(state, v)
	case v.Type.Class() == sqlvalue.ClassString:
		return c.convertString(state, v)
	case v.Type.Kind == catalog.KindDateTime && (c == contextTime || c == contextComparedTime):
		converted := sqlvalue.Value{Type: timeParameterTypes[1]}
		if !v.IsNull() {
			converted.Datum, _ = state.ToTime(v) // Every DATETIME has a time.
		}
		return converted, true
	}
	return v, true
}

func (c parameterContext) convertString(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	switch _, isString := v.Datum.(string); {
	case c == contextComparedTime:
		return convertComparedTime(state, v)
	case v.IsNull(): // It has the type of an earlier execution's string.
		return sqlvalue.Value{Type: sqlvalue.TypeNull}, true
	case !isString:
		return v, true
	case c == contextInteger && strings.HasPrefix(v.Datum.(string), "-"):
		return contextUnsigned.convertToNumber(state, v) // MySQL converts no text with a minus sign to an integer.
	case c == contextDerivedInteger:
		return contextInteger.convertString(state, v)
	case c == contextDerivedUnsigned:
		return contextUnsigned.convertString(state, v)
	case c == contextDividedInteger:
		if number, isValid := contextInteger.convertString(state, v); isValid {
			return number, isValid
		}
		number, _ := contextDecimal.convertToNumber(state, v)
		return sqlvalue.Value{Type: decimalParameterTypes[0], Datum: number.Datum}, false
	case c == contextValidDecimal:
		if number, isValid := contextDecimal.convertToNumber(state, v); isValid {
			return number, true
		}
		return v, true
	case c == contextSignedOperand:
		return contextInteger.convertToNumber(state, v)
	case c == contextInteger, c == contextUnsigned, c == contextDecimal, c == contextDecimalOperand, c == contextDouble:
		return c.convertToNumber(state, v)
	case c == contextTruncatedInteger && (strings.HasPrefix(v.Datum.(string), "-") || !strings.ContainsAny(v.Datum.(string), ".eE")):
		return contextUnsigned.convertToNumber(state, v)
	case c == contextTruncatedInteger:
		return truncateToInteger(state, v)
	case c == contextDoubleOperand:
		return contextDoubleQuotient.convertQuotientOperand(state, v)
	case c == contextValidInteger && strings.TrimSpace(v.Datum.(string)) == "":
		return v, true
	case c == contextIntegerOperand, c == contextValidInteger:
		return contextUnsigned.convertComparedNumber(state, v)
	case c == contextIntervalCount && !state.DerivesParameterTypes():
		number, _ := truncateToInteger(state, v)
		return number, true
	case c == contextComparedInteger, c == contextIntervalCount:
		return contextInteger.convertComparedNumber(state, v)
	case c == contextComparedDecimal:
		return contextDecimal.convertComparedNumber(state, v)
	case c == contextComparedDate, c == contextNullSafeDate:
		return removeDateSuffix(state, v), true
	case c == contextTime:
		return convertToTime(state, v)
	default:
		return c.convertToDate(state, v)
	}
}

// convertComparedDateNumber returns NULL for a number that is no date. Only an operator on a column accepts February 30.
func (c parameterContext) convertComparedDateNumber(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	if isValid = v.IsNull(); !isValid {
		state.Try(func(dryRun *sqlvalue.Context) {
			dryRun.Mode.AllowInvalidDates = dryRun.Mode.AllowInvalidDates || c == contextComparedDate
			_, isValid = dryRun.ToDateTime(v, sqlvalue.DateRules{AllowInvalidDates: dryRun.Mode.AllowInvalidDates})
		})
	}
	if !isValid {
		v = sqlvalue.Value{Type: sqlvalue.TypeDate}
	} else if c == contextListedDate {
		v = convertValidTemporal(state, v, false)
	}
	return v, isValid
}

// convertComparedNumber keeps an invalid string unless it is blank, which raises a warning only as a parameter.
func (c parameterContext) convertComparedNumber(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	if number, isValid := c.convertToNumber(state, v); isValid || strings.Trim(v.Datum.(string), " ") == "" {
		return number, isValid
	}
	return v, true
}

func (c parameterContext) convertToNumber(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	text := strings.Trim(v.Datum.(string), " ")
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil && (c == contextInteger || c == contextUnsigned && integer >= 0) {
		return sqlvalue.Value{Datum: integer, Type: sqlvalue.TypeSigned}, true
	}
	if integer, err := strconv.ParseUint(text, 10, 64); err == nil && c == contextUnsigned {
		return sqlvalue.Value{Datum: integer, Type: sqlvalue.TypeUnsigned}, true
	}
	number := sqlvalue.Value{Type: decimalParameterTypes[sqlvalue.MaxScale]}
	if state.Try(func(dryRun *sqlvalue.Context) { number.Datum = dryRun.ToDecimal(v) }) {
		return sqlvalue.Value{Type: decimalVariableType, Datum: number.Datum}, true
	}
	double := sqlvalue.Value{Type: sqlvalue.TypeDouble}
	if isValid = state.Try(func(dryRun *sqlvalue.Context) { double.Datum = dryRun.ToDouble(v) }); c == contextDouble || isValid && text != "" {
		return double, isValid
	}
	if c == contextInteger || c == contextUnsigned {
		number, _ = truncateToInteger(state, v)
	}
	return number, false
}

func truncateToInteger(state *State, v sqlvalue.Value) (number sqlvalue.Value, isValid bool) {
	number.Type = sqlvalue.TypeSigned
	isValid = state.Try(func(c *sqlvalue.Context) { number.Datum = c.ToInteger(v).Saturate() })
	return number, isValid
}

// removeDateSuffix drops an invalid suffix of the string v, such as Z or +0000 UTC, which MySQL ignores even in a strict write.
func removeDateSuffix(state *State, v sqlvalue.Value) sqlvalue.Value {
	var date sqlvalue.DateTime
	isValid := false
	if state.Try(func(dryRun *sqlvalue.Context) {
		date, isValid = dryRun.ToComparedDateTime(v, sqlvalue.DateTextParameter)
		isValid = isValid && !dryRun.HasFailed()
	}) || !isValid {
		return v
	}
	trimmed := sqlvalue.Value{Type: v.Type, Datum: state.ToUTF8(sqlvalue.Value{Type: dateTimeParameterTypes[1], Datum: date})}
	if _, isWhole := state.ParseTemporal(trimmed, false, sqlvalue.DateRules{}); isWhole {
		return trimmed
	}
	return v
}

func convertToTime(state *State, v sqlvalue.Value) (converted sqlvalue.Value, isValid bool) {
	converted.Type = timeParameterTypes[1]
	isValid = state.Try(func(dryRun *sqlvalue.Context) {
		if duration, hasValue := dryRun.ToTime(v); hasValue {
			converted.Datum = duration
		}
	})
	if parsed, isWhole := state.ParseTemporal(v, true, sqlvalue.DateRules{}); parsed.HasDate {
		isValid = isWhole
	}
	return converted, isValid
}

// convertValidTemporal returns v unless it is a string or number that is wholly a date, or with prefersTime a time.
func convertValidTemporal(state *State, v sqlvalue.Value, prefersTime bool) sqlvalue.Value {
	if v.IsNull() || v.Type.Class() != sqlvalue.ClassString && !v.Type.IsNumber() {
		return v
	}
	switch parsed, isValid := state.ParseTemporal(v, prefersTime, sqlvalue.DateRules{}); {
	case !isValid:
		return v
	case !parsed.HasDate:
		return sqlvalue.Value{Type: timeParameterTypes[1], Datum: parsed.Duration}
	case !parsed.HasTime:
		return sqlvalue.Value{Type: sqlvalue.TypeDate, Datum: sqlvalue.NewDateTime(parsed.Fields)}
	default:
		return sqlvalue.Value{Type: dateTimeParameterTypes[1], Datum: sqlvalue.NewDateTime(parsed.Fields)}
	}
}

// convertComparedTime keeps a valid string, which builtin.Comparator converts to the type of the TIME column.
func convertComparedTime(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	if !v.IsNull() && state.DerivesParameterTypes() {
		if converted, isValid := convertToTime(state, v); !isValid {
			return converted, false
		}
	}
	return v, true
}

func (c parameterContext) convertToDate(state *State, v sqlvalue.Value) (converted sqlvalue.Value, isValid bool) {
	const minDateLength = len("2000-01-01")
	date, isValid := state.ParseTemporal(v, false, sqlvalue.DateRules{AllowInvalidDates: state.Mode.AllowInvalidDates})
	hasValue := isValid
	if !isValid {
		state.Try(func(dryRun *sqlvalue.Context) { date, hasValue = dryRun.ToDateTime(v, dryRun.GetDateRules()) })
	}
	if hasValue {
		converted.Datum = sqlvalue.NewDateTime(date.Fields)
	}
	if text := v.Datum.(string); c == contextDateOrTime && (!isValid || len(text) < minDateLength || text[len("2000")] != '-') {
		return v, true
	}
	if converted.Type = dateTimeParameterTypes[1]; c == contextDate && (!date.HasTime || !isValid) {
		converted = sqlvalue.Value{Type: sqlvalue.TypeDate}
		if hasValue {
			date.Hour, date.Minute, date.Second, date.Microsecond = 0, 0, 0, 0
			converted.Datum = sqlvalue.NewDateTime(date.Fields)
		}
	}
	return converted, isValid
}
