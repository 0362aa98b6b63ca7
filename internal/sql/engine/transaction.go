package engine

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
)

// maxPlanAttempts bounds how often a statement is planned again because its tables changed meanwhile.
const maxPlanAttempts = 10

// characteristics override the session's isolation level and access mode for one transaction.
type characteristics struct {
	Isolation *txn.Isolation `json:",omitempty"`
	ReadOnly  *bool          `json:",omitempty"`
	// RejectsSnapshotReads is the field of txn.Options.
	RejectsSnapshotReads bool `json:",omitempty"`
}

type transactionState struct {
	// transaction is nil until BEGIN or the first statement that uses the catalog.
	transaction *txn.Transaction
	current     txn.Options
	next        characteristics
	chain       chainState
	statement   statementState
	// isReadConfirmed is the argument of SetReadConfirmed.
	isReadConfirmed bool
	// suspended is the open transaction during runInSeparateTransaction, or nil.
	suspended *txn.Transaction
}

// statementState belongs to the top-level statement. The statements of its triggers and stored functions share it.
type statementState struct {
	isRunning bool
	// needsLocks selects the leader's catalog instead of the snapshot's.
	needsLocks bool
	// programDepth is the number of stored programs that were running when the statement began.
	programDepth int
	// locksSubqueries is the result of Session.locksSubqueries for the statement itself.
	locksSubqueries bool
	// hasBegun is true once the transaction knows of the statement.
	hasBegun bool
	catalog  *catalog.Catalog
	// usesSnapshotCatalog is needsSnapshotCatalog of the previous attempt; see requestSnapshotCatalog.
	needsSnapshotCatalog, usesSnapshotCatalog bool
	// isPlaced is true once checkPlacement has found this node to be the leader.
	isPlaced bool
	// hasCurrentAccounts is true after refreshAccounts.
	hasCurrentAccounts bool
	// hasOutput is true once the client has received a part of the result.
	hasOutput bool
	// hasAssignedInsertID is true once the current write has itself evaluated LAST_INSERT_ID(expression).
	hasAssignedInsertID bool
	// hasCalledFunction refers to stored functions.
	hasCalledFunction, hasReadSystemTable bool
}

// InTransaction is SERVER_STATUS_IN_TRANS.
func (s *Session) InTransaction() bool { return s.transaction != nil && !s.current.Autocommit }

// Autocommit is SERVER_STATUS_AUTOCOMMIT.
func (s *Session) Autocommit() bool { return s.settings.Autocommit }

// GetTransactionState returns the state of the session on this node.
func (s *Session) GetTransactionState() effects.TransactionState {
	return effects.TransactionState{
		IsOpen: s.transaction != nil, IsReadOnly: s.InTransaction() && s.current.ReadOnly, IsNextReadOnly: s.isNextTransactionReadOnly(), Autocommit: s.settings.Autocommit,
	}
}

// SetReadConfirmed states whether this node is known to have every transaction that was committed before the next statement
// arrived, which must be an autocommit read or a plain read in READ COMMITTED. Its snapshot then needs no quorum.
func (s *Session) SetReadConfirmed(isConfirmed bool) { s.isReadConfirmed = isConfirmed }

// isReadOnly returns the access mode of the open transaction, or else of the next one.
func (s *Session) isReadOnly() bool {
	if s.transaction != nil {
		return s.current.ReadOnly
	}
	return s.isNextTransactionReadOnly()
}

func (s *Session) isNextTransactionReadOnly() bool {
	if s.next.ReadOnly != nil {
		return *s.next.ReadOnly
	}
	return s.settings.ReadOnly
}

func (s *Session) begin(isAutocommit bool) {
	s.current = txn.Options{
		Session: s.locks, Autocommit: isAutocommit, Isolation: s.settings.Isolation, ReadOnly: s.isNextTransactionReadOnly(),
		LocalReads: s.settings.ReadsLocally || s.isReadConfirmed, RejectsSnapshotReads: s.next.RejectsSnapshotReads,
	}
	s.isReadConfirmed = false
	if s.next.Isolation != nil {
		s.current.Isolation = *s.next.Isolation
	}
	s.clearNextCharacteristics()
	s.transaction = s.engine.config.Transactions.Begin(s.current)
}

