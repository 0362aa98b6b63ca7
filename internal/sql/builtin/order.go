package builtin

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// The order of evaluation is observable: an operand that fails, or whose conversion fails in a strict write, fails the
// statement only if it is evaluated. So each function evaluates its operands in MySQL's order, and stops where MySQL stops.

// step evaluates the argument at index and converts it. convert accepts NULL, and is nil if the conversion cannot fail.
type step struct {
	index   int
	convert func(*Call, int)
}

func asIs(index int) step      { return step{index, nil} }
func asInteger(index int) step { return step{index, func(c *Call, i int) { c.getInteger(i) }} }
func asDecimal(index int) step { return step{index, func(c *Call, i int) { c.getDecimal(i) }} }
func asDouble(index int) step  { return step{index, func(c *Call, i int) { c.getDouble(i) }} }
func asText(index int) step    { return step{index, func(c *Call, i int) { c.getText(i) }} }
func asTime(index int) step    { return step{index, func(c *Call, i int) { c.ToTime(c.get(i)) }} }

// listSteps returns one step for each of count arguments, from left to right.
func listSteps(count int, newStep func(index int) step) []step {
	steps := make([]step, count)
	for i := range steps {
		steps[i] = newStep(i)
	}
	return steps
}

func (s step) run(c *Call) {
	switch {
	case s.index >= c.count():
	case s.convert == nil:
		c.get(s.index)
	default:
		s.convert(c, s.index)
	}
}

// valueErrorNumbers are the errors that a function or conversion raises for a value.
var valueErrorNumbers = []uint16{sqlerror.WrongArguments, sqlerror.IncorrectValue, sqlerror.DivisionByZero, sqlerror.IncorrectColumnValue, sqlerror.WrongValueForType, sqlerror.DataOutOfRange, sqlerror.InvalidJSONTextInParameter, sqlerror.InvalidJSONPath, sqlerror.InvalidJSONCharset, sqlerror.InvalidTypeForJSON, sqlerror.InvalidJSONPathWildcard, sqlerror.JSONVacuousPath, sqlerror.InvalidJSONValueForCast, sqlerror.JSONDocumentNullKey, sqlerror.InvalidJSONPathArrayCell, sqlerror.RegexpIndexOutOfBounds, sqlerror.CannotConvertString}

// isNull reports whether an argument is NULL. MySQL evaluates the argument only if it derives that it can be NULL, so an
// argument that fails for its values is refused.
func (c *Call) isNull(index int) bool {
	hadFailed, isNull := c.HasFailed(), c.get(index).IsNull()
	if isNull && !hadFailed && c.HasFailed() {
		err := c.Err()
		if cause, isSQL := sqlerror.As(err); isSQL && slices.Contains(valueErrorNumbers, cause.Number) {
			err = sqlerror.NewUnsupported("testing for NULL an operand that fails with: %s", cause.Message)
		}
		c.FailWith(err)
	}
	return isNull
}

// newOrdered is like newStrict, but evaluates the arguments in the order of steps until one is NULL. Steps for omitted
// arguments are skipped.
func newOrdered(resultType *sqlvalue.Type, steps []step, evaluate func(*Call) datum) *Function {
	return newLazy(resultType, func(c *Call) datum {
		if nullIndex := c.findNull(steps); nullIndex >= 0 {
			return c.runSteps(steps[:nullIndex])
		}
		return evaluate(c)
	})
}

// newExhaustive is like newOrdered, but also evaluates the arguments after one that is NULL.
func newExhaustive(resultType *sqlvalue.Type, steps []step, evaluate func(*Call) datum) *Function {
	return newLazy(resultType, func(c *Call) datum {
		if c.findNull(steps) >= 0 {
			return c.runSteps(steps)
		}
		return evaluate(c)
	})
}

// findNull returns the index of the first step whose argument is NULL, or -1.
func (c *Call) findNull(steps []step) int {
	for i, s := range steps {
		if s.index < c.count() && c.get(s.index).IsNull() {
			return i
		}
	}
	return -1
}

// runSteps reports the warnings and errors of steps whose values are not needed. It returns NULL.
func (c *Call) runSteps(steps []step) datum {
	for _, s := range steps {
		s.run(c)
	}
	return nil
}

// isResolvable reports whether MySQL can evaluate the argument while it resolves the statement.
func (a *Argument) isResolvable() bool {
	return a.IsConstant && !a.ReadsClock && !a.ReadsTables && !a.IsParameter
}

// checkConstants makes the statement run those steps whose argument is constant before it reads a row, as MySQL does.
// So they fail even if the function is never called.
func (b *binder) checkConstants(steps ...step) {
	for _, s := range steps {
		if s.index < len(b.arguments) {
			argument := &b.arguments[s.index]
			if argument.isResolvable() && (argument.IsComputed || s.convert != nil && argument.Type.Class() == sqlvalue.ClassString) {
				b.constantChecks = append(b.constantChecks, s)
			}
		}
	}
}

// HasConstantChecks reports whether a statement with this function must call CheckConstants.
func (f *Function) HasConstantChecks() bool { return len(f.constantChecks) > 0 }

// CheckConstants evaluates the constant arguments that MySQL evaluates before it reads a row. The caller then checks environment.Err.
func (c *Call) CheckConstants(environment *Environment, function *Function, operands Operands) {
	c.start(environment, function, operands)
	defer c.finish()
	c.runSteps(function.constantChecks)
}

// HasEqualityChecks reports whether CheckEquality can fail.
func (f *Function) HasEqualityChecks() bool { return len(f.equalityChecks) > 0 }

// DropEqualityChecks removes the checks of CheckEquality. It must be called before execution.
func (f *Function) DropEqualityChecks() { f.equalityChecks = nil }

// MakeEqualityChecksUnconditional moves the checks of CheckEquality to CheckConstants.
func (f *Function) MakeEqualityChecksUnconditional() {
	f.constantChecks, f.equalityChecks = append(f.constantChecks, f.equalityChecks...), nil
}

// CheckEquality is CheckConstants for an equality that MySQL's optimizer rebuilds, whereby it treats a variable as a literal.
func (c *Call) CheckEquality(environment *Environment, function *Function, operands Operands) {
	c.start(environment, function, operands)
	defer c.finish()
	c.runSteps(function.equalityChecks)
}
