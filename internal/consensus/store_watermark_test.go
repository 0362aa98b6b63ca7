package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWitnessOfThePreviousMachineExpiresBeforeATrustedCopyVotes(t *testing.T) {
	cluster := startTestCluster(t, 3)
	holder, moved, uninformed := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
	uninformed.kill()
	moved.kill()
	oldDisk, restoreMachine := moved.copyDisk(), moved.replaceMachine()
	moved.startWithTrust()
	requirePreviousMachineElectsNobody(cluster, holder, moved, uninformed, oldDisk, restoreMachine)
}

func TestTrustedNodeVotesAfterItsPollOrAtItsTrustTime(t *testing.T) {
	cluster := startTestCluster(t, 3)
	trusted := cluster.nodes[0]
	trusted.cutPower(nil)
	trusted.config.TrustDisk = true
	startTime := time.Now()
	cluster.startNodes(trusted)
	cluster.requireConverged(cluster.nodes...)
	require.Less(t, time.Since(startTime), trustDelay)

	cluster.nodes[2].kill()
	trusted.cutPower(nil)
	cluster.startNodes(trusted)
	trusted.waitForReason("--trust-disk takes effect at")
	trusted.kill()
	trusted.elapseTime(trustDelay - 2*time.Second)
	cluster.startNodes(trusted)
	cluster.requireConverged(cluster.nodes[:2]...)
}

func TestExpiredWitnessesNeedNoOverride(t *testing.T) {
	t.Parallel()
	withSingleMachine := func(node *testNode) { node.config.IsSingleMachine = true }
	for name, test := range map[string]struct {
		nodeCount, startedCount int
		configure               func(*testNode)
	}{
		"all voters are back":             {3, 3, func(*testNode) {}},
		"a quorum on a single machine":    {3, 2, withSingleMachine},
		"only voter on a single machine":  {1, 1, withSingleMachine},
		"only voter without peer address": {1, 1, withoutListener},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, test.nodeCount, test.configure)
			for _, node := range cluster.nodes {
				node.kill()
				node.elapseTime(time.Hour)
			}
			cluster.startNodes(cluster.nodes[:test.startedCount]...)
			cluster.requireConverged(cluster.nodes[:test.startedCount]...)
		})
	}
}

func TestFirstStartOfARestoredNodeNeedsNoOverride(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepare      func(*testNode)
		startedCount int
	}{
		"at once, with a majority":           {func(*testNode) {}, 2},
		"after an hour, with a majority":     {func(node *testNode) { node.elapseTime(time.Hour) }, 2},
		"without a witness, with a majority": {func(node *testNode) { node.removeWatermark(); node.elapseTrustDelay() }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			cluster.nodes[0].restoreEmptyMachine()
			test.prepare(cluster.nodes[0])
			cluster.startNodes(cluster.nodes[:test.startedCount]...)
			cluster.requireConverged(cluster.nodes[:test.startedCount]...)
		})
	}
}

func TestLateFirstStartOfARestoredNodeAloneNeedsOnlyTheOverride(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{"no other peer": 1, "stopped peers": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, nodeCount)
			restored := cluster.nodes[0]
			restored.restoreEmptyMachine()
			restored.elapseTime(time.Hour)
			cluster.requireWaitInPartition(restored, "--trust-disk")
			restored.kill()
			restored.config.TrustDisk = true
			startTime := time.Now()
			cluster.startNodes(restored)
			cluster.requireConverged(restored)
			require.Less(t, time.Since(startTime), watermarkLifetime)
		})
	}
}

func (n *testNode) restoreEmptyMachine() {
	config, machine, err := n.openMachine()
	require.NoError(n.cluster.t, err)
	_, err = ForceNewCluster(config, machine)
	require.NoError(n.cluster.t, err)
}

// markRestoreConfirmed gives a stopped node the identity that confirmRestore writes, so that only its witness and its poll guard the next start.
func (n *testNode) markRestoreConfirmed() {
	config, machine, err := n.openMachine()
	require.NoError(n.cluster.t, err)
	opened, err := openStore(config, machine)
	require.NoError(n.cluster.t, err)
	opened.identity.IsRestoreUnchecked = false
	require.NoError(n.cluster.t, errors.Join(opened.writeIdentity(), opened.closeStore()))
}

func TestRestoredDirectoryThatMovedBeforeItsFirstStartWaitsInAPartition(t *testing.T) {
	t.Parallel()
	for isConfirmed, expectedReason := range map[bool]string{false: "a majority of its peers", true: "old copy"} {
		t.Run(expectedReason, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			restored := cluster.nodes[0]
			restored.restoreEmptyMachine()
			if isConfirmed {
				restored.markRestoreConfirmed()
			}
			oldDisk, restoreMachine := restored.copyDisk(), restored.replaceMachine()
			cluster.startNodes(cluster.nodes...)
			restored.waitForReason("any earlier copy's witness to expire")
			cluster.requireNoLeader()
			restored.kill()
			restored.elapseTrustDelay()
			cluster.startNodes(restored)
			cluster.writeValues(2, 0)
			cluster.waitUntilWhole()
			restored.kill()
			restored.disk = oldDisk
			restoreMachine()
			cluster.requireWaitInPartition(restored, expectedReason)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}
