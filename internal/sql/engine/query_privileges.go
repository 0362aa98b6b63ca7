package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/systemtable"
)

// The privileges of a query are checked once for each plan. The check starts from the references that the binder found, so
// no table can enter a plan unchecked.

// requiresPrivileges is false for the system databases that every account may read.
func requiresPrivileges(databaseName string) bool {
	lowercase := strings.ToLower(databaseName)
	return !systemtable.IsSystemDatabase(lowercase) || lowercase == "mysql"
}

// checkTableVisibility keeps an account without any privilege on a table from learning its columns or whether it exists.
func (s *Session) checkTableVisibility(databaseName, name string) error {
	return s.checkAccess(func(access *accounts.Access) error {
		if !access.CanSeeTable(databaseName, name) {
			return access.CheckTable(accounts.Select, databaseName, name)
		}
		return nil
	})
}

// checkQueryPrivileges must follow getPlanKey, so that a plan's key is never newer than the accounts that were checked.
func (s *Session) checkQueryPrivileges(statement *binder.Statement) error {
	for _, reference := range statement.References {
		if !requiresPrivileges(reference.Database) || reference.Table != nil && reference.Table.IsTemporary() {
			continue
		}
		if err := s.runInViews(reference.EnclosingViews, func() error {
			return s.checkAccess(func(access *accounts.Access) error {
				return hideViewError(checkReference(access, reference), reference.EnclosingViews)
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

// hideViewError replaces an error that names an object in the definition of one of views.
func hideViewError(err error, views []*catalog.Object) error {
	if err != nil && len(views) > 0 {
		return binder.NewInvalidViewError(views[0])
	}
	return err
}

// canExplain reports whether access may see the definition of each view of statement and read its tables, which the plan shows.
func canExplain(access *accounts.Access, statement *binder.Statement) bool {
	return access == nil || !slices.ContainsFunc(statement.References, func(reference *binder.Reference) bool {
		if reference.View != nil && access.CheckTable(accounts.ShowView, reference.Database, reference.Name) != nil {
			return true
		}
		return len(reference.EnclosingViews) > 0 && requiresPrivileges(reference.Database) &&
			access.CheckColumns(accounts.Select, reference.Database, reference.Name) != nil
	})
}

func checkReference(access *accounts.Access, reference *binder.Reference) error {
	checkColumns := func(required accounts.Privilege, columns []string) error {
		return access.CheckColumns(required, reference.Database, reference.Name, columns...)
	}
	if reference.IsLockedForUpdate && !reference.IsTarget && len(reference.EnclosingViews) == 0 && checkColumns(accounts.Update, nil) != nil &&
		checkColumns(accounts.Delete, nil) != nil && access.CheckDatabase(accounts.LockTables, reference.Database) != nil {
		return sqlerror.New(sqlerror.TableAccessDenied, "SELECT with locking clause command denied to user %s for table '%s'", access.Name(), reference.Name)
	}
	var deleteError, insertError, updateError, selectError error
	if reference.DeletesRows {
		deleteError = access.CheckTable(accounts.Delete, reference.Database, reference.Name)
	}
	if reference.IsDestination && len(reference.Inserted) == 0 {
		insertError = access.CheckTable(accounts.Insert, reference.Database, reference.Name)
	} else if reference.IsDestination {
		insertError = checkColumns(accounts.Insert, reference.Inserted)
	}
	if len(reference.Updated) > 0 {
		updateError = checkColumns(accounts.Update, reference.Updated)
	}
	if reference.IsDestination {
		// MySQL names the column here even if the account may read none.
		for _, column := range reference.Read {
			selectError = cmp.Or(selectError, access.CheckColumn(accounts.Select, reference.Database, reference.Name, column))
		}
	} else if len(reference.Read) > 0 || reference.IsListedTarget || !reference.IsTarget {
		selectError = checkColumns(accounts.Select, reference.Read)
	}
	return cmp.Or(deleteError, insertError, updateError, selectError)
}
