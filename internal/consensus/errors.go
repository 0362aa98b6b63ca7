package consensus

import "errors"

var (
	// ErrNotCommitted means that a proposal is not committed and never will be.
	ErrNotCommitted = errors.New("the entry was not committed")
	// ErrOutcomeUnknown means that a proposal may or may not commit.
	ErrOutcomeUnknown = errors.New("the outcome of the entry is unknown")
	// ErrNotLeader means that this node is not the leader of the given term.
	ErrNotLeader = errors.New("this node is not the leader")
	// ErrNoQuorum means that no leader confirmed a quorum within the timeout.
	ErrNoQuorum = errors.New("no quorum is reachable")
	// ErrBehind means that this node cannot answer a read until it has applied
	// more of the log, and is not expected to within the timeout. It also matches
	// ErrNoQuorum, since callers refuse the read in the same way.
	ErrBehind error = behindError{}
	// ErrClosed means that the node was closed or stopped by a fault.
	ErrClosed = errors.New("the consensus node is stopped")
	// ErrEntryTooLarge means that a proposal exceeds MaximumEntrySize.
	ErrEntryTooLarge = errors.New("the entry is too large")
	// ErrRemoved stops a node that an operator removed from the cluster.
	ErrRemoved = errors.New("this member was removed from the cluster")
	// ErrForeignDirectory stops a node whose directory belongs to another
	// cluster or another member.
	ErrForeignDirectory = errors.New("the data directory belongs to another cluster or member")
)

type behindError struct{}

func (behindError) Error() string { return "this node is still catching up with the cluster" }
func (behindError) Unwrap() error { return ErrNoQuorum }
