package load

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/commit"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/storage"
)

const (
	// maximumChunkBytes cuts a read that turns out larger than the scan aimed for.
	maximumChunkBytes = 48 << 20
	// sorterBudgetBytes is the memory in which a chunk sorts; beyond it the sort uses files.
	sorterBudgetBytes = 24 << 20
	rowIDBlockSize    = 1024
	// maximumInlineBytes is the size up to which a chunk travels inside a log entry. Such chunks share
	// a sync, whereas each ingestion needs several of its own.
	maximumInlineBytes = 128 << 10
)

// chunk collects rows of one table, and their index entries, for one log entry: into sstables, or
// into the entry itself if they are few.
type chunk struct {
	epoch *commit.Epoch
	table *catalog.Table
	// rows is sortedRows if the rows arrive in key order, and otherwise sorter.
	rows                   storage.Writer
	sortedRows, sortOutput *storage.SplitWriter
	sorter                 *storage.Sorter
	// inlineWrites has all keys until inlineBytes exceeds maximumInlineBytes, and is nil afterward.
	inlineWrites []command.Write
	inlineBytes  int

	rowCount, byteCount  int64
	autoIncrementColumn  int
	maximumAutoIncrement uint64
	// Row IDs from nextRowID up to rowIDLimit are allocated to this chunk.
	nextRowID, rowIDLimit uint64

	rowIDKey, encodedRow, indexEntry []byte
}

// newChunk returns an empty chunk, which the caller must close. isSorted promises ascending keys.
func newChunk(epoch *commit.Epoch, table *catalog.Table, isSorted bool) *chunk {
	newPath := func() (string, error) { return epoch.NewFilePath(), nil }
	c := &chunk{
		epoch: epoch, table: table, autoIncrementColumn: table.FindAutoIncrementColumn(),
		sortedRows: storage.NewSplitWriter(newPath), sortOutput: storage.NewSplitWriter(newPath),
		sorter: storage.NewSorter(filepath.Dir(epoch.NewFilePath()), sorterBudgetBytes),
	}
	c.rows = c.sorter
	if isSorted || table.HasRowID() {
		c.rows = c.sortedRows
	}
	return c
}

// addRow adds row under key, or under a new row ID if the table has row IDs.
func (c *chunk) addRow(key []byte, row rowcodec.Row) error {
	if c.table.HasRowID() {
		if c.nextRowID == c.rowIDLimit {
			first, err := c.epoch.AllocateCounter(c.table.Primary.ID, rowIDBlockSize)
			if err != nil {
				return err
			}
			c.nextRowID, c.rowIDLimit = first, first+rowIDBlockSize
		}
		c.rowIDKey = rowcodec.AppendRowIDKey(c.rowIDKey[:0], c.table, c.nextRowID)
		key = c.rowIDKey
		c.nextRowID++
	}
	c.encodedRow = rowcodec.AppendRow(c.encodedRow[:0], c.table, row)
	if err := c.setKey(key, c.encodedRow); err != nil {
		return err
	}
	for _, index := range c.table.Indexes {
		var value []byte
		c.indexEntry, value = rowcodec.AppendIndexEntry(c.indexEntry[:0], c.table, index, row, key)
		if err := c.setKey(c.indexEntry, value); err != nil {
			return err
		}
	}
	if position := c.autoIncrementColumn; position >= 0 {
		c.maximumAutoIncrement = max(c.maximumAutoIncrement, commit.GetAutoIncrementValue(&c.table.Columns[position].Type, row[position]))
	}
	c.rowCount++
	c.byteCount += int64(len(c.encodedRow))
	return nil
}

func (c *chunk) setKey(key, value []byte) error {
	if c.inlineBytes += len(key) + len(value); c.inlineBytes <= maximumInlineBytes {
		content := slices.Concat(key, value)
		c.inlineWrites = append(c.inlineWrites, command.Write{Key: content[:len(key)], Value: content[len(key):]})
		return nil
	}
	for _, write := range c.inlineWrites {
		if err := c.writeKey(write.Key, write.Value); err != nil {
			return err
		}
	}
	c.inlineWrites = nil
	return c.writeKey(key, value)
}

func (c *chunk) writeKey(key, value []byte) error {
	if indexID, _ := rowcodec.DecodeIndexID(key); indexID == c.table.Primary.ID {
		return c.rows.Set(key, value)
	}
	return c.sorter.Set(key, value)
}

// replicate completes the files, if any, and returns the transaction that adds the chunk once a quorum has them.
func (c *chunk) replicate(ctx context.Context) (*command.Transaction, error) {
	if err := storage.MergeSorters(ctx, c.sortOutput, c.sorter); err != nil {
		return nil, err
	}
	rowPaths, err := c.sortedRows.Finish()
	if err != nil {
		return nil, err
	}
	otherPaths, err := c.sortOutput.Finish()
	if err != nil {
		return nil, err
	}
	// ReplicateFiles takes the files over.
	c.sortedRows, c.sortOutput = nil, nil
	transaction := &command.Transaction{Writes: c.inlineWrites}
	if transaction.Files, err = c.epoch.ReplicateFiles(ctx, slices.Concat(rowPaths, otherPaths)); err != nil {
		return nil, err
	}
	if c.maximumAutoIncrement > 0 {
		transaction.Counters = append(transaction.Counters, command.CounterAdvance{ID: c.table.AutoIncrementCounterID, Value: c.maximumAutoIncrement})
	}
	if c.rowIDLimit > 0 {
		transaction.Counters = append(transaction.Counters, command.CounterAdvance{ID: c.table.Primary.ID, Value: c.rowIDLimit - 1})
	}
	return transaction, nil
}

// close removes the files that were not replicated.
func (c *chunk) close() {
	if c.sortedRows != nil {
		c.sortedRows.Abort()
		c.sortOutput.Abort()
	}
	// A temporary file that cannot be removed now is removed at the next start.
	_ = c.sorter.Close()
}
