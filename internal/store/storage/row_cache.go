package storage

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// rowCacheDivisor sets the part of Options.MemoryBudget that the rowCache takes from the block cache.
	rowCacheDivisor = 6
	// bytesPerWriteSlot is the memory of a rowCache for each of its write slots.
	bytesPerWriteSlot, writeSlotSize = 256, 8
	// maxCachedValueSize excludes the rows that fill a block of the block cache by themselves.
	maxCachedValueSize = 16 << 10
	// mayBeCachedFlag marks a write slot of which a key has been cached. Versions are even.
	mayBeCachedFlag = 1
)

// rowCache serves lookups and short scans without a search of every sorted run. It holds the newest version of recently read rows and
// spans, and ranges in which new keys are being inserted.
//
// Invariant: before a write becomes visible, its version is in the slot of each of its keys, or in clearedVersion, and cached rows
// that it changes are replaced. So a key has had one value from getStableVersion through every existing snapshot.
type rowCache struct {
	// records has the unjoined value of a key, which may be compressed, with the version from which it is valid.
	records ringCache
	// writeSlots holds, by the hash of a key, the version of the last write and mayBeCachedFlag.
	writeSlots []atomic.Uint64
	// clearedVersion is that of the last write of unknown keys.
	clearedVersion   atomic.Uint64
	gaps             insertionGaps
	prefixes         watchedPrefixes
	readAroundScores [indexSlotCount]atomic.Int32
	tracer           readTracer
}

func newRowCache(size int64) *rowCache {
	slotCount := size/bytesPerWriteSlot + 1
	return &rowCache{records: newRingCache(size - slotCount*writeSlotSize), writeSlots: make([]atomic.Uint64, slotCount)}
}

func newCacheKey(kind recordKind, key []byte) cacheKey { return cacheKey{kind, key, xxhash.Sum64(key)} }

func (c *rowCache) getWriteSlot(hash uint64) *atomic.Uint64 {
	return &c.writeSlots[selectIndex(hash, len(c.writeSlots))]
}

func (c *rowCache) getStableVersion(slotValue uint64) uint64 {
	return max(slotValue&^mayBeCachedFlag, c.clearedVersion.Load())
}

// readKey is GetUnjoined on snapshot, which search reads without the cache. c may be nil.
func (c *rowCache) readKey(snapshot pebbleReader, search searchFunction, dst, key []byte) (value []byte, found bool, err error) {
	if c == nil {
		return search(dst, key)
	}
	if c.tracer.isRecording.Load() {
		defer func() {
			if len(value)-len(dst) <= maxCachedValueSize {
				c.tracer.recordRead(TracedRead{Key: key})
			}
		}()
	}
	rowKey := newCacheKey(recordOfRow, key)
	if value, found, err = c.readCachedRow(snapshot.version, dst, rowKey); found {
		return value, err == nil, err
	}
	slot := c.getWriteSlot(rowKey.hash)
	if gap := c.gaps.findGap(key); gap != nil && c.getStableVersion(slot.Load()) <= min(gap.version, snapshot.version) {
		return dst, false, nil
	}
	switch value, found, err = search(dst, key); {
	case err == nil && !found:
		err = c.gaps.recordAbsentKey(snapshot, key)
	case err == nil && len(value)-len(dst) <= maxCachedValueSize:
		if hasUsedFreeSpace := c.addRow(snapshot.version, rowKey, value[len(dst):]); hasUsedFreeSpace && len(value)-len(dst) <= maxAdjacentRowSize {
			err = c.loadAdjacentRows(snapshot, key)
		}
	}
	return value, found && err == nil, err
}

// addRow caches the value that key has in the snapshot at snapshotVersion, unless it may have changed since.
func (c *rowCache) addRow(snapshotVersion uint64, key cacheKey, value []byte) (hasUsedFreeSpace bool) {
	shard := c.records.lockShard(key)
	defer shard.Unlock()
	// A write that follows the flag also follows the insertion, because it then waits for the shard.
	version := c.getStableVersion(c.getWriteSlot(key.hash).Or(mayBeCachedFlag))
	if version > snapshotVersion {
		return false
	}
	shard.storeRecord(key, version, value)
	return shard.hasFreeSpace()
}

func (c *rowCache) readCachedRow(snapshotVersion uint64, dst []byte, key cacheKey) (value []byte, found bool, err error) {
	shard := c.records.lockShard(key)
	defer shard.Unlock()
	record := shard.findRecord(key)
	if found = record != nil && record.version() <= snapshotVersion && record.version() >= c.clearedVersion.Load(); found {
		value, err = appendDecompressed(dst, key.bytes, record.value())
	}
	return value, found, err
}

// containsKey also accepts a nil c.
func (c *rowCache) containsKey(key []byte) bool {
	if c == nil {
		return false
	}
	rowKey := newCacheKey(recordOfRow, key)
	shard := c.records.lockShard(rowKey)
	defer shard.Unlock()
	return shard.containsKey(rowKey)
}

// recordBatch precedes the commit of batch, after which the database has version. c may be nil.
func (c *rowCache) recordBatch(batch *pebble.Batch, version uint64) error {
	if c == nil {
		return nil
	}
	c.prefixes.mutex.Lock()
	defer c.prefixes.mutex.Unlock()
	c.prefixes.recordedVersion = version
	for reader := batch.Reader(); len(reader) > 0; {
		kind, _, _, _, err := reader.Next()
		if err != nil || kind == pebble.InternalKeyKindRangeDelete {
			c.recordUnknownKeys(version)
			return err
		}
	}
	for reader := batch.Reader(); len(reader) > 0; {
		kind, key, value, _, _ := reader.Next()
		c.markPrefixes(key, version)
		rowKey := newCacheKey(recordOfRow, key)
		if !c.markWritten(rowKey.hash, version) {
			continue
		}
		shard := c.records.lockShard(rowKey)
		if kind != pebble.InternalKeyKindSet || len(value) > maxCachedValueSize {
			shard.removeRecord(rowKey)
		} else if shard.containsKey(rowKey) {
			shard.storeRecord(rowKey, version, value)
		}
		shard.Unlock()
	}
	return nil
}

// markWritten sets the version of the write slot of hash.
func (c *rowCache) markWritten(hash, version uint64) (mayBeCached bool) {
	slot := c.getWriteSlot(hash)
	previous := slot.Load()
	for !slot.CompareAndSwap(previous, version|previous&mayBeCachedFlag) {
		previous = slot.Load()
	}
	return previous&mayBeCachedFlag != 0
}

// recordUnknownKeys is recordBatch for a write that may change any key.
func (c *rowCache) recordUnknownKeys(version uint64) {
	if c != nil {
		c.clearedVersion.Store(version)
	}
}
