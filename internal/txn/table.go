package txn

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/commit"
	"github.com/transload/transload/internal/statemachine"
	"github.com/transload/transload/internal/storage"
)

// escalationThreshold is the number of row and gap locks in one table at which a transaction locks the
// whole table instead, which bounds the memory of its locks.
const escalationThreshold = 200_000

// tableState is a table on which a transaction holds a lock, so that its definition is fixed.
type tableState struct {
	table *catalog.Table
	locks *tableLocks
	// modes are held on the table itself.
	modes                  modeSet
	rowLockCount, gapCount int
	hasChanges             bool
}

// Snapshot returns the state that plain reads see, and takes the snapshot if there is none, as
// START TRANSACTION WITH CONSISTENT SNAPSHOT does. The transaction closes the view.
func (t *Transaction) Snapshot(ctx context.Context) (view *statemachine.View, err error) {
	if t.trial != nil {
		return nil, errOutsideTrial
	}
	if t.err != nil {
		return nil, t.err
	}
	// Waiting first also ensures that a new snapshot has the transactions that the changes derive from.
	if err := commit.ConvertDependencyError(ctx, t.waitForTicket(ctx, t.deferredDependency)); err != nil {
		return nil, t.handleError(err)
	}
	if t.deferredDependency = nil; t.snapshot != nil {
		return t.snapshot, nil
	}
	if err := t.waitForPredecessor(ctx); err != nil {
		return nil, t.handleError(err)
	}
	if t.options.LocalReads {
		t.snapshot, err = t.manager.pipeline.LocalView(ctx)
	} else {
		t.snapshot, err = t.manager.pipeline.ReadView(ctx)
	}
	t.statement.hasFreshSnapshot = err == nil
	return t.snapshot, ConvertError(err)
}

// HasSnapshot reports whether Snapshot would return an existing view.
func (t *Transaction) HasSnapshot() bool { return t.snapshot != nil }

// closeIterators ends the reuse of iterators, which pin memtables and sstables, at the end of a statement.
func (t *Transaction) closeIterators() {
	if t.iterators != nil {
		_ = t.iterators.Close() // Each read has reported its own error.
		t.iterators = nil
	}
}

func (t *Transaction) closeSnapshot() {
	t.closeIterators()
	if t.snapshot != nil {
		t.snapshot.Close()
		t.snapshot = nil
	}
}

// Catalog returns the catalog for a statement that only reads the snapshot, and takes the snapshot.
func (t *Transaction) Catalog(ctx context.Context) (*catalog.Catalog, error) {
	if t.hasImplicitLocks() {
		return t.CatalogForWrite()
	}
	snapshot, err := t.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	if t.statement.hasFreshSnapshot {
		return snapshot.Catalog, nil
	}
	return t.manager.pipeline.Machine().State().Catalog, nil
}

// CatalogForWrite returns the catalog for a statement that writes or locks rows. It takes no
// snapshot and does not wait. On a node that is not the leader, its error wraps commit.ErrNotLeader.
func (t *Transaction) CatalogForWrite() (*catalog.Catalog, error) {
	if err := t.openScope(); err != nil {
		return nil, t.handleError(err)
	}
	if t.statement.catalog == nil {
		t.statement.catalog = t.manager.pipeline.Machine().State().Catalog
	}
	return t.statement.catalog, nil
}

func (t *Transaction) hasImplicitLocks() bool {
	return t.options.Isolation == Serializable && !t.options.Autocommit && !t.options.ReadOnly
}

// openScope binds the transaction to the current epoch, for a current read.
func (t *Transaction) openScope() (err error) {
	if t.err != nil {
		return t.err
	}
	if t.scope == nil {
		if t.options.Session == nil {
			t.options.Session = t.manager.NewSession(0)
		}
		if t.scope, err = t.options.Session.newScope(); err != nil {
			return err
		}
	}
	if !t.statement.hasCurrentRead {
		t.statement.hasCurrentRead, t.statement.lastCommitted = true, t.scope.table.epoch.LastCommitted()
	}
	return nil
}

