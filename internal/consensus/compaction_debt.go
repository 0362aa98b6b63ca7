package consensus

import (
	"context"

	"github.com/transload/transload/internal/base/poll"
)

// Storage never stalls the ingestion of files, so a follower with a slower disk than the leader's would accumulate sorted
// runs without bound. Such a follower delays its next entry with files. If a quorum depends on it, the leader delays new
// files instead, so that a successor is never far behind.

// waitForQuorumCompaction returns once a quorum reports no compaction debt, or the leadership has ended.
func (n *Node) waitForQuorumCompaction(ctx context.Context, leading *view) error {
	for {
		readyCount := leading.configuration.VoterCount()
		for _, other := range n.listReachablePeers() {
			if !other.Learner && other.hasCompactionDebt {
				readyCount--
			}
		}
		if readyCount >= leading.configuration.Quorum() {
			return nil
		}
		if leading.leadership.Err() != nil {
			return ErrNotLeader
		}
		n.delayedFileCount.Add(1)
		err := poll.Sleep(ctx, transferRetryDelay)
		if n.delayedFileCount.Add(-1); err != nil {
			return err
		}
	}
}

// limitApplyTarget returns target, or the index before the first entry after appliedIndex whose files this follower cannot ingest yet.
func (n *Node) limitApplyTarget(appliedIndex, target uint64) uint64 {
	if !n.hasCompactionDebt.Load() || n.views.load().role == RoleLeader {
		return target
	}
	for _, annotation := range n.log.ListAnnotations(appliedIndex+1, target+1) {
		if len(listReferencedFiles(n.log, annotation.Index, annotation.Index+1)) > 0 {
			return annotation.Index - 1
		}
	}
	return target
}
