package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedInitialPeerIsNotAwaitedAfterAPowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 4)
	voters, removed := cluster.nodes[:3], cluster.nodes[3]
	removed.kill()
	cluster.requireConverged(voters...)
	require.NoError(t, voters[0].node().RemoveMember(cluster.ctx, removed.config.PeerAddress))
	cluster.requireConverged(voters...)
	for _, node := range voters {
		node.cutPower(nil)
	}
	cluster.startNodes(voters...)
	cluster.requireConverged(voters...)
}

func TestRemovedAddressVotesAgainOnlyAfterEveryVoterKnowsIt(t *testing.T) {
	cluster := startTestCluster(t, 4)
	running, lagging, readmitted := cluster.nodes[:2], cluster.nodes[2], cluster.nodes[3]
	readmitted.wipe()
	cluster.requireConverged(cluster.nodes[:3]...)
	require.NoError(t, running[0].node().RemoveMember(cluster.ctx, readmitted.config.PeerAddress))
	lagging.kill()
	cluster.requireConverged(running...)
	require.NoError(t, running[0].node().AddMember(cluster.ctx, readmitted.config.PeerAddress))
	cluster.startNodes(readmitted)
	readmitted.waitForRole(RoleLearner)
	cluster.requireStable("the member stays a learner", func() bool { return readmitted.node().Status().Role == RoleLearner })
	cluster.startNodes(lagging)
	cluster.requireConverged(cluster.nodes...)
	require.Empty(t, readmitted.node().views.load().configuration.RemovedAddresses)
}

func TestRunningNodeStopsWhenALeaderLacksItsCommittedEntries(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, restored, lagging := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	restored.kill()
	oldDisk := restored.copyDisk()
	cluster.startNodes(restored)
	cluster.requireConverged(cluster.nodes...)
	lagging.kill()
	cluster.writeValues(20, 0)
	cluster.requireConverged(holder, restored)

	cluster.setPartition(holder)
	restored.cutPower(nil)
	restored.disk = oldDisk
	restored.startWithTrust()
	cluster.startNodes(lagging)
	holderTerm := holder.node().Term()
	cluster.waitUntil("the leader has a later term than the holder", func() bool {
		leader, running, term := findLeader([]*testNode{restored, lagging})
		if leader != nil && term <= holderTerm {
			_ = running.TransferLeadership(cluster.ctx, "") // The next attempt repeats it.
		}
		return term > holderTerm
	})
	cluster.setPartition()
	require.ErrorIs(t, holder.waitForFault(), errLostCommit)
}

func TestReadmittedNodeWithItsStoredRemovalWaitsInAPartition(t *testing.T) {
	cluster := startTestCluster(t, 3)
	remaining, removed := cluster.nodes[:2], cluster.nodes[2]
	require.NoError(t, remaining[0].node().RemoveMember(cluster.ctx, removed.config.PeerAddress))
	require.ErrorIs(t, removed.waitForFault(), ErrRemoved)
	removed.kill()
	config, machine, err := removed.openMachine()
	require.NoError(t, err)
	opened, err := openStore(config, machine)
	require.NoError(t, err)
	opened.identity.Configuration = remaining[0].node().views.load().configuration
	require.NoError(t, errors.Join(opened.writeIdentity(), opened.closeStore()))

	require.NoError(t, remaining[0].node().AddMember(cluster.ctx, removed.config.PeerAddress))
	cluster.setPartition(removed)
	cluster.startNodes(removed)
	removed.waitForReason("added again")
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}

// The lost entries have the term that follows the last one that the other two directories know.
func TestNodeStopsAfterAnOverrideHasLostItsTerm(t *testing.T) {
	t.Parallel()
	for name, override := range map[string]func(cluster *testCluster){
		"waiver": func(cluster *testCluster) {
			for _, node := range cluster.nodes[:2] {
				node.removeWatermark()
				node.elapseTrustDelay()
			}
			cluster.restartWithWaiver()
		},
		"trust": func(cluster *testCluster) {
			cluster.nodes[0].removeWatermark()
			cluster.nodes[0].startWithTrust()
			cluster.startNodes(cluster.nodes[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3)
			restored, dead := cluster.nodes[0], cluster.nodes[2]
			for _, node := range cluster.nodes {
				node.kill()
			}
			oldDisk := restored.copyDisk()
			cluster.startNodes(restored, dead)
			cluster.writeValues(20, 0)
			lostEntry := restored.node().loadLastEntry()
			cluster.waitUntil("the commit index is stored", func() bool {
				cluster.writeValues(1, 0)
				return dead.node().log.State().Commit >= lostEntry.Index
			})
			lastEntry := dead.node().loadLastEntry()
			dead.kill()
			restored.kill()
			restored.disk = oldDisk
			override(cluster)
			_, term := cluster.waitForLeader(cluster.nodes[:2]...)
			require.Greater(t, term, lastEntry.Term+1)
			cluster.writeTo(cluster.nodes[:2], int(lastEntry.Index), 0, false)
			cluster.startNodes(dead)
			require.Error(t, dead.node().ReadIndex(cluster.ctx))
			require.ErrorIs(t, dead.waitForFault(), errLostCommit)
		})
	}
}
