package consensus

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (n *testNode) listFileIDs() []string {
	ids, err := n.node().files.ListIDs()
	require.NoError(n.cluster.t, err)
	return ids
}

func TestFilesReachEveryNodeAndSurvivePowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.writeFiles(2, 0)
	cluster.writeFiles(4, minimumRelaySize+12345)
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}

func TestReplicateFileWaitsForAQuorumToSync(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	ctx, cancel := context.WithTimeout(cluster.ctx, 10*testElectionTimeout)
	defer cancel()
	released := make(chan struct{})
	for _, follower := range cluster.listOthers(leader) {
		follower.setInjector(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "/files") {
				<-released
			}
			return nil
		})
	}
	_, err := leader.node().replicateValue(ctx, term, "unsynced", 100)
	close(released)
	require.Error(t, err)
	cluster.requireConverged(cluster.nodes...)
}

func TestFollowerFetchesMissedFilesAndSkipsACorruptCopy(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	absent, other := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	absent.kill()
	cluster.writeFiles(6, 20000)
	cluster.requireConverged(leader, other)
	for _, id := range other.listFileIDs() {
		file, err := other.disk.OpenReadWrite(other.node().files.FormatPath(id), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("X"), 0)
		require.NoError(t, err)
	}
	cluster.startNodes(absent)
	cluster.requireConverged(cluster.nodes...)
	require.Zero(t, absent.node().list.loadInstallCount())
}

func TestFollowerInstallsASnapshotWhenNoPeerHasAFile(t *testing.T) {
	cluster := startTestCluster(t, 3)
	absent := cluster.nodes[0]
	absent.kill()
	cluster.writeFiles(1, 100)
	cluster.requireConverged(cluster.listOthers(absent)...)
	for _, node := range cluster.listOthers(absent) {
		for _, id := range node.listFileIDs() {
			require.NoError(t, node.node().files.Remove(id))
		}
	}
	cluster.startNodes(absent)
	cluster.requireConverged(cluster.nodes...)
	require.Equal(t, 1, absent.node().list.loadInstallCount())
}

func TestUnneededFilesAreDeleted(t *testing.T) {
	cluster := startTestCluster(t, 3, withShortRetention)
	waitForFileCount := func(description string, expected int) {
		for _, node := range cluster.nodes {
			cluster.waitUntil(description, func() bool { return len(node.listFileIDs()) == expected })
		}
	}
	replicateOrphan := func() (leader *testNode, discard func()) {
		cluster.waitUntil("a file is replicated", func() bool {
			var term uint64
			leader, term = cluster.waitForLeader(cluster.nodes...)
			file, err := leader.node().replicateValue(cluster.ctx, term, "orphan", 100)
			discard = func() { leader.node().DiscardFile(file) }
			return err == nil
		})
		return leader, discard
	}

	_, discard := replicateOrphan()
	discard()
	waitForFileCount("a discarded file is deleted", 0)

	leader, _ := replicateOrphan()
	require.NoError(t, leader.node().TransferLeadership(cluster.ctx, ""))
	waitForFileCount("an unproposed file of an earlier term is deleted", 0)

	cluster.writeFiles(1, 100)
	cluster.requireConverged(cluster.nodes...)
	cluster.compactBeyond(cluster.nodes[0].node().Status().LastIndex, cluster.nodes...)
	waitForFileCount("the file of a compacted entry is deleted", 0)
	cluster.requireConverged(cluster.nodes...)
}

func TestLeaderSendsALargeFileOnce(t *testing.T) {
	const fileSize, chunkSize = 4 << 20, 256 << 10
	cluster := startTestCluster(t, 5, func(node *testNode) { node.config.ElectionTimeout *= 10 })
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	var sentChunkCount atomic.Int64
	leader.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/files/") {
			sentChunkCount.Add(1)
		}
		return nil
	})
	cluster.writeFiles(4, fileSize)
	cluster.requireConverged(cluster.nodes...)
	// A follower that applies the entry before its transfer has started may fetch from the leader.
	require.Less(t, sentChunkCount.Load(), int64(2*4*fileSize/chunkSize))
}

func TestStalledRelayDoesNotBlockTheQuorum(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	stalled := cluster.listOthers(leader)[0]
	ctx, release := context.WithCancel(cluster.ctx)
	defer release()
	stalled.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/files/") {
			<-ctx.Done()
		}
		return nil
	})
	// The relay rotates, so one of these files passes through the stalled node.
	cluster.writeTo(cluster.listOthers(stalled), 2, minimumRelaySize, true)
	release()
	cluster.requireConverged(cluster.nodes...)
}

func TestCompactionDebtDelaysTheLeaderOnlyIfAQuorumHasIt(t *testing.T) {
	hasDebt := map[*testNode]*atomic.Bool{}
	cluster := startTestCluster(t, 3, func(node *testNode) {
		hasDebt[node] = &atomic.Bool{}
		node.config.HasCompactionDebt, node.config.ElectionTimeout = hasDebt[node].Load, 10*testElectionTimeout
	})
	leader, term := cluster.waitForLeader(cluster.nodes...)
	followers := cluster.listOthers(leader)
	addDebt := func(follower *testNode) {
		hasDebt[follower].Store(true)
		cluster.waitUntil("the leader knows of the debt", func() bool {
			last, _ := leader.node().loadReport(follower.node().Self().ID)
			return last.hasCompactionDebt
		})
	}
	addDebt(followers[0])
	cluster.writeFiles(1, 100)
	delayed := followers[0].node()
	cluster.waitUntil("the follower has the entry with files", func() bool { return len(listReferencedFiles(delayed.log, 1, math.MaxInt64)) > 0 })
	require.Equal(t, leader.node().appliedIndex.Load()-1, delayed.limitApplyTarget(0, leader.node().appliedIndex.Load()), "earlier entries are not delayed")
	addDebt(followers[1])
	ctx, cancel := context.WithTimeout(cluster.ctx, 3*testElectionTimeout)
	defer cancel()
	_, err := leader.node().replicateValue(ctx, term, "delayed", 100)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Less(t, followers[0].node().appliedIndex.Load(), leader.node().appliedIndex.Load())
	for _, follower := range followers {
		hasDebt[follower].Store(false)
	}
	cluster.writeFiles(1, 100)
	cluster.requireConverged(cluster.nodes...)
}
