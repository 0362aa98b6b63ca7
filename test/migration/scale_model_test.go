package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// The nodes have the files and groups of 15 million rows.
func TestScaleModelSurvivesALeaderKillAndALostDisk(t *testing.T) {
	t.Parallel()
	const rowCount = 60_000
	upstream := clustertest.StartUpstream(t)
	upstream.Environment = []string{fmt.Sprint(synthetic.RowCountVariable, "=", rowCount)}
	clustertest.Restart(t, upstream)
	k := newTakeover(t, upstream.Endpoint, 3, fmt.Sprint(scale.DivisorVariable, "=", 256))
	k.execute(`CREATE TABLE payments (id BIGINT PRIMARY KEY, version BIGINT, account_id BIGINT, reference BIGINT, note VARCHAR(40),
		KEY (account_id), UNIQUE KEY (reference)) COMMENT '` + synthetic.TableComment + "'")
	id := rowCount
	stop := repeatInBackground(t, func() error {
		id++
		_, err := k.source.Exec(fmt.Sprintf("INSERT INTO payments VALUES (%d, 0, 7, %[1]d, ''), (%d, 0, 0, NULL, '') ON DUPLICATE KEY UPDATE version = version + 1", id, id*7919%rowCount))
		return err
	})
	k.armFailpoint("load-after-chunk", "")
	k.startMigration()
	k.waitForFailpoint("load-after-chunk")
	k.waitForPhase(migration.PhaseFollowing)
	k.StartNodes()
	follower := k.Followers()[0]
	require.NoError(t, follower.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(follower.DataDirectory))
	clustertest.Restart(t, follower)
	k.RunCLI("migrate", "verify")
	stop()
	k.requireCaughtUp()

	for _, query := range []string{
		"SELECT CONCAT_WS(' ', COUNT(*), SUM(CRC32(CONCAT_WS(' ', id, version, account_id, reference, note)))) FROM payments",
		"SELECT SUM(id) FROM payments FORCE INDEX (account_id) WHERE account_id BETWEEN 5 AND 50",
		fmt.Sprintf("SELECT GROUP_CONCAT(id) FROM (SELECT id FROM payments WHERE reference < %d ORDER BY reference DESC LIMIT 6) AS last", rowCount+3),
	} {
		require.Equal(t, queryValue(t, k.source, query), queryValue(t, k.connect(follower), query), query)
	}
	require.Equal(t, fmt.Sprint(id), queryValue(t, k.connect(follower), "SELECT COUNT(*) FROM payments"))
	paths, err := filepath.Glob(filepath.Join(follower.DataDirectory, "state", "*", "*.sst"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 15)
}

func TestUpdatedComputedRowKeepsItsLargeValue(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	upstream.Environment = []string{synthetic.RowCountVariable + "=10"}
	clustertest.Restart(t, upstream)
	pool := clustertest.Connect(t, upstream.Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, version BIGINT, content VARCHAR(2000)) COMMENT '"+synthetic.TableComment+"'",
		"INSERT INTO d.t VALUES (10, 0, REPEAT('a', 2000))", "UPDATE d.t SET version = 1 WHERE id = 3")
	require.Equal(t, "22000", queryValue(t, pool, "SELECT SUM(LENGTH(content)) FROM d.t"))
}

// A load stalled at 678 GB, because the stream added sorted runs faster than compaction removed them. See journal/sorted-run-stall.md.
func TestScaleModelStreamAddsNoSortedRunsToALoad(t *testing.T) {
	t.Parallel()
	// Each transaction fills a batch of the model. The throttled load outlasts them, and keeps sending files meanwhile.
	const rowCount, transactionCount, writerCount = 400_000, 1200, 4
	upstream := clustertest.StartUpstream(t)
	upstream.Environment = []string{fmt.Sprint(synthetic.RowCountVariable, "=", rowCount)}
	clustertest.Restart(t, upstream)
	k := newTakeover(t, upstream.Endpoint, 3, fmt.Sprint(scale.DivisorVariable, "=", 256))
	k.execute("CREATE TABLE payments (id BIGINT PRIMARY KEY, version BIGINT, account_id BIGINT, note VARCHAR(40), KEY (account_id)) COMMENT '"+synthetic.TableComment+"'",
		"CREATE TABLE documents (id BIGINT PRIMARY KEY, account_id BIGINT, content TEXT, KEY (account_id))")
	k.startMigration("--max-rate", "100KB")
	k.waitForStatus(func(status migration.Status) bool {
		return status.Load != nil && slices.ContainsFunc(status.Load.Tables, func(table copier.TableStatus) bool { return table.Complete })
	})
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for id := range transactionCount {
		writers.Go(func() error {
			_, err := k.source.Exec(fmt.Sprintf("INSERT INTO documents VALUES (%d, %d, REPEAT('a', 20000))", id*7919%transactionCount, id*104729%rowCount))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	executed, err := sqlclient.ReadGTIDSet(t.Context(), k.source, "gtid_executed")
	require.NoError(t, err)
	// The load opens a snapshot only when the stream has reached the previous one.
	status := k.waitForStatus(func(migration.Status) bool {
		return slices.ContainsFunc(k.Nodes, func(node *localcluster.Process) bool { return strings.Count(node.ReadLogTail(), executed.String()) > 1 })
	})
	require.Equal(t, migration.PhaseLoading, status.Phase)

	for _, node := range k.Nodes {
		flushCount, ingestionCount := k.ReadMetric(node, "transload_storage_flushes_total"), k.ReadMetric(node, "transload_storage_ingestions_total")
		t.Logf("%s: %d flushes, %d ingestions", node.Address, flushCount, ingestionCount)
		require.Less(t, ingestionCount, transactionCount/4, "only the load's commits are ingested")
		require.LessOrEqual(t, flushCount, ingestionCount+10, "only an ingestion or a full memtable causes a flush")
		require.Zero(t, k.ReadMetric(node, "transload_storage_compaction_wait_seconds_total"))
	}
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.waitForPhase(migration.PhaseFollowing)
	k.RunCLI("migrate", "verify")
}
