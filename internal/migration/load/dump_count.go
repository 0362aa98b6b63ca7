package load

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// rowCountTimeout bounds the source's work for one table. A larger table is left to the comparison before the cutover.
const rowCountTimeout = 10 * time.Second

// discardIncompleteTables has each table with tableRecord.NeedsRowCount read from the source if it has another number of rows there.
// The load position must be the snapshot's set. It returns errPlanOutdated if tables remain after duration.
func (l *loader) discardIncompleteTables(ctx context.Context, snapshot *source.Snapshot, duration time.Duration) error {
	state, deadline, hasCounted := l.epoch.State(), time.Now().Add(duration), false
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		switch {
		case err != nil:
			return err
		case !record.NeedsRowCount || !record.isComplete() || !table.HasTransactionalEngine():
			continue
		case hasCounted && time.Now().After(deadline):
			return errPlanOutdated
		}
		isDifferent, err := l.hasOtherRowCount(ctx, snapshot, table)
		if record.NeedsRowCount, hasCounted = false, true; isDifferent {
			l.options.Logger.Warn("table is read from the source, because the dump has another number of rows", "table", table.QualifiedName())
			_, err = discardTable(ctx, l.epoch, table, false)
		} else if err == nil || source.IsCausedByDDL(err) {
			// Recurring DDL must not stall the load.
			err = cmp.Or(l.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{record.encode(table)}}), err)
		}
		if err != nil {
			return err
		}
		l.hasCopiedRange.Store(true)
	}
	return nil
}

// hasOtherRowCount returns false after an error, or if the source's count exceeds rowCountTimeout.
func (l *loader) hasOtherRowCount(ctx context.Context, snapshot *source.Snapshot, table *catalog.Table) (bool, error) {
	var remainingCount int64
	conn, query := snapshot.Connections[0], source.ReadQuery{
		Table: table, Hints: fmt.Sprintf("MAX_EXECUTION_TIME(%d)", rowCountTimeout.Milliseconds()), Text: "COUNT(*) FROM " + table.QualifiedName(),
	}
	if conn.Capabilities().HasStorageEngines {
		query.Text += source.IgnoreSecondaryIndexes
	}
	_, countError := snapshot.Read(ctx, conn, query, func(cells [][]byte) (err error) {
		remainingCount, err = strconv.ParseInt(string(cells[0]), 10, 64)
		return err
	})
	// The parallel count of MySQL 8 reports its timeout as an interruption.
	if countError != nil && !source.IsQueryTimeout(countError) && source.GetErrorNumber(countError) != sqlerror.QueryInterrupted {
		return false, countError
	}
	if err := snapshot.FinishRead(ctx, conn, table); err != nil || countError != nil {
		return false, err
	}
	view := l.epoch.Machine().View()
	defer view.Close()
	iterator, err := view.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
	if err != nil {
		return false, err
	}
	for ctx.Err() == nil && iterator.Next() {
		remainingCount--
	}
	err = cmp.Or(iterator.Close(), context.Cause(ctx))
	return err == nil && remainingCount != 0, err
}