// openSnapshot returns the snapshot, if it can show index as table defines it.
func (t *Transaction) openSnapshot(ctx context.Context, table *catalog.Table, index *catalog.Index) (storage.Reader, error) {
	snapshot, err := t.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.Gate.GetMode(table.Database) == command.GateLoading {
		return nil, statemachine.GateError{Mode: command.GateLoading}
	}
	if t.iterators == nil {
		t.iterators = storage.NewIteratorPool(snapshot.Reader)
	}
	stored := snapshot.Catalog.TableByID(table.ID)
	switch {
	case stored != nil && stored.Version == table.Version:
		return t.iterators, nil
	case stored != nil && stored.Version > table.Version, stored == nil && snapshot.Catalog.LastID >= table.ID && t.statement.hasFreshSnapshot:
		return nil, ErrSchemaChanged
	case stored == nil || stored.Primary.ID != table.Primary.ID ||
		index != table.Primary && !slices.ContainsFunc(stored.Indexes, func(other *catalog.Index) bool { return other.ID == index.ID }):
		return nil, ErrSnapshotTooOld
	}
	return t.iterators, nil
}

func (t *Transaction) findTable(id uint32) *tableState {
	for _, state := range t.tables {
		if state.table.ID == id {
			return state
		}
	}
	return nil
}

// openTable takes the table's intention lock for row locks of the given mode.
func (t *Transaction) openTable(ctx context.Context, table *catalog.Table, mode LockMode) (*tableState, error) {
	if t.trial != nil {
		return nil, errOutsideTrial
	}
	if err := t.openScope(); err != nil {
		return nil, err
	}
	intention := modeIntentShared
	if mode == LockExclusive {
		intention = modeIntentExclusive
		if t.options.ReadOnly {
			return nil, ErrReadOnly
		}
		if err := t.lockGlobally(ctx, false); err != nil {
			return nil, err
		}
	}
	if err := t.passGate(ctx, table.Database, mode); err != nil {
		return nil, err
	}
	state := t.findTable(table.ID)
	if state != nil && state.modes.covers(intention) && state.table.Version == table.Version {
		return state, nil
	}
	granted, err := t.lockTable(ctx, table, intention, t.options.LockWaitTimeout)
	if err != nil {
		return nil, err
	}
	if err := t.checkDefinition(ctx, table); err != nil {
		t.scope.revert(granted, 0)
		return nil, err
	}
	if state == nil {
		state = &tableState{table: table, locks: t.scope.table.getTableLocks(table.ID)}
		t.tables = append(t.tables, state)
	}
	state.table = table
	state.modes |= intention
	return state, nil
}

func (t *Transaction) lockTable(ctx context.Context, table *catalog.Table, mode modeSet, timeout time.Duration) (grant, error) {
	var buffer [128]byte
	return t.scope.acquire(ctx, appendTableLockKey(buffer[:0], table.Database, table.Name), mode, timeout)
}

// checkDefinition detects a schema change between the planning of the statement and its table lock.
// A change of another table or object counts if it has given this one a foreign key or a trigger.
func (t *Transaction) checkDefinition(ctx context.Context, table *catalog.Table) error {
	epoch := t.scope.table.epoch
	pending := epoch.State().Catalog
	current := pending.TableByID(table.ID)
	if current != nil && current.Version == table.Version && current.Primary.ID == table.Primary.ID &&
		(t.statement.catalog == nil || hasSameDependents(t.statement.catalog, pending, table)) {
		return nil
	}
	if err := epoch.Barrier(ctx); err != nil {
		return err
	}
	t.statement.catalog = nil
	return ErrSchemaChanged
}

// hasSameDependents reports whether table has the same triggers and child tables in both catalogs.
func hasSameDependents(a, b *catalog.Catalog, table *catalog.Table) bool {
	return a.Version == b.Version ||
		slices.EqualFunc(a.Triggers(table), b.Triggers(table), func(x, y *catalog.Object) bool { return reflect.DeepEqual(x, y) }) &&
			slices.EqualFunc(a.ReferencingForeignKeys(table), b.ReferencingForeignKeys(table), func(x, y catalog.Reference) bool {
				return x.Child.ID == y.Child.ID && x.Child.Version == y.Child.Version
			})
}

