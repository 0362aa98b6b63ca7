package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
)

// The leader does about twice the work of a follower. When its processors are nearly saturated, it therefore hands over to a voter
// with much more capacity. See journal/leader-capacity.md.

const (
	// minimumCapacityRatio exceeds the noise of the estimates of equal machines.
	minimumCapacityRatio = 1.4
	saturatedUtilization = 0.6
	// capacityConfirmationCount is the number of consecutive comparisons, one in each election timeout, that a handover needs.
	capacityConfirmationCount = 10
	// A member that has handed over reports no more than its capacity as the leader for capacityRetention. So if leading itself
	// lowers the capacity of each member in turn, the leadership stops moving.
	capacityRetention relativeDuration = 7200
	// capacityRetryDelay follows an attempt that may have paused the clients.
	capacityRetryDelay relativeDuration = 120
)

// capacityLimit bounds the capacity that a member reports until endTime.
type capacityLimit struct {
	capacity uint64
	endTime  time.Time
}

func (r *replica) monitorLeaderCapacity() error {
	node, timeout := r.node, r.node.config.ElectionTimeout
	var retryTime time.Time
	for confirmationCount, commitIndex := 0, uint64(0); poll.Sleep(r.ctx, timeout) == nil; commitIndex = node.reads.loadCommitIndex() {
		estimate, current, now := node.config.MeasureCapacity(), node.views.load(), time.Now()
		reportedCapacity := estimate.Capacity
		if limit := node.capacityLimit.Load(); limit != nil && now.Before(limit.endTime) {
			reportedCapacity = min(reportedCapacity, limit.capacity)
		}
		node.capacity.Store(reportedCapacity)
		var successorIDs []uint64
		if current.isEstablishedLeader() && estimate.Utilization >= saturatedUtilization {
			successorIDs = node.listFasterVoterIDs(current, estimate.Capacity, commitIndex)
		}
		if confirmationCount++; len(successorIDs) == 0 {
			confirmationCount = 0
		}
		if confirmationCount < capacityConfirmationCount || now.Before(retryTime) || node.hasRecentBulkFile() || node.config.HasLongTransactions() {
			continue
		}
		retryTime = now.Add(capacityRetryDelay.scale(timeout))
		if err := r.transferToFasterVoter(current, successorIDs, estimate.Capacity); err != nil {
			node.logger.Info("postponing the handover to a member with more processor capacity", "cause", err)
		}
	}
	return nil
}

// HandOverToFasterVoter makes a planned transfer to a healthy one of memberIDs, which the caller has measured to be far faster
// than this leader of term. The estimate has missed that, so this node reports no capacity for capacityRetention.
func (n *Node) HandOverToFasterVoter(term uint64, memberIDs []uint64) error {
	r, current := n.replica.Load(), n.views.load()
	if r == nil || current.term != term || !current.isEstablishedLeader() {
		return errors.New("this node no longer leads")
	} else if n.config.HasLongTransactions() {
		return errors.New("a client has a long transaction")
	}
	var successorIDs []uint64
	for _, other := range n.listReachablePeers() {
		if slices.Contains(memberIDs, other.ID) && other.health.level == healthNormal && other.diskLevel == diskspace.LevelUnconstrained {
			successorIDs = append(successorIDs, other.ID)
		}
	}
	return r.transferToFasterVoter(current, successorIDs, 0)
}

// listFasterVoterIDs returns the voters that have minimumCapacityRatio times ownCapacity and nearly the most, and that no other
// check would depose again.
func (n *Node) listFasterVoterIDs(current *view, ownCapacity, commitIndex uint64) (ids []uint64) {
	const tolerance = 0.9
	healthyIDs, ownRank := n.listHealthyVoterIDs(commitIndex), current.configuration.GetZoneRank(n.config.Zone)
	candidates := slices.DeleteFunc(n.listReachablePeers(), func(other reachablePeer) bool {
		return !slices.Contains(healthyIDs, other.ID) || other.health.level != healthNormal || current.configuration.GetZoneRank(other.Zone) > ownRank
	})
	minimum := minimumCapacityRatio * float64(ownCapacity)
	for _, other := range candidates {
		minimum = max(minimum, tolerance*float64(other.capacity))
	}
	for _, other := range candidates {
		if float64(other.capacity) >= minimum {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

// transferToFasterVoter limits the reported capacity to leadingCapacity if it succeeds.
func (r *replica) transferToFasterVoter(current *view, successorIDs []uint64, leadingCapacity uint64) error {
	node, successorID := r.node, raft.None
	err := r.runInLoop(current.leadership, func() {
		successorID = r.selectSuccessor(func(voter Member) bool { return slices.Contains(successorIDs, voter.ID) })
	})
	successor, isFound := current.configuration.FindByID(successorID)
	if err != nil || !isFound {
		return cmp.Or(err, errors.New("no such voter is replicating"))
	}
	ctx, endAttempt := context.WithCancel(r.ctx)
	defer endAttempt()
	if err := node.prepareOptionalTransfer(ctx, current, successor); err != nil {
		return err
	}
	node.logger.Info("handing leadership over to a member with more processor capacity", "successor", successor.PeerAddress)
	if err := node.transferLeadership(ctx, successorID); err != nil {
		return err
	}
	node.capacityLimit.Store(&capacityLimit{leadingCapacity, time.Now().Add(capacityRetention.scale(node.config.ElectionTimeout))})
	return nil
}
