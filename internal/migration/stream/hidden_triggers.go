package stream

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/accounts"
)

// readMySQLAccess returns nil for a cluster, whose rows events have exact flags.
func readMySQLAccess(ctx context.Context, config source.Config) (*source.OwnAccess, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if !conn.Profile().HasStorageEngines {
		return nil, nil
	}
	return conn.ReadOwnAccess(ctx)
}

// findHiddenTriggerTable returns a table whose triggers the statement of event may have fired and the account cannot see, or nil.
// MySQL logs a map of each table that a statement may write, even if it changes no row of it.
func (p *UnmigratedPrograms) findHiddenTriggerTable(event *binlog.RowsEvent) *binlog.TableMap {
	if p == nil || p.access == nil {
		return nil
	}
	index := slices.IndexFunc(event.StatementTables, func(table *binlog.TableMap) bool { return !p.access.HasOnDatabase(accounts.Trigger, table.Database) })
	if index < 0 {
		return nil
	}
	return event.StatementTables[index]
}
