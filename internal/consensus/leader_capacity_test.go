package consensus

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/capacity"
	"github.com/transload/transload/internal/base/generic"
)

func TestSaturatedLeaderHandsOverToAFasterVoter(t *testing.T) {
	var estimates [3]atomic.Pointer[capacity.Estimate]
	var hasLongTransactions atomic.Bool
	var measurementCount atomic.Int64
	nodeCount := 0
	cluster := startTestCluster(t, len(estimates), func(node *testNode) {
		estimate := &estimates[nodeCount]
		estimate.Store(&capacity.Estimate{})
		nodeCount++
		node.config.HasLongTransactions = hasLongTransactions.Load
		node.config.MeasureCapacity = func() capacity.Estimate {
			measurementCount.Add(1)
			return *estimate.Load()
		}
	})
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	fastNode := cluster.listOthers(leader)[0]
	setEstimates := func(slowCapacity, fastCapacity uint64, utilization float64) {
		for index, node := range cluster.nodes {
			estimates[index].Store(&capacity.Estimate{Capacity: generic.IfElse(node == fastNode, fastCapacity, slowCapacity), Utilization: utilization})
		}
	}
	waitForComparisons := func() {
		endCount := measurementCount.Load() + int64(len(estimates))*(capacityConfirmationCount+3)
		cluster.waitUntil("the leader has compared the capacities", func() bool { return measurementCount.Load() > endCount })
	}
	requireNoHandover := func(reason string) {
		waitForComparisons()
		require.Zero(t, fastNode.node().transferTerm.Load(), reason)
	}
	setEstimates(100, 200, 0.5)
	requireNoHandover("the leader has spare capacity")
	setEstimates(100, 130, 0.9)
	requireNoHandover("the difference is small")
	hasLongTransactions.Store(true)
	setEstimates(100, 200, 0.9)
	requireNoHandover("a handover would end a transaction")
	hasLongTransactions.Store(false)
	cluster.waitForLeader(fastNode)

	if fastNode.node().transferTerm.Load() != 0 { // Otherwise a loaded host has caused an election.
		setEstimates(250, 200, 0.9)
		waitForComparisons()
		require.True(t, slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.node().capacity.Load() == 100 }),
			"the former leader reports its capacity as the leader")
	}
}
