package txn

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// LockDefinitions excludes DDL and LOCK TABLES ... WRITE on tables until the transaction ends. It returns ErrSchemaChanged if one is
// outdated. It sorts tables in the order of sortTableLocks. Those in writtenTables also exclude LOCK TABLES ... READ at once, because a
// later upgrade would pass the requests that wait for the table.
func (t *Transaction) LockDefinitions(ctx context.Context, tables, writtenTables []*catalog.Table) error {
	if tables = slices.DeleteFunc(tables, (*catalog.Table).IsTemporary); len(tables) == 0 {
		return nil
	}
	if err := t.openScope(); err != nil {
		return t.handleError(err)
	}
	t.DiscardUnreadSnapshot()
	slices.SortFunc(tables, func(a, b *catalog.Table) int {
		return cmp.Or(strings.Compare(a.Database, b.Database), strings.Compare(a.Name, b.Name))
	})
	tables = slices.Compact(tables)
	// A rollback may lock a table during its freeze.
	for _, table := range tables {
		if epoch := t.scope.table.epoch; epoch.State().AccessPolicy.GetMode(table.Database) == logentry.AccessFrozen {
			mode, err := WaitWhileFrozen(ctx, epoch, table.Database, t.options.LockWaitTimeout)
			if err == nil && mode == logentry.AccessFrozen {
				err = statemachine.AccessPolicyError{Mode: mode}
			}
			if err != nil {
				return t.handleError(err)
			}
		}
	}
	// A write that the access policy refuses must get that error without a wait.
	isWritten := func(table *catalog.Table) bool {
		return slices.Contains(writtenTables, table) && t.scope.table.epoch.State().AccessPolicy.GetMode(table.Database) == logentry.AccessOpen
	}
	if slices.ContainsFunc(tables, isWritten) {
		if err := t.lockGlobally(ctx, false); err != nil {
			return t.handleError(err)
		}
	}
	for _, table := range tables {
		mode := modeIntentShared
		if isWritten(table) {
			mode = modeIntentExclusive
		}
		granted, err := t.lockTable(ctx, table, mode, t.options.MetadataLockTimeout)
		if err == nil {
			if err = t.checkDefinition(ctx, table); err != nil {
				t.scope.revert(granted, 0)
			}
		}
		if err != nil {
			return t.handleError(err)
		}
	}
	return nil
}

// OpenTableForWrite takes the locks and makes the checks that the first write of table would.
func (t *Transaction) OpenTableForWrite(ctx context.Context, table *catalog.Table) error {
	if table.IsTemporary() {
		return nil
	}
	_, err := t.openTable(ctx, table, LockExclusive)
	return t.handleError(err)
}

// OpenUnusedTable is OpenTableForWrite, unless the transaction has opened table already.
func (t *Transaction) OpenUnusedTable(ctx context.Context, table *catalog.Table) error {
	if t.findTable(table.ID) != nil {
		return nil
	}
	return t.OpenTableForWrite(ctx, table)
}
