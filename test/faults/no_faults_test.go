package faults

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

// Under faults, any request may be refused or have an unknown outcome. Without one, only a deadlock may fail it.
func TestRequestsSucceedWithoutFaults(t *testing.T) {
	runExtendedSeeds(t, func(t *testing.T, seed uint64, faults faultSet) {
		const duration = 20 * time.Second
		// A node without CPU time for an election timeout would be a fault.
		cluster := clustertest.Start(t, faults.nodeCount, "--election-timeout=5s")
		r := &run{Takeover: Takeover{Nodes: cluster.Endpoints()}, recorder: &recorder{epoch: time.Now()}, large: &largeRecorder{epoch: time.Now()}}
		require.NoError(t, r.createChecksDatabase(t.Context(), r.Nodes[0]))
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var clients sync.WaitGroup
		for index, node := range r.Nodes {
			clients.Go(func() { r.recorder.runClient(ctx, node, rand.New(rand.NewPCG(seed, uint64(index)))) })
			clients.Go(func() { r.recorder.runMutexClient(ctx, node) })
			clients.Go(func() { r.large.runReader(ctx, node) })
		}
		r.large.runWriter(ctx, r.Nodes)
		clients.Wait()
		require.NotEmpty(t, r.large.operations)
		for _, operation := range slices.Concat(r.recorder.operations, r.large.operations) {
			require.Equal(t, workload.Acknowledged, operation.Outcome, "%+v", operation)
		}
		for _, transaction := range r.recorder.transactions {
			// Only a transaction that has locked one list and waits for a second can be in a deadlock.
			mayDeadlock := !transaction.ReadOnly && len(transaction.Reads) == 1 && slices.Collect(maps.Keys(transaction.Reads))[0] < keyCount
			require.True(t, transaction.Outcome == workload.Acknowledged || transaction.Outcome == workload.Rejected && mayDeadlock, "%+v", transaction)
		}
		require.NoError(t, r.recorder.check(t.Context(), r.Nodes[0]))
	})
}
