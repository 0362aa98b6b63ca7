//go:build mysql

package migration_test

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/proxy"
	"github.com/transload/transload/internal/testenv/workload"
)

func TestTransactionOpenAtTheFenceCannotCommitOnMySQL(t *testing.T) {
	checkTransactionOpenAtTheFence(t, newMySQLTakeover(t, 1))
}

func TestCutoverTakesOverAutoIncrementFromMySQL(t *testing.T) {
	checkAutoIncrementHandover(t, newMySQLTakeover(t, 1))
}

var cutoverRate = flag.Int("cutover.rate", 100, "transactions per second in TestCutoverUnderTraffic")

// With -v this logs the write freeze as clients see it.
func TestCutoverUnderTraffic(t *testing.T) {
	k := newMySQLTakeover(t, 5, "--innodb-buffer-pool-size=1G", "--innodb-redo-log-capacity=1G")
	clients := k.startTrafficAt(*cutoverRate)
	k.follow()
	clients.waitForCommitCount(t, 2**cutoverRate)
	measurementStart := time.Now()
	clients.waitForCommitCount(t, 3**cutoverRate)
	start := time.Now()
	k.RunCLI("migrate", "cutover")
	clients.waitForCommitCount(t, *cutoverRate)
	end := time.Now()
	clients.requireExactlyOnce(t, k.Leader().Endpoint)
	t.Logf("%.0f tx/s on the source, freeze on the leader %.0f ms, longest commit gap %s", float64(3**cutoverRate)/start.Sub(measurementStart).Seconds(),
		k.Status().Migration.Cutover.FreezeSeconds*1000, clients.ledger.History().FindLongestGap(start, end))
}

// super_read_only stops neither XA PREPARE nor XA COMMIT.
func TestXATransactionsCannotCommitAfterCutover(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify") // The first scan must not use up the short timeout.
	k.execute("XA START 'prepared'", "INSERT INTO entries (note) VALUES ('prepared')", "XA END 'prepared'", "XA PREPARE 'prepared'")
	k.requireRejection("XA", "migrate", "cutover", "--accept-refused-statements", "--timeout", "3s")
	k.requireOnlySourceWritable()

	open := k.openSession(k.source)
	clustertest.Execute(t, open, "XA START 'open'", "INSERT INTO entries (note) VALUES ('open')", "XA END 'open'")
	wait := k.startCLI("migrate", "cutover", "--accept-refused-statements", "--timeout", "2m")
	k.waitForSourceFence()
	k.execute("XA COMMIT 'prepared'")
	output, err := wait()
	require.NoError(t, err, output)
	_, err = open.ExecContext(t.Context(), "XA PREPARE 'open'")
	require.Error(t, err)
	k.requireSameData()
}

// The source is down when the attempt is aborted.
func TestAbortIsRetriedUntilTheSourceIsUnfenced(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	k := newTakeover(t, server.Endpoint, 1)
	k.createLedger()
	k.follow()
	k.execute("XA START 'x'", "INSERT INTO entries (note) VALUES ('x')", "XA END 'x'", "XA PREPARE 'x'")
	waitForCutover := k.startCLI("migrate", "cutover", "--accept-refused-statements", "--timeout", "2m")
	k.waitForSourceFence()
	server.Kill()
	waitForAbort := k.startCLI("migrate", "abort")
	k.waitForStatus(func(status migration.Status) bool {
		return status.Phase == migration.PhaseUnfencing && status.RetryError != ""
	})

	require.NoError(t, server.Restart(t.Context()))
	output, err := waitForAbort()
	require.NoError(t, err, output)
	output, err = waitForCutover()
	require.Error(t, err)
	require.Contains(t, output, "migrate abort")
	k.source = server.Connect(t, database)
	k.requireOnlySourceWritable()
	k.requireCaughtUp()
}

