package expression

import (
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// parameterUse says how the type that a placeholder had in earlier executions changes what it means.
type parameterUse uint8

const (
	// useNumber is an operand beside a number.
	useNumber parameterUse = iota
	// useCompared is an operand that is compared with a string. A number of any class compares with that as a DOUBLE.
	useCompared
	// useBitOperand is an operand of a bit operator beside a BIT or text. After any number, a string is converted to a number.
	useBitOperand
	// useYearBitOperand is useBitOperand beside a YEAR, where an earlier integer changes nothing.
	useYearBitOperand
	// useListedInteger is useNumber in IN or BETWEEN of an integer column, where an index range has all digits of a number.
	useListedInteger
	// useText is an operand that is read as text. It is not converted, but a number makes MySQL resolve the statement again.
	useText
	// useCastText is useText in a cast, where the first value may also be a number.
	useCastText
	// useAnyType is any other operand.
	useAnyType
)

func (u parameterUse) isBesideNumber() bool { return u == useNumber || u == useListedInteger }

// textOperandFunctions read their operands as text, although their result is a number.
var textOperandFunctions = []string{
	"like", "find_in_set", "instr", "locate", "position", "strcmp", "char_length", "character_length", "length", "octet_length", "bit_length",
	"ascii", "ord", "crc32", "inet_aton", "regexp_instr", "regexp_like", "posix regexp",
}

// temporalOperandFunctions read their operands as dates or times, although their result is a number.
var temporalOperandFunctions = []string{
	"year", "quarter", "month", "week", "weekofyear", "yearweek", "day", "dayofmonth", "dayofyear", "dayofweek", "weekday", "hour", "minute", "second",
	"microsecond", "extract", "to_days", "to_seconds", "time_to_sec", "unix_timestamp", "datediff", "timestampdiff",
}

func (f *Properties) recordParameterUses(c *Call) {
	hasOperand := func(predicate func(*sqlvalue.Type) bool) bool {
		for i, argument := range c.Function.Arguments() {
			if _, isParameter := c.operandList[i].(*Parameter); !isParameter && predicate(argument.Type) {
				return true
			}
		}
		return false
	}
	if !slices.ContainsFunc(c.Function.Arguments(), func(argument builtin.Argument) bool { return argument.IsParameter }) &&
		!slices.ContainsFunc(c.operandList, func(e Expression) bool { _, isInvalid := e.(*InvalidParameter); return isInvalid }) {
		return
	}
	use := useAnyType
	switch {
	case c.Name == "cast as char", c.Name == "cast as binary":
		use = useCastText
	case strings.HasPrefix(c.Name, "cast as"), slices.Contains(temporalOperandFunctions, c.Name), c.Function.Type.Kind.IsTemporal(),
		hasOperand(func(t *sqlvalue.Type) bool { return t.Kind.IsTemporal() }):
		return
	case slices.Contains(textOperandFunctions, c.Name), c.Function.Type.Class() == sqlvalue.ClassString:
		use = useText
	case (c.Name == "in" || c.Name == "between") && c.operandList[0].Type().IsColumn && c.operandList[0].Type().Kind.IsInteger():
		use = useListedInteger
	case hasOperand((*sqlvalue.Type).IsNumber), c.Function.Type.IsNumber() && !c.Function.Type.IsBoolean:
		use = useNumber
	case slices.Contains([]string{"=", "<=>", "<", "<=", ">", ">=", "in", "between"}, c.Name) &&
		hasOperand(func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassString }):
		use = useCompared
	}
	f.recordUse(c.operandList, use)
}

func (f *Properties) recordBitOperandUse(operand, other Expression) {
	if invalid, isInvalid := operand.(*InvalidParameter); isInvalid {
		operand = &invalid.Parameter
	}
	switch kind := other.Type().Kind; {
	case !isPlaceholder(operand) || isPlaceholder(other):
	case kind == catalog.KindYear:
		f.recordUse([]Expression{operand}, useYearBitOperand)
	case kind == catalog.KindBit, kind.IsText():
		f.recordUse([]Expression{operand}, useBitOperand)
	}
}

