// Package storage is the ordered key-value store of one member: Pebble without a write-ahead log,
// and the sstables that it ingests.
package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// FirstDataByte is the smallest first byte of a row or index key. Smaller keys are metadata.
const FirstDataByte = 0x10

// Reader reads one consistent state.
type Reader interface {
	// Get appends the value of key to dst. It returns dst unchanged if key is absent.
	Get(dst, key []byte) (value []byte, found bool, err error)
	// NewIterator returns the keys of [lower, upper) in ascending order. A nil bound is unlimited.
	NewIterator(lower, upper []byte) (Iterator, error)
	// NewReverseIterator returns the keys of [lower, upper) in descending order.
	NewReverseIterator(lower, upper []byte) (Iterator, error)
}

// UnjoinedReader is implemented by the Readers that can skip the large cells of a separated row.
type UnjoinedReader interface {
	// GetUnjoined is Get, except that it does not join a row; see rowcodec.IsSeparatedRow and AppendRow.
	GetUnjoined(dst, key []byte) (value []byte, found bool, err error)
}

// Iterator moves through keys in one direction. It starts before its first key. Key and Value are
// valid until the next move, and must not be modified.
type Iterator interface {
	// Next moves to the next key. After false, the caller must check Err or Close.
	Next() bool
	// Seek moves to the first key >= key, or in a reverse iterator to the first key < key. It may
	// move backward; a short move forward is much cheaper than a Get.
	Seek(key []byte) bool
	Key() []byte
	// Value returns nil if the read fails, and Err then returns the cause.
	Value() []byte
	// StoredValue is Value, except that it does not decompress or join a row; see rowcodec.HasOutline and AppendRow.
	StoredValue() []byte
	Err() error
	// Close releases the iterator and returns Err.
	Close() error
}

// pebbleReader adapts a Pebble database or snapshot.
type pebbleReader struct {
	reader pebble.Reader
	// cache is nil unless reader is a snapshot, which includes the writes up to version.
	cache   *emptyRangeCache
	version uint64
	// hidesLargeCells makes an iterator without an upper bound end before the keys of large cells.
	hidesLargeCells bool
}

func (r pebbleReader) Get(dst, key []byte) ([]byte, bool, error) {
	return readRow(r.GetUnjoined, dst, key)
}

func (r pebbleReader) GetUnjoined(dst, key []byte) ([]byte, bool, error) {
	value, closer, err := r.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return dst, false, nil
	}
	if err != nil {
		return dst, false, err
	}
	value, err = appendDecompressed(dst, key, value)
	return value, err == nil, errors.Join(err, closer.Close())
}

func (r pebbleReader) NewIterator(lower, upper []byte) (Iterator, error) {
	return r.openIterator(lower, upper, false)
}

func (r pebbleReader) NewReverseIterator(lower, upper []byte) (Iterator, error) {
	return r.openIterator(lower, upper, true)
}

// NewUnjoinedIterator is NewIterator, except that it joins no row. A copy of all its keys and values is a copy of the database.
func (d *DB) NewUnjoinedIterator(lower, upper []byte) (Iterator, error) {
	iterator, err := d.NewIterator(lower, upper)
	if err == nil {
		iterator.(*pebbleIterator).isUnjoined = true
	}
	return iterator, err
}

func (r pebbleReader) openIterator(lower, upper []byte, reverse bool) (Iterator, error) {
	if upper != nil && bytes.Compare(lower, upper) > 0 {
		lower = upper
	}
	options := pebble.IterOptions{LowerBound: lower, UpperBound: upper}
	if upper == nil && r.hidesLargeCells && bytes.Compare(lower, inlineLimitKey) < 0 {
		options.UpperBound = inlineLimitKey
	}
	iterator, err := r.reader.NewIter(&options)
	if err != nil {
		return nil, err
	}
	opened := &pebbleIterator{iterator: iterator}
	opened.reset(r, lower, upper, reverse)
	return opened, nil
}
