package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/poll"
)

// readHarness drives one readCoordinator by hand and records what it sends.
type readHarness struct {
	*readCoordinator
	sent map[uint64][]signal
}

func newReadHarness(state readState) *readHarness {
	harness := &readHarness{sent: map[uint64][]signal{}}
	appliedIndex := &atomic.Uint64{}
	appliedIndex.Store(state.commitIndex)
	harness.readCoordinator = newReadCoordinator(time.Hour, func(to uint64, outgoing signal) {
		harness.sent[to] = append(harness.sent[to], outgoing)
	}, appliedIndex)
	state.configuration = &membership.Configuration{Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6, Learner: true}}}
	harness.publishState(state)
	return harness
}

func (h *readHarness) takeLastSignal(t *testing.T, to uint64, expected frameKind) [5]uint64 {
	t.Helper()
	require.NotEmpty(t, h.sent[to])
	last := h.sent[to][len(h.sent[to])-1]
	require.Equal(t, expected, last.kind)
	delete(h.sent, to)
	return last.values
}

func isReadDone(batch *readBatch) bool {
	select {
	case <-batch.done:
		return true
	default:
		return false
	}
}

func TestDelayedConfirmationsDoNotConfirmALaterRead(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20, hasCommittedInTerm: true})
	first, _ := leader.joinBatch()
	firstRound := leader.takeLastSignal(t, 2, frameConfirmRequest)
	second, _ := leader.joinBatch()
	for _, from := range []uint64{2, 2, 6} {
		leader.handleSignal(from, signal{frameConfirmResponse, firstRound})
	}
	require.False(t, isReadDone(first), "a repeated answer and a learner's answer make no quorum")
	leader.handleSignal(3, signal{frameConfirmResponse, firstRound})
	require.True(t, isReadDone(first))

	for _, from := range []uint64{4, 5} {
		leader.handleSignal(from, signal{frameConfirmResponse, firstRound})
	}
	require.False(t, isReadDone(second))
	secondRound := leader.takeLastSignal(t, 2, frameConfirmRequest)
	for _, from := range []uint64{2, 3} {
		leader.handleSignal(from, signal{frameConfirmResponse, secondRound})
	}
	require.True(t, isReadDone(second))
}

func TestFollowerRequestCountsTowardsTheQuorumOnlyInTheSameTerm(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20, hasCommittedInTerm: true})
	leader.handleSignal(2, signal{frameReadRequest, [5]uint64{99, 8}})
	require.Empty(t, leader.sent)
	leader.handleSignal(2, signal{frameReadRequest, [5]uint64{99, 7}})
	round := leader.takeLastSignal(t, 2, frameConfirmRequest)
	leader.handleSignal(2, signal{frameConfirmResponse, round})
	require.Empty(t, leader.sent[2])
	leader.handleSignal(3, signal{frameConfirmResponse, round})
	require.Equal(t, [5]uint64{99, 20}, leader.takeLastSignal(t, 2, frameReadResponse))
}

func TestFollowerConfirmsOnlyTheLeaderOfItsTerm(t *testing.T) {
	follower := newReadHarness(readState{id: 2, leaderID: 3, term: 8})
	follower.handleSignal(1, signal{frameConfirmRequest, [5]uint64{1, 7}})
	require.Empty(t, follower.sent)
}

func TestNewLeaderAnswersNoReadBeforeCommittingInItsTerm(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20})
	batch, _ := leader.joinBatch()
	leader.handleSignal(2, signal{frameReadRequest, [5]uint64{99, 7}})
	require.Empty(t, leader.sent)
	require.False(t, isReadDone(batch))
}

func TestReadWaitsUntilTheBacklogIsApplied(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	slow := cluster.listOthers(leader)[0]
	slow.node().list.applyGate.Lock()
	cluster.writeTo(cluster.listOthers(slow), 3, 0, false)
	ctx, cancel := context.WithTimeout(cluster.ctx, 3*testElectionTimeout)
	defer cancel()
	err := slow.node().ReadIndex(ctx)
	slow.node().list.applyGate.Unlock()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	cluster.requireConverged(cluster.nodes...)
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	cluster := startTestCluster(t, 3)
	old, _ := cluster.waitForLeader(cluster.nodes...)
	// While its loop is blocked the old leader still believes that it leads.
	paused, resume := make(chan struct{}), make(chan struct{})
	running := old.node().replica.Load()
	go func() {
		_ = running.runInLoop(cluster.ctx, func() {
			close(paused)
			<-resume
		})
	}()
	<-paused
	cluster.writeTo(cluster.listOthers(old), 1, 0, false)
	err := old.node().ReadIndex(cluster.ctx)
	close(resume)
	require.Error(t, err)
	require.NoError(t, poll.WaitUntil(cluster.ctx, func() error { return old.node().ReadIndex(cluster.ctx) }))
	require.NoError(t, checkValues(old.node().list.listValues(), cluster.acknowledged, nil))
}
