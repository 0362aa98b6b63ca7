package consensus

import (
	"testing"
	"time"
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
