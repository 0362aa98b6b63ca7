package consensus

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/testenv/proxy"
)

func withLoneFounder(node *testNode) {
	node.config.InitialPeers, node.config.ElectionTimeout = node.config.InitialPeers[:1], defaultElectionTimeout
}

func (c *testCluster) addOthers(founder *testNode) {
	for _, node := range c.listOthers(founder) {
		require.NoError(c.t, founder.node().AddMember(c.ctx, node.config.PeerAddress))
	}
	c.requireConverged(c.nodes...)
}

// startGrownCluster returns a cluster of three that its first node founded alone, and a copy of that node's disk from then.
func startGrownCluster(t *testing.T) (cluster *testCluster, founder *testNode, oldDisk *vfs.MemFS) {
	cluster = newTestCluster(t, 3, withLoneFounder)
	founder = cluster.nodes[0]
	cluster.startAndFound(cluster.nodes...)
	cluster.writeValues(2, 0)
	oldDisk = founder.copyDisk()
	cluster.addOthers(founder)
	cluster.waitUntil("the membership is stored outside the disk", func() bool { return len(founder.node().listPreviousVoters()) == 2 })
	founder.kill()
	return cluster, founder, oldDisk
}

func TestFounderWithAnOutdatedDiskRejoins(t *testing.T) {
	t.Parallel()
	for name, replaceDisk := range map[string]func(*testNode, *vfs.MemFS){
		"empty":            func(node *testNode, _ *vfs.MemFS) { node.wipe() },
		"old":              func(node *testNode, oldDisk *vfs.MemFS) { node.disk = oldDisk },
		"old and rebooted": func(node *testNode, oldDisk *vfs.MemFS) { node.disk = oldDisk; node.removeWatermark() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, oldDisk := startGrownCluster(t)
			replaceDisk(founder, oldDisk)
			cluster.writeValues(2, 0)
			cluster.startNodes(founder)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestFounderThatLedInAPartitionStopsAndNeverRejoinsWithItsData(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"empty": true, "old": false} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, oldDisk := startGrownCluster(t)
			founder.replaceMachine()
			cluster.setPartition(founder)
			if founder.disk = oldDisk; isEmpty {
				founder.wipe()
				cluster.startAndFound(founder)
			} else {
				founder.startWithTrust()
			}
			founder.waitForRole(RoleLeader)
			cluster.setPartition()
			require.ErrorIs(t, founder.waitForFault(), ErrForeignDirectory)
			founder.kill()
			cluster.startNodes(founder)
			require.Error(t, founder.node().ReadIndex(cluster.ctx))
			require.ErrorIs(t, founder.waitForFault(), ErrForeignDirectory)
			cluster.requireConverged(cluster.listOthers(founder)...)
		})
	}
}

func TestCopyOfARecoveredDirectoryWaitsForItsLearners(t *testing.T) {
	cluster := newTestCluster(t, 3)
	first := cluster.nodes[0]
	config, machine, err := first.openMachine()
	require.NoError(t, err)
	_, err = ForceNewCluster(config, machine)
	require.NoError(t, err)
	oldDisk := first.copyDisk()
	cluster.startNodes(first)
	first.waitForReason("a majority of its peers")
	cluster.startNodes(cluster.listOthers(first)...)
	cluster.writeValues(1, 0)
	cluster.requireConverged(cluster.nodes...)
	first.cutPower(nil)
	first.disk = oldDisk
	cluster.setPartition(first)
	cluster.startNodes(first)
	first.waitForReason("a majority of its peers")
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}

func TestCopyOfAConfirmedRestoreWaitsForItsLearners(t *testing.T) {
	cluster := newTestCluster(t, 3)
	first := cluster.nodes[0]
	first.restoreEmptyMachine()
	first.markRestoreConfirmed()
	oldDisk := first.copyDisk()
	cluster.startNodes(cluster.nodes...)
	cluster.writeValues(1, 0)
	cluster.requireConverged(cluster.nodes...)
	first.cutPower(nil)
	first.disk = oldDisk
	cluster.requireWaitInPartition(first, "(2 did not)")
	cluster.requireConverged(cluster.nodes...)
}

// requirePreviousMachineElectsNobody writes while uninformed is down, and then returns moved to its previous machine and disk.
func requirePreviousMachineElectsNobody(cluster *testCluster, holder, moved, uninformed *testNode, oldDisk *vfs.MemFS, restoreMachine func()) {
	cluster.writeValues(2, 0)
	holder.kill()
	moved.kill()
	moved.disk = oldDisk
	restoreMachine()
	cluster.setPartition()
	cluster.startNodes(moved, uninformed)
	cluster.requireNoLeader()
	moved.waitForReason("old copy")
	cluster.startNodes(holder)
	cluster.requireConverged(cluster.nodes...)
}

