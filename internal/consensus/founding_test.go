package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *testCluster) requireNoCluster(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the discovery is complete", nodes[0].node().isDiscoveryComplete)
	c.requireStable("no cluster is founded", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.node().ClusterID() != "" })
	})
}

func (n *testNode) requestFounding() FoundingResult {
	n.cluster.t.Helper()
	result, err := n.node().FoundCluster(n.cluster.ctx)
	require.NoError(n.cluster.t, err)
	return result
}

func TestNodesWithPeerAddressesFoundNoClusterWithoutARequest(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{0, 1, 3} {
		t.Run(fmt.Sprint(peerCount, " initial peers"), func(t *testing.T) {
			cluster := newTestCluster(t, max(1, peerCount), func(node *testNode) { node.config.InitialPeers = node.config.InitialPeers[:peerCount] })
			cluster.startNodes(cluster.nodes...)
			cluster.requireNoCluster(cluster.nodes...)
			for _, node := range cluster.nodes {
				node.waitForReason("run `transload init`")
			}
		})
	}
}

func TestFoundingNeedsEveryInitialPeerAndRetainsNoRequest(t *testing.T) {
	cluster := newTestCluster(t, 3)
	for _, absent := range cluster.nodes {
		running := cluster.listOthers(absent)
		cluster.startNodes(running...)
		for _, node := range running {
			cluster.waitUntil("the result names the absent peer", func() bool {
				return strings.Contains(node.requestFounding().WaitingFor, absent.config.PeerAddress)
			})
		}
		cluster.startNodes(absent)
		cluster.requireNoCluster(cluster.nodes...)
		for _, node := range cluster.nodes {
			node.cutPower(nil)
		}
	}
	cluster.startAndFound(cluster.nodes...)
	cluster.requireConverged(cluster.nodes...)
}

func TestConcurrentRequestsOnAllNodesFoundOneCluster(t *testing.T) {
	cluster := newTestCluster(t, 5)
	cluster.startNodes(cluster.nodes...)
	results := make([]FoundingResult, 4*len(cluster.nodes))
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			var err error
			results[index], err = waitForFoundingDecision(cluster.ctx, cluster.nodes[index%len(cluster.nodes)].node().Node)
			assert.NoError(t, err)
		})
	}
	group.Wait()
	cluster.requireConverged(cluster.nodes...)
	clusterID := cluster.nodes[0].node().ClusterID()
	expected := append(slices.Repeat([]FoundingResult{{ExistingClusterID: clusterID}}, len(results)-1), FoundingResult{FoundedClusterID: clusterID})
	require.ElementsMatch(t, expected, results)
}

func TestFoundingIsRejectedWhileAnyInitialPeerHasACluster(t *testing.T) {
	t.Parallel()
	for survivorIndex := range 3 {
		t.Run(fmt.Sprint(survivorIndex), func(t *testing.T) {
			cluster := startTestCluster(t, 3)
			survivor := cluster.nodes[survivorIndex]
			wiped := cluster.listOthers(survivor)
			for _, node := range wiped {
				node.wipe()
			}
			cluster.startNodes(wiped...)
			for _, node := range wiped {
				result, err := waitForFoundingDecision(cluster.ctx, node.node().Node)
				require.NoError(t, err)
				require.Equal(t, FoundingResult{ExistingClusterID: survivor.node().ClusterID()}, result)
			}
			cluster.requireNoCluster(wiped...)
		})
	}
}

func TestFounderSurvivesPowerLossAtEveryStepOfFounding(t *testing.T) {
	t.Parallel()
	// This exceeds the number of operations that write the identity file.
	const stepCount = 7
	for step := range int64(stepCount) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			cluster.startNodes(cluster.nodes...)
			founder := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.config.PeerAddress == node.node().GetFounderAddress() })]
			failFromWrite(founder, identityName, step, errorfs.ErrInjected)
			interrupted, _ := waitForFoundingDecision(cluster.ctx, founder.node().Node)
			founder.cutPower(rand.New(rand.NewPCG(uint64(step), 0)))
			cluster.startAndFound(founder)
			cluster.requireConverged(cluster.nodes...)
			if interrupted.FoundedClusterID != "" {
				require.Equal(t, interrupted.FoundedClusterID, founder.node().ClusterID())
			}
		})
	}
}

func TestEmptyFounderOnANewMachineWaitsInAPartition(t *testing.T) {
	cluster, founder, _ := startGrownCluster(t)
	founder.wipe()
	founder.replaceMachine()
	cluster.setPartition(founder)
	cluster.startNodes(founder)
	cluster.requireNoCluster(founder)
	cluster.setPartition()
	cluster.requireConverged(cluster.nodes...)
}

func TestFoundingRequestBehindSlowQueriesCanBeRepeated(t *testing.T) {
	node := &Node{ctx: t.Context(), config: Config{ElectionTimeout: time.Millisecond}}
	node.views.current.Store(&view{})
	result, err := node.FoundCluster(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, result.WaitingFor)
}
