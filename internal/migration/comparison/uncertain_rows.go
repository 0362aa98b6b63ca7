package comparison

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// uncertainRowInterval bounds the writes that remain for the freeze.
	uncertainRowInterval = 500 * time.Millisecond
	keysPerLookup        = 500
	// Beyond maxDifferingKeyCount rows, a scan records the difference, so that they are not read again in each interval.
	maxDifferingKeyCount = 2000
)

var errDifferingRow = errors.New("the source has other generated values")

// startUncertainRowChecks compares written rows until stop is called. A rollback repeats that, and reports the errors.
func (c *Comparer) startUncertainRowChecks(ctx context.Context, current state.Record) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for current.Reverse != nil && poll.Sleep(ctx, uncertainRowInterval) == nil {
			_ = c.rejectDifferingUncertainRows(ctx, current, false)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// rejectDifferingUncertainRows covers each write of uncertainRows before the call: it compares its row, or makes its table pending.
// Unless includesKeyless is set, it omits the tables that each write would make pending again.
func (c *Comparer) rejectDifferingUncertainRows(ctx context.Context, current state.Record, includesKeyless bool) error {
	if current.Reverse == nil {
		return nil
	}
	var difference error
	for id := range c.uncertainRows.listScanIndexes() {
		if err := c.compareUncertainKeys(ctx, current, id); errors.Is(err, errDifferingRow) {
			difference = err
		} else if err != nil {
			return err
		}
	}
	for id, scanIndex := range c.uncertainRows.listScanIndexes() {
		applied := c.store.Machine.State()
		table := applied.Catalog.TableByID(id)
		if scanIndex == 0 || scanIndex > applied.AppliedIndex || table != nil && !includesKeyless && !replicarules.IsComparableByKey(table) {
			continue
		}
		if table != nil {
			if err := c.store.CommitWrites(nil, func(_ state.Record, transaction *logentry.Transaction) error {
				transaction.Records = append(transaction.Records, comparisonstate.RequestComparison(table, comparisonstate.Request{Reason: "generated values that the old source has computed"}))
				return nil
			}); err != nil {
				return err
			}
		}
		c.uncertainRows.removeScan(id, scanIndex)
	}
	return difference
}

// compareUncertainKeys needs no common snapshot, since it ignores each row that is written during the call.
func (c *Comparer) compareUncertainKeys(ctx context.Context, current state.Record, tableID uint32) error {
	applied := c.store.Machine.State()
	table, keys := applied.Catalog.TableByID(tableID), c.uncertainRows.listKeys(tableID, applied.AppliedIndex)
	if len(keys) == 0 || table == nil || !current.IncludesTable(ddl.GetTableName(table)) {
		c.uncertainRows.removeKeys(tableID, keys, applied.AppliedIndex)
		return nil
	}
	if err := reverse.WaitUntilSourceHasState(ctx, current, applied); err != nil {
		return err
	}
	differences, err := c.lookUpKeys(ctx, current, table, keys)
	if err != nil || len(differences) > 0 {
		// The source may follow a node that has applied more than this one.
		if err := c.store.Epoch.Barrier(ctx); err != nil {
			return err
		}
	}
	if c.store.Machine.State().Catalog.TableByID(tableID) != table || source.IsRejection(err) || len(differences) > maxDifferingKeyCount {
		c.uncertainRows.requireScan(tableID, applied.AppliedIndex)
		return nil
	} else if err != nil {
		return err
	}
	c.uncertainRows.removeKeys(tableID, slices.DeleteFunc(keys, func(key string) bool { return differences[key] != "" }), applied.AppliedIndex)
	if keys = c.uncertainRows.listKeys(tableID, applied.AppliedIndex); len(keys) == 0 {
		return nil
	}
	return fmt.Errorf("%w in row %s of %s. If a session with another sql_mode has opened that table there, run FLUSH LOCAL TABLES on the source, then delete "+
		"and insert the row on the cluster. Otherwise make the column an ordinary one with ALTER TABLE ... MODIFY, and run `transload migrate resend`",
		errDifferingRow, differences[slices.Min(keys)], table.QualifiedName())
}

// lookUpKeys returns the result of verify.CompareRowsByKey for the latest rows, or nothing if the definition of table has changed.
func (c *Comparer) lookUpKeys(ctx context.Context, current state.Record, table *catalog.Table, keys []string) (map[string]string, error) {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	view := c.store.Machine.View()
	defer view.Close()
	if view.Catalog.TableByID(table.ID) != table {
		return nil, nil
	}
	differences := map[string]string{}
	for batch := range slices.Chunk(keys, keysPerLookup) {
		found, err := verify.CompareRowsByKey(ctx, conn, view, table, batch)
		if err != nil {
			return nil, err
		}
		maps.Copy(differences, found)
	}
	return differences, nil
}
