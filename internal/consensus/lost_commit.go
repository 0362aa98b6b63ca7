package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// A wrong waiver or TrustDisk can elect a leader that lacks committed entries. Raft does not compare entries up to the commit
// index, so a member that was down and has them would keep running with rows that the cluster has lost.

var errLostCommit = fmt.Errorf("%w: it has committed writes that the cluster has lost by `member proceed-without` or --trust-disk; "+
	"keep it to recover them, and start this node with an empty one", ErrForeignDirectory)

// conflictsWithCommit reports whether a current leader's append differs from an entry that was committed when the replica started.
func (r *replica) conflictsWithCommit(message *raftpb.Message) bool {
	if message.GetIndex() > r.initialCommitIndex || message.GetTerm() < r.rawNode.BasicStatus().GetTerm() {
		return false
	}
	// If two logs share an entry, they share all earlier ones.
	last := entryID{message.GetIndex(), message.GetLogTerm()}
	for _, entry := range message.Entries {
		if entry.GetIndex() <= r.initialCommitIndex {
			last = entryID{entry.GetIndex(), entry.GetTerm()}
		}
	}
	return !r.node.log.Contains(last.Index, last.Term)
}
