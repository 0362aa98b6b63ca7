package consensus

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

// A follower that reaches the leader and no quorum cannot confirm the term by itself. The leader then does so for it.

const readIndexService = "read-index"

// serveReadIndex returns an index that covers every entry that was committed before the call.
func (n *Node) serveReadIndex(ctx context.Context, _ struct{}) (uint64, error) {
	err := n.ReadIndex(ctx)
	return n.appliedIndex.Load(), err
}

func (r *replica) delegateStalledReads() error {
	node, delay := r.node, r.node.config.ElectionTimeout/5
	for poll.Sleep(r.ctx, delay/2) == nil {
		leader, hasLeader := node.views.load().findLeader()
		batchID, isStalled := node.reads.findStalledBatch(delay)
		if !isStalled || !hasLeader || leader.ID == r.id {
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout.scale(node.config.ElectionTimeout))
		index, err := transport.Call[uint64](ctx, node.dialService, leader.PeerAddress, readIndexService, struct{}{})
		if cancel(); err == nil {
			node.reads.confirmThrough(batchID, index)
		}
	}
	return nil
}

// findStalledBatch returns the id of the last probed batch, if the leader has responded to the first, and that is older than age.
func (c *readCoordinator) findStalledBatch(age time.Duration) (lastID uint64, found bool) {
	c.mutex.Lock()
	defer c.unlock()
	return c.lastID, len(c.probed) > 0 && time.Since(c.probed[0].probeTime) > age && c.responses.leaderResponseID >= c.probed[0].id
}

// confirmThrough gives the read index to the probed batches up to lastID.
func (c *readCoordinator) confirmThrough(lastID, index uint64) {
	c.mutex.Lock()
	defer c.unlock()
	if index >= c.state.initialCommitIndex {
		c.confirmLeadingBatches(c.countLeadingBatches(func(id uint64) bool { return id <= lastID }), index, 0)
	}
}
