package load

import (
	"cmp"
	"context"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// These bound the key range that one query counts.
const (
	maximumCountedRows  = 100_000
	maximumCountedBytes = 64 << 20
)

// discardIncompleteTables has each table with tableRecord.NeedsRowCount read from the source if it has another number of rows there.
// The load position must be the snapshot's set. It returns errPlanOutdated if key ranges remain after duration.
func (l *loader) discardIncompleteTables(ctx context.Context, snapshot *source.Snapshot, duration time.Duration) error {
	deadline, hasCounted := time.Now().Add(duration), false
	for _, table := range listTables(l.epoch.State()) {
		for ; ; hasCounted = true {
			record, err := readTableRecord(l.epoch.State(), table)
			if err != nil {
				return err
			}
			if !record.NeedsRowCount || !record.isComplete() {
				break
			}
			if hasCounted && time.Now().After(deadline) {
				return errPlanOutdated
			}
			if err := l.countNextRange(ctx, snapshot, table, record); err != nil {
				return err
			}
			l.hasCopiedRange.Store(true)
		}
	}
	return nil
}

// countNextRange advances record.CountedBound, or discards the table.
func (l *loader) countNextRange(ctx context.Context, snapshot *source.Snapshot, table *catalog.Table, record tableRecord) error {
	discard := func(cause string) error {
		l.options.Logger.Warn("table is read from the source, because "+cause, "table", table.QualifiedName())
		_, err := discardTable(ctx, l.epoch, table, false)
		return err
	}
	if !table.HasTransactionalEngine() {
		return discard("its engine has no snapshot in which to count its rows")
	}
	keys, loadedCount, err := l.findNextCountedRange(ctx, table, record.CountedBound)
	if err != nil {
		return err
	}
	sourceCount, err := scan.CountRows(ctx, snapshot, table, keys, loadedCount+1)
	switch {
	case source.IsCausedByDDL(err) && !scan.IsOrdered(table):
		// Unlike this count, a copy keeps its progress under recurring DDL.
		return cmp.Or(discard("DDL has interrupted the count of its rows"), err)
	case err != nil:
		return err
	case sourceCount != loadedCount:
		return discard("the dump has another number of rows")
	}
	record.CountedBound, record.NeedsRowCount = keys.Upper, keys.Upper != nil
	return l.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{record.encode(table)}})
}

// findNextCountedRange returns a range that starts at lower, and the number of its rows in the cluster. A table that is not ordered has one range.
func (l *loader) findNextCountedRange(ctx context.Context, table *catalog.Table, lower scan.Bound) (keys scan.Range, rowCount int64, err error) {
	view := l.epoch.Machine().View()
	defer view.Close()
	keys.Lower = lower
	iterator, err := view.NewIterator(keys.EncodeKeys(table))
	if err != nil {
		return keys, 0, err
	}
	for byteCount, isOrdered := 0, scan.IsOrdered(table); ctx.Err() == nil && iterator.Next(); rowCount++ {
		if isOrdered && (rowCount >= maximumCountedRows || byteCount >= maximumCountedBytes) {
			var row rowcodec.Row
			if row, err = rowcodec.DecodeRow(nil, table, iterator.Value()); err == nil {
				keys.Upper = scan.NewBound(table, row)
			}
			break
		}
		byteCount += len(iterator.Value())
	}
	return keys, rowCount, cmp.Or(iterator.Close(), err, context.Cause(ctx))
}
