package load

import (
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// A chunk ends when its files have maximumChunkFileBytes, its rows maximumChunkRowBytes, or its runs maximumChunkRunBytes.
	// Smaller files would exceed the limit on open files sooner, and a lookup in a closed file costs ten times as much.
	maximumChunkFileBytes = 48 << 20
	maximumChunkRowBytes  = 384 << 20
	maximumChunkRunBytes  = 16 << 20
	// fileEstimateInterval is the number of rows after which the size of the files is estimated again, unless one is that many KiB.
	fileEstimateInterval = 64
	// largeRowBytes is the size of a row that ends its sstable, because the writer would keep buffers of that size.
	largeRowBytes  = 4 << 20
	rowIDBlockSize = 1024
	// maximumInlineBytes is the size up to which a chunk travels inside a log entry. Such chunks share
	// a sync, whereas each ingestion needs several of its own.
	maximumInlineBytes = 128 << 10
)

// chunk collects rows of one table in an sstable, and their index entries in sorted runs, or both in a log entry if they are few.
type chunk struct {
	epoch *commit.Epoch
	table *catalog.Table
	// covered is the key range whose rows are all stored once the chunk and its predecessors are, or nil.
	covered *scan.Range
	// hasStaleRows means that the chunk omits the rows that are stored already.
	hasStaleRows bool
	// replacingRows passes rows to sortedRows if hasStaleRows. It and releaseWriter are nil before the first.
	replacingRows storage.Writer
	releaseWriter func()
	// prefix, if set in place of covered, lets the rows stay when the load is interrupted.
	prefix *prefixRecord
	// ddlCheck must succeed before the chunk commits. It is nil for the rows of a dump.
	ddlCheck  *source.DDLCheck
	startTime time.Time
	// isSorted means that the rows arrive in key order and go to sortedRows. Otherwise they are sorted like index entries.
	isSorted   bool
	sortedRows *storage.SplitWriter
	// fileBytes is a recent size of sortedRows.
	fileBytes int64
	// files replace sortedRows once a quorum has them. They and replicationError are set when replication ends.
	files            []logentry.FileReference
	replicationError error
	replication      sync.WaitGroup
	entrySorter
	// stagesIndexes is the result of isStagedTable.
	stagesIndexes bool
	// inlineWrites has all keys until inlineBytes exceeds maximumInlineBytes, and is nil afterward.
	inlineWrites []logentry.Write
	inlineBytes  int

	readCount
	// counted is the part of readCount that ReadCounts has.
	counted              readCount
	autoIncrementColumn  int
	maximumAutoIncrement uint64
	// Row IDs from nextRowID up to rowIDLimit are allocated to this chunk.
	nextRowID, rowIDLimit uint64

	rowIDKey, encodedRow []byte
	entryEncoder         rowcodec.EntryEncoder
}

// newChunk returns an empty chunk, which the caller must close. isSorted promises ascending keys.
func newChunk(epoch *commit.Epoch, table *catalog.Table, isSorted bool) *chunk {
	c := &chunk{
		epoch: epoch, table: table, autoIncrementColumn: table.FindAutoIncrementColumn(), startTime: time.Now(),
		isSorted: isSorted || table.HasRowID(), sortedRows: epoch.NewSplitWriter(),
		entrySorter: newEntrySorter(), stagesIndexes: isStagedTable(epoch, table),
	}
	// Storage would put the merged index above any entries that it has by then, and compact it again.
	if c.stagesIndexes {
		c.disableInlining()
	}
	return c
}

// getFillRatio returns 1 or more for a full chunk.
func (c *chunk) getFillRatio() float64 {
	return max(float64(c.fileBytes)/float64(scale.Divide(maximumChunkFileBytes)), float64(c.byteCount)/float64(scale.Divide(maximumChunkRowBytes)),
		float64(c.runBytes)/float64(scale.Divide(maximumChunkRunBytes)))
}

func (c *chunk) isInline() bool { return c.inlineBytes <= scale.Divide(maximumInlineBytes) }

// disableInlining must precede the first row.
func (c *chunk) disableInlining() { c.inlineBytes = maximumInlineBytes + 1 }

// allocateRowIDs supplies the IDs of the next rowCount rows, if the table has row IDs.
func (c *chunk) allocateRowIDs(rowCount int) (err error) {
	if c.table.HasRowID() {
		c.nextRowID, err = c.epoch.AllocateCounter(c.table.Primary.ID, uint64(rowCount))
		c.rowIDLimit = c.nextRowID + uint64(rowCount)
	}
	return err
}

