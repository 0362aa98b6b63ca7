package txn

import (
	"path/filepath"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// The memory of a temporary table on disk is at least minimumTableCache, and else at most this part of the free memory.
const minimumTableCache, tableCacheDivisor = 512 << 10, 16

// temporarySpill is the storage of a TemporaryTable on disk.
type temporarySpill struct {
	// store is TemporaryTable.entries. Its own log stays empty.
	store *spilledChanges
	// undoLog has a deletion, an insertion or both for each uncommitted change. wasChanged marks the second of two.
	undoLog spilledLog
	epoch   *commit.Epoch
	// memorySize is the budget of store, and dataSize the size of its rows and index entries.
	memorySize, dataSize int64
}

// reserveSpace charges a row of addedSize bytes. It moves the table to disk if the table is large, or if
// little memory remains for the tables that are too small to move.
func (t *TemporaryTable) reserveSpace(addedSize int64) error {
	limit := t.manager.temporaryLimit
	size, freeSize := t.size+addedSize, limit-t.manager.temporarySize.Load()-addedSize
	isLarge := size >= 2*minimumSpillMemory && (size > limit/2 || freeSize < limit/4)
	if t.spill == nil && (isLarge || size >= 2*minimumTableCache && freeSize < 0) {
		// A table keeps its cache until it is dropped, so it takes only a small part of what the others have left.
		if err := t.moveToDisk(max(min(size/2, preferredSpillMemory, (freeSize+size)/tableCacheDivisor), minimumTableCache)); err != nil {
			return err
		}
	}
	if t.spill != nil {
		return t.spill.epoch.CheckSpace(true, t.spill.dataSize+t.spill.undoLog.getSize()+addedSize)
	}
	if t.addSize(addedSize) > limit {
		t.addSize(-addedSize)
		return sqlerror.New(sqlerror.TableFull, "The table '%s' is full: the temporary tables of all sessions may take %d bytes", t.definition.Name, limit)
	}
	return nil
}

// moveToDisk does nothing if the limit has no room for memorySize.
func (t *TemporaryTable) moveToDisk(memorySize int64) error {
	missingSize := max(memorySize-t.size, 0)
	if t.manager.temporarySize.Load()+missingSize > t.manager.temporaryLimit {
		return nil
	}
	epoch, err := t.manager.pipeline.Epoch()
	if err != nil {
		return err
	}
	directory := epoch.NewFilePath()
	store, err := spillChanges(t.entries.(*memoryChanges), directory, memorySize)
	if err != nil {
		return err
	}
	t.entries, t.spill = store, &temporarySpill{store: store, undoLog: newSpilledLog(filepath.Join(directory, "undo")), epoch: epoch, memorySize: memorySize, dataSize: t.size}
	t.addSize(missingSize)
	t.releaseMovedRows()
	return nil
}

// releaseMovedRows releases the memory from before moveToDisk, unless the transaction still holds changes of that time.
func (t *TemporaryTable) releaseMovedRows() {
	if t.heldChangeCount == 0 {
		t.addSize(t.spill.memorySize - t.size)
	}
}

// logChange appends a change of a table on disk to its undo log.
func (t *TemporaryTable) logChange(change *temporaryChange) {
	spill, tableID := t.spill, t.definition.ID
	if change.before != nil {
		spill.store.recordError(spill.undoLog.appendRecord(changeRecord{RowChange: logentry.RowChange{TableID: tableID, Key: change.oldKey, Before: change.before}}))
	}
	if change.after != nil {
		inserted := logentry.RowChange{TableID: tableID, Key: change.newKey, After: change.after}
		spill.store.recordError(spill.undoLog.appendRecord(changeRecord{inserted, undoRecord{wasChanged: change.before != nil}}))
	}
}

// undoLoggedChanges undoes the last count changes of the undo log. After a failure, every use of the table returns its error.
func (t *TemporaryTable) undoLoggedChanges(count int) {
	for count > 0 && t.entries.getError() == nil {
		record, err := t.spill.undoLog.removeLastRecord()
		if t.spill.store.recordError(err) {
			return
		}
		if t.replaceRow(record.Key, record.After, record.Key, record.Before); !record.wasChanged {
			count--
		}
	}
}
