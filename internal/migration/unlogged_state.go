package migration

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// unloggedState is the state of the source that its binlog does not carry: AUTO_INCREMENT values that
// rollbacks and deletes used up, global settings, and direct edits of the grant tables.
type unloggedState struct {
	counters []sourceCounter
	// accountsAndSettings has only records and their conditions.
	accountsAndSettings logentry.Transaction
	events              unloggedEventState
	// serverStart is the result of ReadServerStart in the freeze, or empty.
	serverStart string
}

type sourceCounter struct {
	database, table string
	nextValue       uint64
}

// readUnloggedState needs a session that has executed source.DisableStatisticsCache.
func (c *leaderController) readUnloggedState(ctx context.Context, conn *source.Conn, current state.Record) (*unloggedState, error) {
	databases, err := source.ListMigratedDatabases(ctx, conn, current.Selection)
	if err != nil {
		return nil, err
	}
	if !current.IsFollowing() && conn.Dialect() == source.MySQL8 {
		if err := openAutoIncrementTables(ctx, conn, c.machine.State().Catalog, databases); err != nil {
			return nil, err
		}
	}
	taken := &unloggedState{}
	if len(databases) > 0 {
		rows, err := conn.Query(ctx, "SELECT table_schema, table_name, auto_increment FROM information_schema.tables "+
			"WHERE table_schema IN ("+source.FormatStringList(databases)+")")
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			if row[2] == "" {
				continue
			}
			nextValue, err := strconv.ParseUint(row[2], 10, 64)
			if err != nil {
				return nil, fmt.Errorf("AUTO_INCREMENT of %s.%s: %w", row[0], row[1], err)
			}
			taken.counters = append(taken.counters, sourceCounter{row[0], row[1], nextValue})
		}
	}
	options := preflight.Options{Source: current.Source, Selection: source.Selection{Databases: databases, ExcludedTables: current.ExcludedTables}, Exclusions: current.Exclusions}
	if current.IsFollowing() {
		// Binding every definition takes too long to repeat during the freeze.
		options.Definitions = c.manager.config.Definitions
	}
	server, err := load.ReadServerState(ctx, conn)
	if err == nil {
		err = preflight.ValidateOmissions(ctx, conn, server, c.machine.State().Catalog, options)
	}
	if err == nil && !current.IsFollowing() { // Before the fence, a completed event may vanish while it is read.
		taken.events, err = readUnloggedEventState(ctx, conn, databases)
		if err == nil && conn.Capabilities().HasReplication {
			taken.serverStart, err = conn.ReadServerStart(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return taken, server.AddToTransaction(&taken.accountsAndSettings, c.machine.State())
}

// openAutoIncrementTables precedes a read of information_schema.tables, which shows the last used value
// instead of the next one for a table that is not in InnoDB's dictionary cache.
func openAutoIncrementTables(ctx context.Context, conn *source.Conn, schema *catalog.Catalog, databases []string) error {
	var names []ddl.Name
	for _, table := range schema.AllTables() {
		if table.FindAutoIncrementColumn() >= 0 && !table.IsInvalid() && slices.Contains(databases, table.Database) {
			names = append(names, ddl.GetTableName(table))
		}
	}
	return source.OpenTables(ctx, conn, names)
}

// addToTransaction needs the catalog at the source's final GTID set.
func (h *unloggedState) addToTransaction(transaction *logentry.Transaction, schema *catalog.Catalog) {
	transaction.Records = append(transaction.Records, h.accountsAndSettings.Records...)
	transaction.Conditions.Records = append(transaction.Conditions.Records, h.accountsAndSettings.Conditions.Records...)
	for _, counter := range h.counters {
		if table := schema.Table(counter.database, counter.table); table != nil && table.FindAutoIncrementColumn() >= 0 && counter.nextValue > 0 {
			transaction.Counters = append(transaction.Counters, logentry.CounterAdvance{ID: table.AutoIncrementCounterID, Value: counter.nextValue - 1})
		}
	}
}
