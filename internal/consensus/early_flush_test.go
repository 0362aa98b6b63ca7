package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowersFlushBeforeTheEntryOfAFileIsProposed(t *testing.T) {
	const valueSize = 256 << 10
	cluster := startTestCluster(t, 3, func(node *testNode) {
		node.config.ElectionTimeout *= 5
		node.config.segmentSize = 2 * earlyFlushThreshold // The retention must not flush.
	})
	leader, term := cluster.waitForLeader(cluster.nodes...)
	for range earlyFlushThreshold/valueSize + 1 {
		require.NoError(t, cluster.proposeIncompressibleValue(leader, term, valueSize)())
	}
	cluster.requireConverged(cluster.nodes...)
	appliedIndex := leader.node().appliedIndex.Load()

	_, err := leader.node().replicateValue(cluster.ctx, term, cluster.newValue(), valueSize)
	require.NoError(t, err)
	for _, follower := range cluster.listOthers(leader) {
		cluster.waitUntil("the follower has flushed", func() bool { return follower.node().machine.DurableIndex() >= appliedIndex })
	}
}
