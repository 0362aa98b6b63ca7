package expression

import (
	"iter"
	"math/bits"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Each placeholder of a statement that MySQL has prepared has a resolved type, at first the one that its context implies. An execution
// converts a text that is wholly a number, if that type is numeric. If any value then does not fit its type, MySQL prepares the statement
// again, and every placeholder gets the type of its value; a NULL gets that of its context. A text always fits.
//
// The type of a context is not always known here, so each placeholder has the set of types that it may have.

// resolvedTypes is a set of the constants below.
type resolvedTypes uint16

const (
	resolvedSigned resolvedTypes = 1 << iota
	resolvedUnsigned
	resolvedDecimal
	resolvedDouble
	resolvedText
	// resolvedTemporal takes any value. So does the type of a stored value or of a cast's operand, until the statement is prepared again.
	resolvedTemporal
	// resolvedYear takes an integer of either sign, and resolvedBit an unsigned one. They convert no text.
	resolvedYear
	resolvedBit
	// These take any value, but convert a text.
	inheritedSigned
	inheritedUnsigned
	inheritedDecimal
	inheritedDouble

	anyResolvedType = inheritedDouble<<1 - 1
	resolvedNumbers = anyResolvedType &^ (resolvedText | resolvedTemporal | resolvedYear | resolvedBit)
)

func (set resolvedTypes) all() iter.Seq[resolvedTypes] {
	return func(yield func(resolvedTypes) bool) {
		for ; set != 0 && yield(1<<bits.TrailingZeros16(uint16(set))); set &= set - 1 {
		}
	}
}

// getFittingTypes returns the types of the values that a placeholder of the single type t takes.
func (t resolvedTypes) getFittingTypes() resolvedTypes {
	switch t {
	case resolvedSigned, resolvedUnsigned, resolvedText:
		return t | resolvedText
	case resolvedBit:
		return resolvedUnsigned | resolvedText
	case resolvedYear:
		return resolvedSigned | resolvedUnsigned | resolvedText
	case resolvedDecimal:
		return resolvedSigned | resolvedUnsigned | resolvedDecimal | resolvedText
	case resolvedDouble:
		return anyResolvedType &^ resolvedTemporal
	}
	return anyResolvedType
}

func getResolvedType(class sqlvalue.Class, isUnsigned bool) resolvedTypes {
	switch class {
	case sqlvalue.ClassInteger:
		return generic.IfElse(isUnsigned, resolvedUnsigned, resolvedSigned)
	case sqlvalue.ClassDecimal:
		return resolvedDecimal
	case sqlvalue.ClassDouble:
		return resolvedDouble
	case sqlvalue.ClassString:
		return resolvedText
	}
	return resolvedTemporal
}

var decimalPattern = regexp.MustCompile(`^[0-9]{1,30}(\.[0-9]{0,20}|(\.[0-9]{0,20})?[eE][-+]?[0-9])$`)

// staysText reports whether MySQL leaves text unconverted, because it is not wholly a number.
func staysText(state *State, text sqlvalue.Value) bool {
	content, isString := text.Datum.(string)
	return isString && strings.Trim(content, " ") == "" || isInvalidNumber(state, text)
}

// getValueTypes returns the types that parameter, which is not NULL, may have after MySQL has converted it for the single type t.
func (t resolvedTypes) getValueTypes(state *State, parameter sqlvalue.Value) resolvedTypes {
	text, isText := parameter.Datum.(string)
	if !isText || !parameter.Type.Kind.IsText() || t&resolvedNumbers == 0 {
		return getResolvedType(parameter.Type.Class(), parameter.Type.Unsigned)
	}
	const maxSafeDigitCount = 18
	isUnsigned := t&(resolvedUnsigned|inheritedUnsigned) != 0
	digits, isNegative := strings.CutPrefix(strings.Trim(text, " "), "-")
	isInteger := digits != "" && len(digits) <= maxSafeDigitCount && (!isNegative || !isUnsigned) &&
		!strings.ContainsFunc(digits, func(digit rune) bool { return digit < '0' || digit > '9' })
	switch {
	case !isInteger && staysText(state, parameter):
		return resolvedText
	case !isInteger && !decimalPattern.MatchString(digits):
		return resolvedSigned | resolvedUnsigned | resolvedDecimal | resolvedDouble | resolvedText
	case t&(resolvedDouble|inheritedDouble) != 0:
		return resolvedDouble
	case t&(resolvedDecimal|inheritedDecimal) != 0, !isInteger:
		return resolvedDecimal
	}
	return generic.IfElse(isUnsigned, resolvedUnsigned, resolvedSigned)
}

var (
	resolvedTypesByCast = map[string]resolvedTypes{
		"cast as signed": inheritedSigned, "cast as unsigned": inheritedUnsigned, "cast as decimal": inheritedDecimal, "cast as double": inheritedDouble,
		"cast as char": resolvedTemporal, "cast as binary": resolvedTemporal, "cast as date": resolvedTemporal, "cast as datetime": resolvedTemporal, "cast as time": resolvedTemporal,
	}
	resolvedTypesByColumn = map[catalog.Kind]resolvedTypes{
		catalog.KindDate: resolvedTemporal, catalog.KindDateTime: resolvedTemporal, catalog.KindTimestamp: resolvedTemporal, catalog.KindTime: resolvedTemporal,
		catalog.KindEnum: resolvedText, catalog.KindSet: resolvedText, catalog.KindYear: resolvedYear, catalog.KindBit: resolvedBit,
		catalog.KindJSON: resolvedText,
	}
	resolvedTypesByContext = map[parameterContext]resolvedTypes{
		contextInteger: resolvedSigned, contextComparedInteger: resolvedSigned, contextIntegerOperand: resolvedSigned, contextIntervalCount: resolvedSigned,
		contextDerivedInteger: resolvedSigned, contextUnsigned: resolvedUnsigned, contextDerivedUnsigned: resolvedUnsigned,
		contextDecimal: resolvedDecimal, contextComparedDecimal: resolvedDecimal, contextDouble: resolvedDouble, contextDoubleOperand: resolvedDouble,
		contextComparedDate: resolvedTemporal, contextComparedDay: resolvedTemporal, contextListedDate: resolvedTemporal, contextListedDay: resolvedTemporal,
	}
)

// setPreparedType notes t, unless it is zero, if operand is a placeholder.
func (f *Properties) setPreparedType(operand Expression, t resolvedTypes) {
	if placeholders := listUntypedPlaceholders(operand); t != 0 && len(operand.Operands()) == 0 && placeholders != nil {
		if f.preparedTypes == nil {
			f.preparedTypes = map[int]resolvedTypes{}
		}
		f.preparedTypes[placeholders[0].Index] = t
	}
}

func (f *Properties) recordPreparedTypes(c *Call) {
	if len(c.operandList) > 0 && len(c.operandList[0].Operands()) == 0 {
		f.setPreparedType(c.operandList[0], generic.IfElse(c.Name == "if", resolvedSigned, resolvedTypesByCast[c.Name]))
	}
}

// getPreparedTypes returns the types that the context of a placeholder may imply.
func (f *Properties) getPreparedTypes(index int) resolvedTypes {
	use, isUsed := f.parameterUses[index]
	switch number := f.derivedNumbers[index]; {
	case f.preparedTypes[index] != 0:
		return f.preparedTypes[index]
	case number.class != sqlvalue.ClassNull:
		return getResolvedType(number.class, number.isUnsigned)
	case resolvedTypesByContext[f.Contexts[index]] != 0:
		return resolvedTypesByContext[f.Contexts[index]]
	case isUsed && (use == useText || use == useCompared):
		return resolvedText
	}
	return anyResolvedType
}

// Repreparation says whether an execution makes MySQL prepare the statement again. It is certain if just one field is true.
type Repreparation struct{ mayHappen, mayBeOmitted bool }

// IsCertain reports whether MySQL prepares the statement again.
func (r Repreparation) IsCertain() bool { return r.mayHappen && !r.mayBeOmitted }

// Resolve advances the resolved types by one execution of a plan with properties. It must precede IsUnchanged.
func (h *ParameterHistory) Resolve(state *State, properties *Properties, parameters []sqlvalue.Value) Repreparation {
	repreparation := Repreparation{mayBeOmitted: true}
	if len(properties.parameterUses) == 0 { // No earlier type changes a value.
		return repreparation
	}
	for index := len(h.resolved); index < len(parameters); index++ {
		switch {
		case h.classes == nil:
			h.resolved = append(h.resolved, properties.getPreparedTypes(index))
		case h.classes[index] == sqlvalue.ClassNull: // The history has come from another node.
			h.resolved = append(h.resolved, properties.getPreparedTypes(index)|resolvedText)
		default:
			h.resolved = append(h.resolved, getResolvedType(h.classes[index], h.types[index] != nil && h.types[index].Unsigned))
		}
	}
	for index, parameter := range parameters {
		mayFit := parameter.IsNull()
		for t := range h.resolved[index].all() {
			if !parameter.IsNull() {
				valueTypes := t.getValueTypes(state, parameter)
				mayFit = mayFit || valueTypes&t.getFittingTypes() != 0
				repreparation.mayHappen = repreparation.mayHappen || valueTypes&^t.getFittingTypes() != 0
			}
		}
		repreparation.mayBeOmitted = repreparation.mayBeOmitted && mayFit
	}
	for index := 0; repreparation.mayHappen && index < len(parameters); index++ {
		next := generic.IfElse(repreparation.mayBeOmitted, h.resolved[index], 0)
		for t := range h.resolved[index].all() {
			if parameters[index].IsNull() {
				next |= properties.getPreparedTypes(index)
			} else {
				next |= t.getValueTypes(state, parameters[index])
			}
		}
		h.resolved[index] = next
	}
	return repreparation
}
