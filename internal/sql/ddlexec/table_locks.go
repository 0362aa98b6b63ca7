package ddlexec

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
)

// LockedTables has the locks of a session's LOCK TABLES. It is nil outside LOCK TABLES, and empty if that named only temporary tables.
type LockedTables []txn.TableLock

// Find returns the strongest lock of a table.
func (l LockedTables) Find(database, name string) (isLocked, isExclusive bool) {
	for _, lock := range l {
		if lock.Name == name && lock.Database == database {
			isLocked, isExclusive = true, isExclusive || lock.Exclusive
		}
	}
	return isLocked, isExclusive
}

// NewReadLockError returns the error for a change of a table that LOCK TABLES holds for reading.
func NewReadLockError(name string) error {
	return sqlerror.New(sqlerror.TableNotLockedForWrite, "Table '%s' was locked with a READ lock and can't be updated", name)
}

// SchemaLocks implements schemachange.Locks and schemachange.Readers.
type SchemaLocks struct {
	Owner   *txn.Session
	Timeout time.Duration
}

// LockTables implements schemachange.Locks.
func (l SchemaLocks) LockTables(ctx context.Context, tables []ddl.Name) (release func(), err error) {
	return l.Owner.LockForSchemaChange(ctx, newExclusiveLocks(tables), l.Timeout)
}

// WaitForReaders implements schemachange.Readers.
func (l SchemaLocks) WaitForReaders(ctx context.Context, tables []ddl.Name) error {
	return l.Owner.WaitForReaders(ctx, newExclusiveLocks(tables), l.Timeout)
}

// LockWithoutReaders implements schemachange.Readers.
func (l SchemaLocks) LockWithoutReaders(ctx context.Context, tables []ddl.Name, afterPoll func() error) (release func(), err error) {
	return l.Owner.LockWithoutReaders(ctx, newExclusiveLocks(tables), l.Timeout, afterPoll)
}

// ExcludeReaders implements schemachange.Readers.
func (l SchemaLocks) ExcludeReaders(ctx context.Context, tables []ddl.Name) (release func(), err error) {
	return l.Owner.ExcludeReaders(ctx, newExclusiveLocks(tables), l.Timeout)
}

func newExclusiveLocks(tables []ddl.Name) []txn.TableLock {
	locks := make([]txn.TableLock, len(tables))
	for i, table := range tables {
		locks[i] = txn.TableLock{Database: table.Database, Name: table.Name, Exclusive: true}
	}
	return locks
}

// runUnderTableLocks calls change, which executes DDL, and keeps the locks of LOCK TABLES on the tables that it renames or drops.
func (e *Executor) runUnderTableLocks(ctx *expression.Context, classification *ddl.Classification, change func() error) (err error) {
	var locks []txn.TableLock
	changesTables := classification.NamesTables() && (classification.Action != ddl.ActionCreate || classification.Object != ddl.ObjectTable)
	for _, target := range classification.Targets {
		locks = append(locks, txn.NewObjectLock(classification.Object, target.Database, target.Name))
		if isLocked, isExclusive := e.LockedTables.Find(target.Database, target.Name); changesTables && isLocked && !isExclusive {
			return NewReadLockError(target.Name)
		}
	}
	// As in MySQL, RENAME waits for its names before it checks them. The cut-over of gh-ost depends on that.
	if classification.Action == ddl.ActionRename || classification.Object == catalog.ObjectView || classification.Object == catalog.ObjectFunction {
		release, err := e.Locks.LockWithoutReaders(ctx, locks, e.MetadataLockTimeout, nil)
		if err != nil {
			return err
		}
		defer release()
	}
	if !classification.NamesTables() || *e.LockedTables == nil {
		return change()
	}
	renames := classification.Action == ddl.ActionRename || classification.Action == ddl.ActionAlter && !classification.IsExchange
	defer func(heldCount int) {
		for err != nil && len(*e.LockedTables) > heldCount {
			e.Locks.ReleaseTableLock((*e.LockedTables)[heldCount])
			*e.LockedTables = slices.Delete(*e.LockedTables, heldCount, heldCount+1)
		}
	}(len(*e.LockedTables))
	for i := 1; renames && i < len(locks); i += 2 {
		if slices.Contains(*e.LockedTables, locks[i-1]) && !slices.Contains(*e.LockedTables, locks[i]) {
			if err := e.Locks.AddTableLock(ctx, locks[i], e.MetadataLockTimeout); err != nil {
				return err
			}
			*e.LockedTables = append(*e.LockedTables, locks[i])
		}
	}
	err = change()
	for i := 0; i < len(locks) && err == nil && classification.Action == ddl.ActionDrop && classification.Object == ddl.ObjectTable; i++ {
		e.Locks.ReleaseTableLock(locks[i])
		*e.LockedTables = slices.DeleteFunc(*e.LockedTables, func(held txn.TableLock) bool { return held.Database == locks[i].Database && held.Name == locks[i].Name })
		if e.locksOnlyViews() { // As in MySQL, dropping the last locked table ends LOCK TABLES.
			e.Host.ReleaseTableLocks()
			break
		}
	}
	return err
}