// addRow adds row under key, or under a new row ID if the table has row IDs.
func (c *chunk) addRow(key []byte, row rowcodec.Row) error {
	return c.addPair(scan.RowPair{Key: key, Source: row})
}

// addPair is addRow that replaces, keeps or deletes the stored row of pair.
func (c *chunk) addPair(pair scan.RowPair) error {
	key, row := pair.Key, pair.Source
	if row == nil {
		return c.addWrite(logentry.Write{Key: key, Delete: true})
	}
	if c.table.HasRowID() {
		if c.nextRowID == c.rowIDLimit {
			if err := c.allocateRowIDs(rowIDBlockSize); err != nil {
				return err
			}
		}
		c.rowIDKey = rowcodec.AppendRowIDKey(c.rowIDKey[:0], c.table, c.nextRowID)
		key = c.rowIDKey
		c.nextRowID++
	}
	c.encodedRow = rowcodec.AppendRow(c.encodedRow[:0], c.table, row)
	if !pair.IsEqual {
		if err := c.addWrite(logentry.Write{Key: key, Value: c.encodedRow}); err != nil {
			return err
		}
	}
	for _, index := range c.table.Indexes {
		for _, entry := range c.entryEncoder.Encode(c.table, index, row, key) {
			if err := c.addWrite(logentry.Write{Key: entry.Key, Value: entry.Value}); err != nil {
				return err
			}
		}
	}
	if columnIndex := c.autoIncrementColumn; columnIndex >= 0 {
		c.maximumAutoIncrement = max(c.maximumAutoIncrement, commit.GetAutoIncrementValue(&c.table.Columns[columnIndex].Type, row[columnIndex]))
	}
	c.rowCount++
	c.byteCount += int64(len(c.encodedRow))
	if c.rowCount%fileEstimateInterval == 0 || len(c.encodedRow) >= fileEstimateInterval<<10 {
		c.fileBytes = c.sortedRows.EstimateSize()
	}
	if len(c.encodedRow) < largeRowBytes {
		return nil
	}
	c.encodedRow = nil
	_, err := c.sortedRows.Finish()
	return err
}

func (c *chunk) addWrite(added logentry.Write) error {
	if c.inlineBytes += len(added.Key) + len(added.Value); c.isInline() {
		content := slices.Concat(added.Key, added.Value)
		c.inlineWrites = append(c.inlineWrites, logentry.Write{Key: content[:len(added.Key)], Value: content[len(added.Key):], Delete: added.Delete})
		return nil
	}
	for _, write := range c.inlineWrites {
		if err := c.writeKey(write); err != nil {
			return err
		}
	}
	c.inlineWrites = nil
	return c.writeKey(added)
}

// writeKey deletes only stale rows.
func (c *chunk) writeKey(write logentry.Write) error {
	key, value := write.Key, write.Value
	switch indexID, _ := rowcodec.DecodeIndexID(key); {
	case !c.isSorted || indexID != c.table.Primary.ID:
		return c.addEntry(key, value)
	case c.hasStaleRows:
		return c.replaceStaleRow(write)
	default:
		return c.sortedRows.Set(key, value)
	}
}

// finish completes the runs and the files of the rows.
func (c *chunk) finish() error {
	c.sortEntries()
	c.encodedRow = nil
	_, err := c.sortedRows.Finish()
	return err
}

// getMemoryBytes returns the memory that a finished chunk holds.
func (c *chunk) getMemoryBytes() int64 {
	if c.isInline() {
		return int64(c.inlineBytes)
	}
	return int64(c.runBytes)
}

func (c *chunk) appendCounters(counters []logentry.CounterAdvance) []logentry.CounterAdvance {
	if c.maximumAutoIncrement > 0 {
		counters = append(counters, logentry.CounterAdvance{ID: c.table.AutoIncrementCounterID, Value: c.maximumAutoIncrement})
	}
	if c.rowIDLimit > 0 {
		counters = append(counters, logentry.CounterAdvance{ID: c.table.Primary.ID, Value: c.rowIDLimit - 1})
	}
	return counters
}

// close removes the files that were not submitted.
func (c *chunk) close() {
	c.replication.Wait()
	if c.sortedRows.Abort(); c.releaseWriter != nil {
		c.releaseWriter()
		c.releaseWriter = nil
	}
	c.epoch.DiscardFiles(c.files...)
}
