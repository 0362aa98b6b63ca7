package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVotersAndLearnersRecognizeALeadershipTransfer(t *testing.T) {
	cluster := startTestCluster(t, 3)
	learner, voters := cluster.nodes[0], cluster.nodes[1:]
	cluster.setPartition(learner)
	learner.wipe()
	cluster.startNodes(learner)
	learner.node().list.applySemaphore.Lock() // It prevents the promotion.
	defer learner.node().list.applySemaphore.Unlock()
	cluster.setPartition()
	learner.waitForRole(RoleLearner)

	cluster.waitUntil("a transfer elects the other voter", func() bool {
		leader, _ := cluster.waitForLeader(voters...)
		return leader.node().TransferLeadership(cluster.ctx, "") == nil &&
			voters[0].node().WasLeadershipTransferred() && voters[1].node().WasLeadershipTransferred()
	})
	_, term := cluster.waitForLeader(voters...)
	cluster.waitUntil("the learner has the new term", func() bool { return learner.node().Status().Term >= term })
	require.True(t, learner.node().Self().Learner)
	require.True(t, learner.node().WasLeadershipTransferred())
}
