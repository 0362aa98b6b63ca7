package commit

import (
	"context"
	"errors"
	"fmt"
)

const (
	// maxSmallProposals is the number of undecided entries at which transactions wait and share
	// the next entry. More entries would only queue behind the same fsync, at a cost for each.
	maxSmallProposals = 4
	// targetEntrySize is the size at which a group is proposed regardless of maxSmallProposals.
	targetEntrySize = 256 << 10
)

// group is the transactions of one log entry.
type group struct {
	tickets []*Ticket
	// proposal is nil if the entry was never appended.
	proposal Proposal
}

func (e *Epoch) signalProposer() {
	select {
	case e.wakeProposer <- struct{}{}:
	default:
	}
}

// run proposes transactions until the epoch ends, and returns once every ticket is done. It reports
// whether every outcome is known.
func (e *Epoch) run(ctx context.Context) (decided bool) {
	groups := make(chan group, 1024)
	go func() {
		defer close(groups)
		e.proposeGroups(groups)
	}()
	decided = true
	rejectedCount := e.pipeline.machine.RejectedCount()
	for group := range groups {
		err := errEpochEnded
		if group.proposal != nil {
			err = group.proposal.Wait(ctx)
		}
		if err == nil && e.pipeline.machine.RejectedCount() != rejectedCount {
			err = errors.New("the state machine refused a transaction that the pending state accepted")
		}
		if err != nil && !errors.Is(err, ErrNotCommitted) {
			decided = false
			if !errors.Is(err, ErrOutcomeUnknown) {
				err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
			}
		}
		e.finishGroup(group.tickets, err)
	}
	return decided
}

func (e *Epoch) proposeGroups(groups chan<- group) {
	var data []byte
	for e.ctx.Err() == nil {
		tickets := e.takeGroup()
		if tickets == nil {
			select {
			case <-e.wakeProposer:
			case <-e.ctx.Done():
			}
			continue
		}
		data = append(data[:0], tickets[0].formatVersion)
		for _, ticket := range tickets {
			data = append(append(data, ticket.header...), ticket.body...)
			ticket.header, ticket.body = nil, nil
		}
		proposal, err := e.pipeline.propose(e.ctx, e.term, data, tickets[0].files)
		if err != nil {
			proposal = nil
			e.end()
		}
		groups <- group{tickets: tickets, proposal: proposal}
		if cap(data) > 16<<20 {
			data = nil
		}
	}
	// Submit checks e.ctx under the mutex, so nothing is enqueued after this.
	e.mutex.Lock()
	unproposed := e.queue
	e.queue = nil
	e.mutex.Unlock()
	groups <- group{tickets: unproposed}
}

// takeGroup removes the transactions of the next entry from the queue, or returns nil if it is too
// early. A transaction with files has an entry of its own.
func (e *Epoch) takeGroup() []*Ticket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.queue) == 0 || e.proposedCount >= maxSmallProposals && e.queuedBytes < targetEntrySize {
		return nil
	}
	count, size := 1, e.queue[0].size()
	for ; count < len(e.queue) && len(e.queue[0].files)+len(e.queue[count].files) == 0; count++ {
		if size+e.queue[count].size() > 2*targetEntrySize {
			break
		}
		size += e.queue[count].size()
	}
	tickets := e.queue[:count:count]
	if e.queue = e.queue[count:]; len(e.queue) == 0 {
		e.queue = nil
	}
	e.queuedBytes -= size
	e.proposedCount++
	return tickets
}

func (e *Epoch) finishGroup(tickets []*Ticket, err error) {
	if err != nil {
		e.end()
	} else {
		e.mutex.Lock()
		e.proposedCount--
		e.overlay.Store(e.overlay.Load().removeApplied(tickets[len(tickets)-1].sequence, e.pipeline.machine.State().AppliedIndex))
		e.mutex.Unlock()
		e.signalProposer()
	}
	var weight int64
	for _, ticket := range tickets {
		weight += ticket.weight
		ticket.err = err
		close(ticket.done)
	}
	e.pendingBytes.Release(weight)
}
