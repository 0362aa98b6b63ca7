// Package effects classifies statements: what each may read, write, lock or commit.
//
// The engine and the router use FromTree. The proxy and the binlog stream also see SQL that only the source accepts, so they
// use FromTokens, AnalyzeCommand and ParseNames, which need no syntax tree.
package effects

// Kind is the class of a statement.
type Kind uint8

// The kinds of statements. The methods of Set assume that KindOther may commit.
const (
	KindOther Kind = iota
	KindEmpty
	// KindSelect includes TABLE and VALUES.
	KindSelect
	KindDo
	// KindWrite is INSERT, UPDATE, DELETE, REPLACE or LOAD DATA.
	KindWrite
	KindSet
	KindBegin
	KindCommit
	KindRollback
	KindSavepoint
	KindRollbackToSavepoint
	KindReleaseSavepoint
	KindCall
	KindPrepare
	KindExecute
	KindDeallocate
	KindUse
	KindShow
	KindExplain
	KindGetDiagnostics
	KindSignal
	KindDDL
	// KindTemporaryDDL is CREATE TEMPORARY TABLE or DROP TEMPORARY TABLE.
	KindTemporaryDDL
	// KindLockTables includes FLUSH TABLES with a list of tables and a lock.
	KindLockTables
	KindUnlockTables
	// KindGlobalReadLock is FLUSH TABLES WITH READ LOCK.
	KindGlobalReadLock
	KindFlushLogs
	// KindAccount changes accounts or privileges.
	KindAccount
	// KindNodeLocal runs on the client's node whatever the session's state, such as TRANSLOAD ADMIN.
	KindNodeLocal
	// The remaining kinds have no syntax tree, so only FromTokens returns them.
	KindKill
	KindSetRole
	KindLockInstance
	KindUnlockInstance
	KindHandler
	KindXA
)

// Set is what one statement shows of its effects. It does not cover the triggers, views and routines that the statement uses.
type Set struct {
	Kind Kind
	// HasFromClause applies to KindSelect and KindDo.
	HasFromClause bool
	// MayStartTransaction is true for a write, and for a query or SET that names a table or a stored function.
	MayStartTransaction bool
	// Locks is true for a locking read or a call of a named-lock function.
	Locks bool
	// ReadsDiagnostics is true if the statement reads the warnings of the previous one, or their count.
	ReadsDiagnostics bool
	// ReadOnly, ReadWrite and ConsistentSnapshot are the options of KindBegin.
	ReadOnly, ReadWrite, ConsistentSnapshot bool
	// Chains is true for COMMIT or ROLLBACK with AND CHAIN.
	Chains bool
	// ExplainsWrite is true for EXPLAIN of a write.
	ExplainsWrite bool
	// The remaining fields apply to KindSet.
	setsGlobal, setsAutocommit, hasSeveralAssignments bool
	// mayStartTransactionLate is MayStartTransaction for the values after the first.
	mayStartTransactionLate bool
}

// TransactionState is the part of a session on which the effects of its next statement depend.
type TransactionState struct {
	// IsOpen and IsReadOnly describe the transaction on this node.
	IsOpen, IsReadOnly bool
	// IsNextReadOnly is the access mode of a transaction that starts without an option.
	IsNextReadOnly bool
	Autocommit     bool
}

// NeedsLeader reports whether the statement must run on the leader: it writes, locks, or starts a transaction that is not
// READ ONLY. In an open transaction, every statement runs where the transaction is.
func (s *Set) NeedsLeader(state TransactionState) bool {
	startsWritableTransaction := !state.IsOpen && !state.Autocommit && !state.IsNextReadOnly
	switch s.Kind {
	case KindWrite, KindDDL, KindTemporaryDDL, KindCall, KindLockTables, KindGlobalReadLock, KindFlushLogs, KindAccount:
		return true
	case KindSelect, KindDo, KindSet:
		// Once the first value of SET has had its side effects, the statement can no longer move to the leader.
		return s.Locks || s.setsGlobal || s.mayStartTransactionLate || startsWritableTransaction && s.MayStartTransaction
	case KindBegin:
		return s.ReadWrite || !s.ReadOnly && !state.IsNextReadOnly && !state.IsReadOnly
	case KindCommit, KindRollback:
		return s.Chains && !state.IsOpen
	case KindSavepoint, KindRollbackToSavepoint, KindReleaseSavepoint:
		return startsWritableTransaction
	default:
		return false
	}
}

