package faults

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

func TestOldDiskDoesNotDecideAnElection(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkDecidingOldDisk(t, injection.restoreDecidingOldDisk))
}

func TestTwoOldDisksDoNotDecideAnElection(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkDecidingOldDisk(t, injection.restoreTwoDecidingOldDisks))
}

// checkDecidingOldDisk injects the fault under traffic, and checks one of the nodes that it had cut off.
func checkDecidingOldDisk(t *testing.T, inject func(injection, context.Context, []int) error, nodeArguments ...string) error {
	environment, ctx := startEnvironment(t, nodeCount, nodeArguments...), clustertest.NewContext(t)
	dataset := workload.NewDataset(1, 1<<20)
	require.NoError(t, dataset.Populate(ctx, environment.Nodes[0].Endpoint, nil))
	leaderIndex, err := environment.waitUntilWhole(ctx)
	require.NoError(t, err)
	victims := slices.Insert(environment.listOtherNodes([]int{leaderIndex}), 0, leaderIndex)

	ledger := workload.NewLedger(dataset)
	run := dataset.Start(ctx, ledger, workload.Options{Endpoints: environment.Endpoints()[leaderIndex : leaderIndex+1], ClientCount: 4, Rate: 100})
	err = inject(injection{nemesis: &nemesis{environment: environment}}, ctx, victims)
	run.Stop()
	require.NoError(t, err)
	require.Positive(t, ledger.AcknowledgedCount())
	outsider := environment.Nodes[victims[nodeCount-1]]
	require.NoError(t, outsider.WaitUntilServing(ctx))
	_, err = dataset.Check(ctx, outsider.Endpoint, ledger.History())
	return err
}
