package txn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// MaxSize bounds the keys, row images and index entries that one transaction changes, in bytes.
// Positions in a binlog file have 32 bits.
const MaxSize = 4 << 30

// DefaultLockWaitTimeout is the default of innodb_lock_wait_timeout.
const DefaultLockWaitTimeout = 50 * time.Second

// Isolation is an isolation level. READ UNCOMMITTED runs as ReadCommitted.
type Isolation uint8

const (
	// RepeatableRead has one snapshot, from the first snapshot read. Locking reads lock gaps.
	RepeatableRead Isolation = iota
	// ReadCommitted has a snapshot for each statement. Locking reads lock only rows.
	ReadCommitted
	// Serializable is RepeatableRead with shared locks for plain reads, unless the transaction is
	// ReadOnly, or Autocommit without a write, for which one snapshot is serializable.
	Serializable
)

// Options configure a transaction.
type Options struct {
	// Session may be nil for a transaction that belongs to no connection.
	Session   *Session
	Isolation Isolation
	ReadOnly  bool
	// Autocommit promises that Commit directly follows the first successful statement.
	Autocommit bool
	// LocalReads takes snapshots without asking the leader. They show a committed prefix.
	LocalReads bool
	// RejectsSnapshotReads is for a transaction that takes the locks of a READ ONLY one whose snapshot is on another node.
	RejectsSnapshotReads bool
	// LockWaitTimeout bounds each wait for a row or gap lock or for the end of a write freeze.
	LockWaitTimeout time.Duration
	// MetadataLockTimeout bounds each wait for a table lock or the global read lock. Zero means LockWaitTimeout.
	MetadataLockTimeout time.Duration
}

// Transaction is a sequence of statements, each between BeginStatement and EndStatement. It must end
// with Commit or Rollback. Its errors are ready for the client; see ConvertError.
type Transaction struct {
	manager *Manager
	options Options
	// err is set once the transaction has ended.
	err error

	// snapshot is nil until the first snapshot read of the transaction or statement.
	snapshot *statemachine.View
	// usedObjects are those of the plain reads on this node. hasSharedSnapshot is true if another node may have run some.
	usedObjects       map[catalog.ObjectKey]*catalog.Object
	hasSharedSnapshot bool
	// hasSharedReadReport is true if usedObjects includes those of the other node.
	hasSharedReadReport bool
	hasUsedTable        bool
	// isRestartable is the argument of SetRestartable.
	isRestartable bool
	// laterKindNames were first read after DDL had turned them from a table into a view, or the reverse.
	laterKindNames []TableLock
	// hasReadLaterNames is true once a plain read has used a table whose column names or partitions differ in the snapshot.
	hasReadLaterNames bool
	streamed          streamedReads
	// hasUnconfirmedResponse is true if a write has answered the client since leadership was last confirmed.
	hasUnconfirmedResponse bool
	// iterators reads snapshot for the current statement. It is nil until the first read.
	iterators *storage.IteratorPool
	// remoteLocks is nil until the first locking read on a follower.
	remoteLocks RemoteLocks
	// scope is nil until the first write or locking read.
	scope            *lockScope
	tables           []*tableState
	changes          changeSet
	temporaryChanges []temporaryChange
	// rowSettings is logentry.BinlogDetails.Settings.
	rowSettings []logentry.RowSettings
	// rowRecords has each RowLogging.Record by its name.
	rowRecords map[string]logentry.RecordWrite
	// createdTable and submitWithTable are the arguments of AddCreatedTable.
	createdTable    *catalog.Table
	submitWithTable commit.SubmitFunc
	// lastRead is the last row that a read locked exclusively, which spares its writer a second read.
	lastRead struct{ key, row []byte }
	// recordedGrants, unless nil, receives each row lock that is granted and not released again.
	recordedGrants *[]grant
	// dependency is the last pending transaction whose rows were read.
	dependency *commit.Future
	// deferredDependency is the last pending transaction that the changes derive from although no
	// answer has depended on it yet. A read that could show those changes waits for it.
	deferredDependency *commit.Future
	// dryRun is nil except during TryCommittedVersion and a Prediction.
	dryRun               *dryRunRow
	lockedRows           lockedRowLog
	savepoints           []savepoint
	clientStatementStart Mark
	statement            statementState

	// Other goroutines may read the fields below. publishedScope equals scope.
	id             uint64
	startedAt      time.Time
	publishedScope atomic.Pointer[lockScope]
	holdsSnapshot  atomic.Bool
}

