package consensus

import (
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// partialEntryTimeout is how long after its last bytes a large entry counts as being received. It covers decoding and syncing.
const partialEntryTimeout relativeDuration = 4

// removeRepeatedEntries empties an append whose entries could otherwise cross the link more than once. Raft repeats a probe
// at each heartbeat until the follower responds, and an empty probe gets the same response. See journal/slow-links.md.
func (r *replica) removeRepeatedEntries(message *raftpb.Message) {
	recipient := (*r.peers.Load())[message.GetTo()]
	if recipient == nil {
		return
	}
	lastIndex := message.GetIndex() + uint64(len(message.Entries))
	switch {
	case !r.isReplicatingTo(message.GetTo()):
		recipient.queuedIndex = 0
		// The first entry of a term has no data. Keeping it saves a round trip after an election.
		if len(message.Entries) > 1 || lastIndex != r.termStartIndex {
			message.Entries = nil
		}
	case lastIndex <= recipient.queuedIndex:
		message.Entries = nil // A probe and its successor were in one Ready.
	default:
		recipient.queuedIndex = lastIndex
	}
}

func (r *replica) isReplicatingTo(memberID uint64) (isReplicating bool) {
	r.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isReplicating = isReplicating || id == memberID && progress.State == tracker.StateReplicate
	})
	return isReplicating
}

// isNextEntryInTransit reports whether the next commit waits only for voters that are receiving its entry.
func (r *replica) isNextEntryInTransit() (isInTransit bool) {
	commitIndex := r.status.GetCommit()
	hasQuorum := r.configuration.HasQuorum(func(voter Member) bool {
		last, isReachable := r.node.loadReport(voter.ID)
		isReceiving := isReachable && last.isReceivingEntry && last.lastIndex == commitIndex
		isInTransit = isInTransit || isReceiving
		return voter.ID == r.id || isReceiving || isReachable && last.lastIndex > commitIndex
	})
	return hasQuorum && isInTransit
}

// partialEntryReader records in Node.partialEntryTime when bytes of a large frame arrive.
type partialEntryReader struct {
	stream io.Reader
	node   *Node
	// byteCount is reset by the caller after each frame.
	byteCount int
}

func (p *partialEntryReader) Read(buffer []byte) (int, error) {
	count, err := p.stream.Read(buffer)
	if p.byteCount += count; p.byteCount > linkReadBufferSize {
		p.node.partialEntryTime.Store(new(time.Now()))
	}
	return count, err
}

func (n *Node) isReceivingEntry() bool {
	receiveTime := n.partialEntryTime.Load()
	return receiveTime != nil && time.Since(*receiveTime) < partialEntryTimeout.scale(n.config.ElectionTimeout)
}
