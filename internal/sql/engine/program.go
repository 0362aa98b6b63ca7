package engine

import (
	"cmp"
	"errors"
	"runtime"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxProgramDepth bounds stored programs that call or fire one another. It exceeds the largest max_sp_recursion_depth.
const maxProgramDepth = 300

// The heights of the expressions of nested programs add up on one stack, whose overflow would end the process. From
// stackCheckDepth programs on, a further one starts only below maxStackFrameCount frames.
const stackCheckDepth, maxStackFrameCount = 3, 100_000

func isStackExhausted() bool { return runtime.Callers(maxStackFrameCount, make([]uintptr, 1)) > 0 }

// parseStoredProgram refuses a program that a source created under an unsupported sql_mode, or with unsupported syntax.
func (s *Session) parseStoredProgram(object *catalog.Object) (*ast.Program, error) {
	if _, unsupported := sysvar.SplitSQLMode(object.SQLMode); len(unsupported) > 0 {
		return nil, sqlerror.NewUnsupported("a stored program with sql_mode=%s", unsupported[0])
	}
	parsed, err := parser.ParseProgram(object.SQL, parser.ParseMode(object.SQLMode, s.GetNameCase()))
	if sqlerror.HasNumber(err, sqlerror.ParseError) {
		return nil, sqlerror.NewUnsupported("a statement of %s %s (%v)", object.Kind, object.Name, err)
	}
	return parsed, err
}

func (s *Session) getProgram(schema *catalog.Catalog, object *catalog.Object) (*program.Program, error) {
	compiled := s.getCompiled(schema)
	if found := compiled.programs[object]; found != nil {
		return found, nil
	}
	// The plans of a program depend on the types of its variables, so sessions share its tree only within one catalog.
	parsed, err := s.engine.statements.FindProgram(schema.Version, object, s.parseStoredProgram)
	if err != nil {
		return nil, err
	}
	compiled.programs[object] = program.New(schema, object, parsed)
	return compiled.programs[object], nil
}

// findRoutine returns a procedure or function that the account may execute with argumentCount arguments.
func (s *Session) findRoutine(ctx *expression.Context, kind catalog.ObjectKind, name ast.Name, argumentCount int) (*program.Program, error) {
	name, err := s.qualify(name)
	if err != nil {
		return nil, err
	}
	schema, err := s.getCatalog(ctx)
	if err != nil {
		return nil, err
	}
	object := schema.Object(kind, name.Database, name.Name)
	if object == nil {
		return nil, sqlerror.New(sqlerror.RoutineDoesNotExist, "%s %s.%s does not exist", kind, name.Database, name.Name)
	}
	if err := s.checkAccess(func(access *accounts.Access) error {
		return access.CheckRoutine(accounts.Execute, accounts.GetRoutineLevel(kind), name.Database, object.Name)
	}); err != nil {
		return nil, err
	}
	found, err := s.getProgram(schema, object)
	if err == nil && len(found.Parameters) != argumentCount {
		err = sqlerror.New(sqlerror.WrongRoutineArgumentCount, "Incorrect number of arguments for %s %s.%s; expected %d, got %d", kind, name.Database, name.Name, len(found.Parameters), argumentCount)
	}
	return found, err
}

// newInvocation evaluates and assigns the argument of each IN parameter in turn.
func (s *Session) newInvocation(ctx *expression.Context, p *program.Program, evaluateArgument func(index int) (sqlvalue.Value, error)) (*program.Invocation, error) {
	call := &program.Invocation{Program: p}
	call.EnterScope()
	for i, parameter := range p.Parameters {
		created, err := call.DeclareVariable(parameter.Name, parameter.Type)
		if err == nil && parameter.In {
			var argument sqlvalue.Value
			if argument, err = evaluateArgument(i); err == nil {
				err = s.storeProgramVariable(ctx, created, argument)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return call, nil
}

// runProgram executes a program in its own database, sql_mode and collation, and with its definer's privileges. writer may be nil.
func (s *Session) runProgram(ctx *expression.Context, call *program.Invocation, writer ResultWriter) error {
	object := call.Program.Object
	if err := s.locks.RejectDifferingObjects(s.engine.config.Pipeline.Machine().State(), object); err != nil {
		return err
	}
	var depth uint64
	for _, other := range s.running {
		depth += generic.IfElse[uint64](other.Key() == object.Key(), 1, 0)
	}
	switch {
	case depth > 0 && object.Kind == catalog.ObjectProcedure && depth > s.variables.GetNumber("max_sp_recursion_depth"):
		return sqlerror.New(sqlerror.RoutineRecursionLimit, "Recursive limit %d (as set by the max_sp_recursion_depth variable) was exceeded for routine %s", depth-1, object.Name)
	case depth > 0 && object.Kind != catalog.ObjectProcedure:
		return sqlerror.New(sqlerror.RoutineNoRecursion, "Recursive stored functions and triggers are not allowed.")
	case len(s.running) == maxProgramDepth:
		return sqlerror.New(sqlerror.StackOverrunNeedMore, "Thread stack overrun: more than %d nested stored programs", maxProgramDepth)
	case len(s.running) >= stackCheckDepth && isStackExhausted():
		return sqlerror.New(sqlerror.StackOverrunNeedMore, "Thread stack overrun: the expressions of %d nested stored programs are too deep", len(s.running))
	}
	defer s.restoreConnectionSettings(s.enterCollation(object.Collation))
	defer s.restoreProgramVariables(s.saveProgramVariables(object.Kind))
	defer s.setStrictState(s.strict)
	database, account, sqlMode, running, counters := s.database, s.account, s.settings.SQLMode, s.running, s.counters
	hasAssignedInsertID := s.statement.hasAssignedInsertID
	defer func() {
		s.statement.hasAssignedInsertID = hasAssignedInsertID
		s.database, s.account, s.running = database, account, running
		if s.setSQLMode(sqlMode); object.Kind != catalog.ObjectProcedure {
			s.counters.LastInsertID, s.counters.FoundRows = counters.LastInsertID, counters.FoundRows
		}
	}()
	s.database, s.running = object.Database, append(running, object)
	if s.setSQLMode(object.SQLMode); !object.SecurityInvoker {
		if err := cmp.Or(s.switchToDefiner(object), s.checkProgramAccess(call)); err != nil {
			return err
		}
	}
	host := &programHost{session: s, frame: frame{reusesPlans: true, writer: writer, program: call}, callerStrictState: s.strict}
	s.setStrictState(s.strict.enterStatement(strictNowhere))
	return s.runWithOwnDiagnostics(object.Kind != catalog.ObjectTrigger, func() error { return call.Run(ctx, host, &s.engine.memory) })
}

func (s *Session) setSQLMode(sqlMode string) {
	if sqlMode != s.settings.SQLMode {
		s.variables.Values["sql_mode"] = sqlMode
		s.refreshSettings()
	}
}

func (s *Session) fireTrigger(ctx *expression.Context, trigger *catalog.Object, table *catalog.Table, before, after rowcodec.Row, isAssigned []bool) error {
	p, err := s.getProgram(s.statement.catalog, trigger)
	if err != nil {
		return err
	}
	row := program.TriggerRow{Table: table, Before: before, After: after, IsAssigned: isAssigned}
	return s.runProgram(ctx, &program.Invocation{Program: p, TriggerRow: row}, nil)
}

// bindStoredFunction returns the expression that calls a stored function.
func (s *Session) bindStoredFunction(ctx *expression.Context, name ast.Name, arguments []expression.Expression, views []*catalog.Object) (expression.Expression, error) {
	var p *program.Program
	err := s.runInViews(views, func() (err error) {
		p, err = s.findRoutine(ctx, catalog.ObjectFunction, name, len(arguments))
		if sqlerror.HasNumber(err, sqlerror.RoutineAccessDenied) {
			return hideViewError(err, views)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	result, err := p.NewVariable(p.Object.Name, p.ReturnType)
	if err != nil {
		return nil, err
	}
	object, resultType := p.Object, result.Type()
	if resultType.Class() == sqlvalue.ClassString {
		resultType = resultType.With(func(t *sqlvalue.Type) { t.IsFromStoredFunction, t.Coercibility = true, sqlvalue.CoercibilityLiteral })
	}
	return expression.NewFunction(&expression.FunctionDefinition{
		Name: strings.ToLower(object.Database + "." + object.Name), MaximumCount: len(arguments), Type: resultType,
		IsStable: s.isStableCall(p, arguments), IsStored: true, IsDeterministic: p.IsDeterministic, Uses: s.analyzeRoutineUses(object),
		EvaluateLazily: func(ctx *expression.Context, arguments []expression.Expression) (sqlvalue.Datum, error) {
			return getSession(ctx).callStoredFunction(ctx, object, arguments, views)
		},
	}, arguments...)
}

func (s *Session) callStoredFunction(ctx *expression.Context, object *catalog.Object, arguments []expression.Expression, views []*catalog.Object) (sqlvalue.Datum, error) {
	s.statement.hasCalledFunction = true
	p, err := s.getProgram(s.statement.catalog, object)
	if err != nil {
		return nil, err
	}
	call, err := s.newInvocation(ctx, p, func(index int) (sqlvalue.Value, error) {
		defer s.setStrictState(s.widenStrictScope(strictInQueries))
		return expression.EvaluateValue(ctx, arguments[index])
	})
	if err == nil {
		call.Result, err = p.NewVariable(object.Name, p.ReturnType)
	}
	if err == nil {
		err = s.runInViews(views, func() error { return s.runProgram(ctx, call, nil) })
	}
	if err != nil {
		return nil, err
	}
	value, err := call.Result.Read(ctx)
	return value.Datum, err
}

// findTarget returns the variable that receives an OUT argument, or nil.
func (f *frame) findTarget(argument ast.Argument) *ast.Variable {
	if argument.IsPlaceholder && f.parameterSources != nil {
		return &f.parameterSources[argument.Value.FirstParameter]
	}
	return argument.Variable
}

func (s *Session) findProcedure(ctx *expression.Context, command *ast.ProcedureCall) (found *program.Program, err error) {
	err = s.runWithoutTransaction(ctx, func() (err error) {
		found, err = s.findRoutine(ctx, catalog.ObjectProcedure, command.Procedure, len(command.Arguments))
		return err
	})
	return found, err
}

func (s *Session) executeCall(ctx *expression.Context, f *frame, command *ast.ProcedureCall) (Result, error) {
	p, err := s.findProcedure(ctx, command)
	if err != nil {
		return Result{}, err
	}
	values := make([]*ast.Query, len(command.Arguments))
	for i, argument := range command.Arguments {
		values[i] = argument.Value
		if target := f.findTarget(argument); p.Parameters[i].Out && !f.returnsToClient(argument) &&
			(target == nil || target.Scope != ast.ScopeUser && f.program.FindVariable(*target) == nil) {
			return Result{}, sqlerror.New(sqlerror.RoutineNotVariableArgument, "OUT or INOUT argument %d for routine %s.%s is not a variable or NEW pseudo-variable in BEFORE trigger",
				i+1, p.Object.Database, p.Object.Name)
		}
	}
	var call *program.Invocation
	err = s.runAssignment(ctx, values, func() (err error) {
		call, err = s.newInvocation(ctx, p, func(index int) (sqlvalue.Value, error) { return s.evaluateStrictly(ctx, f, values[index]) })
		return err
	})
	if err != nil {
		return Result{}, err
	}
	wasReadOnly := s.isReadOnlyHere()
	if err = s.runProgram(ctx, call, f.writer); errors.Is(err, commit.ErrNotLeader) && !s.statement.isRunning {
		if wasReadOnly {
			return Result{}, ErrProcedureNeedsLeader
		}
		// Earlier statements of the procedure may have committed, so the caller must not run it again elsewhere.
		return Result{}, txn.ErrOutcomeUnknown
	}
	var output outputParameters
	for i := 0; i < len(p.Parameters) && err == nil; i++ {
		if p.Parameters[i].Out {
			var value sqlvalue.Value
			if value, err = call.FindVariable(ast.Variable{Name: p.Parameters[i].Name}).Read(ctx); err == nil && f.returnsToClient(command.Arguments[i]) {
				output.addValue(p.Parameters[i].Name, value)
			} else if err == nil {
				err = s.assignOutput(ctx, f, *f.findTarget(command.Arguments[i]), value)
			}
		}
	}
	sendsOutput := err == nil && output.row != nil && f.writer.(procedureWriter).AcceptsOutputParameters()
	if sendsOutput {
		err = s.sendOutputParameters(f, output)
	}
	return Result{AffectedRows: uint64(max(s.counters.RowCount, 0)), HasOutputParameters: sendsOutput}, err
}
