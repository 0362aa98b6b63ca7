package copycheck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
)

// The smallest tables are compared in full, which also finds writes that the binlog omits. Together they have at most
// 1/cheapShareDivisor of the checked bytes, or 1/cheapMinimumDivisor of Options.MinimumLoadBytes.
const cheapShareDivisor, cheapMinimumDivisor = 64, 8

var errClosed = fmt.Errorf("the check of the copied rows has stopped: %w", source.ErrRetry)

// Finish compares the remaining changed rows after the load, and returns the verify.Options.Progress that has the equal ranges.
// It may be repeated after an error.
func (c *Checker) Finish(ctx context.Context, viewAt verify.ViewOpener) ([]byte, error) {
	if !c.hasStarted() {
		return nil, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.ctx, func() { cancel(errClosed) })()
	var tables []*verify.EqualRanges
	comparisonError, err := runInOrder(c, c.tasks, func() (err error) {
		tables, err = c.compareAtSnapshot(ctx, viewAt)
		return err
	})
	if err := cmp.Or(err, comparisonError); err != nil {
		return nil, err
	}
	return verify.EncodeEqualRanges(c.removeCheapTables(tables))
}

// compareAtSnapshot returns the tables in which all changed rows are equal.
func (c *Checker) compareAtSnapshot(ctx context.Context, viewAt verify.ViewOpener) (tables []*verify.EqualRanges, _ error) {
	startTime := time.Now()
	snapshot, view, err := viewAt.OpenSnapshot(ctx, c.options.Source, source.SnapshotOptions{
		ConnectionCount: finalLookupConnectionCount, Databases: c.options.Databases, Feed: c.options.Feed,
	})
	if err != nil {
		return nil, err
	}
	defer view.Close()
	snapshot.SetCatalog(view.Catalog)
	due, err := c.listDueKeys(ctx, view, true)
	if err != nil {
		return nil, err
	}
	defer verify.StartIndexChecks(ctx, c.options.Members, view.State, c.record.Tables)()
	lookupTime := time.Now()
	isMismatched, err := keyComparer{view, snapshot.Connections, snapshot.FinishRead}.findMismatches(ctx, due)
	if err != nil {
		return nil, err
	}
	var rowCount int64
	for id, checked := range c.record.Tables {
		table := view.Catalog.TableByID(id)
		if slices.ContainsFunc(due[table], func(key *changedKey) bool { return isMismatched[key.key] }) {
			c.changes.update(func() { c.changes.excludeTable(id, "a changed row does not match the source") })
		}
		// An exclusion during listDueKeys has dropped keys that were due.
		if c.getRevision(view, table) != "" {
			tables, rowCount = append(tables, checked), rowCount+checked.RowCount
		}
	}
	c.options.Logger.Info("copied rows checked", "table_count", len(tables), "rows", rowCount, "last_changed_rows", due.countKeys(),
		"duration", time.Since(startTime), "lookup_duration", time.Since(lookupTime))
	return tables, nil
}

func (c *Checker) removeCheapTables(tables []*verify.EqualRanges) []*verify.EqualRanges {
	slices.SortFunc(tables, func(a, b *verify.EqualRanges) int { return cmp.Compare(a.ByteCount, b.ByteCount) })
	var totalBytes int64
	for _, table := range tables {
		totalBytes += table.ByteCount
	}
	for budget := max(totalBytes/cheapShareDivisor, c.options.MinimumLoadBytes/cheapMinimumDivisor); len(tables) > 0 && tables[0].ByteCount <= budget; tables = tables[1:] {
		budget -= tables[0].ByteCount
	}
	return tables
}
