package expression

import (
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL keeps the type that a user variable had at PREPARE, or at a routine's first call, but each function decides whether it
// converts the present value to that type. For the changes of type below, a read here has the present type instead,
// except in the functions that ConvertRetypedVariables knows.

type retyping uint8

const (
	notRetyped retyping = iota
	// retypedFromUnset has the type of the operands beside it in MySQL.
	retypedFromUnset
	// retypedFromNull is a binary string in MySQL.
	retypedFromNull
	// retypedFromDecimal is text now.
	retypedFromDecimal
)

func classifyRetyping(t, firstType *sqlvalue.Type) retyping {
	switch {
	case t == firstType || t.Kind == sqlvalue.KindNull:
		return notRetyped
	case firstType == UnsetVariableType:
		return retypedFromUnset
	case firstType == sqlvalue.TypeNull:
		return retypedFromNull
	case firstType.Class() == sqlvalue.ClassDecimal:
		return retypedFromDecimal
	}
	return notRetyped
}

var (
	// orderingFunctions compare their operands as text or as numbers, depending on all of their types.
	orderingFunctions = slices.Concat(comparisonNames, []string{"greatest", "least", "case of", "field"})
	// integerContextFunctions make an unset variable beside integers an integer.
	integerContextFunctions = slices.Concat(orderingFunctions, []string{"+", "-", "*", "div", "%", "mod", "coalesce", "ifnull", "if"})
)

// ConvertRetypedVariables returns the operands of the named function, with each such variable in the type in which MySQL reads it there.
func ConvertRetypedVariables(name string, operands []Expression) []Expression {
	converted := operands
	for index, operand := range operands {
		variable, isVariable := operand.(*UserVariable)
		if !isVariable || variable.retyping == notRetyped || variable.IsAssigned || slices.ContainsFunc(operands, IsRow) {
			continue
		}
		reader, peers := name, operands
		if results := ListPeerOperands(name, operands); (name == "case" || name == "case of") && slices.Contains(results, operand) {
			reader, peers = "if", results
		} else if name == "case of" {
			peers = slices.DeleteFunc(slices.Clone(operands), func(peer Expression) bool { return slices.Contains(results, peer) })
		}
		if t := variable.selectReadType(reader, listPeerTypes(peers)); t != nil {
			adopted := *variable
			adopted.valueType, converted = t, slices.Clone(converted)
			converted[index] = &adopted
		}
	}
	return converted
}

// listPeerTypes omits NULL and the retyped variables.
func listPeerTypes(peers []Expression) (types []*sqlvalue.Type) {
	for _, peer := range peers {
		if variable, isVariable := peer.(*UserVariable); (!isVariable || variable.retyping == notRetyped) && peer.Type().Kind != sqlvalue.KindNull {
			types = append(types, peer.Type())
		}
	}
	return types
}

// selectReadType returns nil if the named function, whose other operands have peerTypes, reads v in its present type.
func (v *UserVariable) selectReadType(name string, peerTypes []*sqlvalue.Type) *sqlvalue.Type {
	if len(peerTypes) == 0 {
		return nil
	}
	isText := func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassString }
	isNoInteger := func(t *sqlvalue.Type) bool { return t.Class() != sqlvalue.ClassInteger }
	isOrdered, isExtreme, hasText := slices.Contains(orderingFunctions, name), name == "greatest" || name == "least", slices.ContainsFunc(peerTypes, isText)
	switch {
	case v.retyping == retypedFromDecimal:
		return generic.IfElse(isOrdered && hasText != isExtreme, generic.IfElse(isExtreme, decimalVariableType, sqlvalue.TypeDouble), nil)
	case v.retyping == retypedFromNull:
		return generic.IfElse(isOrdered && (hasText || isExtreme), GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityImplicit), nil)
	case isOrdered && isText(peerTypes[0]):
		return GetTextType(peerTypes[0].Collation, sqlvalue.CoercibilityImplicit)
	case isNoInteger(v.Type()) && slices.Contains(integerContextFunctions, name) && !slices.ContainsFunc(peerTypes, isNoInteger):
		return generic.IfElse(peerTypes[0].Unsigned, sqlvalue.TypeUnsigned, sqlvalue.TypeSigned)
	}
	return nil
}
