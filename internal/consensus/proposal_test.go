package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadAfterACommitWaitsForItsApply(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	running := leader.node()
	running.list.applySemaphore.Lock()
	proposal, err := running.Propose(t.Context(), term, []byte(cluster.newValue()), nil)
	require.NoError(t, err)
	isCommitted := proposal.WaitForCommit(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	readError := running.ReadIndex(ctx)
	running.list.applySemaphore.Unlock()
	require.True(t, isCommitted)
	require.Error(t, readError)
	require.NoError(t, proposal.Wait(t.Context()))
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
