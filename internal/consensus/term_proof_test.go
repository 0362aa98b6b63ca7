package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/membership"
)

func TestLeaderAcceptsOnlyAProofOfItsTermAndQuorum(t *testing.T) {
	three := &membership.Configuration{Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Learner: true}}}
	four := &membership.Configuration{Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
	for name, test := range map[string]struct {
		configuration *membership.Configuration
		proof         TermProof
		expected      bool
	}{
		"one of three voters":       {three, TermProof{7, 2, false}, true},
		"no proof":                  {three, TermProof{}, false},
		"later term":                {three, TermProof{8, 2, false}, false},
		"earlier term":              {three, TermProof{6, 2, false}, false},
		"learner":                   {three, TermProof{7, 4, false}, false},
		"removed member":            {three, TermProof{7, 9, false}, false},
		"the leader's own id":       {three, TermProof{7, 1, false}, false},
		"one of four voters":        {four, TermProof{7, 2, false}, false},
		"confirmed by its sender":   {four, TermProof{7, 2, true}, true},
		"confirmed in another term": {four, TermProof{8, 2, true}, false},
	} {
		state := readState{id: 1, leaderID: 1, term: 7, hasCommittedInTerm: true, configuration: test.configuration}
		require.Equal(t, test.expected, state.acceptsProof(test.proof), name)
		state.hasCommittedInTerm = false
		require.False(t, state.acceptsProof(test.proof), "%s, before the first commit of the term", name)
	}
}

// respondAsQuorum answers the last probe of follower 2 as the leader and one more voter.
func (h *readHarness) respondAsQuorum(t *testing.T, commitIndex uint64) {
	response := newFollowerResponse(h.takeLastControlMessage(t, 1, frameReadProbe))
	h.recordResponse(3, response)
	response.commitIndex, response.configurationVersion = commitIndex, h.state.configuration.Version
	h.recordResponse(1, response)
}

func TestSenderConfirmsOnlyTheTermOfItsProof(t *testing.T) {
	follower := newReadHarness(readState{id: 2, leaderID: 1, term: 7, commitIndex: 20})
	node := &Node{reads: follower.readCoordinator}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	proof, _ := node.BeginTermProof(true)
	require.Equal(t, TermProof{7, 2, false}, proof, "no quorum has responded yet")
	follower.respondAsQuorum(t, 20)

	proof, confirmation := node.BeginTermProof(true)
	require.Equal(t, TermProof{7, 2, true}, proof)
	require.ErrorIs(t, confirmation.Wait(cancelled), context.Canceled)
	follower.respondAsQuorum(t, 21)
	require.NoError(t, confirmation.Wait(cancelled), "the confirmation must not wait for the apply of index 21")

	_, confirmation = node.BeginTermProof(true)
	next := follower.state
	next.term++
	follower.publishState(next)
	follower.respondAsQuorum(t, 20)
	require.ErrorIs(t, confirmation.Wait(t.Context()), ErrNotLeader)
}

func TestProvenReadWaitsForTheApplyAndSendsNoProbe(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20, hasCommittedInTerm: true})
	leader.appliedIndex.Store(19)
	batch, isAccepted := leader.joinProvenBatch(TermProof{7, 2, true})
	require.True(t, isAccepted)
	require.False(t, isReadDone(batch))
	leader.appliedIndex.Store(20)
	leader.releaseApplied()
	require.True(t, isReadDone(batch))
	require.Empty(t, leader.sent)
}

func TestConfirmTermDoesNotWaitForTheApply(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	leader.node().list.applySemaphore.Lock()
	defer leader.node().list.applySemaphore.Unlock()
	proposal, err := leader.node().Propose(cluster.ctx, term, []byte("unapplied"), nil)
	require.NoError(t, err)
	require.True(t, proposal.WaitForCommit(cluster.ctx))
	require.NoError(t, leader.node().ConfirmTerm(cluster.ctx, term, TermProof{}))
	require.ErrorIs(t, leader.node().ConfirmTerm(cluster.ctx, term-1, TermProof{}), ErrNotLeader)
}
