package txn

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
)

// tableState is a table on which a transaction holds a lock, so that its definition is fixed.
type tableState struct {
	table             *catalog.Table
	locks             *tableLocks
	referencedIndexes []*catalog.Index
	// period is that of the first lock.
	period *commit.AccessPeriod
	// modes are held on the table itself.
	modes modeSet
	// hasNewEntries is true once a change, undone or not, has added a key to an index, and hasMovedRow once one has changed a primary key.
	hasChanges, hasNewEntries, hasMovedRow bool
}

// CatalogForWrite returns the catalog for a statement that writes or locks rows. It takes no
// snapshot and does not wait. On a node that is not the leader, its error wraps commit.ErrNotLeader.
func (t *Transaction) CatalogForWrite() (*catalog.Catalog, error) {
	if prediction := t.options.Session.getPrediction(); prediction != nil {
		return t.beginPrediction(prediction)
	}
	if err := t.openScope(); err != nil {
		return nil, t.handleError(err)
	}
	if t.statement.catalog == nil {
		schema, err := t.manager.pipeline.Machine().State().Catalog.AddPendingTable(t.createdTable)
		if err != nil {
			return nil, ErrSchemaChanged
		}
		t.statement.catalog = schema
	}
	return t.statement.catalog, nil
}

// AddCreatedTable lets the transaction write a table that is not in the catalog yet. Commit passes the rows, if there are any, to
// submit, which must create the table with them. The session has locked the table's name and reserved its IDs.
func (t *Transaction) AddCreatedTable(table *catalog.Table, submit commit.SubmitFunc) {
	t.createdTable, t.submitWithTable = table, submit
}

// LocksPlainReads reports whether reads without a locking clause take shared locks.
func (t *Transaction) LocksPlainReads() bool {
	return t.options.Isolation == Serializable && (!t.options.Autocommit || t.statement.mayWrite) && !t.options.ReadOnly
}

// AnnounceWrite precedes the reads of a statement whose programs may both read and write. One snapshot is not serializable for it.
func (t *Transaction) AnnounceWrite() { t.statement.mayWrite = true }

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
		t.publishedScope.Store(t.scope)
		if t.remoteLocks != nil { // This node has become the leader, so they belong to an earlier term.
			return t.loseRemoteLocks()
		}
	}
	if !t.statement.hasCurrentRead {
		t.statement.hasCurrentRead, t.statement.lastCommitted = true, t.scope.table.epoch.LastCommitted()
		t.statement.proposalMark = t.scope.table.epoch.GetProposalMark()
	}
	return nil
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
	if t.dryRun != nil {
		return nil, ErrOutsideDryRun
	}
	if err := t.openScope(); err != nil {
		return nil, err
	}
	t.hasUsedTable = true
	t.DiscardUnreadSnapshot()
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
	if err := t.checkAccessPolicy(ctx, table, mode); err != nil {
		return nil, err
	}
	if err := t.checkAuthority(); err != nil {
		return nil, err
	}
	state := t.findTable(table.ID)
	if state != nil && state.modes.covers(intention) && state.table.Version == table.Version {
		return state, nil
	}
	granted, err := t.lockTable(ctx, table, intention, t.options.MetadataLockTimeout)
	if err != nil {
		return nil, err
	}
	if err := t.checkDefinition(ctx, table); err != nil {
		t.scope.revert(granted, 0)
		return nil, err
	}
	if state == nil {
		state = &tableState{table: table, locks: t.scope.table.getTableLocks(table.ID), period: t.scope.table.epoch.AccessPeriod()}
		if mode == LockExclusive && state.period.AcceptsSource(table.Database) { // A rollback has followed checkAccessPolicy.
			return nil, commit.ErrAuthorityChanged
		}
		t.tables = append(t.tables, state)
	}
	state.table, state.referencedIndexes = table, listReferencedIndexes(t.scope.table.epoch.State().Catalog, table)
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
	if table == t.createdTable || current != nil && current.Version == table.Version && current.Primary.ID == table.Primary.ID &&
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

// lockRow locks a primary key, or a value of a unique index.
func (t *Transaction) lockRow(ctx context.Context, key []byte, mode modeSet, timeout time.Duration) (grant, error) {
	if err := t.spillLocksIfLarge(); err != nil {
		return grant{}, err
	}
	granted, err := t.scope.acquire(ctx, key, mode, timeout)
	if granted.lock != nil && granted.previous == 0 {
		t.scope.rowLockCount++
		t.scope.longKeyWeight += len(key) / keyBytesPerLock
		if t.recordedGrants != nil {
			*t.recordedGrants = append(*t.recordedGrants, granted)
		}
	}
	return granted, err
}

// unlockRow undoes lockRow, for a row that the transaction has not changed since.
func (t *Transaction) unlockRow(granted grant) {
	if granted.lock == nil || t.err != nil {
		return
	}
	if granted.previous == 0 {
		t.scope.rowLockCount--
		t.scope.longKeyWeight -= len(granted.lock.key) / keyBytesPerLock
		if t.recordedGrants != nil {
			*t.recordedGrants = slices.DeleteFunc(*t.recordedGrants, func(other grant) bool { return other == granted })
		}
	}
	if len(t.lockedRows.keys) > 0 {
		t.lockedRows.withdrawRow([]byte(granted.lock.key))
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