func TestWitnessOfAPreviousMachineIsDiscarded(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, moved, uninformed := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	moved.kill()
	oldDisk, restoreMachine := moved.copyDisk(), moved.replaceMachine()
	cluster.startNodes(moved)
	cluster.requireConverged(cluster.nodes...)
	cluster.waitUntil("the incarnation is stored", func() bool { return uninformed.node().peerIncarnations.getIncarnation(moved.node().Self().ID) > 0 })
	uninformed.kill()
	requirePreviousMachineElectsNobody(cluster, holder, moved, uninformed, oldDisk, restoreMachine)
}

func TestWipedNodeWithoutRunningInitialPeersRejoins(t *testing.T) {
	cluster, founder, _ := startGrownCluster(t)
	cluster.startNodes(founder)
	wiped := cluster.nodes[2]
	wiped.wipe()
	wiped.config.InitialPeers = nil
	cluster.startNodes(wiped)
	cluster.requireConverged(cluster.nodes...)
}

func TestQuorumOfThePreviousClusterStopsAfterARecovery(t *testing.T) {
	cluster := startTestCluster(t, 3)
	recovered := cluster.nodes[0]
	recovered.kill()
	cluster.writeValues(1, 0)
	recovered.config.InitialPeers = nil
	config, machine, err := recovered.openMachine()
	require.NoError(t, err)
	_, err = ForceNewCluster(config, machine)
	require.NoError(t, err)
	cluster.startNodes(recovered)
	for _, node := range cluster.listOthers(recovered) {
		require.ErrorIs(t, node.waitForFault(), ErrForeignDirectory)
	}
	recovered.waitForRole(RoleLeader)
}

func TestAdditionToAnotherClusterDoesNotStopANode(t *testing.T) {
	cluster := newTestCluster(t, 2, func(node *testNode) { node.config.InitialPeers = nil })
	for _, node := range cluster.nodes {
		cluster.startAndFound(node)
		node.waitForRole(RoleLeader)
	}
	require.NoError(t, cluster.nodes[0].node().AddMember(cluster.ctx, cluster.nodes[1].config.PeerAddress))
	cluster.requireStable("both clusters run", func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.node().Status().Role != RoleLeader })
	})
}

func TestLastMembershipChangeSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, isRemoval := range map[string]bool{"removal": true, "two additions": false} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 4, func(node *testNode) {
				node.config.InitialPeers, node.config.IsSingleMachine = node.config.InitialPeers[:2], isRemoval
			})
			voters := cluster.nodes[:2]
			cluster.startAndFound(voters...)
			cluster.requireConverged(voters...)
			if isRemoval {
				require.NoError(t, voters[0].node().RemoveMember(cluster.ctx, voters[1].config.PeerAddress))
				voters = voters[:1]
			} else {
				for _, added := range cluster.nodes[2:] {
					require.NoError(t, voters[0].node().AddMember(cluster.ctx, added.config.PeerAddress))
				}
			}
			for _, node := range cluster.nodes {
				node.cutPower(nil)
			}
			cluster.startNodes(voters...)
			cluster.requireConverged(voters...)
		})
	}
}

func TestOnlyVoterFollowsNoOtherLeader(t *testing.T) {
	cluster := startTestCluster(t, 1)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	running := leader.node().replica.Load()
	var resultingTerm uint64
	require.NoError(t, running.runInLoop(cluster.ctx, func() {
		running.stepMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(running.id + 1), To: &running.id, Term: new(term + 1)})
		resultingTerm = running.rawNode.BasicStatus().GetTerm()
	}))
	require.Equal(t, term, resultingTerm)
}

// requireWaitInPartition starts node while it is cut off, and ends the partition after checking that the node runs no replica.
func (c *testCluster) requireWaitInPartition(node *testNode, expectedReasons ...string) {
	c.t.Helper()
	c.setPartition(node)
	c.startNodes(node)
	c.waitUntil("the discovery is complete", node.node().isDiscoveryComplete)
	c.requireStable("the node takes no part", func() bool { return node.node().replica.Load() == nil })
	for _, reason := range expectedReasons {
		node.waitForReason(reason)
	}
	c.requireStable("the node takes no part", func() bool { return node.node().replica.Load() == nil })
	c.setPartition()
}

func TestOldDiskOfTheOnlyVoterOnANewMachineWaitsInAPartition(t *testing.T) {
	cluster, founder, oldDisk := startGrownCluster(t)
	founder.disk = oldDisk
	founder.replaceMachine()
	cluster.requireWaitInPartition(founder, "the operator", "--trust-disk")
	cluster.requireConverged(cluster.nodes...)
}

