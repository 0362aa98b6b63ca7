package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/transload/transload/internal/base/poll"
)

// slowSyncLatency is slow and not stalled at defaultElectionTimeout.
const slowSyncLatency = 100 * time.Millisecond

// delaySyncs adds latency to each fdatasync of node for which isDelayed is true, until ctx ends.
func delaySyncs(ctx context.Context, node *testNode, latency time.Duration, isDelayed func() bool) {
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isDelayed() {
			_ = poll.Sleep(ctx, latency)
		}
		return nil
	})
}

func TestIdleLeaderWithASlowDiskHandsOverToAFastOne(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{slowSyncLatency, time.Hour} {
		t.Run(latency.String(), func(t *testing.T) {
			cluster := startTestCluster(t, 5, withDefaultElectionTimeout)
			leader, _ := cluster.waitForLeader(cluster.nodes...)
			slowNodes := []*testNode{leader, cluster.listOthers(leader)[0]}
			for _, node := range slowNodes {
				delaySyncs(t.Context(), node, latency, func() bool { return true })
			}
			cluster.waitForLeader(cluster.listOthers(slowNodes...)...)
			cluster.requireConverged(cluster.listOthers(slowNodes...)...)
		})
	}
}

// requireLeaderAfterComparisons checks that the leadership stays where it is for several comparisons of the disks.
func (c *testCluster) requireLeaderAfterComparisons() {
	c.t.Helper()
	leader, term := c.waitForLeader(c.nodes...)
	for range 3 {
		c.requireStable("the leader stays", func() bool { return leader.node().Status().Term == term })
	}
}

func TestLeaderWithASlowDiskStaysUnlessAQuorumIsFaster(t *testing.T) {
	cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	for _, node := range []*testNode{cluster.listOthers(leader)[0], leader} {
		delaySyncs(t.Context(), node, slowSyncLatency, func() bool { return true })
	}
	cluster.requireLeaderAfterComparisons()
}

func TestStallOfAllDisksMovesNoLeadership(t *testing.T) {
	cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
	// The stall ends during the second comparison.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for _, node := range cluster.nodes {
		delaySyncs(ctx, node, time.Hour, func() bool { return true })
	}
	cluster.requireLeaderAfterComparisons()
}

func TestLeadershipStopsMovingIfItSlowsEveryDisk(t *testing.T) {
	cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
	first, _ := cluster.waitForLeader(cluster.nodes...)
	for _, node := range cluster.nodes {
		running := node.node()
		delaySyncs(t.Context(), node, slowSyncLatency, func() bool { return running.views.load().role == RoleLeader })
	}
	second, _ := cluster.waitForLeader(cluster.listOthers(first)...)
	cluster.waitForLeader(cluster.listOthers(first, second)...)
	cluster.requireLeaderAfterComparisons()
}