func TestCutoverWithoutPrivilegeLeavesTheSourceWritable(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE USER managed IDENTIFIED BY 'managed-password'",
		"GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO managed")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "managed", "managed-password"
	k.follow()
	k.requireRejection("--no-reverse-stream", "migrate", "cutover")
	k.requireRejection("--external-fence", "migrate", "cutover", "--no-reverse-stream")
	k.requireOnlySourceWritable()

	k.execute("SET GLOBAL super_read_only = ON")
	k.RunCLI("migrate", "cutover", "--no-reverse-stream", "--external-fence")
	k.requireSameData()
	k.requireOnlyClusterWritable()
	k.requireRejection("there is no reverse stream", "migrate", "rollback")
}

// Clients write throughout, to whichever side accepts.
func TestRollbackAfterLeaderKillsLosesNothing(t *testing.T) {
	k := newMySQLTakeover(t, 5)
	// The source must never execute these.
	clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "CREATE DATABASE shop", "DROP DATABASE shop")
	k.createLedger()
	k.execute("CREATE TABLE notes (id INT PRIMARY KEY, entry_id BIGINT, FOREIGN KEY (entry_id) REFERENCES entries (id) ON DELETE CASCADE)",
		"INSERT INTO entries VALUES (1, 'a'), (2, 'b')", "INSERT INTO notes VALUES (1, 1), (2, 2)")
	clients := k.startTraffic()
	k.follow()
	k.RunCLI("migrate", "cutover")
	require.True(t, k.Status().Migration.Cutover.ReverseStream)
	k.requireOnlyClusterWritable()
	clustertest.Execute(t, k.connect(k.Leader()), "DELETE FROM entries WHERE id = 1", "ALTER TABLE notes ADD COLUMN body TEXT",
		"UPDATE notes SET body = 'after the cutover'", "CREATE TABLE added (id INT PRIMARY KEY)", "INSERT INTO added VALUES (1)")
	for range 2 {
		clients.waitForCommits(t)
		k.KillLeader()
		clients.waitForCommits(t)
		require.EqualValues(t, errorReadOnly, tryWrite(t, k.source))
		k.StartNodes()
	}

	for _, crashPoint := range []string{"rollback-before-drain", "rollback-after-drain"} {
		k.armFailpoint(crashPoint, "")
	}
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("rollback-after-drain")
	k.StartNodes()
	k.requireSameData()
	k.requireOnlySourceWritable()
	clients.requireExactlyOnce(t, k.sourceEndpoint)
	k.requireNoReplicationChannel()

	// Each side accepted writes only in its own periods: source, cluster, source.
	var clusterStart, clusterEnd time.Time
	acknowledged := clients.ledger.History().Filter(func(record workload.Record) bool { return record.Outcome == workload.Acknowledged })
	for _, record := range acknowledged.Filter(func(record workload.Record) bool { return record.Address != k.sourceEndpoint.Address }) {
		if clusterStart.IsZero() || record.End.Before(clusterStart) {
			clusterStart = record.End
		}
		if record.Start.After(clusterEnd) {
			clusterEnd = record.Start
		}
	}
	require.True(t, clusterEnd.After(clusterStart))
	require.Empty(t, acknowledged.Filter(func(record workload.Record) bool {
		return record.Address == k.sourceEndpoint.Address && record.Start.After(clusterStart) && record.End.Before(clusterEnd)
	}))

	// A second takeover starts from scratch.
	k.RunCLI("migrate", "abort", "--discard")
	k.follow()
	k.requireCaughtUp()
	k.RunCLI("migrate", "cutover")
	k.requireOnlyClusterWritable()
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func (k *takeover) requireNoReplicationChannel() {
	channels, err := sqlclient.QueryColumn(k.t.Context(), k.source, "SELECT CHANNEL_NAME FROM performance_schema.replication_connection_configuration")
	require.NoError(k.t, err)
	require.Empty(k.t, channels)
}

