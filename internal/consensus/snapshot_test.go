package consensus

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskspace"
)

const slowSnapshotFileCount = 32

// withSlowSnapshots makes a transfer take about two seconds.
func withSlowSnapshots(node *testNode) {
	node.paddingFileCount = slowSnapshotFileCount
	node.config.SnapshotBytesPerSecond = slowSnapshotFileCount * paddingFileSize / 2
}

// leaveBehind stops node and compacts the other nodes' logs beyond its own.
func (c *testCluster) leaveBehind(node *testNode) {
	c.t.Helper()
	for _, other := range c.listOthers(node) {
		c.waitUntil("the node does not pin the log", func() bool {
			last, reachable := other.node().loadReport(node.node().Self().ID)
			return reachable && !last.isPinning && !node.node().buildReport().isPinning
		})
	}
	lastIndex := node.node().Status().LastIndex
	node.kill()
	c.compactBeyond(lastIndex+10, c.listOthers(node)...)
}

func (n *testNode) waitForSnapshotProgress() SnapshotStatus {
	var progress *SnapshotStatus
	n.cluster.waitUntil("a quarter of a snapshot is received", func() bool {
		progress = n.node().Status().Snapshot
		return progress != nil && progress.ReceivedBytes > progress.TotalBytes/4
	})
	return *progress
}

func (c *testCluster) findByAddress(address string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.config.PeerAddress == address })]
}

// countStagedFiles counts the snapshot files that node finishes from now on.
func countStagedFiles(node *testNode) *atomic.Int64 {
	count := &atomic.Int64{}
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, "/partial") {
			count.Add(1)
		}
		return nil
	})
	return count
}

func TestOneSnapshotSufficesWhileTheLogGrowsAndCompacts(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention, withSlowSnapshots)
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	stopWriters := cluster.startWriters(2, 4<<10)
	cluster.startNodes(behind)
	behind.waitForSnapshotProgress()
	require.ErrorIs(t, behind.node().ConfirmCaughtUp(cluster.ctx), ErrBehind)
	cluster.waitUntil("the follower answers reads", func() bool { return behind.node().ReadIndex(cluster.ctx) == nil })
	require.Equal(t, 1, behind.node().list.loadInstallCount())
	stopWriters()
	cluster.requireConverged(cluster.nodes...)

	cluster.compactBeyond(behind.node().Status().LastIndex, cluster.nodes...)
	for _, node := range cluster.nodes {
		checkpoints, err := node.disk.List(testDirectory + "/" + outgoingDirectoryName)
		require.NoError(t, err)
		require.Empty(t, checkpoints)
	}
}

func TestSnapshotResumesAfterTheReceiverLosesPower(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention, withSlowSnapshots)
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	cluster.startNodes(behind)
	behind.waitForSnapshotProgress()
	behind.cutPower(nil)
	stagedCount := countStagedFiles(behind)
	cluster.startNodes(behind)
	cluster.requireConverged(cluster.nodes...)
	require.Less(t, stagedCount.Load(), int64(slowSnapshotFileCount))
}

func TestSnapshotResumesAfterTheSenderLosesPower(t *testing.T) {
	cluster := startTestCluster(t, 5, withShortRetention, withSlowSnapshots, func(node *testNode) { node.config.ElectionTimeout *= 3 })
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	stagedCount := countStagedFiles(behind)
	cluster.startNodes(behind)
	sender := cluster.findByAddress(behind.waitForSnapshotProgress().Source)
	sender.cutPower(nil)
	cluster.startNodes(sender)
	cluster.requireConverged(cluster.nodes...)
	require.EqualValues(t, slowSnapshotFileCount+1, stagedCount.Load())
}

func TestSnapshotMovesToAnotherSourceWhenTheSenderIsGone(t *testing.T) {
	cluster := startTestCluster(t, 5, withShortRetention, withSlowSnapshots)
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	cluster.startNodes(behind)
	sender := cluster.findByAddress(behind.waitForSnapshotProgress().Source)
	sender.kill()
	cluster.requireConverged(cluster.listOthers(sender)...)
}

func TestSnapshotWaitsForFreeDiskSpace(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention, withSlowSnapshots)
	behind := cluster.nodes[0]
	cluster.leaveBehind(behind)
	var isFull atomic.Bool
	isFull.Store(true)
	behind.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: paddingFileSize, TotalBytes: 1 << 30})
	behind.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpGetDiskUsage && !isFull.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})
	cluster.startNodes(behind)
	cluster.waitUntil("the status names the missing space", func() bool { return strings.Contains(behind.node().Status().WaitingFor, "free disk space") })
	isFull.Store(false)
	cluster.requireConverged(cluster.nodes...)
}

