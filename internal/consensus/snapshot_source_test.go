package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotAwaitsTheFollowersReportsBeforeUsingTheLeader(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.nodes[2].kill()
	survivors := cluster.nodes[:2]
	cluster.waitUntil("the leader is the source only after the timeout", func() bool {
		leader, _, _ := findLeader(survivors)
		if leader == nil {
			return false
		}
		receiver := cluster.listOthers(leader)[0].node().replica.Load()
		return receiver != nil && receiver.selectSnapshotSource(nil, time.Now().Add(time.Hour)).ID == 0 &&
			receiver.selectSnapshotSource(nil, time.Now().Add(-time.Hour)).PeerAddress == leader.config.PeerAddress
	})
}

func TestTransferSourcesPreferThisZoneAndThenAFollower(t *testing.T) {
	node := &Node{config: Config{Zone: "a"}}
	var penalties []int
	for _, zone := range []string{"a", "b"} {
		for _, role := range []Role{RoleFollower, RoleLeader} {
			penalties = append(penalties, node.computeTransferPenalty(reachablePeer{Member{Zone: zone}, report{role: role}}))
		}
	}
	require.IsIncreasing(t, penalties)

	cluster := startTestCluster(t, 3)
	cluster.waitUntil("the leader is the last source of each follower", func() bool {
		leader, _, _ := findLeader(cluster.nodes)
		return leader != nil && !slices.ContainsFunc(cluster.listOthers(leader), func(follower *testNode) bool {
			sources := follower.node().ListTransferSources()
			return len(sources) != 2 || sources[1].PeerAddress != leader.config.PeerAddress
		})
	})
}
