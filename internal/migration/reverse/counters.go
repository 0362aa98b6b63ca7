package reverse

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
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

// PrepareCounters leaves to the freeze only a few counters that lag, and those that change afterward. The freeze reports any error.
func (s *Stream) PrepareCounters(ctx context.Context, current state.Record) {
	const maxPassCount = 3
	if s.store.Machine.State().Catalog.TableCount() < unlogged.MinProvenTableCount {
		return
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return
	}
	defer conn.Close()
	if conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1") != nil {
		return
	}
	earlierValues := map[*catalog.Table]uint64{}
	for passCount := 0; ; passCount++ {
		applied := s.store.Machine.State()
		if WaitUntilSourceHasState(ctx, current, applied) != nil {
			return
		}
		lagging, err := s.listLaggingCounters(ctx, conn, current, applied.Catalog.AllTables(), nil)
		if err == nil && !conn.Profile().UpdateKeepsCounter {
			lagging, err = s.omitCountersRaisedByRows(ctx, lagging)
		}
		if err != nil || len(lagging) <= fence.MaintenanceBatchSize || passCount == maxPassCount {
			return
		}
		for index, counter := range lagging {
			if earlierValue, hasLagged := earlierValues[counter.table]; hasLagged {
				lagging[index].nextValue += counter.estimateGrowth(earlierValue)
			}
			earlierValues[counter.table] = counter.nextValue
		}
		for batch := range slices.Chunk(lagging, fence.MaintenanceBatchSize) {
			if s.runBeforeFreeze(ctx, current, func(ctx context.Context, session fence.Session) error {
				return s.raiseCounters(ctx, session, current, batch)
			}) != nil {
				return
			}
		}
	}
}

// omitCountersRaisedByRows omits the counters that lag only by rows that the reverse stream has yet to apply.
func (s *Stream) omitCountersRaisedByRows(ctx context.Context, counters []laggingCounter) (remaining []laggingCounter, err error) {
	view := s.store.Machine.View()
	defer view.Close()
	for _, counter := range counters {
		var largest uint64
		if table := counter.table; view.Catalog.TableByID(table.ID) == table && table.FindIndexStartingWith([]int{table.FindAutoIncrementColumn()}) != nil {
			if largest, err = schemachange.FindLargestAutoIncrement(ctx, view, table); err != nil {
				return nil, err
			}
		}
		if largest < counter.nextValue-1 {
			remaining = append(remaining, counter)
		}
	}
	return remaining, nil
}

// estimateGrowth returns more values than the counter will use until the freeze, if it had earlierValue one pass ago.
// The source skips the unused ones, so they are a small part of the column's remaining range.
func (c laggingCounter) estimateGrowth(earlierValue uint64) uint64 {
	const growthFactor, rangeDivisor = 16, 64
	columnType := &c.table.Columns[c.table.FindAutoIncrementColumn()].Type
	if !columnType.Kind.IsInteger() {
		return 0
	}
	_, maximum := rowcodec.GetIntegerRange(columnType)
	return growthFactor * min(c.nextValue-earlierValue, (maximum-min(c.nextValue, maximum))/rangeDivisor/growthFactor)
}

