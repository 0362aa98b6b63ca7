package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/store/logentry"
)

// proposalQueue carries proposals from their callers to the Raft loop, and their
// outcomes from the applier back.
type proposalQueue struct {
	// wake tells the Raft loop that queued is not empty.
	wake chan struct{}

	mutex sync.Mutex
	// term is the term in which this node leads, or zero.
	term uint64
	// queued are not appended yet. appended await their outcome, in append order.
	queued, appended []*Proposal
	// windowUsage is the cost of the queued proposals and of those in reservations.
	windowUsage  int64
	reservations []quotaReservation
	// changed, if not nil, is closed when there is room in the window or term changes.
	changed chan struct{}
	// lastFullTime is when a proposal last found no room in the window.
	lastFullTime time.Time
}

type quotaReservation struct {
	index      uint64
	cost       int64
	appendTime time.Time
}

func newProposalQueue() *proposalQueue { return &proposalQueue{wake: make(chan struct{}, 1)} }

func (q *proposalQueue) enqueue(ctx context.Context, proposal *Proposal) error {
	for {
		changed, err := q.tryEnqueue(proposal)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tryEnqueue returns a channel to wait for if the proposal is not admitted yet.
func (q *proposalQueue) tryEnqueue(proposal *Proposal) (<-chan struct{}, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.term != proposal.term {
		return nil, fmt.Errorf("%w of term %d", ErrNotLeader, proposal.term)
	}
	if q.windowUsage > 0 && q.windowUsage+proposal.cost > proposalWindowSize {
		if q.lastFullTime = time.Now(); q.changed == nil {
			q.changed = make(chan struct{})
		}
		return q.changed, nil
	}
	q.windowUsage += proposal.cost
	q.queued = append(q.queued, proposal)
	notify(q.wake)
	return nil, nil
}

func (q *proposalQueue) signalChangeLocked() {
	if q.changed != nil {
		close(q.changed)
		q.changed = nil
	}
}

// setTerm admits proposals of term only, and fails those that are still queued.
func (q *proposalQueue) setTerm(term uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, proposal := range q.queued {
		proposal.resolve(fmt.Errorf("%w: %w", ErrNotCommitted, ErrNotLeader))
	}
	q.term, q.queued, q.reservations, q.windowUsage = term, nil, nil, 0
	q.signalChangeLocked()
}

// hasWaitedWithin reports whether a proposal has waited for room in the window during the last duration.
func (q *proposalQueue) hasWaitedWithin(duration time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.lastFullTime) < duration
}

// takeQueued passes ownership of the queued proposals to the Raft loop, which
// must hand each to recordAppended.
func (q *proposalQueue) takeQueued() []*Proposal {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.queued
	q.queued = nil
	return queued
}

// recordAppended tracks proposals. One whose index is zero was refused by Raft.
func (q *proposalQueue) recordAppended(proposals []*Proposal) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, proposal := range proposals {
		proposal.entry, proposal.data = nil, nil
		if proposal.index == 0 {
			q.windowUsage -= proposal.cost
			proposal.resolve(ErrNotCommitted)
			continue
		}
		q.appended = append(q.appended, proposal)
		q.reservations = append(q.reservations, quotaReservation{proposal.index, proposal.cost, now})
	}
}

// releaseWindow frees the cost of the entries that the leader and a quorum have
// applied. For entries appended before cutoff the leader alone suffices, so a
// follower with a long backlog slows writes and does not stop them.
func (q *proposalQueue) releaseWindow(appliedIndex, quorumAppliedIndex uint64, cutoff time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.reservations) > 0 {
		oldest := q.reservations[0]
		if oldest.index > appliedIndex || (oldest.index > quorumAppliedIndex && oldest.appendTime.After(cutoff)) {
			break
		}
		q.windowUsage -= oldest.cost
		q.reservations = q.reservations[1:]
	}
	q.signalChangeLocked()
}

// markStored signals the proposals through index, which this node has synced.
func (q *proposalQueue) markStored(index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, proposal := range q.appended {
		if proposal.index <= index {
			proposal.markStored()
		}
	}
}

// markCommitted signals the proposals of term through index. The caller is the leader of term, so none was replaced.
func (q *proposalQueue) markCommitted(term, index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, proposal := range q.appended {
		if proposal.term == term && proposal.index <= index && !proposal.isCommitted {
			proposal.isCommitted = true
			close(proposal.committed)
		}
	}
}

// resolveApplied decides the proposals that the applied entries determine. Terms
// never decrease along the log, so an applied entry of a later term rules out
// every proposal after it.
func (q *proposalQueue) resolveApplied(entries []logentry.Entry) {
	first, last := entries[0], entries[len(entries)-1]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appended = slices.DeleteFunc(q.appended, func(proposal *Proposal) bool {
		switch {
		case proposal.index <= last.Index && entries[proposal.index-first.Index].Term == proposal.term:
			proposal.resolve(nil)
		case proposal.index <= last.Index || proposal.term < last.Term:
			proposal.resolve(fmt.Errorf("%w: a new leader replaced it", ErrNotCommitted))
		default:
			return false
		}
		return true
	})
}

// abandonThrough gives up on the appended proposals of term and earlier terms.
func (q *proposalQueue) abandonThrough(term uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.appended = slices.DeleteFunc(q.appended, func(proposal *Proposal) bool {
		if proposal.term <= term {
			proposal.resolve(fmt.Errorf("%w: this node lost its leadership", ErrOutcomeUnknown))
		}
		return proposal.term <= term
	})
}

func (q *proposalQueue) hasAppended() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.appended) > 0
}

func (q *proposalQueue) waitUntilResolved(ctx context.Context) {
	q.mutex.Lock()
	appended := slices.Clone(q.appended)
	q.mutex.Unlock()
	for _, proposal := range appended {
		_ = proposal.Wait(ctx) // The proposer handles the outcome.
	}
}
