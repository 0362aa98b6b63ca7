package consensus

import (
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/transport"
)

// A member that has reset its log needs a snapshot of at least that index. If the source fails, the remaining voters may not know that
// this entry is committed, and can commit no later one without the member. It therefore tells them. See journal/log-during-transfer.md.

const commitAnnouncementService = "announce-commit"

var errCommitAnnounced = errors.New("a member has announced a committed entry")

// commitAnnouncement says that Entry was committed in Term or earlier.
type commitAnnouncement struct {
	Entry entryID `json:"entry"`
	Term  uint64  `json:"term"`
}

// announceCommit does nothing if a reachable peer can send the snapshot that the log continues from.
func (r *replica) announceCommit() {
	node, state := r.node, r.node.log.State()
	peers := node.listReachablePeers()
	if slices.ContainsFunc(peers, func(other reachablePeer) bool { return other.appliedIndex >= state.CompactedIndex }) {
		return
	}
	announcement := commitAnnouncement{entryID{state.CompactedIndex, state.CompactedTerm}, state.Term}
	for _, other := range peers {
		ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout.scale(node.config.ElectionTimeout))
		_, _ = transport.Call[bool](ctx, node.dialService, other.PeerAddress, commitAnnouncementService, announcement) // The next round retries.
		cancel()
	}
}

// serveCommitAnnouncement ends the replica if the announcement is new to it, since Raft takes a commit index only at its start or from a leader.
func (n *Node) serveCommitAnnouncement(ctx context.Context, announcement commitAnnouncement) (isReceived bool, _ error) {
	running := n.replica.Load()
	if running == nil {
		return false, nil
	}
	entry := announcement.Entry
	err := running.runInLoop(ctx, func() {
		if entry.Index > running.committedIndex && n.log.Contains(entry.Index, entry.Term) && running.voteFloor.Load() == nil {
			running.announcedCommit = announcement
			running.stop(errCommitAnnounced)
		}
	})
	return err == nil, nil
}

// storeAnnouncedCommit runs between two replicas.
func (n *Node) storeAnnouncedCommit(announcement commitAnnouncement) error {
	entry := announcement.Entry
	if !n.log.Contains(entry.Index, entry.Term) {
		return nil
	}
	if err := n.raiseTerm(announcement.Term, 0); err != nil {
		return err
	}
	state := n.log.State()
	if err := n.log.Append(logstore.HardState{Term: state.Term, Vote: state.Vote, Commit: max(state.Commit, entry.Index)}, nil); err != nil {
		return err
	}
	return n.alignLog(n.machine)
}
