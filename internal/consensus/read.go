package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/consensus/membership"
)

// Timeouts of a read, in election timeouts.
const (
	readConfirmTimeout = 6
	readApplyTimeout   = 30
	// maximumReadBatchCount bounds the unconfirmed batches of one node.
	maximumReadBatchCount = 64
)

// ReadIndex returns once this node has applied every entry that was committed
// before the call. It returns ErrNoQuorum or ErrBehind within a bounded time.
func (n *Node) ReadIndex(ctx context.Context) error {
	batch, err := n.reads.joinBatch()
	if batch == nil {
		return err
	}
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ConfirmCaughtUp is ReadIndex until that has succeeded once since the start,
// and free afterwards. Call it before a local read.
func (n *Node) ConfirmCaughtUp(ctx context.Context) error {
	if n.reads.hasSucceeded.Load() {
		return nil
	}
	return n.ReadIndex(ctx)
}

// readState is the part of Raft's state that reads depend on. The Raft loop
// publishes it before any message or entry that reflects it leaves the loop.
type readState struct {
	// id is zero while no replica runs.
	id, term, leaderID, commitIndex uint64
	// hasCommittedInTerm is true on a leader whose commitIndex covers everything
	// that earlier leaders committed.
	hasCommittedInTerm bool
	configuration      *membership.Configuration
}

// readBatch is a set of reads that share one read index. No read joins it after
// its first request, so any response to its id is fresh enough for all of them.
type readBatch struct {
	id, index          uint64
	deadline, sendTime time.Time
	done               chan struct{}
	err                error // readable once done is closed
}

// readCoordinator implements ReadIndex outside the Raft loop, on the goroutines
// of the callers and the links.
type readCoordinator struct {
	electionTimeout time.Duration
	send            func(to uint64, outgoing signal)
	appliedIndex    *atomic.Uint64
	hasSucceeded    atomic.Bool
	// activity wakes the timer, which sleeps while there is nothing to retry.
	activity chan struct{}

	mutex sync.Mutex
	state readState
	// nextID starts at random, so a response to an earlier process matches nothing.
	nextID uint64
	// open collects new reads. requested await their index, and confirmed its apply.
	open                 *readBatch
	requested, confirmed []*readBatch
	isAwaitingSnapshot   bool
	isStopped            bool
	confirmation         confirmation
}

func newReadCoordinator(electionTimeout time.Duration, send func(uint64, signal), appliedIndex *atomic.Uint64) *readCoordinator {
	return &readCoordinator{
		electionTimeout: electionTimeout, send: send, appliedIndex: appliedIndex,
		activity: make(chan struct{}, 1), nextID: rand.Uint64N(1 << 62),
	}
}

// joinBatch returns the batch to wait for, or nil and the result of the read.
func (c *readCoordinator) joinBatch() (*readBatch, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isStopped:
		return nil, ErrClosed
	case c.isAwaitingSnapshot:
		return nil, ErrBehind
	case c.open != nil:
		return c.open, nil
	case c.state.hasCommittedInTerm && c.appliedIndex.Load() >= c.state.commitIndex && c.state.configuration.Quorum() == 1:
		c.markSucceeded()
		return nil, nil
	}
	c.nextID++
	batch := &readBatch{id: c.nextID, deadline: time.Now().Add(readConfirmTimeout * c.electionTimeout), done: make(chan struct{})}
	if c.open = batch; len(c.requested) == 0 {
		c.requestOpenBatch()
	}
	notify(c.activity)
	return batch, nil
}

func (c *readCoordinator) markSucceeded() {
	if !c.hasSucceeded.Load() {
		c.hasSucceeded.Store(true)
	}
}

func (c *readCoordinator) requestOpenBatch() {
	if batch := c.open; batch != nil && len(c.requested) < maximumReadBatchCount {
		c.open, c.requested = nil, append(c.requested, batch)
		c.sendRequest(batch)
	}
}

func (c *readCoordinator) sendRequest(batch *readBatch) {
	batch.sendTime = time.Now()
	switch c.state.leaderID {
	case 0:
	case c.state.id:
		c.acceptRequest(c.state.id, batch.id, c.state.term)
	default:
		c.send(c.state.leaderID, signal{frameReadRequest, [5]uint64{batch.id, c.state.term}})
	}
}

