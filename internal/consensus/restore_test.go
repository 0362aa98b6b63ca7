package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// restoreBackup replaces the disk of a running node with a restored backup of its state.
func (n *testNode) restoreBackup() {
	backup := n.node().list
	n.wipe()
	config, machine, err := n.openMachine()
	require.NoError(n.cluster.t, err)
	require.NoError(n.cluster.t, machine.storeState(backup.state))
	_, err = ForceNewCluster(config, machine)
	require.NoError(n.cluster.t, err)
}

func TestRestoredMinorityWaitsInAPartitionAndStopsNobody(t *testing.T) {
	t.Parallel()
	for name, initialPeerCount := range map[string]int{"all peers": 5, "outdated peers": 3, "no peers": 1} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			restored, emptied, majority := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2:]
			restored.config.InitialPeers = restored.config.InitialPeers[:initialPeerCount]
			restored.restoreBackup()
			emptied.wipe()
			cluster.setPartition(restored, emptied)
			cluster.startNodes(restored, emptied)
			restored.waitForReason("a majority of its peers")
			cluster.writeTo(majority, 1, 0, false)
			for _, node := range majority {
				node.kill()
			}
			cluster.setPartition()
			cluster.startNodes(majority[0])
			cluster.requireStable("the restored node replaces no cluster", func() bool {
				return majority[0].node().Err() == nil && restored.node().Status().Role != RoleLeader
			})
			cluster.startNodes(majority[1:]...)
			require.ErrorContains(t, restored.waitForFault(), "a majority still runs")
			cluster.requireConverged(cluster.nodes[1:]...)
		})
	}
}

func TestTrustedNodeRestoredInAPartitionStopsWhenItMeetsTheQuorum(t *testing.T) {
	cluster := startTestCluster(t, 3)
	restored, majority := cluster.nodes[0], cluster.nodes[1:]
	restored.restoreBackup()
	cluster.setPartition(restored)
	for range 2 {
		restored.kill()
		restored.startWithTrust()
		restored.waitForRole(RoleLeader)
	}
	majority[0].kill()
	cluster.startNodes(majority[0])
	cluster.requireConverged(majority...)

	cluster.setPartition()
	cluster.waitUntil("a node stops", func() bool { return restored.node().Err() != nil || majority[0].node().Err() != nil })
	require.ErrorIs(t, restored.node().Err(), ErrForeignDirectory)
	restored.kill()
	cluster.startNodes(restored)
	require.ErrorContains(t, restored.waitForFault(), "a majority still runs")
	cluster.requireConverged(majority...)
	restored.wipe()
	cluster.startNodes(restored)
	cluster.requireConverged(cluster.nodes...)
}

func TestQuorumThatStartsAfterARestoreStops(t *testing.T) {
	cluster := startTestCluster(t, 3)
	restored, majority := cluster.nodes[0], cluster.nodes[1:]
	restored.restoreBackup()
	for _, node := range majority {
		node.kill()
	}
	restored.startWithTrust()
	restored.waitForRole(RoleLeader)
	cluster.setPartition(restored)
	cluster.startNodes(majority...)
	cluster.waitForLeader(majority...)
	cluster.setPartition()
	for _, node := range majority {
		require.ErrorIs(t, node.waitForFault(), ErrForeignDirectory)
	}
	cluster.requireConverged(restored)
}
