package consensus

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/transport"
)

// A leader sends entries before it has synced them, so after a power loss a learner may have the newest log. While its
// promotion may be committed, that log is the vote floor. A learner cannot campaign, so the voters copy its entries.
// The result is a prefix of a former leader's log, as if its messages had arrived before the power loss.

const entriesService = "entries"

// errEntriesUnavailable is worded for Status.WaitingFor.
var errEntriesUnavailable = errors.New("the entries that only a learner has")

type entriesRequest struct {
	After   entryID `json:"after"`
	Through entryID `json:"through"`
}

// serveEntries returns the first entries of the requested range, or none unless the log has both its ends.
func (n *Node) serveEntries(_ context.Context, request entriesRequest) ([]*raftpb.Entry, error) {
	hasRange := func() bool {
		return request.After.Index < request.Through.Index &&
			n.log.Contains(request.After.Index, request.After.Term) && n.log.Contains(request.Through.Index, request.Through.Term)
	}
	if !hasRange() {
		return nil, nil
	}
	entries, err := n.log.ReadEntries(request.After.Index+1, request.Through.Index+1, maximumMessageSize)
	if !hasRange() { // A leader has replaced them meanwhile.
		return nil, nil
	}
	return entries, err
}

// copyEntries extends the log through last, if it is a prefix of the log of the member at address. No replica may be running.
func (n *Node) copyEntries(address string, last entryID) error {
	for n.loadLastEntry().isOlderThan(last) {
		ctx, cancel := context.WithTimeout(n.ctx, changeTimeout.scale(n.config.ElectionTimeout))
		entries, err := transport.Call[[]*raftpb.Entry](ctx, n.dialService, address, entriesService, entriesRequest{n.loadLastEntry(), last})
		cancel()
		switch {
		case errors.Is(err, transport.ErrRejected), err == nil && len(entries) == 0:
			return nil
		case err != nil:
			return fmt.Errorf("%w, from %s", errEntriesUnavailable, describeFailure(address, err))
		}
		state := n.log.State()
		if err := n.log.Append(logstore.HardState{Term: state.Term, Vote: state.Vote, Commit: state.Commit}, entries); err != nil {
			return err
		}
	}
	return nil
}
