package expression

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Beside a signed integer, MySQL gives ? / ? the type BIGINT and truncates it. Once another type of any parameter has made it prepare the
// statement again, it keeps the fraction. Such a quotient is an integer here, and fails with error 1235 if the two results would differ.

// The identities of these types mark the integer parameters of such a quotient.
var (
	quotientOperandType = new(*sqlvalue.TypeSigned)
	// storedQuotientOperandType is for one that is rounded, as the whole value of a column is.
	storedQuotientOperandType = new(*sqlvalue.TypeSigned)
	// These are for the operand of FLOOR and of CEILING.
	flooredQuotientOperandType, ceiledQuotientOperandType = new(*sqlvalue.TypeSigned), new(*sqlvalue.TypeSigned)
)

var quotientOperandTypes = map[parameterContext]*sqlvalue.Type{
	contextQuotient: quotientOperandType, contextUnsignedQuotient: quotientOperandType,
	contextStoredQuotient: storedQuotientOperandType, contextStoredUnsignedQuotient: storedQuotientOperandType,
	contextFlooredQuotient: flooredQuotientOperandType, contextCeiledQuotient: ceiledQuotientOperandType,
}

func (c parameterContext) isUnsignedQuotient() bool {
	return c == contextUnsignedQuotient || c == contextStoredUnsignedQuotient
}

// convertIntegerQuotientOperand is convertValue for the keys of quotientOperandTypes.
func (c parameterContext) convertIntegerQuotientOperand(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	// A signed parameter for an unsigned placeholder makes MySQL prepare the statement again at once.
	keepsFraction := c.isUnsignedQuotient() && v.Type.Class() == sqlvalue.ClassInteger && !v.Type.Unsigned
	v, isValid = generic.IfElse(c.isUnsignedQuotient(), contextUnsigned, contextInteger).convertValue(state, v)
	if number, isUnsigned := v.Datum.(uint64); isUnsigned && number <= math.MaxInt64 && c.isUnsignedQuotient() && !keepsFraction {
		v = sqlvalue.Value{Type: sqlvalue.TypeSigned, Datum: int64(number)}
	}
	if v.Type == sqlvalue.TypeSigned && !keepsFraction {
		v.Type = quotientOperandTypes[c]
	}
	return v, isValid
}

// markQuotients gives context to the placeholders of each quotient in operands whose type only placeholders decide.
func (f *Properties) markQuotients(context parameterContext, operands []Expression) {
	for _, operand := range operands {
		switch call, isCall := operand.(*Call); {
		case !isCall || listUntypedPlaceholders(call) == nil:
		case call.Name == "/":
			f.setContext(context, call.operandList)
		case call.Name != "div":
			f.markQuotients(generic.IfElse(context.isUnsignedQuotient(), contextUnsignedQuotient, contextQuotient), ListPeerOperands(call.Name, call.operandList))
		}
	}
}

func isRoundedQuotient(e Expression) bool { return isUntypedQuotient(findIntegerPartOperand(e)) }

// recordRoundedQuotients passes the exact numeric type of peers on to each FLOOR(? / ?) and CEILING(? / ?) among them.
func (f *Properties) recordRoundedQuotients(peers []Expression) {
	if !slices.ContainsFunc(peers, isRoundedQuotient) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(peers), isRoundedQuotient)
	context := getNumericContext(others)
	for _, peer := range peers {
		if context == contextInteger {
			f.markRoundedQuotient(peer, hasUnsignedOperand(others))
		} else if context == contextDecimal && isRoundedQuotient(peer) {
			f.setContext(contextDecimalQuotient, peer.Operands())
		}
	}
}

// markRoundedQuotient is markQuotients for FLOOR(? / ?) and CEILING(? / ?), which pass the expected integer type on to their operand.
func (f *Properties) markRoundedQuotient(e Expression, isUnsigned bool) {
	if !isRoundedQuotient(e) {
		return
	}
	switch call := e.(*Call); {
	case call.Name == "ceiling":
		f.markQuotients(generic.IfElse(isUnsigned, contextUnsignedQuotient, contextCeiledQuotient), call.operandList)
	case !isUnsigned: // FLOOR of unsigned operands truncates anyway.
		f.markQuotients(contextFlooredQuotient, call.operandList)
	}
}

// isUntypedQuotient reports whether only placeholders decide the type of e, and e has a division.
func isUntypedQuotient(e Expression) bool {
	_, isCall := e.(*Call)
	return isCall && listUntypedPlaceholders(e) != nil && Contains(e, func(e Expression) bool {
		call, isCall := e.(*Call)
		return isCall && call.Name == "/"
	})
}

// recordQuotientContexts runs after the other contexts of c and of its operands are set. A quotient of placeholders is a DOUBLE, unless
// it is an operand of a function with another result.
func (f *Properties) recordQuotientContexts(c *Call) {
	if placeholders := listUntypedPlaceholders(c); placeholders != nil {
		if c.Name == "/" && f.Contexts[placeholders[0].Index] == contextNone {
			f.setContext(contextDoubleQuotient, c.operandList)
		}
		return
	}
	for i, operand := range c.operandList {
		if !isUntypedQuotient(operand) {
			continue
		}
		switch context := f.Contexts[listUntypedPlaceholders(operand)[0].Index]; {
		case context == contextDecimal:
			f.setContext(contextDecimalQuotient, c.operandList[i:i+1])
		case context == contextUnsigned:
			f.setContext(contextUnsignedQuotient, c.operandList[i:i+1])
		case context == contextTruncatedInteger:
			f.setContext(contextQuotient, c.operandList[i:i+1])
		case context == contextDouble:
			f.setContext(contextDoubleQuotient, c.operandList[i:i+1])
		case (context == contextNone || context == contextDoubleQuotient) && c.Type().Class() != sqlvalue.ClassDouble:
			f.setContext(contextUnconverted, c.operandList[i:i+1])
		}
	}
}

// convertQuotientOperand is convertValue for contextDecimalQuotient and contextDoubleQuotient.
func (c parameterContext) convertQuotientOperand(state *State, v sqlvalue.Value) (_ sqlvalue.Value, isValid bool) {
	v, isValid = contextDecimal.convertValue(state, v)
	switch class := v.Type.Class(); {
	case v.IsNull() || class != sqlvalue.ClassInteger && class != sqlvalue.ClassDecimal:
		return v, isValid
	case c == contextDoubleQuotient:
		return sqlvalue.Value{Type: sqlvalue.TypeDouble, Datum: state.ToDouble(v)}, isValid
	default:
		return sqlvalue.Value{Type: decimalParameterTypes[sqlvalue.MaxScale], Datum: state.ToDecimal(v)}, isValid
	}
}

// ValidateQuotients returns the error that a quotient of the statement gives for some integer parameters, or nil.
func (p ParameterContexts) ValidateQuotients() error {
	for _, context := range p {
		if context == contextQuotient || context == contextStoredQuotient || context == contextCeiledQuotient {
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
			return placeholders == nil || slices.ContainsFunc(placeholders, func(p *Parameter) bool { return p.ValueType != t && p.ValueType != invalidParameterTypes[t] })
		})
	}
	switch {
	case !ctx.DerivesParameterTypes():
	case haveOnly(quotientOperandType):
		return "integer /"
	case haveOnly(storedQuotientOperandType):
		return "stored integer /"
	case haveOnly(flooredQuotientOperandType):
		return "floored integer /"
	case haveOnly(ceiledQuotientOperandType):
		return "ceiled integer /"
	}
	return "/"
}
