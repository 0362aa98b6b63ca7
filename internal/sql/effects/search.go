package effects

import (
	"slices"

	"github.com/transload/transload/internal/sql/ast"
)

// Search tests the queries of a program and the variables that it assigns. MatchQuery accepts nil.
type Search struct {
	MatchQuery  func(*ast.Query) bool
	MatchTarget func(ast.Variable) bool
	// MatchOther tests a command whose effects are unknown, such as CALL. If it is nil, every such command matches.
	MatchOther func(ast.Command) bool
}

// MatchCommand reports whether any part of command matches. It stops at the first that does.
func (c Search) MatchCommand(command ast.Command) bool {
	matchAssignment := func(assignment ast.Assignment) bool { return c.MatchQuery(assignment.Value) }
	switch command := command.(type) {
	case *ast.DeclareCondition, *ast.CursorOperation, *ast.Jump:
		return false
	case *ast.GetDiagnostics:
		return slices.ContainsFunc(command.Targets, c.MatchTarget)
	case *ast.Query:
		return c.MatchQuery(command)
	case *ast.Return:
		return c.MatchQuery(command.Value)
	case *ast.DeclareVariables:
		return c.MatchQuery(command.Default)
	case *ast.DeclareCursor:
		return c.MatchQuery(command.Query)
	case *ast.DeclareHandler:
		return c.MatchCommand(command.Body)
	case *ast.Signal:
		return slices.ContainsFunc(command.Items, matchAssignment)
	case *ast.Set:
		return slices.ContainsFunc(command.Assignments, func(assignment ast.Assignment) bool {
			return c.MatchTarget(assignment.Variable) || matchAssignment(assignment)
		})
	case *ast.Block:
		return slices.ContainsFunc(command.Statements, c.MatchCommand)
	case *ast.Loop:
		return c.MatchQuery(command.While) || c.MatchQuery(command.Until) || slices.ContainsFunc(command.Statements, c.MatchCommand)
	case *ast.Conditional:
		return c.MatchQuery(command.Operand) || slices.ContainsFunc(command.Branches, func(branch ast.Branch) bool {
			return c.MatchQuery(branch.Condition) || slices.ContainsFunc(branch.Statements, c.MatchCommand)
		})
	case *ast.ProcedureCall:
		if slices.ContainsFunc(command.Arguments, func(argument ast.Argument) bool { return c.MatchQuery(argument.Value) }) {
			return true
		}
	}
	return c.MatchOther == nil || c.MatchOther(command)
}
