package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/command"
)

const (
	// proposalWindowSize bounds the entries that are proposed and not yet applied
	// by the leader and a quorum, and so the backlog that a successor inherits.
	proposalWindowSize = 64 << 20
	// proposalOverhead is the cost of an entry in the window beyond its data.
	proposalOverhead = 4 << 10
)

// Proposal is an entry whose outcome is pending.
type Proposal struct {
	term, index uint64
	entry       *raftpb.Entry // nil once appended
	cost        int64
	// configurationVersion is that of a configuration entry, and otherwise zero.
	configurationVersion uint64

	// stored and committed are closed no later than done, whatever the outcome. The queue's mutex guards the flags.
	stored, committed, done chan struct{}
	isStored, isCommitted   bool
	err                     error // readable once done is closed
}

func newProposal(term uint64, dataSize int) *Proposal {
	return &Proposal{
		term: term, cost: int64(dataSize) + proposalOverhead,
		stored: make(chan struct{}), committed: make(chan struct{}), done: make(chan struct{}),
	}
}

// Wait returns nil once the entry is applied on this node, or an error that
// wraps ErrNotCommitted or ErrOutcomeUnknown. Unless entries are being applied,
// it returns within 20 election timeouts.
func (p *Proposal) Wait(ctx context.Context) error {
	select {
	case <-p.done:
	case <-ctx.Done():
		select {
		case <-p.done:
		default:
			return fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
		}
	}
	return p.err
}

// Done is closed when Wait no longer blocks.
func (p *Proposal) Done() <-chan struct{} { return p.done }

// Stored is closed when the entry is in this node's synced log, or Wait no longer blocks.
func (p *Proposal) Stored() <-chan struct{} { return p.stored }

// WaitForCommit reports whether the entry is committed. It returns before the entry is applied, and no later than Wait.
// ReadIndex covers the entry from then on.
func (p *Proposal) WaitForCommit(ctx context.Context) bool {
	select {
	case <-p.committed:
		return p.isCommitted
	case <-ctx.Done():
		return false
	}
}

func (p *Proposal) markStored() {
	if !p.isStored {
		p.isStored = true
		close(p.stored)
	}
}

func (p *Proposal) resolve(err error) {
	p.markStored()
	if !p.isCommitted {
		p.isCommitted = err == nil
		close(p.committed)
	}
	p.err = err
	close(p.done)
}

// Propose appends an entry in term, in call order, or not at all. It blocks
// only for backpressure. After an error nothing was appended. It copies data.
// If a proposal is not committed, no later proposal of its term is.
func (n *Node) Propose(ctx context.Context, term uint64, data []byte, files []command.FileReference) (*Proposal, error) {
	if len(data) > MaximumEntrySize || len(files) > maximumFileCount {
		return nil, fmt.Errorf("%w: %d bytes and %d files; the limits are %d and %d", ErrEntryTooLarge, len(data), len(files), MaximumEntrySize, maximumFileCount)
	}
	proposal := newProposal(term, len(data))
	proposal.entry = encodeDataEntry(data, files)
	if err := n.submitProposal(ctx, proposal, files); err != nil {
		return nil, err
	}
	return proposal, nil
}

func (n *Node) submitProposal(ctx context.Context, proposal *Proposal, files []command.FileReference) error {
	current := n.views.load()
	if !current.isEstablishedLeader() || current.term != proposal.term {
		return fmt.Errorf("%w of term %d", ErrNotLeader, proposal.term)
	}
	if err := n.uploads.markProposed(files, true); err != nil {
		return err
	}
	err := n.proposals.enqueue(ctx, proposal)
	if err != nil {
		_ = n.uploads.markProposed(files, false) // It fails only if the term has ended.
	}
	return err
}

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
	// windowUsage is the cost of the queued proposals and of those in charges.
	windowUsage int64
	charges     []charge
	// changed, if not nil, is closed when there is room in the window or term changes.
	changed chan struct{}
	// While bytesPerSecond is not zero, no proposal is admitted before admitTime.
	bytesPerSecond int64
	admitTime      time.Time
}

type charge struct {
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
	isFull := q.windowUsage > 0 && q.windowUsage+proposal.cost > proposalWindowSize
	if isFull || (q.bytesPerSecond > 0 && time.Now().Before(q.admitTime)) {
		if q.changed == nil {
			q.changed = make(chan struct{})
		}
		return q.changed, nil
	}
	if q.bytesPerSecond > 0 {
		_, externalBytes := annotateEntry(proposal.entry)
		seconds := float64(int64(len(proposal.entry.Data))+externalBytes) / float64(q.bytesPerSecond)
		q.admitTime = time.Now().Add(time.Duration(seconds * float64(time.Second)))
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
	q.term, q.queued, q.charges, q.windowUsage = term, nil, nil, 0
	q.signalChangeLocked()
}

// setRateLimit throttles proposals, or stops doing so if bytesPerSecond is zero.
func (q *proposalQueue) setRateLimit(bytesPerSecond int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.bytesPerSecond = bytesPerSecond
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
		proposal.entry = nil
		if proposal.index == 0 {
			q.windowUsage -= proposal.cost
			proposal.resolve(ErrNotCommitted)
			continue
		}
		q.appended = append(q.appended, proposal)
		q.charges = append(q.charges, charge{proposal.index, proposal.cost, now})
	}
}

// releaseWindow frees the cost of the entries that the leader and a quorum have
// applied. For entries appended before cutoff the leader alone suffices, so a
// follower with a long backlog slows writes and does not stop them.
func (q *proposalQueue) releaseWindow(appliedIndex, quorumAppliedIndex uint64, cutoff time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.charges) > 0 {
		oldest := q.charges[0]
		if oldest.index > appliedIndex || (oldest.index > quorumAppliedIndex && oldest.appendTime.After(cutoff)) {
			break
		}
		q.windowUsage -= oldest.cost
		q.charges = q.charges[1:]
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
func (q *proposalQueue) resolveApplied(entries []command.Entry) {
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
