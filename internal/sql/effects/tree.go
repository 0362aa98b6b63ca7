package effects

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
)

var savepointKinds = [...]Kind{ast.SavepointCreate: KindSavepoint, ast.SavepointRollback: KindRollbackToSavepoint, ast.SavepointRelease: KindReleaseSavepoint}

// FromTree classifies a parsed statement. It visits the expressions only of a query without a FROM clause that does not write.
func FromTree(command ast.Command) Set {
	set := Set{ReadsDiagnostics: ReadsDiagnostics(command)}
	switch command := command.(type) {
	case *ast.Query:
		set.Locks, set.MayStartTransaction = command.Locks, command.Writes || MayStartTransaction(command)
		if command.Writes {
			set.Kind = KindWrite
		} else {
			set.Kind, set.HasFromClause = generic.IfElse(command.DiscardsRows, KindDo, KindSelect), command.HasFromClause
		}
	case *ast.Set:
		set.addAssignments(command.Assignments)
	case *ast.Begin:
		set.Kind, set.ReadOnly, set.ReadWrite, set.ConsistentSnapshot = KindBegin, command.ReadOnly, command.ReadWrite, command.ConsistentSnapshot
	case *ast.EndTransaction:
		set.Kind, set.Chains = generic.IfElse(command.Commit, KindCommit, KindRollback), command.Chain
	case *ast.Savepoint:
		set.Kind = savepointKinds[command.Operation]
	case *ast.ProcedureCall:
		set.Kind = KindCall
	case *ast.Prepare:
		set.Kind = KindPrepare
	case *ast.Execute:
		set.Kind = KindExecute
	case *ast.Deallocate:
		set.Kind = KindDeallocate
	case *ast.Use:
		set.Kind = KindUse
	case *ast.Show, *ast.ShowCreate:
		set.Kind = KindShow
	case *ast.Explain:
		set.Kind, set.ExplainsWrite = KindExplain, command.Query != nil && command.Query.Writes
	case *ast.GetDiagnostics:
		set.Kind = KindGetDiagnostics
	case *ast.Signal:
		set.Kind = KindSignal
	case *ast.DDL:
		set.Kind = generic.IfElse(command.IsTemporary, KindTemporaryDDL, KindDDL)
	case *ast.LockTables:
		set.Kind = KindLockTables
	case *ast.UnlockTables:
		set.Kind = KindUnlockTables
	case *ast.Flush:
		set.Kind = generic.IfElse(command.ReadLock, KindGlobalReadLock, generic.IfElse(command.RotatesBinlog, KindFlushLogs, KindOther))
	case *ast.Empty:
		set.Kind = KindEmpty
	}
	return set
}

func (s *Set) addAssignments(assignments []ast.Assignment) {
	s.Kind, s.hasSeveralAssignments = KindSet, len(assignments) > 1
	for index, assignment := range assignments {
		s.setsGlobal = s.setsGlobal || assignment.Scope == ast.ScopeGlobal
		s.setsAutocommit = s.setsAutocommit || assignment.Name == "autocommit"
		if assignment.Value == nil {
			continue
		}
		s.Locks = s.Locks || assignment.Value.Locks
		if MayStartTransaction(assignment.Value) {
			s.MayStartTransaction, s.mayStartTransactionLate = true, index > 0
		}
	}
}

// MayStartTransaction reports whether query names a table or a stored function.
func MayStartTransaction(query *ast.Query) bool {
	return query.HasFromClause || CallsStoredFunction(query)
}

// CallsStoredFunction reports whether query, which may be nil, calls a function that is not built in.
func CallsStoredFunction(query *ast.Query) (found bool) {
	if query == nil {
		return false
	}
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if call, isCall := node.(*ast.Call); isCall && (call.Database != "" || !builtin.IsFunction(call.Name) && !builtin.SessionFunctions[call.Name]) {
			found = true
		}
		return !found
	})
	return found
}
