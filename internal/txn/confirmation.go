package txn

import (
	"context"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
)

// SetTermProof gives the session the proof of the statement that it is about to run, or the zero value. A lock wait discards
// the proof, so that a leader that was deposed meanwhile does not grant the lock.
func (s *Session) SetTermProof(proof commit.TermProof) { s.termProof = proof }

// GetTermProof accepts a nil s.
func (s *Session) GetTermProof() (proof commit.TermProof) {
	if s != nil {
		proof = s.termProof
	}
	return proof
}

// confirmReads returns once the current reads of the statement may reach the client: their rows and the predecessor are
// committed, and no other leader had committed anything when the statement began. See journal/hot-rows.md.
func (t *Transaction) confirmReads(ctx context.Context) error {
	if !t.statement.hasCurrentRead {
		return t.waitForDependency(ctx)
	}
	if !t.statement.isConfirmed {
		if err := t.confirmLeadership(ctx, t.statement.proposalMark, (*commit.Epoch).ConfirmTerm); err != nil {
			return err
		}
		t.statement.isConfirmed, t.hasUnconfirmedResponse = true, false
	}
	return t.waitForPredecessor(ctx)
}

// confirmHeldLocks precedes a commit without changes, whose success says that no other transaction has had the locks meanwhile.
func (t *Transaction) confirmHeldLocks(ctx context.Context) error {
	if t.hasUnconfirmedResponse || len(t.tables) > 0 && !t.options.Autocommit {
		return t.scope.table.epoch.ConfirmTerm(ctx, t.options.Session.GetTermProof())
	}
	if t.remoteLocks != nil && !t.options.Autocommit {
		_, err := t.readRemotely(ctx, RemoteRead{})
		return err
	}
	return nil
}

// confirmLeadership returns nil if no other leader had committed anything at mark. If the transaction must wait for a commit
// under its locks anyway, then either that commit is the confirmation, or the confirmation overlaps it.
func (t *Transaction) confirmLeadership(ctx context.Context, mark commit.ProposalMark, confirmWithQuorum func(*commit.Epoch, context.Context, commit.TermProof) error) error {
	epoch := t.scope.table.epoch
	// A commit that is no longer pending may precede a long lock wait, during which the leader was deposed.
	if !t.dependOnPredecessor() || !t.dependency.IsProposedAfter(mark) {
		return confirmWithQuorum(epoch, ctx, t.options.Session.GetTermProof())
	}
	if err := t.dependency.WaitForCommit(ctx); err != nil {
		return commit.ConvertDependencyError(ctx, err)
	}
	if epoch.Context().Err() != nil {
		return commit.ErrNotLeader
	}
	return nil
}

// openView returns a new snapshot, which has the predecessor and the transactions that the changes derive from.
func (t *Transaction) openView(ctx context.Context) (*statemachine.View, error) {
	pipeline := t.manager.pipeline
	t.dependency = commit.SelectLater(t.dependency, t.deferredDependency)
	if t.dependOnPredecessor() && !t.options.LocalReads {
		err := t.confirmLeadership(ctx, t.scope.table.epoch.GetProposalMark(), (*commit.Epoch).ConfirmLeadershipWithProof)
		if err == nil {
			err = t.dependency.WaitAsDependency(ctx)
		}
		if err != nil {
			return nil, err
		}
		return pipeline.Machine().View(), nil
	}
	if err := t.waitForPredecessor(ctx); err != nil {
		return nil, err
	}
	if t.options.LocalReads {
		return pipeline.LocalView(ctx)
	}
	return pipeline.ReadViewWithProof(ctx, t.options.Session.GetTermProof())
}
