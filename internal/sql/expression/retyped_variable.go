package expression

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL keeps the type that a user variable had at PREPARE, or at a routine's first call, but each function decides whether it
// converts the present value to that type. For the changes of type below, a read here has the present type instead.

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

// ValidateRetypedVariables fails if the named function of a write could have another value in MySQL, because one of operands is such a variable.
func ValidateRetypedVariables(name string, operands []Expression) error {
	for _, operand := range operands {
		variable, isVariable := operand.(*UserVariable)
		if !isVariable || variable.retyping == notRetyped || variable.IsAssigned || slices.ContainsFunc(operands, IsRow) {
			continue
		}
		hasPeer := func(isExpected func(*sqlvalue.Type) bool) bool {
			return slices.ContainsFunc(operands, func(peer Expression) bool {
				other, isOtherVariable := peer.(*UserVariable)
				return (!isOtherVariable || other.retyping == notRetyped) && peer.Type().Kind != sqlvalue.KindNull && isExpected(peer.Type())
			})
		}
		isText := func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassString }
		isInteger := func(t *sqlvalue.Type) bool { return t.Class() == sqlvalue.ClassInteger }
		isOrdered, t := slices.Contains(orderingFunctions, name), variable.Type()
		var mayDiffer bool
		switch {
		case variable.retyping == retypedFromDecimal:
			mayDiffer = isOrdered && (hasPeer(isText) || name == "greatest" || name == "least")
		case t.IsNumber() && isOrdered && hasPeer(isText):
			mayDiffer = true
		case variable.retyping == retypedFromUnset && t.IsNumber() && !isInteger(t): // MySQL rounds it.
			mayDiffer = slices.Contains(integerContextFunctions, name) && hasPeer(isInteger) && !hasPeer(func(t *sqlvalue.Type) bool { return !isInteger(t) })
		}
		if mayDiffer {
			return sqlerror.NewUnsupported("@%s as an operand of %s in a write, after its type has changed since PREPARE or the routine's first call; "+
				"give it a value of its final type before that", variable.Name, name)
		}
	}
	return nil
}