func (s *Session) clearNextCharacteristics() {
	if s.next != (characteristics{}) {
		s.next = characteristics{}
		s.stateVersion++
	}
}

// ImplicitCommit commits the open transaction, if any. It also ends one that SET TRANSACTION has only described.
func (s *Session) ImplicitCommit(ctx context.Context) error {
	if s.statement.isRunning {
		return sqlerror.New(sqlerror.CommitNotAllowedInStoredFunctionOrTrigger, "Explicit or implicit commit is not allowed in stored function or trigger.")
	}
	s.clearNextCharacteristics()
	return s.commitTransaction(ctx)
}

func (s *Session) commitTransaction(ctx context.Context) error {
	transaction := s.transaction
	if s.transaction = nil; transaction == nil {
		return nil
	}
	s.hasEndedTransaction = s.hasEndedTransaction || !s.current.Autocommit
	hasChanges := transaction.HasChanges()
	err := transaction.Commit(ctx)
	s.hasCommitted = s.hasCommitted || hasChanges && err == nil
	return err
}

// commitKeepingCharacteristics is the commit of SET autocommit = 1. As in MySQL, the next transaction inherits the isolation level and the access mode.
func (s *Session) commitKeepingCharacteristics(ctx context.Context) error {
	wasInTransaction, ended := s.InTransaction(), s.current
	if err := s.commitTransaction(ctx); err != nil || !wasInTransaction {
		return err
	}
	if ended.Isolation != s.settings.Isolation {
		s.next.Isolation = &ended.Isolation
	}
	if ended.ReadOnly != s.settings.ReadOnly {
		s.next.ReadOnly = &ended.ReadOnly
	}
	return nil
}

func (s *Session) rollback() {
	if s.transaction != nil {
		s.transaction.Rollback()
		s.transaction, s.hasEndedTransaction = nil, s.hasEndedTransaction || !s.current.Autocommit
	}
}

// getCatalog returns the catalog of the running statement. The first call starts the transaction and confirms the catalog, so a
// statement without tables needs neither a transaction nor a quorum.
func (s *Session) getCatalog(ctx *expression.Context) (_ *catalog.Catalog, err error) {
	s.usesCatalog = true
	if s.statement.catalog != nil {
		return s.statement.catalog, nil
	}
	if !s.statement.isRunning {
		return nil, errors.New("catalog requested outside a statement")
	}
	if s.transaction == nil {
		s.begin(s.settings.Autocommit)
	}
	if !s.statement.hasBegun {
		s.statement.hasBegun, s.scans.Transaction = true, s.transaction
		s.transaction.SetLockWaitTimeout(s.settings.RowLockTimeout)
		s.transaction.SetMetadataLockTimeout(s.settings.MetadataLockTimeout)
		if err := s.transaction.BeginStatement(); err != nil {
			return nil, err
		}
	}
	// A new snapshot makes the accounts current, and the leader confirms current reads.
	if !s.statement.needsLocks && s.transaction.HasSnapshot() && !s.locks.IsUsingSnapshot() {
		if err := s.refreshAccounts(ctx); err != nil {
			return nil, err
		}
	}
	switch {
	case s.statement.needsLocks:
		s.statement.catalog, err = s.transaction.CatalogForWrite()
	case s.statement.usesSnapshotCatalog:
		s.statement.catalog = s.transaction.UseSnapshotCatalog()
	default:
		s.statement.catalog, err = s.transaction.Catalog(ctx)
	}
	return s.statement.catalog, err
}

// discardUnreadSnapshot accompanies a function that waits.
func (s *Session) discardUnreadSnapshot() {
	if s.statement.hasBegun {
		s.transaction.DiscardUnreadSnapshot()
	}
}

