//go:build mysql

package migration_test

import (
	"bytes"
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/randomdb"
)

var (
	firstSeed       = flag.Uint64("differential.first-seed", 1, "first seed of the differential tests")
	seedCount       = flag.Uint64("differential.seed-count", 2, "number of seeds of TestDifferentialMigration")
	recopySeedCount = flag.Uint64("differential.recopy-seed-count", 1, "number of seeds of TestDifferentialRecopy")
)

const concurrentSessionCount = 3

// Random DML and DDL run on MySQL while leaders crash during the load and during the stream.
func TestDifferentialMigration(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runDifferentialMigration(t, seed, nil, nil) })
	}
}

// TestDifferentialMigration accepts a recopy, which would also repair a wrong cascade of the stream.
// With one session no write races with a cascade, so the stream alone must produce the source's rows.
func TestSerialTrafficNeedsNoRecopy(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--innodb-flush-log-at-trx-commit=0")
	generator, err := randomdb.Create(t.Context(), clustertest.Connect(t, k.sourceEndpoint, database),
		randomdb.Options{Seed: *firstSeed, TableCount: 8, KeyCount: 600, SchemaChangeInterval: 100})
	require.NoError(t, err)
	k.follow()
	remainingCount := 2000
	require.NoError(t, generator.Run(t.Context(), 1, func() bool { remainingCount--; return remainingCount >= 0 }))
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount)
}

// The same holds for a load under traffic, and across the leader crashes of TestDifferentialMigration.
func TestSerialTrafficNeedsNoRecopyAfterLeaderCrashes(t *testing.T) {
	k, waitForTransactions, stopTraffic := startRandomTraffic(t, *firstSeed, 1)
	k.migrateWithLeaderCrashes(waitForTransactions, nil, k.requireNoRecopy)
	stopTraffic()
	k.requireCaughtUp()
	k.requireNoRecopy()
	k.RunCLI("migrate", "verify")
}

// requireNoRecopy waits for the pending confirmations and recopies, and requires that the current leader has completed no recopy.
func (k *takeover) requireNoRecopy() {
	k.t.Helper()
	k.RunCLI("migrate", "wait")
	require.Zero(k.t, k.Status().Migration.RecopyCount)
}

// Random tables are invalidated under the same traffic, by writes in statement format and by the operator.
func TestDifferentialRecopy(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*recopySeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runDifferentialRecopy(t, seed) })
	}
}

func runDifferentialRecopy(t *testing.T, seed uint64) {
	k, waitForTransactions, stopTraffic := startRandomTraffic(t, seed, concurrentSessionCount)
	k.follow()
	k.RunCLI("migrate", "throttle", "--max-rate", "300KiB")
	random := rand.New(rand.NewPCG(seed, 0))
	for range 6 {
		tables, err := sqlclient.QueryColumn(t.Context(), k.source, "SHOW TABLES")
		require.NoError(t, err)
		// The traffic may have renamed a table, or may lock or reference the row.
		session := k.openSession(k.source)
		_ = sqlclient.Execute(t.Context(), session, "SET binlog_format = STATEMENT", "DELETE FROM "+catalog.QuoteIdentifier(tables[random.IntN(len(tables))])+" LIMIT 1")
		_, _ = k.TryCLI("migrate", "recopy", "--tables", catalog.QuoteQualifiedName(database, tables[random.IntN(len(tables))]))
		waitForTransactions(int64(random.IntN(600)))
	}
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.RunCLI("migrate", "wait")
	waitForTransactions(300)
	stopTraffic()
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
	require.Positive(t, k.Status().Migration.RecopyCount)
}

func startRandomTraffic(t *testing.T, seed uint64, sessionCount int, mysqldOptions ...string) (k *takeover, waitForTransactions func(count int64), stop func()) {
	// Durability of the source plays no part here, and its syncs would dominate the run time.
	k = newMySQLTakeover(t, 3, append(mysqldOptions, "--innodb-flush-log-at-trx-commit=0")...)
	generator, err := randomdb.Create(t.Context(), clustertest.Connect(t, k.sourceEndpoint, database),
		randomdb.Options{Seed: seed, TableCount: 8, KeyCount: 600, SchemaChangeInterval: 100})
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			k.logDefinitions()
		}
	})
	var transactionCount atomic.Int64
	var isStopped atomic.Bool
	result := make(chan error, 1)
	go func() {
		result <- generator.Run(t.Context(), sessionCount, func() bool {
			transactionCount.Add(1)
			return !isStopped.Load()
		})
	}()
	waitForTransactions = func(count int64) {
		target := transactionCount.Load() + count
		k.waitForStatus(func(status migration.Status) bool {
			require.Empty(t, status.Failure)
			if len(result) > 0 {
				require.NoError(t, <-result)
			}
			return transactionCount.Load() >= target
		})
	}
	return k, waitForTransactions, func() {
		isStopped.Store(true)
		require.NoError(t, <-result)
	}
}

func runDifferentialMigration(t *testing.T, seed uint64, mysqldOptions, startArguments []string) {
	k, waitForTransactions, stopTraffic := startRandomTraffic(t, seed, concurrentSessionCount, mysqldOptions...)
	k.migrateWithLeaderCrashes(waitForTransactions, startArguments, func() {})
	stopTraffic()
	// An unchecked write during a cascade makes the leader copy the child again.
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
	t.Logf("%d transactions", readExecutedSet(t, k.source).Count())
}

// migrateWithLeaderCrashes kills leaders during the load and during the stream. It calls checkStream before each kill of the stream.
func (k *takeover) migrateWithLeaderCrashes(waitForTransactions func(count int64), startArguments []string, checkStream func()) {
	// Each leader dies after one chunk. Its successor is paused before it commits another, and until the source has moved on.
	const blockFailpoint = "load-block-chunks"
	k.armFailpoint("load-after-chunk", failpoint.WaitAction)
	k.startMigration(append(startArguments, "--max-rate", "100KiB")...)
	for remainingCount := 2; remainingCount >= 0; remainingCount-- {
		k.waitForFailpoint("load-after-chunk")
		k.armFailpoint(blockFailpoint, "")
		k.KillLeader()
		k.disarmFailpoint("load-after-chunk" + failpoint.WaitingSuffix) // An election may have preceded the kill.
		k.RunCLI("migrate", "pause")
		require.Equal(k.t, migration.PhaseLoading, k.Status().Migration.Phase)
		k.StartNodes()
		waitForTransactions(200)
		if remainingCount > 0 {
			k.armFailpoint("load-after-chunk", failpoint.WaitAction)
		}
		k.disarmFailpoint(blockFailpoint)
		k.RunCLI("migrate", "resume")
	}
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.RunCLI("migrate", "wait")
	for range 2 {
		waitForTransactions(500)
		checkStream()
		k.KillLeader()
		k.StartNodes()
	}
	waitForTransactions(500)
}

// logDefinitions logs the DDL that the source has executed.
func (k *takeover) logDefinitions() {
	_ = sqlclient.VisitRows(context.Background(), k.source, "SHOW BINLOG EVENTS", func(values []sql.RawBytes) error {
		if info := values[len(values)-1]; bytes.HasPrefix(info, []byte("use ")) {
			k.t.Logf("%s", info)
		}
		return nil
	})
}