type statementState struct {
	start Mark
	// readLockCount counts the metadata locks of earlier statements.
	readLockCount int
	// catalog is the result of Catalog or CatalogForWrite, or nil.
	catalog *catalog.Catalog
	// hasFreshSnapshot is true if the snapshot was taken during this statement.
	hasFreshSnapshot bool
	// hasUnreadSnapshot is true while the snapshot has served only to look up names.
	hasUnreadSnapshot bool
	// mayWrite is set by AnnounceWrite.
	mayWrite bool
	// hasStreamedView is true once openStreamedView has run.
	hasStreamedView bool
	// requiresConfirmation is set by RequireConfirmation.
	requiresConfirmation bool
	// hasCurrentRead is true if the answer depends on the leader's state, and isConfirmed if
	// leadership was confirmed during the statement.
	hasCurrentRead, isConfirmed bool
	hasPassedGlobalLock         bool
	// lastCommitted covers the commits that were acknowledged before the statement began. They may not be applied yet.
	lastCommitted *commit.Future
	// proposalMark was taken after the statement began and before its first current read.
	proposalMark commit.ProposalMark
	// lastGrant is the lock of the last Get.
	lastGrant grant
	// firstReadKey is the key of the first current read, and hasOtherRead is true after any other.
	firstReadKey []byte
	hasOtherRead bool
}

// Begin starts a transaction. It takes no snapshot and no lock yet.
func (m *Manager) Begin(options Options) *Transaction {
	t := &Transaction{manager: m, options: options}
	t.SetLockWaitTimeout(options.LockWaitTimeout)
	t.SetMetadataLockTimeout(options.MetadataLockTimeout)
	options.Session.registerTransaction(t)
	return t
}

// SetLockWaitTimeout changes Options.LockWaitTimeout.
func (t *Transaction) SetLockWaitTimeout(timeout time.Duration) {
	t.options.LockWaitTimeout = cmp.Or(timeout, DefaultLockWaitTimeout)
}

// SetMetadataLockTimeout changes Options.MetadataLockTimeout.
func (t *Transaction) SetMetadataLockTimeout(timeout time.Duration) {
	t.options.MetadataLockTimeout = cmp.Or(timeout, t.options.LockWaitTimeout)
}

// RequireConfirmation makes EndStatement confirm leadership although the statement writes, because it gives the client values of rows.
func (t *Transaction) RequireConfirmation() { t.statement.requiresConfirmation = !t.options.Autocommit }

// IsActive is false after Commit, Rollback, ErrDeadlock, ErrLeaderChanged and a failure of the temporary storage.
func (t *Transaction) IsActive() bool { return t.err == nil }

// BeginStatement starts a top-level statement. A nested one uses Mark and RollbackTo.
func (t *Transaction) BeginStatement() error {
	t.statement = statementState{start: t.Mark(), readLockCount: t.options.Session.countReadLocks()}
	if t.options.Isolation == ReadCommitted {
		t.closeSnapshot()
	}
	if t.err != nil {
		return t.err
	}
	if t.options.Session != nil {
		if err := t.options.Session.Err(); err != nil {
			t.finish(err)
			return err
		}
	}
	if t.scope != nil && t.scope.table.epoch.Context().Err() != nil {
		return t.handleError(commit.ErrNotLeader)
	}
	if t.remoteLocks != nil && t.remoteLocks.IsLost() {
		return t.loseRemoteLocks()
	}
	return nil
}

// EndStatement ends the statement, after its cursors are closed, and returns the error to report.
// If statementErr is not nil, it undoes the statement's changes and keeps its locks. It returns once
// the answer is safe to send: the rows read are committed, and an answer that changes nothing comes
// from a confirmed leader.
func (t *Transaction) EndStatement(ctx context.Context, statementErr error) error {
	t.closeIterators()
	if t.err != nil {
		return cmp.Or(statementErr, t.err)
	}
	if statementErr != nil {
		t.RollbackTo(t.statement.start)
	}
	var err error
	switch {
	case isTemporaryFileFault(statementErr):
		err = statementErr
	case statementErr != nil && (ctx.Err() != nil || errors.Is(statementErr, ErrSchemaChanged) || errors.Is(statementErr, commit.ErrNoQuorum)):
		// Such an error tells nothing about the rows.
	case t.changes.count == t.statement.start.count, t.statement.requiresConfirmation:
		err = t.confirmReads(ctx)
	case !t.options.Autocommit:
		t.hasUnconfirmedResponse, err = true, t.waitForDependency(ctx)
	}
	err = cmp.Or(err, t.checkStreamedReadsAtStatementEnd(ctx, statementErr != nil || err != nil))
	if err != nil {
		t.RollbackTo(t.statement.start)
	}
	if statementErr == nil {
		t.recordReadCatalog()
	}
	t.endTemporaryStatement()
	t.DiscardUnreadSnapshot()
	if t.options.Isolation == ReadCommitted {
		t.closeSnapshot()
	}
	defer t.discardEmptyScope()
	return cmp.Or(t.handleError(cmp.Or(t.changes.getError(), err)), statementErr)
}