// handleResponse confirms the batch id and, since they closed earlier, those before it.
func (c *readCoordinator) handleResponse(id, index uint64) {
	count := 1 + slices.IndexFunc(c.requested, func(batch *readBatch) bool { return batch.id == id })
	if count == 0 {
		return
	}
	deadline := time.Now().Add(readApplyTimeout * c.electionTimeout)
	for _, batch := range c.requested[:count] {
		batch.index, batch.deadline = index, deadline
	}
	c.confirmed = append(c.confirmed, c.requested[:count]...)
	c.requested = slices.Delete(c.requested, 0, count)
	c.releaseAppliedLocked()
	if len(c.requested) == 0 {
		c.requestOpenBatch()
	}
}

// releaseApplied completes the batches whose index has been applied.
func (c *readCoordinator) releaseApplied() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseAppliedLocked()
}

func (c *readCoordinator) releaseAppliedLocked() {
	appliedIndex := c.appliedIndex.Load()
	c.confirmed = slices.DeleteFunc(c.confirmed, func(batch *readBatch) bool {
		if batch.index <= appliedIndex {
			c.markSucceeded()
			close(batch.done)
		}
		return batch.index <= appliedIndex
	})
}

func (c *readCoordinator) handleSignal(from uint64, incoming signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state.id == 0 {
		return
	}
	switch first, second := incoming.values[0], incoming.values[1]; incoming.kind {
	case frameReadRequest:
		c.acceptRequest(from, first, second)
	case frameReadResponse:
		c.handleResponse(first, second)
	case frameConfirmRequest:
		if second == c.state.term {
			c.send(from, signal{frameConfirmResponse, incoming.values})
		}
	case frameConfirmResponse:
		c.recordConfirmation(from, first, second)
	}
}

func (c *readCoordinator) publishState(state readState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.state
	c.state = state
	if state.term == previous.term && state.leaderID == previous.leaderID && state.hasCommittedInTerm == previous.hasCommittedInTerm {
		return
	}
	c.confirmation = confirmation{round: c.confirmation.round}
	if count := len(c.requested); count > 0 {
		c.sendRequest(c.requested[count-1])
	}
}

func (c *readCoordinator) loadCommitIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.commitIndex
}

// setAwaitingSnapshot makes new reads fail at once instead of by timeout.
func (c *readCoordinator) setAwaitingSnapshot(isAwaiting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isAwaitingSnapshot = isAwaiting
}

// runTimer retries and expires batches until ctx ends, then fails them all.
func (c *readCoordinator) runTimer(ctx context.Context) {
	interval := c.electionTimeout / electionTickCount
	for ctx.Err() == nil {
		select {
		case <-c.activity:
		case <-ctx.Done():
		}
		for isBusy := true; isBusy && ctx.Err() == nil; isBusy = c.retryAndExpire(interval) {
			time.Sleep(interval)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped = true
	for _, batch := range slices.Concat(c.requested, c.confirmed, []*readBatch{c.open}) {
		if batch != nil {
			batch.err = ErrClosed
			close(batch.done)
		}
	}
	c.open, c.requested, c.confirmed = nil, nil, nil
}

func (c *readCoordinator) retryAndExpire(interval time.Duration) (isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	removeExpired := func(batches []*readBatch, err error) []*readBatch {
		return slices.DeleteFunc(batches, func(batch *readBatch) bool {
			if now.After(batch.deadline) {
				batch.err = err
				close(batch.done)
			}
			return batch.err != nil
		})
	}
	c.requested, c.confirmed = removeExpired(c.requested, ErrNoQuorum), removeExpired(c.confirmed, ErrBehind)
	// Over a slow link the open batch does not wait for the earlier ones. Its
	// request also stands in for theirs if those were lost.
	c.requestOpenBatch()
	if count := len(c.requested); count > 0 && now.Sub(c.requested[count-1].sendTime) > 2*interval {
		c.sendRequest(c.requested[count-1])
	}
	if len(c.confirmation.requests) > 0 {
		c.startRound(true)
	}
	return c.open != nil || len(c.requested) > 0 || len(c.confirmed) > 0 || len(c.confirmation.requests) > 0
}
