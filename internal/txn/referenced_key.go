package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// In InnoDB, a foreign key check through a secondary index locks only the entry, so it does not wait for a change of other columns.
// Here such a row has a second lock for its referenced keys. A check that finds the row locked takes that one instead, and a
// writer takes it exclusively before it removes a referenced entry. A duplicate in a unique index keeps only that lock too.

func getReferencedKeyLock(primaryKey []byte) []byte {
	return append([]byte(uniqueLockPrefix), primaryKey...)
}

// listReferencedIndexes returns the secondary indexes of table that foreign keys search.
func listReferencedIndexes(schema *catalog.Catalog, table *catalog.Table) (indexes []*catalog.Index) {
	for _, reference := range schema.ReferencingForeignKeys(table) {
		if columns, isFound := table.FindColumns(reference.ForeignKey.ReferencedColumns); isFound {
			if index := table.FindIndexStartingWith(columns); index != nil && index != table.Primary {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

func (s *lockingScan) canLockReferencedKey() bool {
	return s.options.ChecksExistence && slices.ContainsFunc(s.state.referencedIndexes, func(index *catalog.Index) bool { return index.ID == s.index.ID })
}

// keepOnlyKeyLock replaces the shared lock that the scan took on its row, a duplicate in a unique index, with the lock of its keys.
func (s *lockingScan) keepOnlyKeyLock(ctx context.Context) error {
	t := s.transaction
	if s.returned.lock == nil || s.options.Lock != LockShared {
		return nil
	}
	s.state.locks.hasDuplicateKeyLocks.Store(true)
	_, err := t.lockRow(ctx, getReferencedKeyLock(s.primaryKey), modeShared, t.options.LockWaitTimeout)
	if err == nil {
		t.unlockRow(s.returned)
	}
	return err
}

func (w *rowWrite) lockReferencedKeys(ctx context.Context) error {
	removesEntry := func(index *catalog.Index) bool {
		return !bytes.Equal(w.oldKey, w.newKey) || !rowcodec.EqualParts(index, w.before, w.after)
	}
	removesUniqueEntry := func(index *catalog.Index) bool { return index.Unique && removesEntry(index) }
	if w.before == nil || !slices.ContainsFunc(w.state.referencedIndexes, removesEntry) &&
		(!w.state.locks.hasDuplicateKeyLocks.Load() || !slices.ContainsFunc(w.state.table.Indexes, removesUniqueEntry)) {
		return nil
	}
	_, err := w.transaction.lockRow(ctx, getReferencedKeyLock(w.oldKey), modeExclusive, w.transaction.options.LockWaitTimeout)
	return err
}
