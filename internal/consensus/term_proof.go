package consensus

import (
	"context"
	"time"
)

// A statement that a follower forwards needs the same evidence as any read: a quorum was in the leader's term at some time after the
// statement began. The follower collects it while the request travels, so the leader sends no probe. See journal/follower-round-trips.md.

// TermProof is a follower's part of the evidence for one request. The zero value proves nothing.
type TermProof struct {
	// Term is that of the member MemberID at a time after it received the statement.
	Term, MemberID uint64
	// IsConfirmedBySender means that the member discards the response unless TermConfirmation.Wait succeeds.
	IsConfirmedBySender bool
}

// TermConfirmation is the round of probes behind TermProof.IsConfirmedBySender. The zero value has none.
type TermConfirmation struct {
	node  *Node
	term  uint64
	batch *readBatch
}

// BeginTermProof returns the proof for a statement that has already arrived. If mayProbe is set, and this node and the leader
// are no quorum, it also starts a round of probes. The caller must wait for the confirmation before it uses the response.
func (n *Node) BeginTermProof(mayProbe bool) (TermProof, TermConfirmation) {
	proof, batch := n.reads.beginTermProof(mayProbe)
	return proof, TermConfirmation{n, proof.Term, batch}
}

func (c *readCoordinator) beginTermProof(mayProbe bool) (TermProof, *readBatch) {
	c.mutex.Lock()
	defer c.unlock()
	if c.state.id == 0 {
		return TermProof{}, nil
	}
	proof := TermProof{Term: c.state.term, MemberID: c.state.id}
	if !mayProbe || c.state.isQuorumWithLeader(c.state.id) {
		return proof, nil
	}
	// The probes also show when a node that reached no quorum does so again. Until then the leader confirms its term itself.
	batch, _ := c.joinBatchLocked()
	if proof.IsConfirmedBySender = batch != nil && c.reachesQuorum; !proof.IsConfirmedBySender {
		return proof, nil
	}
	return proof, batch
}

// Wait returns nil if no leader of a later term had committed anything when BeginTermProof was called.
func (t TermConfirmation) Wait(ctx context.Context) error {
	if t.batch == nil {
		return nil
	}
	return t.node.waitForTerm(ctx, t.batch, t.term)
}

// ConfirmTerm returns nil if no leader of a later term than term had committed anything when the statement of proof began, or else
// at the call. Unlike ReadIndex, it does not wait for the apply.
func (n *Node) ConfirmTerm(ctx context.Context, term uint64, proof TermProof) error {
	if proof.Term == term && n.reads.acceptsProof(proof) {
		return nil
	}
	batch, err := n.reads.joinBatch()
	if batch != nil {
		return n.waitForTerm(ctx, batch, term)
	}
	if err == nil && !n.isInAppliedTerm(term) {
		return ErrNotLeader
	}
	return err
}

func (n *Node) waitForTerm(ctx context.Context, batch *readBatch, term uint64) error {
	if err := batch.confirmation.wait(ctx); err != nil || batch.term == term {
		return err
	}
	if batch.term == 0 {
		// The leader has supplied only an index. The first commit of any later term is at or below it.
		if err := batch.wait(ctx); err != nil || n.isInAppliedTerm(term) {
			return err
		}
	}
	return ErrNotLeader
}

func (n *Node) isInAppliedTerm(term uint64) bool {
	current := n.views.load()
	return current.term == term && current.appliedTerm == term
}

// ReadIndexWithProof is ReadIndex for the time at which the statement of proof began.
func (n *Node) ReadIndexWithProof(ctx context.Context, proof TermProof) error {
	batch, isAccepted := n.reads.joinProvenBatch(proof)
	switch {
	case !isAccepted:
		return n.ReadIndex(ctx)
	case batch == nil:
		return nil
	}
	return batch.wait(ctx)
}

// joinProvenBatch returns the batch that waits for the apply of the commit index, or nil if that is applied.
func (c *readCoordinator) joinProvenBatch(proof TermProof) (batch *readBatch, isAccepted bool) {
	if proof.Term == 0 {
		return nil, false
	}
	c.mutex.Lock()
	defer c.unlock()
	switch index, count := c.state.commitIndex, len(c.confirmed); {
	case c.isStopped || !c.state.acceptsProof(proof):
		return nil, false
	case c.appliedIndex.Load() >= index:
		return nil, true
	case count > 0 && c.confirmed[count-1].index == index:
		return c.confirmed[count-1], true
	}
	now := time.Now()
	batch = &readBatch{index: c.state.commitIndex, isConfirmed: true, startTime: now, deadline: now.Add(readApplyTimeout.scale(c.electionTimeout))}
	c.confirmed = append(c.confirmed, batch)
	notify(c.activity)
	return batch, true
}

func (c *readCoordinator) acceptsProof(proof TermProof) bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.state.acceptsProof(proof)
}

// acceptsProof judges by the leader's configuration, as it would judge the sender's response to a probe.
func (s *readState) acceptsProof(proof TermProof) bool {
	return s.hasCommittedInTerm && proof.Term == s.term && (proof.IsConfirmedBySender || s.isQuorumWithLeader(proof.MemberID))
}

func (s *readState) isQuorumWithLeader(memberID uint64) bool {
	return s.configuration.HasQuorum(func(voter Member) bool { return voter.ID == s.leaderID || voter.ID == memberID })
}
