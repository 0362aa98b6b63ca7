package program

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
)

// handledCondition is an error or a warning whose handler is running.
type handledCondition struct {
	sqlerror.Error
	// conditions is the stacked diagnostics area.
	conditions []Condition
	// index is that of the handled condition in conditions.
	index int
}

// handle runs the handler for err, or else for one of warnings. It returns nil if execution continues.
func (i *interpreter) handle(ctx *expression.Context, err error, warnings []Condition) error {
	if err == nil {
		for index, warning := range slices.Backward(warnings) {
			raised := warning.ToError()
			if handler, declaring := i.findHandler(raised, warning.Level); handler != nil && warning.Level != "Error" { // RESIGNAL leaves handled errors.
				return i.runHandler(ctx, handler, declaring, &handledCondition{Error: *raised, conditions: warnings, index: index})
			}
		}
		return nil
	}
	if !isNewError(err) {
		return err
	}
	if raised := i.host.ConvertCatchableError(ctx, err); raised != nil {
		if handler, declaring := i.findHandler(raised, "Error"); handler != nil {
			earlier := i.host.Diagnostics().Warnings
			return i.runHandler(ctx, handler, declaring, &handledCondition{
				Error: *raised, conditions: append(slices.Clip(earlier), NewCondition("Error", raised)), index: len(earlier),
			})
		}
	}
	return unhandledError{err}
}

// findHandler returns the most specific handler of the innermost block that has one. As in MySQL, a handler that is not yet active hides the outer ones.
func (i *Invocation) findHandler(raised *sqlerror.Error, level string) (handler *ast.DeclareHandler, declaring *scope) {
	candidates := [...][]ast.Condition{{{Number: raised.Number}}, {{SQLState: raised.SQLState}}, listConditionClasses(raised.SQLState, level)}
	for declaring = i.scope; declaring != nil; declaring = declaring.parent {
		for _, expected := range candidates {
			for _, handler := range declaring.handlers {
				if slices.ContainsFunc(handler.Conditions, func(c ast.Condition) bool { return slices.Contains(expected, declaring.resolveCondition(c)) }) {
					if !declaring.areHandlersActive {
						handler = nil
					}
					return handler, declaring
				}
			}
		}
	}
	return nil, nil
}

// HasHandler reports whether an active handler catches one of warnings.
func (i *Invocation) HasHandler(warnings []Condition) bool {
	return slices.ContainsFunc(warnings, func(warning Condition) bool {
		handler, _ := i.findHandler(warning.ToError(), warning.Level)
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
	current, outerCondition, visible := i.scope, i.handled, *declaring
	visible.handlers = nil
	i.scope, i.handled = &visible, raised
	i.host.BeginHandler(Diagnostics{Warnings: slices.Clip(raised.conditions), Count: len(raised.conditions), handled: raised})
	err := i.run(ctx, handler.Body)
	if i.host.Diagnostics().handled == raised {
		i.host.ClearWarnings() // No statement of the handler has cleared the handled conditions.
	}
	if i.scope, i.handled = current, outerCondition; err == nil && handler.Exits {
		return &transfer{exitedScope: declaring}
	}
	return err
}
