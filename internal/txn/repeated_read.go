package txn

import (
	"context"
	"reflect"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
)

// DDL can pass the lock of a plain read. With the catalog of its snapshot, a repeated read gives the answer that it would have
// given if the DDL had waited.

// CheckRepeatedRead follows a plain read of tables and objects that got ErrSnapshotTooOld. It returns nil if
// the transaction had read each of those that have changed since, or else that error.
func (t *Transaction) CheckRepeatedRead(ctx context.Context, tables []*catalog.Table, objects []*catalog.Object) error {
	session := t.options.Session
	session.truncateReadLocks(t.statement.readLockCount) // A refused read must not count as an earlier one.
	if session.shared != nil {
		return commit.ErrNotLeader // Only the leader knows of all earlier reads.
	}
	if t.snapshot == nil || t.statement.hasFreshSnapshot || t.hasReadLaterNames {
		return ErrSnapshotTooOld
	}
	earlier := t.snapshot.Catalog
	for _, state := range t.tables {
		if stored := earlier.TableByID(state.table.ID); stored == nil || stored.Version != state.table.Version {
			return ErrSnapshotTooOld // The transaction's own changes have the later definition.
		}
	}
	for _, table := range tables {
		named := earlier.Table(table.Database, table.Name)
		if table.IsTemporary() || named != nil && named.ID == table.ID && named.Version == table.Version {
			continue
		}
		if named == nil && earlier.Object(catalog.ObjectView, table.Database, table.Name) == nil || !t.hasReadLock(ctx, TableLock{table.Database, table.Name, true}) {
			return ErrSnapshotTooOld
		}
	}
	for _, object := range objects {
		named := earlier.Object(object.Kind, object.Database, object.Name)
		if named != nil && named.SQL == object.SQL {
			continue
		}
		if named == nil && earlier.Table(object.Database, object.Name) == nil || !t.hasReadLock(ctx, NewObjectLock(object.Kind, object.Database, object.Name)) {
			return ErrSnapshotTooOld
		}
	}
	return nil
}

// MayBePassedByDDL reports whether the statement's catalog may have another definition for a name that an earlier statement has read.
func (t *Transaction) MayBePassedByDDL() bool {
	if t.snapshot == nil || t.statement.catalog == nil || t.snapshot.Catalog == t.statement.catalog {
		return false
	}
	session, earlier, current := t.options.Session, t.snapshot.Catalog, t.statement.catalog
	return session.shared != nil || slices.ContainsFunc(session.readNames[:min(t.statement.readLockCount, len(session.readNames))], func(name TableLock) bool {
		return name.isRedefined(earlier, current)
	})
}

// hasReadEarlierKind reports whether the transaction may have read a name before DDL turned it from a table into a view, or the reverse.
func (t *Transaction) hasReadEarlierKind(ctx context.Context, database, objectName string) bool {
	name := TableLock{database, objectName, true}
	if t.options.Session == nil || t.statement.hasFreshSnapshot || slices.Contains(t.laterKindNames, name) {
		return false
	}
	if t.options.Session.shared != nil || t.hasReadLock(ctx, name) {
		return true
	}
	t.laterKindNames, t.hasReadLaterNames = append(t.laterKindNames, name), true
	return false
}

// hasReadLock ignores the locks of the running statement.
func (t *Transaction) hasReadLock(ctx context.Context, name TableLock) bool {
	session, peers := t.options.Session, t.manager.peers.Load()
	return slices.Contains(session.readNames[:min(t.statement.readLockCount, len(session.readNames))], name) || t.hasSharedSnapshot && peers != nil &&
		slices.ContainsFunc((*peers).ListReaders(ctx, ReaderQuery{Names: []TableLock{name}}), func(reader Reader) bool { return reader.belongsTo(session) })
}

// UseSnapshotCatalog replaces Catalog for a statement that CheckRepeatedRead has accepted.
func (t *Transaction) UseSnapshotCatalog() *catalog.Catalog {
	t.statement.catalog = t.snapshot.Catalog
	return t.statement.catalog
}

func hasSameNames(a, b *catalog.Table) bool {
	return slices.EqualFunc(a.Columns, b.Columns, func(x, y catalog.Column) bool { return x.Name == y.Name }) && reflect.DeepEqual(a.Partitioning, b.Partitioning)
}
