//go:build mysql

package migration_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const (
	settingsQuery     = "SELECT CONCAT_WS(',', @@sync_binlog, @@innodb_flush_log_at_trx_commit, @@replica_preserve_commit_order, @@replica_parallel_workers)"
	syncSettingsQuery = "SELECT CONCAT_WS(',', @@sync_binlog, @@innodb_flush_log_at_trx_commit)"
	durableSettings   = "1,1,1,4"
)

// makeSourceLag gives the source slow syncs, and a backlog above the leader's limit.
func (k *takeover) makeSourceLag() {
	k.execute("SET GLOBAL binlog_group_commit_sync_delay = 40000")
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			clustertest.Execute(k.t, k.connect(k.Nodes[0]), slices.Repeat([]string{"INSERT INTO entries (note) VALUES ('lag')"}, 200)...)
		})
	}
	writers.Wait()
}

// addApplierWorkers makes the source lag until the leader has changed its settings, and it has caught up.
func (k *takeover) addApplierWorkers() {
	k.makeSourceLag()
	const backlog = " FROM entries WHERE note = 'lag'"
	k.waitForCondition(k.source, "COUNT(*) = "+queryValue(k.t, k.connect(k.Leader()), "SELECT COUNT(*)"+backlog)+backlog)
	// With slow syncs, other traffic can keep the lag above 0.
	k.execute("SET GLOBAL binlog_group_commit_sync_delay = 0")
	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && *status.ReverseStream == reverse.Status{Running: true, HasExtraApplierWorkers: true}
	})
	require.Equal(k.t, "1,1", queryValue(k.t, k.source, syncSettingsQuery))
}

func TestLaggingSourceIsRelaxedUntilRollbackOrFinish(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	require.Equal(t, durableSettings, queryValue(t, k.source, settingsQuery))
	k.addApplierWorkers()
	require.Equal(t, "1,1,1,32", queryValue(t, k.source, settingsQuery))
	clustertest.Restart(t, k.Nodes[0])
	k.armFailpoint("before-unfence", failpoint.StopAction)
	waitForRollback := k.startCLI("migrate", "rollback")
	k.waitForFailpoint("before-unfence")
	require.Equal(t, durableSettings, queryValue(t, k.source, settingsQuery))
	require.EqualValues(t, errorReadOnly, tryWrite(t, k.source))
	output, err := k.continueStoppedNode(waitForRollback)
	require.NoError(t, err, output)
	require.Equal(t, durableSettings, queryValue(t, k.source, settingsQuery))
	k.requireSameData()

	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "cutover")
	k.addApplierWorkers()
	k.RunCLI("migrate", "finish")
	require.Equal(t, durableSettings, queryValue(t, k.source, settingsQuery))
}

func TestLaggingMySQL57StaysDurable(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.MySQL57)
	k.follow()
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	k.makeSourceLag()
	k.execute("DO SLEEP(3)")
	require.Equal(t, "1,1", queryValue(t, k.source, syncSettingsQuery))
	k.execute("SET GLOBAL binlog_group_commit_sync_delay = 0")
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.requireSameData()
}

func TestMySQL57AppliesInParallelForARollback(t *testing.T) {
	const query = "SELECT CONCAT_WS(',', @@sync_binlog, @@innodb_flush_log_at_trx_commit, @@slave_parallel_workers, @@slave_parallel_type, @@slave_preserve_commit_order)"
	k, server := newRestartableTakeover(t, 1, mysqltest.MySQL57, "--lc-messages-dir="+t.TempDir()) // Its errors then have only numbers.
	k.follow()
	for _, crashesSource := range []bool{false, true} {
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only", "--timeout", "2m")
		k.makeSourceLag()
		blocker := k.openSession(k.source)
		clustertest.Execute(t, blocker, "LOCK TABLES totals READ")
		clustertest.Execute(t, k.connect(k.Leader()), "CREATE INDEX added ON totals (id)", "DROP INDEX added ON totals")
		waitForRollback := k.startCLI("migrate", "rollback", "--timeout", "100s")
		k.waitForCondition(k.source, "@@slave_parallel_workers > 0 AND @@slave_preserve_commit_order")
		require.Equal(t, "1,1", queryValue(t, k.source, syncSettingsQuery))
		if crashesSource {
			server.AddOptions("--super-read-only=ON")
			server.Kill()
			require.NoError(t, server.Restart(t.Context()))
		} else {
			const blockedWorker = " FROM information_schema.PROCESSLIST WHERE USER = 'system user' AND STATE = 'Waiting for table metadata lock'"
			k.execute("SET GLOBAL binlog_group_commit_sync_delay = 0")
			k.waitForCondition(k.source, "COUNT(*) > 0"+blockedWorker)
			k.execute("KILL " + queryValue(t, k.source, "SELECT MIN(ID)"+blockedWorker))
		}
		discardSession(blocker)
		k.execute("SET GLOBAL binlog_group_commit_sync_delay = 0")
		output, err := waitForRollback()
		require.NoError(t, err, output)
		require.Equal(t, "1,1,0,DATABASE,0", queryValue(t, k.source, query))
		k.requireSameData()
	}
}

