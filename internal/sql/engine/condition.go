package engine

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/txn"
)

// handledCondition is an error or a warning whose handler is running.
type handledCondition struct {
	sqlerror.Error
	// conditions is the stacked diagnostics area.
	conditions []condition
	// index is that of the handled condition in conditions.
	index int
}

// handle runs the handler for err, or else for one of warnings. It returns nil if execution continues.
func (i *interpreter) handle(ctx *expression.Context, err error, warnings []condition) error {
	if err == nil {
		for index, warning := range slices.Backward(warnings) {
			raised := warning.toError()
			if handler, declaring := i.findHandler(raised, warning.Level); handler != nil && warning.Level != "Error" { // RESIGNAL leaves handled errors.
				return i.runHandler(ctx, handler, declaring, &handledCondition{Error: *raised, conditions: warnings, index: index})
			}
		}
		return nil
	}
	if !isNewError(err) {
		return err
	}
	s := i.session
	_, isWriterError := errors.AsType[writerError](err)
	// A trigger or function cannot continue once the transaction of its statement has been rolled back.
	if !isWriterError && ctx.Err() == nil && (!s.statement.hasBegun || s.transaction.IsActive()) && !s.requiresStatementRetry(err) && !IsInterruption(err) {
		// MySQL would have run a refused statement, so a handler that caught the refusal would give another answer.
		raised := convertError(ctx, err)
		if handler, declaring := i.findHandler(raised, "Error"); handler != nil && raised.Number != sqlerror.NotSupportedYet {
			return i.runHandler(ctx, handler, declaring, &handledCondition{
				Error: *raised, conditions: append(slices.Clip(s.diagnostics.Warnings), newCondition("Error", raised)), index: len(s.diagnostics.Warnings),
			})
		}
	}
	return unhandledError{err}
}

// requiresStatementRetry reports whether err makes the statement that invoked a function or trigger run again with a new plan.
// A handler must not catch it.
func (s *Session) requiresStatementRetry(err error) bool {
	return s.statement.isRunning && errors.Is(err, txn.ErrSchemaChanged)
}

// findHandler returns the most specific handler of the innermost block that has one. As in MySQL, a handler that is not yet active hides the outer ones.
func (i *invocation) findHandler(raised *sqlerror.Error, level string) (handler *ast.DeclareHandler, declaring *scope) {
	candidates := [...][]ast.Condition{{{Number: raised.Number}}, {{SQLState: raised.SQLState}}, listConditionClasses(raised.SQLState, level)}
	for declaring = i.scope; declaring != nil; declaring = declaring.parent {
		for _, expected := range candidates {
			for _, handler := range declaring.handlers {
				if slices.ContainsFunc(handler.Conditions, func(c ast.Condition) bool { return slices.Contains(expected, declaring.resolveCondition(c)) }) {
					return choose(declaring.areHandlersActive, handler, nil), declaring
				}
			}
		}
	}
	return nil, nil
}

func (i *invocation) hasHandler(warnings []condition) bool {
	return slices.ContainsFunc(warnings, func(warning condition) bool {
		handler, _ := i.findHandler(warning.toError(), warning.Level)
		return handler != nil
	})
}

// listConditionClasses returns the classes of a condition. A note may have none, and a warning two.
func listConditionClasses(sqlState, level string) (classes []ast.Condition) {
	if strings.HasPrefix(sqlState, "02") {
		classes = append(classes, ast.Condition{Class: "not found"})
	}
	if strings.HasPrefix(sqlState, "01") || level == "Warning" {
		classes = append(classes, ast.Condition{Class: "sqlwarning"})
	}
	if classes == nil && level == "Error" {
		classes = append(classes, ast.Condition{Class: "sqlexception"})
	}
	return classes
}

// resolveCondition accepts a nil scope. It returns an undeclared name unchanged.
func (s *scope) resolveCondition(condition ast.Condition) ast.Condition {
	for ; s != nil && condition.Name != ""; s = s.parent {
		if declared, ok := s.conditions[condition.Name]; ok {
			return declared
		}
	}
	return condition
}

