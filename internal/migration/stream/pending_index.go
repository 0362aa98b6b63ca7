package stream

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync/atomic"
)

// pendingIndex finds the latest change of a key among the retained batches. The resolver is bound by
// cache misses, which a Go map has several of for each lookup and again for each eviction. Here a key's
// slots share one cache line, and the slots of an evicted batch expire by themselves.
//
// A slot is only a candidate, which is confirmed by the key of the change that it names. So the slots of
// an undone transaction or an earlier generation are harmless. Only the resolver writes.
type pendingIndex struct {
	buckets [][slotsPerBucket]atomic.Uint64
	seed    maphash.Seed
}

// A slot has, from the top, a tag from the key's hash, the low bits of a batch's sequence number, and an index into its changes.
const (
	slotsPerBucket  = 8
	changeIndexBits = 20
	sequenceBits    = 24
	sequenceMask    = 1<<sequenceBits - 1
	tagShift        = changeIndexBits + sequenceBits
)

// A batch has at most one transaction beyond its target size, so the index of a change fits its bits.
const _ uint = 1<<changeIndexBits - (maxBatchSize+maxTransactionSize)/changeOverhead - 2

func newPendingIndex(batchSize int) *pendingIndex {
	slotCount := maxInFlightBatchCount * batchSize / changeOverhead
	return &pendingIndex{buckets: make([][slotsPerBucket]atomic.Uint64, 1<<bits.Len(uint(slotCount/slotsPerBucket))), seed: maphash.MakeSeed()}
}

func (x *pendingIndex) findBucket(key []byte) (bucket *[slotsPerBucket]atomic.Uint64, tag uint64) {
	hash := maphash.Bytes(x.seed, key)
	return &x.buckets[hash&uint64(len(x.buckets)-1)], hash >> tagShift
}

// getBatchOffset returns how many batches after firstSequence that of slot is. It is large for an earlier one.
func getBatchOffset(slot, firstSequence uint64) int {
	return int((slot>>changeIndexBits - firstSequence) & sequenceMask)
}

// isChangedAfter reports whether a batch after batchSequence has probably changed key. It tells a
// decoder which rows need no prefetch, and a wrong answer costs only a read.
func (x *pendingIndex) isChangedAfter(key []byte, batchSequence uint64) bool {
	bucket, tag := x.findBucket(key)
	for i := range bucket {
		if slot := bucket[i].Load(); slot>>tagShift == tag && getBatchOffset(slot, batchSequence+1) <= 2*maxRetainedBatchCount {
			return true
		}
	}
	return false
}

// pendingRow is the position of a change. Its batch is nil if the key has none.
type pendingRow struct {
	batch       *batch
	changeIndex int
}

// indexOrdinal is the result of a lookup.
type indexPosition struct {
	pendingRow
	// slot has the key's change, or else is free. It is nil if the bucket is full of other keys.
	slot *atomic.Uint64
	tag  uint64
}

// find requires batches with consecutive sequence numbers.
func (x *pendingIndex) find(key []byte, batches []*batch) (position indexPosition) {
	bucket, tag := x.findBucket(key)
	position.tag = tag
	for i := range bucket {
		slot := bucket[i].Load()
		offset, changeIndex := getBatchOffset(slot, batches[0].sequence), int(slot&(1<<changeIndexBits-1))
		if offset >= len(batches) {
			position.slot = &bucket[i]
		} else if owner := batches[offset]; slot>>tagShift == tag && changeIndex < len(owner.changes) && bytes.Equal(owner.changes[changeIndex].Key, key) {
			return indexPosition{pendingRow{owner, changeIndex}, &bucket[i], tag}
		}
	}
	return position
}

func (p indexPosition) store(row pendingRow) {
	p.slot.Store(p.tag<<tagShift | (row.batch.sequence&sequenceMask)<<changeIndexBits | uint64(row.changeIndex))
}
