package expression

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// FunctionDefinition describes a function whose result depends on the session or the cluster, or a stored function.
type FunctionDefinition struct {
	Name                       string
	MinimumCount, MaximumCount int
	Type                       *sqlvalue.Type
	// IsStable says that the function has no side effect, and one result for equal arguments during a statement. An index can then
	// find the rows that equal it.
	IsStable bool
	// IsStored marks a stored function. IsDeterministic is its declaration, which may be false.
	IsStored, IsDeterministic bool
	// IsConstantInCondition marks a function with a side effect that MySQL calls once in a condition, if its arguments are constant.
	IsConstantInCondition bool
	// isCachedInCondition marks the result of CacheConditionCall.
	isCachedInCondition bool
	// Details is for the package that has defined the function.
	Details any
	// Uses is set for a stored function.
	Uses RoutineUses
	// Evaluate must reach the session through ctx, because sessions share plans. It may return any type that NewValue accepts.
	Evaluate func(ctx *Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error)
	// EvaluateLazily, unless nil, replaces Evaluate and evaluates the arguments itself.
	EvaluateLazily func(ctx *Context, arguments []Expression) (sqlvalue.Datum, error)
}

// RoutineUses is what the text of a stored function shows, with that of its views, triggers and nested routines.
type RoutineUses struct {
	// ReadTables and WrittenTables have the qualified names of stored tables.
	ReadTables, WrittenTables []string
	// TemporaryTable is empty, or the name of a table that is temporary in the session that bound the call.
	TemporaryTable      string
	AssignsUserVariable bool
}

// Function is a call of a FunctionDefinition.
type Function struct {
	operandList
	Definition *FunctionDefinition
}

// NewFunction returns a call of definition.
func NewFunction(definition *FunctionDefinition, arguments ...Expression) (Expression, error) {
	if len(arguments) < definition.MinimumCount || len(arguments) > definition.MaximumCount {
		return nil, sqlerror.New(sqlerror.WrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", definition.Name)
	}
	if slices.ContainsFunc(arguments, IsRow) {
		return nil, ErrOperandColumns
	}
	return &Function{arguments, definition}, nil
}

// NewSystemVariable returns a read of a system variable, whose value has the type t.
func NewSystemVariable(name string, isGlobal bool, t *sqlvalue.Type) Expression {
	// The binder identifies a function by its name, which must therefore have the scope.
	prefix := "@@"
	if isGlobal {
		prefix = "@@global."
	}
	return &Function{Definition: &FunctionDefinition{Name: prefix + name, Type: t, IsStable: true,
		Evaluate: func(ctx *Context, _ []sqlvalue.Value) (sqlvalue.Datum, error) {
			// As in MySQL, each reference keeps its first value, even if a stored function of the statement sets the variable.
			return GetCached(ctx, &name, func() (sqlvalue.Datum, error) { return ctx.Session.ReadVariable(ctx, name, isGlobal) })
		}}}
}

// NewGrouping returns GROUPING of the keys with the given indexes. level is the number of keys that are not rolled up.
func NewGrouping(level *Column, keyIndexes []int) Expression {
	return &Function{[]Expression{level}, &FunctionDefinition{Name: fmt.Sprint("grouping", keyIndexes), Type: sqlvalue.TypeSigned, IsStable: true,
		Evaluate: func(_ *Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
			var bits int64
			for _, index := range keyIndexes {
				if bits <<= 1; int64(index) >= arguments[0].Datum.(int64) {
					bits |= 1
				}
			}
			return bits, nil
		}}}
}

// Type implements Expression.
func (f *Function) Type() *sqlvalue.Type { return f.Definition.Type }

func (f *Function) String() string { return f.Definition.Name + "(" + FormatList(f.operandList) + ")" }

func (f *Function) withOperands(operands []Expression) Expression {
	return &Function{operands, f.Definition}
}

// Eval implements Expression.
func (f *Function) Eval(ctx *Context) (result sqlvalue.Datum, err error) {
	if f.Definition.EvaluateLazily != nil {
		return f.Definition.EvaluateLazily(ctx, f.operandList)
	}
	arguments := make([]sqlvalue.Value, len(f.operandList))
	for i, operand := range f.operandList {
		if arguments[i], err = EvaluateValue(ctx, operand); err != nil {
			return nil, err
		}
	}
	result, err = f.Definition.Evaluate(ctx, arguments)
	return normalizeDatum(result), err
}

// NewCached returns an expression without operands that evaluates e once for each execution. e must have no subquery.
func NewCached(e Expression) Expression {
	return &Function{Definition: &FunctionDefinition{Name: e.String(), Type: e.Type(), IsStable: true,
		EvaluateLazily: func(ctx *Context, _ []Expression) (sqlvalue.Datum, error) {
			return GetCached(ctx, &e, func() (sqlvalue.Datum, error) { return e.Eval(ctx) })
		}}}
}

// CacheConditionCall is an argument of Replace for the calls of FunctionDefinition.IsConstantInCondition. The result stays volatile,
// so that no plan evaluates it.
func CacheConditionCall(e Expression) Expression {
	function, isFunction := e.(*Function)
	if !isFunction || !function.Definition.IsConstantInCondition || len(ListColumns(e)) > 0 || slices.ContainsFunc(e.Operands(), IsVolatile) {
		return nil
	}
	definition := &FunctionDefinition{Name: "cache", Type: e.Type(), isCachedInCondition: true}
	definition.EvaluateLazily = func(ctx *Context, arguments []Expression) (sqlvalue.Datum, error) {
		return GetCached(ctx, definition, func() (sqlvalue.Datum, error) { return arguments[0].Eval(ctx) })
	}
	return &Function{Definition: definition, operandList: operandList{e}}
}

func isCachedConditionCall(e Expression) bool {
	function, isFunction := e.(*Function)
	return isFunction && function.Definition.isCachedInCondition
}

func hasCachedConditionCall(e Expression) bool { return Contains(e, isCachedConditionCall) }

// isConstantCondition reports whether e reads no row, and has no side effect outside the results of CacheConditionCall.
func isConstantCondition(e Expression) bool {
	if HasSubquery(e) || len(ListColumns(e)) > 0 {
		return false
	}
	return !IsVolatile(Replace(e, func(e Expression) Expression { return generic.IfElse[Expression](isCachedConditionCall(e), Null, nil) }))
}

// CacheDeterministicCall returns NewCached(e) if e calls a DETERMINISTIC function with constants, and otherwise nil.
func CacheDeterministicCall(e Expression) Expression {
	function, isFunction := e.(*Function)
	if !isFunction || !function.Definition.IsDeterministic || len(ListColumns(e)) > 0 ||
		slices.ContainsFunc(e.Operands(), func(operand Expression) bool { return !IsMovable(operand) }) {
		return nil
	}
	cached := NewCached(e).(*Function)
	cached.operandList = function.operandList // The plan depends on the types of their variables and parameters.
	return cached
}
