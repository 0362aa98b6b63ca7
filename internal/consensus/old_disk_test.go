package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRestartedQuorumNeedsNoFourthNode(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.kill()
	}
	cluster.startNodes(cluster.nodes[:3]...)
	cluster.requireConverged(cluster.nodes[:3]...)
}

func TestRebootedQuorumWaitsForEveryVoter(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	cluster.startNodes(cluster.nodes[:3]...)
	cluster.nodes[0].waitForReason("every other voter to answer (2 did not)")
	require.Contains(t, cluster.nodes[0].node().Status().WaitingFor, "--trust-disk")
	require.ErrorIs(t, cluster.nodes[0].node().ConfirmCaughtUp(cluster.ctx), ErrNoQuorum)
	cluster.startNodes(cluster.nodes[3])
	cluster.nodes[0].waitForReason("every other voter to answer (1 did not)")
	cluster.requireNoLeader()
	cluster.startNodes(cluster.nodes[4])
	cluster.requireConverged(cluster.nodes...)
}

func TestRebootsBesideEmptyDisksNeedAWaiverOnlyIfTheyMayBeAQuorum(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount <= 7; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := startTestCluster(t, nodeCount)
			emptyCount := (nodeCount - 1) / 2
			for _, stopped := range [][]*testNode{cluster.nodes[:emptyCount+1], cluster.nodes} {
				// A voter that has not stored a promotion would count fewer voters.
				cluster.waitUntil("every node knows every voter", func() bool {
					return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.node().views.load().configuration.VoterCount() < nodeCount })
				})
				for index, node := range stopped {
					if node.cutPower(nil); index < emptyCount {
						node.wipe()
					}
				}
				cluster.startNodes(stopped...)
				if nodeCount%2 == 1 {
					for _, node := range stopped[emptyCount:] {
						node.waitForReason(errEmptyQuorum.Error())
					}
					for _, node := range stopped[emptyCount:] {
						require.NoError(t, node.waiveMembers(stopped[:emptyCount]...))
					}
				}
				cluster.requireConverged(cluster.nodes...)
			}
		})
	}
}

func TestOldDiskBesideAnEmptyDiskElectsNobody(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	holder.wipe()
	forgetful.removeWatermark()
	cluster.startNodes(holder, forgetful, uninformed)
	forgetful.waitForReason("`transload member proceed-without " + holder.config.PeerAddress + "`")
	cluster.requireNoLeader()
}

// loseAcknowledgedWrites leaves the only copy of some acknowledged writes on
// holder, which is down. forgetful had them and has its old disk back.
func loseAcknowledgedWrites(cluster *testCluster) (holder, forgetful, uninformed *testNode) {
	holder, forgetful, uninformed = cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	uninformed.kill()
	forgetful.kill()
	oldDisk := forgetful.copyDisk()
	cluster.startNodes(forgetful)
	cluster.writeValues(5, 0)
	holder.kill()
	forgetful.kill()
	forgetful.disk = oldDisk
	return holder, forgetful, uninformed
}

func requireOldDiskElectsNobody(cluster *testCluster, holder, forgetful, uninformed *testNode) {
	cluster.startNodes(forgetful, uninformed)
	cluster.requireNoLeader()
	require.Contains(cluster.t, forgetful.node().Status().WaitingFor, "old copy")
	cluster.startNodes(holder)
	cluster.requireConverged(cluster.nodes...)
}

func TestOldDiskWithAWitnessRejoinsUnderANewID(t *testing.T) {
	cluster := startTestCluster(t, 3)
	previousID := cluster.nodes[1].node().Self().ID
	holder, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	requireOldDiskElectsNobody(cluster, holder, forgetful, uninformed)
	require.NotEqual(t, previousID, forgetful.node().Self().ID)
	require.Zero(t, forgetful.node().list.loadInstallCount())
}

func TestOldDiskWithoutAWitnessWaitsForItsPoll(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	forgetful.removeWatermark()
	requireOldDiskElectsNobody(cluster, holder, forgetful, uninformed)
}

func TestOldDiskVotesForNoLogOlderThanThePolledOnes(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	// The holder answers polls and cannot take part in Raft, since it reaches nobody.
	holder.removeWatermark()
	forgetful.removeWatermark()
	dialAddresses := holder.config.DialAddresses
	holder.config.DialAddresses = map[string]string{}
	for address := range dialAddresses {
		holder.config.DialAddresses[address] = dialAddresses[holder.config.PeerAddress]
	}
	cluster.startNodes(cluster.nodes...)
	cluster.waitUntil("the poll succeeds", func() bool { return forgetful.node().replica.Load() != nil })
	holder.kill()
	cluster.requireStable("no leader is elected", func() bool {
		leader, _, _ := findLeader([]*testNode{forgetful, uninformed})
		return leader == nil
	})
	holder.config.DialAddresses = dialAddresses
	cluster.startNodes(holder)
	cluster.requireConverged(cluster.nodes...)
}

