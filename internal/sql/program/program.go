// Package program runs the control flow of stored programs: blocks, variables, cursors and handlers.
// A Host executes their SQL statements and expressions.
package program

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Host is the session in which one Invocation runs.
type Host interface {
	// BeginStatement returns the context of the next statement or condition.
	BeginStatement(ctx *expression.Context) *expression.Context
	ExecuteCommand(ctx *expression.Context, command ast.Command) error
	// EvaluateCondition evaluates an expression of IF, CASE or a loop. parameters is nil, or has the operand of CASE.
	EvaluateCondition(ctx *expression.Context, query *ast.Query, parameters []sqlvalue.Value) (sqlvalue.Value, error)
	// AssignVariable sets target to the value of query as SET does, and AssignResult as RETURN does.
	AssignVariable(ctx *expression.Context, target *Variable, query *ast.Query) error
	AssignResult(ctx *expression.Context, target *Variable, query *ast.Query) error
	// ReadCursorRows fills rows with the result of query.
	ReadCursorRows(ctx *expression.Context, query *ast.Query, rows *CursorRows) error
	AssignFetchedRow(ctx *expression.Context, targets []ast.Variable, row []sqlvalue.Value) error

	Diagnostics() *Diagnostics
	ClearWarnings()
	// RecordFailure sets ROW_COUNT() for a statement that has failed.
	RecordFailure()
	// ConvertCatchableError returns nil if no handler may catch err.
	ConvertCatchableError(ctx *expression.Context, err error) *sqlerror.Error
	// BeginHandler replaces the diagnostics with those of the handled condition.
	BeginHandler(diagnostics Diagnostics)
}

// Program is a parsed trigger, event, procedure or function. It is not safe for concurrent use.
type Program struct {
	*ast.Program
	Object *catalog.Object
	// collation is that of the database, which variables have by default.
	collation catalog.Collation
	types     map[string]catalog.Type
}

// New returns the program of an object of schema.
func New(schema *catalog.Catalog, object *catalog.Object, parsed *ast.Program) *Program {
	return &Program{Program: parsed, Object: object, collation: schema.GetProgramCollation(object), types: map[string]catalog.Type{}}
}

// TriggerRow is the row change that fires a trigger. An absent image is nil.
type TriggerRow struct {
	Table         *catalog.Table
	Before, After rowcodec.Row
	// IsAssigned marks the cells of After that a BEFORE trigger has set.
	IsAssigned []bool
	// RowAccess has the privileges of the trigger's definer. It is nil if the engine has no accounts.
	RowAccess *accounts.Access
}

// Invocation is one execution of a program.
type Invocation struct {
	Program *Program
	// TriggerRow is zero outside triggers.
	TriggerRow
	// Result is nil outside functions.
	Result *Variable

	// memory accounts for the parameters and local variables, which outlive each statement.
	memory expression.MemoryAccount
	// scope is the innermost block.
	scope *scope
	// hasResult is true after RETURN, even if a handler caught its error.
	hasResult bool
	// handled is the condition whose handler is running.
	handled *handledCondition
}

// EnterScope opens a scope for DeclareVariable.
func (i *Invocation) EnterScope() {
	i.scope = &scope{parent: i.scope, variables: map[string]*Variable{}}
}

// LeaveScope closes the innermost scope.
func (i *Invocation) LeaveScope() { i.scope = i.scope.parent }

// DeclareVariable adds a variable with the value NULL to the innermost scope.
func (i *Invocation) DeclareVariable(name, typeText string) (declared *Variable, err error) {
	declared, err = i.Program.NewVariable(name, typeText)
	i.scope.variables[name] = declared
	return declared, err
}

// Run executes the body, and charges its variables to pool. The parameters must be declared.
func (i *Invocation) Run(ctx *expression.Context, host Host, pool *expression.MemoryPool) error {
	i.memory.Pool = pool
	defer i.memory.Reset()
	if err := i.chargeParameters(); err != nil {
		return err
	}
	return (&interpreter{host: host, Invocation: i}).runBody(ctx)
}
