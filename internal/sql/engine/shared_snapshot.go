package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// ErrProcedureNeedsLeader ends a procedure that has started on a follower.
var ErrProcedureNeedsLeader = sqlerror.NewUnsupported("a procedure that locks or writes, called after the first read of a READ ONLY transaction on a follower")

// ShareSnapshot is txn.Transaction.ShareSnapshot, or nil outside a transaction.
func (s *Session) ShareSnapshot() *txn.SharedSnapshot {
	if !s.InTransaction() {
		return nil
	}
	return s.transaction.ShareSnapshot()
}

// ReportSharedReads is txn.Transaction.ReportSharedReads, and does nothing outside a transaction.
func (s *Session) ReportSharedReads(usedObjects []catalog.ObjectKey) {
	if s.InTransaction() {
		s.transaction.ReportSharedReads(usedObjects)
	}
}

// RunOnSnapshot calls execute for a plain read of a transaction that is open on the leader. If execute returns
// commit.ErrNotLeader, the session is as before, and the leader can run the statement.
func (s *Session) RunOnSnapshot(shared *txn.SharedSnapshot, execute func() error) error {
	counters, diagnostics, stateVersion := s.Counters(), s.diagnostics, s.stateVersion
	s.locks.UseSnapshot(shared)
	defer s.locks.UseSnapshot(nil)
	defer s.rollback()
	err := execute()
	if errors.Is(err, commit.ErrNotLeader) {
		s.SetCounters(counters)
		s.diagnostics, s.stateVersion = diagnostics, stateVersion
	}
	return err
}

// readsOnlyStoredTables reports whether the result depends on nothing but the snapshot, the session, and definitions that metadata locks protect.
func (p *queryPlan) readsOnlyStoredTables() bool {
	return len(p.tables) > 0 && len(p.objects) == 0 && !p.readsNodeState
}

// GetReadOnlyTransaction returns the open transaction if it is READ ONLY, or else nil.
func (s *Session) GetReadOnlyTransaction() *txn.Transaction {
	return generic.IfElse(s.InTransaction() && s.current.ReadOnly, s.transaction, nil)
}

// isReadOnlyHere is false for a plain read of a transaction that is open on the leader, whose access mode only the leader knows.
func (s *Session) isReadOnlyHere() bool {
	return s.GetReadOnlyTransaction() != nil && !s.locks.IsUsingSnapshot()
}

// StartsWithCommit reports whether the statement ends the open transaction before it does anything else.
// isProcedure is true for a procedure that does so, unless its arguments or declarations fail.
func (s *Session) StartsWithCommit(ctx context.Context, statement *Statement) (commits, isProcedure bool) {
	statement = s.resolveExecute(statement)
	call, isCall := statement.command.(*ast.ProcedureCall)
	if !isCall {
		return statement.Effects.Kind != effects.KindSet && statement.Effects.MayCommitOpenTransaction(), false
	}
	if statement.history != nil && statement.database != s.database ||
		slices.ContainsFunc(call.Arguments, func(argument ast.Argument) bool { return effects.MayStartTransaction(argument.Value) }) {
		return false, false
	}
	procedure, err := s.findProcedure(s.NewContext(ctx), call)
	if err != nil {
		return false, false
	}
	switch first := findFirstCommand(procedure.Body).(type) {
	case *ast.Begin:
		return true, true
	case *ast.EndTransaction:
		return !first.Chain, true
	case *ast.DDL:
		return !first.IsTemporary, true
	}
	return false, false
}

// findFirstCommand skips the declarations of a program that use no table. It returns nil if nothing else follows.
func findFirstCommand(command ast.Command) ast.Command {
	switch command := command.(type) {
	case *ast.DeclareCondition, *ast.DeclareCursor, *ast.DeclareHandler:
		return nil
	case *ast.DeclareVariables:
		if command.Default == nil || !effects.MayStartTransaction(command.Default) {
			return nil
		}
	case *ast.Block:
		for _, statement := range command.Statements {
			if first := findFirstCommand(statement); first != nil {
				return first
			}
		}
		return nil
	}
	return command
}

// BeginRemoteTransaction calls forwardBegin to start a transaction on the leader that takes the locks of the open READ ONLY one.
// That one stays open only if it is bound to this node.
func (s *Session) BeginRemoteTransaction(forwardBegin func() error) error {
	s.next = characteristics{Isolation: new(s.current.Isolation), ReadOnly: new(true), RejectsSnapshotReads: s.transaction.IsBoundToNode()}
	s.stateVersion++
	err := forwardBegin()
	s.next = characteristics{}
	if s.stateVersion++; err == nil && !s.transaction.IsBoundToNode() {
		s.rollback()
	}
	return err
}

// RunInternalStatement calls execute for a statement that the client did not send, and restores the session's counters and warnings.
func (s *Session) RunInternalStatement(execute func() error) error {
	counters, saved, wasInternal := s.counters, s.diagnostics, s.isInternalStatement
	s.isInternalStatement = true
	err := execute()
	s.isInternalStatement = wasInternal
	if s.counters = counters; saved.Count+s.diagnostics.Count > 0 {
		s.diagnostics = saved
		s.stateVersion++
	}
	return err
}

// Rollback ends the open transaction, if any, without a change.
func (s *Session) Rollback() { s.rollback() }
