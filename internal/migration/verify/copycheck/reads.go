package copycheck

import (
	"bytes"
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// checkCommit checks the rows of checksums in view, and then the rows that have changed up to its set.
func (c *Checker) checkCommit(ctx context.Context, view *statemachine.View, checksums []*scan.ReadChecksum) error {
	results := make([]*verify.EqualRanges, len(checksums))
	lastKeys := make([]scan.Bound, len(checksums))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, checksum := range checksums {
		revision := c.getRevision(view, checksum.Table)
		if revision == "" {
			continue
		}
		group.Go(func() error {
			byteCount, lastKey, isEqual, err := matchChecksum(groupContext, view, checksum)
			if isEqual {
				lastKeys[index] = lastKey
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
	var queries []scan.NextKeyQuery
	for index, checksum := range checksums {
		if lastKeys[index] != nil {
			queries = append(queries, scan.NextKeyQuery{Table: checksum.Table, Start: lastKeys[index], SkippedRowCount: 1})
		} else if results[index] != nil && scan.IsOrdered(checksum.Table) {
			queries = append(queries, scan.NextKeyQuery{Table: checksum.Table, Start: checksum.Range.Lower})
		}
	}
	if err := c.addNextKeys(ctx, queries); err != nil {
		return err
	}
	for index, result := range results {
		if result != nil {
			c.changes.update(func() { c.addRange(checksums[index].Table, checksums[index].Range, result) })
		}
	}
	return c.checkChangedRows(ctx, view)
}

// addNextKeys schedules a lookup of the source's row after the last stored one of each range. A read that ends early, or
// a next one that starts late, would omit that row from the copy and from its checksum alike.
func (c *Checker) addNextKeys(ctx context.Context, queries []scan.NextKeyQuery) error {
	if len(queries) == 0 {
		return nil
	}
	conn, err := source.Connect(ctx, c.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	keys, isFailed, err := scan.ReadNextKeys(ctx, conn, queries)
	c.changes.update(func() {
		for index, key := range keys {
			if isFailed[index] {
				c.changes.excludeTable(queries[index].Table.ID, "the source has rejected a lookup")
			}
			c.addBound(queries[index].Table, key)
		}
	})
	return err
}

// addBound schedules a lookup of the row at bound, if that is a whole key.
func (c *Checker) addBound(table *catalog.Table, bound scan.Bound) {
	if bound == nil || len(bound) < len(table.Primary.Parts) {
		return
	}
	if key, _ := (scan.Range{Lower: bound}).EncodeKeys(table); c.changes.keys[table.ID][string(key)] == nil {
		c.changes.addKey(table.ID, &changedKey{key: string(key), bound: bound})
		c.newBoundCount++
	}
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
	c.addBound(table, keys.Lower)
}

// matchChecksum reports whether the stored rows in the range of checksum are those that the source has sent, under their own keys.
// lastKey is nil for an empty range, and for a table that is not ordered.
func matchChecksum(ctx context.Context, reader storage.Reader, checksum *scan.ReadChecksum) (byteCount int64, lastKey scan.Bound, isEqual bool, err error) {
	table := checksum.Table
	iterator, err := reader.NewIterator(checksum.Range.EncodeKeys(table))
	if err != nil {
		return 0, nil, false, err
	}
	defer func() { err = cmp.Or(iterator.Close(), context.Cause(ctx)) }()
	var row rowcodec.Row
	var buffer []byte
	var rowCount int64
	var sum uint64
	for ctx.Err() == nil && iterator.Next() {
		value := iterator.Value()
		if row, err = rowcodec.DecodeRow(row, table, value); err != nil {
			return 0, nil, false, nil
		}
		hash, err := checksum.HashRow(row, &buffer)
		if err != nil {
			return 0, nil, false, nil
		}
		if !table.HasRowID() {
			if buffer = rowcodec.AppendPrimaryKey(buffer[:0], table, row); !bytes.Equal(buffer, iterator.Key()) {
				return 0, nil, false, nil
			}
		}
		rowCount, byteCount, sum = rowCount+1, byteCount+int64(len(value)), sum+hash
		if rowCount == checksum.RowCount && scan.IsOrdered(table) {
			lastKey = scan.NewBound(table, row)
		}
	}
	return byteCount, lastKey, rowCount == checksum.RowCount && sum == checksum.Sum, nil
}
