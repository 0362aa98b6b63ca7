package load

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// maximumPendingChunkCount is the number of buffers that become chunks while the table is still being read.
	maximumPendingChunkCount = 4
	// The rows of one chunk are buffered in 1/rowBufferDivisor of the memory for a commit, within these bounds.
	rowBufferDivisor      = 8
	minimumRowBufferBytes = 1 << 20
	maximumRowBufferBytes = maximumChunkFileBytes / 2
)

// rowBuffer holds encoded rows. Each ends at its offset in ends.
type rowBuffer struct {
	content []byte
	ends    []int
}

// copyUnorderedRangeQuery copies a whole table. Its one reader only buffers rows, and other goroutines make chunks of them.
func (c *copier) copyUnorderedRangeQuery(ctx context.Context, rangeQuery *scan.RangeQuery) error {
	table, bufferBytes := rangeQuery.Table, int(min(max(c.memory.commitBytes/rowBufferDivisor, minimumRowBufferBytes), maximumRowBufferBytes))
	prefix, err := c.skipPrefix(ctx, rangeQuery)
	if err != nil {
		return err
	}
	isResumed := rangeQuery.SkippedRowCount > 0
	pending, pendingContext := errgroup.WithContext(ctx)
	pending.SetLimit(maximumPendingChunkCount)
	var buffer rowBuffer
	addPreviousChunk := func() error { return nil }
	last := newChunk(c.epoch, table, false)
	readError := rangeQuery.Read(ctx, func(_ []byte, row rowcodec.Row) error {
		if isResumed && len(buffer.ends)%overlapSampleInterval == 0 {
			if err := c.rejectRowOfPrefix(ctx, table, prefix, row); err != nil {
				return err
			}
		}
		rowStart := len(buffer.content)
		buffer.content = rowcodec.AppendRow(buffer.content, table, row)
		if buffer.ends = append(buffer.ends, len(buffer.content)); len(buffer.content) < bufferBytes {
			return nil
		}
		full, next := buffer, newChunk(c.epoch, table, false)
		buffer = rowBuffer{content: make([]byte, 0, bufferBytes+bufferBytes/16), ends: make([]int, 0, cap(full.ends))}
		// The last chunk covers the table, so it must not commit before the index entries of the others.
		last.disableInlining()
		// Allocating here keeps the row IDs in the source's order.
		if err := cmp.Or(context.Cause(pendingContext), next.allocateRowIDs(len(full.ends))); err != nil {
			return err
		}
		next.prefix = prefix
		// A prefix must have no gap, so the chunks enter the queue in order.
		waitForPrevious := addPreviousChunk
		addChunk := sync.OnceValue(func() error {
			return c.addBufferedChunk(ctx, next, full, func() error { return cmp.Or(c.coverPastReads(ctx, next), waitForPrevious()) })
		})
		addPreviousChunk = addChunk
		// The scan has reserved the memory for a large row only during this call.
		if len(full.content)-rowStart >= largeRowBytes {
			return addChunk()
		}
		pending.Go(addChunk)
		return nil
	})
	if err := cmp.Or(pending.Wait(), readError); err != nil {
		return err
	}
	if last.ddlCheck = rangeQuery.TakeDDLCheck(); isResumed {
		last.prefix = &prefixRecord{ConfirmedRowID: prefix.ConfirmedRowID, HasLastRow: true}
	} else {
		last.covered = &scan.Range{}
	}
	return c.addBufferedChunk(ctx, last, buffer, addPreviousChunk)
}

// addBufferedChunk fills the empty chunk target with the rows of buffer, and adds it to the queue once confirm has succeeded.
func (c *copier) addBufferedChunk(ctx context.Context, target *chunk, buffer rowBuffer, confirm func() error) (err error) {
	var row rowcodec.Row
	var key []byte
	start := 0
	for _, end := range buffer.ends {
		if row, err = rowcodec.DecodeRow(row, target.table, buffer.content[start:end]); err == nil {
			if !target.table.HasRowID() {
				key = rowcodec.AppendPrimaryKey(key[:0], target.table, row)
			}
			err = target.addRow(key, row)
		}
		if start = end; err != nil {
			break
		}
	}
	if err == nil {
		err = cmp.Or(target.finish(), confirm())
	}
	if err != nil {
		target.close()
		return err
	}
	c.options.ReadCounts.addChunk(target)
	return c.queue.add(ctx, target)
}
