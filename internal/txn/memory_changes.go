package txn

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// change is a row or an index entry of the transaction. A nil value is a deleted row.
type change struct{ key, value []byte }

// memoryChanges is the changeStore of a transaction that fits in memory, and without its log also its frozenChanges.
type memoryChanges struct {
	// undo has one element for each element of log.
	log  []logentry.RowChange
	undo []undoRecord
	// tree is nil until the first change.
	tree *btree.BTreeG[change]
}

func newChangeTree() *btree.BTreeG[change] {
	return btree.NewBTreeGOptions(func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 }, btree.Options{Degree: 8, NoLocks: true})
}

func (m *memoryChanges) findChange(key []byte) (value []byte, isChanged bool) {
	found, isChanged := m.tree.Get(change{key: key})
	return found.value, isChanged
}

func (m *memoryChanges) visitRows(visit func([]logentry.RowChange) error) error {
	startIndex, size := 0, 0
	for index, row := range m.log {
		if size += m.undo[index].size; size >= rowChunkSize && !row.KeyChanged || index == len(m.log)-1 {
			if err := visit(m.log[startIndex : index+1]); err != nil {
				return err
			}
			startIndex, size = index+1, 0
		}
	}
	return nil
}

func (m *memoryChanges) setChange(key, value []byte) { m.swapChange(key, value) }

func (m *memoryChanges) swapChange(key, value []byte) (previous []byte, wasChanged bool) {
	if m.tree == nil {
		m.tree = newChangeTree()
	}
	replaced, wasChanged := m.tree.Set(change{key, value})
	return replaced.value, wasChanged
}

func (m *memoryChanges) removeChange(key []byte) { m.tree.Delete(change{key: key}) }

func (m *memoryChanges) freeze() frozenChanges { return &memoryChanges{tree: m.tree.Copy()} }

func (m *memoryChanges) appendRecord(record changeRecord) {
	const typicalChangeCount = 24
	// Most transactions have either one change or some dozens.
	if len(m.log) == 2 {
		m.log, m.undo = slices.Grow(m.log, typicalChangeCount), slices.Grow(m.undo, typicalChangeCount)
	}
	m.log, m.undo = append(m.log, record.RowChange), append(m.undo, record.undoRecord)
}

func (m *memoryChanges) removeLastRecord() changeRecord {
	last := len(m.log) - 1
	record := changeRecord{m.log[last], m.undo[last]}
	m.log[last] = logentry.RowChange{}
	m.log, m.undo = m.log[:last], m.undo[:last]
	return record
}

func (*memoryChanges) getError() error { return nil }

func (*memoryChanges) close() {}

func (m *memoryChanges) openCursor(lower, upper []byte, reverse bool) storage.Changes {
	return &treeCursor{iterator: m.tree.Iter(), lower: lower, upper: upper, reverse: reverse}
}

// treeCursor is the storage.Changes of the keys [lower, upper) of a frozen tree.
type treeCursor struct {
	iterator     btree.IterG[change]
	lower, upper []byte
	reverse      bool
}

func (c *treeCursor) Seek(key []byte) ([]byte, bool) {
	if !c.reverse {
		if bytes.Compare(key, c.lower) < 0 {
			key = c.lower
		}
		return c.checkBounds(c.iterator.Seek(change{key: key}))
	}
	if key == nil || bytes.Compare(key, c.upper) > 0 {
		key = c.upper
	}
	if c.iterator.Seek(change{key: key}) {
		return c.Next()
	}
	return c.checkBounds(c.iterator.Last())
}

func (c *treeCursor) Next() ([]byte, bool) {
	if c.reverse {
		return c.checkBounds(c.iterator.Prev())
	}
	return c.checkBounds(c.iterator.Next())
}

func (c *treeCursor) checkBounds(isValid bool) ([]byte, bool) {
	if !isValid {
		return nil, false
	}
	key := c.iterator.Item().key
	return key, bytes.Compare(key, c.lower) >= 0 && bytes.Compare(key, c.upper) < 0
}

func (c *treeCursor) Read() (value []byte, isDeleted bool) {
	value = c.iterator.Item().value
	return value, value == nil
}
