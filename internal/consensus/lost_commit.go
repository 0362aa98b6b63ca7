package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// A wrong waiver or TrustDisk can elect a leader that lacks committed entries. Raft does not compare entries up to the commit
// index, so a member that was down and has them would keep running with rows that the cluster has lost.

var errLostCommit = fmt.Errorf("%w: it has committed writes that the cluster has lost by `member proceed-without` or --trust-disk; "+
	"keep it to recover them, and start this node with an empty one", ErrForeignDirectory)

// overrideTermIncrement is added to the term at a waiver or TrustDisk. A silent member may have led the next terms, and only another
// term distinguishes its entries from their replacements.
const overrideTermIncrement = 1000

// skipForgottenTerms precedes the first replica of a directory that only Config.TrustDisk has made current. It leaves a running
// leader in its term, so that its heartbeat still shows whether this node has lost an acknowledged entry.
func (n *Node) skipForgottenTerms(peers peerStatusSet) error {
	configuration, highestTerm := n.identity.Configuration, n.log.State().Term
	for _, described := range peers.descriptions {
		if described.Configuration != nil && described.Configuration.ClusterID == configuration.ClusterID {
			highestTerm = max(highestTerm, described.Term)
		}
	}
	if leader, hasLeader := peers.findLeader(configuration.ClusterID); hasLeader && leader.Term == highestTerm || configuration.IsOnlyVoter(n.identity.ID) {
		return nil
	}
	return n.raiseTerm(highestTerm+overrideTermIncrement, 0)
}

// computeMinimumReadIndex returns the lowest commit index of a leader of term that has committed in term, and has this node's entries.
func (r *replica) computeMinimumReadIndex(term uint64) uint64 {
	if committedTerm, err := r.node.log.Term(r.committedIndex); err == nil && committedTerm < term {
		return r.committedIndex + 1
	}
	return r.committedIndex
}

// findCommonEntry returns the last entry up to the commit index that message, a leader's append, carries or names. If two logs share an
// entry, they share all earlier ones.
func (r *replica) findCommonEntry(message *raftpb.Message) (last entryID, found bool) {
	if message.GetIndex() > r.committedIndex || message.GetTerm() < r.rawNode.BasicStatus().GetTerm() {
		return entryID{}, false
	}
	last = entryID{message.GetIndex(), message.GetLogTerm()}
	for _, entry := range message.Entries {
		if entry.GetIndex() <= r.committedIndex {
			last = entryID{entry.GetIndex(), entry.GetTerm()}
		}
	}
	return last, true
}

// compareWithCommit ends the replica if a leader's append differs from a committed entry. It returns false if Raft must not process message.
func (r *replica) compareWithCommit(message *raftpb.Message) bool {
	last, found := r.findCommonEntry(message)
	if !found {
		return true
	}
	if !r.node.log.Contains(last.Index, last.Term) {
		r.stop(errLostCommit)
		return false
	}
	// Raft would acknowledge its commit index to a leader that has shown only an earlier entry, and then count for a quorum with other entries.
	if last.Index < r.committedIndex && last.Index > r.node.log.State().CompactedIndex && !r.node.log.Contains(r.committedIndex, message.GetTerm()) {
		_ = r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: message.From, To: message.To, Term: message.Term}) // It is never refused.
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &r.id, To: message.From, Term: message.Term, Index: &last.Index})
		return false
	}
	return true
}
