package migration_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqlfake"
)

// commitOnCluster commits an even count of transactions that leave the rows as they were.
func (k fakeTakeover) commitOnCluster(transactionCount int) {
	const writerCount = 16
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	k.cluster.pool.SetMaxIdleConns(writerCount)
	for id := range transactionCount / 2 {
		writers.Go(func() error {
			return sqlclient.Execute(k.Context(), k.cluster.pool, fmt.Sprintf("INSERT INTO notes VALUES (-1 - %d, '')", id), fmt.Sprint("DELETE FROM notes WHERE id = -1 - ", id))
		})
	}
	require.NoError(k, writers.Wait())
}

func (k fakeTakeover) startRollback() (wait func() error) {
	var rollback errgroup.Group
	rollback.Go(func() error {
		_, err := tryOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
		return err
	})
	return rollback.Wait
}

func (k fakeTakeover) failApplier(message string) {
	k.mysql.UseState(func(state *mysqlfake.State) {
		channel := state.Channels[fence.ReverseChannel]
		channel.IsApplying, channel.ApplierError = false, message
	})
}

func TestRollbackUnfencesTheSourceOnlyOnceItHasEveryTransaction(t *testing.T) {
	for version, expectedStatement := range map[string]string{"8.4.2": "SET PERSIST", mysql57Version: "SET GLOBAL"} {
		t.Run(version, func(t *testing.T) {
			k := newFakeTakeover(t)
			k.setVersion(version)
			k.startFollowing()
			k.cutOver()
			k.cluster.execute("SET GLOBAL div_precision_increment = 7")
			acceptSetting := k.mysql.Handle("^SET SESSION div_precision_increment", mysqlfake.Fail(sqlerror.WrongValueForVariable))
			requireRejection(k.takeover, admin.RollBack, migration.RollbackRequest{}, "rejects the cluster's global div_precision_increment")
			acceptSetting()

			k.commitOnCluster(2)
			k.addClient("^SELECT DISTINCT holder.PROCESSLIST_ID", "9001")
			k.waitForStatement("^KILL 9001$")
			waitForRollback := k.startRollback()
			k.waitForStatus(func(status migration.Status) bool { return status.Phase == migration.PhaseRollingBack })
			require.Equal(t, "1", queryValue(t, k.source.pool, "SELECT @@super_read_only"))
			k.applyReverseStream()
			require.NoError(t, waitForRollback())
			k.requireOnlyWritable(k.source)
			require.Len(t, k.mysql.ListStatements(expectedStatement+" div_precision_increment = 7"), 1)
			k.waitForSource(func(state *mysqlfake.State) bool { return len(state.Channels) == 0 })
		})
	}
}

func TestBinlogIsKeptBeyondItsRetentionUntilTheOldSourceHasIt(t *testing.T) {
	k := newFakeTakeover(t)
	k.cluster.config.BinlogRetention = time.Second
	k.cluster.restart()
	k.startFollowing()
	k.cutOver()
	k.commitOnCluster(2)
	applied := queryValue(t, k.cluster.pool, "SELECT @@global.gtid_executed")
	time.Sleep(k.cluster.config.BinlogRetention / 4) // The later transactions are in another file.
	k.commitOnCluster(2)
	// The position is recorded after all four transactions have expired.
	k.setVariable("gtid_executed", applied)
	clustertest.WaitUntil(t, func() error {
		if purged := queryValue(t, k.cluster.pool, "SELECT @@global.gtid_purged"); purged != applied {
			return fmt.Errorf("gtid_purged: expected %s, actual %s", applied, purged)
		}
		return nil
	})
	pins := runOperation(k.takeover, admin.GetStatus, struct{}{}).Pins
	require.Len(t, pins, 1)
	require.Contains(t, pins[0].Cause, "the old source may need GTID number 3 ")
	require.Positive(t, pins[0].Bytes)

	runOperation(k.takeover, admin.FinishMigration, migration.FinishRequest{})
	require.Empty(t, runOperation(k.takeover, admin.GetStatus, struct{}{}).Pins)
}

