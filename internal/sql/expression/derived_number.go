package expression

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL parses the placeholder of COALESCE(?, document) as JSON only while each parameter fits the type that PREPARE has derived.
// Any other parameter makes it prepare the statement again, with the types of the values.

// derivedNumber is the numeric type that PREPARE derives for a placeholder. Its zero value holds no number.
type derivedNumber struct {
	class      sqlvalue.Class
	isUnsigned bool
}

func (d derivedNumber) canHold(class sqlvalue.Class, isUnsigned bool) bool {
	return class <= d.class && (d.class != sqlvalue.ClassInteger || isUnsigned == d.isUnsigned)
}

func (f *Properties) setDerivedNumber(operand Expression, number derivedNumber) {
	if isPlaceholder(operand) {
		if f.derivedNumbers == nil {
			f.derivedNumbers = map[int]derivedNumber{}
		}
		f.derivedNumbers[operand.(*Parameter).Index] = number
	}
}

// recordDerivedNumbers notes the type of each placeholder that c compares or combines with a number, and whether c parses one as JSON.
func (f *Properties) recordDerivedNumbers(c *Call) {
	if !slices.ContainsFunc(c.operandList, isPlaceholder) {
		return
	}
	f.parsesJSONPlaceholder = f.parsesJSONPlaceholder || c.Name == "cast as json"
	peers := ListPeerOperands(c.Name, c.operandList)
	if slices.Contains(comparisonNames, c.Name) {
		peers = c.operandList
	}
	typedIndex := slices.IndexFunc(peers, func(e Expression) bool { return listUntypedPlaceholders(e) == nil })
	if typedIndex >= 0 && peers[typedIndex].Type().IsNumber() {
		for _, peer := range peers {
			f.setDerivedNumber(peer, derivedNumber{peers[typedIndex].Type().Class(), peers[typedIndex].Type().Unsigned})
		}
	}
}

// RecordUpdatedValue notes the type that value, if it is a placeholder, takes from a column of type t in a SET clause.
func (f *Properties) RecordUpdatedValue(value Expression, t *catalog.Type) {
	switch f.setPreparedType(value, resolvedTypesByColumn[t.Kind]); {
	case t.Kind.IsText() && isPlaceholder(value):
		f.recordUse([]Expression{value}, useText)
	case t.Kind.IsInteger():
		f.setDerivedNumber(value, derivedNumber{sqlvalue.ClassInteger, t.Unsigned})
	case t.Kind == catalog.KindDecimal:
		f.setDerivedNumber(value, derivedNumber{class: sqlvalue.ClassDecimal})
	case t.Kind == catalog.KindDouble, t.Kind == catalog.KindFloat:
		f.setDerivedNumber(value, derivedNumber{class: sqlvalue.ClassDouble})
	}
}

// LosesJSONTypes reports whether a plan with properties parses a placeholder as JSON, although one of parameters or an earlier value
// does not fit its derived type. AssignNullTypes must have seen parameters.
func (h *ParameterHistory) LosesJSONTypes(properties *Properties, parameters []sqlvalue.Value) bool {
	for index := 0; properties.parsesJSONPlaceholder && index < len(parameters); index++ {
		class := getNumericClass(parameters[index])
		if h.classes != nil {
			class = max(class, h.classes[index])
		}
		if class != sqlvalue.ClassNull && !properties.derivedNumbers[index].canHold(class, h.types[index] != nil && h.types[index].Unsigned) {
			h.isPreparedAgain = true
		}
	}
	return h.isPreparedAgain
}
