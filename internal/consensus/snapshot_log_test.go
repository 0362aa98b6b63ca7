package consensus

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// startBlockedTransfer starts a stopped node, whose snapshot stays incomplete until release is called.
func (n *testNode) startBlockedTransfer() (release func()) {
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	n.cluster.t.Cleanup(release)
	n.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, "/partial") {
			<-released
		}
		return nil
	})
	n.cluster.startNodes(n)
	n.cluster.waitUntil("the transfer has begun", func() bool {
		progress := n.node().Status().Snapshot
		return progress != nil && progress.ReceivedBytes > 0
	})
	return release
}

// withSmallPinBudget lets a pin take 384 KiB, plus three times the retained log.
func withSmallPinBudget(node *testNode) {
	node.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4 << 20, TotalBytes: 1 << 30})
	node.config.MeasureRequiredFreeBytes = func() int64 { return 4<<20 - 512<<10 }
}

func TestPeersCompactTheirLogsDuringATransfer(t *testing.T) {
	for name, isWiped := range map[string]bool{"voter": false, "learner": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3, withShortRetention, withSmallPinBudget)
			behind, others := cluster.nodes[0], cluster.nodes[1:]
			if cluster.leaveBehind(behind); isWiped {
				behind.wipe()
				behind.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 4 << 20, TotalBytes: 1 << 30})
			}
			release := behind.startBlockedTransfer()
			// The log since the snapshot is larger than any pin.
			for range 8 {
				cluster.writeTo(others, 6, 32<<10, false)
				cluster.writeTo(others, 2, 32<<10, true)
				cluster.compactBeyond(others[0].node().Status().LastIndex, others...)
			}
			require.Zero(t, behind.node().list.loadInstallCount())
			release()
			cluster.requireConverged(cluster.nodes...)
			require.Equal(t, 1, behind.node().list.loadInstallCount())
		})
	}
}

func TestNoQuorumDependsOnALogWithoutItsSnapshot(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention)
	behind, others := cluster.nodes[0], cluster.nodes[1:]
	cluster.leaveBehind(behind)
	release := behind.startBlockedTransfer()
	cluster.writeTo(others, 4, 0, false)
	leader, term := cluster.waitForLeader(others...)
	lastIndex := leader.node().Status().LastIndex
	cluster.waitUntil("the receiver has the committed entries", func() bool { return behind.node().Status().LastIndex >= lastIndex })

	follower := cluster.listOthers(behind, leader)[0]
	releaseFollower := sync.OnceFunc(func() { cluster.setPartition() })
	cluster.setPartition(follower)
	followerIndex := leader.node().Status().LastIndex
	_, _ = leader.node().Propose(cluster.ctx, term, []byte("unknown outcome"), nil) // A deposed leader appends a later entry.
	cluster.requireStable("nothing commits without the follower", func() bool {
		return leader.node().Status().CommitIndex <= followerIndex && behind.node().Status().LastIndex <= followerIndex
	})
	releaseFollower()
	release()
	cluster.requireConverged(cluster.nodes...)
}

// The receiver's log is as new as the leader's, but skips the entries that added two voters.
func TestMemberWithoutItsSnapshotNeverLeads(t *testing.T) {
	cluster := newTestCluster(t, 5, withShortRetention, func(node *testNode) { node.config.InitialPeers = node.config.InitialPeers[:3] })
	initial, added := cluster.nodes[:3], cluster.nodes[3:]
	behind, others := initial[0], cluster.nodes[1:]
	cluster.startAndFound(initial...)
	cluster.writeTo(initial, 2, 0, false)
	cluster.requireConverged(initial...)
	behind.kill()
	cluster.startNodes(added...)
	for _, node := range added {
		cluster.waitForLeader(initial[1:]...)
		require.NoError(t, initial[1].node().AddMember(cluster.ctx, node.config.PeerAddress))
		node.waitForRole(RoleFollower)
	}
	cluster.compactBeyond(initial[1].node().Status().LastIndex+10, others...)
	release := behind.startBlockedTransfer()
	leader, _ := cluster.waitForLeader(others...)
	cluster.waitUntil("the receiver has the whole log", func() bool { return behind.node().Status().LastIndex == leader.node().Status().LastIndex })

	require.Error(t, leader.node().transferLeadershipNow(cluster.ctx, behind.node().Self().ID))
	running := behind.node().replica.Load()
	var mayCampaign bool
	require.NoError(t, running.runInLoop(cluster.ctx, func() {
		running.silentTickCount = campaignDelayTickCount + 1
		mayCampaign = running.mayCampaign()
	}))
	require.False(t, mayCampaign)
	release()
	cluster.requireConverged(cluster.nodes...)
}

// A commit index alone is not stored, so the restarted voter cannot apply the snapshot's last entry, nor commit one without the receiver.
func TestTransferContinuesFromAVoterThatLacksTheCommitIndex(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention, withSlowSnapshots)
	behind, others := cluster.nodes[0], cluster.nodes[1:]
	cluster.leaveBehind(behind)
	cluster.writeTo(others, 1, 0, false)
	cluster.requireConverged(others...)
	cluster.startNodes(behind)
	source := cluster.findByAddress(behind.waitForSnapshotProgress().Source)
	survivor := cluster.listOthers(behind, source)[0]
	survivor.kill()
	source.kill()
	cluster.startNodes(survivor)
	cluster.requireConverged(behind, survivor)
}

func TestRecoveryOmitsALogWithoutItsSnapshot(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention, withSlowSnapshots)
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	cluster.startNodes(behind)
	behind.waitForSnapshotProgress()
	expectedIndex, _ := behind.node().FindLastRecoverableEntry()
	require.Equal(t, behind.node().Status().AppliedIndex, expectedIndex)
	behind.kill()
	config, machine, err := behind.openMachine()
	require.NoError(t, err)
	recovery, err := ForceNewCluster(config, machine)
	require.NoError(t, err)
	require.Equal(t, expectedIndex, recovery.Index)
	require.Positive(t, recovery.DroppedEntryCount)
}

func TestAppendsWaitUntilTheyAreCommitted(t *testing.T) {
	var log snapshotLog
	admit := func(term, previousIndex, commitIndex uint64, entryCount int) (previousIndexes []uint64) {
		message := &raftpb.Message{Term: &term, Index: &previousIndex, Commit: &commitIndex, Entries: slices.Repeat([]*raftpb.Entry{{}}, entryCount)}
		for _, admitted := range log.admitAppend(message) {
			previousIndexes = append(previousIndexes, admitted.GetIndex())
		}
		return previousIndexes
	}
	require.Equal(t, []uint64{10}, admit(2, 10, 12, 2))
	require.Empty(t, admit(2, 12, 13, 2))
	require.Empty(t, admit(2, 14, 13, 0), "an empty append must not overtake a deferred one")
	require.Equal(t, []uint64{12}, admit(2, 14, 14, 1))
	require.Equal(t, []uint64{15}, admit(3, 15, 20, 0), "another leader's commit index says nothing about entry 15 of term 2")
	require.Empty(t, admit(2, 14, 20, 1))
	log.lacksSpace.Store(true)
	require.Empty(t, admit(3, 15, 20, 1))
}
