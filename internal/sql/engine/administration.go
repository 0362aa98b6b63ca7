package engine

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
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
func (s *Session) findTables(ctx *expression.Context, required accounts.Privilege, names ...ast.Name) ([]ast.Name, error) {
	return s.findCheckedTables(ctx, func(name ast.Name) error { return s.checkTableAccess(required, name.Database, name.Name) }, names...)
}

// findCheckedTables is findTables with checkPrivileges for each table that is not temporary.
func (s *Session) findCheckedTables(ctx *expression.Context, checkPrivileges func(ast.Name) error, names ...ast.Name) (found []ast.Name, err error) {
	err = s.runWithoutTransaction(ctx, func() error {
		schema, err := s.getCatalog(ctx)
		for i := 0; i < len(names) && err == nil; i++ {
			var name ast.Name
			if name, err = s.qualify(names[i]); s.locks.FindTemporaryDefinition(name.Database, name.Name) != nil {
				found = append(found, name)
				continue
			}
			if err == nil {
				err = checkPrivileges(name)
			}
			if err == nil && schema.Table(name.Database, name.Name) == nil && schema.Object(catalog.ObjectView, name.Database, name.Name) == nil {
				err = sqlerror.NewNoSuchTable(name.Database, name.Name)
			}
			found = append(found, name)
		}
		return err
	})
	return found, err
}

func (s *Session) executeFlush(ctx *expression.Context, command *ast.Flush) error {
	if err := s.ImplicitCommit(ctx); err != nil {
		return err
	}
	if command.RotatesBinlog {
		if err := s.checkAccess(func(access *accounts.Access) error { return access.CheckGlobal(accounts.Reload) }); err != nil {
			return err
		}
		return s.engine.config.Pipeline.RotateBinlog(ctx)
	}
	if err := s.checkAccess(checkFlushTablesPrivilege); err != nil || !command.ReadLock {
		return err
	}
	return s.locks.AcquireGlobalReadLock(ctx, s.settings.MetadataLockTimeout)
}

func checkFlushTablesPrivilege(access *accounts.Access) error {
	return access.CheckGlobal(accounts.Reload, "FLUSH_TABLES")
}
