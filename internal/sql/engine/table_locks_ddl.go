package engine

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/txn"
)

// checkDDLTableLocks refuses the DDL that MySQL does not allow the holder of LOCK TABLES.
func (s *Session) checkDDLTableLocks(statement *ddl.Classification) error {
	if s.lockedTables == nil {
		return nil
	}
	targets := statement.Targets
	switch {
	case statement.Object == catalog.ObjectTrigger && statement.Action == ddl.ActionCreate:
		return s.requireTableLocks(statement.References, true)
	case statement.Object == catalog.ObjectTrigger:
		trigger := s.engine.config.Pipeline.Machine().State().Catalog.Object(catalog.ObjectTrigger, targets[0].Database, targets[0].Name)
		if trigger == nil {
			return nil
		}
		return s.requireTableLocks([]ddl.Name{{Database: trigger.Database, Name: trigger.Table}}, true)
	case statement.Object != ddl.ObjectTable && statement.Object != ddl.ObjectIndex:
		return sqlerror.New(sqlerror.LockOrActiveTransaction, "Can't execute the given command because you have active locked tables or an active transaction")
	case statement.Object == ddl.ObjectTable && statement.Action == ddl.ActionCreate:
		return s.requireTableLocks(targets, false)
	case statement.Action == ddl.ActionRename:
		// RENAME needs only the metadata lock, which LOCK TABLES also takes for the tables that a cascade changes.
		_, isCascadeTarget := s.findForeignKeyLocks()
		return s.requireTableLocks(slices.DeleteFunc(listRenameSources(targets), func(name ddl.Name) bool { return isCascadeTarget[name] }), true)
	case statement.Action == ddl.ActionAlter && !statement.IsExchange:
		return cmp.Or(s.requireTableLocks(targets[:1], true), s.requireParentLocks(statement.References))
	}
	return s.requireTableLocks(targets, true)
}

// requireParentLocks checks the parents of new foreign keys. MySQL 8 needs their locks.
func (s *Session) requireParentLocks(parents []ddl.Name) error {
	if ddl.IsMySQL57(s.values.MySQLVersion) {
		return nil
	}
	isLocked, _ := s.findForeignKeyLocks()
	return s.requireTableLocks(slices.DeleteFunc(slices.Clone(parents), func(parent ddl.Name) bool { return isLocked[parent] }), false)
}

// findForeignKeyLocks returns the tables that LOCK TABLES locks implicitly in MySQL 8: those that share a foreign key with a table
// that it locks for writing, or with one that a cascade from such a table changes.
func (s *Session) findForeignKeyLocks() (isLocked, isCascadeTarget map[ddl.Name]bool) {
	schema := s.engine.config.Pipeline.Machine().State().Catalog
	var written []*catalog.Table
	for _, lock := range s.lockedTables {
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

func (s *Session) requireTableLocks(names []ddl.Name, mustBeExclusive bool) error {
	for _, name := range names {
		if isLocked, isExclusive := s.findTableLock(name.Database, name.Name); !isLocked {
			return sqlerror.New(sqlerror.TableNotLocked, "Table '%s' was not locked with LOCK TABLES", name.Name)
		} else if mustBeExclusive && !isExclusive {
			return newReadLockError(name.Name)
		}
	}
	return nil
}

// releaseRenamedTableLocks follows statement, and releases the locks of LOCK TABLES on the names that it has vacated.
func (s *Session) releaseRenamedTableLocks(statement *ddl.Classification) {
	if s.lockedTables == nil || statement.Action != ddl.ActionRename && statement.Action != ddl.ActionAlter {
		return
	}
	schema := s.engine.config.Pipeline.Machine().State().Catalog
	for _, name := range statement.Targets {
		lock := txn.TableLock{Database: name.Database, Name: name.Name, Exclusive: true}
		if slices.Contains(s.lockedTables, lock) && schema.Table(name.Database, name.Name) == nil && schema.Object(catalog.ObjectView, name.Database, name.Name) == nil {
			s.locks.ReleaseTableLock(lock)
			s.lockedTables = slices.DeleteFunc(s.lockedTables, func(held txn.TableLock) bool { return held.Database == name.Database && held.Name == name.Name })
		}
	}
}

// locksOnlyViews reports whether LOCK TABLES holds no base table.
func (s *Session) locksOnlyViews() bool {
	schema := s.engine.config.Pipeline.Machine().State().Catalog
	return !slices.ContainsFunc(s.lockedTables, func(lock txn.TableLock) bool {
		return schema.Object(catalog.ObjectView, lock.Database, lock.Name) == nil
	})
}
