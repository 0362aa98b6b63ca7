package engine

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/txn"
)

// volatileBuiltins are the functions of package builtin with Function.IsVolatile.
var volatileBuiltins = []string{"rand", "random_bytes", "sysdate", "uuid"}

// isStableCall reports whether a call of p may be evaluated before the rows are read, and any number of times. Functions with side
// effects are often declared DETERMINISTIC only because the binlog demands it, so the body must confirm the declaration.
func (s *Session) isStableCall(p *program.Program, arguments []expression.Expression) bool {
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
				found = found || s.statement.catalog.Object(catalog.ObjectView, cmp.Or(node.Name.Database, p.Object.Database), node.Name.Name) != nil
			}
			return !found
		})
		return found || query.Writes || query.Locks || effects.CallsStoredFunction(query) || slices.ContainsFunc(query.Into, outlivesProgram)
	}
	return !effects.Search{MatchQuery: isUnstable, MatchTarget: outlivesProgram}.MatchCommand(p.Body)
}

func outlivesProgram(variable ast.Variable) bool { return variable.Scope != ast.ScopeBare }

func isUserVariable(variable ast.Variable) bool { return variable.Scope == ast.ScopeUser }

// assignsUserVariable reports whether query, which may be nil, has := or INTO with a user variable.
func assignsUserVariable(query *ast.Query) (isFound bool) {
	if query == nil {
		return false
	}
	ast.Walk(query.Tree, func(node ast.Node) bool {
		_, isAssignment := node.(*ast.VariableAssignment)
		isFound = isFound || isAssignment
		return !isFound
	})
	return isFound || slices.ContainsFunc(query.Into, isUserVariable)
}

func (s *Session) analyzeRoutineUses(routine *catalog.Object) (uses expression.RoutineUses) {
	expansion := lockExpansion{session: s, schema: s.statement.catalog, isQueued: map[txn.TableLock]bool{}, programs: []*catalog.Object{routine}}
	search := effects.Search{
		MatchQuery:  assignsUserVariable,
		MatchTarget: isUserVariable,
		MatchOther:  func(ast.Command) bool { return false },
	}
	expansion.visitQueues()
	for _, object := range expansion.programs {
		if parsed, err := s.getProgram(expansion.schema, object); err == nil && search.MatchCommand(parsed.Body) {
			uses.AssignsUserVariable = true
		}
	}
	for _, lock := range expansion.locks {
		if s.locks.FindTemporaryDefinition(lock.Database, lock.Name) != nil {
			uses.TemporaryTable = lock.Name
		}
		if table := expansion.schema.Table(lock.Database, lock.Name); table != nil && lock.Exclusive {
			uses.WrittenTables = append(uses.WrittenTables, table.QualifiedName())
		} else if table != nil {
			uses.ReadTables = append(uses.ReadTables, table.QualifiedName())
		}
	}
	return uses
}

// findWrittenTable returns the qualified name of a table that a stored function of query writes, or "".
func findWrittenTable(query plan.Node) string {
	for _, uses := range listRoutineUses(query) {
		if len(uses.WrittenTables) > 0 {
			return uses.WrittenTables[0]
		}
	}
	return ""
}

// listRoutineUses has an element for each call of a stored function in query.
func listRoutineUses(query plan.Node) (uses []expression.RoutineUses) {
	plan.VisitAllNodes(query, func(node plan.Node) {
		for _, root := range plan.ListExpressions(node) {
			expression.Visit(root, func(e plan.Expression) {
				if function, isFunction := e.(*expression.Function); isFunction && function.Definition.IsStored {
					uses = append(uses, function.Definition.Uses)
				}
			})
		}
	})
	return uses
}
