package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/logstore"
)

func TestPowerLossWhileOnlyALearnerHasSyncedItsPromotion(t *testing.T) {
	cluster := startTestCluster(t, 3)
	learner, configuration := cluster.nodes[2].node().Self(), cluster.nodes[0].node().views.load().configuration
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	// The directories are edited, since a running leader promotes the learner before a test can intervene.
	learner.Learner = true
	configuration = configuration.WithMember(learner)
	configuration.Version += 100
	learner.Learner = false
	promotion, err := encodeConfigurationEntry(configuration.WithMember(learner).Encode())
	require.NoError(t, err)
	for _, node := range cluster.nodes {
		config := node.config
		config.FS = node.disk
		opened, err := openStore(config, nil)
		require.NoError(t, err)
		opened.identity.Configuration = configuration
		require.NoError(t, opened.writeIdentity())
		if index, term := opened.log.LastEntry(); opened.identity.ID == learner.ID {
			state := opened.log.State()
			promotion.Index, promotion.Term = new(index+1), &term
			require.NoError(t, opened.log.Append(logstore.HardState{Term: state.Term, Vote: state.Vote}, []*raftpb.Entry{promotion}))
		}
		require.NoError(t, opened.closeStore())
	}
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}