func TestTrustDoesNotOverrideAWitness(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	forgetful.config.TrustDisk = true
	// The verdict must also outlast the start that has read the witness.
	cluster.startNodes(forgetful)
	forgetful.kill()
	requireOldDiskElectsNobody(cluster, holder, forgetful, uninformed)
}

// This is the violation that the tests above rule out, so they can fail.
func TestTrustingAnOldDiskLosesAcknowledgedWrites(t *testing.T) {
	cluster := startTestCluster(t, 3)
	_, forgetful, uninformed := loseAcknowledgedWrites(cluster)
	forgetful.removeWatermark()
	forgetful.startWithTrust()
	cluster.startNodes(uninformed)
	leader, _ := cluster.waitForLeader(forgetful, uninformed)
	require.ErrorContains(t, checkValues(leader.node().list.listValues(), cluster.acknowledged, nil), "acknowledged and is missing")
}

func TestOldDiskUnderALiveLeaderCatchesUp(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testNode){
		"found by the poll":      func(node *testNode) { node.cluster.startNodes(node) },
		"found by the heartbeat": (*testNode).startWithTrust,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout *= 5 })
			leader, _ := cluster.waitForLeader(cluster.nodes...)
			follower := cluster.listOthers(leader)[0]
			previousID, oldDisk := follower.node().Self().ID, follower.copyDisk()
			cluster.writeValues(5, 0)
			cluster.requireConverged(cluster.nodes...)
			follower.kill()
			follower.disk = oldDisk
			follower.removeWatermark()
			start(follower)
			cluster.waitUntil("the id is replaced", func() bool { return follower.node().Self().ID != previousID })
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestLoneMemberRefusesAnOldDiskUntilRecovered(t *testing.T) {
	cluster := startTestCluster(t, 1, withoutListener)
	lone := cluster.nodes[0]
	oldDisk := lone.copyDisk()
	acknowledged := cluster.listAcknowledged()
	cluster.writeValues(1, 0)
	lone.kill()
	lone.disk, cluster.acknowledged = oldDisk, acknowledged
	lone.config.TrustDisk = true
	cluster.startNodes(lone)
	require.ErrorContains(t, lone.waitForFault(), "transload recover")
	lone.kill()
	machine, err := openListMachine(lone.disk)
	require.NoError(t, err)
	config := lone.config
	config.FS = lone.disk
	_, err = ForceNewCluster(config, machine)
	require.NoError(t, err)
	cluster.startNodes(lone)
	cluster.requireConverged(lone)
}

func TestDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	cluster := startTestCluster(t, 3)
	node := cluster.nodes[0]
	node.kill()
	foreignDisk := node.copyDisk()
	for _, each := range cluster.nodes {
		each.wipe()
	}
	cluster.acknowledged = nil
	cluster.startAndFound(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)

	node.kill()
	node.disk = foreignDisk
	cluster.startNodes(node)
	require.Error(t, node.node().ConfirmCaughtUp(cluster.ctx))
	require.ErrorIs(t, node.waitForFault(), ErrForeignDirectory)
	cluster.requireConverged(cluster.listOthers(node)...)
}

func TestDirectoryOfAnotherMemberOrInUseIsRefused(t *testing.T) {
	cluster := startTestCluster(t, 3)
	require.ErrorContains(t, cluster.nodes[0].tryStart(), "another process may be using")
	cluster.nodes[1].kill()
	cluster.nodes[1].disk = cluster.nodes[0].copyDisk()
	require.ErrorIs(t, cluster.nodes[1].tryStart(), ErrForeignDirectory)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	// No case reaches the network: each is refused before a socket is opened or dialed.
	for expected, config := range map[string]Config{
		"directory is empty":     {},
		"require a peer address": {Directory: "d", InitialPeers: []string{"127.0.0.1:1"}},
		"contain a duplicate":    {Directory: "d", PeerAddress: "127.0.0.1:1", InitialPeers: slices.Repeat([]string{"127.0.0.1:1"}, 2)},
		"is not HOST:PORT":       {Directory: "d", PeerAddress: "127.0.0.1"},
		"requires mutual TLS":    {Directory: "d", PeerAddress: "node.invalid:1"},
	} {
		config.FS = vfs.NewMem()
		_, err := Start(config, &listMachine{})
		require.ErrorContains(t, err, expected)
	}
}

func TestRebootedNodeReplaysItsLogWhileItWaits(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.writeValues(5, 0)
	cluster.requireConverged(cluster.nodes...)
	rebooted := cluster.nodes[0]
	commitIndex := rebooted.node().log.State().Commit
	require.Less(t, rebooted.node().list.DurableIndex(), commitIndex)
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	cluster.startNodes(rebooted)
	cluster.waitUntil("the log is replayed", func() bool { return rebooted.node().Status().AppliedIndex >= commitIndex })
	require.Equal(t, RoleRecovering, rebooted.node().Status().Role)
	require.ErrorIs(t, rebooted.node().ConfirmCaughtUp(cluster.ctx), ErrNoQuorum)
}
