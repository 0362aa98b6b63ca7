package reverse

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/sql/ddl"
)

// The binlog lacks the AUTO_INCREMENT values of failed inserts, and an update advances no counter on MySQL 5.7.
// A rollback therefore raises each counter of the source to the cluster's.

// counterCache has the source's next AUTO_INCREMENT values. Only DDL, which replaces the key, or a restart can lower one.
type counterCache struct {
	mutex       sync.Mutex
	serverStart string
	nextValues  map[*catalog.Table]uint64
}

// laggingCounter is a table whose next value on the source is below nextValue.
type laggingCounter struct {
	table     *catalog.Table
	nextValue uint64
}

// PrepareCounters leaves to the freeze only the counters that lag or change afterward. The freeze reports any error.
func (s *Stream) PrepareCounters(ctx context.Context, current state.Record) {
	applied := s.store.Machine.State()
	tables := applied.Catalog.AllTables()
	if len(tables) < unlogged.MinProvenTableCount || WaitUntilSourceHasState(ctx, current, applied) != nil {
		return
	}
	if conn, err := source.Connect(ctx, current.Source); err == nil {
		defer conn.Close()
		if conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1") == nil {
			_, _ = s.listLaggingCounters(ctx, conn, current, tables)
		}
	}
}

// listLaggingCounters requires a source that has the DDL of tables.
func (s *Stream) listLaggingCounters(ctx context.Context, conn *source.Conn, current state.Record, tables []*catalog.Table) ([]laggingCounter, error) {
	cache := &s.counters
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	previous := cache.nextValues
	if cache.serverStart != current.Reverse.ServerStart {
		previous = nil
	}
	cache.serverStart, cache.nextValues = current.Reverse.ServerStart, map[*catalog.Table]uint64{}
	var candidates []laggingCounter
	var names []ddl.Name
	for _, table := range tables {
		// The other engines copy a table to change its counter.
		if table.FindAutoIncrementColumn() < 0 || !table.HasTransactionalEngine() || !current.IncludesTable(ddl.GetTableName(table)) {
			continue
		}
		lastValue, err := s.store.Epoch.Counter(table.AutoIncrementCounterID)
		if err != nil {
			return nil, err
		}
		if cache.nextValues[table] = previous[table]; lastValue > 0 && lastValue >= previous[table] {
			candidates, names = append(candidates, laggingCounter{table, min(lastValue, math.MaxUint64-1) + 1}), append(names, ddl.GetTableName(table))
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	if err := conn.Execute(ctx, source.DisableStatisticsCache); err != nil {
		return nil, err
	}
	values, err := unlogged.ReadNextValues(ctx, conn, names)
	if err != nil {
		return nil, err
	}
	for index, candidate := range candidates {
		cache.nextValues[candidate.table] = values[index]
	}
	return slices.DeleteFunc(candidates, func(candidate laggingCounter) bool {
		onSource := cache.nextValues[candidate.table]
		return onSource == 0 || onSource >= candidate.nextValue
	}), nil
}

// carryCounters requires a source that has every transaction of the fenced cluster.
func (s *Stream) carryCounters(ctx context.Context, session fence.Session, current state.Record) error {
	const maxAttemptCount = 2
	if current.Reverse == nil {
		return nil
	}
	for attemptCount := 0; ; attemptCount++ {
		lagging, err := s.listLaggingCounters(ctx, session.Conn, current, s.store.Machine.State().Catalog.AllTables())
		if err != nil || len(lagging) == 0 {
			return err
		}
		if attemptCount == maxAttemptCount {
			s.store.Logger.Warn("the old source keeps a lower AUTO_INCREMENT value than the cluster", "table", lagging[0].table.QualifiedName(), "table_count", len(lagging))
			return nil
		}
		if attemptCount > 0 {
			if err := endTableUsers(ctx, session, lagging); err != nil {
				return err
			}
		}
		// Under the source's defaults, ALTER TABLE could add ON UPDATE to a TIMESTAMP column, or reject a table without a primary key.
		statements := []string{"SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES', explicit_defaults_for_timestamp = ON /*!80013 , sql_require_primary_key = OFF */"}
		for _, counter := range lagging {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s AUTO_INCREMENT = %d, ALGORITHM = INPLACE", counter.table.QualifiedName(), counter.nextValue))
		}
		// After --external-fence the account may lack the privileges.
		if err := session.ExecuteUnderFence(ctx, statements...); err != nil && (!current.Fence.IsExternal || !source.IsAccessDenied(err)) {
			return err
		}
	}
}

// endTableUsers ends the source's sessions whose metadata locks keep the counters from changing.
func endTableUsers(ctx context.Context, session fence.Session, counters []laggingCounter) error {
	query := "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX" // MySQL 5.7 does not show metadata locks by default.
	if session.Dialect() != source.MySQL57 {
		var names []string
		for _, counter := range counters {
			names = append(names, counter.table.Database+"."+counter.table.Name)
		}
		query = "SELECT PROCESSLIST_ID FROM performance_schema.metadata_locks JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID " +
			"WHERE OBJECT_TYPE = 'TABLE' AND CONCAT(OBJECT_SCHEMA, '.', OBJECT_NAME) IN (" + source.FormatStringList(names) + ")"
	}
	return session.EndClientSessions(ctx, "a metadata lock on a table whose AUTO_INCREMENT value must be raised", query)
}
