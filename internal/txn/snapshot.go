package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// Snapshot returns the state that plain reads see, and takes the snapshot if there is none, as
// START TRANSACTION WITH CONSISTENT SNAPSHOT does. The transaction closes the view.
func (t *Transaction) Snapshot(ctx context.Context) (view *statemachine.View, err error) {
	if t.dryRun != nil {
		return nil, ErrOutsideDryRun
	}
	if t.err != nil {
		return nil, t.err
	}
	if t.snapshot != nil {
		if err := commit.ConvertDependencyError(ctx, t.waitForFuture(ctx, t.deferredDependency)); err != nil {
			return nil, t.handleError(err)
		}
		t.deferredDependency = nil
		return t.snapshot, nil
	}
	t.holdsSnapshot.Store(true)
	if t.snapshot = t.options.Session.cloneSharedView(); t.snapshot != nil {
		t.hasSharedSnapshot = true
		return t.snapshot, nil
	}
	if t.snapshot, err = t.openView(ctx); errors.Is(err, commit.ErrNotLeader) {
		return nil, t.handleError(err)
	} else if err == nil {
		t.deferredDependency = nil
	}
	if t.statement.hasFreshSnapshot = err == nil; t.options.Session.hasLostLocksToMigration() {
		return nil, t.handleError(ErrSessionLocksLost)
	}
	if err == nil {
		if err := t.checkSnapshotTerm(); err != nil {
			return nil, t.handleError(err)
		}
	}
	// After a cutover or rollback, the snapshot may have writes that the transaction's locks did not exclude.
	if len(t.tables) > 0 && t.checkAuthority() != nil {
		return nil, t.handleError(commit.ErrAuthorityChanged)
	}
	if t.remoteLocks != nil && err == nil {
		_, err = t.readRemotely(ctx, RemoteRead{})
	}
	return t.snapshot, ConvertError(err)
}

// checkSnapshotTerm fails if t.snapshot has entries of a later leader, whose writes the locks of the transaction and its
// session did not exclude. A read that waits for a quorum can get such a snapshot.
func (t *Transaction) checkSnapshotTerm() error {
	isOutdated := func(scope *lockScope) bool { return scope != nil && scope.table.epoch.Term() < t.snapshot.AppliedTerm }
	if s := t.options.Session; s != nil && (len(s.namedLocks) > 0 && isOutdated(s.named) || isOutdated(s.tables) || isOutdated(s.global)) {
		return ErrSessionLocksLost
	}
	if isOutdated(t.scope) {
		return commit.ErrNotLeader
	}
	return nil
}

// HasSnapshot reports whether Snapshot would return an existing view.
func (t *Transaction) HasSnapshot() bool { return t.snapshot != nil }

// CheckSnapshotPartitions fails if the snapshot has a partition that table lacks, whose rows the current bounds assign to another.
func (t *Transaction) CheckSnapshotPartitions(table *catalog.Table) error {
	if t.snapshot == nil {
		return nil
	}
	stored := t.snapshot.Catalog.TableByID(table.ID)
	if stored == nil || stored.Version >= table.Version || stored.Partitioning == nil {
		return nil
	}
	earlier, current := stored.Partitioning.Partitions, table.Partitioning.Partitions
	if !reflect.DeepEqual(earlier, current[:min(len(earlier), len(current))]) {
		return ErrSnapshotTooOld
	}
	return nil
}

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
		t.holdsSnapshot.Store(false)
	}
}

// Catalog returns the catalog for a statement whose text takes no lock. It confirms the catalog with a snapshot, which becomes
// that of the transaction only if the statement reads a row from it before DiscardUnreadSnapshot.
func (t *Transaction) Catalog(ctx context.Context) (*catalog.Catalog, error) {
	if t.LocksPlainReads() {
		return t.CatalogForWrite()
	}
	hadSnapshot := t.HasSnapshot()
	snapshot, err := t.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	if !hadSnapshot {
		t.statement.hasUnreadSnapshot = true
	}
	if t.statement.catalog = snapshot.Catalog; !t.statement.hasFreshSnapshot {
		t.statement.catalog = t.manager.pipeline.Machine().State().Catalog
	}
	return t.statement.catalog, nil
}

// DiscardUnreadSnapshot accompanies any wait of a statement, so that its first plain read sees what was committed meanwhile.
func (t *Transaction) DiscardUnreadSnapshot() {
	if t.statement.hasUnreadSnapshot {
		t.statement.hasUnreadSnapshot = false
		t.closeSnapshot()
	}
}

// noteTemporaryRead starts the snapshot at a plain read of a temporary table, as InnoDB does.
func (t *Transaction) noteTemporaryRead(table *catalog.Table, options ReadOptions) {
	if options.Lock == LockNone && table.HasTransactionalEngine() {
		t.statement.hasUnreadSnapshot = false
	}
}

