package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

// The leader probes its disk periodically. After a slow probe, all voters probe theirs during the same window, and the leader
// hands over if even its fastest probe was much slower than the median of a quorum's. See journal/slow-leader-disk.md.
const (
	diskProbeService = "disk-probe"
	// diskComparisonWindow is also the latency at which a disk counts as stalled.
	diskComparisonWindow relativeDuration = 2
	// slowDiskFactor is the ratio of latencies that justifies a handover.
	slowDiskFactor = 4
	// probeWakeCount bounds how often a probe waits for a processor, which is no fault of the disk.
	probeWakeCount = 8
	// slowLeaderPeriod is how long the latency at which a member handed over counts against it as a successor.
	slowLeaderPeriod relativeDuration = 1200
	// bulkActivityPeriod is how long after a bulk file the leader's disk is expected to be busier than the others.
	bulkActivityPeriod relativeDuration = 20
)

// diskLatencies is a member's response to a comparison.
type diskLatencies struct {
	Median time.Duration `json:"median"`
	// AsLeader is the latency at which the member handed over within slowLeaderPeriod, or zero.
	AsLeader time.Duration `json:"as_leader,omitempty"`
}

// slowDiskHandover describes this node's last handover because of its disk.
type slowDiskHandover struct {
	startTime time.Time
	latency   time.Duration
}

func (r *replica) monitorLeaderDisk() error {
	node := r.node
	for poll.Sleep(r.ctx, node.config.ElectionTimeout/2) == nil {
		// A write to a nearly full disk may wait for space, and that case has its own handover.
		current := node.views.load()
		if current.role != RoleLeader || current.configuration.VoterCount() <= current.configuration.Quorum() || node.config.GetDiskStatus().Level >= diskspace.LevelLow {
			continue
		}
		if ownLatency, peerLatencies := r.compareDisks(current); peerLatencies != nil {
			r.transferToFasterDisk(current, ownLatency, peerLatencies)
		}
	}
	return nil
}

// getSlowDiskLatency returns the latency below which the leader's disk is never a reason to hand over.
func (n *Node) getSlowDiskLatency() time.Duration {
	if n.hasRecentBulkFile() {
		return n.config.ElectionTimeout
	}
	return min(max(n.getIdleSlowDiskLatency(), probeWakeCount*n.getHealth().schedulingDelay), n.config.ElectionTimeout)
}

func (n *Node) hasRecentBulkFile() bool {
	return time.Since(n.uploads.getLastFileTime()) < bulkActivityPeriod.scale(n.config.ElectionTimeout)
}

func (n *Node) getIdleSlowDiskLatency() time.Duration { return n.config.ElectionTimeout / 10 }

// compareDisks returns this node's lowest latency in one window, and the responses of the other voters by id.
// Those are nil, and the function returns early, if a probe of this node is fast or fails.
func (r *replica) compareDisks(current *view) (ownLatency time.Duration, peerLatencies map[uint64]diskLatencies) {
	node := r.node
	slowLatency, window := node.getSlowDiskLatency(), diskComparisonWindow.scale(node.config.ElectionTimeout)
	if latencies, err := node.diskProbe.measureLatencies(r.ctx, slowLatency, slowLatency); err != nil || slices.Min(latencies) < slowLatency {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, window+node.config.ElectionTimeout)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	responses := map[uint64]diskLatencies{}
	for _, member := range current.configuration.ListPeers(r.id) {
		calls.Go(func() {
			if response, err := transport.Call[diskLatencies](ctx, node.dialService, member.PeerAddress, diskProbeService, window); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[member.ID] = response
			}
		})
	}
	latencies, err := node.diskProbe.measureLatencies(ctx, window, slowLatency)
	if err != nil || slices.Min(latencies) < slowLatency {
		return 0, nil
	}
	calls.Wait()
	return slices.Min(latencies), responses
}

func (n *Node) serveDiskProbe(ctx context.Context, window time.Duration) (response diskLatencies, err error) {
	latencies, err := n.diskProbe.measureLatencies(ctx, window, 0)
	if err != nil {
		return response, err
	}
	slices.Sort(latencies)
	response.Median = latencies[len(latencies)/2]
	if last := n.slowDiskHandover.Load(); last != nil && time.Since(last.startTime) < slowLeaderPeriod.scale(n.config.ElectionTimeout) {
		response.AsLeader = last.latency
	}
	return response, nil
}

func (r *replica) transferToFasterDisk(current *view, ownLatency time.Duration, peerLatencies map[uint64]diskLatencies) {
	node := r.node
	isFaster := func(voter Member) bool {
		latencies, hasResponded := peerLatencies[voter.ID]
		return hasResponded && slowDiskFactor*latencies.Median < ownLatency
	}
	isStalled := ownLatency >= diskComparisonWindow.scale(node.config.ElectionTimeout)
	// If the leader's own work is what slows its disk, the leadership stops moving once every member has tried.
	isEligible := func(voter Member) bool {
		return isFaster(voter) && (isStalled || slowDiskFactor*peerLatencies[voter.ID].AsLeader < ownLatency)
	}
	var successor uint64
	err := r.runInLoop(current.leadership, func() { successor = r.selectSuccessor(isEligible) })
	if errors.Join(err, current.leadership.Err()) != nil || successor == raft.None || !current.configuration.HasQuorum(isFaster) {
		return
	}
	node.logger.Warn("handing leadership over, because this node's disk is much slower than a quorum's", "sync_latency", ownLatency,
		"successor_sync_latency", peerLatencies[successor].Median)
	node.slowDiskHandover.Store(&slowDiskHandover{time.Now(), ownLatency})
	if isStalled { // No transaction could finish first.
		err = r.endLeadership(current.term)
	} else {
		err = node.transferLeadership(r.ctx, successor)
	}
	if err != nil && r.ctx.Err() == nil {
		node.logger.Warn("leadership handover failed", "error", err)
	}
}
