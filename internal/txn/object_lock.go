package txn

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
)

// functionLockSuffix ends with a space, which no name of a table does.
const functionLockSuffix = "() "

// NewObjectLock returns the exclusive lock on the name of a table, view or stored function.
func NewObjectLock(kind catalog.ObjectKind, database, name string) TableLock {
	if kind == catalog.ObjectFunction {
		name = strings.ToLower(name) + functionLockSuffix
	}
	return TableLock{Database: database, Name: name, Exclusive: true}
}

func (l TableLock) getKey() []byte { return appendTableLockKey(nil, l.Database, l.Name) }

// findObject returns the view or stored function that l names in schema, or nil.
func (l TableLock) findObject(schema *catalog.Catalog) *catalog.Object {
	if functionName, isFunction := strings.CutSuffix(l.Name, functionLockSuffix); isFunction {
		return schema.Object(catalog.ObjectFunction, l.Database, functionName)
	}
	return schema.Object(catalog.ObjectView, l.Database, l.Name)
}

// isRedefined reports whether l names something in earlier that current lacks or defines differently.
func (l TableLock) isRedefined(earlier, current *catalog.Catalog) bool {
	if table := earlier.Table(l.Database, l.Name); table != nil {
		other := current.Table(l.Database, l.Name)
		return other == nil || other.ID != table.ID || other.Version != table.Version
	}
	object := l.findObject(earlier)
	return object != nil && !reflect.DeepEqual(object, l.findObject(current))
}

// LockObject excludes DDL on a view or stored function until the transaction ends. It returns ErrSchemaChanged if object is outdated.
func (t *Transaction) LockObject(ctx context.Context, object *catalog.Object) error {
	if t.dryRun != nil {
		return ErrOutsideDryRun
	}
	if err := t.openScope(); err != nil {
		return t.handleError(err)
	}
	name := NewObjectLock(object.Kind, object.Database, object.Name)
	granted, err := t.scope.acquire(ctx, name.getKey(), modeIntentShared, t.options.MetadataLockTimeout)
	if err != nil {
		return t.handleError(err)
	}
	epoch := t.scope.table.epoch
	if current := epoch.State().Catalog.Object(object.Kind, object.Database, object.Name); current == object || reflect.DeepEqual(current, object) {
		if !t.options.ReadOnly || t.options.Autocommit {
			return nil
		}
		// discardEmptyScope may release the lock, after which the object is protected like that of a plain read.
		if session := t.options.Session; !slices.Contains(session.readNames, name) {
			session.addReadLocks([]TableLock{name})
		}
		return t.CheckSnapshotObject(ctx, object)
	}
	t.scope.revert(granted, 0)
	return t.handleError(cmp.Or[error](epoch.Barrier(ctx), ErrSchemaChanged))
}

// CheckSnapshotObject fails if the transaction may have read its snapshot with another definition of a view or stored function.
func (t *Transaction) CheckSnapshotObject(ctx context.Context, object *catalog.Object) error {
	if t.snapshot == nil || !t.hasSharedSnapshot && (t.options.Autocommit || t.options.Isolation == ReadCommitted) {
		return nil
	}
	used := t.usedObjects[object.Key()]
	if used == nil && t.hasSharedSnapshot && !t.hasSharedReadReport {
		used = t.snapshot.Catalog.Object(object.Kind, object.Database, object.Name)
	}
	wasTable := object.Kind == catalog.ObjectView && t.snapshot.Catalog.Table(object.Database, object.Name) != nil
	if wasTable && t.hasReadEarlierKind(ctx, object.Database, object.Name) || used != nil && used.SQL != object.SQL && !t.statement.hasFreshSnapshot {
		return ErrSnapshotTooOld
	}
	t.addUsedObject(object)
	return nil
}

func (t *Transaction) addUsedObject(object *catalog.Object) {
	if t.usedObjects == nil {
		t.usedObjects = map[catalog.ObjectKey]*catalog.Object{}
	}
	key := object.Key()
	t.usedObjects[key] = object
	if session := t.options.Session; session != nil && session.shared != nil && !slices.Contains(session.shared.UsedObjects, key) {
		session.shared.UsedObjects = append(session.shared.UsedObjects, key)
	}
}

// AddTableLock adds an exclusive lock to those of LockTables, which must be in effect.
func (s *Session) AddTableLock(ctx context.Context, table TableLock, timeout time.Duration) error {
	err := s.tables.excludeReaders(ctx, table, timeout)
	if err == nil {
		_, err = s.tables.acquire(ctx, table.getKey(), modeExclusive, timeout)
	}
	return ConvertError(err)
}

// ReleaseTableLock releases one of the locks of LockTables, if the session holds it.
func (s *Session) ReleaseTableLock(table TableLock) {
	if s.tables == nil {
		return
	}
	for _, key := range [][]byte{table.getReadKey(), table.getKey()} {
		var held *lock
		s.tables.table.inspectLock(key, func(l *lock) { held = l })
		s.tables.revert(grant{lock: held}, 0)
	}
}