// HasUsedTable reports whether the transaction has read, locked or written any table.
func (t *Transaction) HasUsedTable() bool { return t.hasUsedTable }

// openSnapshot returns the snapshot, if it can show index as table defines it.
func (t *Transaction) openSnapshot(ctx context.Context, table *catalog.Table, index *catalog.Index) (storage.Reader, error) {
	t.hasUsedTable = true
	if t.options.Session.isChangedOnLeader(table.ID) {
		return nil, commit.ErrNotLeader
	}
	if t.options.RejectsSnapshotReads {
		return nil, errSnapshotOnFollower
	}
	snapshot, err := t.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	if t.statement.hasUnreadSnapshot = false; t.iterators == nil {
		t.iterators = storage.NewIteratorPool(snapshot.Reader)
		t.iterators.Statement = ctx
	}
	if snapshot.Catalog != t.statement.catalog && snapshot.Catalog.Object(catalog.ObjectView, table.Database, table.Name) != nil && t.hasReadEarlierKind(ctx, table.Database, table.Name) {
		return nil, ErrSnapshotTooOld
	}
	if stored := snapshot.Catalog.TableByID(table.ID); stored != nil && stored.Version < table.Version && !hasSameNames(stored, table) {
		t.hasReadLaterNames = true
	}
	return t.iterators, t.checkView(snapshot, t.statement.hasFreshSnapshot, table, index)
}

// checkView fails unless view can show index as table defines it. isFresh is true if view was opened during the statement.
func (t *Transaction) checkView(view *statemachine.View, isFresh bool, table *catalog.Table, index *catalog.Index) error {
	if view.AccessPolicy.GetMode(table.Database) == logentry.AccessLoading {
		return statemachine.AccessPolicyError{Mode: logentry.AccessLoading}
	}
	stored := view.Catalog.TableByID(table.ID)
	if err := cmp.Or(RejectRecopiedTable(table, stored), t.options.Session.rejectDifferingTable(view.State, table)); err != nil {
		return err
	}
	switch {
	case stored != nil && stored.Version == table.Version:
		return nil
	case stored != nil && stored.Version > table.Version, stored == nil && view.Catalog.LastID >= table.ID && isFresh:
		return ErrSchemaChanged
	case stored == nil || stored.Primary.ID != table.Primary.ID || hasReassignedName(view.Catalog, table) || hasNewNotNull(stored, table) ||
		index != table.Primary && !slices.ContainsFunc(stored.Indexes, func(other *catalog.Index) bool { return other.ID == index.ID }):
		return ErrSnapshotTooOld
	}
	return nil
}

// hasReassignedName reports whether the name of table, or of one of its columns, denotes another one in earlier. A repeated
// read would then return other values.
func hasReassignedName(earlier *catalog.Catalog, table *catalog.Table) bool {
	named := earlier.Table(table.Database, table.Name)
	if named == nil || named.ID != table.ID {
		return named != nil
	}
	for columnIndex := range table.Columns {
		if other := named.FindColumn(table.Columns[columnIndex].Name); other >= 0 && findCell(named, other) != findCell(table, columnIndex) {
			return true
		}
	}
	return false
}

// hasNewNotNull reports whether the rows of earlier may have NULL in a column for which a plan of table assumes none.
func hasNewNotNull(earlier, table *catalog.Table) bool {
	for columnIndex := range table.Columns {
		for earlierIndex := 0; earlierIndex < len(earlier.Columns) && !table.Columns[columnIndex].Nullable; earlierIndex++ {
			if earlier.Columns[earlierIndex].Nullable && findCell(earlier, earlierIndex) == findCell(table, columnIndex) {
				return true
			}
		}
	}
	return false
}

// findCell returns the index in a stored row of the column at position.
func findCell(table *catalog.Table, columnIndex int) int {
	if table.CellColumns == nil {
		return columnIndex
	}
	return slices.Index(table.CellColumns, columnIndex)
}

// ExposeRow makes plain reads show the current version of a row that the caller has locked exclusively. If the snapshot has
// another version, it writes the row unchanged.
func (t *Transaction) ExposeRow(ctx context.Context, table *catalog.Table, primaryKey []byte) error {
	if _, isChanged := findChange(t.changes.store, primaryKey); isChanged || t.snapshot == nil || table.IsTemporary() {
		return nil
	}
	visible, _, err := t.snapshot.Get(nil, primaryKey)
	if err != nil {
		return err
	}
	write, err := t.lockExistingRow(ctx, table, primaryKey)
	if err == nil && !bytes.Equal(visible, write.encodedBefore) {
		write.after, write.newKey = write.before, write.oldKey
		err = write.execute(ctx, ForeignKeyChecks{})
	}
	return t.handleError(err)
}
