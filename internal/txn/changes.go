package txn

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// changeStore holds a log of changeRecords in execution order, and a sorted map of rows and index entries in which a nil
// value is a deleted row. It retains the slices that it is given, and those that it returns stay valid. After a failure
// its methods return zero values, and getError returns the cause.
type changeStore interface {
	changeReader
	setChange(key, value []byte)
	// swapChange sets a row. The caller then appends its record.
	swapChange(key, value []byte) (previous []byte, wasChanged bool)
	removeChange(key []byte)
	// freeze returns a copy of the map that later changes do not affect.
	freeze() frozenChanges
	appendRecord(record changeRecord)
	removeLastRecord() changeRecord
	// visitRows is the logentry.RowSource of the log.
	visitRows(visit func([]logentry.RowChange) error) error
}

type changeReader interface {
	findChange(key []byte) (value []byte, isChanged bool)
	getError() error
	close()
}

type frozenChanges interface {
	changeReader
	// openCursor returns the changes of the keys [lower, upper). It invalidates the previous cursor.
	openCursor(lower, upper []byte, reverse bool) storage.Changes
}

// findChange looks key up in reader, which may be nil.
func findChange(reader changeReader, key []byte) (value []byte, isChanged bool) {
	if reader == nil {
		return nil, false
	}
	return reader.findChange(key)
}

type changeRecord struct {
	logentry.RowChange
	undoRecord
}

type undoRecord struct {
	// wasChanged is true if the map had the row before.
	wasChanged bool
	size       int
}

// changeSet holds the uncommitted changes of a transaction.
type changeSet struct {
	// store is nil until the first change. Its map holds the last version of each changed row. For each index in
	// indexes it also holds the entries of all those rows, changed or not; the stored entries of those rows are then
	// ignored. That is right for any snapshot, whichever version of a row the snapshot has.
	store       changeStore
	indexes     []tableIndex
	count, size int
	// version increases with each change and each undo.
	version uint64
	// hasReencodedRow is true if a Before may differ from the bytes that it replaces.
	hasReencodedRow bool
	// insertedCounts counts the insertions by table ID, undone ones too.
	insertedCounts map[uint32]int
	// reservedMemory and privateMemory are the changes' parts of changeMemory.used and privateUsed.
	reservedMemory, privateMemory int64
}

type tableIndex struct {
	table *catalog.Table
	index *catalog.Index
}

// add appends a change, whose images the caller has decoded or encoded before.
func (c *changeSet) add(row logentry.RowChange, size int) {
	if c.store == nil {
		c.store = &memoryChanges{}
	}
	previous, wasChanged := c.store.swapChange(row.Key, row.After)
	c.replaceEntries(c.indexes, row.TableID, row.Key, previous, row.After)
	c.store.appendRecord(changeRecord{row, undoRecord{wasChanged, size}})
	c.count, c.size, c.version = c.count+1, c.size+size, c.version+1
	if row.Before == nil && c.count > uncountedChangeCount {
		if c.insertedCounts == nil {
			c.insertedCounts = map[uint32]int{}
		}
		c.insertedCounts[row.TableID]++
	}
}

// uncountedChangeCount is the number of first changes that insertedCounts omits, so that a small transaction needs no map.
const uncountedChangeCount = 32

// EstimateInsertedRows returns about the number of rows that the transaction has inserted into a stored table. t may be nil.
func (t *Transaction) EstimateInsertedRows(tableID uint32) int {
	if t == nil {
		return 0
	}
	return t.changes.insertedCounts[tableID]
}

// truncate undoes all but the first count changes.
func (c *changeSet) truncate(count int) {
	for ; c.count > count && c.getError() == nil; c.count-- {
		record := c.store.removeLastRecord()
		var restored []byte
		if record.wasChanged {
			restored = record.Before
			c.store.setChange(record.Key, restored)
		} else {
			c.store.removeChange(record.Key)
		}
		c.replaceEntries(c.indexes, record.TableID, record.Key, record.After, restored)
		c.size, c.version = c.size-record.size, c.version+1
	}
}

// getError returns the failure after which the changes are incomplete, or nil.
func (c *changeSet) getError() error {
	if c.store == nil {
		return nil
	}
	return c.store.getError()
}

// replaceEntries replaces, in the map, the entries of one version of a row with those of another.
func (c *changeSet) replaceEntries(indexes []tableIndex, tableID uint32, key, oldRow, newRow []byte) {
	for _, target := range indexes {
		if target.table.ID != tableID {
			continue
		}
		for _, entry := range target.encodeEntries(key, oldRow) {
			c.store.removeChange(entry.Key)
		}
		for _, entry := range target.encodeEntries(key, newRow) {
			c.store.setChange(entry.Key, entry.Value)
		}
	}
}

// encodeEntries returns none if encoded is nil.
func (i tableIndex) encodeEntries(primaryKey, encoded []byte) []rowcodec.Entry {
	if encoded == nil {
		return nil
	}
	var buffer [32]rowcodec.Value
	row, err := rowcodec.DecodeRow(buffer[:0], i.table, encoded)
	if err != nil {
		panic("txn: a row that the transaction encoded does not decode: " + err.Error())
	}
	return new(rowcodec.EntryEncoder).Encode(i.table, i.index, row, primaryKey)
}

// freeze returns a copy of the map that has the entries of index and that later changes do not affect.
func (c *changeSet) freeze(table *catalog.Table, index *catalog.Index) frozenChanges {
	if index.ID != table.Primary.ID && !slices.ContainsFunc(c.indexes, func(i tableIndex) bool { return i.index.ID == index.ID }) {
		added := []tableIndex{{table, index}}
		c.indexes = append(c.indexes, added...)
		frozen := c.store.freeze()
		defer frozen.close()
		lower, upper := rowcodec.IndexBounds(table.Primary.ID)
		rows := frozen.openCursor(lower, upper, false)
		for key, found := rows.Seek(nil); found; key, found = rows.Next() {
			row, _ := rows.Read()
			c.replaceEntries(added, table.ID, key, nil, row)
		}
	}
	return c.store.freeze()
}
