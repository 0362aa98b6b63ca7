// Package consensus replicates a log with Raft and applies it to a state machine.
package consensus

import (
	"context"
	"net"

	"github.com/transload/transload/internal/command"
)

// MaximumEntrySize bounds the data of one proposal.
const MaximumEntrySize = 64 << 20

// Node is one member of a cluster.
type Node struct{}

// Proposal is an entry whose outcome is pending.
type Proposal struct{}

// Start opens the directory and returns without waiting for other members.
func Start(config Config, _ StateMachine) (*Node, error) {
	if _, err := resolveConfig(config); err != nil {
		return nil, err
	}
	return nil, ErrClosed
}

// WaitForLeadership returns once this node leads and has applied an entry of
// its term. The returned context is cancelled when that leadership ends.
func (*Node) WaitForLeadership(context.Context) (term uint64, leadership context.Context, err error) {
	return 0, nil, ErrClosed
}

// Propose appends an entry in term, in call order, or not at all. It blocks
// only for backpressure. After an error nothing was appended. It copies data.
// If a proposal is not committed, no later proposal of its term is.
func (*Node) Propose(_ context.Context, _ uint64, _ []byte, _ []command.FileReference) (*Proposal, error) {
	return nil, ErrClosed
}

// Wait returns nil once the entry is applied on this node, or an error that
// wraps ErrNotCommitted or ErrOutcomeUnknown.
func (*Proposal) Wait(context.Context) error { return ErrClosed }

// Done is closed when Wait no longer blocks.
func (*Proposal) Done() <-chan struct{} { return nil }

// ReadIndex returns once this node has applied every entry that was committed
// before the call.
func (*Node) ReadIndex(context.Context) error { return ErrClosed }

// ConfirmCaughtUp is ReadIndex until that has succeeded once since the start,
// and free afterwards. Call it before a local read.
func (*Node) ConfirmCaughtUp(context.Context) error { return ErrClosed }

// NewFilePath returns an unused path for a file to pass to ReplicateFile.
func (*Node) NewFilePath() string { return "" }

// ReplicateFile takes over the closed file at path, even on failure, and returns
// once a quorum has synced it. One proposal of term may reference the result.
func (*Node) ReplicateFile(_ context.Context, _ uint64, _ string) (command.FileReference, error) {
	return command.FileReference{}, ErrClosed
}

// DiscardFile deletes a replicated file that will not be proposed.
func (*Node) DiscardFile(command.FileReference) {}

// Leader returns the current leader, if one is known.
func (*Node) Leader() (Member, bool) { return Member{}, false }

// WaitForLeader returns the current leader, and a context that is cancelled
// when this node no longer regards it as the leader.
func (*Node) WaitForLeader(context.Context) (Member, context.Context, error) {
	return Member{}, nil, ErrClosed
}

// Self returns this node's member record.
func (*Node) Self() Member { return Member{} }

// Members returns the current members.
func (*Node) Members() []Member { return nil }

// Status returns this node's view of the cluster.
func (*Node) Status() Status { return Status{} }

// ClusterID returns the cluster's random id, or "" before the node has joined.
func (*Node) ClusterID() string { return "" }

// AddMember admits an empty node at peerAddress as a learner, which is promoted
// when it has caught up. It works on any node.
func (*Node) AddMember(_ context.Context, _ string) error { return ErrClosed }

// RemoveMember removes the member with a peer or SQL address, on any node.
func (*Node) RemoveMember(_ context.Context, _ string) error { return ErrClosed }

// TransferLeadership moves leadership to the member with a peer or SQL address,
// or to the best voter if the address is empty. It works on any node.
func (*Node) TransferLeadership(_ context.Context, _ string) error { return ErrClosed }

// Listen returns the listener of the streams that members dial for service.
func (*Node) Listen(_ string) net.Listener { return nil }

// Dial opens an authenticated stream to a member's service.
func (*Node) Dial(_ context.Context, _ Member, _ string) (net.Conn, error) { return nil, ErrClosed }

// Close hands leadership over and stops the node. It does not close the machine.
func (*Node) Close() error { return nil }

// Done is closed when the node has stopped, by Close or by a fault.
func (*Node) Done() <-chan struct{} { return nil }

// Err returns the fault that stopped the node, or nil.
func (*Node) Err() error { return nil }
