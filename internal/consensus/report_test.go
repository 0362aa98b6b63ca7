package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfANodeExpiresNoReport(t *testing.T) {
	const senderID = 1 << 60
	cluster := startTestCluster(t, 1, withoutListener)
	node := cluster.nodes[0].node()
	isReachable := func() bool {
		_, reachable := node.loadReport(senderID)
		return reachable
	}
	var isReachableAfterPause bool
	require.NoError(t, node.replica.Load().runInLoop(cluster.ctx, func() {
		node.reports.record(senderID, report{})
		time.Sleep(reportTimeout.scale(testElectionTimeout))
		isReachableAfterPause = isReachable()
	}))
	require.True(t, isReachableAfterPause)
	cluster.waitUntil("the report expires", func() bool { return !isReachable() })
}
