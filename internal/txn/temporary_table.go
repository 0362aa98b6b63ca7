package txn

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// temporaryEntryOverhead is charged to each row and index entry, on top of its bytes.
const temporaryEntryOverhead = 96

// TemporaryTable holds the rows and index entries of a temporary table. Only its session uses it, so it has no locks and
// no snapshots, and nothing of it reaches the log.
type TemporaryTable struct {
	// AutoIncrement is the largest AUTO_INCREMENT value used.
	AutoIncrement uint64

	manager    *Manager
	definition *catalog.Table
	entries    changeStore
	lastRowID  uint64
	// size includes the replaced rows that a rollback may restore. It is a part of manager.temporarySize until isDropped.
	size      int64
	isDropped bool
	// spill is nil while the table is in memory.
	spill *temporarySpill
	// heldChangeCount counts the changes whose images a transaction holds in memory.
	heldChangeCount int
}

// NewTemporaryTable returns an empty table, which must be closed or given to Session.SetTemporaryTables.
func (m *Manager) NewTemporaryTable(definition *catalog.Table) *TemporaryTable {
	return &TemporaryTable{manager: m, definition: definition, entries: &memoryChanges{tree: newChangeTree()}}
}

// Close releases the table's memory and files. Further calls do nothing.
func (t *TemporaryTable) Close() {
	t.addSize(-t.size)
	if t.spill != nil {
		t.spill.undoLog.clear()
	}
	t.entries.close()
	t.isDropped, t.entries = true, &memoryChanges{tree: newChangeTree()}
}

// Rename replaces the definition with one that differs only in names.
func (t *TemporaryTable) Rename(definition *catalog.Table) { t.definition = definition }

func (t *TemporaryTable) addSize(difference int64) (total int64) {
	t.size += difference
	return t.manager.temporarySize.Add(difference)
}

// getSize returns the memory of a row and its index entries.
func (t *TemporaryTable) getSize(key, encoded []byte) int64 {
	if encoded == nil {
		return 0
	}
	size := len(key) + len(encoded) + temporaryEntryOverhead
	for _, index := range t.definition.Indexes {
		if index.Kind != catalog.IndexRowHash {
			for _, entry := range (tableIndex{t.definition, index}).encodeEntries(key, encoded) {
				size += len(entry.Key) + len(entry.Value) + temporaryEntryOverhead
			}
		}
	}
	return int64(size)
}

// openReader returns the current entries. The caller must close it before the next change.
func (t *TemporaryTable) openReader() frozenChanges {
	if memory, isInMemory := t.entries.(*memoryChanges); isInMemory {
		return memory
	}
	return t.entries.freeze()
}

// VisitRows calls visit with each encoded row, in the order of the primary key.
func (t *TemporaryTable) VisitRows(visit func(encoded []byte) error) (err error) {
	lower, upper := rowcodec.IndexBounds(t.definition.Primary.ID)
	reader := t.openReader()
	defer reader.close()
	rows := reader.openCursor(lower, upper, false)
	for _, found := rows.Seek(nil); found && err == nil; _, found = rows.Next() {
		if encoded, isMissing := rows.Read(); !isMissing {
			err = visit(encoded)
		}
	}
	return cmp.Or(t.entries.getError(), err)
}

// Insert adds a row outside any transaction, or returns a *DuplicateKeyError.
func (t *TemporaryTable) Insert(row rowcodec.Row) error {
	_, err := t.write(nil, row)
	return ConvertError(cmp.Or(t.entries.getError(), err))
}

// temporaryChange is one insert, update or delete. The fields of an absent image are nil.
type temporaryChange struct {
	table                         *TemporaryTable
	oldKey, before, newKey, after []byte
	// isLogged means that it instead stands for consecutive changes in the undo log of a table on disk.
	isLogged bool
	// The transaction had startCount changes of temporary tables before it, and endCount after it.
	startCount, endCount int
	// isPermanent is set at the end of the statement if the table's engine has no transactions.
	isPermanent bool
}

// write replaces the row at oldKey with after. oldKey is nil for an insert, and after for a delete. An error of entries
// takes precedence over its result.
func (t *TemporaryTable) write(oldKey []byte, after rowcodec.Row) (written temporaryChange, err error) {
	written = temporaryChange{table: t, oldKey: bytes.Clone(oldKey)}
	if oldKey != nil {
		if written.before, _ = t.entries.findChange(oldKey); written.before == nil {
			return written, ErrRowNotFound
		}
	}
	if table := t.definition; after != nil {
		switch {
		case !table.HasRowID():
			written.newKey = rowcodec.AppendPrimaryKey(nil, table, after)
		case oldKey != nil:
			written.newKey = written.oldKey
		default:
			t.lastRowID++
			written.newKey = rowcodec.AppendRowIDKey(nil, table, t.lastRowID)
		}
		if err := t.checkUniqueness(oldKey, written.newKey, after); err != nil {
			return written, err
		}
		written.after = rowcodec.AppendRow(nil, table, after)
		if err := t.reserveSpace(t.getSize(written.newKey, written.after)); err != nil {
			return written, err
		}
		if column := table.FindAutoIncrementColumn(); column >= 0 {
			t.AutoIncrement = max(t.AutoIncrement, commit.GetAutoIncrementValue(&table.Columns[column].Type, after[column]))
		}
	}
	t.replaceRow(written.oldKey, written.before, written.newKey, written.after)
	return written, nil
}