// MayCommitOpenTransaction reports whether the statement can commit a transaction that was open before it, explicitly or implicitly.
func (s *Set) MayCommitOpenTransaction() bool {
	switch s.Kind {
	case KindEmpty, KindSelect, KindDo, KindWrite, KindRollback, KindSavepoint, KindRollbackToSavepoint, KindReleaseSavepoint,
		KindUse, KindShow, KindExplain, KindGetDiagnostics, KindTemporaryDDL, KindNodeLocal:
		return false
	case KindSet:
		return s.setsAutocommit || s.setsGlobal
	default:
		return true
	}
}

// MayCommit reports whether the statement can commit a change: its own, or that of an open transaction on any node.
func (s *Set) MayCommit(inTransaction, autocommit bool) bool {
	switch s.Kind {
	case KindRollback, KindRollbackToSavepoint, KindNodeLocal:
		return false
	case KindBegin, KindCommit:
		return inTransaction
	default:
		return !inTransaction && autocommit || s.MayCommitOpenTransaction()
	}
}

// IsIdempotentCommit reports whether the statement commits, and a repetition after that commit only completes its other effects.
func (s *Set) IsIdempotentCommit() bool {
	return s.Kind == KindCommit && !s.Chains || s.setsAutocommit && !s.hasSeveralAssignments && s.UsesOnlyVariables()
}

// MayReleaseReadLocks reports whether the statement can end the open transaction and continue, or roll back to a savepoint.
func (s *Set) MayReleaseReadLocks() bool {
	switch s.Kind {
	case KindRollback, KindRollbackToSavepoint:
		return true
	case KindPrepare, KindDeallocate, KindSignal, KindSet, KindUnlockTables: // After a commit of the last two, no transaction is open.
		return false
	default:
		return s.MayCommitOpenTransaction()
	}
}

// MayLockSubqueries reports whether the statement can read tables outside a SELECT, which takes shared row locks.
func (s *Set) MayLockSubqueries() bool {
	return s.Kind == KindCall || (s.Kind == KindDo || s.Kind == KindSet) && s.MayStartTransaction
}

// UsesOnlyVariables reports whether the statement uses no table or stored program, and changes nothing but its session.
func (s *Set) UsesOnlyVariables() bool {
	switch s.Kind {
	case KindSelect, KindDo, KindWrite, KindSet:
		return !s.MayStartTransaction && !s.Locks && !s.setsGlobal
	case KindCommit, KindRollback:
		return !s.Chains
	default:
		return s.ReadsDiagnostics
	}
}

// ReadsWithoutLocks reports whether the statement is SELECT or DO with a FROM clause and without a locking clause.
func (s *Set) ReadsWithoutLocks() bool { return s.HasFromClause && !s.Locks }

// IsPlainRead reports whether the statement is a SELECT that needs only a snapshot of its tables.
func (s *Set) IsPlainRead() bool {
	return s.Kind == KindSelect && s.ReadsWithoutLocks() && !s.ReadsDiagnostics
}

// IsPlainBegin reports whether the statement is BEGIN or START TRANSACTION without options.
func (s *Set) IsPlainBegin() bool {
	return s.Kind == KindBegin && !s.ReadOnly && !s.ReadWrite && !s.ConsistentSnapshot
}

// IsPlainRollback reports whether the statement is a ROLLBACK that starts no transaction.
func (s *Set) IsPlainRollback() bool { return s.Kind == KindRollback && !s.Chains }

// IsTransactionEnd reports whether the statement is COMMIT or ROLLBACK.
func (s *Set) IsTransactionEnd() bool { return s.Kind == KindCommit || s.Kind == KindRollback }
