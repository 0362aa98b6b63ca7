package consensus

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/proxy"
)

func withoutListener(node *testNode) { node.config.PeerAddress, node.config.InitialPeers = "", nil }

func TestLoneMemberSurvivesPowerLoss(t *testing.T) {
	cluster := startTestCluster(t, 1, withoutListener)
	lone := cluster.nodes[0]
	clusterID := lone.node().ClusterID()
	cluster.writeValues(50, 2000)
	cluster.writeFiles(3, 10000)
	require.ErrorContains(t, lone.node().AddMember(cluster.ctx, "127.0.0.1:1"), "no peer address")

	lone.cutPower(nil)
	lone.config.SQLAddress = "moved"
	cluster.startNodes(lone)
	cluster.requireConverged(lone)
	require.Equal(t, clusterID, lone.node().ClusterID())
	cluster.waitUntil("the new SQL address is published", func() bool { return lone.node().Members()[0].SQLAddress == "moved" })
}

func TestProposalsApplyInCallOrder(t *testing.T) {
	cluster := startTestCluster(t, 5, func(node *testNode) { node.config.ElectionTimeout = 10 * testElectionTimeout })
	leader, term := cluster.waitForLeader(cluster.nodes...)
	expected := leader.node().list.listValues()
	var proposals []*Proposal
	for index := range 2000 {
		value := cluster.newValue()
		proposal, err := leader.node().Propose(cluster.ctx, term, padValue(value, index%7*300), nil)
		require.NoError(t, err)
		expected, proposals = append(expected, value), append(proposals, proposal)
	}
	for _, proposal := range proposals {
		require.NoError(t, proposal.Wait(cluster.ctx))
	}
	require.Equal(t, expected, leader.node().list.listValues())
	cluster.requireConverged(cluster.nodes...)
}

func TestProposeRefusesInvalidRequests(t *testing.T) {
	cluster := startTestCluster(t, 1, withoutListener)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	_, err := leader.node().Propose(cluster.ctx, term+1, nil, nil)
	require.ErrorIs(t, err, ErrNotLeader)
	_, err = leader.node().Propose(cluster.ctx, term, make([]byte, MaximumEntrySize+1), nil)
	require.ErrorIs(t, err, ErrEntryTooLarge)
	_, err = leader.node().Propose(cluster.ctx, term, nil, []logentry.FileReference{{ID: "unknown"}})
	require.ErrorIs(t, err, errFileNotReplicated)

	file, err := leader.node().replicateValue(cluster.ctx, term, "file", 0)
	require.NoError(t, err)
	_, err = leader.node().Propose(cluster.ctx, term, nil, []logentry.FileReference{file})
	require.NoError(t, err)
	_, err = leader.node().Propose(cluster.ctx, term, nil, []logentry.FileReference{file})
	require.ErrorIs(t, err, errFileNotReplicated)
}

func TestProposeBlocksWhileTheWindowIsFull(t *testing.T) {
	cluster := startTestCluster(t, 1, withoutListener, func(node *testNode) {
		node.config.segmentSize, node.config.ElectionTimeout = 1<<20, 10*testElectionTimeout
	})
	leader, term := cluster.waitForLeader(cluster.nodes...)
	leader.node().list.applySemaphore.Lock()
	var err error
	for count := 0; err == nil && count <= proposalWindowSize/proposalOverhead; count++ {
		ctx, cancel := context.WithTimeout(cluster.ctx, 3*testElectionTimeout)
		value := cluster.newValue()
		if _, err = leader.node().Propose(ctx, term, []byte(value), nil); err != nil {
			cluster.recordOutcome(value, err)
		}
		cancel()
	}
	leader.node().list.applySemaphore.Unlock()
	require.ErrorIs(t, err, context.DeadlineExceeded)
	cluster.requireConverged(leader)
}

