package txn

import (
	"bytes"
	"slices"

	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A cursor hides the stored entries of the rows that its transaction has changed, and merges in the entries that those rows have now.
// The merge needs a frozen copy of the changes with the entries of that index. A check of a unique value or a foreign key avoids
// the copy if the transaction has added no entry to its range: it then only has to hide entries.

// trackedChanges remembers the position of a storage.Changes.
type trackedChanges struct {
	storage.Changes
	// key is nil at the end.
	key []byte
}

func (c *trackedChanges) Seek(key []byte) ([]byte, bool) { return c.recordKey(c.Changes.Seek(key)) }

func (c *trackedChanges) Next() ([]byte, bool) { return c.recordKey(c.Changes.Next()) }

func (c *trackedChanges) recordKey(key []byte, found bool) ([]byte, bool) {
	if c.key = nil; found {
		c.key = key
	}
	return key, found
}

// isEntryHidden reports whether the iterator is at a stored entry that the transaction has removed. c.primaryKey is that of the entry.
func (c *Cursor) isEntryHidden() bool {
	if c.changes != nil {
		if c.isPrimary || bytes.Equal(c.ownEntries.key, c.iterator.Key()) {
			return false
		}
		_, isChanged := c.changes.findChange(c.primaryKey)
		return isChanged
	}
	if !c.checksEachEntry {
		return false
	}
	row, isChanged := findChange(c.transaction.changes.store, c.primaryKey)
	if !isChanged || row == nil || c.isPrimary {
		return isChanged && row == nil
	}
	return !slices.ContainsFunc(tableIndex{c.table, c.index}.encodeEntries(c.primaryKey, row), func(entry rowcodec.Entry) bool { return bytes.Equal(entry.Key, c.iterator.Key()) })
}

// isFirstLockOfValue reports whether granted, for key of a unique value, shows that the transaction has not written that value yet.
func (s *lockScope) isFirstLockOfValue(key []byte, granted grant) bool {
	return granted.lock != nil && granted.previous == 0 && (s.spilled == nil || s.spilled.valueLocks == nil || !s.spilled.valueLocks.mayContainKey(key))
}
