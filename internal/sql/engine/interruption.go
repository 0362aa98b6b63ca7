package engine

import (
	"errors"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// Errors 1213 and 1290 tell a client to repeat its work. Where the cluster causes them, nothing of the statement may remain.

// signalError marks an error of SIGNAL or RESIGNAL, which may have any number.
type signalError struct{ error }

func (e signalError) Unwrap() error { return e.error }

// IsInterruption reports whether err comes from the state of the cluster, such as its leader, quorum or gate, instead of from SQL.
func IsInterruption(err error) bool {
	if _, isSignal := errors.AsType[signalError](err); isSignal || err == nil || errors.Is(err, txn.ErrDeadlock) {
		return false
	}
	err = txn.ConvertError(err)
	return txn.IsUnavailable(err) || sqlerror.HasNumber(err, sqlerror.Deadlock) || sqlerror.HasNumber(err, sqlerror.ErrorDuringCommit)
}

// RunClientStatement calls execute, which runs one statement of a client. If the cluster interrupts it, the statement is undone,
// or else its error becomes 1180.
func (s *Session) RunClientStatement(execute func() error) error {
	transaction := s.transaction
	if transaction != nil {
		transaction.BeginClientStatement()
	}
	s.hasCompletedEffects, s.hasCommitted = false, false
	err := execute()
	if !IsInterruption(err) {
		return err
	}
	// No handler of a procedure has seen err, so none has rolled back.
	if s.transaction != transaction && (transaction != nil || s.settings.autocommit) {
		s.rollback()
	} else if s.transaction != nil {
		s.transaction.UndoClientStatement()
	}
	switch cause := toSQLError(txn.ConvertError(err)); {
	case s.hasCommitted && cause.Number != sqlerror.ErrorDuringCommit:
		partial := *txn.ErrOutcomeUnknown
		partial.Message = "The statement was interrupted after it had committed changes; check before retrying. The cause was: " + cause.Message
		return &partial
	case (s.hasCommitted || s.hasCompletedEffects) && errors.Is(err, commit.ErrNotLeader):
		return txn.ErrOutcomeUnknown
	}
	return err
}
