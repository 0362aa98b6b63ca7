package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestStalledDiskQueuesABoundedNumberOfEmptyAppends(t *testing.T) {
	cluster := startTestCluster(t, 2)
	stalled, senderID := cluster.nodes[0], cluster.nodes[1].node().Self().ID
	cluster.nodes[1].kill()
	defer blockLogSyncs(stalled)()
	running := stalled.node().replica.Load()
	var queueLength int
	require.NoError(t, running.runInLoop(cluster.ctx, func() {
		// The new term needs a sync, behind which the responses wait.
		term := running.status.GetTerm() + 1
		for range 2 * maximumQueueLength {
			running.stepMessage(&raftpb.Message{Type: raftpb.MsgApp.Enum(), From: &senderID, To: &running.id, Term: &term})
			running.handleReady(nil)
		}
		queueLength = running.appender.getQueueLength()
	}))
	require.InDelta(t, maximumQueueLength, queueLength, maximumInflightCount)
}
