package proxy

import (
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
)

type nameSet map[string]struct{}

func (s *nameSet) add(names ...string) {
	for _, name := range names {
		if *s == nil {
			*s = nameSet{}
		}
		(*s)[name] = struct{}{}
	}
}

// trackedState accumulates the effects of a session's commands. An Inventory completes it.
type trackedState struct {
	userVariables, systemVariables, temporaryTables   nameSet
	hasTableLocks, hasGlobalReadLock, hasInstanceLock bool
	hasNextTransaction                                bool
	// hasEarlySavepoint stands for a SAVEPOINT without autocommit, in a transaction that MySQL does not report as open yet.
	hasEarlySavepoint bool
	// mayHaveEarlySavepoint says that CALL may have set such a savepoint, and mayHaveLostSavepoint that the session has moved since.
	mayHaveEarlySavepoint, mayHaveLostSavepoint bool
	// hasRandomSeed says that rand_seed1 or rand_seed2 was set. Neither can be read back.
	hasRandomSeed bool
	// hasDatabaseCollation says that the client has assigned character_set_database or collation_database, which otherwise follow USE.
	hasDatabaseCollation bool
	// hasTrackingList says that the client has assigned session_track_system_variables on the source, where enableTracking replaces it.
	hasTrackingList bool
	// transactionTracking is the client's session_track_transaction_info while the session is on the source, or empty.
	transactionTracking wire.TransactionTracking
	// mayHaveDroppedTables says that CALL, EXECUTE, RENAME or an ambiguous DROP has run since the last of temporaryTables was created.
	mayHaveDroppedTables bool
	// hasLostRowCount and hasLostFoundRows say that a move to the source has replaced those values.
	hasLostRowCount, hasLostFoundRows bool
	// hasLostWarnings says that the next statement would not see the warnings of the previous one.
	hasLostWarnings bool
	// namedLockCount is an upper bound, because GET_LOCK can time out.
	namedLockCount int
	// handlerCount is an upper bound of the tables that HANDLER has opened, because DDL also closes them.
	handlerCount int
	// acquisitionTime is when the session last took a named lock or created a temporary table.
	acquisitionTime time.Time
	// mayHaveRole also covers a SET ROLE by CALL or EXECUTE.
	hasRole, mayHaveRole bool
	// hasStaleNamedStatements says that the parsing settings have changed after a PREPARE.
	hasNamedStatements, hasStaleNamedStatements bool
	// hasLostParsingSettings says that EXECUTE has changed them before those of a prepared statement were saved.
	hasLostParsingSettings bool
}

// applyEffects follows a command. A failed one may have executed some of its statements, so isPartial keeps what it
// acquires and ignores what it releases.
func (t *trackedState) applyEffects(found *analyzedCommand, isPartial bool) {
	applyChange := func(applied effects.Change, flag bool) bool { return applied.ApplyTo(flag) || isPartial && flag }
	t.hasTableLocks, t.hasGlobalReadLock = applyChange(found.TableLocks, t.hasTableLocks), applyChange(found.GlobalReadLock, t.hasGlobalReadLock)
	t.hasInstanceLock = applyChange(found.InstanceLock, t.hasInstanceLock)
	t.hasNextTransaction = found.NextTransaction.ApplyTo(t.hasNextTransaction)
	t.hasRole = t.hasRole || found.HasKind(effects.KindSetRole)
	t.mayHaveRole = t.mayHaveRole || t.hasRole || found.hasHiddenStatements()
	t.hasNamedStatements = t.hasNamedStatements || found.HasKind(effects.KindPrepare)
	t.hasStaleNamedStatements = t.hasStaleNamedStatements || t.hasNamedStatements && found.ChangesParsing
	t.hasRandomSeed = t.hasRandomSeed || found.SetsRandomSeed
	t.hasDatabaseCollation = t.hasDatabaseCollation || slices.Contains(found.SystemVariables, "character_set_database") || slices.Contains(found.SystemVariables, "collation_database")
	t.hasEarlySavepoint = found.Savepoint.ApplyTo(t.hasEarlySavepoint)
	t.mayHaveDroppedTables = t.mayHaveDroppedTables || found.MayRenameTable || found.hasHiddenStatements()
	t.hasLostFoundRows = t.hasLostFoundRows && !found.ReplacesFoundRows && !found.hasHiddenStatements()
	for name, applied := range found.TemporaryTables {
		if applied == effects.Acquired {
			t.temporaryTables.add(name)
			t.acquisitionTime, t.mayHaveDroppedTables = time.Now(), false
		} else if !isPartial {
			delete(t.temporaryTables, name)
			for other := range t.temporaryTables { // With lower_case_table_names, this may be the same table.
				t.mayHaveDroppedTables = t.mayHaveDroppedTables || strings.EqualFold(other, name)
			}
		}
	}
	if found.HandlerDelta > 0 || !isPartial {
		t.handlerCount = max(t.handlerCount+found.HandlerDelta, 0)
	}
	if found.ReleasesAllLocks && !isPartial {
		t.namedLockCount = 0
	}
	if found.NamedLockDelta > 0 {
		t.acquisitionTime = time.Now()
	}
	if found.NamedLockDelta > 0 || !isPartial {
		t.namedLockCount = max(t.namedLockCount+found.NamedLockDelta, 0)
	}
}

// trackUnreportedSavepoint follows a command. wasOpen and isOpen say whether a transaction was reported before and after it.
func (t *trackedState) trackUnreportedSavepoint(found *analyzedCommand, wasOpen, isOpen, hasAutocommit bool) {
	if hasAutocommit || found.Savepoint == effects.Released || wasOpen && !isOpen {
		t.mayHaveEarlySavepoint, t.mayHaveLostSavepoint = false, false
	}
	t.mayHaveEarlySavepoint = t.mayHaveEarlySavepoint || found.HasKind(effects.KindCall) && !hasAutocommit && !isOpen
}

// hasRecentAcquisition reports whether a named lock or temporary table is young enough to be waited for like a transaction.
func (t *trackedState) hasRecentAcquisition(drainTimeout time.Duration) bool {
	return (t.namedLockCount > 0 || len(t.temporaryTables) > 0) && time.Since(t.acquisitionTime) < drainTimeout/2
}

// findPinReason returns what cannot leave the source. isInspected leaves to the Inventory what that knows exactly.
func (t *trackedState) findPinReason(isInspected bool) string {
	switch {
	case t.hasTableLocks || t.hasGlobalReadLock || t.hasInstanceLock || t.handlerCount > 0:
		return PinReasonTableLock
	case len(t.temporaryTables) > 0 && !t.mayHaveDroppedTables:
		return PinReasonTemporaryTable
	case t.hasLostParsingSettings:
		return PinReasonNamedStatement
	case t.hasRandomSeed:
		return pinReasonRandomSeed
	case !isInspected && t.namedLockCount > 0:
		return PinReasonNamedLock
	}
	return ""
}
