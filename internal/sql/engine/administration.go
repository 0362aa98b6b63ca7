package engine

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
)

func (s *Session) executeUse(ctx *expression.Context, name string) error {
	return s.runWithoutTransaction(ctx, func() error {
		found, err := s.findDatabase(ctx, name)
		if accessErr := s.checkAccess(func(access *accounts.Access) error { return access.CheckUse(name) }); accessErr != nil {
			return accessErr
		}
		if err == nil {
			s.SetCurrentDatabase(found.Name)
		}
		return err
	})
}

// findTables qualifies names and requires that each is a table or view on which the account has the given privileges.
func (s *Session) findTables(ctx *expression.Context, required accounts.Privilege, names ...ast.Name) (found []ast.Name, err error) {
	err = s.runWithoutTransaction(ctx, func() error {
		schema, err := s.getCatalog(ctx)
		for i := 0; i < len(names) && err == nil; i++ {
			var name ast.Name
			if name, err = s.qualify(names[i]); s.findTemporaryTable(name.Database, name.Name) != nil {
				found = append(found, name)
				continue
			}
			if err == nil {
				err = s.checkTableAccess(required, name.Database, name.Name)
			}
			if err == nil && schema.Table(name.Database, name.Name) == nil && schema.Object(catalog.ObjectView, name.Database, name.Name) == nil {
				err = newNoSuchTableError(name.Database, name.Name)
			}
			found = append(found, name)
		}
		return err
	})
	return found, err
}

func (s *Session) executeLockTables(ctx *expression.Context, command *ast.LockTables) error {
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	s.releaseTableLocks()
	locks := []txn.TableLock{}
	for _, lock := range command.Locks {
		names, err := s.findTables(ctx, accounts.Select|accounts.LockTables, lock.Table)
		if err != nil {
			return err
		}
		if s.findTemporaryTable(names[0].Database, names[0].Name) == nil {
			locks = append(locks, txn.TableLock{Database: names[0].Database, Name: names[0].Name, Exclusive: lock.Write})
		}
	}
	err := s.locks.LockTables(ctx, locks, s.settings.metadataLockTimeout)
	if err == nil {
		s.lockedTables = locks
	}
	return err
}

func (s *Session) releaseTableLocks() {
	s.locks.ReleaseTableLocks()
	s.lockedTables = nil
}

// checkTableLock refuses a client's write to a table that LOCK TABLES has not locked for writing.
func (s *Session) checkTableLock(table *catalog.Table) error {
	lock := txn.TableLock{Database: table.Database, Name: table.Name}
	switch {
	case s.lockedTables == nil || table.IsTemporary() || len(s.running) > 0 || slices.Contains(s.lockedTables, txn.TableLock{Database: lock.Database, Name: lock.Name, Exclusive: true}):
		return nil
	case slices.Contains(s.lockedTables, lock):
		return sqlerror.New(1099, "Table '%s' was locked with a READ lock and can't be updated", table.Name)
	}
	return sqlerror.New(1100, "Table '%s' was not locked with LOCK TABLES", table.Name)
}

// executeUnlockTables commits only after LOCK TABLES, so that a snapshot opened under the global read lock stays open.
func (s *Session) executeUnlockTables(ctx *expression.Context) (err error) {
	if s.lockedTables != nil {
		s.lockedTables, err = nil, s.ImplicitCommit(ctx)
	}
	s.locks.UnlockTables()
	return err
}

func (s *Session) executeFlush(ctx *expression.Context, command *ast.Flush) error {
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	if err := s.checkAccess(func(access *accounts.Access) error { return access.CheckGlobal(accounts.Reload, "FLUSH_TABLES") }); err != nil || !command.ReadLock {
		return err
	}
	return s.locks.AcquireGlobalReadLock(ctx, s.settings.metadataLockTimeout)
}
