package storage

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/coocood/freecache"
)

const (
	// rowCacheDivisor sets the part of Options.MemoryBudget that the rowCache takes from the block cache.
	rowCacheDivisor = 6
	// bytesPerWriteSlot is the memory of a rowCache for each of its write slots.
	bytesPerWriteSlot = 256
	// maxCachedValueSize excludes the rows that fill a block of the block cache by themselves.
	maxCachedValueSize = 16 << 10
	versionSize        = 8
	// mayBeCachedFlag marks a write slot of which a key has been cached. Versions are even.
	mayBeCachedFlag = 1
)

// rowCache answers point lookups without a search of every sorted run. It holds the newest version of recently read rows, and
// ranges in which new keys are being inserted.
//
// Invariant: before a write becomes visible, its version is in the slot of each of its keys, or in clearedVersion, and cached rows
// that it changes are replaced. So a key has had one value from getStableVersion through every existing snapshot.
type rowCache struct {
	// rows maps a key to the version from which its value is valid, followed by that value, which may be compressed.
	rows *freecache.Cache
	// writeSlots holds, by the hash of a key, the version of the last write and mayBeCachedFlag.
	writeSlots []atomic.Uint64
	// clearedVersion is that of the last write of unknown keys.
	clearedVersion atomic.Uint64
	// stripes order the changes of rows, by the index of the key's slot.
	stripes [64]rowCacheStripe
	gaps    insertionGaps
}

type rowCacheStripe struct {
	sync.Mutex
	buffer []byte
}

func newRowCache(size int64) *rowCache {
	// The rest is for the slots and the hash table of rows.
	return &rowCache{rows: freecache.NewCache(int(size - size/5)), writeSlots: make([]atomic.Uint64, size/bytesPerWriteSlot+1)}
}

func (c *rowCache) locateKey(key []byte) (*atomic.Uint64, *rowCacheStripe) {
	index := xxhash.Sum64(key) % uint64(len(c.writeSlots))
	return &c.writeSlots[index], &c.stripes[index%uint64(len(c.stripes))]
}

func (c *rowCache) getStableVersion(slotValue uint64) uint64 {
	return max(slotValue&^mayBeCachedFlag, c.clearedVersion.Load())
}

// searchFunction is Reader.Get without the row cache.
type searchFunction func(dst, key []byte) (value []byte, found bool, err error)

// readKey is Reader.Get on snapshot, which search reads. c may be nil.
func (c *rowCache) readKey(snapshot pebbleReader, search searchFunction, dst, key []byte) (value []byte, found bool, err error) {
	if c == nil {
		return search(dst, key)
	}
	// The only error is that of an absent entry.
	_ = c.rows.GetFn(key, func(entry []byte) error {
		if version := binary.LittleEndian.Uint64(entry); version <= snapshot.version && version >= c.clearedVersion.Load() {
			value, err = appendValue(dst, key, entry[versionSize:])
			found = true
		}
		return nil
	})
	if found {
		return value, err == nil, err
	}
	slot, stripe := c.locateKey(key)
	if gap := c.gaps.findGap(key); gap != nil && c.getStableVersion(slot.Load()) <= min(gap.version, snapshot.version) {
		return dst, false, nil
	}
	switch value, found, err = search(dst, key); {
	case err == nil && !found:
		err = c.gaps.recordAbsentKey(snapshot, key)
	case err == nil && len(value)-len(dst) <= maxCachedValueSize:
		stripe.Lock()
		defer stripe.Unlock()
		// A write that follows the flag also follows the insertion, because it then waits for the stripe.
		if version := c.getStableVersion(slot.Or(mayBeCachedFlag)); version <= snapshot.version {
			c.storeRow(stripe, key, value[len(dst):], version)
		}
	}
	return value, found, err
}

// containsKey also accepts a nil c.
func (c *rowCache) containsKey(key []byte) bool {
	return c != nil && c.rows.PeekFn(key, func([]byte) error { return nil }) == nil
}

// storeRow requires the lock of stripe.
func (c *rowCache) storeRow(stripe *rowCacheStripe, key, value []byte, version uint64) {
	stripe.buffer = append(binary.LittleEndian.AppendUint64(stripe.buffer[:0], version), value...)
	if c.rows.Set(key, stripe.buffer, 0) != nil { // The row is too large for a cache of this size.
		c.rows.Del(key)
	}
}

// recordBatch precedes the commit of batch, after which the database has version. c may be nil.
func (c *rowCache) recordBatch(batch *pebble.Batch, version uint64) error {
	for reader := batch.Reader(); c != nil && len(reader) > 0; {
		kind, _, _, _, err := reader.Next()
		if err != nil || kind == pebble.InternalKeyKindRangeDelete {
			c.recordUnknownKeys(version)
			return err
		}
	}
	for reader := batch.Reader(); c != nil && len(reader) > 0; {
		kind, key, value, _, _ := reader.Next()
		slot, stripe := c.locateKey(key)
		previous := slot.Load()
		for !slot.CompareAndSwap(previous, version|previous&mayBeCachedFlag) {
			previous = slot.Load()
		}
		if previous&mayBeCachedFlag == 0 {
			continue
		}
		stripe.Lock()
		if kind != pebble.InternalKeyKindSet || len(value) > maxCachedValueSize {
			c.rows.Del(key)
		} else if c.containsKey(key) {
			c.storeRow(stripe, key, value, version)
		}
		stripe.Unlock()
	}
	return nil
}

// recordUnknownKeys is recordBatch for a write that may change any key.
func (c *rowCache) recordUnknownKeys(version uint64) {
	if c != nil {
		c.clearedVersion.Store(version)
	}
}
