package storage

import (
	"cmp"
	"iter"
)

// VisitKeys looks up keys, best in ascending order, and calls visit with the position and value of each,
// until visit returns false. A value is valid only during the call. On a Snapshot the lookups share one
// iterator, which opens each sstable once instead of once per key.
func VisitKeys(reader Reader, keys iter.Seq2[int, []byte], visit func(index int, value []byte, found bool) bool) (err error) {
	var buffer []byte
	get := func(key []byte) (_ []byte, found bool, err error) {
		buffer, found, err = reader.Get(buffer[:0], key)
		return buffer, found, err
	}
	if snapshot, isSnapshot := reader.(*Snapshot); isSnapshot {
		// Like Get, the iterator skips the filters of the last level: they are too large to stay cached.
		iterator, openError := snapshot.reader.NewIter(nil)
		if openError != nil {
			return openError
		}
		rows := &pebbleIterator{iterator: iterator}
		defer func() { err = cmp.Or(err, rows.Close()) }()
		get = func(key []byte) (value []byte, found bool, _ error) {
			// A key is its own prefix, so this finds exactly key or nothing.
			if found = rows.checkMove(iterator.SeekPrefixGE(key)); found {
				value = rows.Value()
			}
			return value, found, rows.err
		}
	}
	for index, key := range keys {
		value, found, err := get(key)
		if err != nil || !visit(index, value, found) {
			return err
		}
	}
	return nil
}
