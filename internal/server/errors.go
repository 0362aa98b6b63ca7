package server

import (
	"errors"
	"fmt"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine"
)

// fatalError is an error after which the connection closes.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

func isFatal(err error) bool {
	_, ok := errors.AsType[fatalError](err)
	return ok
}

// isNotExecuted reports whether a node refused a statement because it does not lead. A rolled-back statement does not
// qualify: it may have changed user variables, or ended a transaction.
func isNotExecuted(err error) bool {
	return errors.Is(err, consensus.ErrNotLeader) && !sqlerror.HasNumber(err, sqlerror.Deadlock)
}

func toSQLError(err error) *sqlerror.Error { return engine.ToSQLError(err) }

var errNoLeader = fmt.Errorf("%w: %w",
	sqlerror.New(sqlerror.OptionPrevents, "No leader with a quorum is reachable from this node; the statement was not executed"), consensus.ErrNotLeader)

func newRolledBackError() *sqlerror.Error {
	return sqlerror.New(sqlerror.Deadlock, "The session on the leader was lost and the transaction was rolled back; try restarting transaction")
}

func newOutcomeUnknownError() *sqlerror.Error {
	return sqlerror.New(sqlerror.ErrorDuringCommit, "The session on the leader was lost during the commit; the transaction may or may not have been committed")
}

// newLocksLostError closes the connection, because that is the only way in which MySQL takes locks from a session,
// and so the only one that applications handle.
func newLocksLostError() error {
	return fatalError{sqlerror.New(sqlerror.AbortedConnection, "The session on the leader ended, or a migration moved the writes or could not wait any longer, and this session's locks and temporary tables were lost; the connection is closed")}
}
