package expression

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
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
	// contextValidDate converts each string or number that is wholly a date, such as '10:11:12' for 2010-11-12, and keeps any other.
	contextValidDate
	// contextValidTime is like contextValidDate, but takes an ambiguous value for a time.
	contextValidTime
	// contextTimeOperand is contextTime that also converts a number, for the first operand of ADDTIME and SUBTIME.
	contextTimeOperand
	// The contexts of comparisons leave an invalid string to builtin.Comparator, which only warns in the key of a lookup.
	contextComparedInteger
	contextComparedDecimal
	contextComparedDate
	// contextListedDate converts only a number. It applies where contextComparedDate does not, as in BETWEEN and IN.
	contextListedDate
	// contextNullSafeDate is contextComparedDate for <=>. It keeps a number that is no date, which as NULL would match other rows.
	contextNullSafeDate
	// contextComparedTime converts only a DATETIME, and a string that is not wholly a time.
	contextComparedTime
	// contextTruncatedInteger is that of a YEAR or BIT. A string without a sign ends at its decimal point, and the client is not told to send an integer.
	contextTruncatedInteger
	// contextIntegerOperand is contextComparedInteger that also holds an unsigned integer, for integerOperandIndexes.
	contextIntegerOperand
	// contextSignedOperand is contextComparedInteger for CAST to SIGNED.
	contextSignedOperand
	// contextValidInteger is contextIntegerOperand that also keeps a blank string, for the digits of CONV.
	contextValidInteger
	// contextDecimalOperand is contextDecimal for the operand of FLOOR and CEILING.
	contextDecimalOperand
	// contextDoubleOperand makes a string a DOUBLE, even if a DECIMAL could hold it.
	contextDoubleOperand
	// contextSeconds converts only an integer or a DECIMAL, to a DECIMAL with microseconds.
	contextSeconds
	// These are contextInteger for the operands of a quotient; see markQuotients.
	contextQuotient
	contextStoredQuotient
	contextFlooredQuotient
	contextCeiledQuotient
	// These are contextDecimal and contextDouble for the operands of a quotient. They also convert an integer or a DECIMAL.
	contextDecimalQuotient
	contextDoubleQuotient
	// These are contextUnsigned for the operands of a quotient.
	contextUnsignedQuotient
	contextStoredUnsignedQuotient
	// contextUnconverted keeps the operands of a quotient in the classes that the client sent.
	contextUnconverted
	// These are contextComparedDate and contextListedDate beside a DATE; see hasZeroBesideDate.
	contextComparedDay
	contextListedDay
	// contextDividedInteger is contextInteger for an operand of a division by or of a typed integer. An invalid string keeps its fraction.
	contextDividedInteger
	// These are contextInteger and contextUnsigned where the versions that derive no types keep the string.
	contextDerivedInteger
	contextDerivedUnsigned
	// contextValidDecimal is contextDecimal that keeps an invalid string.
	contextValidDecimal
	// contextStoredTime is contextTime for the result of NULLIF in a TIME column. No other context replaces it.
	contextStoredTime
	// contextIntervalCount is contextComparedInteger where the versions that derive no types take the leading integer of any string.
	contextIntervalCount
)

var numericContexts = map[sqlvalue.Class]parameterContext{
	sqlvalue.ClassInteger: contextInteger, sqlvalue.ClassDecimal: contextDecimal, sqlvalue.ClassDouble: contextDouble,
}

// ParameterContexts maps the index of a placeholder to the type that its function or the operands beside it imply. MySQL
// converts a string parameter to that type, so that balance + ? is exact for drivers that send numbers as text.
type ParameterContexts map[int]parameterContext

