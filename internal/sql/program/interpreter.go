package program

import (
	"errors"
	"maps"
	"slices"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// scope holds the declarations of one block.
type scope struct {
	parent     *scope
	variables  map[string]*Variable
	conditions map[string]ast.Condition
	cursors    map[string]*cursor
	handlers   []*ast.DeclareHandler
	// areHandlersActive is false while the variables of the block are initialized.
	areHandlersActive bool
}

// transfer is a jump that unwinds the statements up to its target. It travels as an error.
type transfer struct {
	// Exactly one of jump, exitedScope and returns is set.
	jump        *ast.Jump
	exitedScope *scope
	returns     bool
}

func (*transfer) Error() string { return "transfer of control in a stored program" }

// unhandledError is an error for which the handlers have been searched.
type unhandledError struct{ error }

// isNewError reports whether err is an error for which no handler has been searched.
func isNewError(err error) bool {
	_, isTransfer := errors.AsType[*transfer](err)
	_, isUnhandled := errors.AsType[unhandledError](err)
	return err != nil && !isTransfer && !isUnhandled
}

// interpreter runs the control flow of a stored program. Each SQL statement and expression in it is planned like a client's,
// with the program's variables as parameters.
type interpreter struct {
	host Host
	*Invocation
}

func (i *interpreter) runBody(ctx *expression.Context) error {
	err := i.run(ctx, i.Program.Body)
	if unhandled, ok := errors.AsType[unhandledError](err); ok {
		return unhandled.error
	}
	switch jump, isTransfer := errors.AsType[*transfer](err); {
	case isTransfer && jump.jump != nil:
		return sqlerror.New(sqlerror.RoutineLabelMismatch, "LEAVE or ITERATE with no matching label: %s", jump.jump.Label)
	case isTransfer:
		return nil
	case err == nil && i.Result != nil && !i.hasResult:
		return sqlerror.New(sqlerror.RoutineNoReturnEnd, "FUNCTION %s ended without RETURN", i.Program.Object.Name)
	}
	return err
}

func (i *interpreter) runList(ctx *expression.Context, statements []ast.Command) error {
	for _, statement := range statements {
		if err := i.run(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (i *interpreter) run(ctx *expression.Context, statement ast.Command) error {
	if err := admission.Yield(ctx); err != nil {
		return unhandledError{err}
	}
	switch statement := statement.(type) {
	case *ast.Block:
		return i.runBlock(ctx, statement)
	case *ast.Jump:
		return &transfer{jump: statement}
	case *ast.Conditional:
		return i.handleControlResult(ctx, i.runConditional(ctx, statement))
	case *ast.Loop:
		return i.handleControlResult(ctx, i.runLoop(ctx, statement))
	case *ast.DeclareVariables:
		return i.declareVariables(ctx, statement)
	case *ast.Set:
		// The assignments to which SET NAMES and SET TRANSACTION expand have no Value, and remain one statement.
		if len(statement.Assignments) > 1 && slices.ContainsFunc(statement.Assignments, func(a ast.Assignment) bool { return a.Value != nil }) {
			return i.runAssignments(ctx, statement)
		}
	}
	return i.runInstruction(ctx, statement, func(ctx *expression.Context) error { return i.runSimple(ctx, statement) })
}

// runInstruction calls execute, which runs statement or a part of it, and then the handler for its error or warning.
func (i *interpreter) runInstruction(ctx *expression.Context, statement ast.Command, execute func(*expression.Context) error) error {
	isDeclaration := false
	switch statement.(type) {
	case *ast.DeclareCondition, *ast.DeclareCursor, *ast.DeclareHandler:
		isDeclaration = true
	}
	if !effects.ReadsDiagnostics(statement) && !isDeclaration {
		i.host.ClearWarnings()
		ctx = i.host.BeginStatement(ctx)
	}
	warningCount := len(i.host.Diagnostics().Warnings)
	err := execute(ctx)
	warnings := i.host.Diagnostics().Warnings[min(warningCount, len(i.host.Diagnostics().Warnings)):]
	if signal, isSignal := statement.(*ast.Signal); isNewError(err) && (!isSignal || !signal.IsResignal) {
		i.host.RecordFailure()
	}
	switch statement.(type) {
	case *ast.GetDiagnostics:
		warnings = nil
	case *ast.Return: // As in MySQL, a handler for one of its warnings continues after it.
		if err == nil && !i.HasHandler(warnings) {
			return &transfer{returns: true}
		}
	}
	return i.handle(ctx, err, warnings)
}

// runAssignments runs each assignment of set as a statement, as MySQL does, so a CONTINUE handler resumes at the next one.
func (i *interpreter) runAssignments(ctx *expression.Context, set *ast.Set) error {
	single := *set
	for single.Assignments = range slices.Chunk(set.Assignments, 1) {
		if err := i.run(ctx, &single); err != nil {
			return err
		}
	}
	return nil
}

func (i *interpreter) runBlock(ctx *expression.Context, block *ast.Block) error {
	entered := &scope{parent: i.scope, variables: map[string]*Variable{}}
	for _, statement := range block.Statements {
		if handler, isHandler := statement.(*ast.DeclareHandler); isHandler {
			entered.handlers = append(entered.handlers, handler)
		}
	}
	i.scope = entered
	err := i.runList(ctx, block.Statements)
	i.scope = entered.parent
	for _, declared := range entered.variables {
		declared.setCell(nil)
	}
	if jump, ok := errors.AsType[*transfer](err); ok && (jump.exitedScope == entered || jump.jump != nil && jump.jump.Label == block.Label) {
		return nil
	}
	return err
}

// evaluateCondition evaluates an expression of IF, CASE or a loop.
func (i *interpreter) evaluateCondition(ctx *expression.Context, parameters []sqlvalue.Value, query *ast.Query) (sqlvalue.Value, error) {
	if !query.ReadsDiagnostics {
		i.host.ClearWarnings()
	}
	return i.host.EvaluateCondition(i.host.BeginStatement(ctx), query, parameters)
}

func (i *interpreter) isTrue(ctx *expression.Context, parameters []sqlvalue.Value, condition *ast.Query) (bool, error) {
	value, err := i.evaluateCondition(ctx, parameters, condition)
	if err != nil {
		return false, err
	}
	isTrue, err := expression.IsTrue(ctx, value.Datum, value.Type)
	if err == nil && !condition.ReadsDiagnostics && i.HasHandler(i.host.Diagnostics().Warnings) {
		return false, errConditionWarning
	}
	return isTrue, err
}

// errConditionWarning ends an IF, CASE or loop whose condition raised a warning that has a handler, as in MySQL.
var errConditionWarning = errors.New("handled warning in the condition of a control statement")

func (i *interpreter) handleControlResult(ctx *expression.Context, err error) error {
	if errors.Is(err, errConditionWarning) {
		return i.handle(ctx, nil, i.host.Diagnostics().Warnings)
	}
	if isNewError(err) {
		i.host.RecordFailure()
	}
	return i.handle(ctx, err, nil)
}

func (i *interpreter) runConditional(ctx *expression.Context, conditional *ast.Conditional) error {
	var parameters []sqlvalue.Value
	if conditional.Operand != nil {
		operand, err := i.evaluateCondition(ctx, parameters, conditional.Operand)
		if err != nil {
			return err
		} else if !conditional.Operand.ReadsDiagnostics && i.HasHandler(i.host.Diagnostics().Warnings) {
			return errConditionWarning
		}
		parameters = []sqlvalue.Value{operand}
	}
	for _, branch := range conditional.Branches {
		if branch.Condition != nil && conditional.Operand != nil && parameters[0].IsNull() {
			continue
		} else if branch.Condition != nil {
			if isTaken, err := i.isTrue(ctx, parameters, branch.Condition); err != nil {
				return err
			} else if !isTaken {
				continue
			}
		}
		return i.runList(ctx, branch.Statements)
	}
	if conditional.IsCase {
		return sqlerror.New(sqlerror.RoutineCaseNotFound, "Case not found for CASE statement")
	}
	return nil
}

func (i *interpreter) runLoop(ctx *expression.Context, loop *ast.Loop) error {
	for ctx.Err() == nil {
		if loop.While != nil {
			if continues, err := i.isTrue(ctx, nil, loop.While); !continues || err != nil {
				return err
			}
		}
		err := i.runList(ctx, loop.Statements)
		if jump, ok := errors.AsType[*transfer](err); ok && jump.jump != nil && jump.jump.Label == loop.Label {
			if jump.jump.Iterates {
				continue
			}
			return nil
		}
		if err != nil {
			return err
		}
		if loop.Until != nil {
			if ends, err := i.isTrue(ctx, nil, loop.Until); ends || err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (i *interpreter) runSimple(ctx *expression.Context, statement ast.Command) (err error) {
	switch statement := statement.(type) {
	case *ast.DeclareCondition:
		if i.scope.conditions == nil {
			i.scope.conditions = map[string]ast.Condition{}
		}
		i.scope.conditions[statement.Name] = statement.Condition
	case *ast.DeclareCursor:
		if i.scope.cursors == nil {
			i.scope.cursors = map[string]*cursor{}
		}
		i.scope.cursors[statement.Name] = &cursor{query: statement.Query, scope: i.scope}
	case *ast.DeclareHandler:
		i.scope.areHandlersActive = true
	case *ast.CursorOperation:
		return i.runCursorOperation(ctx, statement)
	case *ast.Return:
		if i.Result == nil {
			return sqlerror.New(sqlerror.RoutineBadReturn, "RETURN is only allowed in a FUNCTION")
		}
		i.hasResult = true
		return i.host.AssignResult(ctx, i.Result, statement.Value)
	default:
		err = i.host.ExecuteCommand(ctx, statement)
	}
	return err
}

// declareVariables evaluates the default once for each variable, as MySQL does. The default sees none of them.
func (i *interpreter) declareVariables(ctx *expression.Context, declaration *ast.DeclareVariables) error {
	declared := make(map[string]*Variable, len(declaration.Names))
	for _, name := range declaration.Names {
		created, err := i.Program.NewVariable(name, declaration.Type)
		if declared[name] = created; err != nil {
			return unhandledError{err}
		}
		created.memory = &i.memory
		if err := i.runInstruction(ctx, declaration, func(ctx *expression.Context) error {
			if declaration.Default == nil {
				return nil
			}
			return i.host.AssignVariable(ctx, created, declaration.Default)
		}); err != nil {
			return err
		}
	}
	maps.Copy(i.scope.variables, declared)
	return nil
}
