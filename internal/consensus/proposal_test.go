package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadAfterACommitWaitsForItsApply(t *testing.T) {
	cluster := startTestCluster(t, 3)
	require.NoError(t, cluster.callLeader(func(leader *testNode, term uint64) error {
		running, release := leader.node(), leader.blockApply()
		defer release()
		proposal, err := running.Propose(t.Context(), term, []byte(cluster.newValue()), nil)
		if err != nil {
			return err
		}
		if !proposal.WaitForCommit(t.Context()) {
			return ErrNotLeader
		}
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.Error(t, running.ReadIndex(ctx))
		release()
		return proposal.Wait(t.Context())
	}))
}

func TestEntryWithoutAQuorumIsStoredButNotCommitted(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	for _, follower := range cluster.listOthers(leader) {
		follower.kill()
	}
	proposal, err := leader.node().Propose(t.Context(), term, []byte(cluster.newValue()), nil)
	if err != nil {
		require.ErrorIs(t, err, ErrNotLeader)
		return
	}
	<-proposal.Stored()
	require.False(t, proposal.WaitForCommit(t.Context()))
	require.Error(t, proposal.Wait(t.Context()))
}
