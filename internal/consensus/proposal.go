package consensus

import (
	"bytes"
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/store/logentry"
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
	// entry and data are nil once appended. data is also nil unless entry has it compressed.
	entry *raftpb.Entry
	data  []byte
	cost  int64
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
// wraps ErrNotCommitted or ErrOutcomeUnknown. Unless entries are being transferred or applied,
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
// only for backpressure, or to send files to new voters. After an error nothing was appended. It copies data.
// If a proposal is not committed, no later proposal of its term is.
func (n *Node) Propose(ctx context.Context, term uint64, data []byte, files []logentry.FileReference) (*Proposal, error) {
	if len(data) > MaximumEntrySize || len(files) > MaximumFileCount {
		return nil, fmt.Errorf("%w: %d bytes and %d files; the limits are %d and %d", ErrEntryTooLarge, len(data), len(files), MaximumEntrySize, MaximumFileCount)
	}
	proposal := newProposal(term, len(data))
	proposal.entry = encodeDataEntry(data, files, n.GetCommonFormatVersion() >= byte(logentry.FeatureCompressedLogs))
	if proposal.entry.Data[0] == compressedPayloadVersion && len(data) <= n.preparer.sizeLimit {
		proposal.data = bytes.Clone(data)
	}
	if err := n.submitProposal(ctx, proposal, files); err != nil {
		return nil, err
	}
	return proposal, nil
}

func (n *Node) submitProposal(ctx context.Context, proposal *Proposal, files []logentry.FileReference) error {
	current := n.views.load()
	if !current.isEstablishedLeader() || current.term != proposal.term {
		return fmt.Errorf("%w of term %d", ErrNotLeader, proposal.term)
	}
	if err := n.uploads.markProposed(files, true); err != nil {
		return err
	}
	err := n.enqueueProposal(ctx, current, proposal, files)
	if err != nil {
		_ = n.uploads.markProposed(files, false) // It fails only if the term has ended.
	}
	return err
}

func (n *Node) enqueueProposal(ctx context.Context, leading *view, proposal *Proposal, files []logentry.FileReference) error {
	if len(files) > 0 {
		if err := n.acquireFileQuorum(ctx, leading, files); err != nil {
			return err
		}
		defer n.fileSemaphore.Release(1)
	}
	return n.proposals.enqueue(ctx, proposal)
}
