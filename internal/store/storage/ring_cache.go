package storage

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"
)

const (
	minRingShardSize, maxRingShardCount = 256 << 10, 256
	// bytesPerBucket is the memory of a shard for each of its buckets.
	bytesPerBucket = 768
	bucketSize     = 64
	// offsetBitCount bits of a reference hold the offset of a record, in units of recordAlignment. The others are those of its hash.
	offsetBitCount  = 48
	offsetMask      = 1<<offsetBitCount - 1
	recordAlignment = 16
	// maxRecordSize fits the 16-bit sizes of a record's header.
	maxRecordSize = 32 << 10
	// initialLapCount makes the offset 0 older than any record.
	initialLapCount = 2
)

// ringCache maps keys to versioned values, and evicts approximately the least recently used. A lookup reads one bucket and one
// record, and nothing in it is a pointer for the garbage collector. See journal/row-path.md.
type ringCache []ringShard

// ringShard appends its records to a ring. Each of its methods requires its lock.
type ringShard struct {
	sync.Mutex
	// endOffset only grows. The record at an offset exists while endOffset is at most len(ring) above it.
	endOffset uint64
	ring      []byte
	// buckets hold references to records.
	buckets [][bucketSize / 8]uint64
	_       cpu.CacheLinePad
}

// cacheKey identifies a record. hash is that of bytes.
type cacheKey struct {
	kind  recordKind
	bytes []byte
	hash  uint64
}

type recordKind uint8

const (
	recordOfRow recordKind = iota
	recordOfSpan
)

// cacheRecord is a header, a key, a value and padding. It is valid while its shard is locked.
type cacheRecord []byte

// The offsets of the fields of a cacheRecord.
const versionOffset, recordSizeOffset, keySizeOffset, valueSizeOffset, kindOffset, keyOffset = 0, 8, 10, 12, 14, 15

func (r cacheRecord) readSize(offset int) int { return int(binary.LittleEndian.Uint16(r[offset:])) }

func (r cacheRecord) writeSize(offset, size int) {
	binary.LittleEndian.PutUint16(r[offset:], uint16(size))
}

func (r cacheRecord) version() uint64 { return binary.LittleEndian.Uint64(r[versionOffset:]) }

func (r cacheRecord) key() []byte { return r[keyOffset:][:r.readSize(keySizeOffset)] }

func (r cacheRecord) value() []byte {
	return r[keyOffset+r.readSize(keySizeOffset):][:r.readSize(valueSizeOffset)]
}

func newRingCache(size int64) ringCache {
	cache := make(ringCache, min(max(size/minRingShardSize, 1), maxRingShardCount))
	bucketCount := max(size/int64(len(cache)), minRingShardSize) / bytesPerBucket
	for i := range cache {
		shard := &cache[i]
		shard.buckets, shard.ring = make([][bucketSize / 8]uint64, bucketCount), make([]byte, bucketCount*(bytesPerBucket-bucketSize))
		shard.endOffset = initialLapCount * uint64(len(shard.ring))
	}
	return cache
}

// lockShard returns the shard of key, which the caller unlocks.
func (c ringCache) lockShard(key cacheKey) *ringShard {
	shard := &c[int(uint16(key.hash))*len(c)>>16]
	shard.Lock()
	return shard
}

// selectIndex maps the high bits of hash to [0, count).
func selectIndex(hash uint64, count int) uint64 {
	index, _ := bits.Mul64(hash, uint64(count))
	return index
}

// hasFreeSpace reports whether a quarter of the ring was never used.
func (s *ringShard) hasFreeSpace() bool {
	return s.endOffset < initialLapCount*uint64(len(s.ring))+s.getRenewalAge()
}

func (s *ringShard) getRenewalAge() uint64 { return uint64(len(s.ring)) * 3 / 4 }

func (s *ringShard) getAge(reference uint64) uint64 {
	return s.endOffset - reference&offsetMask*recordAlignment
}

// locateRecord returns the record of key and its reference, or else nil and the oldest reference of its bucket.
func (s *ringShard) locateRecord(key cacheKey) (record cacheRecord, reference *uint64) {
	bucket := &s.buckets[selectIndex(key.hash<<(64-offsetBitCount), len(s.buckets))]
	reference = &bucket[0]
	for i, candidate := range bucket {
		if (candidate^key.hash)>>offsetBitCount == 0 && s.getAge(candidate) <= uint64(len(s.ring)) {
			record = s.ring[candidate&offsetMask*recordAlignment%uint64(len(s.ring)):]
			if recordKind(record[kindOffset]) == key.kind && bytes.Equal(record.key(), key.bytes) {
				return record[:record.readSize(recordSizeOffset)], &bucket[i]
			}
		}
		if candidate&offsetMask < *reference&offsetMask {
			reference = &bucket[i]
		}
	}
	return nil, reference
}

// allocateRecord overwrites the oldest records, and sets reference to the result.
func (s *ringShard) allocateRecord(key cacheKey, reference *uint64, size int) cacheRecord {
	record := s.ring[s.endOffset%uint64(len(s.ring)):]
	if len(record) < size {
		s.endOffset, record = s.endOffset+uint64(len(record)), s.ring
	}
	*reference = key.hash&^offsetMask | s.endOffset/recordAlignment
	s.endOffset += uint64(size)
	return record[:size]
}

// findRecord returns the record of key or nil, and protects it from eviction.
func (s *ringShard) findRecord(key cacheKey) cacheRecord {
	record, reference := s.locateRecord(key)
	if record != nil && s.getAge(*reference) > s.getRenewalAge() {
		moved := s.allocateRecord(key, reference, len(record))
		copy(moved, record)
		return moved
	}
	return record
}

func (s *ringShard) containsKey(key cacheKey) bool {
	record, _ := s.locateRecord(key)
	return record != nil
}

// storeRecord adds or replaces the record of key, or removes it if the new one would exceed maxRecordSize.
func (s *ringShard) storeRecord(key cacheKey, version uint64, value []byte) {
	size := (keyOffset + len(key.bytes) + len(value) + recordAlignment - 1) &^ (recordAlignment - 1)
	if size > maxRecordSize {
		s.removeRecord(key)
		return
	}
	record, reference := s.locateRecord(key)
	if len(record) < size {
		record = s.allocateRecord(key, reference, size)
		record.writeSize(recordSizeOffset, size)
		record.writeSize(keySizeOffset, copy(record[keyOffset:], key.bytes))
		record[kindOffset] = byte(key.kind)
	}
	binary.LittleEndian.PutUint64(record[versionOffset:], version)
	record.writeSize(valueSizeOffset, copy(record[keyOffset+len(key.bytes):], value))
}

func (s *ringShard) removeRecord(key cacheKey) {
	if record, reference := s.locateRecord(key); record != nil {
		*reference = 0
	}
}
