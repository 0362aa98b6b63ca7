package storage

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// A span is the keys that share a prefix, as those of an equality on an index do. The row cache holds the entries that the last scan of
// a short span has read. A write does not find those records. It marks the write slots of some prefixes of its key, and a record is
// valid while a watched prefix of its own is unmarked.

const (
	// indexSlotCount is the length of the arrays whose elements the indexes share by their ID.
	indexSlotCount = 1 << 14
	// From preferredLengthCount watched lengths on, an index gains only shorter ones. Each costs every write a mark.
	preferredLengthCount = 4
	maxWatchedLength     = poolPrefixSize + 63
)

// watchedPrefixes says which prefixes of a written key get a mark.
type watchedPrefixes struct {
	// mutex is held while a batch is recorded, and while a length is added. recordedVersion is that of the last batch.
	mutex           sync.Mutex
	recordedVersion uint64
	indexes         [indexSlotCount]watchedLengths
}

type watchedLengths struct {
	// mask has bit n if the prefixes of length poolPrefixSize+n are marked by every write after version. version is stored first.
	mask, version atomic.Uint64
}

// getIndexSlot requires a key of at least poolPrefixSize bytes.
func getIndexSlot(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) % indexSlotCount }

func (w *watchedPrefixes) getLengths(key []byte) *watchedLengths {
	return &w.indexes[getIndexSlot(key)]
}

// markPrefixes requires c.prefixes.mutex.
func (c *rowCache) markPrefixes(key []byte, version uint64) {
	if len(key) <= poolPrefixSize {
		return
	}
	for mask := c.prefixes.getLengths(key).mask.Load(); mask != 0; mask &= mask - 1 {
		if length := poolPrefixSize + bits.TrailingZeros64(mask); length <= len(key) {
			c.markWritten(xxhash.Sum64(key[:length]), version)
		}
	}
}

// isSpanUnchanged reports whether it is known that no key with prefix was written after version. It makes later writes mark prefix,
// unless that would mean waiting for one.
func (c *rowCache) isSpanUnchanged(prefix []byte, version uint64) bool {
	lengths, bit := c.prefixes.getLengths(prefix), uint64(1)<<(min(len(prefix), maxWatchedLength)-poolPrefixSize)
	mask := lengths.mask.Load()
	if mask&bit == 0 && (mask&(bit-1) == 0 || bits.OnesCount64(mask) < preferredLengthCount) && c.prefixes.mutex.TryLock() {
		lengths.version.Store(c.prefixes.recordedVersion)
		mask = lengths.mask.Or(bit) | bit
		c.prefixes.mutex.Unlock()
	}
	if mask &= bit | (bit - 1); mask == 0 {
		return false
	}
	slot := c.getWriteSlot(xxhash.Sum64(prefix[:poolPrefixSize+bits.Len64(mask)-1]))
	return max(c.getStableVersion(slot.Load()), lengths.version.Load()) <= version
}

// isSpan reports whether [lower, upper) is the keys of a part of an index that start with lower.
func isSpan(lower, upper []byte) bool {
	last := len(upper) - 1
	return last >= poolPrefixSize && last < len(lower) && int(lower[last])+1 == int(upper[last]) && bytes.Equal(lower[:last], upper[:last]) &&
		bytes.Count(lower[last+1:], []byte{0xFF}) == len(lower)-len(upper)
}

// uncachedScanner opens the iterators of a snapshot without the row cache.
type uncachedScanner interface {
	openIterator(lower, upper []byte, reverse bool) (Iterator, error)
}

// openIterator is OpenIterator on the snapshot at version, which scanner reads. c may be nil.
func (c *rowCache) openIterator(scanner uncachedScanner, version uint64, lower, upper []byte, reverse bool) (Iterator, error) {
	if c != nil && upper != nil && c.tracer.isRecording.Load() {
		c.tracer.recordRead(TracedRead{lower, upper, reverse})
	}
	if c == nil || !isSpan(lower, upper) || !c.isSpanUnchanged(lower, version) {
		return scanner.openIterator(lower, upper, reverse)
	}
	iterator := &spanIterator{cache: c, scanner: scanner, version: version, reverse: reverse}
	iterator.loadEntries(lower, upper)
	return iterator, nil
}

// NewIterator implements Reader.
func (s Snapshot) NewIterator(lower, upper []byte) (Iterator, error) {
	return s.rows.Load().openIterator(s.pebbleReader, s.version, lower, upper, false)
}

// NewReverseIterator implements Reader.
func (s Snapshot) NewReverseIterator(lower, upper []byte) (Iterator, error) {
	return s.rows.Load().openIterator(s.pebbleReader, s.version, lower, upper, true)
}
