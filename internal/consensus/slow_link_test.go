package consensus

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/testenv/proxy"
)

// proposeIncompressibleValue proposes a new value with size random bytes after it. It returns a function that waits for the outcome.
func (c *testCluster) proposeIncompressibleValue(leader *testNode, term uint64, size int) (wait func() error) {
	value := c.newValue()
	proposal, err := leader.node().Propose(c.ctx, term, padValue(value, 100+size), nil)
	require.NoError(c.t, err)
	return func() error {
		err := proposal.Wait(c.ctx)
		c.recordOutcome(value, err)
		return err
	}
}

func withDoubledElectionTimeout(node *testNode) { node.config.ElectionTimeout *= 2 }

func TestNewLeaderSendsNoEntryBeforeItsProbeHasAResponse(t *testing.T) {
	cluster := startTestCluster(t, 3, withDoubledElectionTimeout)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	successor, probed := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	release := blockLogSyncs(probed)
	defer release()
	require.NoError(t, leader.node().TransferLeadership(cluster.ctx, successor.config.PeerAddress))
	term, _, err := successor.node().WaitForLeadership(cluster.ctx)
	require.NoError(t, err)
	require.NoError(t, cluster.proposeIncompressibleValue(successor, term, maximumMessageSize/2)())
	cluster.requireStable("the repeated probes are empty", func() bool { return !probed.node().isReceivingEntry() })
	release()
	cluster.requireConverged(cluster.nodes...)
}

func TestEntryInTransitBeyondTheProgressTimeoutIsCommitted(t *testing.T) {
	// The proxy forwards at most one chunk for each delay, so the entry needs twice the timeout.
	const chunkCount, chunkSize = 128, 64 << 10
	cluster := startTestCluster(t, 3, withDoubledElectionTimeout)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	progressTimeout := leader.config.ElectionTimeout * progressTickCount / electionTickCount
	for _, link := range leader.proxies {
		link.SetCondition(proxy.ToTarget, proxy.Condition{Delay: 2 * progressTimeout / chunkCount, ChunkSize: chunkSize})
	}
	require.NoError(t, cluster.proposeIncompressibleValue(leader, term, chunkCount*chunkSize)())
	require.Equal(t, term, leader.node().Status().Term)
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}

func TestSlowRelayIsReplacedAndDownloadsContinueAtTheirOffsets(t *testing.T) {
	const chunkSize, chunkCount = 256 << 10, 16
	cluster := startTestCluster(t, 5, func(node *testNode) { node.config.ElectionTimeout *= 5 })
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	followers := cluster.listOthers(leader)
	slow, healthy := followers[0], followers[1]
	ctx, release := context.WithCancel(cluster.ctx)
	defer release()
	var slowChunkCount, healthyChunkCount atomic.Int64
	isChunkWrite := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/files/")
	}
	healthy.setInjector(func(operation errorfs.Op) error {
		if isChunkWrite(operation) {
			healthyChunkCount.Add(1)
		}
		return nil
	})
	// The first chunk passes at once, and the others just within the readers' timeout.
	slow.setInjector(func(operation errorfs.Op) error {
		if isChunkWrite(operation) && slowChunkCount.Add(1) > 1 {
			_ = poll.Sleep(ctx, 2*time.Second)
		}
		return nil
	})
	for _, other := range followers[1:] {
		leader.node().relays.setReplacementTime(other.node().Self().ID, time.Now())
	}
	cluster.writeFiles(1, chunkCount*chunkSize)
	storedIDs, err := slow.node().files.ListIDs()
	require.NoError(t, err)
	require.Empty(t, storedIDs, "the quorum waited for the slow relay")
	release()
	cluster.requireConverged(cluster.nodes...)
	require.EqualValues(t, chunkCount, healthyChunkCount.Load())
}
