package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/latency"
	"github.com/transload/transload/internal/transport/eventloop"
)

const (
	readConfirmTimeout relativeDuration = 6
	readApplyTimeout   relativeDuration = 30
	// maximumReadBatchCount bounds the unconfirmed batches of one node.
	maximumReadBatchCount = 64
	// pendingReadTimeout is how long the tasks of a batch wait for it.
	pendingReadTimeout = 20 * time.Millisecond
	// A probe need not wait for the answers to the previous one after half a round trip, within these bounds. Each probe
	// costs the leader two packets; see journal/leader-load.md.
	minimumProbeInterval, maximumProbeInterval = 200 * time.Microsecond, 2 * time.Millisecond
)

// errReadStopped lets a client of a removed node continue as it does after any other loss of the quorum.
var errReadStopped = fmt.Errorf("%w: %w", ErrClosed, ErrNoQuorum)

// ReadIndex returns once this node has applied every entry that was committed
// before the call. It returns ErrNoQuorum or ErrBehind within a bounded time.
func (n *Node) ReadIndex(ctx context.Context) error {
	batch, err := n.reads.joinBatch()
	if batch == nil {
		return err
	}
	return batch.wait(ctx)
}

// ConfirmCaughtUp is ReadIndex until that has succeeded once since the start,
// and free afterwards. Call it before a local read.
func (n *Node) ConfirmCaughtUp(ctx context.Context) error {
	if n.reads.hasSucceeded.Load() {
		return nil
	}
	return n.ReadIndex(ctx)
}

// readCoordinator implements ReadIndex outside the Raft loop, on the goroutines
// of the callers and the links.
type readCoordinator struct {
	electionTimeout time.Duration
	send            func(to uint64, outgoing controlMessage)
	// loop runs the tasks of pending reads.
	loop         *eventloop.Loop
	appliedIndex *atomic.Uint64
	hasSucceeded atomic.Bool
	// activity wakes the timer, which sleeps while there is nothing to retry.
	activity chan struct{}
	// needsFlush is true if open has pending reads, or has become ready to be probed, since the last flush.
	needsFlush atomic.Bool

	mutex sync.Mutex
	state readState
	// lastID starts at random, so an answer to an earlier process matches nothing.
	lastID        uint64
	lastProbeTime time.Time
	roundTripTime latency.Estimate
	// open collects new reads.
	open *readBatch
	// probed await a quorum, and confirmed the apply of their index.
	probed, confirmed  []*readBatch
	isAwaitingSnapshot bool
	isStopped          bool
	// reachesQuorum is true if the responses of a quorum decided the last batch.
	reachesQuorum bool
	responses     probeResponses
	// The holder of mutex queues its system calls and wake-ups here, for unlock.
	effects readEffects
}

type readEffects struct {
	probe      controlMessage
	recipients memberList
	finished   []*readResult
	tasks      []func()
}

func newReadCoordinator(electionTimeout time.Duration, send func(uint64, controlMessage), appliedIndex *atomic.Uint64) *readCoordinator {
	return &readCoordinator{
		electionTimeout: electionTimeout, send: send, appliedIndex: appliedIndex,
		activity: make(chan struct{}, 1), lastID: rand.Uint64N(1 << 62),
	}
}

// unlock releases the mutex, then sends the next probe before it wakes readers.
func (c *readCoordinator) unlock() {
	effects := c.effects
	c.effects = readEffects{}
	c.mutex.Unlock()
	for _, id := range effects.recipients.ids[:effects.recipients.count] {
		c.send(id, effects.probe)
	}
	for _, result := range effects.finished {
		result.wakeWaiters()
	}
	if len(effects.tasks) > 0 {
		c.loop.Submit(effects.tasks...)
	}
}

// joinBatch returns the batch to wait for, or nil and the result of the read.
func (c *readCoordinator) joinBatch() (*readBatch, error) {
	c.mutex.Lock()
	defer c.unlock()
	return c.joinBatchLocked()
}

func (c *readCoordinator) joinBatchLocked() (*readBatch, error) {
	batch, err := c.getOpenBatch()
	if batch != nil {
		batch.hasWaiters = true
		c.probeIfDue()
	}
	return batch, err
}

// getOpenBatch is joinBatch without the probe.
func (c *readCoordinator) getOpenBatch() (*readBatch, error) {
	switch {
	case c.isStopped:
		return nil, errReadStopped
	case c.isAwaitingSnapshot:
		return nil, ErrBehind
	case c.open != nil:
	case c.state.hasCommittedInTerm && c.appliedIndex.Load() >= c.state.commitIndex && c.state.configuration.Quorum() == 1:
		c.markSucceeded()
	default:
		now := time.Now()
		c.open = &readBatch{startTime: now, deadline: now.Add(readConfirmTimeout.scale(c.electionTimeout))}
		notify(c.activity)
	}
	return c.open, nil
}

// flush sends the probe for the pending reads that the loop has collected.
func (c *readCoordinator) flush() {
	if c.needsFlush.Load() && c.needsFlush.Swap(false) {
		c.mutex.Lock()
		defer c.unlock()
		c.probeIfDue()
	}
}

func (c *readCoordinator) probeIfDue() {
	if len(c.probed) == 0 || time.Since(c.lastProbeTime) >= min(max(c.roundTripTime.Get()/2, minimumProbeInterval), maximumProbeInterval) {
		c.probeOpenBatch()
	}
}

func (c *readCoordinator) markSucceeded() {
	if !c.hasSucceeded.Load() {
		c.hasSucceeded.Store(true)
	}
}

