package commit

import (
	"context"
	"fmt"
	"sync"

	"github.com/transload/transload/internal/store/logentry"
)

// maxFencedIDCount bounds each set of commitFences.
const maxFencedIDCount = 1 << 18

// commitFences holds the IDs of one term that must not commit, because they may have been reported as rolled back.
type commitFences struct {
	term  uint64
	mutex sync.Mutex
	// reservedIDs come from clients, who can present any number of them, and internalIDs from the nodes.
	reservedIDs, internalIDs map[logentry.CommitID]struct{}
	// minStartIndex fences every reserved ID with a lower StartIndex. It replaces the members of a full reservedIDs.
	minStartIndex uint64
}

func newCommitFences(term uint64) *commitFences {
	return &commitFences{term: term, reservedIDs: map[logentry.CommitID]struct{}{}, internalIDs: map[logentry.CommitID]struct{}{}}
}

func (f *commitFences) hasID(id logentry.CommitID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, isReserved := f.reservedIDs[id]
	_, isInternal := f.internalIDs[id]
	return isReserved || isInternal || id.IsReserved() && id.StartIndex < f.minStartIndex
}

// addID reports whether it has raised minStartIndex.
func (f *commitFences) addID(id logentry.CommitID) (isCompacted bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !id.IsReserved() {
		if _, isFenced := f.internalIDs[id]; !isFenced && len(f.internalIDs) >= maxFencedIDCount {
			return false, fmt.Errorf("fence commit ID %s: this term has reached the limit of %d", id, maxFencedIDCount)
		}
		f.internalIDs[id] = struct{}{}
		return false, nil
	}
	if f.reservedIDs[id] = struct{}{}; len(f.reservedIDs) < maxFencedIDCount {
		return false, nil
	}
	for fenced := range f.reservedIDs {
		f.minStartIndex = max(f.minStartIndex, fenced.StartIndex+1)
	}
	clear(f.reservedIDs)
	return true, nil
}

// FenceCommitID returns nil once every transaction of id that will ever commit is applied here.
func (e *Epoch) FenceCommitID(ctx context.Context, id logentry.CommitID) error {
	if id.Term != e.term {
		return fmt.Errorf("fence commit ID %s: the leader's term is %d", id, e.term)
	}
	// An invented StartIndex could raise minStartIndex above that of every later ID.
	if appliedIndex := e.Machine().State().AppliedIndex; id.StartIndex > appliedIndex {
		return fmt.Errorf("fence commit ID %s: the leader's applied index is %d", id, appliedIndex)
	}
	isCompacted, err := e.fences.addID(id)
	if err == nil && isCompacted {
		err = e.Commit(e.ctx, &logentry.Transaction{}) // Later IDs then start at minStartIndex or above.
	}
	if err != nil {
		return err
	}
	return e.Barrier(ctx)
}
