package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/snapshot"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

// requestDelta makes sender serve a delta to n until the test ends.
func (n *testNode) requestDelta(sender *testNode) {
	t := n.cluster.t
	dial := func(service string) transport.IdleLimitedStream {
		stream, err := n.node().dialService(n.cluster.ctx, sender.config.PeerAddress, service)
		require.NoError(t, err)
		t.Cleanup(func() { _ = stream.Close() })
		return transport.IdleLimitedStream{Stream: stream, Timeout: testTimeout}
	}
	manifest, err := transport.Exchange[snapshot.Manifest](dial("snapshot-read"), struct{}{})
	require.NoError(t, err)
	// A delta needs a database, which the checkpoint of a listMachine is not.
	database, err := storage.Open(fmt.Sprintf("%s/%s/%s/files", testDirectory, outgoingDirectoryName, manifest.ID), storage.Options{
		FS: sender.disk, MemoryBudget: 16 << 20, Logger: sender.config.Logger, OnFailure: func(error) {},
	})
	require.NoError(t, err)
	require.NoError(t, database.Close())
	_, err = transport.Exchange[[]struct{}](dial("snapshot-delta"), map[string]string{"id": manifest.ID})
	require.NoError(t, err)
}

func TestLeaderThatServesADeltaHandsOver(t *testing.T) {
	cluster := startTestCluster(t, 3)
	sender, _ := cluster.waitForLeader(cluster.nodes...)
	others := cluster.listOthers(sender)
	others[0].requestDelta(sender)
	cluster.waitUntil("the peers know of the delta", func() bool {
		return slices.ContainsFunc(others[0].node().listReachablePeers(), func(peer reachablePeer) bool { return peer.isServingDelta })
	})
	cluster.waitForLeader(others...)
	cluster.requireConverged(cluster.nodes...)
}
