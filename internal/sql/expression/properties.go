package expression

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Properties is what each execution of a plan needs to know about its expressions.
type Properties struct {
	// RegisterCount is the number of column ids of the plan.
	RegisterCount int
	Contexts      ParameterContexts
	// checkedCalls have constant arguments that MySQL evaluates before it reads a row.
	checkedCalls      []*Call
	rebuiltEqualities []rebuiltEquality
	// derivedNumbers maps the index of a placeholder to its numeric type, where that is known.
	derivedNumbers        map[int]derivedNumber
	parsesJSONPlaceholder bool
	// preparedTypes has the types of the placeholders that neither derivedNumbers nor Contexts describes.
	preparedTypes map[int]resolvedTypes
	// parameterUses maps the index of a placeholder to its use. It omits those that are stored, except as text by a SET clause, cast or
	// compared with a date, which are not converted to their earlier types.
	parameterUses   map[int]parameterUse
	variableReads   []*UserVariable
	storedTexts     []storedText
	assignmentCount int
	// lockConditions has, for each condition with a cached call of a named lock, its conjuncts that read no row.
	lockConditions [][]Expression
	limitCounts    []Expression
}

var warningAssignment = sqlerror.New(sqlerror.WarningDeprecatedSyntax, "Setting user variables within expressions is deprecated and will be removed in a future release. "+
	"Consider alternatives: 'SET variable=expression, ...', or 'SELECT expression(s) INTO variables(s)'.")

var standardOperators = map[string]string{"&&": "AND", "||": "OR", "!": "NOT"}

// WarnDeprecatedOperators warns of each of operators, which are spellings of AND, OR and NOT.
func WarnDeprecatedOperators(ctx *Context, operators []string) {
	for i := 0; i < len(operators) && ctx.DeprecatesLogicalSymbols(); i++ {
		Warn(ctx, sqlerror.New(sqlerror.WarningDeprecatedSyntax, "'%s' is deprecated and will be removed in a future release. Please use %s instead", operators[i], standardOperators[operators[i]]))
	}
}

// Record notes the facts of expressions as they were bound.
func (f *Properties) Record(expressions ...Expression) {
	for _, e := range expressions {
		f.recordPredicates(e, predicateNesting{})
		f.recordNodes(e, false)
	}
}

// RecordConditions is Record for the conjuncts of a WHERE, ON or HAVING clause.
func (f *Properties) RecordConditions(conjuncts []Expression) {
	nesting := predicateNesting{chain: &logicalChain{operator: "and", operands: slices.Clone(conjuncts)}}
	for _, conjunct := range conjuncts {
		f.recordPredicates(conjunct, nesting)
		f.recordNodes(conjunct, true)
	}
	if slices.ContainsFunc(conjuncts, hasCachedConditionCall) {
		// MySQL folds a false literal first.
		literals := slices.DeleteFunc(slices.Clone(conjuncts), func(e Expression) bool { return !IsConstant(e) || len(e.Operands()) > 0 })
		f.lockConditions = append(f.lockConditions, slices.DeleteFunc(append(literals, conjuncts...), func(e Expression) bool { return !isConstantCondition(e) }))
	}
}

// RecordLimit notes the row count of a LIMIT clause.
func (f *Properties) RecordLimit(count Expression) {
	f.setDerivedNumber(count, derivedNumber{class: sqlvalue.ClassDouble}) // MySQL converts any number here.
	if count != nil && isConstantCondition(count) {
		f.limitCounts = append(f.limitCounts, count)
	}
}

// EvaluateLockConditions calls the functions of named locks that MySQL calls while it plans, even if no row reaches their condition.
// It omits that for LIMIT 0. The execution reads their cached results.
func (f *Properties) EvaluateLockConditions(ctx *Context) error {
	for _, conjuncts := range f.lockConditions {
		if _, err := TestConditions(ctx, slices.Concat(f.limitCounts, conjuncts)); err != nil {
			return err
		}
	}
	return nil
}