// listLaggingCounters requires a source that has the DDL of tables. If it also has every row of sourceRows, which may be nil, a row with the
// last value of a counter shows that the source's counter is beyond that value.
func (s *Stream) listLaggingCounters(ctx context.Context, conn *source.Conn, current state.Record, tables []*catalog.Table, sourceRows *statemachine.View) ([]laggingCounter, error) {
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
		if cache.nextValues[table] = previous[table]; lastValue == 0 || lastValue < previous[table] {
			continue
		}
		if sourceRows != nil && table.FindIndexStartingWith([]int{table.FindAutoIncrementColumn()}) != nil {
			if largest, err := schemachange.FindLargestAutoIncrement(ctx, sourceRows, table); err != nil {
				return nil, err
			} else if largest == lastValue {
				continue
			}
		}
		candidates, names = append(candidates, laggingCounter{table, min(lastValue, math.MaxUint64-1) + 1}), append(names, ddl.GetTableName(table))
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

// copyCounters requires a source that has every transaction of the fenced cluster.
func (s *Stream) copyCounters(ctx context.Context, session fence.Session, current state.Record) error {
	if current.Reverse == nil {
		return nil
	}
	view := s.store.Machine.View()
	defer view.Close()
	sourceRows := view
	if session.Profile().UpdateKeepsCounter {
		sourceRows = nil
	}
	lagging, err := s.listLaggingCounters(ctx, session.Conn, current, view.Catalog.AllTables(), sourceRows)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(lagging, fence.MaintenanceBatchSize) {
		if err := s.raiseCounters(ctx, session, current, batch); err != nil {
			return err
		}
	}
	return nil
}

// raiseCounters fails if a lock that it cannot end blocks a counter. It skips a table that the source refuses to alter.
func (s *Stream) raiseCounters(ctx context.Context, session fence.Session, current state.Record, counters []laggingCounter) error {
	var failedTable *catalog.Table
	for {
		// After DDL, the name may belong to another table on the source.
		schema := s.store.Machine.State().Catalog
		counters = slices.DeleteFunc(slices.Clone(counters), func(counter laggingCounter) bool { return schema.TableByID(counter.table.ID) != counter.table })
		if len(counters) == 0 {
			return nil
		}
		// Under the source's defaults, ALTER TABLE could add ON UPDATE to a TIMESTAMP column, or reject a table without a primary key.
		statements := []string{"SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES', explicit_defaults_for_timestamp = ON /*!80013 , sql_require_primary_key = OFF */"}
		var names []ddl.Name
		for _, counter := range counters {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s AUTO_INCREMENT = %d, ALGORITHM = INPLACE", counter.table.QualifiedName(), counter.nextValue))
			names = append(names, ddl.GetTableName(counter.table))
		}
		startTime := time.Now()
		if err := session.ExecuteUnderFence(ctx, statements...); current.Fence.IsExternal && source.IsAccessDenied(err) {
			return nil // The account may lack the privileges.
		} else if err != nil {
			return err
		}
		hasWaitedForLock := time.Since(startTime) >= fence.MaintenanceLockTimeout
		values, err := unlogged.ReadNextValues(ctx, session.Conn, names)
		if err != nil {
			return err
		}
		var remaining []laggingCounter
		for index, counter := range counters {
			if values[index] != 0 && values[index] < counter.nextValue {
				remaining = append(remaining, counter)
			}
		}
		// The first statement that fails ends the script.
		switch counters = remaining; {
		case len(counters) == 0:
			return nil
		case counters[0].table != failedTable:
			if failedTable = counters[0].table; hasWaitedForLock {
				if err := endTableUsers(ctx, session, counters); err != nil {
					return err
				}
			}
		case hasWaitedForLock:
			return fmt.Errorf("a lock on the source keeps the AUTO_INCREMENT value of %s from being raised; end the backup or the session that holds it", failedTable.QualifiedName())
		default:
			s.store.Logger.Warn("the old source keeps a lower AUTO_INCREMENT value than the cluster", "table", failedTable.QualifiedName())
			counters = counters[1:]
		}
	}
}

// endTableUsers ends the source's sessions whose metadata locks keep the counters from changing.
func endTableUsers(ctx context.Context, session fence.Session, counters []laggingCounter) error {
	query := "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX" // MySQL 5.7 does not show metadata locks by default.
	if !session.Profile().HidesMetadataLocks {
		var names []string
		for _, counter := range counters {
			names = append(names, counter.table.Database+"."+counter.table.Name)
		}
		query = "SELECT PROCESSLIST_ID FROM performance_schema.metadata_locks JOIN performance_schema.threads ON THREAD_ID = OWNER_THREAD_ID " +
			"WHERE OBJECT_TYPE = 'TABLE' AND CONCAT(OBJECT_SCHEMA, '.', OBJECT_NAME) IN (" + source.FormatStringList(names) + ")"
	}
	return session.EndClientSessions(ctx, "a metadata lock on a table whose AUTO_INCREMENT value must be raised", query)
}
