package txn

import (
	"bytes"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// temporaryEntryOverhead is charged to each row and index entry, on top of its bytes.
const temporaryEntryOverhead = 96

// TemporaryTable holds the rows and index entries of a temporary table in memory. Only its session uses it, so it has no locks and
// no snapshots, and nothing of it reaches the log.
type TemporaryTable struct {
	// AutoIncrement is the largest AUTO_INCREMENT value used.
	AutoIncrement uint64

	manager    *Manager
	definition *catalog.Table
	entries    memoryChanges
	lastRowID  uint64
	// size includes the replaced rows that a rollback may restore. It is a part of manager.temporarySize until isDropped.
	size      int64
	isDropped bool
}

// NewTemporaryTable returns an empty table, which must be closed or given to Session.SetTemporaryTables.
func (m *Manager) NewTemporaryTable(definition *catalog.Table) *TemporaryTable {
	return &TemporaryTable{manager: m, definition: definition, entries: memoryChanges{tree: newChangeTree()}}
}

// Close releases the table's memory. Further calls do nothing.
func (t *TemporaryTable) Close() {
	t.addSize(-t.size)
	t.isDropped, t.entries = true, memoryChanges{tree: newChangeTree()}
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
			entryKey, entryValue := tableIndex{t.definition, index}.encodeEntry(key, encoded)
			size += len(entryKey) + len(entryValue) + temporaryEntryOverhead
		}
	}
	return int64(size)
}

// VisitRows calls visit with each encoded row, in the order of the primary key.
func (t *TemporaryTable) VisitRows(visit func(encoded []byte) error) (err error) {
	lower, upper := rowcodec.IndexBounds(t.definition.Primary.ID)
	rows := t.entries.openCursor(lower, upper, false)
	for _, found := rows.Seek(nil); found && err == nil; _, found = rows.Next() {
		encoded, _ := rows.Read()
		err = visit(encoded)
	}
	return err
}

// Insert adds a row outside any transaction, or returns a *DuplicateKeyError.
func (t *TemporaryTable) Insert(row rowcodec.Row) error {
	_, err := t.write(nil, row)
	return err
}

// temporaryChange is one insert, update or delete. The fields of an absent image are nil.
type temporaryChange struct {
	table                         *TemporaryTable
	oldKey, before, newKey, after []byte
	// isPermanent is set at the end of the statement if the table's engine has no transactions.
	isPermanent bool
}

// write replaces the row at oldKey with after. oldKey is nil for an insert, and after for a delete.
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
		if size := t.getSize(written.newKey, written.after); t.addSize(size) > t.manager.temporaryLimit {
			t.addSize(-size)
			return written, sqlerror.New(sqlerror.TableFull, "The table '%s' is full: the temporary tables of all sessions may take %d bytes", table.Name, t.manager.temporaryLimit)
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
			prefix := rowcodec.AppendRowPrefix(nil, table, index, row)
			entries := t.entries.openCursor(prefix, rowcodec.AppendPrefixEnd(nil, prefix), false)
			key, found := entries.Seek(nil)
			if !found {
				continue
			}
			value, _ := entries.Read()
			if otherKey, err = rowcodec.PrimaryKeyFromIndexEntry(nil, table, key, value); err != nil {
				return err
			}
		}
		if other, exists := t.entries.findChange(otherKey); exists && !bytes.Equal(otherKey, oldKey) {
			return &DuplicateKeyError{Table: table, Index: index, Row: row, PrimaryKey: otherKey, ExistingRow: other}
		}
	}
	return nil
}

func (t *TemporaryTable) replaceRow(oldKey, before, newKey, after []byte) {
	for _, index := range t.definition.Indexes {
		// The hash index serves only the change stream.
		if target := (tableIndex{t.definition, index}); index.Kind != catalog.IndexRowHash {
			if before != nil {
				entryKey, _ := target.encodeEntry(oldKey, before)
				t.entries.removeChange(entryKey)
			}
			if after != nil {
				t.entries.setChange(target.encodeEntry(newKey, after))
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

// keep releases the memory of the replaced row.
func (c *temporaryChange) keep() {
	if !c.table.isDropped {
		c.table.addSize(-c.table.getSize(c.oldKey, c.before))
	}
}

func (c *temporaryChange) undo() {
	if c.isPermanent {
		c.keep()
	} else if !c.table.isDropped {
		c.table.replaceRow(c.newKey, c.after, c.oldKey, c.before)
		c.table.addSize(-c.table.getSize(c.newKey, c.after))
	}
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