func (f *Properties) recordUse(operands []Expression, use parameterUse) {
	for _, operand := range operands {
		if invalid, isInvalid := operand.(*InvalidParameter); isInvalid && use.isBesideNumber() {
			operand = &invalid.Parameter
		}
		if parameter, isParameter := operand.(*Parameter); isParameter {
			if f.parameterUses == nil {
				f.parameterUses = map[int]parameterUse{}
			}
			f.parameterUses[parameter.Index] = use
		}
	}
}

// ParameterHistory holds the numeric classes that the placeholders of one prepared statement have had. MySQL resolves the
// statement again if a parameter has a wider class than before, but converts one of a narrower class, or a string, to the
// earlier class. So after an execution with 1.5e0, the parameter 1 in ? / 3 is a DOUBLE too.
type ParameterHistory struct {
	// classes holds ClassNull for a placeholder that was not a number.
	classes []sqlvalue.Class
	// types holds the type of the last value other than NULL, or nil.
	types []*sqlvalue.Type
	// isPreparedAgain is the last result of LosesJSONTypes. It is not encoded, because classes and types imply it unless a parameter has changed its sign.
	isPreparedAgain bool
	// resolved is not encoded, so Resolve estimates it after a move of the session.
	resolved []resolvedTypes
}

// AssignNullTypes gives each NULL in parameters the type that its placeholder had before.
func (h *ParameterHistory) AssignNullTypes(parameters []sqlvalue.Value) {
	if h.types == nil {
		h.types = make([]*sqlvalue.Type, len(parameters))
	}
	for i, parameter := range parameters {
		if !parameter.IsNull() {
			h.types[i] = parameter.Type
		} else if h.types[i] != nil {
			parameters[i].Type = h.types[i]
		}
	}
}

func getNumericClass(parameter sqlvalue.Value) sqlvalue.Class {
	if t := parameter.Type; parameter.Datum != nil && t.IsNumber() {
		return t.Class()
	}
	return sqlvalue.ClassNull
}

// IsUnchanged reports whether each parameter is NULL or has its earlier class, in which case Convert would do nothing.
func (h *ParameterHistory) IsUnchanged(parameters []sqlvalue.Value, repreparation Repreparation) bool {
	if h.classes == nil {
		h.reset(parameters)
	} else if repreparation.IsCertain() {
		return false
	}
	for i, parameter := range parameters {
		if parameter.Datum != nil && getNumericClass(parameter) != h.classes[i] {
			return false
		}
	}
	return true
}

func (h *ParameterHistory) reset(parameters []sqlvalue.Value) {
	h.classes = h.classes[:0]
	for _, parameter := range parameters {
		h.classes = append(h.classes, getNumericClass(parameter))
	}
}

// widenClasses gives each placeholder the class of its value, if any parameter makes MySQL resolve the statement again.
// If repreparation is uncertain, the classes decide.
func (h *ParameterHistory) widenClasses(state *State, properties *Properties, parameters []sqlvalue.Value, repreparation Repreparation) {
	classes, isWider := make([]sqlvalue.Class, len(parameters)), false
	for index, parameter := range parameters {
		previous, derived := h.classes[index], properties.derivedNumbers[index].class
		classes[index] = getConvertedClass(state, parameter, previous)
		switch use, isUsed := properties.parameterUses[index]; {
		case previous == sqlvalue.ClassNull && derived != sqlvalue.ClassNull: // It still has the class that PREPARE derived.
			if class := getConvertedClass(state, parameter, derived); class > derived {
				classes[index], isWider = class, true
			}
			continue
		case (!isUsed || use == useCastText) && previous == sqlvalue.ClassNull: // It has the type of its column or cast, which takes any value.
			continue
		case use == useAnyType, use == useBitOperand, use == useYearBitOperand: // Convert refuses a text for the first, and a YEAR truncates one.
			classes[index] = getNumericClass(parameter)
		case isUsed && use == useCompared && !parameter.IsNull() && parameter.Type.Kind.IsText() && staysText(state, parameter):
			classes[index] = sqlvalue.ClassNull
		case isUsed && use.isBesideNumber(): // It has a numeric class from the start, and every one holds an integer.
			previous = max(previous, sqlvalue.ClassInteger)
		}
		isWider = isWider || classes[index] > previous
	}
	if repreparation.IsCertain() || isWider && (repreparation.mayHappen || h.resolved == nil) {
		h.classes = classes
	}
}

