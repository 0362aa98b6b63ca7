package comparison

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// OpenMemoryTables makes a source that has restarted log the loss of their rows, which the stream then applies.
func OpenMemoryTables(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := source.ReadNontransactionalEngines(ctx, conn, current.Selection)
	if err != nil {
		return err
	}
	maps.DeleteFunc(engines, func(_ ddl.Name, engine string) bool { return engine != source.MemoryEngine })
	return source.OpenTables(ctx, conn, slices.Collect(maps.Keys(engines)))
}

// RequestNontransactionalChecks makes the freeze of a cutover compare the tables outside InnoDB. No earlier comparison
// counts, because a restart of the source changes them without a binlog event.
func (c *Comparer) RequestNontransactionalChecks(ctx context.Context, conn *source.Conn, current state.Record) error {
	engines, err := source.ReadNontransactionalEngines(ctx, conn, current.Selection)
	if err != nil || len(engines) == 0 {
		return err
	}
	return c.store.CommitWrites(&current, func(_ state.Record, transaction *logentry.Transaction) error {
		applied := c.store.Machine.State()
		for name := range engines {
			if table := applied.Catalog.Table(name.Database, name.Name); table != nil {
				request := comparisonstate.Request{Reason: "an engine without transactions", IsNontransactional: true}
				transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, request))
			}
		}
		return nil
	})
}

// startFirstNontransactionalCheck runs checkUncomparedNontransactionalTables until stop is called. It delays no other comparison, since its lock may keep timing out.
func (c *Comparer) startFirstNontransactionalCheck(ctx context.Context, current state.Record) (stop func()) {
	const maxRetryDelay = 30 * time.Second
	return poll.StartGoroutine(ctx, func(ctx context.Context) {
		for backoff := (poll.Backoff{Minimum: checkInterval, Maximum: maxRetryDelay}); ; {
			if err := c.checkUncomparedNontransactionalTables(ctx, current); err == nil {
				backoff.Reset()
			} else if ctx.Err() == nil {
				c.store.Logger.Warn("the MyISAM and MEMORY tables from a replica have not been compared; retrying", "error", err)
			}
			if backoff.Wait(ctx) != nil {
				return
			}
		}
	})
}

// checkUncomparedNontransactionalTables makes the equal tables from a replica readable, for which other rounds wait for the freeze.
// It records no result, because a source that refuses the lock can change them during the read.
func (c *Comparer) checkUncomparedNontransactionalTables(ctx context.Context, current state.Record) error {
	applied, tableIDs := c.store.Machine.State(), map[uint32]bool{}
	if current.Reverse != nil || current.SourceIsCluster {
		return nil
	}
	for _, table := range comparisonstate.ListRestrictedTables(applied) {
		if !table.HasTransactionalEngine() && table.Recopy == nil && comparisonstate.GetReadAccess(applied, table) == comparisonstate.Uncompared {
			tableIDs[table.ID] = true
		}
	}
	if len(tableIDs) == 0 {
		return nil
	}
	position, err := c.readPosition()
	if err != nil {
		return err
	}
	options := c.newVerifyOptions(current)
	options.TableIDs, options.LocksNontransactionalTables = tableIDs, true
	report, err := verify.Run(ctx, options)
	if err != nil {
		return err
	}
	return c.store.CommitWrites(nil, func(_ state.Record, transaction *logentry.Transaction) error {
		applied := c.store.Machine.State()
		for _, result := range report.Tables {
			if table := applied.Catalog.TableByID(result.ID); table != nil && comparisonstate.GetReadAccess(applied, table) == comparisonstate.Uncompared {
				write := comparisonstate.RecordResults(position, comparisonstate.Result{TableID: table.ID, EndsRestriction: true})
				if len(result.ListDifferences()) > 0 {
					c.store.Logger.Error("table differs from the source; run `transload migrate verify`", "table", table.QualifiedName())
					write = restrictDifferingTable(table)
				}
				transaction.Records = append(transaction.Records, write)
			}
		}
		return nil
	})
}
