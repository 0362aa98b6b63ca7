package engine

import (
	"errors"
	"maps"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// Errors 1213, 1290 and 1152, and that of a full disk, tell a client to repeat its work. Where the cluster causes them, nothing of the
// statement may remain. ConvertErrorAfterCommit enforces that for a statement that has committed.

// IsInterruption reports whether err comes from the state of the cluster, such as its leader, quorum or gate, instead of from SQL.
func IsInterruption(err error) bool {
	if _, isSignal := errors.AsType[program.SignalError](err); isSignal || err == nil || errors.Is(err, txn.ErrDeadlock) {
		return false
	}
	err = txn.ConvertError(err)
	return txn.IsUnavailable(err) || sqlerror.HasNumber(err, sqlerror.Deadlock) || sqlerror.HasNumber(err, sqlerror.ErrorDuringCommit)
}

// bypassesHandlers reports whether no handler of a stored program may catch err. MySQL would have run an unsupported statement, and
// after a storage failure the rest of a transaction would run outside it.
func bypassesHandlers(err error) bool {
	_, isSignal := errors.AsType[program.SignalError](err)
	return IsInterruption(err) || txn.IsStorageFailure(err) || !isSignal && sqlerror.HasNumber(err, sqlerror.NotSupportedYet)
}

// saveVariables precedes a client's CALL. A procedure that bypassesHandlers cannot reset the variables that it has set, such as
// autocommit, so restore does that.
func (s *Session) saveVariables() (restore func()) {
	system, user := maps.Clone(s.variables.Values), s.userVariables.CloneValues()
	return func() {
		s.variables.Values = system
		s.userVariables.ReplaceValues(user)
		s.refreshSettings()
	}
}

// PromisesRollback reports whether err tells a client that its whole transaction is undone. As in MySQL, the error of SIGNAL does not.
func PromisesRollback(err error) bool {
	if _, isSignal := errors.AsType[program.SignalError](err); isSignal || err == nil {
		return false
	}
	return errors.Is(err, commit.ErrDiskFull) || sqlerror.HasNumber(txn.ConvertError(err), sqlerror.Deadlock)
}

// RunClientStatement calls execute, which runs one statement of a client. If the cluster interrupts it, the statement is undone,
// or else its error becomes 1180.
func (s *Session) RunClientStatement(execute func() error) error {
	transaction := s.transaction
	if transaction != nil {
		transaction.BeginClientStatement()
	}
	s.hasCompletedEffects, s.hasCommitted, s.hasEndedTransaction = false, false, false
	s.hasRefreshedAccounts = false
	err := execute()
	switch {
	case PromisesRollback(err):
		s.rollback()
	case !IsInterruption(err):
	// No handler of a procedure has seen err, so none has rolled back.
	case s.transaction != transaction && (transaction != nil || s.settings.Autocommit):
		s.rollback()
	case s.transaction != nil:
		s.transaction.UndoClientStatement()
	}
	if s.transaction == nil && !s.statement.isRunning {
		s.scans.Transaction = nil // An idle session must not keep the rows of its last transaction.
	}
	// A refused statement may be repeated, so a transaction that it has started and lost does not count.
	s.hasEndedTransaction = transaction != nil && s.transaction != transaction || s.hasEndedTransaction && !txn.IsUnavailable(err)
	switch {
	case s.hasCommitted:
		return ConvertErrorAfterCommit(err)
	case s.hasCompletedEffects && errors.Is(err, commit.ErrNotLeader):
		return txn.ErrOutcomeUnknown
	}
	return err
}

// HasCommitted reports whether the last statement of RunClientStatement has committed a change, explicitly or implicitly.
func (s *Session) HasCommitted() bool { return s.hasCommitted }

// HasEndedTransaction reports whether the last statement of RunClientStatement has ended a transaction or an autocommit write,
// also one that it had started itself.
func (s *Session) HasEndedTransaction() bool { return s.hasEndedTransaction }

// ConvertErrorAfterCommit returns the error of a statement that has committed a change: 1180 if err would tell the client that nothing
// was applied, and otherwise err. As in MySQL, a deadlock and the error of SIGNAL stay unchanged.
func ConvertErrorAfterCommit(err error) error {
	if _, isSignal := errors.AsType[program.SignalError](err); isSignal || err == nil {
		return err
	}
	switch cause := toSQLError(txn.ConvertError(err)); {
	case cause.Number == sqlerror.ErrorDuringCommit && errors.Is(err, commit.ErrNotLeader):
		return txn.ErrOutcomeUnknown
	case cause.Number == sqlerror.ErrorDuringCommit:
	case IsInterruption(err), cause.Number == sqlerror.OptionPrevents, cause.Number == sqlerror.AbortedConnection, errors.Is(err, commit.ErrDiskFull):
		partial := *txn.ErrOutcomeUnknown
		partial.Message = "The statement was interrupted after it had committed changes; check before retrying. The cause was: " + cause.Message
		return &partial
	}
	return err
}
