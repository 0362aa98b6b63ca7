package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
)

// readHarness drives one readCoordinator by hand and records what it sends.
type readHarness struct {
	*readCoordinator
	sent map[uint64][]controlMessage
}

func newReadHarness(state readState) *readHarness {
	harness := &readHarness{sent: map[uint64][]controlMessage{}}
	appliedIndex := &atomic.Uint64{}
	appliedIndex.Store(state.commitIndex)
	harness.readCoordinator = newReadCoordinator(time.Hour, func(to uint64, outgoing controlMessage) {
		harness.sent[to] = append(harness.sent[to], outgoing)
	}, appliedIndex)
	state.configuration = &membership.Configuration{Version: 3, Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6, Learner: true}}}
	harness.publishState(state)
	return harness
}

func (h *readHarness) takeLastControlMessage(t *testing.T, to uint64, expected frameKind) controlMessage {
	t.Helper()
	require.NotEmpty(t, h.sent[to])
	last := h.sent[to][len(h.sent[to])-1]
	require.Equal(t, expected, last.kind)
	delete(h.sent, to)
	return last
}

func newFollowerResponse(probe controlMessage) controlMessage {
	return controlMessage{kind: frameReadResponse, batchID: probe.batchID, term: probe.term}
}

func isReadDone(batch *readBatch) bool { return batch.waiters.Load() == finishedMarker }

func TestDelayedResponsesDoNotConfirmALaterRead(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20, hasCommittedInTerm: true})
	first, _ := leader.joinBatch()
	firstProbe := leader.takeLastControlMessage(t, 2, frameReadProbe)
	second, _ := leader.joinBatch()
	for _, from := range []uint64{2, 2, 6} {
		leader.recordResponse(from, newFollowerResponse(firstProbe))
	}
	require.False(t, isReadDone(first), "a repeated answer and a learner's answer make no quorum")
	leader.recordResponse(3, newFollowerResponse(firstProbe))
	require.True(t, isReadDone(first))

	for _, from := range []uint64{4, 5} {
		leader.recordResponse(from, newFollowerResponse(firstProbe))
	}
	require.False(t, isReadDone(second))
	secondProbe := leader.takeLastControlMessage(t, 2, frameReadProbe)
	for _, from := range []uint64{2, 3} {
		leader.recordResponse(from, newFollowerResponse(secondProbe))
	}
	require.True(t, isReadDone(second))
}

func TestFollowerNeedsTheLeaderAndAQuorumInItsTermAndConfiguration(t *testing.T) {
	type response struct{ from, idOffset, term, commitIndex, version uint64 }
	fromLeader, fromVoter := response{1, 0, 7, 20, 3}, response{3, 0, 7, 0, 0}
	for name, test := range map[string]struct {
		id        uint64
		responses []response
		expected  bool
	}{
		"leader and voter":        {2, []response{fromLeader, fromVoter}, true},
		"leader alone":            {2, []response{fromLeader}, false},
		"no leader":               {2, []response{fromVoter, {4, 0, 7, 0, 0}, {5, 0, 7, 0, 0}}, false},
		"leader without a commit": {2, []response{{1, 0, 7, 0, 0}, fromVoter}, false},
		"other term":              {2, []response{fromLeader, {3, 0, 6, 0, 0}}, false},
		"other configuration":     {2, []response{{1, 0, 7, 20, 5}, fromVoter}, false},
		"id of another process":   {2, []response{fromLeader, {3, 1000, 7, 0, 0}}, false},
		"index not applied":       {2, []response{{1, 0, 7, 21, 3}, fromVoter}, false},
		"learner and two voters":  {6, []response{fromLeader, fromVoter}, false},
	} {
		follower := newReadHarness(readState{id: test.id, leaderID: 1, term: 7, commitIndex: 20})
		batch, _ := follower.joinBatch()
		id := follower.takeLastControlMessage(t, 1, frameReadProbe).batchID
		for _, given := range test.responses {
			follower.recordResponse(given.from, controlMessage{
				kind: frameReadResponse, batchID: id + given.idOffset, term: given.term, commitIndex: given.commitIndex, configurationVersion: given.version,
			})
		}
		require.Equal(t, test.expected, isReadDone(batch), name)
	}
}

func TestProbeOfAnotherTermGetsNoResponse(t *testing.T) {
	follower := newReadHarness(readState{id: 2, leaderID: 3, term: 8})
	follower.respondToProbe(1, controlMessage{kind: frameReadProbe, batchID: 1, term: 7})
	require.Empty(t, follower.sent)
}

func TestNewLeaderGivesNoReadIndexBeforeCommittingInItsTerm(t *testing.T) {
	leader := newReadHarness(readState{id: 1, leaderID: 1, term: 7, commitIndex: 20})
	batch, _ := leader.joinBatch()
	probe := leader.takeLastControlMessage(t, 2, frameReadProbe)
	for _, from := range []uint64{2, 3, 4, 5} {
		leader.recordResponse(from, newFollowerResponse(probe))
	}
	require.False(t, isReadDone(batch))
	leader.respondToProbe(2, controlMessage{kind: frameReadProbe, batchID: 99, term: 7})
	require.Equal(t, controlMessage{kind: frameReadResponse, batchID: 99, term: 7}, leader.takeLastControlMessage(t, 2, frameReadResponse))
}

func TestReadWaitsUntilTheBacklogIsApplied(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	slow := cluster.listOthers(leader)[0]
	slow.node().list.applySemaphore.Lock()
	cluster.writeTo(cluster.listOthers(slow), 3, 0, false)
	ctx, cancel := context.WithTimeout(cluster.ctx, 3*testElectionTimeout)
	defer cancel()
	err := slow.node().ReadIndex(ctx)
	slow.node().list.applySemaphore.Unlock()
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