// runAtomically runs body as one statement: if it fails, its changes are undone. Under autocommit it then commits.
func (s *Session) runAtomically(ctx *expression.Context, needsLocks bool, body func() error) (err error) {
	if s.statement.isRunning {
		return s.runNested(ctx, body)
	}
	wasInTransaction, next := s.InTransaction(), s.next
	defer func() {
		if errors.Is(err, commit.ErrNotLeader) && s.InTransaction() {
			err = s.leaveFormerLeader(err, wasInTransaction)
		}
		// As in MySQL, a refused write starts no transaction, not even the one that SET TRANSACTION describes.
		if errors.Is(err, txn.ErrReadOnly) && !wasInTransaction && s.InTransaction() {
			s.transaction.Rollback()
			s.transaction = nil
		}
		if errors.Is(err, commit.ErrNotLeader) || errors.Is(err, txn.ErrReadOnly) && !wasInTransaction && s.transaction == nil {
			s.next = next
		}
	}()
	for attempt, usesSnapshotCatalog := 1, false; ; attempt++ {
		s.statement = statementState{isRunning: true, needsLocks: needsLocks, programDepth: len(s.running), usesSnapshotCatalog: usesSnapshotCatalog}
		s.beginUndo()
		err = s.runRecovering(body)
		hasOutput := s.statement.hasOutput
		usesSnapshotCatalog = s.statement.needsSnapshotCatalog
		if next != (characteristics{}) && s.statement.hasCalledFunction && !s.statement.hasReadSystemTable &&
			s.transaction != nil && s.current.Autocommit && !s.transaction.HasUsedTable() {
			s.next = next // In MySQL, only the use of a table starts the transaction that SET TRANSACTION describes.
		}
		err = s.endStatement(ctx, err)
		if s.endUndo(ctx, err); !errors.Is(err, txn.ErrSchemaChanged) || hasOutput || attempt == maxPlanAttempts {
			return err
		}
	}
}

// leaveFormerLeader ends a transaction that needs the leader on a node that does not lead, so that the session can move.
func (s *Session) leaveFormerLeader(err error, wasInTransaction bool) error {
	if wasInTransaction && s.current.ReadOnly && !s.current.RejectsSnapshotReads {
		return err // The transaction keeps its snapshot here, and takes its locks on the leader.
	}
	if s.rollback(); wasInTransaction {
		return txn.ErrLeaderChanged
	}
	return err
}

// runNested does not undo a failed statement. As in MySQL, its earlier rows stay if a handler catches the error.
func (s *Session) runNested(ctx *expression.Context, body func() error) error {
	if _, err := s.getCatalog(ctx); err != nil {
		return err
	}
	return body()
}

func (s *Session) endStatement(ctx *expression.Context, err error) error {
	s.values.Memory.Reset()
	hasBegun := s.statement.hasBegun
	if s.statement = (statementState{}); !hasBegun {
		return err
	}
	if len(s.undo.userVariables) > 0 || s.undo.hasSetInsertID {
		s.transaction.RequireConfirmation()
	}
	switch err = s.transaction.EndStatement(ctx, err); {
	case s.current.Autocommit && err == nil:
		return s.commitTransaction(ctx)
	case s.current.Autocommit || !s.transaction.IsActive(),
		errors.Is(err, txn.ErrLockWaitTimeout) && s.engine.GetGlobalNumber("innodb_rollback_on_timeout") != 0:
		s.rollback()
	}
	return err
}

// runWithoutTransaction runs a statement that reads only the catalog. As in MySQL, it does not start a transaction, and it
// does not give an open one its snapshot.
func (s *Session) runWithoutTransaction(ctx *expression.Context, body func() error) error {
	return s.runInSeparateTransaction(ctx, characteristics{}, body)
}

