//go:build mysql

package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/mysqltest"
)

// The source follows the cluster during the faults after the cutover, and must have every write after the rollback.
func TestMySQLTakeoverAndRollbackUnderFaults(t *testing.T) { runMySQLTakeovers(t) }

// This source forgets SET PERSIST when it restarts, so its fence also makes the databases read-only.
func TestMySQLWithoutOptionFilesUnderFaults(t *testing.T) { runMySQLTakeovers(t, mysqltest.NoDefaults) }

func TestExtendedMySQLTakeoverAndRollback(t *testing.T) {
	runExtendedSeeds(t, runExtendedMySQLTakeover)
}

func TestExtendedMySQLTakeoverInZones(t *testing.T) {
	runExtendedSeeds(t, func(t *testing.T, seed uint64, faults faultSet) { runExtendedMySQLTakeover(t, seed, addZones(faults)) })
}

func runExtendedMySQLTakeover(t *testing.T, seed uint64, faults faultSet) {
	server := mysqltest.Start(t)
	source := newMySQLSource(server)
	// MySQL's own MyISAM tables do not survive a crash.
	source.kill = func(context.Context) error {
		server.Shutdown()
		return nil
	}
	require.NoError(t, runTakeover(t, seed, faults, source))
}

func runMySQLTakeovers(t *testing.T, options ...string) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runTakeover(t, seed, fullFaultSet, startMySQLSource(t, options...)))
		})
	}
}

func startMySQLSource(t *testing.T, options ...string) sourceServer {
	source := newMySQLSource(mysqltest.Start(t, options...))
	source.hasSchemaFence = slices.Contains(options, mysqltest.NoDefaults)
	return source
}

func newMySQLSource(server *mysqltest.Server) sourceServer {
	kill := func(context.Context) error {
		server.Kill()
		return nil
	}
	return sourceServer{Endpoint: server.Endpoint, kill: kill, start: server.Restart, canReplicate: true}
}
