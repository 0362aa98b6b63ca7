package expression

import (
	"slices"

	"github.com/transload/transload/internal/mysql/wire"
)

// RecordPlaceholders is Record for an expression that was bound for a description. It marks each Parameter as a placeholder.
func (f *Properties) RecordPlaceholders(root Expression) {
	Visit(root, func(e Expression) {
		if parameter, isParameter := e.(*Parameter); isParameter {
			parameter.IsPlaceholder = true
		}
	})
	f.Record(root)
}

// HasIntegerOperand reports whether the type of an integer placeholder affects that of an expression.
func (p ParameterContexts) HasIntegerOperand() bool {
	for _, context := range p {
		if context.isInteger() || context == contextUnsigned || context == contextUnsignedQuotient {
			return true
		}
	}
	return false
}

func (c parameterContext) isInteger() bool { return c == contextInteger || c == contextDividedInteger }

// ListDeclaredTypes returns the types that a client is told. A driver whose language has only doubles sends an
// integer only for a placeholder that is declared as one.
func (p ParameterContexts) ListDeclaredTypes(parameterCount int) []wire.Type {
	types := slices.Repeat([]wire.Type{wire.TypeVarChar}, parameterCount)
	for index := range types {
		if context := p[index]; context == contextUnsigned || context.isUnsignedQuotient() {
			types[index] = wire.TypeUint64
		} else if context.isInteger() || context == contextComparedInteger || context == contextIntegerOperand || context == contextDerivedUnsigned ||
			context == contextIntervalCount || quotientOperandTypes[context] != nil {
			types[index] = wire.TypeInt64
		}
	}
	return types
}