func TestApplierErrorMakesRollbackCompareTheRows(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.cutOver()
	require.Empty(t, runOperation(k.takeover, admin.VerifyMigration, comparison.NewVerifyRequest()).ListDifferences())
	k.cluster.execute("INSERT INTO notes (note) VALUES ('never applied')")
	k.applyReverseStream()
	k.failApplier("Deadlock found")
	k.waitForStatus(func(status migration.Status) bool { return status.ReverseStream.Error == "Deadlock found" })
	k.mysql.Handle("LAST_ERROR_NUMBER IN", mysqlfake.Return([]string{"1"}))
	k.waitForStatus(func(status migration.Status) bool { return status.ReverseStream.Running })
	requireRejection(k.takeover, admin.RollBack, migration.RollbackRequest{}, "notes")
	k.requireOnlyWritable(k.cluster)
}

func TestReplicationFilterBlocksRollbackAfterItsRemoval(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.cutOver()
	removeFilter := k.mysql.Handle("replication_applier_filters", mysqlfake.Return([]string{"REPLICATE_IGNORE_DB", "shop"}))
	hasFilterError := func(status migration.Status) bool {
		return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "REPLICATE_IGNORE_DB=shop")
	}
	k.waitForStatus(hasFilterError)
	removeFilter()
	k.cluster.restart()
	k.waitForStatus(hasFilterError)
}

func TestRestartedSourceGetsItsMemoryAndCrashedTablesAgain(t *testing.T) {
	k := newFakeTakeover(t, "CREATE TABLE sessions (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(200)) ENGINE=MEMORY",
		"INSERT INTO sessions SELECT n, n FROM "+numbers+" a", "CREATE TABLE cache (id INT PRIMARY KEY) ENGINE=MyISAM")
	k.startFollowing()
	final, err := gtid.Parse(k.cutOver().FinalGTIDSet)
	require.NoError(t, err)
	config, err := source.ParseURL(k.cluster.endpoint.FormatURL())
	require.NoError(t, err)
	logged, err := source.OpenBinlogStream(clustertest.NewContext(t), config, final)
	require.NoError(t, err)
	defer logged.Close()
	// requireStatements waits until the cluster has logged statements with prefixes, and then lets the source apply everything.
	requireStatements := func(prefixes ...string) {
		for len(prefixes) > 0 {
			transaction, err := logged.Next()
			require.NoError(t, err, "expected %q", prefixes)
			if transaction.Statement != nil && strings.HasPrefix(transaction.Statement.SQL, prefixes[0]) {
				prefixes = prefixes[1:]
			}
		}
		k.waitForVariable("slave_exec_mode", "IDEMPOTENT")
		k.applyReverseStream()
		k.waitForVariable("slave_exec_mode", "STRICT")
	}
	k.setVariable("max_heap_table_size", "16384")
	k.mysql.Handle("^CHECK TABLE `shop`.`cache`", mysqlfake.Return([]string{"shop.cache", "check", "error", "Corrupt"}))
	k.restartSource()
	k.waitForSource(func(state *mysqlfake.State) bool {
		return state.Variables["slave_exec_mode"] == "IDEMPOTENT" && state.Variables["max_heap_table_size"] != "16384"
	})
	requireStatements("TRUNCATE TABLE `shop`.`sessions`", "ALTER TABLE `shop`.`sessions` AUTO_INCREMENT", "TRUNCATE TABLE `shop`.`cache`")
	k.waitForVariable("max_heap_table_size", "16384")
	require.Equal(t, "900", queryValue(t, k.cluster.pool, "SELECT COUNT(*) FROM sessions"))

	k.failApplier("Could not execute Write_rows event on table shop.cache; handler error HA_ERR_RECORD_FILE_FULL")
	k.waitForStatement(fmt.Sprintf("%x", "ALTER TABLE `shop`.`cache` MAX_ROWS = 0"))
	requireStatements("TRUNCATE TABLE `shop`.`cache`")
	runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
	k.requireOnlyWritable(k.source)
}