func TestRollbackIsRefusedWhileTheSourceCannotApply(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	pool := k.connect(k.Nodes[0])

	// The applier waits for this lock, so the rollback's drain times out.
	releaseLock := k.blockReverseApplier()
	k.writeEntries(pool, 3)
	k.requireRejection("the cluster accepts writes again", "migrate", "rollback", "--timeout", "2s")
	releaseLock()
	k.requireOnlyClusterWritable()

	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && status.ReverseStream.Running && readExecutedSet(t, k.source).ContainsSet(readExecutedSet(t, pool))
	})
	k.requireSameData()
	k.RunCLI("migrate", "finish")
	clustertest.Execute(t, pool, "DROP VIEW IF EXISTS sys.absent")
	k.requireNoReplicationChannel()
	k.requireOnlyClusterWritable()
	k.requireRejection("there is no reverse stream", "migrate", "rollback")
}

// The leader dies when the source has received only the start of a transaction.
func TestReverseStreamMovesToNewLeaderInsideTransaction(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.execute("CREATE TABLE files (id INT PRIMARY KEY, content MEDIUMBLOB)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	leader := k.Leader()
	link, err := proxy.Start(leader.Address)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	link.SetCondition(proxy.FromTarget, proxy.Condition{Delay: 50 * time.Millisecond})
	_, port, _ := strings.Cut(link.Address(), ":")
	k.execute("STOP REPLICA IO_THREAD", "CHANGE REPLICATION SOURCE TO SOURCE_PORT = "+port+" FOR CHANNEL 'transload'", "START REPLICA")

	session := k.openSession(k.connect(leader))
	clustertest.Execute(t, session, "BEGIN")
	for id := range 100 {
		clustertest.Execute(t, session, fmt.Sprintf("INSERT INTO files VALUES (%d, REPEAT('x', 200000))", id))
	}
	clustertest.Execute(t, session, "COMMIT")
	uncommitted := k.openSession(k.source)
	clustertest.Execute(t, uncommitted, "SET transaction_isolation = 'READ-UNCOMMITTED'")
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, uncommitted, "SELECT COUNT(*) FROM files") == "0" {
			return errors.New("the source has not begun the transaction")
		}
		return nil
	})
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM files"))
	k.KillLeader()
	link.DropConnections()

	k.RunCLI("migrate", "rollback")
	require.Equal(t, "100", queryValue(t, k.source, "SELECT COUNT(*) FROM files"))
}

func TestReverseStreamSparesDatabasesThatWereNotMigrated(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE DATABASE other", "CREATE TABLE other.kept (id INT PRIMARY KEY)", "INSERT INTO other.kept VALUES (1)")
	k.follow("--databases", database)
	pool := k.connect(k.Nodes[0])
	clustertest.Execute(t, pool, "CREATE DATABASE other", "CREATE TABLE other.kept (id INT PRIMARY KEY)")
	k.requireRejection("was created on the cluster", "migrate", "cutover")
	clustertest.Execute(t, pool, "DROP DATABASE other")
	k.RunCLI("migrate", "cutover")

	for _, statement := range []string{
		"DROP DATABASE IF EXISTS other", "CREATE DATABASE IF NOT EXISTS other", "DROP TABLE IF EXISTS totals, other.kept",
		"DROP VIEW IF EXISTS other.v", "DROP DATABASE IF EXISTS sys", "DROP TABLE IF EXISTS mysql.time_zone",
	} {
		_, err := pool.ExecContext(t.Context(), statement)
		require.Error(t, err, statement)
	}
	clustertest.Execute(t, pool, "ALTER TABLE totals ADD COLUMN note TEXT")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
	require.Equal(t, "1", queryValue(t, k.source, "SELECT id FROM other.kept"))
}

// A filtered transaction still enters gtid_executed, so equal sets would prove nothing.
func TestReplicationFilterOnTheSourceRulesOutRollback(t *testing.T) {
	const setFilter, clearFilter = "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.entries)", "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ()"
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute(setFilter)
	k.requireRejection("would skip some of the cluster's writes", "migrate", "cutover")
	k.execute(clearFilter)
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "YES", queryValue(t, k.source, "SELECT SSL_ALLOWED FROM performance_schema.replication_connection_configuration"))

	k.execute("STOP REPLICA SQL_THREAD", setFilter, "START REPLICA")
	k.writeEntries(k.connect(k.Nodes[0]), 1)
	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "may have skipped")
	})
	k.execute("STOP REPLICA SQL_THREAD", clearFilter, "START REPLICA")
	k.requireRejection("may have skipped", "migrate", "rollback")
	k.requireOnlyClusterWritable()
}

