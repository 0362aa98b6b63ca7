package txn

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/command"
	"github.com/transload/transload/internal/rowcodec"
)

// change is a row or an index entry of the transaction. A nil value is a deleted row.
type change struct{ key, value []byte }

type changeTree = btree.BTreeG[change]

// changeSet holds the uncommitted changes of a transaction.
type changeSet struct {
	// log is in execution order, and undo has one element for each of its elements.
	log  []command.RowChange
	undo []undoRecord
	size int
	// tree holds the last version of each changed row. For each index in indexes it also holds the
	// entries of all those rows, changed or not; the stored entries of those rows are then ignored.
	// That is right for any snapshot, whichever version of a row the snapshot has.
	tree    *changeTree
	indexes []tableIndex
}

type undoRecord struct {
	// wasChanged is true if the tree had the row before.
	wasChanged bool
	size       int
}

type tableIndex struct {
	table *catalog.Table
	index *catalog.Index
}

// getChangedRow looks key up in tree, which may be nil.
func getChangedRow(tree *changeTree, key []byte) (row []byte, isChanged bool) {
	if tree == nil {
		return nil, false
	}
	found, isChanged := tree.Get(change{key: key})
	return found.value, isChanged
}

// add appends a change, whose images the caller has decoded or encoded before.
func (c *changeSet) add(row command.RowChange, size int) {
	if c.tree == nil {
		c.tree = btree.NewBTreeGOptions(func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 },
			btree.Options{Degree: 8, NoLocks: true})
	}
	previous, wasChanged := c.tree.Set(change{row.Key, row.After})
	c.replaceEntries(c.indexes, row.TableID, row.Key, previous.value, row.After)
	c.log, c.undo = append(c.log, row), append(c.undo, undoRecord{wasChanged, size})
	c.size += size
}

// truncate undoes all but the first length changes.
func (c *changeSet) truncate(length int) {
	for i := len(c.log) - 1; i >= length; i-- {
		row := c.log[i]
		var restored []byte
		if c.undo[i].wasChanged {
			restored = row.Before
			c.tree.Set(change{row.Key, restored})
		} else {
			c.tree.Delete(change{key: row.Key})
		}
		c.replaceEntries(c.indexes, row.TableID, row.Key, row.After, restored)
		c.size -= c.undo[i].size
	}
	clear(c.log[length:])
	c.log, c.undo = c.log[:length], c.undo[:length]
}

// replaceEntries replaces, in the tree, the entries of one version of a row with those of another.
func (c *changeSet) replaceEntries(indexes []tableIndex, tableID uint32, key, oldRow, newRow []byte) {
	for _, target := range indexes {
		if target.table.ID != tableID {
			continue
		}
		if oldRow != nil {
			c.tree.Delete(target.encodeEntry(key, oldRow))
		}
		if newRow != nil {
			c.tree.Set(target.encodeEntry(key, newRow))
		}
	}
}

func (i tableIndex) encodeEntry(primaryKey, encoded []byte) change {
	var buffer [32]rowcodec.Value
	row, err := rowcodec.DecodeRow(buffer[:0], i.table, encoded)
	if err != nil {
		panic("txn: a row that the transaction encoded does not decode: " + err.Error())
	}
	key, value := rowcodec.AppendIndexEntry(nil, i.table, i.index, row, primaryKey)
	return change{key, value}
}

// freeze returns a copy of the tree that has the entries of index and that later changes do not affect.
func (c *changeSet) freeze(table *catalog.Table, index *catalog.Index) *changeTree {
	if index.ID != table.Primary.ID && !slices.ContainsFunc(c.indexes, func(i tableIndex) bool { return i.index.ID == index.ID }) {
		added := []tableIndex{{table, index}}
		c.indexes = append(c.indexes, added...)
		lower, upper := rowcodec.IndexBounds(table.Primary.ID)
		c.tree.Copy().Ascend(change{key: lower}, func(row change) bool {
			if bytes.Compare(row.key, upper) >= 0 {
				return false
			}
			c.replaceEntries(added, table.ID, row.key, nil, row.value)
			return true
		})
	}
	return c.tree.Copy()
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
