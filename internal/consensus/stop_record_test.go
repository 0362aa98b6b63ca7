package consensus

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// stopBesideDeadMinority kills a minority, writes, and stops another voter as an operator does. The holders remain.
func stopBesideDeadMinority(cluster *testCluster) (stopped *testNode, holders, dead []*testNode) {
	deadCount := len(cluster.nodes) / 2
	dead, stopped, holders = cluster.nodes[:deadCount], cluster.nodes[deadCount], cluster.nodes[deadCount+1:]
	for _, node := range dead {
		node.kill()
	}
	cluster.writeValues(3, 0)
	cluster.requireConverged(cluster.nodes[deadCount:]...)
	stopped.stopAsPlanned()
	require.NotNil(cluster.t, stopped.readStop())
	return stopped, holders, dead
}

func (n *testNode) stopAsPlanned() {
	require.NoError(n.cluster.t, n.running.Swap(nil).Close())
}

func (n *testNode) readStop() *recordedStop {
	config := n.config
	config.FS = n.disk
	stored, err := readIdentity(config)
	require.NoError(n.cluster.t, err)
	return stored.Stop
}

// requireUnverified starts disk in a new container, beside the running nodes only.
func (n *testNode) requireUnverified(disk *vfs.MemFS) {
	n.disk = disk
	n.replaceMachine()
	n.cluster.startNodes(n)
	n.waitForReason("old copy")
	n.cluster.requireStable("the node takes no part in Raft", func() bool { return n.node().Status().Role == RoleRecovering })
}

// withStopRecordTimeout leaves a loaded machine time for the calls of a stop, which are not repeated.
func withStopRecordTimeout(node *testNode) { node.config.ElectionTimeout = 5 * testElectionTimeout }

func withContainer(node *testNode) {
	withStopRecordTimeout(node)
	node.config.isWitnessEphemeral = true
}