// lockGlobally waits for the global read lock of other sessions. A statement only passes it, once;
// a commit holds it off until the transaction is ordered.
func (t *Transaction) lockGlobally(ctx context.Context, isCommit bool) error {
	if !isCommit && (t.statement.hasPassedGlobalLock || t.scope.table.globalReadLockCount.Load() == 0) {
		t.statement.hasPassedGlobalLock = true
		return nil
	}
	if t.options.Session.global != nil {
		return ErrGlobalReadLock
	}
	granted, err := t.scope.acquire(ctx, []byte(globalLockKey), modeIntentExclusive, t.options.LockWaitTimeout)
	if !isCommit {
		t.scope.revert(granted, 0)
		t.statement.hasPassedGlobalLock = err == nil
	}
	return err
}

// passGate refuses what the Gate forbids, and makes a write wait for the end of a freeze. The state
// machine checks the Gate again at commit.
func (t *Transaction) passGate(ctx context.Context, database string, mode LockMode) error {
	epoch := t.scope.table.epoch
	gateMode := epoch.State().Gate.GetMode(database)
	if gateMode == command.GateFrozen && mode == LockExclusive {
		var err error
		if gateMode, err = WaitWhileFrozen(ctx, epoch, database, t.options.LockWaitTimeout); err != nil {
			return err
		}
	}
	if gateMode == command.GateLoading || gateMode != command.GateOpen && mode == LockExclusive {
		return statemachine.GateError{Mode: gateMode}
	}
	return nil
}

// WaitWhileFrozen returns the mode of database once it is not GateFrozen, or GateFrozen after timeout.
func WaitWhileFrozen(ctx context.Context, epoch *commit.Epoch, database string, timeout time.Duration) (command.GateMode, error) {
	errTimeout := errors.New("the freeze did not end")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(timeout, func() { cancel(errTimeout) }).Stop()
	defer context.AfterFunc(epoch.Context(), func() { cancel(commit.ErrNotLeader) })()
	for {
		appliedIndex := epoch.Machine().State().AppliedIndex
		mode := epoch.State().Gate.GetMode(database)
		if mode != command.GateFrozen {
			return mode, nil
		}
		if _, err := epoch.Machine().WaitForChange(ctx, appliedIndex); errors.Is(err, errTimeout) {
			return mode, nil
		} else if err != nil {
			return mode, err
		}
	}
}

// escalateLocks locks the whole table in mode once the transaction has escalationThreshold locks in it.
func (t *Transaction) escalateLocks(ctx context.Context, state *tableState, mode modeSet, timeout time.Duration) error {
	if state.rowLockCount+state.gapCount < escalationThreshold || state.modes.covers(mode) {
		return nil
	}
	_, err := t.lockTable(ctx, state.table, mode, timeout)
	if err == nil {
		state.modes |= mode
	} else if !errors.Is(err, ErrLockNotAvailable) {
		return err
	}
	return nil
}

// lockRow locks a primary key, or a value of a unique index.
func (t *Transaction) lockRow(ctx context.Context, state *tableState, key []byte, mode modeSet, timeout time.Duration) (grant, error) {
	if err := t.escalateLocks(ctx, state, mode, timeout); err != nil || state.modes.covers(mode) {
		return grant{}, err
	}
	granted, err := t.scope.acquire(ctx, key, mode, timeout)
	if granted.lock != nil && granted.previous == 0 {
		state.rowLockCount++
	}
	return granted, err
}

// unlockRow undoes lockRow, for a row that the transaction has not changed since.
func (t *Transaction) unlockRow(state *tableState, granted grant) {
	if granted.lock == nil || t.err != nil {
		return
	}
	if granted.previous == 0 {
		state.rowLockCount--
	}
	if granted.lock.key == string(t.lastRead.key) {
		t.lastRead.key = nil
	}
	t.scope.revert(granted, 0)
}

// UpdateAutoIncrement atomically replaces the largest used AUTO_INCREMENT value of table with the
// result of advance, unless that is smaller, and returns the new value. A rollback does not undo it.
// Insert and Update raise the counter to the values of their rows by themselves.
func (t *Transaction) UpdateAutoIncrement(ctx context.Context, table *catalog.Table, advance func(last uint64) (uint64, error)) (uint64, error) {
	if table.IsTemporary() {
		return t.updateTemporaryCounter(table, advance)
	}
	if _, err := t.openTable(ctx, table, LockExclusive); err != nil {
		return 0, t.handleError(err)
	}
	return t.scope.table.epoch.UpdateCounter(table.AutoIncrementCounterID, advance)
}
