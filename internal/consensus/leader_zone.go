package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

// Health takes precedence over zones: a leader moves toward a preferred zone only to a voter that no health check would
// depose again. See journal/zones.md.

// SetPreferredZones stores the zones in which the leader should be, best first. An empty list removes the preference.
// It works on any node.
func (n *Node) SetPreferredZones(ctx context.Context, zones []string) error {
	return n.requestChange(ctx, changeRequest{Operation: operationPreferZones, Zones: zones})
}

func (r *replica) monitorLeaderZone() error {
	node := r.node
	history := newLeaderHistory(node.config.ElectionTimeout)
	var preferredZones []string
	for commitIndex := uint64(0); poll.Sleep(r.ctx, node.config.ElectionTimeout) == nil; commitIndex = node.reads.loadCommitIndex() {
		current := node.views.load()
		if !slices.Equal(preferredZones, current.configuration.PreferredZones) {
			preferredZones, history = current.configuration.PreferredZones, newLeaderHistory(node.config.ElectionTimeout)
		}
		if len(preferredZones) == 0 {
			continue
		}
		history.recordLeader(current.leaderID, time.Now())
		readyIDs := history.recordHealth(node.listHealthyVoterIDs(commitIndex), time.Now())
		var successor uint64
		err := r.runInLoop(r.ctx, func() {
			if r.readyVoterIDs = readyIDs; current.isEstablishedLeader() {
				ownRank := r.configuration.GetZoneRank(node.config.Zone)
				successor = r.selectSuccessor(func(voter Member) bool { return r.getSuccessorRank(voter) < ownRank })
			}
		})
		if err == nil && successor != raft.None {
			node.transferToPreferredZone(current, successor, history)
		}
	}
	return nil
}

// listHealthyVoterIDs returns the other voters that report no problem, and have applied commitIndex.
func (n *Node) listHealthyVoterIDs(commitIndex uint64) (ids []uint64) {
	for _, other := range n.listReachablePeers() {
		if !other.Learner && !other.isPinning && !other.isServingDelta && !other.hasCompactionDebt && other.health.level < healthSlow && other.diskLevel == diskspace.LevelUnconstrained && other.appliedIndex >= commitIndex {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// getSuccessorRank returns the rank of voter's zone if the voter is ready, and otherwise that of a zone without preference.
func (r *replica) getSuccessorRank(voter Member) int {
	if !slices.Contains(r.readyVoterIDs, voter.ID) {
		return len(r.configuration.PreferredZones)
	}
	return r.configuration.GetZoneRank(voter.Zone)
}

// transferToPreferredZone makes one attempt. A failed transfer has paused the clients, so it counts as a loss of the successor.
func (n *Node) transferToPreferredZone(current *view, successorID uint64, history *leaderHistory) {
	ctx, endAttempt := context.WithCancel(n.ctx)
	defer endAttempt()
	successor, _ := current.configuration.FindByID(successorID)
	if err := n.prepareOptionalTransfer(ctx, current, successor); err != nil {
		n.logger.Info("postponing the handover to a preferred zone", "successor", successor.PeerAddress, "cause", err)
		delete(history.healthyTimes, successorID)
		return
	}
	n.logger.Info("handing leadership over to a preferred zone", "successor", successor.PeerAddress, "zone", successor.Zone)
	if err := n.transferLeadership(ctx, successorID); err != nil && ctx.Err() == nil {
		n.logger.Warn("leadership handover failed", "error", err)
		history.recordLoss(successorID, time.Now())
	}
}

// prepareOptionalTransfer returns the reason to postpone a transfer that nothing urgent calls for. ctx ends with the attempt.
func (n *Node) prepareOptionalTransfer(ctx context.Context, current *view, successor Member) error {
	err := n.validateSuccessorDisk(current.leadership, successor)
	if err == nil {
		err = n.config.PrepareOptionalTransfer(ctx, successor)
	}
	return errors.Join(err, current.leadership.Err())
}

// validateSuccessorDisk returns an error if monitorLeaderDisk has recently deposed successor, or might do so.
func (n *Node) validateSuccessorDisk(ctx context.Context, successor Member) error {
	window := diskComparisonWindow.scale(n.config.ElectionTimeout)
	ctx, cancel := context.WithTimeout(ctx, 2*window+n.config.ElectionTimeout)
	defer cancel()
	latencies, err := transport.Call[diskLatencies](ctx, n.dialService, successor.PeerAddress, diskProbeService, window)
	switch {
	case err != nil:
		return err
	case latencies.AsLeader != 0:
		return fmt.Errorf("it has recently handed leadership over at a sync latency of %s", latencies.AsLeader)
	case latencies.Median < n.getIdleSlowDiskLatency():
		return nil
	}
	ownLatencies, err := n.serveDiskProbe(ctx, window)
	if err == nil && latencies.Median > ownLatencies.Median {
		return fmt.Errorf("its sync latency is %s, and this node's is %s", latencies.Median, ownLatencies.Median)
	}
	return err
}
