package engine

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/txn"
)

// chainState is what the client's node knows of the open transaction, which may be on the leader.
type chainState struct {
	isolation txn.Isolation
	// isRepeatable is true if BEGIN with isolation starts an equal transaction.
	isRepeatable bool
}

// RecordCharacteristics precedes each statement on the client's node. inTransaction includes a transaction on the leader.
func (s *Session) RecordCharacteristics(statement *Statement, inTransaction bool) {
	switch statement.command.(type) {
	case *ast.ProcedureCall, *ast.Execute:
		s.chain.isRepeatable = false
		return
	case *ast.Begin:
		if !statement.IsPlainBegin() {
			s.chain.isRepeatable = false
			return
		} else if inTransaction {
			return
		}
	case *ast.EndTransaction:
		if inTransaction {
			return
		}
	default:
		if inTransaction {
			// An implicit commit may be followed by a transaction with other characteristics.
			s.chain.isRepeatable = s.chain.isRepeatable && !statement.MayCommit()
			return
		}
	}
	if s.chain = (chainState{s.settings.isolation, !s.isNextTransactionReadOnly()}); s.next.Isolation != nil {
		s.chain.isolation = *s.next.Isolation
	}
}

// SplitChain handles a statement that ends the open transaction and starts a read-write one. It returns the text that only ends the
// former, or "" for any other statement. After that text and prepareBegin, a plain BEGIN completes the statement.
func (s *Session) SplitChain(statement *Statement) (endText string, prepareBegin func()) {
	end, isEnd := statement.command.(*ast.EndTransaction)
	if s.settings.readOnly || !s.chain.isRepeatable || !statement.IsPlainBegin() && (!isEnd || !end.Chain) {
		return "", nil
	}
	isolation := s.chain.isolation
	return generic.IfElse(isEnd && !end.Commit, "ROLLBACK", "COMMIT"), func() {
		if isolation != s.settings.isolation {
			s.next.Isolation = &isolation
			s.stateVersion++
		}
	}
}
