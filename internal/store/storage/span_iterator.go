package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/transload/transload/internal/types/rowcodec"
)

// A record of a span has at most these entries and bytes.
const maxSpanEntryCount, maxSpanSize = 128, 4 << 10

// spanExtent is the first byte of the record of a span, and says which of its entries follow. Each is the sizes of its key without the
// prefix and of its value, in 16 bits each, and then those bytes.
type spanExtent = byte

const (
	// extentIsReverse is set if the entries descend from the end of the span.
	extentIsReverse spanExtent = 1 << iota
	// extentIsComplete is set if the span has no other entries.
	extentIsComplete
)

const spanEntryHeaderSize = 4

// spanBuffers are reused after Close.
type spanBuffers struct {
	lower, upper, key []byte
	// encoded has the record, and offsets locate its entries in the order of the scan.
	encoded []byte
	offsets []uint16
}

var spanBufferPool = sync.Pool{New: func() any { return new(spanBuffers) }}

// spanIterator yields the cached entries of a span, continues in the snapshot, and caches what it has read there.
type spanIterator struct {
	cache   *rowCache
	scanner uncachedScanner
	// version is that of the snapshot.
	version uint64
	// spanBuffers is nil after Close.
	*spanBuffers
	// index is that of the current entry in offsets, unless isUncached.
	index int
	// uncached is nil until it is needed.
	uncached Iterator
	err      error

	reverse, isComplete bool
	// isUncached is true while uncached has the current entry, and isRecording while that is the last one in encoded.
	isUncached, isRecording bool
	// hasGrown is true if encoded has more than the cache.
	hasGrown bool
}

// loadEntries copies the record of the span, if that is valid in the snapshot.
func (i *spanIterator) loadEntries(lower, upper []byte) {
	i.spanBuffers, i.index = spanBufferPool.Get().(*spanBuffers), -1
	i.lower, i.upper, i.key = append(i.lower[:0], lower...), append(i.upper[:0], upper...), append(i.key[:0], lower...)
	var direction spanExtent
	if i.reverse {
		direction = extentIsReverse
	}
	i.encoded, i.offsets = append(i.encoded[:0], direction), i.offsets[:0]
	key := newCacheKey(recordOfSpan, lower)
	shard := i.cache.records.lockShard(key)
	// The check follows the lookup, so that it covers the writes before a record that is newer than the snapshot.
	if record := shard.findRecord(key); record != nil && i.cache.isSpanUnchanged(lower, min(record.version(), i.version)) {
		extent := record.value()[0]
		if i.isComplete = extent&extentIsComplete != 0; i.isComplete || extent == direction {
			i.encoded = append(i.encoded[:0], record.value()...)
		}
	}
	shard.Unlock()
	for offset := uint16(1); int(offset) < len(i.encoded); {
		suffix, value := i.decodeEntry(offset)
		i.offsets, offset = append(i.offsets, offset), offset+uint16(spanEntryHeaderSize+len(suffix)+len(value))
	}
	if i.encoded[0]&extentIsReverse != direction {
		slices.Reverse(i.offsets)
	}
}

func (b *spanBuffers) decodeEntry(offset uint16) (suffix, value []byte) {
	entry := b.encoded[offset:]
	valueStart := spanEntryHeaderSize + binary.LittleEndian.Uint16(entry)
	valueEnd := valueStart + binary.LittleEndian.Uint16(entry[2:])
	return entry[spanEntryHeaderSize:valueStart], entry[valueStart:valueEnd:valueEnd]
}

// decodeKey overwrites the current key with that of the cached entry at index.
func (b *spanBuffers) decodeKey(index int) []byte {
	suffix, _ := b.decodeEntry(b.offsets[index])
	b.key = append(b.key[:len(b.lower)], suffix...)
	return b.key
}