func TestIsolatedLeaderReportsHonestOutcomes(t *testing.T) {
	cluster := startTestCluster(t, 3)
	var old *testNode
	var proposal *Proposal
	var leadership context.Context
	cluster.waitUntil("an isolated leader accepts a proposal", func() bool {
		var term uint64
		cluster.setPartition()
		old, term = cluster.waitForLeader(cluster.nodes...)
		leadership = old.node().views.load().leadership
		cluster.setPartition(old)
		proposal, _ = old.node().Propose(cluster.ctx, term, []byte("isolated"), nil)
		return proposal != nil
	})
	cluster.writeTo(cluster.listOthers(old), 1, 0, false)
	require.ErrorIs(t, proposal.Wait(cluster.ctx), ErrOutcomeUnknown)
	require.Error(t, leadership.Err())
	require.ErrorIs(t, old.node().ReadIndex(cluster.ctx), ErrNoQuorum)
	cluster.waitUntil("the status names the missing quorum", func() bool { return strings.Contains(old.node().Status().WaitingFor, "quorum of 2 of 3") })

	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
	require.NotContains(t, old.node().list.listValues(), "isolated")
}

func TestAppliedEntriesDecideProposals(t *testing.T) {
	queue := newProposalQueue()
	var proposals []*Proposal
	for index := range uint64(4) {
		proposals = append(proposals, newProposal(2, 0))
		proposals[index].index = 10 + index
	}
	queue.recordAppended(proposals)
	queue.resolveApplied([]logentry.Entry{{Index: 10, Term: 2}})
	require.NoError(t, proposals[0].Wait(t.Context()))
	require.Len(t, queue.appended, 3)

	queue.resolveApplied([]logentry.Entry{{Index: 11, Term: 2}, {Index: 12, Term: 3}})
	require.NoError(t, proposals[1].Wait(t.Context()))
	require.ErrorIs(t, proposals[2].Wait(t.Context()), ErrNotCommitted)
	require.ErrorIs(t, proposals[3].Wait(t.Context()), ErrNotCommitted)
}

// blockLogSyncs makes the log syncs of node wait until the returned function is called.
func blockLogSyncs(node *testNode) (release func()) {
	released := make(chan struct{})
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/log/") {
			select {
			case <-released:
			case <-node.cluster.ctx.Done():
			}
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestWriteIsNotAcknowledgedBeforeAMajorityHasSyncedIt(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	followers := cluster.listOthers(leader)
	releaseFirst, releaseSecond := blockLogSyncs(followers[0]), blockLogSyncs(followers[1])
	defer releaseFirst()
	defer releaseSecond()
	ctx, cancel := context.WithTimeout(cluster.ctx, 10*testElectionTimeout)
	defer cancel()
	require.Error(t, cluster.tryWrite(ctx, cluster.nodes, 0, false))

	releaseFirst()
	cluster.writeValues(5, 0)
	releaseSecond()
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}

func TestLeaderWithAStalledDiskHandsOver(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	release := blockLogSyncs(leader)
	defer release()
	stopWriters := cluster.startWriters(1, 0)
	cluster.writeTo(cluster.listOthers(leader), 1, 0, false)
	release()
	stopWriters()
	cluster.requireConverged(cluster.nodes...)
}

func TestLeadershipEndsUpOnANodeThatCanApply(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	stuck := cluster.listOthers(leader)[0]
	release := stuck.blockApply()
	cluster.writeTo(cluster.listOthers(stuck), 3, 0, false)
	require.NoError(t, leader.node().TransferLeadership(cluster.ctx, stuck.config.PeerAddress))
	cluster.writeTo(cluster.listOthers(stuck), 1, 0, false)
	release()
	cluster.requireConverged(cluster.nodes...)
}

func TestLeaderThatOnlySendsIsReplaced(t *testing.T) {
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	for _, follower := range cluster.listOthers(leader) {
		follower.proxies[slices.Index(cluster.nodes, leader)].SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
	}
	cluster.writeTo(cluster.listOthers(leader), 1, 0, false)
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}

func TestElectionSucceedsWhenSyncsOutlastTheElectionTimeout(t *testing.T) {
	cluster := startTestCluster(t, 3)
	for _, node := range cluster.nodes {
		node.setInjector(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(2 * testElectionTimeout)
			}
			return nil
		})
	}
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	leader.kill()
	cluster.requireConverged(cluster.listOthers(leader)...)
}

