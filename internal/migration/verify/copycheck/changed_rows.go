package copycheck

import (
	"context"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// rereadTimeout is how long the source may send none of the transactions that an earlier leader has applied.
const rereadTimeout = 30 * time.Second

// observeThrough returns once c.changes has every transaction of appliedSet. Those that the Feed has not published, such as
// the ones that an earlier leader applied, are read from the source.
func (c *Checker) observeThrough(ctx context.Context, appliedSet gtid.Set) error {
	observedSet, err := runInOrder(c, c.observations, func() (set gtid.Set) {
		c.changes.update(func() { set = c.changes.observedSet.Intersect(appliedSet).Clone() })
		return set
	})
	if err != nil || observedSet.ContainsSet(appliedSet) {
		return err
	}
	stream, err := source.OpenBinlogStream(ctx, c.options.Source, observedSet)
	if err != nil {
		return err
	}
	defer stream.Close()
	for progressTime := time.Now(); !observedSet.ContainsSet(appliedSet); {
		transaction, err := stream.Next()
		schema := c.options.Machine.State().Catalog
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case source.IsTransient(err):
			return err
		case err != nil || time.Since(progressTime) > rereadTimeout:
			c.changes.update(func() {
				c.changes.excludeAllTables(schema, "the source does not send the transactions "+appliedSet.Subtract(observedSet).String()+" again")
				c.changes.observedSet.AddSet(appliedSet)
			})
			return nil
		case transaction.Kind != binlog.KindHeartbeat && appliedSet.Contains(transaction.GTID):
			if c.changes.addTransaction(transaction, schema); !transaction.HasMore {
				observedSet.Add(transaction.GTID)
			}
			progressTime = time.Now()
		}
	}
	return nil
}

// listDueKeys returns the changed rows that lie in checked ranges. Unless includesLater, it omits those that change again after view.
// It forgets the applied changes outside those ranges, since a later read has them. A bound waits for that read.
func (c *Checker) listDueKeys(ctx context.Context, view *statemachine.View, includesLater bool) (keysByTable, error) {
	appliedSet, due := view.SourceGTIDSet(), keysByTable{}
	if err := c.observeThrough(ctx, appliedSet); err != nil {
		return nil, err
	}
	for id, checked := range c.record.Tables {
		if table := view.Catalog.TableByID(id); table == nil || table.Primary.ID != checked.IndexID || c.getRevision(view, table) != checked.Revision {
			c.changes.update(func() { c.changes.excludeTable(id, "DDL or the stream has changed it as a whole") })
			delete(c.record.Tables, id)
		}
	}
	c.changes.update(func() {
		for id, keys := range c.changes.keys {
			var spans keySpans
			table := view.Catalog.TableByID(id)
			if checked := c.record.Tables[id]; checked != nil {
				spans = encodeSpans(table, checked.Ranges)
			}
			for _, key := range keys {
				isApplied, isChecked := key.isBound() || appliedSet.Contains(key.lastGTID), len(spans) > 0 && (!scan.IsOrdered(table) || spans.contains(key.key))
				if isChecked && (isApplied || includesLater) {
					due[table] = append(due[table], key)
				} else if isApplied && !key.isBound() {
					c.changes.removeKey(id, key)
				}
			}
		}
	})
	return due, nil
}

// checkChangedRows compares the rows that have changed up to view with the source's latest ones, and advances record.CheckedSet.
func (c *Checker) checkChangedRows(ctx context.Context, view *statemachine.View) error {
	appliedSet := view.SourceGTIDSet()
	// The saved progress has the pending bounds, so they must not accumulate while the source is idle.
	const maximumNewBoundCount = 256
	if appliedSet.Equal(c.lookupSet) && c.newBoundCount < maximumNewBoundCount {
		return nil
	}
	due, err := c.listDueKeys(ctx, view, false)
	if err != nil {
		return err
	}
	isMismatched, executedSet, err := c.compareWithLatestRows(ctx, view, due)
	if err != nil {
		return err
	}
	latest := &mismatch{c.lookupSet, executedSet}
	c.lookupSet, c.record.CheckedSet, c.newBoundCount = appliedSet, appliedSet, 0
	c.changes.update(func() {
		for table, keys := range due {
			for _, key := range keys {
				switch {
				case !isMismatched[key.key]:
					c.changes.removeKey(table.ID, key)
					continue
				case key.mismatch == nil:
					key.mismatch = latest
				case appliedSet.ContainsSet(key.mismatch.executedSet):
					c.changes.excludeTable(table.ID, "a changed row does not match the source")
					continue
				}
				if c.record.CheckedSet.ContainsSet(key.mismatch.checkedSet) {
					c.record.CheckedSet = key.mismatch.checkedSet
				}
			}
		}
	})
	return nil
}

// compareWithLatestRows also returns a set with every transaction that the lookups may have seen.
func (c *Checker) compareWithLatestRows(ctx context.Context, view *statemachine.View, due keysByTable) (isMismatched map[string]bool, executedSet gtid.Set, err error) {
	if len(due) == 0 {
		return nil, executedSet, nil
	}
	comparer := keyComparer{reader: view, finishRead: func(context.Context, *source.Conn, *catalog.Table) error { return nil }}
	for range due.selectConnectionCount() {
		conn, err := source.Connect(ctx, c.options.Source)
		if err != nil {
			return nil, executedSet, err
		}
		defer conn.Close()
		comparer.conns = append(comparer.conns, conn)
	}
	if isMismatched, err = comparer.findMismatches(ctx, due); err == nil {
		executedSet, err = comparer.conns[0].ReadExecutedGTIDSet(ctx)
	}
	return isMismatched, executedSet, err
}
