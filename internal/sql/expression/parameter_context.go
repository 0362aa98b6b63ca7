package expression

import (
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// parameterContext is the type that MySQL derives for a placeholder.
type parameterContext uint8

const (
	contextNone parameterContext = iota
	contextInteger
	// contextUnsigned makes a negative number a DECIMAL.
	contextUnsigned
	contextDecimal
	contextDouble
	contextTime
	contextDateTime
	// contextDate becomes a DATETIME if the parameter has a time.
	contextDate
	// contextDateOrTime converts only a parameter that has a date.
	contextDateOrTime
	// The contexts of comparisons leave an invalid string to builtin.Comparator, which only warns in the key of a lookup.
	contextComparedInteger
	contextComparedDecimal
	contextComparedDate
	// contextComparedTime converts only a DATETIME.
	contextComparedTime
)

var numericContexts = map[sqlvalue.Class]parameterContext{
	sqlvalue.ClassInteger: contextInteger, sqlvalue.ClassDecimal: contextDecimal, sqlvalue.ClassDouble: contextDouble,
}

// ParameterContexts maps the index of a placeholder to the type that its function or the operands beside it imply. MySQL
// converts a string parameter to that type, so that balance + ? is exact for drivers that send numbers as text.
type ParameterContexts map[int]parameterContext

// invalidParameterTypes maps the type of a converted string to an equal type, whose identity marks a lossy conversion.
var invalidParameterTypes = func() map[*sqlvalue.Type]*sqlvalue.Type {
	marked := map[*sqlvalue.Type]*sqlvalue.Type{}
	for _, t := range []*sqlvalue.Type{
		sqlvalue.TypeSigned, decimalParameterTypes[sqlvalue.MaxScale], sqlvalue.TypeDouble, sqlvalue.TypeDate, dateTimeParameterTypes[1], timeParameterTypes[1],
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

// listPeerOperands returns the operands of the named function that share one type.
func listPeerOperands(name string, operands []Expression) (peers []Expression) {
	switch name {
	case "+", "-", "*", "/", "%", "div", "unary -", "abs", "coalesce", "ifnull", "greatest", "least":
		return operands
	case "if", "case of":
		operands = operands[min(len(operands), 1):]
		if name == "if" {
			return operands
		}
		fallthrough
	case "case":
		for i := 1; i < len(operands); i += 2 {
			peers = append(peers, operands[i])
		}
		return append(peers, operands[len(operands)-1])
	default:
		return nil
	}
}

func isPlaceholder(e Expression) bool {
	parameter, isParameter := e.(*Parameter)
	return isParameter && parameter.IsPlaceholder
}

// listUntypedPlaceholders returns the placeholders that alone decide the type of e, such as those of ? * ?, or nil.
func listUntypedPlaceholders(e Expression) (placeholders []*Parameter) {
	if isPlaceholder(e) {
		return []*Parameter{e.(*Parameter)}
	}
	if invalid, isInvalid := e.(*InvalidParameter); isInvalid {
		return []*Parameter{&invalid.Parameter}
	}
	call, isCall := e.(*Call)
	if !isCall {
		return nil
	}
	// The last operand comes first, so that a long sum is not traversed for each term.
	for _, peer := range slices.Backward(listPeerOperands(call.Name, call.operandList)) {
		nested := listUntypedPlaceholders(peer)
		if nested == nil {
			return nil
		}
		placeholders = append(placeholders, nested...)
	}
	return placeholders
}

func getNumericContext(peers []Expression) parameterContext {
	class := sqlvalue.ClassNull
	for _, peer := range peers {
		if listUntypedPlaceholders(peer) == nil {
			class = max(class, peer.Type().Class())
		}
	}
	return numericContexts[class]
}

// getTemporalContext returns contextNone unless the peers that have a type are all dates or all times.
func getTemporalContext(peers []Expression) (context parameterContext) {
	for _, peer := range peers {
		switch t := peer.Type(); {
		case listUntypedPlaceholders(peer) != nil, t.Kind == sqlvalue.KindNull:
		case t.Kind == catalog.KindTime && (context == contextNone || context == contextTime):
			context = contextTime
		case t.Class() != sqlvalue.ClassDateTime || context == contextTime:
			return contextNone
		case t.Kind == catalog.KindDate && context != contextDateTime:
			context = contextDate
		default:
			context = contextDateTime
		}
	}
	return context
}

var dateUnits = []sqlvalue.Datum{"year", "quarter", "month", "week", "day", "year_month"}

var integerUnits = []sqlvalue.Datum{"year", "quarter", "month", "week", "day", "hour", "minute", "microsecond"}

// deriveParameterContext returns the context of the placeholders among the returned operands of c.
func deriveParameterContext(c *Call) (parameterContext, []Expression) {
	peers := listPeerOperands(c.Name, c.operandList)
	switch c.Name {
	case "+ interval", "- interval":
		if unit := c.Function.Arguments()[2].Known; unit != nil && !slices.Contains(dateUnits, unit.Datum) {
			return contextDateTime, c.operandList[:1]
		}
		return contextDate, c.operandList[:1]
	case "round", "truncate", "format":
		return contextDecimal, c.operandList[:1]
	case "hour", "minute", "second", "microsecond", "time":
		return contextDateOrTime, c.operandList
	case "=", "<=>", "<>", "<", "<=", ">", ">=", "between":
		// builtin.Comparator converts a string beside a date or a TIME column.
		if getTemporalContext(c.operandList) == contextTime {
			if slices.ContainsFunc(c.operandList, func(e Expression) bool { return e.Type().IsColumn }) {
				return contextComparedTime, c.operandList
			}
			return contextTime, c.operandList
		}
	case "coalesce", "ifnull", "greatest", "least", "if", "case", "case of":
		if context := getTemporalContext(peers); context != contextNone {
			return context, peers
		}
	}
	context := getNumericContext(peers)
	isBranch := c.Name == "if" || strings.HasPrefix(c.Name, "case")
	if context == contextInteger && !isBranch && slices.ContainsFunc(peers, func(e Expression) bool { return e.Type().Unsigned && listUntypedPlaceholders(e) == nil }) {
		context = contextUnsigned
	}
	return context, peers
}

func (f *Facts) recordParameterContexts(c *Call) {
	switch c.Name {
	case "=", "<=>", "<>", "<", "<=", ">", ">=":
		if slices.ContainsFunc(c.operandList, func(e Expression) bool { return e.Type().IsColumn && e.Type().Class() == sqlvalue.ClassDateTime }) {
			f.setContext(contextComparedDate, c.operandList)
		}
		fallthrough
	case "between", "in", "field":
		f.recordComparedOperands(c.operandList)
	case "case of":
		compared := []Expression{c.operandList[0]}
		for i := 1; i < len(c.operandList)-1; i += 2 {
			compared = append(compared, c.operandList[i])
		}
		f.recordComparedOperands(compared)
	case "+ interval", "- interval":
		if unit := c.Function.Arguments()[2].Known; unit != nil && slices.Contains(integerUnits, unit.Datum) {
			f.setContext(contextComparedInteger, c.operandList[1:2])
		}
	}
	if width := len(c.operandList) / 2; strings.HasPrefix(c.Name, RowCallPrefix) {
		for i := range width {
			f.recordComparedOperands([]Expression{c.operandList[i], c.operandList[width+i]})
		}
	}
	f.setContext(deriveParameterContext(c))
}

func (f *Facts) recordComparedOperands(operands []Expression) {
	switch numeric := getNumericContext(operands); {
	case slices.ContainsFunc(operands, func(e Expression) bool {
		kind := e.Type().Kind
		return !kind.IsInteger() && kind != catalog.KindDecimal && kind != sqlvalue.KindNull && listUntypedPlaceholders(e) == nil
	}):
	case numeric == contextInteger:
		f.setContext(contextComparedInteger, operands)
	case numeric == contextDecimal:
		f.setContext(contextComparedDecimal, operands)
	}
}

// RecordAssignment notes that value is stored in a column of type t. A bare placeholder is converted by the store itself.
func (f *Facts) RecordAssignment(value Expression, t *catalog.Type) {
	if _, isCall := value.(*Call); isCall && t.Kind.IsInteger() {
		f.setContext(contextComparedInteger, []Expression{value})
	} else if isCall && t.Kind == catalog.KindDecimal {
		f.setContext(contextComparedDecimal, []Expression{value})
	}
}

func (f *Facts) setContext(context parameterContext, operands []Expression) {
	for i := 0; i < len(operands) && context != contextNone; i++ {
		for _, placeholder := range listUntypedPlaceholders(operands[i]) {
			if f.Contexts == nil {
				f.Contexts = ParameterContexts{}
			}
			f.Contexts[placeholder.Index] = context
		}
	}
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

func (c parameterContext) convertValue(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	switch {
	case v.Type.Class() == sqlvalue.ClassString && c != contextComparedTime:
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
	case v.IsNull(): // It has the type of an earlier execution's string.
		return sqlvalue.Value{Type: sqlvalue.TypeNull}, true
	case !isString:
		return v, true
	case c == contextInteger, c == contextUnsigned, c == contextDecimal, c == contextDouble:
		return c.convertToNumber(state, v)
	case c == contextComparedInteger:
		return contextInteger.convertComparedNumber(state, v)
	case c == contextComparedDecimal:
		return contextDecimal.convertComparedNumber(state, v)
	case c == contextComparedDate:
		return removeDateSuffix(state, v), true
	case c == contextTime:
		return convertToTime(state, v)
	default:
		return c.convertToDate(state, v)
	}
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
	number := sqlvalue.Value{Type: decimalParameterTypes[sqlvalue.MaxScale]}
	if state.Try(func(trial *sqlvalue.Context) { number.Datum = trial.ToDecimal(v) }) {
		return number, true
	}
	double := sqlvalue.Value{Type: sqlvalue.TypeDouble}
	if isValid = state.Try(func(trial *sqlvalue.Context) { double.Datum = trial.ToDouble(v) }); c == contextDouble || isValid && text != "" {
		return double, isValid
	}
	if c == contextInteger || c == contextUnsigned {
		state.Try(func(trial *sqlvalue.Context) {
			number.Datum, number.Type = trial.ToInteger(v).Saturate(), sqlvalue.TypeSigned
		})
	}
	return number, false
}

// removeDateSuffix drops an invalid suffix of the string v, such as Z or +0000 UTC, which MySQL ignores even in a strict write.
func removeDateSuffix(state *State, v sqlvalue.Value) sqlvalue.Value {
	var date sqlvalue.DateTime
	isValid := false
	if state.Try(func(trial *sqlvalue.Context) {
		date, isValid = trial.ToComparedDateTime(v, sqlvalue.DateTextParameter)
		isValid = isValid && !trial.HasFailed()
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
	isValid = state.Try(func(trial *sqlvalue.Context) {
		if duration, hasValue := trial.ToTime(v); hasValue {
			converted.Datum = duration
		}
	})
	if parsed, isWhole := state.ParseTemporal(v, true, sqlvalue.DateRules{}); parsed.HasDate {
		isValid = isWhole
	}
	return converted, isValid
}

func (c parameterContext) convertToDate(state *State, v sqlvalue.Value) (converted sqlvalue.Value, isValid bool) {
	const minDateLength = len("2000-01-01")
	date, isValid := state.ParseTemporal(v, false, sqlvalue.DateRules{AllowInvalidDates: state.Mode.AllowInvalidDates})
	hasValue := isValid
	if !isValid {
		state.Try(func(trial *sqlvalue.Context) { date, hasValue = trial.ToDateTime(v, trial.GetDateRules()) })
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
