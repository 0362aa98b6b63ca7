package engine

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// sessionUndo is the session state from before the running statement. A statement may read rows that are ordered but
// not committed. If it fails before they are known to be committed, no value that derives from them may stay in the session.
type sessionUndo struct {
	counters    Counters
	diagnostics program.Diagnostics
	// userVariables has the previous value of each assigned variable. Typ is nil if the variable did not exist.
	userVariables map[string]sqlvalue.Value
	// systemVariables has the previous value of each assigned session variable, or nil for the built-in default.
	systemVariables map[string]*any
	// namedLocks has an element for each GET_LOCK that has succeeded and is not released.
	namedLocks []string
	// hasSetInsertID is true after LAST_INSERT_ID(expression).
	hasWrites, hasSetInsertID bool
}

// saveSystemVariable precedes the assignment of a session variable, which a stored function or trigger can make.
func (s *Session) saveSystemVariable(name string) {
	if !s.statement.isRunning || isRestoredByProgram(name) {
		return
	}
	previous, wasSet := s.variables.Values[name]
	if _, isSaved := s.undo.systemVariables[name]; isSaved {
		return
	}
	if s.undo.systemVariables == nil {
		s.undo.systemVariables = map[string]*any{}
	}
	s.undo.systemVariables[name] = generic.IfElse(wasSet, &previous, nil)
}

func (u *sessionUndo) saveUserVariable(name string, previous sqlvalue.Value) {
	if u.userVariables == nil {
		u.userVariables = map[string]sqlvalue.Value{}
	}
	if _, isSaved := u.userVariables[name]; !isSaved {
		u.userVariables[name] = previous
	}
}

func (s *Session) beginUndo() {
	s.undo = sessionUndo{counters: s.Counters(), diagnostics: s.diagnostics}
}

// endUndo restores the session state if the statement's error leaves its reads unconfirmed.
func (s *Session) endUndo(ctx context.Context, err error) {
	undo := s.undo
	if s.undo = (sessionUndo{}); err == nil || !leavesReadsUnconfirmed(ctx, err) {
		s.hasCompletedEffects = s.hasCompletedEffects || undo.hasWrites || len(undo.userVariables) > 0
		return
	}
	for index := 0; index < len(undo.namedLocks) && errors.Is(err, txn.ErrSchemaChanged); index++ { // The next attempt takes them again.
		s.locks.ReleaseNamedLock(undo.namedLocks[index])
	}
	s.userVariables.Restore(undo.userVariables)
	for name, previous := range undo.systemVariables {
		if delete(s.variables.Values, name); previous != nil {
			s.variables.Values[name] = *previous
		}
		s.refreshSettings()
	}
	s.SetCounters(undo.counters)
	s.diagnostics = undo.diagnostics
	s.stateVersion++
}

func leavesReadsUnconfirmed(ctx context.Context, err error) bool {
	err = txn.ConvertError(err)
	return ctx.Err() != nil || sqlerror.HasNumber(err, sqlerror.Deadlock) || errors.Is(err, txn.ErrOutcomeUnknown) ||
		errors.Is(err, txn.ErrSchemaChanged) || errors.Is(err, commit.ErrNotLeader) || errors.Is(err, commit.ErrNoQuorum)
}