// The waiting statement holds up the fence for as long as the row's owner stays idle.
func TestRowLockWaitDoesNotBlockTheFence(t *testing.T) {
	const errorInterrupted = 1317
	k := newMySQLTakeover(t, 1, "--innodb-lock-wait-timeout=3600")
	k.createLedger()
	k.follow()
	clustertest.Execute(t, k.openSession(k.source), "BEGIN", "UPDATE totals SET entry_count = 1")
	result := make(chan error, 1)
	go func() {
		_, err := k.source.ExecContext(t.Context(), "UPDATE totals SET entry_count = 2")
		result <- err
	}()
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, k.source, "SELECT COUNT(*) FROM performance_schema.data_lock_waits") == "0" {
			return errors.New("the update is not waiting yet")
		}
		return nil
	})
	k.RunCLI("migrate", "cutover")
	require.EqualValues(t, errorInterrupted, sqlclient.GetErrorNumber(<-result))
	k.requireSameData()
}

// The test server runs with --no-defaults, so it comes back without super_read_only.
func TestRestartedSourceIsFencedAgain(t *testing.T) {
	k, server := newRestartableTakeover(t, 1, mysqltest.NoDefaults)
	k.follow()
	k.RunCLI("migrate", "cutover")
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.waitForSourceFence()
	k.requireOnlyClusterWritable()
	k.RunCLI("migrate", "rollback")
	require.Empty(t, k.Status().Migration.SourceOnlyGTIDSet)
	k.requireSameData()
}

func TestCutoverNamesAVersionThatCannotFollowTheCluster(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL80)
	k.follow()
	k.requireRejection("it is MySQL 8.0.21, and the reverse stream needs 8.0.23 or later", "migrate", "cutover")
	holder, bystander := k.acquireNamedLock(k.source), k.openSession(k.source)
	k.RunCLI("migrate", "cutover", "--no-reverse-stream")
	require.Equal(t, []bool{false, true}, []bool{isSessionOpen(t, holder), isSessionOpen(t, bystander)})
}

func TestCutoverRefusesAnAccountThatCannotStoreTheFence(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		cutover := []string{"migrate", "cutover", "--no-reverse-stream", "--source-restarts-read-only"}
		k.createLedger()
		k.execute("CREATE USER mover IDENTIFIED BY 'mover-password'", "GRANT ALL ON *.* TO mover")
		k.sourceEndpoint.User, k.sourceEndpoint.Password = "mover", "mover-password"
		k.follow()
		namesByRevocation := map[string]string{"RELOAD": "RELOAD"}
		if !strings.HasPrefix(queryValue(t, k.source, "SELECT VERSION()"), "5.7") {
			namesByRevocation["SUPER, REPLICATION_SLAVE_ADMIN"] = "REPLICATION_SLAVE_ADMIN"
			namesByRevocation["SUPER, REPLICATION_SLAVE_ADMIN, SYSTEM_USER"] = "REPLICATION_SLAVE_ADMIN"
		}
		for privileges, expectedName := range namesByRevocation {
			k.execute("REVOKE " + privileges + " ON *.* FROM mover")
			require.Contains(t, k.requireRejection("--external-fence", cutover...), expectedName)
			require.Empty(t, k.Status().Migration.CutoverFailure, "the refusal precedes the freeze")
			k.requireOnlySourceWritable()
			k.execute("GRANT " + privileges + " ON *.* TO mover")
		}
		k.RunCLI(cutover...)
		k.requireOnlyClusterWritable()

		// The fence in the data remains without the variables, which a restart with other options resets.
		k.RunCLI("migrate", "finish", "--keep-source-readable")
		k.execute("SET GLOBAL read_only = OFF")
		require.NotZero(t, tryWrite(t, k.source))
	})
}