func TestRollbackThrottlesWritesForASourceThatCannotKeepUp(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, mysqltest.MySQL57)
	k.execute("SET GLOBAL slave_parallel_workers = 1") // The leader keeps this value.
	k.follow()
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	k.makeSourceLag()
	cluster := k.connect(k.Leader())
	// The writer keeps the source 2,000 transactions behind.
	stopWrites := repeatInBackground(t, func() error {
		var appliedCount, committedCount int
		const query = "SELECT COUNT(*) FROM entries"
		err := errors.Join(k.source.QueryRow(query).Scan(&appliedCount), cluster.QueryRow(query).Scan(&committedCount))
		var writers errgroup.Group
		writers.SetLimit(16)
		for range appliedCount + 2000 - committedCount {
			writers.Go(func() error {
				return sqlclient.Execute(t.Context(), cluster, "INSERT INTO entries (note) VALUES ('lag')")
			})
		}
		_ = writers.Wait() // The fence refuses them.
		return errors.Join(err, poll.Sleep(t.Context(), 50*time.Millisecond))
	})
	// Only the delay, and not the host's disk, limits the source.
	k.execute("SET GLOBAL binlog_group_commit_sync_delay = 3000, GLOBAL sync_binlog = 0, GLOBAL innodb_flush_log_at_trx_commit = 2")
	k.waitForCondition(k.source, "COUNT(*) > 1300 FROM entries") // The lag has stopped shrinking.
	k.RunCLI("migrate", "rollback", "--timeout", "100s")
	stopWrites()
	k.requireSameData()
}

func TestRestartOfARelaxedSourceRequiresAComparison(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	clients := k.startTraffic()
	k.follow()
	crashSource := func() {
		server.Kill()
		require.NoError(t, server.Restart(t.Context()))
	}
	k.RunCLI("migrate", "cutover")
	k.addApplierWorkers()
	clients.waitForCommits(t)
	crashSource()
	k.RunCLI("migrate", "rollback")
	clients.requireExactlyOnce(t, k.sourceEndpoint)

	// A power loss can take the rows of a transaction and leave its GTID.
	k.RunCLI("migrate", "cutover")
	k.addApplierWorkers()
	k.execute("SET GLOBAL super_read_only = OFF")
	k.executeUnlogged("DELETE FROM entries ORDER BY id DESC LIMIT 1")
	crashSource()
	k.requireRejection("`shop`.`entries`", "migrate", "rollback")
	k.requireOnlyClusterWritable()
}

func TestRestartOfASourceWithoutSyncsRequiresEqualAccounts(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE ROLE reader", "GRANT SELECT ON shop.* TO reader", "SET GLOBAL innodb_flush_log_at_trx_commit = 2")
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	creation := []string{"CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT reader TO clerk", "GRANT UPDATE (note), INSERT ON shop.entries TO clerk"}
	clustertest.Execute(t, cluster, append([]string{"CREATE USER owner", "GRANT ALL ON *.* TO owner"}, creation...)...)
	k.waitForCondition(k.source, "COUNT(*) FROM mysql.tables_priv WHERE user = 'clerk'")
	k.executeUnlogged("REVOKE INSERT ON shop.entries FROM clerk")
	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	k.requireRejection("changes of account 'clerk'", "migrate", "rollback")
	k.requireOnlyClusterWritable()
	clustertest.Execute(t, cluster, append([]string{"DROP USER IF EXISTS clerk"}, creation...)...)
	k.RunCLI("migrate", "rollback")
}

func TestLeaderCrashDuringFinishLeavesTheSourceDurable(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.addApplierWorkers()
	k.armFailpoint("finish-after-commit", failpoint.StopAction)
	waitForFinish := k.startCLI("migrate", "finish")
	k.waitForFailpoint("finish-after-commit")
	clustertest.Restart(t, k.Nodes[0])
	_, _ = waitForFinish() // Its outcome is unknown.
	require.Regexp(t, "^1,1,", queryValue(t, k.source, settingsQuery))
	k.waitForCondition(k.source, "COUNT(*) = 0 AND @@replica_preserve_commit_order FROM performance_schema.replication_connection_configuration")
}

func TestRestartOfASourceThatItsOperatorHasRelaxedRequiresAComparison(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 2")
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO entries (note) VALUES ('unsynced')")
	k.waitForCondition(k.source, "COUNT(*) FROM entries WHERE note = 'unsynced'")
	k.execute("SET GLOBAL super_read_only = OFF")
	k.executeUnlogged("DELETE FROM entries WHERE note = 'unsynced'")
	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	k.requireRejection("`shop`.`entries`", "migrate", "rollback")
	k.requireOnlyClusterWritable()
}

func TestWorkersThatDeadlockOnReusedKeysAreReducedToOne(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE slots (id INT PRIMARY KEY AUTO_INCREMENT, slot INT UNIQUE)")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		blocker := k.openSession(k.source)
		clustertest.Execute(t, blocker, "LOCK TABLES slots READ")
		cluster := k.connect(k.Leader())
		for index := range 4000 {
			clustertest.Execute(t, cluster, fmt.Sprintf("REPLACE INTO slots (slot) VALUES (%d)", index%16))
		}
		clustertest.Execute(t, blocker, "UNLOCK TABLES")
		k.RunCLI("migrate", "rollback", "--timeout", "60s")
		k.requireSameData()
	})
}
