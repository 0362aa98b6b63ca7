package migration

import (
	"context"
	"maps"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// readUnversionedEngines returns the engine of each migrated table that the source keeps outside InnoDB. The catalog
// may name another, because the binlog omits default_storage_engine.
func readUnversionedEngines(ctx context.Context, conn *source.Conn, current state.Record) (map[ddl.Name]string, error) {
	if !conn.Capabilities().HasStorageEngines {
		return nil, nil
	}
	databases, err := listMigratedDatabases(ctx, conn, current)
	if err != nil || len(databases) == 0 {
		return nil, err
	}
	rows, err := conn.Query(ctx, "SELECT TABLE_SCHEMA, TABLE_NAME, ENGINE FROM information_schema.TABLES "+
		"WHERE ENGINE <> 'InnoDB' AND TABLE_SCHEMA IN ("+source.FormatStringList(databases)+")")
	engines := map[ddl.Name]string{}
	for _, row := range rows {
		if name := (ddl.Name{Database: row[0], Name: row[1]}); current.IncludesTable(name) {
			engines[name] = row[2]
		}
	}
	return engines, err
}

// openMemoryTables makes a source that has restarted log the loss of their rows, which the stream then applies.
func openMemoryTables(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := readUnversionedEngines(ctx, conn, current)
	if err != nil {
		return err
	}
	maps.DeleteFunc(engines, func(_ ddl.Name, engine string) bool { return engine != memoryEngine })
	return openTables(ctx, conn, slices.Collect(maps.Keys(engines)))
}

// requestUnversionedChecks makes the freeze of a cutover compare the tables outside InnoDB. No earlier comparison
// counts, because a restart of the source changes them without a binlog event.
func (c *leaderController) requestUnversionedChecks(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := readUnversionedEngines(ctx, conn, current)
	if err != nil || len(engines) == 0 {
		return err
	}
	return c.commitWrites(&current, func(_ state.Record, transaction *logentry.Transaction) error {
		applied := c.machine.State()
		for name := range engines {
			table := applied.Catalog.Table(name.Database, name.Name)
			if table == nil {
				continue
			}
			request := checkRecord{Revision: readTableCheck(applied, table, &current).revision, IsUnversioned: true}
			if applied.Record(getCheckRecordName(table)) != nil {
				transaction.Records = append(transaction.Records, request.encode(getCheckRecordName(table)))
			}
		}
		if len(transaction.Records) == 0 {
			return state.ErrNoChange
		}
		return nil
	})
}
