package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// waiveMembers sends a confirmed waiver of members to the node.
func (n *testNode) waiveMembers(members ...*testNode) error {
	request := WaiverRequest{IsConfirmed: true}
	for _, member := range members {
		request.Addresses = append(request.Addresses, member.config.PeerAddress)
	}
	_, err := n.node().ProceedWithout(n.cluster.ctx, request)
	return err
}

// restartWithWaiver starts the first two nodes, and declares the third dead on both.
func (c *testCluster) restartWithWaiver() {
	c.startNodes(c.nodes[:2]...)
	c.nodes[0].waitForReason("every other voter to answer (1 did not)")
	for _, node := range c.nodes[:2] {
		c.waitUntil("the node waits", func() bool { return node.node().Status().WaitingFor != "" })
		require.NoError(c.t, node.waiveMembers(c.nodes[2]))
	}
}

func TestWaiverNeedsAnIntactQuorumAndExpiredWitnesses(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"intact", "empty disk", "unexpired witness"} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3)
			cluster.writeValues(10, 100)
			for _, node := range cluster.nodes {
				node.cutPower(nil)
			}
			for _, node := range cluster.nodes[:2] {
				if name != "unexpired witness" {
					node.elapseTrustDelay()
				}
			}
			if name == "empty disk" {
				cluster.nodes[1].wipe()
			}
			if cluster.restartWithWaiver(); name == "intact" {
				cluster.requireConverged(cluster.nodes[:2]...)
			} else {
				cluster.requireStable("the node waits", func() bool { return cluster.nodes[0].node().Status().Role == RoleRecovering })
			}
		})
	}
}

func TestMemberWithWritesThatAWaiverHasLostStops(t *testing.T) {
	cluster := startTestCluster(t, 3)
	outdated, lagging, dead := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	lagging.kill()
	// The copy has the term of the lost entries, so their replacements have a higher one.
	cluster.writeValues(1, 0)
	oldDisk := outdated.copyDisk()
	cluster.writeValues(20, 0)
	lostIndex := outdated.node().loadLastEntry().Index
	cluster.waitUntil("the commit index is stored", func() bool {
		cluster.writeValues(1, 0)
		return dead.node().log.State().Commit >= lostIndex
	})
	lastIndex := dead.node().loadLastEntry().Index
	dead.kill()
	outdated.kill()
	outdated.disk = oldDisk
	for _, node := range cluster.nodes[:2] {
		node.removeWatermark()
		node.elapseTrustDelay()
	}
	cluster.restartWithWaiver()
	cluster.writeTo(cluster.nodes[:2], 1, 0, false)
	cluster.startNodes(dead)
	cluster.waitUntil("the node knows the leader or has stopped", func() bool { return dead.node().Status().LeaderID != 0 || dead.node().Err() != nil })
	require.Error(t, dead.node().ReadIndex(cluster.ctx))
	cluster.writeTo(cluster.nodes[:2], int(lastIndex), 0, false)
	require.ErrorIs(t, dead.waitForFault(), errLostCommit)
}