func TestLaggingSourceIsRelaxedUntilItIsUnfenced(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	final := k.cutOver().FinalGTIDSet
	k.commitOnCluster(1400)
	// The source applies one transaction between two reads of its GTID set.
	clusterUUID, appliedCount := queryValue(t, k.cluster.pool, "SELECT @@server_uuid"), 0
	stopApplying := k.mysql.Handle("^SELECT @@global.gtid_executed$", func(*mysqlfake.State, []string) string {
		appliedCount = min(appliedCount+1, 1400)
		return mysqlfake.FormatRows([]string{fmt.Sprintf("%s,%s:1-%d", final, clusterUUID, appliedCount)})
	})
	k.waitForVariable("replica_parallel_workers", "32")
	require.Empty(t, k.mysql.ListStatements(`sync_binlog = (0|\d\d)`))

	retryCount := 0
	k.mysql.Handle("COUNT_TRANSACTIONS_RETRIES", func(*mysqlfake.State, []string) string {
		retryCount++
		return mysqlfake.FormatRows([]string{fmt.Sprint(retryCount)})
	})
	k.waitForVariable("replica_parallel_workers", "1")

	k.applyReverseStream()
	stopApplying()
	runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
	steps := strings.Join(k.mysql.ListStatements(`sync_binlog = \d+|ENGINE LOGS|super_read_only = OFF`), "; ")
	require.Regexp(t, `sync_binlog = 1; ENGINE LOGS; super_read_only = OFF`, steps)
	k.waitForVariable("replica_parallel_workers", "4")
}

func TestClusterRejectsWhatTheOldSourceCouldNotRepeat(t *testing.T) {
	k := newFakeTakeover(t)
	k.startFollowing()
	k.cutOver()
	for statement, expectedText := range map[string]string{
		"CREATE USER clerk IDENTIFIED WITH mysql_native_password BY 'clerk'": "mysql_native_password before",
		"CREATE USER clerk": "an empty password before",
	} {
		require.ErrorContains(t, sqlclient.Execute(t.Context(), k.cluster.pool, statement), expectedText)
	}
	k.cluster.execute("CREATE USER clerk IDENTIFIED BY 'clerk'", "CREATE VIEW ids AS SELECT id FROM notes")
	runOperation(k.takeover, admin.FinishMigration, migration.FinishRequest{})
	k.cluster.execute("CREATE USER guest")
}

func TestProxiedSessionReturnsToTheSource(t *testing.T) {
	k := newFakeTakeover(t, "CREATE USER clerk IDENTIFIED BY 'clerk'", "GRANT ALL ON shop.* TO clerk")
	k.startFollowing()
	requireRejection(k.takeover, admin.SetProxy, migration.ProxyRequest{IsEnabled: true}, "performance_schema does not show user variables")
	k.mysql.Handle("user_variables_by_thread", func(*mysqlfake.State, []string) string {
		return "SELECT kind, CONNECTION_ID(), 'probe', '', '', '' FROM (SELECT 'variable' AS kind UNION SELECT 'statement' UNION SELECT 'lock') AS kinds"
	})
	runOperation(k.takeover, admin.SetProxy, migration.ProxyRequest{IsEnabled: true})
	k.cutOver()
	session, err := clustertest.Connect(t, sqlclient.Endpoint{Address: k.cluster.endpoint.Address, User: "clerk", Password: "clerk"}, "shop").Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	clustertest.Execute(t, session, "SET @note = 'proxied'", "SELECT SQL_CALC_FOUND_ROWS n FROM "+numbers+" a LIMIT 1")
	runOperation(k.takeover, admin.RollBack, migration.RollbackRequest{})
	clustertest.Execute(t, session, "INSERT INTO notes (note) VALUES (@note)", "SHOW WARNINGS")
	require.Equal(t, "first,proxied", queryValue(t, k.source.pool, "SELECT note FROM notes ORDER BY id"))
	require.ErrorContains(t, sqlclient.Execute(t.Context(), session, "SELECT FOUND_ROWS()"), "FOUND_ROWS() that the source cannot take over")
}