func TestProposalHasAnOutcomeWhenNothingIsApplied(t *testing.T) {
	t.Parallel()
	blockApply := (*testNode).blockApply
	for name, test := range map[string]struct {
		nodeCount int
		block     func(*testNode) (release func())
	}{"apply": {3, blockApply}, "sync": {3, blockLogSyncs}, "apply on a lone member": {1, blockApply}} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, test.nodeCount, func(node *testNode) { node.config.ElectionTimeout *= 2 })
			leader, term := cluster.waitForLeader(cluster.nodes...)
			var releases []func()
			for _, node := range cluster.nodes {
				releases = append(releases, test.block(node))
				defer releases[len(releases)-1]()
			}
			proposal, err := leader.node().Propose(cluster.ctx, term, []byte("stuck"), nil)
			require.NoError(t, err)
			require.ErrorIs(t, proposal.Wait(cluster.ctx), ErrOutcomeUnknown)
			require.NoError(t, cluster.ctx.Err())
			_, err = leader.node().Propose(cluster.ctx, term, nil, nil)
			require.ErrorIs(t, err, ErrNotLeader)
			for _, release := range releases {
				release()
			}
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestCloseHandsLeadershipOver(t *testing.T) {
	// With this timeout only a handover can produce a leader before Close returns.
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout = 10 * testElectionTimeout })
	leader, term := cluster.waitForLeader(cluster.nodes...)
	var proposals []*Proposal
	for range 100 {
		proposal, err := leader.node().Propose(cluster.ctx, term, []byte(cluster.newValue()), nil)
		require.NoError(t, err)
		proposals = append(proposals, proposal)
	}
	closed := leader.running.Swap(nil)
	require.NoError(t, closed.Close())
	require.True(t, slices.ContainsFunc(cluster.listOthers(leader), func(node *testNode) bool { return node.node().Status().Role == RoleLeader }))
	for _, proposal := range proposals {
		require.False(t, errors.Is(proposal.Wait(cluster.ctx), ErrOutcomeUnknown))
	}
	require.ErrorIs(t, closed.ReadIndex(cluster.ctx), ErrClosed)
	_, _, err := closed.WaitForLeadership(cluster.ctx)
	require.ErrorIs(t, err, ErrClosed)
	cluster.requireConverged(cluster.listOthers(leader)...)
}

func TestLogIsCompactedOnlyThroughTheDurableIndex(t *testing.T) {
	cluster := startTestCluster(t, 3)
	cluster.compactBeyond(20, cluster.nodes...)
	for _, node := range cluster.nodes {
		require.LessOrEqual(t, node.node().Status().FirstIndex, node.node().list.DurableIndex()+1)
		node.cutPower(nil)
	}
	cluster.startNodes(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
	for _, node := range cluster.nodes {
		require.Zero(t, node.node().list.loadInstallCount())
	}
}

func TestServiceStreamsConnectMembers(t *testing.T) {
	cluster := startTestCluster(t, 2)
	server, client := cluster.nodes[0].node(), cluster.nodes[1].node()
	_, err := client.Dial(cluster.ctx, server.Self(), "echo")
	require.ErrorContains(t, err, "not available")

	listener := server.Listen("echo")
	defer listener.Close()
	go func() {
		if stream, err := listener.Accept(); err == nil {
			_, _ = io.CopyN(stream, stream, 5)
			_ = stream.Close()
		}
	}()
	stream, err := client.Dial(cluster.ctx, server.Self(), "echo")
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Write([]byte("hello"))
	require.NoError(t, err)
	echoed, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Equal(t, "hello", string(echoed))
}