func (i *spanIterator) Next() bool {
	switch {
	case i.err != nil:
		return false
	case i.isUncached:
		return i.recordMove(i.uncached.Next())
	case i.selectEntry(i.index + 1):
		return true
	case i.isComplete || !i.openUncached():
		return false
	}
	i.isRecording = true
	return i.recordMove(i.uncached.Seek(i.getUncachedBound()))
}

// getUncachedBound returns the argument of Seek that leads to the first entry that is not cached.
func (i *spanIterator) getUncachedBound() []byte {
	switch count := len(i.offsets); {
	case count > 0 && i.reverse:
		return i.decodeKey(count - 1)
	case count > 0:
		return append(i.decodeKey(count-1), 0)
	case i.reverse:
		return i.upper
	}
	return i.lower
}

func (i *spanIterator) Seek(key []byte) bool {
	if i.err != nil {
		return false
	}
	key = bytes.Clone(key) // It may be the current key, which the search overwrites.
	i.isUncached, i.isRecording = false, false
	if i.selectEntry(sort.Search(len(i.offsets), func(index int) bool { return bytes.Compare(i.decodeKey(index), key) >= 0 != i.reverse })) {
		return true
	}
	if i.isComplete || !i.openUncached() {
		return false
	}
	i.isRecording = bytes.Equal(key, i.getUncachedBound())
	return i.recordMove(i.uncached.Seek(key))
}

func (i *spanIterator) selectEntry(index int) (exists bool) {
	if i.index, exists = index, index < len(i.offsets); exists {
		i.decodeKey(index)
	}
	return exists
}

func (i *spanIterator) openUncached() bool {
	if i.uncached == nil {
		i.uncached, i.err = i.scanner.openIterator(i.lower, i.upper, i.reverse)
	}
	i.isUncached = i.err == nil
	return i.isUncached
}

// recordMove follows each move of i.uncached, and returns its result.
func (i *spanIterator) recordMove(isValid bool) bool {
	if !i.isRecording {
		return isValid
	}
	var suffix, value []byte
	if isValid {
		suffix, value = i.uncached.Key()[len(i.lower):], i.uncached.StoredValue()
	}
	switch {
	case i.uncached.Err() != nil:
		i.isRecording = false
	case !isValid:
		i.encoded[0] |= extentIsComplete
		i.isComplete, i.hasGrown, i.isRecording = true, true, false
	case len(i.offsets) == maxSpanEntryCount || len(i.encoded)+len(suffix)+len(value) > maxSpanSize || rowcodec.HasOutline(value):
		// The next scan of this length would need the seek anyway.
		i.hasGrown, i.isRecording = false, false
	default:
		i.offsets, i.hasGrown = append(i.offsets, uint16(len(i.encoded))), true
		i.encoded = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(i.encoded, uint16(len(suffix))), uint16(len(value)))
		i.encoded = append(append(i.encoded, suffix...), value...)
	}
	return isValid
}

func (i *spanIterator) Key() []byte {
	if i.isUncached {
		return i.uncached.Key()
	}
	return slices.Clip(i.key)
}

func (i *spanIterator) Value() []byte {
	if i.isUncached {
		return i.uncached.Value()
	}
	return i.StoredValue()
}

func (i *spanIterator) StoredValue() []byte {
	if i.isUncached {
		return i.uncached.StoredValue()
	}
	_, value := i.decodeEntry(i.offsets[i.index])
	return value
}

func (i *spanIterator) Err() error {
	if i.uncached != nil {
		return i.uncached.Err()
	}
	return i.err
}

func (i *spanIterator) Close() error {
	if i.uncached != nil {
		i.err, i.uncached = cmp.Or(i.err, i.uncached.Close()), nil
	}
	if i.spanBuffers == nil {
		return i.err
	}
	if i.hasGrown && i.err == nil {
		key := newCacheKey(recordOfSpan, i.lower)
		shard := i.cache.records.lockShard(key)
		shard.storeRecord(key, i.version, i.encoded)
		shard.Unlock()
	}
	spanBufferPool.Put(i.spanBuffers)
	i.spanBuffers = nil
	return i.err
}
