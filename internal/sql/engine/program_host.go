package engine

import (
	"errors"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// programHost implements program.Host and program.SignalHost.
type programHost struct {
	session *Session
	frame   frame
	// callerStrictState applies to FETCH, which MySQL runs as a part of the invoking statement.
	callerStrictState strictState
}

// BeginStatement gives each statement outside functions and triggers its own NOW().
func (h *programHost) BeginStatement(ctx *expression.Context) *expression.Context {
	if h.session.statement.isRunning {
		return ctx
	}
	return h.session.NewContext(ctx.Context)
}

func (h *programHost) ExecuteCommand(ctx *expression.Context, command ast.Command) error {
	_, err := h.session.executeCommand(ctx, &h.frame, command)
	return err
}

func (h *programHost) Evaluate(ctx *expression.Context, query *ast.Query) (sqlvalue.Value, error) {
	return h.session.evaluate(ctx, &h.frame, query)
}

func (h *programHost) EvaluateCondition(ctx *expression.Context, query *ast.Query, parameters []sqlvalue.Value) (sqlvalue.Value, error) {
	conditionFrame := h.frame
	conditionFrame.isCondition, conditionFrame.parameters = true, parameters
	return h.session.evaluate(ctx, &conditionFrame, query)
}

func (h *programHost) AssignVariable(ctx *expression.Context, target *program.Variable, query *ast.Query) error {
	return h.session.assignVariable(ctx, &h.frame, target, query)
}

func (h *programHost) AssignResult(ctx *expression.Context, target *program.Variable, query *ast.Query) error {
	value, err := h.session.evaluateStrictly(ctx, &h.frame, query)
	if err != nil {
		return err
	}
	return h.session.storeProgramVariable(ctx, target, value)
}

func (h *programHost) ReadCursorRows(ctx *expression.Context, query *ast.Query, rows *program.CursorRows) error {
	return h.session.runPlan(ctx, &h.frame, query, func(planned *queryPlan) error {
		rows.Reset(len(planned.columns.schema))
		foundRowCount, err := h.session.visitSelectedRows(ctx, planned, query.CountsAllRows, func(row expression.Row) error {
			return rows.AddRow(ctx, toTypedValues(row, planned.columns.schema), expression.EstimateRowSize(row))
		})
		if err == nil {
			h.session.counters.FoundRows = foundRowCount
		}
		return err
	})
}

func (h *programHost) AssignFetchedRow(ctx *expression.Context, targets []ast.Variable, row []sqlvalue.Value) error {
	defer h.session.setStrictState(h.session.strict)
	h.session.setStrictState(h.callerStrictState)
	return h.session.assignAll(ctx, &h.frame, targets, row)
}

func (h *programHost) Diagnostics() *program.Diagnostics { return &h.session.diagnostics }

func (h *programHost) AddCondition(added program.Condition) { h.session.addCondition(added) }

func (h *programHost) ClearWarnings() { h.session.ClearWarnings() }

func (h *programHost) RecordFailure() { h.session.counters.RowCount = -1 }

func (h *programHost) BeginHandler(diagnostics program.Diagnostics) {
	h.session.diagnostics, h.session.hasResultSetFailed = diagnostics, false
	h.session.stateVersion++
}

func (h *programHost) ConvertCatchableError(ctx *expression.Context, err error) *sqlerror.Error {
	s := h.session
	_, isWriterError := errors.AsType[writerError](err)
	// A trigger or function cannot continue once the transaction of its statement has been rolled back.
	if isWriterError || ctx.Err() != nil || s.statement.hasBegun && !s.transaction.IsActive() || s.requiresStatementRetry(err) || bypassesHandlers(err) || s.isEventRepeated(err) {
		return nil
	}
	// As in MySQL, a lock wait timeout ends the statement that has invoked a trigger or function.
	if s.statement.isRunning && errors.Is(err, txn.ErrLockWaitTimeout) {
		return nil
	}
	return convertError(ctx, err)
}

// requiresStatementRetry reports whether err makes the statement that invoked a function or trigger run again with a new plan.
// A handler must not catch it.
func (s *Session) requiresStatementRetry(err error) bool {
	return s.statement.isRunning && errors.Is(err, txn.ErrSchemaChanged)
}