func TestFounderWithAnOutdatedDiskWaitsInAPartition(t *testing.T) {
	t.Parallel()
	const emptyReason, oldReason = "before its data directory was emptied", "old copy"
	for name, test := range map[string]struct {
		prepare        func(founder *testNode)
		expectedReason string
	}{
		"empty":              {(*testNode).wipe, emptyReason},
		"empty and rebooted": {func(founder *testNode) { founder.wipe(); founder.removeWatermark() }, emptyReason},
		"old":                {func(*testNode) {}, oldReason},
		"old and rebooted":   {(*testNode).removeWatermark, oldReason},
		"old, on a new machine with all initial peers": {func(founder *testNode) {
			founder.replaceMachine()
			founder.config.InitialPeers = slices.Collect(maps.Keys(founder.config.DialAddresses))
		}, "every initial peer to answer"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, oldDisk := startGrownCluster(t)
			founder.disk = oldDisk
			test.prepare(founder)
			cluster.requireWaitInPartition(founder, test.expectedReason, cluster.nodes[1].config.PeerAddress)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestOnlyVoterWithTheWitnessOfAPreviousMachineDoesNotLead(t *testing.T) {
	cluster := newTestCluster(t, 3, withLoneFounder)
	founder := cluster.nodes[0]
	cluster.startAndFound(cluster.nodes...)
	cluster.writeValues(1, 0)
	founder.kill()
	oldDisk, restoreMachine := founder.copyDisk(), founder.replaceMachine()
	founder.startWithTrust()
	cluster.addOthers(founder)
	founder.kill()
	founder.disk = oldDisk
	restoreMachine()
	cluster.requireWaitInPartition(founder, "the operator")
	cluster.requireConverged(cluster.nodes...)
}

func TestPeerThatNeverReachedTheNewMachineRefusesThePreviousOne(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, moved, uninformed := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	moved.kill()
	oldDisk, restoreMachine := moved.copyDisk(), moved.replaceMachine()
	moved.proxies[2].SetCondition(proxy.FromTarget, proxy.Condition{Blocked: true})
	cluster.startNodes(moved)
	cluster.waitUntil("the leader has committed the barrier", func() bool {
		_ = holder.node().TransferLeadership(cluster.ctx, holder.config.PeerAddress) // The next call retries.
		running := moved.node().replica.Load()
		return running != nil && running.voteFloor.Load() == nil
	})
	uninformed.kill()
	requirePreviousMachineElectsNobody(cluster, holder, moved, uninformed, oldDisk, restoreMachine)
}

func TestFounderOnANewMachineFindsTheRebootedMembersThatPollIt(t *testing.T) {
	t.Parallel()
	for name, isEmpty := range map[string]bool{"empty": true, "old": false} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, oldDisk := startGrownCluster(t)
			polling, absent := cluster.nodes[1], cluster.nodes[2]
			polling.cutPower(nil)
			absent.cutPower(nil)
			if founder.disk = oldDisk; isEmpty {
				founder.wipe()
			}
			founder.replaceMachine()
			cluster.startNodes(polling, founder)
			founder.waitForReason(absent.config.PeerAddress)
			cluster.requireNoLeader()
		})
	}
}

func TestRemovedFounderWithAnEmptyDiskIsAddedAgain(t *testing.T) {
	t.Parallel()
	for name, isStartedFirst := range map[string]bool{"started first": true, "added first, on a new machine": false} {
		t.Run(name, func(t *testing.T) {
			cluster, founder, _ := startGrownCluster(t)
			require.NoError(t, cluster.nodes[1].node().RemoveMember(cluster.ctx, founder.config.PeerAddress))
			cluster.requireConverged(cluster.listOthers(founder)...)
			if founder.wipe(); isStartedFirst {
				cluster.startNodes(founder)
				founder.waitForReason("as a member")
			}
			require.NoError(t, cluster.nodes[1].node().AddMember(cluster.ctx, founder.config.PeerAddress))
			if !isStartedFirst {
				founder.replaceMachine()
				cluster.startNodes(founder)
			}
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestOldDiskOfAShrunkClusterWaitsInAPartition(t *testing.T) {
	cluster := startTestCluster(t, 3)
	survivor, others := cluster.nodes[0], cluster.nodes[1:]
	for _, node := range others {
		require.NoError(t, survivor.node().RemoveMember(cluster.ctx, node.config.PeerAddress))
		node.wipe()
	}
	cluster.requireConverged(survivor)
	oldDisk := survivor.copyDisk()
	cluster.startNodes(others...)
	cluster.addOthers(survivor)
	survivor.cutPower(nil)
	survivor.disk = oldDisk
	cluster.setPartition(survivor)
	cluster.startNodes(survivor)
	survivor.waitForReason("every other voter to answer")
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}