func (f *Properties) recordNodes(root Expression, isCondition bool) {
	Visit(root, func(e Expression) {
		switch e := e.(type) {
		case *Call:
			if isCondition {
				e.Function.MarkCondition()
			}
			if e.Function.HasConstantChecks() && !HasSubquery(e) {
				f.checkedCalls = append(f.checkedCalls, e)
			}
			f.recordParameterUses(e)
			f.recordDerivedNumbers(e)
			f.recordPreparedTypes(e)
			f.recordParameterContexts(e)
		case *Quantified:
			for i, element := range ListElements(e.Value) {
				f.recordComparedOperands([]Expression{element, e.Query.Columns[i]})
			}
			for _, check := range e.dateChecks {
				f.recordNodes(check, isCondition)
			}
		case *UserVariable:
			if e.initialType != nil {
				f.variableReads = append(f.variableReads, e)
			} else {
				f.assignmentCount++
			}
		}
	})
}

// RecordPlanned adds the checks that Record omitted because they need the operator of a subquery.
func (f *Properties) RecordPlanned(root Expression) {
	Visit(root, func(e Expression) {
		if call, isCall := e.(*Call); isCall && call.Function.HasConstantChecks() && HasSubquery(call) &&
			!slices.ContainsFunc(f.checkedCalls, func(other *Call) bool { return other.Function == call.Function }) {
			f.checkedCalls = append(f.checkedCalls, call)
		}
	})
}

// RecordSelectList notes the placeholders that are result columns of a statement that stores nothing.
func (f *Properties) RecordSelectList(items []Expression) { f.recordUse(items, useAnyType) }

// HasSameVariableTypes reports whether each user variable that the plan reads has the type that it was bound with.
func (f *Properties) HasSameVariableTypes(ctx *Context) bool {
	return !slices.ContainsFunc(f.variableReads, func(read *UserVariable) bool {
		t, firstType := ctx.Session.GetUserVariableType(read.Name)
		return t != read.initialType || classifyRetyping(t, firstType) != read.retyping
	})
}

// CheckDefinition returns the error that a constant in e, an expression of a new table, causes in MySQL. ctx.IsStrict applies.
func CheckDefinition(ctx *Context, e Expression) error {
	var properties Properties
	properties.Record(e)
	err := properties.CheckConstants(ctx)
	Visit(e, func(e Expression) {
		if comparison, left, right, isComparison := MatchComparison(e); isComparison && err == nil && IsConstant(left) != IsConstant(right) {
			if IsConstant(left) {
				left, right = right, left
			}
			if comparator, _ := NewComparator(ctx, string(comparison), left, right); comparator.exact.TriesColumnType() {
				var constant sqlvalue.Value
				constant, err = EvaluateValue(ctx, right)
				comparator.exact.Prepare(&ctx.Environment.Context, constant)
				if err = cmp.Or(err, ctx.TakeError()); ctx.IsStrict && sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
					err = sqlerror.New(sqlerror.IncorrectValue, "Incorrect %s value: '%s' for column '%s' at row 1", left.Type().Kind, right, left)
				}
			}
		}
	})
	return err
}

// CheckConstants returns the error of a constant that fails the statement in MySQL even if no row needs it, such as the
// invalid date in created_at > 'abc'. It also repeats the warnings of parsing. The parameters must be set.
func (f *Properties) CheckConstants(ctx *Context) error {
	for range f.assignmentCount {
		Warn(ctx, warningAssignment)
	}
	if err := f.checkStoredTexts(ctx); err != nil || len(f.checkedCalls)+len(f.rebuiltEqualities) == 0 {
		return err
	}
	ctx.AllocateRegisters(f.RegisterCount)
	frame := &callFrame{ctx: ctx}
	for _, frame.call = range f.checkedCalls {
		frame.CheckConstants(&ctx.Environment, frame.call.Function, frame)
		if frame.memory.Release(ctx); ctx.HasFailed() {
			return ctx.TakeError()
		}
	}
	return f.checkRebuiltEqualities(frame)
}
