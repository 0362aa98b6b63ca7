package unlogged

import (
	"context"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// HasRunSince reports whether the source's process was running at startTime. A restart of MySQL 5.7 lowers its counters to the
// stored ids, so ReplaceInflated would then reuse those of deleted rows.
func (s *Snapshot) HasRunSince(startTime time.Time) bool {
	seconds, err := strconv.ParseInt(s.ServerStart, 10, 64)
	return err == nil && seconds <= startTime.Unix()
}

// ReplaceInflated follows Snapshot.AddToTransaction for MySQL 5.7, where an UPDATE advances no counter. On the cluster each
// stored row does, so a temporary id can exhaust one. A nearly exhausted counter that is over twice as high as the source's and
// every stored id is replaced, since counters only advance. Any other excess only skips ids.
func (c *Counters) ReplaceInflated(ctx context.Context, transaction *logentry.Transaction, machine *statemachine.Machine) error {
	view := machine.View()
	defer view.Close()
	for name, counter := range c.byName {
		if table := view.Catalog.Table(name.Database, name.Name); table != nil && counter.nextValue > 1 {
			if err := replaceCounter(ctx, transaction, view, table, counter.nextValue-1, func(value uint64) uint64 { return value / 2 }); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReplaceMarked is ReplaceInflated if the source's counters are unknown, or lowered by a restart. findBound is stream.FindInsertedIDBound.
func ReplaceMarked(ctx context.Context, transaction *logentry.Transaction, machine *statemachine.Machine, findBound func(*statemachine.State, *catalog.Table) uint64) error {
	view := machine.View()
	defer view.Close()
	for _, table := range view.Catalog.AllTables() {
		bound := findBound(view.State, table)
		if bound == 0 {
			continue
		}
		for _, advance := range transaction.Counters {
			if advance.ID == table.AutoIncrementCounterID {
				bound = max(bound, advance.Value)
			}
		}
		if err := replaceCounter(ctx, transaction, view, table, bound, func(value uint64) uint64 { return value / 8 * 7 }); err != nil {
			return err
		}
	}
	return nil
}

// replaceCounter gives table a new counter at bound or its largest stored id, if the old one is nearly exhausted, and both are below getLimit of it.
func replaceCounter(ctx context.Context, transaction *logentry.Transaction, view *statemachine.View, table *catalog.Table, bound uint64, getLimit func(uint64) uint64) error {
	if table.FindIndexStartingWith([]int{table.FindAutoIncrementColumn()}) == nil {
		return nil
	}
	value, err := view.Counter(table.AutoIncrementCounterID)
	if err != nil || !isNearlyExhausted(table, value) || getLimit(value) <= bound {
		return err
	}
	largest, err := schemachange.FindLargestAutoIncrement(ctx, view, table)
	if err != nil || getLimit(value) <= largest {
		return err
	}
	if transaction.Catalog == nil {
		transaction.Catalog = &catalog.Change{BaseVersion: view.Catalog.Version}
	}
	change, replacement := transaction.Catalog, *table
	change.LastID = max(change.LastID, view.Catalog.LastID) + 1
	replacement.AutoIncrementCounterID, replacement.Version = change.LastID, table.Version+1
	replacement.IndexChanges = catalog.VersionRange{First: table.GetRowsVersion(), Last: replacement.Version}
	change.PutTables = append(change.PutTables, &replacement)
	transaction.Counters = append(transaction.Counters, logentry.CounterAdvance{ID: change.LastID, Value: max(largest, bound)})
	return nil
}

// isNearlyExhausted reports whether value is in the last eighth of the range of the AUTO_INCREMENT column of table.
func isNearlyExhausted(table *catalog.Table, value uint64) bool {
	columnType := &table.Columns[table.FindAutoIncrementColumn()].Type
	if !columnType.Kind.IsInteger() {
		return false
	}
	_, maximum := rowcodec.GetIntegerRange(columnType)
	return value > maximum-maximum/8
}
