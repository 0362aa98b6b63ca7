package follow

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// recentKeys tells decoders which rows need no prefetch, because the resolver will find them among the
// pending rows. It is a lossy hash table without locks. A wrong answer costs only a read.
type recentKeys struct {
	// A slot has the upper half of a key's hash, and the lower half of the sequence number of its last batch.
	slots [1 << 18]atomic.Uint64
}

const sequenceMask = 1<<32 - 1

func (r *recentKeys) add(key []byte, batchSequence uint64) {
	hash := xxhash.Sum64(key)
	r.slots[hash%uint64(len(r.slots))].Store(hash&^sequenceMask | batchSequence&sequenceMask)
}

// isChangedAfter reports whether a batch after batchSequence has changed key.
func (r *recentKeys) isChangedAfter(key []byte, batchSequence uint64) bool {
	hash := xxhash.Sum64(key)
	slot := r.slots[hash%uint64(len(r.slots))].Load()
	return slot&^sequenceMask == hash&^sequenceMask && slot&sequenceMask > batchSequence&sequenceMask
}