// ListPeerOperands returns the operands of the named function that share one type.
func ListPeerOperands(name string, operands []Expression) (peers []Expression) {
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

// HasPlaceholder reports whether e has a placeholder outside its subqueries.
func HasPlaceholder(e Expression) bool { return Contains(e, isPlaceholder) }

// listBarePlaceholders returns the operands that are placeholders themselves.
func listBarePlaceholders(operands []Expression) []Expression {
	return slices.DeleteFunc(slices.Clone(operands), func(e Expression) bool { return len(e.Operands()) > 0 || listUntypedPlaceholders(e) == nil })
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
	for _, peer := range slices.Backward(ListPeerOperands(call.Name, call.operandList)) {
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
	peers := ListPeerOperands(c.Name, c.operandList)
	switch c.Name {
	case "+ interval", "- interval":
		if unit := c.Function.Arguments()[2].Known; unit != nil && !slices.Contains(dateUnits, unit.Datum) {
			return contextDateTime, c.operandList[:1]
		}
		return contextDate, c.operandList[:1]
	case "round", "truncate", "format":
		return contextDecimal, c.operandList[:1]
	case "from_unixtime", "sec_to_time":
		if isUntypedQuotient(c.operandList[0]) {
			return contextDecimal, c.operandList[:1]
		}
		return contextSeconds, listBarePlaceholders(c.operandList[:1])
	case "hour", "minute", "second", "microsecond", "time":
		return contextDateOrTime, c.operandList
	case "extract", "time_format":
		return contextValidDate, listBarePlaceholders(c.operandList[:1])
	case "addtime", "subtime":
		return contextTimeOperand, listBarePlaceholders(c.operandList[:1])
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
	if context != contextInteger || isBranch || !hasUnsignedOperand(peers) {
		return context, peers
	}
	if slices.ContainsFunc(peers, func(e Expression) bool { return e.Type().Kind.IsInteger() && listUntypedPlaceholders(e) == nil }) {
		return contextUnsigned, peers
	}
	if c.Name == "/" {
		return contextDecimal, peers
	}
	return contextTruncatedInteger, peers
}

func hasUnsignedOperand(operands []Expression) bool {
	return slices.ContainsFunc(operands, func(e Expression) bool { return e.Type().Unsigned && listUntypedPlaceholders(e) == nil })
}

// integerOperandIndexes has the operands that a function reads as integers. MySQL rounds a string parameter there, but truncates a literal.
var integerOperandIndexes = map[string][]int{
	"<<": {1}, ">>": {1},
	"left": {1}, "right": {1}, "substring": {1, 2}, "substr": {1, 2}, "mid": {1, 2}, "substring_index": {2}, "insert": {1, 2}, "locate": {2},
	"repeat": {1}, "space": {0}, "lpad": {1}, "rpad": {1}, "elt": {0}, "make_set": {0}, "export_set": {0, 4}, "conv": {1, 2}, "inet_ntoa": {0},
	"regexp_instr": {2, 3, 4}, "regexp_substr": {2, 3}, "regexp_replace": {3, 4}, "round": {1}, "truncate": {1}, "format": {1},
	"makedate": {0, 1}, "maketime": {0, 1}, "from_days": {0}, "period_add": {0, 1}, "period_diff": {0, 1}, "week": {1}, "yearweek": {1},
}

func (f *Properties) recordParameterContexts(c *Call) {
	switch c.Name {
	case "=", "<=>", "<>", "<", "<=", ">", ">=":
		if f.recordComparedOperands(c.operandList); c.Name != "<=>" {
			f.recordListedDates(c.operandList)
		}
		if slices.ContainsFunc(c.operandList, func(e Expression) bool { return e.Type().IsColumn && e.Type().Class() == sqlvalue.ClassDateTime }) {
			context := generic.IfElse(getTemporalContext(c.operandList) == contextDate, contextComparedDay, contextComparedDate)
			f.setContext(generic.IfElse(c.Name == "<=>", contextNullSafeDate, context), c.operandList)
		}
	case "between":
		f.recordListedDates(c.operandList)
		fallthrough
	case "field":
		f.recordComparedOperands(c.operandList)
	case "in":
		f.recordListedDates(c.operandList)
		// builtin.Comparator converts a constant list to the type of a TIME column.
		if f.recordComparedOperands(c.operandList); slices.ContainsFunc(c.operandList[1:], func(e Expression) bool { return !IsConstant(e) }) {
			f.recordComparedTimes(c.operandList)
		}
	case "nullif":
		f.recordComparedTimes(c.operandList)
		f.setContext(getNullIfContext(c.operandList), listBarePlaceholders(c.operandList[:1]))
	case "bin", "oct", "conv":
		f.setContext(contextValidInteger, listBarePlaceholders(c.operandList[:1]))
	case "char":
		f.recordIntegerOperands(contextIntegerOperand, c.operandList)
	case "cast as unsigned":
		f.setContext(generic.IfElse(len(c.operandList[0].Operands()) > 0, contextDerivedUnsigned, contextIntegerOperand), c.operandList[:1])
		f.markQuotients(contextStoredQuotient, c.operandList[:1])
	case "&", "|", "^":
		f.recordBitOperands(c.operandList)
	case "cast as year":
		f.setContext(contextTruncatedInteger, c.operandList)
	case "cast as signed":
		f.setContext(contextSignedOperand, c.operandList)
		f.markQuotients(contextStoredQuotient, c.operandList)
	case "case of":
		compared := []Expression{c.operandList[0]}
		for i := 1; i < len(c.operandList)-1; i += 2 {
			compared = append(compared, c.operandList[i])
		}
		f.recordComparedOperands(compared)
		f.recordComparedTimes(compared)
	case "+ interval", "- interval":
		if unit := c.Function.Arguments()[2].Known; unit != nil && slices.Contains(integerUnits, unit.Datum) {
			f.recordIntegerOperands(contextIntervalCount, c.operandList[1:2])
		} else if unit != nil && unit.Datum == "second" && isUntypedQuotient(c.operandList[1]) {
			f.setContext(contextDecimal, c.operandList[1:2])
		}
	}
	if width := len(c.operandList) / 2; strings.HasPrefix(c.Name, RowCallPrefix) {
		for i := range width {
			pair := []Expression{c.operandList[i], c.operandList[width+i]}
			if f.recordComparedOperands(pair); !strings.HasSuffix(c.Name, "<=>") {
				f.recordListedDates(pair)
			}
			f.recordComparedTimes(pair)
		}
	}
	for _, index := range integerOperandIndexes[c.Name] {
		if index < len(c.operandList) {
			f.recordIntegerOperands(contextIntegerOperand, c.operandList[index:index+1])
		}
	}
	f.recordIntegerParts(c)
	context, peers := deriveParameterContext(c)
	if f.setContext(context, peers); context == contextInteger && c.Name != "div" && !hasUnsignedOperand(peers) {
		if c.Name == "/" {
			f.setContext(contextDividedInteger, listBarePlaceholders(peers))
		}
		f.markQuotients(contextQuotient, peers)
	}
	f.recordQuotientContexts(c)
	if c.Name != "div" {
		f.recordRoundedQuotients(ListPeerOperands(c.Name, c.operandList))
	}
}

// getNullIfContext returns the context of a placeholder that is the first of the operands of NULLIF.
func getNullIfContext(operands []Expression) parameterContext {
	switch temporal, kind := getTemporalContext(operands), operands[1].Type().Kind; {
	case temporal != contextNone:
		return generic.IfElse(temporal == contextTime, contextValidTime, contextValidDate)
	case listUntypedPlaceholders(operands[1]) != nil:
		return contextNone
	case kind.IsInteger():
		return generic.IfElse(hasUnsignedOperand(operands), contextDerivedUnsigned, contextDerivedInteger)
	case kind == catalog.KindDecimal:
		return contextValidDecimal
	}
	return contextNone
}

// recordIntegerOperands is for operands that a function rounds to integers.
func (f *Properties) recordIntegerOperands(context parameterContext, operands []Expression) {
	f.setContext(context, operands)
	f.markQuotients(contextStoredQuotient, operands)
	for i, operand := range operands {
		if isPlaceholder(operand) {
			f.recordUse(operands[i:i+1], useNumber)
		}
	}
}

// findIntegerPartOperand returns the operand of e if e is FLOOR or CEILING and only placeholders decide its type, or else nil.
func findIntegerPartOperand(e Expression) Expression {
	if call, isCall := e.(*Call); isCall && (call.Name == "floor" || call.Name == "ceiling") && listUntypedPlaceholders(call.operandList[0]) != nil {
		return call.operandList[0]
	}
	return nil
}

// recordIntegerParts makes FLOOR(?) and CEILING(?) exact numbers if c expects those, or has them beside one.
func (f *Properties) recordIntegerParts(c *Call) {
	isIntegerPart := func(e Expression) bool {
		operand := findIntegerPartOperand(e)
		return operand != nil && len(operand.Operands()) == 0
	}
	if !slices.ContainsFunc(c.operandList, isIntegerPart) {
		return
	}
	peers := ListPeerOperands(c.Name, c.operandList)
	if context, _ := deriveParameterContext(c); peers == nil && (context == contextDecimal || context == contextSeconds) {
		peers = c.operandList[:1]
	} else if context := getNumericContext(slices.DeleteFunc(slices.Clone(peers), isIntegerPart)); context != contextInteger && context != contextDecimal {
		return
	}
	for _, peer := range peers {
		if isIntegerPart(peer) {
			f.setContext(contextDecimalOperand, peer.Operands())
		}
	}
}

// recordBitOperands gives a placeholder among the two operands of a bit operator the type of the other one.
func (f *Properties) recordBitOperands(operands []Expression) {
	for i, other := range []Expression{operands[1], operands[0]} {
		switch t, operand := other.Type(), operands[i:i+1]; {
		case listUntypedPlaceholders(other) != nil, t.Kind.IsInteger(), t.Kind == catalog.KindDecimal:
			f.setContext(contextIntegerOperand, operand)
		case t.Kind == catalog.KindBit, t.Kind == catalog.KindYear:
			f.setContext(contextTruncatedInteger, operand)
		case t.Class() == sqlvalue.ClassDouble:
			f.setContext(contextDoubleOperand, operand)
		}
		f.recordBitOperandUse(operands[i], other)
	}
}

// RecordWindowFunction notes the contexts of the value and the default of LAG and LEAD, which share one type.
func (f *Properties) RecordWindowFunction(function *Aggregate) {
	if IsWindowFunction(function.Name) && len(function.Arguments) == 3 {
		peers := []Expression{function.Arguments[0], function.Arguments[2]}
		context := cmp.Or(getTemporalContext(peers), getNumericContext(peers))
		if context == contextInteger { // MySQL takes these placeholders for unsigned.
			context = contextUnsigned
		}
		f.setContext(context, peers)
	}
}

// recordComparedTimes is for a comparison in which builtin.Comparator does not convert every parameter beside a TIME.
func (f *Properties) recordComparedTimes(operands []Expression) {
	if getTemporalContext(operands) == contextTime {
		f.setContext(contextTime, operands)
	}
}

// recordListedDates gives contextListedDate to the placeholders among operands that are compared with a date.
func (f *Properties) recordListedDates(operands []Expression) {
	firstTyped := slices.IndexFunc(operands, func(e Expression) bool { return listUntypedPlaceholders(e) == nil })
	if context := getTemporalContext(operands); context == contextDate || context == contextDateTime ||
		firstTyped >= 0 && operands[firstTyped].Type().Class() == sqlvalue.ClassDateTime {
		f.setContext(generic.IfElse(context != contextDateTime && operands[firstTyped].Type().Kind == catalog.KindDate, contextListedDay, contextListedDate), slices.DeleteFunc(slices.Clone(operands), func(e Expression) bool { return len(e.Operands()) > 0 }))
	}
}

func (f *Properties) recordComparedOperands(operands []Expression) {
	f.recordRoundedQuotients(operands)
	switch numeric := getNumericContext(operands); {
	case slices.ContainsFunc(operands, func(e Expression) bool {
		kind := e.Type().Kind
		return !kind.IsInteger() && kind != catalog.KindDecimal && kind != sqlvalue.KindNull && listUntypedPlaceholders(e) == nil
	}):
	case numeric == contextInteger:
		if f.setContext(contextComparedInteger, operands); !hasUnsignedOperand(operands) {
			f.markQuotients(contextQuotient, operands)
		}
	case numeric == contextDecimal:
		f.setContext(contextComparedDecimal, operands)
	}
}

// RecordStoredValue is the part of RecordAssignment that also applies to the select list of INSERT ... SELECT.
func (f *Properties) RecordStoredValue(value Expression, t *catalog.Type) {
	f.RecordStoredText(value, t)
	if call, isCall := value.(*Call); isCall && call.Name == "nullif" && t.Kind == catalog.KindTime && getTemporalContext(call.operandList) == contextTime {
		f.setContext(contextStoredTime, listBarePlaceholders(call.operandList[:1]))
	}
}

// RecordAssignment notes that value is stored in a column of type t. A bare placeholder is converted by the store itself.
func (f *Properties) RecordAssignment(value Expression, t *catalog.Type) {
	f.RecordStoredValue(value, t)
	if _, isCall := value.(*Call); isCall && t.Kind.IsInteger() {
		f.setContext(contextComparedInteger, []Expression{value})
		f.markQuotients(generic.IfElse(t.Unsigned, contextStoredUnsignedQuotient, contextStoredQuotient), []Expression{value})
		f.markRoundedQuotient(value, t.Unsigned)
	} else if isCall && t.Kind == catalog.KindDecimal {
		f.setContext(contextComparedDecimal, []Expression{value})
	} else if t.Kind != catalog.KindDouble && t.Kind != catalog.KindFloat && isUntypedQuotient(value) {
		f.setContext(contextUnconverted, []Expression{value})
	}
}

func (f *Properties) setContext(context parameterContext, operands []Expression) {
	for i := 0; i < len(operands) && context != contextNone; i++ {
		for _, placeholder := range listUntypedPlaceholders(operands[i]) {
			if f.Contexts == nil {
				f.Contexts = ParameterContexts{}
			}
			if f.Contexts[placeholder.Index] != contextStoredTime {
				f.Contexts[placeholder.Index] = context
			}
		}
	}
}