func (s *Session) runInSeparateTransaction(ctx *expression.Context, overrides characteristics, body func() error) (err error) {
	if s.statement.isRunning {
		return body()
	}
	s.PreventTransactionRestart()
	saved := s.transactionState
	defer func() {
		// A handler of a procedure may catch err, so this cannot be left to RunClientStatement.
		if s.transactionState = saved; PromisesRollback(err) {
			s.rollback()
		}
	}()
	s.next, s.suspended = overrides, s.transaction
	s.begin(true)
	defer s.rollback()
	return s.runAtomically(ctx, false, body)
}

// TryDeferBegin reports whether a plain BEGIN would only start a transaction on the leader. If so, it sets ROW_COUNT() as BEGIN does.
func (s *Session) TryDeferBegin() bool {
	if s.IsPinned() || s.isNextTransactionReadOnly() || s.WarningCount() > 0 {
		return false
	}
	s.counters.RowCount = 0
	return true
}

// AbandonDeferredBegin discards the characteristics that SET TRANSACTION gave to the transaction of TryDeferBegin.
func (s *Session) AbandonDeferredBegin() {
	s.next = characteristics{}
	s.stateVersion++
}

// getChainedCharacteristics returns those of the transaction that BEGIN or AND CHAIN starts. As in MySQL, both inherit from an open one.
func (s *Session) getChainedCharacteristics() characteristics {
	if s.transaction == nil {
		return s.next
	}
	return characteristics{Isolation: new(s.current.Isolation), ReadOnly: new(s.current.ReadOnly)}
}

func (s *Session) executeBegin(ctx *expression.Context, command *ast.Begin) error {
	next := s.getChainedCharacteristics()
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	s.next = next
	s.releaseTableLocks()
	if command.ReadOnly || command.ReadWrite {
		s.next.ReadOnly = &command.ReadOnly
	}
	if s.begin(false); !command.ConsistentSnapshot {
		s.transaction.SetRestartable(true)
		return nil
	}
	if s.current.Isolation != txn.RepeatableRead {
		s.addCondition(program.Condition{Level: "Warning", Code: 138, Message: "WITH CONSISTENT SNAPSHOT was ignored because this phrase can only be used with REPEATABLE READ isolation level."})
		return nil
	}
	_, err := s.transaction.Snapshot(ctx)
	if err != nil {
		s.rollback()
	}
	return err
}

func (s *Session) executeEndTransaction(ctx *expression.Context, command *ast.EndTransaction) error {
	next := s.getChainedCharacteristics()
	if !command.Commit && !s.statement.isRunning {
		s.rollback()
	}
	if err := s.ImplicitCommit(ctx); err != nil || !command.Chain {
		return err
	}
	s.releaseTableLocks()
	s.next = next
	s.begin(false)
	return nil
}

// PreventTransactionRestart precedes work for which MySQL may start InnoDB's transaction, although it uses no table through s.transaction.
func (s *Session) PreventTransactionRestart() {
	if s.transaction != nil {
		s.transaction.SetRestartable(false)
	}
}

var errSavepointInStatement = sqlerror.NewUnsupported("savepoints in a stored function or trigger")

func (s *Session) executeSavepoint(command *ast.Savepoint) error {
	if s.statement.isRunning {
		return errSavepointInStatement
	}
	if s.transaction == nil && !s.settings.Autocommit && command.Operation == ast.SavepointCreate {
		s.begin(false)
	}
	switch {
	case s.transaction == nil && command.Operation == ast.SavepointCreate:
		return nil
	case s.transaction == nil:
		return sqlerror.New(sqlerror.RoutineDoesNotExist, "SAVEPOINT %s does not exist", command.Name)
	case command.Operation == ast.SavepointRollback:
		continued, err := s.transaction.RollbackToSavepoint(command.Name)
		s.transaction = continued
		return err
	case command.Operation == ast.SavepointRelease:
		return s.transaction.ReleaseSavepoint(command.Name)
	}
	s.transaction.SetSavepoint(command.Name)
	return nil
}