// runHandler runs the handler with the variables of its block, but without that block's handlers.
func (i *interpreter) runHandler(ctx *expression.Context, handler *ast.DeclareHandler, declaring *scope, raised *handledCondition) error {
	i.session.hasResultSetFailed = false
	current, outerCondition, visible := i.scope, i.handled, *declaring
	visible.handlers = nil
	i.scope, i.handled = &visible, raised
	s := i.session
	s.diagnostics = diagnostics{Warnings: slices.Clip(raised.conditions), Count: len(raised.conditions), handled: raised}
	s.stateVersion++
	err := i.run(ctx, handler.Body)
	if s.diagnostics.handled == raised {
		s.clearWarnings() // No statement of the handler has cleared the handled conditions.
	}
	if i.scope, i.handled = current, outerCondition; err == nil && handler.Exits {
		return &transfer{exitedScope: declaring}
	}
	return err
}

func (s *Session) executeSignal(ctx *expression.Context, f *frame, signal *ast.Signal) error {
	var raised sqlerror.Error
	condition := signal.Condition
	if f.program != nil {
		condition = f.program.scope.resolveCondition(condition)
	}
	if signal.IsResignal {
		if f.program == nil || f.program.handled == nil {
			return sqlerror.New(1645, "RESIGNAL when handler not active")
		}
		raised = f.program.handled.Error
	}
	switch message := raised.Message; {
	case condition.Name != "":
		return sqlerror.New(1319, "Undefined CONDITION: %s", condition.Name)
	case condition.Number != 0 || condition.Class != "":
		return sqlerror.New(1646, "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE")
	case strings.HasPrefix(condition.SQLState, "01"):
		raised = sqlerror.Error{Number: 1642, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined warning condition")}
	case strings.HasPrefix(condition.SQLState, "02"):
		raised = sqlerror.Error{Number: 1643, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined not found condition")}
	case condition.SQLState != "":
		raised = sqlerror.Error{Number: 1644, SQLState: condition.SQLState, Message: cmp.Or(message, "Unhandled user-defined exception condition")}
	}
	for _, item := range signal.Items {
		if err := s.setSignalItem(ctx, f, &raised, item); err != nil {
			return err
		}
	}
	for index := 0; signal.IsResignal && index < len(f.program.handled.conditions); index++ {
		// A condition with a new SQLSTATE follows the handled one instead of replacing it.
		if condition.SQLState != "" || index != f.program.handled.index {
			s.addCondition(f.program.handled.conditions[index])
		}
	}
	// RESIGNAL without a new SQLSTATE keeps the level of the handled condition.
	level := choose(strings.HasPrefix(condition.SQLState, "01"), "Warning", "Error")
	if condition.SQLState == "" {
		level = f.program.handled.conditions[f.program.handled.index].Level
	}
	if level != "Error" {
		s.addCondition(newCondition(level, &raised))
		return nil
	}
	return signalError{&raised}
}

// setSignalItem ignores the items other than the message and number, which GET DIAGNOSTICS refuses to read.
func (s *Session) setSignalItem(ctx *expression.Context, f *frame, raised *sqlerror.Error, item ast.Assignment) (err error) {
	value := nullValue
	if item.Value != nil {
		if value, err = s.evaluate(ctx, f, item.Value); err != nil {
			return err
		}
	}
	switch number, _ := expression.ToUnsigned(value.Datum); {
	case value.Datum == nil:
		err = sysvar.NewWrongValueError(strings.ToUpper(item.Name), "NULL")
	case item.Name == "message_text":
		raised.Message, err = expression.ToText(ctx, value.Datum, value.Type)
	case item.Name == "mysql_errno" && (number == 0 || number > math.MaxUint16):
		err = sysvar.NewWrongValueError("MYSQL_ERRNO", fmt.Sprint(value.Datum))
	case item.Name == "mysql_errno":
		raised.Number = uint16(number)
	}
	return err
}