func (c *readCoordinator) probeOpenBatch() {
	if batch := c.open; batch != nil && len(c.probed) < maximumReadBatchCount {
		c.open, c.lastProbeTime = nil, time.Now()
		c.lastID++
		batch.id, batch.probeTime, c.probed = c.lastID, c.lastProbeTime, append(c.probed, batch)
		c.sendProbe()
	}
}

// confirmBatches moves on the batches for which the responses suffice.
func (c *readCoordinator) confirmBatches() {
	count := c.countLeadingBatches(c.hasQuorum)
	if count == 0 {
		return
	}
	c.roundTripTime.Record(time.Since(c.probed[count-1].probeTime))
	c.loop.SetRoundTripTime(c.roundTripTime.Get())
	c.confirmLeadingBatches(count, c.responses.leaderCommitIndex, c.state.term)
}

// countLeadingBatches returns how many of the first probed batches have an id that matches.
func (c *readCoordinator) countLeadingBatches(matches func(id uint64) bool) (count int) {
	for count < len(c.probed) && matches(c.probed[count].id) {
		count++
	}
	return count
}

// confirmLeadingBatches gives the read index to the first count probed batches. term is readBatch.term.
func (c *readCoordinator) confirmLeadingBatches(count int, index, term uint64) {
	for _, batch := range c.probed[:count] {
		batch.index, batch.term, c.reachesQuorum = index, term, term != 0
		batch.isConfirmed, c.effects.finished = true, append(c.effects.finished, &batch.confirmation)
		batch.deadline = batch.deadline.Add(readApplyTimeout.scale(c.electionTimeout))
	}
	c.confirmed = append(c.confirmed, c.probed[:count]...)
	c.probed = slices.Delete(c.probed, 0, count)
	c.releaseAppliedLocked()
	switch {
	case c.open == nil:
	case c.open.hasWaiters:
		c.probeIfDue()
	default:
		c.needsFlush.Store(true)
	}
}

// releaseApplied completes the batches whose index has been applied.
func (c *readCoordinator) releaseApplied() {
	c.mutex.Lock()
	defer c.unlock()
	c.releaseAppliedLocked()
}

func (c *readCoordinator) releaseAppliedLocked() {
	appliedIndex := c.appliedIndex.Load()
	c.confirmed = c.finishBatches(c.confirmed, nil, func(batch *readBatch) bool { return batch.index <= appliedIndex })
}

// finishBatches gives err to the batches that match, and returns the others.
func (c *readCoordinator) finishBatches(batches []*readBatch, err error, matches func(*readBatch) bool) []*readBatch {
	return slices.DeleteFunc(batches, func(batch *readBatch) bool {
		if !matches(batch) {
			return false
		}
		c.submitTasks(batch)
		if !batch.isConfirmed {
			batch.confirmation.err, c.effects.finished, c.reachesQuorum = err, append(c.effects.finished, &batch.confirmation), false
		}
		if batch.err, c.effects.finished = err, append(c.effects.finished, &batch.readResult); err == nil {
			c.markSucceeded()
		}
		return true
	})
}

func (c *readCoordinator) submitTasks(batch *readBatch) {
	if len(c.effects.tasks) == 0 {
		c.effects.tasks = batch.tasks
	} else {
		c.effects.tasks = append(c.effects.tasks, batch.tasks...)
	}
	batch.tasks = nil
}

func (c *readCoordinator) loadCommitIndex() uint64 {
	c.mutex.Lock()
	defer c.unlock()
	return c.state.commitIndex
}

// setAwaitingSnapshot makes new reads fail at once instead of by timeout.
func (c *readCoordinator) setAwaitingSnapshot(isAwaiting bool) {
	c.mutex.Lock()
	defer c.unlock()
	c.isAwaitingSnapshot = isAwaiting
}

// runTimer retries and expires batches until ctx ends, then fails them all.
func (c *readCoordinator) runTimer(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-c.activity:
		case <-ctx.Done():
		}
		for isBusy := true; isBusy && ctx.Err() == nil; isBusy = c.retryAndExpire() {
			time.Sleep(c.electionTimeout / electionTickCount)
		}
	}
	c.mutex.Lock()
	defer c.unlock()
	c.finishBatches(slices.Concat(c.probed, c.confirmed, []*readBatch{c.open}), errReadStopped, func(batch *readBatch) bool { return batch != nil })
	c.open, c.probed, c.confirmed, c.isStopped = nil, nil, nil, true
}

func (c *readCoordinator) retryAndExpire() (isBusy bool) {
	c.mutex.Lock()
	defer c.unlock()
	now := time.Now()
	isExpired := func(batch *readBatch) bool { return now.After(batch.deadline) }
	c.probed, c.confirmed = c.finishBatches(c.probed, ErrNoQuorum, isExpired), c.finishBatches(c.confirmed, ErrBehind, isExpired)
	for _, batch := range slices.Concat(c.probed, c.confirmed, []*readBatch{c.open}) {
		if batch != nil && now.Sub(batch.startTime) > pendingReadTimeout {
			c.submitTasks(batch)
		}
	}
	// The next probe goes to every voter, which bounds the delay that a failed one
	// causes. Over a slow link the open batch does not wait for the earlier ones.
	c.responses.broadcastID, c.responses.fastestVoters.count = 0, 0
	if c.open != nil && len(c.probed) < maximumReadBatchCount {
		c.probeOpenBatch()
	} else if len(c.probed) > 0 {
		c.sendProbe()
	}
	return len(c.probed) > 0 || len(c.confirmed) > 0
}
