package engine

import (
	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/effects"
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
	switch statement.Effects.Kind {
	case effects.KindCall, effects.KindExecute:
		s.chain.isRepeatable = false
		return
	case effects.KindBegin:
		if statement.Effects.ReadOnly {
			s.chain.isRepeatable = false
			return
		} else if inTransaction {
			return
		}
	case effects.KindCommit, effects.KindRollback:
		if inTransaction {
			return
		}
	default:
		if inTransaction {
			// An implicit commit may be followed by a transaction with other characteristics.
			s.chain.isRepeatable = s.chain.isRepeatable && !statement.Effects.MayCommitOpenTransaction()
			return
		}
	}
	if s.chain = (chainState{s.settings.Isolation, statement.Effects.ReadWrite || !s.isNextTransactionReadOnly()}); s.next.Isolation != nil {
		s.chain.isolation = *s.next.Isolation
	}
}

// SplitChain handles a statement that ends the open transaction and starts a read-write one. It returns the text that only ends the
// former, or "" for any other statement. After that text and prepareBegin, a plain BEGIN completes the statement.
func (s *Session) SplitChain(statement *Statement) (endText string, prepareBegin func()) {
	if s.settings.ReadOnly || !s.chain.isRepeatable || !statement.Effects.IsPlainBegin() && !statement.Effects.Chains {
		return "", nil
	}
	isolation := s.chain.isolation
	return generic.IfElse(statement.Effects.Kind == effects.KindRollback, "ROLLBACK", "COMMIT"), func() {
		if isolation != s.settings.Isolation {
			s.next.Isolation = &isolation
			s.stateVersion++
		}
	}
}
