package preflight

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
)

// listLockedCopyTables returns the tables outside InnoDB that the load can copy with the account's privileges. A dump has no consistent copy of them.
func (c *checker) listLockedCopyTables(ctx context.Context) ([]ddl.Name, error) {
	tables, err := c.conn.ListLockedCopyTables(ctx, c.options.IncludesTable)
	if len(tables) == 0 || c.options.DumpPath != "" {
		return nil, err
	}
	access, err := c.conn.ReadOwnAccess(ctx)
	if err != nil || (c.conn.Profile().LogsTemporaryTableDrops && !access.HasGlobal(accounts.Super)) {
		return nil, err
	}
	return slices.DeleteFunc(tables, func(table ddl.Name) bool {
		return access.CheckDatabase(accounts.LockTables|accounts.CreateTemporaryTables, table.Database) != nil
	}), nil
}