func TestNewContainerCompletesAQuorumAfterAPlannedStop(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := startTestCluster(t, nodeCount, withContainer)
			stopped, holders, dead := stopBesideDeadMinority(cluster)
			for range 2 {
				stopped.replaceMachine()
				cluster.startNodes(stopped)
				cluster.requireConverged(append([]*testNode{stopped}, holders...)...)
				require.Nil(t, stopped.readStop())
				stopped.stopAsPlanned()
			}
			cluster.startNodes(append([]*testNode{stopped}, dead...)...)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestStopOfAVoterThatIsNotNeededLeavesNoRecord(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	cluster.nodes[0].stopAsPlanned()
	require.Nil(t, cluster.nodes[0].readStop())
}

func TestStopRecordIsClaimedOnlyOnce(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	stopped, _, _ := stopBesideDeadMinority(cluster)
	oldDisk := stopped.copyDisk()
	stopped.replaceMachine()
	cluster.startNodes(stopped)
	cluster.writeValues(3, 0)
	stopped.kill()
	stopped.requireUnverified(oldDisk)
}

func TestStopRecordDoesNotCoverAnEarlierCopy(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	stopped, _, _ := stopBesideDeadMinority(cluster)
	oldDisk := stopped.copyDisk()
	cluster.startNodes(stopped)
	cluster.writeValues(3, 0)
	stopped.stopAsPlanned()
	stopped.requireUnverified(oldDisk)
}

// Without the revocation, the voter would acknowledge writes unknown to the holder, and its old copy would then elect that holder.
func TestStartWithTheWitnessRevokesTheStopRecordFirst(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	stopped, holders, dead := stopBesideDeadMinority(cluster)
	oldDisk := stopped.copyDisk()
	cluster.setPartition(holders...)
	cluster.startNodes(stopped, dead[0])
	stopped.waitForReason("has started since its last stop")
	cluster.requireStable("the node takes no part in Raft", func() bool { return stopped.node().Status().Role == RoleRecovering })

	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
	dead[0].kill()
	stopped.kill()
	stopped.requireUnverified(oldDisk)
}

func TestWitnessOfThePreviousMachineIsInvalidAfterAClaim(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	stopped, holders, dead := stopBesideDeadMinority(cluster)
	oldDisk := stopped.copyDisk()
	restoreMachine := stopped.replaceMachine()
	cluster.startNodes(stopped)
	cluster.writeValues(3, 0)
	isUnclaimed, err := holders[0].node().serveStopRevocation(cluster.ctx, stopRecord{MemberID: stopped.node().Self().ID})
	require.NoError(t, err)
	require.False(t, isUnclaimed)
	stopped.kill()
	holders[0].kill()

	restoreMachine()
	stopped.disk = oldDisk
	cluster.startNodes(stopped, dead[0])
	cluster.requireNoLeader()
	cluster.startNodes(holders...)
	cluster.requireConverged(cluster.nodes...)
}

func TestQuorumRestartsWithItsWitnessesAfterPlannedStops(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	stopped, holders, _ := stopBesideDeadMinority(cluster)
	holders[0].stopAsPlanned()
	cluster.startNodes(stopped)
	stopped.waitForReason("has started since its last stop")
	cluster.startNodes(holders...)
	cluster.requireConverged(stopped, holders[0])
}

// The holders learn of the second start only from the log.
func TestBarrierEndsTheStopRecord(t *testing.T) {
	cluster := startTestCluster(t, 5, withContainer)
	stopped, holders, dead := stopBesideDeadMinority(cluster)
	oldDisk := stopped.copyDisk()
	cluster.startNodes(dead...)
	cluster.requireConverged(cluster.listOthers(stopped)...)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	if leader != dead[0] {
		require.NoError(t, leader.node().transferLeadership(cluster.ctx, dead[0].node().Self().ID))
	}
	for _, holder := range holders {
		stopped.proxies[slices.Index(cluster.nodes, holder)].Close()
	}
	stopped.replaceMachine()
	cluster.startNodes(stopped)
	stopped.waitForRole(RoleFollower)
	cluster.requireConverged(cluster.listOthers(stopped)...)
	stopped.kill()
	for _, node := range dead {
		node.kill()
	}
	stopped.config.DialAddresses = nil
	stopped.requireUnverified(oldDisk)
}

func TestExpiredStopRecordIsRefused(t *testing.T) {
	var table stopRecordTable
	table.storeRecord(stopRecord{MemberID: 1, Token: 2, Incarnation: 3})
	claim := stopRecord{MemberID: 1, Token: 2, Incarnation: 4}
	table.observeIncarnation(1, 4)
	require.True(t, table.claimRecord(claim))
	table.records[1].storeTime = time.Now().Add(-watermarkLifetime)
	require.False(t, table.claimRecord(claim))
}

// With a clock that is behind the stored incarnation, two starts from copies of one directory must still differ in theirs.
func TestStopRecordIsClaimedOnlyOnceAfterTheClockIsSetBack(t *testing.T) {
	cluster := startTestCluster(t, 3, withContainer)
	skewed := cluster.nodes[1]
	skewed.kill()
	config, machine, err := skewed.openMachine()
	require.NoError(t, err)
	opened, err := openStore(config, machine)
	require.NoError(t, err)
	require.NoError(t, errors.Join(opened.beginIncarnation(uint64(time.Now().Add(time.Hour).UnixMilli())), opened.closeStore()))
	cluster.startNodes(skewed)
	cluster.writeValues(3, 0)
	cluster.requireConverged(cluster.nodes...)

	stopped, _, _ := stopBesideDeadMinority(cluster)
	require.Same(t, skewed, stopped)
	oldDisk := stopped.copyDisk()
	stopped.replaceMachine()
	cluster.startNodes(stopped)
	cluster.writeValues(3, 0)
	stopped.kill()
	stopped.requireUnverified(oldDisk)
}

func TestDeletedWitnessIsReplacedByTheStopRecord(t *testing.T) {
	cluster := startTestCluster(t, 3, withStopRecordTimeout)
	stopped, holders, _ := stopBesideDeadMinority(cluster)
	stopped.removeWatermark()
	cluster.startNodes(stopped)
	cluster.requireConverged(stopped, holders[0])
}

func TestWitnessOutsideAContainerNeedsNoHolderOnceTheRecordHasExpired(t *testing.T) {
	cluster := startTestCluster(t, 3, withStopRecordTimeout)
	stopped, holders, dead := stopBesideDeadMinority(cluster)
	originalDisk, originalDirectory := stopped.copyDisk(), stopped.config.WatermarkDirectory
	stopped.requireUnverified(stopped.copyDisk())
	stopped.kill()
	holders[0].kill()

	stopped.disk, stopped.config.WatermarkDirectory = originalDisk, originalDirectory
	cluster.startNodes(dead...)
	stopped.setWatermarkAge(watermarkLifetime - 5*time.Second)
	cluster.startNodes(stopped)
	stopped.waitForReason("has started since its last stop")
	cluster.requireConverged(stopped, dead[0])
}

func (n *testNode) setWatermarkAge(age time.Duration) {
	paths, err := filepath.Glob(filepath.Join(n.config.WatermarkDirectory, "*"))
	require.NoError(n.cluster.t, err)
	for _, path := range paths {
		require.NoError(n.cluster.t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
}
