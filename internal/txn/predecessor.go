package txn

import (
	"context"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/store/commit"
)

// In InnoDB, a transaction that gets a lock then sees everything that the earlier holders wrote, in any row. Here a
// lock is released before its holder has committed. So each lock remembers the commits that released it, and a
// transaction waits for its predecessor, the last of those that conflict with its own locks, before it takes a snapshot
// and before a locking read returns. A write does not wait: its own commit is ordered after the predecessor.

// releaseHistoryCount is the number of histories that all locks share by the hash of their key. A collision
// costs only a wait for an unrelated commit.
const releaseHistoryCount = 1 << 14

// releaseHistory holds, for the bit of each mode, the last commit that released a lock in that mode.
type releaseHistory [4]commitReference

// commitReference orders commits without reading them, since most have long left the processor's cache. Its zero value is no commit.
type commitReference struct {
	future   *commit.Future
	sequence uint64
}

func newCommitReference(future *commit.Future) commitReference {
	return commitReference{future, future.Sequence()}
}

// advanceTo replaces r with other if that is later.
func (r *commitReference) advanceTo(other commitReference) {
	if other.sequence > r.sequence {
		*r = other
	}
}

func getHistoryIndex(key []byte) uint64 { return xxhash.Sum64(key) % releaseHistoryCount }

func (h *releaseHistory) recordRelease(modes modeSet, future *commit.Future) {
	for ; modes != 0; modes &= modes - 1 {
		h[bits.TrailingZeros8(uint8(modes))].advanceTo(newCommitReference(future))
	}
}

// findPredecessor returns the last commit that released a mode that conflicts with mode, or nil.
func (h *releaseHistory) findPredecessor(mode modeSet) (predecessor commitReference) {
	for conflicts := mode.getConflicts(); conflicts != 0; conflicts &= conflicts - 1 {
		predecessor.advanceTo(h[bits.TrailingZeros8(uint8(conflicts))])
	}
	return predecessor
}

// waitForPredecessor returns once the earlier holders of the transaction's locks, and the writers of the pending rows
// that it has read, have committed.
func (t *Transaction) waitForPredecessor(ctx context.Context) error {
	if t.scope == nil {
		return nil
	}
	t.dependOnPredecessor()
	return t.waitForDependency(ctx)
}

// dependOnPredecessor makes t.dependency cover the predecessor, and reports whether it is still pending. t.scope may be nil.
func (t *Transaction) dependOnPredecessor() (isPending bool) {
	if t.scope == nil {
		return false
	}
	t.dependency = commit.SelectLater(t.dependency, t.scope.predecessor.future)
	return !t.dependency.IsCommitted()
}
