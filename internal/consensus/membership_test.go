package consensus

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/transport"
)

func (n *testNode) waitForReason(expected string) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the node waits for "+expected, func() bool { return strings.Contains(n.node().Status().WaitingFor, expected) })
}

func TestPeerWithAnotherSecretIsRefused(t *testing.T) {
	cluster := newTestCluster(t, 2)
	cluster.nodes[1].config.Secret = "other"
	cluster.startNodes(cluster.nodes...)
	cluster.nodes[0].waitForReason("the cluster secret differs")
}

func TestClusterRunsOverMutualTLS(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, transport.GenerateCertificates(directory, []string{"127.0.0.1"}))
	config, err := transport.OpenPeerCertificates(filepath.Join(directory, "127.0.0.1"))
	require.NoError(t, err)
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.TLS = config })
	cluster.requireReadsUseProbeLinks()
	cluster.writeFiles(1, minimumRelaySize)
	cluster.requireConverged(cluster.nodes...)
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	cluster := newTestCluster(t, 4, withShortRetention, func(node *testNode) { node.config.InitialPeers = node.config.InitialPeers[:3] })
	initialNodes, added := cluster.nodes[:3], cluster.nodes[3]
	cluster.startAndFound(cluster.nodes...)
	cluster.compactBeyond(10, initialNodes...)
	added.waitForReason("add " + added.config.PeerAddress + " as a member")

	stopWriters := cluster.startWriters(2, 100)
	require.NoError(t, initialNodes[0].node().AddMember(cluster.ctx, added.config.PeerAddress))
	added.waitForRole(RoleFollower)
	require.ErrorContains(t, initialNodes[1].node().AddMember(cluster.ctx, initialNodes[0].config.PeerAddress), "already a member")

	require.NoError(t, initialNodes[1].node().TransferLeadership(cluster.ctx, added.config.SQLAddress))
	require.NoError(t, initialNodes[2].node().RemoveMember(cluster.ctx, added.config.PeerAddress))
	require.ErrorIs(t, added.waitForFault(), ErrRemoved)
	require.Len(t, initialNodes[2].node().Members(), 3)
	added.kill()
	cluster.startNodes(added)
	require.ErrorIs(t, added.waitForFault(), ErrRemoved)
	require.ErrorContains(t, initialNodes[2].node().RemoveMember(cluster.ctx, added.config.PeerAddress), "no member has the address")

	added.kill()
	require.NoError(t, initialNodes[0].node().AddMember(cluster.ctx, added.config.PeerAddress))
	cluster.startNodes(added)
	added.waitForRole(RoleFollower)
	stopWriters()
	cluster.requireConverged(cluster.nodes...)
}

func TestLoneMemberGrowsIntoACluster(t *testing.T) {
	cluster := newTestCluster(t, 3, func(node *testNode) { node.config.InitialPeers = node.config.InitialPeers[:1] })
	cluster.startAndFound(cluster.nodes...)
	cluster.writeValues(5, 0)
	for _, node := range cluster.nodes[1:] {
		require.NoError(t, cluster.nodes[0].node().AddMember(cluster.ctx, node.config.PeerAddress))
	}
	cluster.requireConverged(cluster.nodes...)
	cluster.nodes[0].kill()
	cluster.requireConverged(cluster.nodes[1:]...)
}

func TestRemovalThatLeavesNoQuorumIsRefused(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	dead, alive := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	dead.kill()
	for _, node := range []*testNode{leader, alive} {
		cluster.waitUntil("the dead member is unreachable", func() bool {
			return slices.ContainsFunc(node.node().Status().Members, func(member MemberStatus) bool {
				return member.PeerAddress == dead.config.PeerAddress && member.Role == RoleUnreachable
			})
		})
	}
	require.ErrorContains(t, leader.node().RemoveMember(cluster.ctx, alive.config.PeerAddress), "no quorum")
	require.ErrorContains(t, leader.node().TransferLeadership(cluster.ctx, dead.config.PeerAddress), "not a reachable voter")
	require.NoError(t, leader.node().RemoveMember(cluster.ctx, dead.config.PeerAddress))
	cluster.requireConverged(leader, alive)
}

func TestRemovalDoesNotCountADeadVoterWithARecentReport(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.requireConverged(cluster.nodes...)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	dead, alive := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	deadID := dead.node().Self().ID
	dead.kill()
	for _, node := range []*testNode{leader, alive} {
		// A receiveTime in the future keeps the report recent however slowly the test runs.
		table := &node.node().reports
		table.mutex.Lock()
		table.reports[deadID] = report{role: RoleFollower, receiveTime: time.Now().Add(time.Hour)}
		table.mutex.Unlock()
	}
	require.ErrorContains(t, leader.node().RemoveMember(cluster.ctx, alive.config.PeerAddress), "which is no quorum")
	require.Len(t, leader.node().Members(), 3)
	cluster.requireConverged(leader, alive)
}

