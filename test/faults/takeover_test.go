package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first takeover")
	seedCount = flag.Uint64("seeds", 2, "number of takeovers")
)

const takeoverTimeout = 6 * time.Minute

func TestTakeoverUnderFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runTakeover(t, seed, fullFaultSet, startUpstreamSource(t)))
		})
	}
}

// sourceServer is the built-in upstream, MySQL or MariaDB.
type sourceServer struct {
	sqlclient.Endpoint
	canReplicate, hasSchemaFence bool
	kill                         func(context.Context) error
	// start returns when the server accepts statements.
	start func(context.Context) error
	// migrationUser, if set, replaces the user of Endpoint for the nodes.
	migrationUser string
	// adapt, if set, adds what a takeover from this kind of source needs, such as the steps of its operator.
	adapt func(*Takeover)
}

func startUpstreamSource(t *testing.T) sourceServer {
	upstream := clustertest.StartUpstream(t)
	return sourceServer{Endpoint: upstream.Endpoint, kill: upstream.Kill, start: func(ctx context.Context) error {
		return errors.Join(upstream.Start(ctx), upstream.WaitUntilServing(ctx))
	}}
}

// startNemesis also returns the endpoint at which the nodes reach source.
func startNemesis(t *testing.T, seed uint64, faults faultSet, source sourceServer) (*nemesis, sqlclient.Endpoint) {
	nemesis := &nemesis{
		// The small retention makes nodes that were away need snapshots.
		environment:      startEnvironment(t, cmp.Or(faults.nodeCount, nodeCount), "--log-retention=16MiB"),
		source:           source,
		random:           rand.New(rand.NewPCG(seed, 0)),
		faultSet:         faults,
		corruptionRandom: rand.New(rand.NewPCG(seed, 1)),
		counts:           map[string]int{},
		logf: func(format string, arguments ...any) {
			t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
		},
	}
	if faults.configure != nil {
		faults.configure(nemesis.environment, t)
	}
	nemesis.sourceLink = startProxy(t, nemesis.source.Address)
	proxiedSource := nemesis.source.Endpoint
	proxiedSource.Address, proxiedSource.User = nemesis.sourceLink.Address(), cmp.Or(source.migrationUser, source.User)
	return nemesis, proxiedSource
}

func runTakeover(t *testing.T, seed uint64, faults faultSet, source sourceServer) error {
	start := time.Now()
	nemesis, proxiedSource := startNemesis(t, seed, faults, source)
	ctx, cancel := context.WithTimeout(t.Context(), takeoverTimeout)
	defer cancel()
	takeover := Takeover{
		Source: nemesis.source.Endpoint, RollBack: source.canReplicate, HasSchemaFence: source.hasSchemaFence,
		SourceURL: proxiedSource.FormatURL(), Nodes: nemesis.Endpoints(),
		Seed: seed, DatabaseBytes: 24 << 20, Rate: 150, LoadDuration: 12 * time.Second, Injector: nemesis,
	}
	if source.adapt != nil {
		source.adapt(&takeover)
	}
	extended := newExtendedInjector(nemesis, seed)
	if faults.isExtended {
		takeover.Injector, takeover.SourceStatements, takeover.HasFixedLargePauses = extended, createTokenObjects, true
		takeover.HasSourceShutdowns = source.canReplicate
	}
	result, runError := takeover.Run(ctx)
	if extended.stopClients(); runError == nil && faults.isExtended {
		runError = extended.tokens.checkFinalState(ctx, takeover.Nodes[0])
	}
	summary, err := json.Marshal(struct {
		Result
		Counts map[string]int
	}{result, nemesis.counts})
	require.NoError(t, err)
	t.Logf("summary after %s: %s", time.Since(start).Round(time.Second), summary)
	if runError == nil {
		require.Positive(t, result.Samples)
		require.Positive(t, result.RegisterOperations)
		require.Positive(t, result.GeneratedIDs)
		require.Positive(t, result.SchemaChanges)
		require.Positive(t, result.CounterWrites)
		require.Positive(t, result.EventRuns)
	}
	return runError
}