// discardEmptyScope lets a READ ONLY transaction that has locked no table survive a leader change.
func (t *Transaction) discardEmptyScope() {
	if t.options.ReadOnly && t.err == nil && t.scope != nil && len(t.tables) == 0 && !t.HasChanges() && !t.hasUnconfirmedResponse {
		t.scope.release()
		t.scope, t.dependency = nil, nil // The next scope may be of another epoch.
		t.publishedScope.Store(nil)
	}
}

// waitForFuture returns once later snapshots of the session have the transaction of future. Only local reads need it applied.
func (t *Transaction) waitForFuture(ctx context.Context, future *commit.Future) error {
	if t.options.LocalReads {
		return future.Wait(ctx)
	}
	return future.WaitForCommit(ctx)
}

func (t *Transaction) waitForDependency(ctx context.Context) error {
	err := commit.ConvertDependencyError(ctx, t.waitForFuture(ctx, t.dependency))
	if err == nil {
		t.dependency = nil
	}
	return err
}

// handleError converts err for the client, and rolls the transaction back if err requires it.
func (t *Transaction) handleError(err error) error {
	// REPLACE and its relatives meet a duplicate for each row, and the checks below are slow.
	if _, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate || err == nil {
		return err
	}
	if t.scope != nil && errors.Is(err, commit.ErrNotLeader) {
		err = ErrLeaderChanged
	}
	if errors.Is(err, ErrDeadlock) || errors.Is(err, ErrLeaderChanged) || errors.Is(err, ErrSessionLocksLost) || errors.Is(err, commit.ErrAuthorityChanged) ||
		errors.Is(err, errLockedRowChanged) || IsStorageFailure(err) {
		t.finish(err)
	}
	return ConvertError(err)
}

// HasChanges reports whether Commit would change a stored or temporary table.
func (t *Transaction) HasChanges() bool { return t.Mark() != Mark{} }

// Commit ends the transaction, and returns nil once its changes are durable on a quorum. After any
// error other than ErrOutcomeUnknown, nothing was changed.
func (t *Transaction) Commit(ctx context.Context) error {
	if t.err != nil {
		return t.err
	}
	defer t.finish(ErrFinished)
	if err := t.changes.getError(); err != nil {
		return err
	}
	if t.changes.count == 0 {
		if err := t.confirmHeldLocks(ctx); err != nil {
			return t.handleError(err)
		}
		t.commitTemporaryChanges()
		return nil
	}
	if err := t.lockGlobally(ctx, true); err != nil {
		return t.handleError(err)
	}
	if err := t.checkStreamedReadsAtCommit(ctx); err != nil {
		return t.handleError(err)
	}
	future, err := t.submitChanges(commit.WithPrecondition(ctx, t.checkAuthority))
	if err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return ConvertError(err)
	}
	t.scope.future = future
	t.commitTemporaryChanges()
	for _, table := range t.tables {
		if table.hasChanges {
			table.locks.commitCount.Add(1)
		}
	}
	t.finish(ErrFinished)
	// The log decides every entry within a bounded time, so a KILL need not make the outcome unknown.
	return ConvertError(t.waitForFuture(context.WithoutCancel(ctx), future))
}

// Rollback ends the transaction without a change. It does nothing if the transaction has ended.
func (t *Transaction) Rollback() { t.finish(ErrFinished) }

func (t *Transaction) finish(reason error) {
	if t.err != nil {
		return
	}
	t.err = reason
	t.undoTemporaryChanges(0)
	t.closeSnapshot()
	t.streamed.closeView()
	if session := t.options.Session; session != nil && !t.options.Autocommit && session.shared == nil {
		session.ReleaseReadLocks()
	}
	if t.scope != nil {
		t.scope.release()
	}
	if t.remoteLocks != nil {
		t.remoteLocks.Close()
	}
	if t.changes.store != nil {
		t.changes.store.close()
		t.manager.memory.release(&t.changes)
		t.manager.memory.releasePrivate(&t.changes)
	}
	t.changes, t.tables, t.savepoints = changeSet{}, nil, nil
	t.options.Session.unregisterTransaction(t)
}
