package expression

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Beside a signed integer, MySQL gives ? / ? the type BIGINT and truncates it. Once another type of any parameter has made it prepare the
// statement again, it keeps the fraction. Such a quotient is an integer here, and fails with error 1235 if the two results would differ.

// The identities of these types mark the integer parameters of such a quotient. The second is for one that is the whole value of a column.
var quotientOperandType, storedQuotientOperandType = new(*sqlvalue.TypeSigned), new(*sqlvalue.TypeSigned)

// markQuotients gives context to the placeholders of each quotient in operands whose type only placeholders decide.
func (f *Facts) markQuotients(context parameterContext, operands []Expression) {
	for _, operand := range operands {
		switch call, isCall := operand.(*Call); {
		case !isCall || listUntypedPlaceholders(call) == nil:
		case call.Name == "/":
			f.setContext(context, call.operandList)
		case call.Name != "div":
			f.markQuotients(contextQuotient, listPeerOperands(call.Name, call.operandList))
		}
	}
}

// ValidateQuotients returns the error that a quotient of the statement gives for some integer parameters, or nil.
func (p ParameterContexts) ValidateQuotients() error {
	for _, context := range p {
		if context == contextQuotient || context == contextStoredQuotient {
			return sqlerror.NewUnsupported(builtin.FractionalQuotientFeature)
		}
	}
	return nil
}

// selectDivision returns the function of package builtin that divides operands.
func selectDivision(ctx *Context, operands []Expression) string {
	haveOnly := func(t *sqlvalue.Type) bool {
		return !slices.ContainsFunc(operands, func(operand Expression) bool {
			placeholders := listUntypedPlaceholders(operand)
			return placeholders == nil || slices.ContainsFunc(placeholders, func(p *Parameter) bool { return p.ValueType != t })
		})
	}
	switch {
	case !ctx.DerivesParameterTypes():
	case haveOnly(quotientOperandType):
		return "integer /"
	case haveOnly(storedQuotientOperandType):
		return "stored integer /"
	}
	return "/"
}
