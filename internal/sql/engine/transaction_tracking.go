package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/txn"
)

// trackedTransaction is what session_track_transaction_info reports. The client's node derives the boundaries from the client's statements,
// because it sends statements of its own to the leader.
type trackedTransaction struct {
	isOpen, isExplicit, hasConsistentSnapshot bool
	hasRead, hasWritten, hasResultSet         bool
	// overrides are those of the open transaction, or else of the next one.
	overrides characteristics
}

// recordTableAccess counts FOR UPDATE as a write, as MySQL does.
func (s *Session) recordTableAccess(planned *queryPlan) {
	writtenCount := len(planned.targets) + len(planned.lockedTables)
	if len(planned.targets) > 0 || writtenCount > 0 && !s.current.ReadOnly {
		s.recordEvents(eventWrite)
	}
	if len(planned.tables) > writtenCount {
		s.recordEvents(eventRead)
	}
}

// TrackStatement follows each statement of the client, on whichever node it ran. statement is nil after an error.
func (s *Session) TrackStatement(statement *Statement, inTransaction, hasResultSet bool) {
	if s.reported == nil || !s.settings.TracksEvents {
		return
	}
	reported, transaction, events := s.reported, &s.reported.transaction, s.events
	s.events = 0
	s.stateVersion++
	var executed effects.Set
	if statement != nil {
		executed = *s.ResolveEffects(statement)
	}
	reported.hasStateChange = reported.hasStateChange || executed.Kind == effects.KindUse || events&eventStateChange != 0
	reported.hasTableLocks = reported.hasTableLocks && events&eventUnlockTables == 0 || events&eventLockTables != 0
	if !inTransaction {
		*transaction = trackedTransaction{overrides: s.next}
		return
	}
	transaction.applyBoundary(executed)
	transaction.isOpen, transaction.isExplicit = true, transaction.isExplicit || s.settings.Autocommit
	transaction.hasRead = transaction.hasRead || events&eventRead != 0
	transaction.hasWritten = transaction.hasWritten || events&eventWrite != 0
	transaction.hasResultSet = transaction.hasResultSet || hasResultSet
}

func (t *trackedTransaction) applyBoundary(executed effects.Set) {
	switch {
	case executed.Kind == effects.KindBegin:
		*t = trackedTransaction{isExplicit: true, hasConsistentSnapshot: executed.ConsistentSnapshot, hasRead: executed.ConsistentSnapshot, overrides: t.overrides}
		if executed.ReadOnly || executed.ReadWrite {
			t.overrides.ReadOnly = new(executed.ReadOnly)
		}
	case executed.IsTransactionEnd():
		*t = trackedTransaction{isExplicit: true, overrides: t.overrides}
	}
}

func (t *trackedTransaction) formatState(hasTableLocks bool) string {
	state := []byte("T_R_W_SL")
	for index, isSet := range []bool{0: t.isExplicit, 2: t.hasRead, 4: t.hasWritten, 6: t.hasResultSet, 7: hasTableLocks} {
		if !isSet {
			state[index] = '_'
		}
	}
	if t.isOpen && !t.isExplicit {
		state[0] = 'I'
	}
	return string(state)
}

// formatCharacteristics returns the statements that start an equal transaction.
func (t *trackedTransaction) formatCharacteristics() string {
	var statements, options []string
	if level := t.overrides.Isolation; level != nil {
		statements = append(statements, "SET TRANSACTION ISOLATION LEVEL "+formatIsolationLevel(*level)+";")
	}
	if t.hasConsistentSnapshot {
		options = append(options, " WITH CONSISTENT SNAPSHOT")
	}
	if isReadOnly := t.overrides.ReadOnly; isReadOnly != nil && *isReadOnly {
		options = append(options, " READ ONLY")
	} else if isReadOnly != nil {
		options = append(options, " READ WRITE")
	}
	if t.isExplicit {
		statements = append(statements, "START TRANSACTION"+strings.Join(options, ",")+";")
	} else if len(options) > 0 {
		statements = append(statements, "SET TRANSACTION"+options[0]+";")
	}
	return strings.Join(statements, " ")
}

func formatIsolationLevel(level txn.Isolation) string {
	for _, name := range slices.Sorted(maps.Keys(sessionvar.IsolationLevels)) { // READ-COMMITTED precedes its alias.
		if sessionvar.IsolationLevels[name] == level {
			return strings.ReplaceAll(name, "-", " ")
		}
	}
	return ""
}

func (s *Session) appendTransactionChanges(changes wire.StateChanges) wire.StateChanges {
	const idleState = "________"
	reported, tracking := s.reported, wire.TransactionTracking(s.variables.GetText(wire.TransactionTrackingVariable))
	if tracking == wire.TrackNoTransactions {
		reported.transactionState, reported.characteristics = "", nil
		return changes
	}
	if state := reported.transaction.formatState(reported.hasTableLocks); state != cmp.Or(reported.transactionState, idleState) {
		reported.transactionState, changes = state, changes.AppendTransactionState(tracking, state)
	}
	if text := reported.transaction.formatCharacteristics(); reported.characteristics == nil || text != *reported.characteristics {
		reported.characteristics, changes = &text, changes.AppendCharacteristics(tracking, text)
	}
	return changes
}
