package engine

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
)

// volatileBuiltins are the functions of package builtin with Function.IsVolatile.
var volatileBuiltins = []string{"rand", "random_bytes", "sysdate", "uuid"}

// isStableCall reports whether a call of p may be evaluated before the rows are read, and any number of times. Functions with side
// effects are often declared DETERMINISTIC only because the binlog demands it, so the body must confirm the declaration.
func (s *Session) isStableCall(p *program, arguments []expression.Expression) bool {
	if !p.IsDeterministic || slices.ContainsFunc(arguments, func(e expression.Expression) bool { return len(expression.ListColumns(e)) > 0 }) {
		return false
	}
	isUnstable := func(query *ast.Query) (found bool) {
		if query == nil {
			return false
		}
		ast.Walk(query.Tree, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.Variable:
				found = found || node.Scope == ast.ScopeUser
			case *ast.VariableAssignment:
				found = true
			case *ast.Call:
				found = found || slices.Contains(volatileBuiltins, node.Name) || sessionFunctions[node.Name] != nil && !sessionFunctions[node.Name].IsStable
			case *ast.Table: // A view can call a function.
				found = found || s.statement.catalog.Object(catalog.ObjectView, cmp.Or(node.Name.Database, p.object.Database), node.Name.Name) != nil
			}
			return !found
		})
		return found || query.Writes || query.Locks || callsStoredFunction(query) || slices.ContainsFunc(query.Into, outlivesProgram)
	}
	return !commandSearch{matchQuery: isUnstable, matchTarget: outlivesProgram}.matchCommand(p.Body)
}

func outlivesProgram(variable ast.Variable) bool { return variable.Scope != ast.ScopeBare }
