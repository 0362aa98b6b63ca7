package consensus

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
)

func overwriteFirstByte(filesystem vfs.FS, path string) error {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("X"), 0)
	return errors.Join(err, file.Close())
}

func TestFileCorruptedBeforeApplyIsDownloadedAgain(t *testing.T) {
	// The leader offers a file only to a member with a recent report, and the blocked applier cannot fetch it.
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout *= 10 })
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	cluster.waitUntil("both followers have reported", func() bool { return len(leader.node().listReachablePeers()) == 2 })
	follower := cluster.listOthers(leader)[0]
	release := follower.blockApply()
	cluster.writeValues(1, 0)
	cluster.requireStable("the applier waits", func() bool { return follower.node().appliedIndex.Load() < leader.node().loadLastEntry().Index })
	cluster.writeFiles(1, 20000)
	cluster.waitUntil("the follower has the file", func() bool { return len(follower.listFileIDs()) > 0 })
	require.NoError(t, overwriteFirstByte(follower.disk, follower.node().files.FormatPath(follower.listFileIDs()[0])))
	release()
	cluster.requireConverged(cluster.nodes...)
}

func TestFileCorruptedAfterItsImportIsNotReplicated(t *testing.T) {
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout *= 3 })
	leader, term := cluster.waitForLeader(cluster.nodes...)
	var corruption sync.Once
	leader.setInjector(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, "/files/") && !strings.Contains(operation.Path, "scratch") {
			corruption.Do(func() { err = overwriteFirstByte(leader.disk, operation.Path) })
		}
		return err
	})
	_, err := leader.node().replicateValue(cluster.ctx, term, "value", 100)
	require.ErrorIs(t, err, diskfile.ErrCorrupt)
}

func TestFileThatFailsValidationIsDownloadedAgain(t *testing.T) {
	cluster := startTestCluster(t, 3, func(node *testNode) {
		var hasFailed atomic.Bool
		node.config.ValidateBulkFile = func(filesystem vfs.FS, path string) error {
			if hasFailed.Swap(true) {
				return nil
			}
			return errors.Join(diskfile.ErrCorrupt, overwriteFirstByte(filesystem, path))
		}
	})
	leader, term := cluster.waitForLeader(cluster.nodes...)
	file, err := leader.node().replicateValue(cluster.ctx, term, "value", 100)
	require.NoError(t, err)
	intactCount := 0
	for _, node := range cluster.nodes {
		if node.node().files.Verify(file, diskfile.SkipThrottling) == nil {
			intactCount++
		}
	}
	require.GreaterOrEqual(t, intactCount, 2)
}

func TestRepairWaitsUntilTheOtherVotersFormAQuorum(t *testing.T) {
	cluster := startTestCluster(t, 3)
	damaged, absent := cluster.nodes[0], cluster.nodes[1]
	absent.kill()
	cluster.writeValues(1, 0)
	cluster.requireConverged(cluster.listOthers(absent)...)
	ctx, cancel := context.WithTimeout(cluster.ctx, 10*testElectionTimeout)
	defer cancel()
	require.Error(t, damaged.node().WaitUntilRedundant(ctx))
	cluster.startNodes(absent)
	require.NoError(t, damaged.node().WaitUntilRedundant(cluster.ctx))
}

func TestRunningNodeRewritesACorruptOrOutdatedIdentity(t *testing.T) {
	cluster := startTestCluster(t, 3)
	config := cluster.nodes[0].node().config
	path := config.FS.PathJoin(config.Directory, identityName)
	namesOtherVoter := func() bool {
		stored, _ := readIdentity(config)
		return hasOtherVoter(stored.Configuration, stored.PeerAddress)
	}
	outdated, err := readIdentity(config)
	require.NoError(t, err)
	outdated.Configuration.Members = []Member{cluster.nodes[0].node().Self()}
	require.NoError(t, diskfile.WriteJSON(config.FS, path, identityFormatVersion, outdated))
	cluster.waitUntil("the outdated identity is rewritten", namesOtherVoter)
	require.NoError(t, overwriteFirstByte(config.FS, path))
	cluster.waitUntil("the corrupt identity is rewritten", namesOtherVoter)
}

func TestOldDisksElectNobodyWhenTheOnlyCopyIsInACorruptLog(t *testing.T) {
	cluster := startTestCluster(t, 5)
	holder, restored := restoreOldMinority(cluster)
	corruptFirstBatch(t, holder)
	cluster.startNodes(cluster.nodes...)
	cluster.requireNoLeader()
	restored[0].waitForReason("a copy of committed entry")
}

func TestPowerLossOfAllNodesWithOneCorruptLogNeedsNoOverride(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.writeValues(5, 0)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	corruptFirstBatch(t, leader)
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}

func corruptFirstBatch(t *testing.T, node *testNode) {
	const firstBatchOffset = 512
	file, err := node.disk.OpenReadWrite(node.disk.PathJoin(node.config.Directory, logDirectoryName, "000000000001.log"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), firstBatchOffset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestCorruptLogOfThreeNeedsNoOverrideIfAnotherLogIsAsNew(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.writeValues(5, 0)
	cluster.requireConverged(cluster.nodes...)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	follower := cluster.listOthers(leader)[0]
	follower.cutPower(nil)
	cluster.writeValues(5, 0)
	for _, node := range cluster.listOthers(follower) {
		node.cutPower(nil)
	}
	corruptFirstBatch(t, follower)
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}

func TestOldDiskBesideANewerCorruptLogElectsNobody(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, restored := restoreOldMinority(cluster)
	corruptFirstBatch(t, holder)
	cluster.startNodes(cluster.nodes...)
	restored[0].waitForReason("`transload member proceed-without " + holder.config.PeerAddress + "`")
	cluster.requireNoLeader()
}
