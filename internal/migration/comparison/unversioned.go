package comparison

import (
	"context"
	"maps"
	"slices"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// OpenMemoryTables makes a source that has restarted log the loss of their rows, which the stream then applies.
func OpenMemoryTables(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := source.ReadUnversionedEngines(ctx, conn, current.Selection)
	if err != nil {
		return err
	}
	maps.DeleteFunc(engines, func(_ ddl.Name, engine string) bool { return engine != source.MemoryEngine })
	return source.OpenTables(ctx, conn, slices.Collect(maps.Keys(engines)))
}

// RequestUnversionedChecks makes the freeze of a cutover compare the tables outside InnoDB. No earlier comparison
// counts, because a restart of the source changes them without a binlog event.
func (c *Comparer) RequestUnversionedChecks(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := source.ReadUnversionedEngines(ctx, conn, current.Selection)
	if err != nil || len(engines) == 0 {
		return err
	}
	return c.store.CommitWrites(&current, func(_ state.Record, transaction *logentry.Transaction) error {
		applied := c.store.Machine.State()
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
