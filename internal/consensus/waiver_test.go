package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// restartWithWaiver starts the first two nodes, and declares the third dead on both.
func (c *testCluster) restartWithWaiver() {
	c.startNodes(c.nodes[:2]...)
	c.nodes[0].waitForReason("every other voter to answer (1 did not)")
	for _, node := range c.nodes[:2] {
		c.waitUntil("the node waits", func() bool { return node.node().Status().WaitingFor != "" })
		_, err := node.node().ProceedWithout(c.ctx, WaiverRequest{Addresses: []string{c.nodes[2].config.PeerAddress}, IsConfirmed: true})
		require.NoError(c.t, err)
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