func TestIsolatedLeaderCannotShrinkTheCluster(t *testing.T) {
	cluster := startTestCluster(t, 5)
	old, _ := cluster.waitForLeader(cluster.nodes...)
	minorityPeer := cluster.listOthers(old)[0]
	majority := cluster.listOthers(old, minorityPeer)
	stopWriters := cluster.startWriters(2, 0)
	cluster.setPartition(old, minorityPeer)
	for _, target := range majority {
		ctx, cancel := context.WithTimeout(cluster.ctx, 2*testElectionTimeout)
		require.Error(t, old.node().RemoveMember(ctx, target.config.PeerAddress))
		cancel()
	}
	cluster.writeTo(majority, 5, 0, false)
	require.Len(t, old.node().Members(), 5)
	cluster.setPartition()
	stopWriters()
	cluster.requireConverged(cluster.nodes...)
}

func TestWipedNodesRejoinUnderNewIDs(t *testing.T) {
	cluster := startTestCluster(t, 5, withShortRetention)
	cluster.compactBeyond(10, cluster.nodes...)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	wiped := []*testNode{leader, cluster.listOthers(leader)[0]}
	var previousIDs []uint64
	for _, node := range wiped {
		previousIDs = append(previousIDs, node.node().Self().ID)
		node.wipe()
	}
	cluster.startNodes(wiped...)
	cluster.requireConverged(cluster.nodes...)
	members := leader.node().Members()
	require.Len(t, members, 5)
	require.False(t, slices.ContainsFunc(members, func(member Member) bool { return slices.Contains(previousIDs, member.ID) }))
}

func TestSecondProcessCannotTakeOverARunningMember(t *testing.T) {
	cluster := newTestCluster(t, 4, func(node *testNode) {
		node.config.InitialPeers, node.config.ElectionTimeout = node.config.InitialPeers[:3], 10*testElectionTimeout
	})
	members, duplicate := cluster.nodes[:3], cluster.nodes[3]
	cluster.startAndFound(members...)
	cluster.requireConverged(members...)
	leader, _ := cluster.waitForLeader(members...)
	original := cluster.listOthers(leader)[0].node().Self()
	duplicate.config.ListenAddress, duplicate.config.PeerAddress = duplicate.config.PeerAddress, original.PeerAddress
	cluster.startNodes(duplicate)
	duplicate.waitForReason("another process is running")
	require.Contains(t, leader.node().Members(), original)
}

func TestWipedMajorityFormsNoNewCluster(t *testing.T) {
	cluster := startTestCluster(t, 3)
	for _, node := range cluster.nodes[:2] {
		node.wipe()
	}
	cluster.startNodes(cluster.nodes[:2]...)
	cluster.nodes[0].waitForReason("recover the cluster from a surviving node")
	cluster.requireStable("the empty nodes stay outside any cluster", func() bool {
		return cluster.nodes[0].node().ClusterID()+cluster.nodes[1].node().ClusterID() == ""
	})
}

func TestForcedRecoveryContinuesFromOneSurvivor(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.writeFiles(2, 1000)
	cluster.requireConverged(cluster.nodes...)
	survivor, stale := cluster.nodes[0], cluster.nodes[1]
	previousClusterID := survivor.node().ClusterID()
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	config, machine, err := survivor.openMachine()
	require.NoError(t, err)
	recovery, err := ForceNewCluster(config, machine)
	require.NoError(t, err)
	require.Equal(t, previousClusterID, recovery.PreviousClusterID)
	require.Zero(t, recovery.DroppedEntryCount)

	survivor.cutPower(nil)
	cluster.startNodes(survivor, stale)
	require.ErrorIs(t, stale.waitForFault(), ErrForeignDirectory)
	for _, node := range cluster.listOthers(survivor) {
		node.wipe()
		cluster.startNodes(node)
	}
	cluster.requireConverged(cluster.nodes...)
	require.Equal(t, recovery.ClusterID, stale.node().ClusterID())
	survivor.kill()
	cluster.requireConverged(cluster.listOthers(survivor)...)
}

func TestRestoredCheckpointStartsANewCluster(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.writeValues(10, 0)
	cluster.requireConverged(cluster.nodes...)
	backup := cluster.nodes[0].node().list
	for _, node := range cluster.nodes {
		node.wipe()
	}
	config, machine, err := cluster.nodes[1].openMachine()
	require.NoError(t, err)
	require.NoError(t, machine.storeState(backup.state))
	require.ErrorContains(t, cluster.nodes[1].tryStart(), "names no cluster")
	recovery, err := ForceNewCluster(config, machine)
	require.NoError(t, err)
	require.Equal(t, backup.state.Index, recovery.Index)
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}