// getConvertedClass is getNumericClass after MySQL has converted a text that is wholly a number to the class of its placeholder.
func getConvertedClass(state *State, parameter sqlvalue.Value, previous sqlvalue.Class) sqlvalue.Class {
	if previous == sqlvalue.ClassNull || parameter.IsNull() || !parameter.Type.Kind.IsText() || isInvalidNumber(state, parameter) {
		return getNumericClass(parameter)
	}
	var number sqlvalue.Decimal
	if state.Try(func(dryRun *sqlvalue.Context) { number = dryRun.ToDecimal(parameter) }) && number.Equal(number.Round(0)) {
		return previous
	}
	return max(previous, sqlvalue.ClassDecimal)
}

// Convert returns parameters in the classes that MySQL gives them in a plan with facts. It does not modify parameters.
func (h *ParameterHistory) Convert(state *State, properties *Properties, parameters []sqlvalue.Value, repreparation Repreparation) ([]sqlvalue.Value, error) {
	h.widenClasses(state, properties, parameters, repreparation)
	converted := slices.Clone(parameters)
	for index, use := range properties.parameterUses {
		v, class := parameters[index], h.classes[index]
		switch {
		case use == useCompared && !state.IsStrict && h.resolved[index]&resolvedText != 0 && h.resolved[index]&resolvedNumbers != 0 &&
			!v.IsNull() && v.Type.Kind.IsText() && staysText(state, v):
			// As the number 0, the text would match every row that is no number.
			return nil, sqlerror.NewUnsupported("a string for parameter %d, which was a number in an earlier execution, while another parameter changes its type; "+
				"prepare the statement again", index+1)
		case use == useText || use == useCastText || v.IsNull() || class <= getNumericClass(parameters[index]):
		case use == useListedInteger && v.Type.IsNumber() && math.Abs(state.ToDouble(v)) >= 1<<53:
		case use.isBesideNumber() && (class == sqlvalue.ClassDouble || class == sqlvalue.ClassDecimal && properties.Contexts[index].isInteger()) &&
			v.Type.Kind.IsText() && isInvalidNumber(state, v):
			number, _ := ParameterContexts{0: numericContexts[class]}.Convert(state, []sqlvalue.Value{v})
			converted[index] = number[0]
		case class == sqlvalue.ClassDouble && (use != useAnyType || v.Type.IsNumber()), use == useCompared && !v.Type.IsNumber():
			converted[index] = sqlvalue.Value{Datum: state.ToDouble(v), Type: sqlvalue.TypeDouble}
		case class == sqlvalue.ClassDecimal && v.Type.IsNumber():
			converted[index] = sqlvalue.Value{Datum: state.ToDecimal(v), Type: decimalParameterTypes[0]}
		case (use == useBitOperand || use == useYearBitOperand && class == sqlvalue.ClassDecimal) && v.Type.Kind.IsText():
			converted[index] = sqlvalue.Value{Datum: state.ToDecimal(v), Type: decimalParameterTypes[sqlvalue.MaxScale]}
		case use == useAnyType:
			return nil, sqlerror.NewUnsupported("a string for parameter %d, which was a number in an earlier execution; prepare the statement again", index+1)
		}
	}
	return converted, state.TakeError()
}

func isInvalidNumber(state *State, text sqlvalue.Value) bool {
	_, isValid := contextDouble.convertValue(state, text)
	return !isValid
}
