package commit

import (
	"context"

	"github.com/transload/transload/internal/consensus"
)

// TermProof lets the leader confirm a forwarded statement without a probe.
type TermProof = consensus.TermProof

// ProposalMark separates the transactions of an epoch that may have been proposed at some time from those proposed later.
type ProposalMark uint64

// GetProposalMark returns the mark of the current time.
func (e *Epoch) GetProposalMark() ProposalMark { return ProposalMark(e.proposedSequence.Load()) }

// IsProposedAfter reports whether the log entry of t did not exist at mark, which is of the same epoch. It is false for a nil Future.
//
// The commit of such an entry proves what ConfirmLeadership would have proved at mark. Terms never decrease along the committed log, so
// the entry precedes every entry of a later leader, none of which can therefore have been committed before it existed.
func (t *Future) IsProposedAfter(mark ProposalMark) bool {
	return t != nil && t.sequence > uint64(mark)
}

// ConfirmLeadership returns nil if no other leader had committed anything when it was called. Machine then has the epoch's commits of that time.
func (e *Epoch) ConfirmLeadership(ctx context.Context) error {
	return e.ConfirmLeadershipWithProof(ctx, TermProof{})
}

// ConfirmLeadershipWithProof is ConfirmLeadership for the time at which the statement of proof began.
func (e *Epoch) ConfirmLeadershipWithProof(ctx context.Context, proof TermProof) error {
	if e.ctx.Err() != nil {
		return ErrNotLeader
	}
	if err := e.pipeline.log.ReadIndexWithProof(ctx, proof); err != nil {
		return err
	}
	// ReadIndex also succeeds through a successor, whose own first entry is then applied here.
	if e.ctx.Err() != nil || e.pipeline.machine.State().AppliedTerm != e.term {
		return ErrNotLeader
	}
	return nil
}

// ConfirmTerm is ConfirmLeadershipWithProof without the wait for the apply, which a read of the pending state does not need.
func (e *Epoch) ConfirmTerm(ctx context.Context, proof TermProof) (err error) {
	if e.ctx.Err() == nil {
		err = e.pipeline.log.ConfirmTerm(ctx, e.term, proof)
	}
	if err == nil && e.ctx.Err() != nil {
		return ErrNotLeader
	}
	return err
}

// Barrier returns nil once every earlier submission is applied and leadership is confirmed.
func (e *Epoch) Barrier(ctx context.Context) error {
	e.mutex.Lock()
	last := e.lastFuture
	e.mutex.Unlock()
	if err := last.WaitAsDependency(ctx); err != nil {
		return err
	}
	return e.ConfirmLeadership(ctx)
}