// startPinningCluster returns a member that has died during its transfer. Each node's disk has freeBytes.
func startPinningCluster(t *testing.T, freeBytes uint64, configure ...func(*testNode)) (cluster *testCluster, behind *testNode) {
	cluster = startTestCluster(t, 3, append(configure, withShortRetention, withSlowSnapshots, func(node *testNode) {
		node.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 30})
	})...)
	behind = cluster.nodes[0]
	cluster.leaveBehind(behind)
	cluster.startNodes(behind)
	index := behind.waitForSnapshotProgress().Index
	cluster.waitForPins(behind, func(pin LogPin) bool { return pin.index >= index })
	behind.kill()
	return cluster, behind
}

// waitForPins waits until each other node has one pin, for the snapshot of behind, that satisfies isExpected.
func (c *testCluster) waitForPins(behind *testNode, isExpected func(LogPin) bool) {
	c.t.Helper()
	for _, other := range c.listOthers(behind) {
		c.waitUntil("the status has the expected pin", func() bool {
			pins := other.node().Status().LogPins
			return len(pins) == 1 && pins[0].PeerAddress == behind.config.PeerAddress && pins[0].IsForSnapshot && isExpected(pins[0])
		})
	}
}

func TestPinOutlastsARestartOfTheReceiver(t *testing.T) {
	cluster, behind := startPinningCluster(t, 4<<20)
	cluster.writeValues(32, 32<<10)
	cluster.waitForPins(behind, func(pin LogPin) bool { return !pin.IsReachable && !pin.IsReleased && pin.Bytes >= 1<<20 })
	cluster.startNodes(behind)
	cluster.requireConverged(cluster.nodes...)
	require.Equal(t, 1, behind.node().list.loadInstallCount())
	cluster.waitUntil("no pin remains", func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return len(node.node().Status().LogPins) > 0 })
	})
}

func TestPinBeyondItsBudgetIsReleasedAndDelaysNoProposal(t *testing.T) {
	// The simulated free space is constant, so the budget is reached at three times the part of it that is not required.
	cluster, behind := startPinningCluster(t, 4<<20, func(node *testNode) {
		node.config.MeasureRequiredFreeBytes = func() int64 { return 4<<20 - 512<<10 }
	})
	leader, term := cluster.waitForLeader(cluster.listOthers(behind)...)
	for range 96 {
		proposal := newProposal(term, 32<<10)
		proposal.entry = encodeDataEntry(make([]byte, 32<<10), nil, false)
		delay, err := leader.node().proposals.tryEnqueue(proposal)
		require.Nil(t, delay)
		if err != nil || proposal.Wait(cluster.ctx) != nil {
			leader, term = cluster.waitForLeader(cluster.listOthers(behind)...)
		}
	}
	cluster.waitForPins(behind, func(pin LogPin) bool { return pin.IsReleased })
	// The released pin must not hold the later log either.
	cluster.compactBeyond(leader.node().Status().LastIndex, cluster.listOthers(behind)...)
	cluster.waitForPins(behind, func(pin LogPin) bool { return pin.IsReleased })
	cluster.startNodes(behind)
	cluster.requireConverged(cluster.nodes...)
}

func TestSnapshotReplacesAConflictingLog(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention)
	var old *testNode
	cluster.waitUntil("an isolated leader has a long uncommitted log", func() bool {
		var term uint64
		cluster.setPartition()
		old, term = cluster.waitForLeader(cluster.nodes...)
		cluster.setPartition(old)
		for range 3000 {
			if _, err := old.node().Propose(cluster.ctx, term, []byte("conflicting"), nil); err != nil {
				return false
			}
		}
		return true
	})
	cluster.rejected = append(cluster.rejected, "conflicting")
	cluster.compactBeyond(old.node().Status().CommitIndex+10, cluster.listOthers(old)...)
	require.Greater(t, old.node().Status().LastIndex, cluster.listOthers(old)[0].node().Status().LastIndex)
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
	require.Equal(t, 1, old.node().list.loadInstallCount())
}

func TestNodeWhoseTablesWereDeletedInstallsASnapshot(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention)
	cluster.compactBeyond(10, cluster.nodes...)
	node := cluster.nodes[0]
	node.kill()
	require.NoError(t, node.disk.Remove(machineStatePath))
	cluster.startNodes(node)
	cluster.requireConverged(cluster.nodes...)
	require.Equal(t, 1, node.node().list.loadInstallCount())
}

func TestMemberWithAFullDiskPinsNoLog(t *testing.T) {
	var level atomic.Uint32
	cluster := startTestCluster(t, 1, func(node *testNode) {
		node.config.GetDiskStatus = func() diskspace.Status { return diskspace.Status{Level: diskspace.Level(level.Load())} }
	})
	node := cluster.nodes[0].node()
	node.replica.Load().requireSnapshot(1000)
	require.True(t, node.buildReport().isPinning)
	level.Store(uint32(diskspace.LevelExhausted))
	require.False(t, node.buildReport().isPinning)
}
