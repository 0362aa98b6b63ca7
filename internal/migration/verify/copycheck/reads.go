package copycheck

import (
	"bytes"
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkCommit checks the rows of checksums in view, and then the rows that have changed up to its set.
func (c *Checker) checkCommit(ctx context.Context, view *statemachine.View, checksums []*scan.ReadChecksum) error {
	results := make([]*verify.EqualRanges, len(checksums))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, checksum := range checksums {
		revision := c.getRevision(view, checksum.Table)
		if revision == "" {
			continue
		}
		group.Go(func() error {
			byteCount, isEqual, err := matchChecksum(groupContext, view, checksum)
			if isEqual {
				results[index] = &verify.EqualRanges{IndexID: checksum.Table.Primary.ID, Revision: revision, RowCount: checksum.RowCount, ByteCount: byteCount}
			} else if err == nil {
				c.options.Logger.Debug("copied rows do not match their read; they are compared later", "table", checksum.Table.QualifiedName())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, result := range results {
		if result != nil {
			c.changes.update(func() { c.addRange(checksums[index].Table, checksums[index].Range, result) })
		}
	}
	return c.checkChangedRows(ctx, view)
}

// getRevision is Options.GetRevision, but also "" for an excluded table and for rows that view no longer has.
func (c *Checker) getRevision(view *statemachine.View, table *catalog.Table) string {
	var isExcluded bool
	c.changes.update(func() { isExcluded = c.changes.excludedTableIDs[table.ID] })
	latest := view.Catalog.TableByID(table.ID)
	if isExcluded || latest == nil || latest.Primary.ID != table.Primary.ID {
		return ""
	}
	return c.options.GetRevision(view.State, latest)
}

// addRange records keys with the totals of added.
func (c *Checker) addRange(table *catalog.Table, keys scan.Range, added *verify.EqualRanges) {
	lower, upper := keys.EncodeKeys(table)
	if earlier := c.record.Tables[table.ID]; earlier != nil {
		if earlier.IndexID != added.IndexID || earlier.Revision != added.Revision || encodeSpans(table, earlier.Ranges).overlaps(lower, upper) {
			c.changes.excludeTable(table.ID, "its rows were copied again")
			return
		}
		added.Ranges, added.RowCount, added.ByteCount = earlier.Ranges, added.RowCount+earlier.RowCount, added.ByteCount+earlier.ByteCount
	}
	added.Ranges = added.Ranges.Add(table, keys)
	c.record.Tables[table.ID] = added
	// A wrong condition would omit the row at a bound from the read and from its checksum alike.
	if len(keys.Lower) == len(table.Primary.Parts) && keys.Lower != nil && c.changes.keys[table.ID][string(lower)] == nil {
		c.changes.addKey(table.ID, &changedKey{key: string(lower), bound: keys.Lower})
	}
}

// matchChecksum reports whether the stored rows in the range of checksum are those that the source has sent, under their own keys.
func matchChecksum(ctx context.Context, reader storage.Reader, checksum *scan.ReadChecksum) (byteCount int64, isEqual bool, err error) {
	table := checksum.Table
	iterator, err := reader.NewIterator(checksum.Range.EncodeKeys(table))
	if err != nil {
		return 0, false, err
	}
	defer func() { err = cmp.Or(iterator.Close(), context.Cause(ctx)) }()
	var row rowcodec.Row
	var buffer []byte
	var rowCount int64
	var sum uint64
	for ctx.Err() == nil && iterator.Next() {
		value := iterator.Value()
		if row, err = rowcodec.DecodeRow(row, table, value); err != nil {
			return 0, false, nil
		}
		hash, err := checksum.HashRow(row, &buffer)
		if err != nil {
			return 0, false, nil
		}
		if !table.HasRowID() {
			if buffer = rowcodec.AppendPrimaryKey(buffer[:0], table, row); !bytes.Equal(buffer, iterator.Key()) {
				return 0, false, nil
			}
		}
		rowCount, byteCount, sum = rowCount+1, byteCount+int64(len(value)), sum+hash
	}
	return byteCount, rowCount == checksum.RowCount && sum == checksum.Sum, nil
}
