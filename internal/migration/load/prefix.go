package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A table without a key has no key ranges, but InnoDB returns its rows in the order of their insertion. So an interrupted
// copy keeps its rows, the prefix, and the next read skips as many. Exactness does not depend on that order:
//
//   - The stream applies the updates and deletes whose before image is in the prefix, and no insert. So the prefix stays a
//     sub-multiset of the source's rows.
//   - The rows after the skipped ones are another. If no row of one equals a row of the other, their sum is a sub-multiset too.
//   - That sum has as many rows as the source's table, so it is that table.
//
// If some row is in both, the table is copied again. See journal/keyless-load.md.

// overlapSampleInterval is the distance between the rows of a resumed read that are looked up in the prefix, to end a futile read early.
const overlapSampleInterval = 4096

// prefixRecord describes the stored rows of a table that has no copied range.
type prefixRecord struct {
	// ConfirmedRowID is not zero while the rows with a higher row ID have not been compared with the others. The stream must not run then.
	ConfirmedRowID uint64 `json:"confirmed_row_id,omitempty"`
	// HasLastRow means that the resumed read has ended.
	HasLastRow bool `json:"has_last_row,omitempty"`
}

// canKeepPrefix is false for partitions, into each of which rows are inserted.
func canKeepPrefix(schema *catalog.Catalog, table *catalog.Table, record tableRecord) bool {
	return table.HasRowID() && !record.NeedsSingleSnapshot && table.Partitioning == nil && table.HasTransactionalEngine() &&
		len(schema.ReferencingForeignKeys(table)) == 0
}

// skipPrefix makes rangeQuery continue after the stored rows. It returns the record of its chunks, or nil if they cannot be kept without the last.
func (c *copier) skipPrefix(ctx context.Context, rangeQuery *scan.RangeQuery) (*prefixRecord, error) {
	table, state := rangeQuery.Table, c.epoch.State()
	record, err := readTableRecord(state, table)
	if err != nil || (record.Prefix == nil && !canKeepPrefix(state.Catalog, table, record)) {
		return nil, err
	}
	prefix := &prefixRecord{}
	if record.Prefix == nil {
		return prefix, nil
	}
	if err := c.waitUntilReached(ctx); err != nil {
		return nil, err
	}
	return prefix, c.visitRowHashes(ctx, table, nil, func(_ []byte, rowID uint64) bool {
		rangeQuery.SkippedRowCount++
		prefix.ConfirmedRowID = max(prefix.ConfirmedRowID, rowID)
		return true
	})
}

// visitRowHashes passes the entries of the row-hash index to visit until it returns false: those with the hash of row, or all if that is nil.
func (l *loader) visitRowHashes(ctx context.Context, table *catalog.Table, row rowcodec.Row, visit func(hash []byte, rowID uint64) bool) error {
	const rowIDSize = 8
	lower, upper := rowcodec.IndexBounds(table.RowHashIndex().ID)
	if row != nil {
		lower = rowcodec.AppendRowPrefix(nil, table, table.RowHashIndex(), row)
		upper = rowcodec.AppendPrefixEnd(nil, lower)
	}
	view := l.epoch.Machine().View()
	defer view.Close()
	iterator, err := view.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for ctx.Err() == nil && iterator.Next() {
		if key := iterator.Key(); !visit(key[:len(key)-rowIDSize], binary.BigEndian.Uint64(key[len(key)-rowIDSize:])) {
			break
		}
	}
	return cmp.Or(iterator.Close(), context.Cause(ctx))
}

// rejectRowOfPrefix returns a transient error if the prefix has row. The next attempt then discards the table.
func (l *loader) rejectRowOfPrefix(ctx context.Context, table *catalog.Table, prefix *prefixRecord, row rowcodec.Row) error {
	isInPrefix := false
	err := l.visitRowHashes(ctx, table, row, func(_ []byte, rowID uint64) bool {
		isInPrefix = rowID <= prefix.ConfirmedRowID
		return false
	})
	if isInPrefix {
		l.overlappingIndexIDs.Store(table.Primary.ID, true)
		return fmt.Errorf("table %s, which has no key, has a copied row among its remaining rows: %w", table.QualifiedName(), source.ErrRetry)
	}
	return err
}

// settleUncoveredRows leaves each table without a copied range empty, complete, or with a prefix that the stream can maintain.
// No chunk may be in flight.
func (l *loader) settleUncoveredRows(ctx context.Context) error {
	state := l.epoch.State()
	for _, table := range listTables(state) {
		record, err := readTableRecord(state, table)
		switch {
		case err != nil || record.CopiedRows == 0 || len(record.Copied) > 0:
		case record.Prefix == nil || !canKeepPrefix(state.Catalog, table, record):
			_, err = discardTable(ctx, l.epoch, table, false)
		default:
			err = l.confirmPrefix(ctx, table, record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmPrefix discards table if a row of its resumed read has the hash of an earlier row.
func (l *loader) confirmPrefix(ctx context.Context, table *catalog.Table, record tableRecord) error {
	confirmedRowID := record.Prefix.ConfirmedRowID
	_, hasOverlap := l.overlappingIndexIDs.Load(table.Primary.ID)
	if !hasOverlap {
		if confirmedRowID == 0 {
			return nil
		}
		var confirmedHash []byte
		err := l.visitRowHashes(ctx, table, nil, func(hash []byte, rowID uint64) bool {
			if rowID <= confirmedRowID {
				confirmedHash = append(confirmedHash[:0], hash...)
			} else {
				hasOverlap = bytes.Equal(hash, confirmedHash)
			}
			return !hasOverlap
		})
		if err != nil {
			return err
		}
	}
	if hasOverlap {
		l.options.Logger.Info("table without a key is copied again, because a copied row equals a remaining one", "table", table.QualifiedName())
		_, err := discardTable(ctx, l.epoch, table, true)
		return err
	}
	if record.Prefix.HasLastRow {
		record.Prefix, record.Copied = nil, scan.RangeSet{{}}
	} else {
		record.Prefix = &prefixRecord{}
	}
	return l.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{record.encode(table)}})
}