func (t *TemporaryTable) checkUniqueness(oldKey, newKey []byte, row rowcodec.Row) (err error) {
	table := t.definition
	for _, index := range table.ListStoredIndexes() {
		otherKey := newKey
		if index != table.Primary {
			if !index.Unique || rowcodec.HasNullPart(table, index, row) {
				continue
			}
			if otherKey, err = t.findPrimaryKey(rowcodec.AppendRowPrefix(nil, table, index, row)); err != nil {
				return err
			} else if otherKey == nil {
				continue
			}
		}
		if other, exists := t.entries.findChange(otherKey); exists && !bytes.Equal(otherKey, oldKey) {
			return &DuplicateKeyError{Table: table, Index: index, Row: row, PrimaryKey: otherKey, ExistingRow: other}
		}
	}
	return nil
}

// findPrimaryKey returns that of the first index entry with prefix, or nil.
func (t *TemporaryTable) findPrimaryKey(prefix []byte) ([]byte, error) {
	reader := t.openReader()
	defer reader.close()
	entries := reader.openCursor(prefix, rowcodec.AppendPrefixEnd(nil, prefix), false)
	key, found := entries.Seek(nil)
	if !found {
		return nil, nil
	}
	value, _ := entries.Read()
	return rowcodec.PrimaryKeyFromIndexEntry(nil, t.definition, key, value)
}

func (t *TemporaryTable) replaceRow(oldKey, before, newKey, after []byte) {
	if t.spill != nil {
		t.spill.dataSize += t.getSize(newKey, after) - t.getSize(oldKey, before)
	}
	for _, index := range t.definition.Indexes {
		// The hash index serves only the change stream.
		if target := (tableIndex{t.definition, index}); index.Kind != catalog.IndexRowHash {
			for _, entry := range target.encodeEntries(oldKey, before) {
				t.entries.removeChange(entry.Key)
			}
			for _, entry := range target.encodeEntries(newKey, after) {
				t.entries.setChange(entry.Key, entry.Value)
			}
		}
	}
	if before != nil {
		t.entries.removeChange(oldKey)
	}
	if after != nil {
		t.entries.setChange(newKey, after)
	}
}

// release ends the change, and frees the memory of the image that the table no longer has.
func (c *temporaryChange) release(key, image []byte) {
	switch t := c.table; {
	case t.isDropped:
	case c.isLogged: // No earlier change of the table can be undone either.
		t.spill.undoLog.clear()
	case t.spill != nil:
		t.heldChangeCount--
		t.releaseMovedRows()
	default:
		t.heldChangeCount--
		t.addSize(-t.getSize(key, image))
	}
}

func (c *temporaryChange) keep() { c.release(c.oldKey, c.before) }

// undoTo lowers endCount to count.
func (c *temporaryChange) undoTo(count int) {
	switch {
	case c.isPermanent || c.table.isDropped:
		c.keep()
	case c.isLogged:
		c.table.undoLoggedChanges(c.endCount - count)
	default:
		c.table.replaceRow(c.newKey, c.after, c.oldKey, c.before)
		c.release(c.newKey, c.after)
	}
	c.endCount = count
}

// emptyStorage is the storage.Reader beneath a temporary table, and also its storage.Iterator.
type emptyStorage struct{}

func (emptyStorage) Get([]byte, []byte) ([]byte, bool, error) {
	return nil, false, errors.New("an index of a temporary table has an entry for a missing row")
}
func (e emptyStorage) NewIterator(_, _ []byte) (storage.Iterator, error)        { return e, nil }
func (e emptyStorage) NewReverseIterator(_, _ []byte) (storage.Iterator, error) { return e, nil }
func (emptyStorage) Next() bool                                                 { return false }
func (emptyStorage) Seek([]byte) bool                                           { return false }
func (emptyStorage) Key() []byte                                                { return nil }
func (emptyStorage) Value() []byte                                              { return nil }
func (emptyStorage) StoredValue() []byte                                        { return nil }
func (emptyStorage) Err() error                                                 { return nil }
func (emptyStorage) Close() error                                               { return nil }