// checkDDLTableLocks rejects the DDL that MySQL does not allow the holder of LOCK TABLES.
func (e *Executor) checkDDLTableLocks(statement *ddl.Classification) error {
	if *e.LockedTables == nil {
		return nil
	}
	targets := statement.Targets
	switch {
	case statement.Object == catalog.ObjectTrigger && statement.Action == ddl.ActionCreate:
		return e.requireTableLocks(statement.References, true)
	case statement.Object == catalog.ObjectTrigger:
		trigger := e.getAppliedCatalog().Object(catalog.ObjectTrigger, targets[0].Database, targets[0].Name)
		if trigger == nil {
			return nil
		}
		return e.requireTableLocks([]ddl.Name{{Database: trigger.Database, Name: trigger.Table}}, true)
	case statement.Object != ddl.ObjectTable && statement.Object != ddl.ObjectIndex:
		return sqlerror.New(sqlerror.LockOrActiveTransaction, "Can't execute the given command because you have active locked tables or an active transaction")
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionCreate:
		return e.requireTableLocks(targets, false)
	case statement.Action == ddl.ActionRename:
		// RENAME needs only the metadata lock, which LOCK TABLES also takes for the tables that a cascade changes.
		isLocked, isCascadeTarget := e.findForeignKeyLocks()
		for _, name := range listRenameSources(targets) {
			if err := e.requireTableLocks([]ddl.Name{name}, true); err != nil && !isCascadeTarget[name] {
				return generic.IfElse[error](isLocked[name], NewReadLockError(name.Name), err)
			}
		}
		return nil
	case statement.Action == ddl.ActionAlter && !statement.IsExchange:
		return cmp.Or(e.requireTableLocks(targets[:1], true), e.requireParentLocks(statement.References))
	}
	return e.requireTableLocks(targets, true)
}

// requireParentLocks checks the parents of new foreign keys. MySQL 8 needs their locks.
func (e *Executor) requireParentLocks(parents []ddl.Name) error {
	if ddl.IsMySQL57(e.MySQLVersion) {
		return nil
	}
	isLocked, _ := e.findForeignKeyLocks()
	return e.requireTableLocks(slices.DeleteFunc(slices.Clone(parents), func(parent ddl.Name) bool { return isLocked[parent] }), false)
}

// findForeignKeyLocks returns the tables that LOCK TABLES locks implicitly in MySQL 8: those that share a foreign key with a table
// that it locks for writing, or with one that a cascade from such a table changes.
func (e *Executor) findForeignKeyLocks() (isLocked, isCascadeTarget map[ddl.Name]bool) {
	schema := e.getAppliedCatalog()
	var written []*catalog.Table
	for _, lock := range *e.LockedTables {
		if table := schema.Table(lock.Database, lock.Name); table != nil && lock.Exclusive {
			written = append(written, table)
		}
	}
	isLocked, isCascadeTarget = map[ddl.Name]bool{}, map[ddl.Name]bool{}
	for i := 0; i < len(written); i++ {
		for _, key := range written[i].ForeignKeys {
			if parent := schema.Table(key.ReferencedDatabase, key.ReferencedTable); parent != nil {
				isLocked[ddl.Name{Database: parent.Database, Name: parent.Name}] = true
			}
		}
		for _, reference := range schema.ReferencingForeignKeys(written[i]) {
			child := ddl.Name{Database: reference.Child.Database, Name: reference.Child.Name}
			if isLocked[child] = true; reference.ForeignKey.ChangesChild() && !isCascadeTarget[child] {
				written, isCascadeTarget[child] = append(written, reference.Child), true
			}
		}
	}
	return isLocked, isCascadeTarget
}

// listRenameSources returns the old names in pairs, except those that an earlier pair has introduced.
func listRenameSources(pairs []ddl.Name) (sources []ddl.Name) {
	for i := 0; i < len(pairs); i += 2 {
		if !slices.Contains(pairs[:i], pairs[i]) {
			sources = append(sources, pairs[i])
		}
	}
	return sources
}

func (e *Executor) requireTableLocks(names []ddl.Name, mustBeExclusive bool) error {
	for _, name := range names {
		if isLocked, isExclusive := e.LockedTables.Find(name.Database, name.Name); !isLocked {
			return sqlerror.New(sqlerror.TableNotLocked, "Table '%s' was not locked with LOCK TABLES", name.Name)
		} else if mustBeExclusive && !isExclusive {
			return NewReadLockError(name.Name)
		}
	}
	return nil
}

// releaseRenamedTableLocks follows statement, and releases the locks of LOCK TABLES on the names that it has vacated.
func (e *Executor) releaseRenamedTableLocks(statement *ddl.Classification) {
	if *e.LockedTables == nil || statement.Action != ddl.ActionRename && statement.Action != ddl.ActionAlter {
		return
	}
	schema := e.getAppliedCatalog()
	for _, name := range statement.Targets {
		lock := txn.TableLock{Database: name.Database, Name: name.Name, Exclusive: true}
		if slices.Contains(*e.LockedTables, lock) && schema.Table(name.Database, name.Name) == nil && schema.Object(catalog.ObjectView, name.Database, name.Name) == nil {
			e.Locks.ReleaseTableLock(lock)
			*e.LockedTables = slices.DeleteFunc(*e.LockedTables, func(held txn.TableLock) bool { return held.Database == name.Database && held.Name == name.Name })
		}
	}
}

// locksOnlyViews reports whether LOCK TABLES holds no base table.
func (e *Executor) locksOnlyViews() bool {
	schema := e.getAppliedCatalog()
	return !slices.ContainsFunc(*e.LockedTables, func(lock txn.TableLock) bool {
		return schema.Object(catalog.ObjectView, lock.Database, lock.Name) == nil
	})
}
