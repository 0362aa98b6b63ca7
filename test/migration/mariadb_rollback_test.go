//go:build mysql

package migration_test

import (
	"database/sql"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/randomdb"
)

var mariaDBReversibleCutover = []string{"migrate", "cutover", "--source-restarts-read-only"}

// startMariaDBTakeover gives the migration the manual's account. The test's sessions have root, which the fence must refuse.
func startMariaDBTakeover(t *testing.T, nodeCount int, options ...string) (*takeover, *mysqltest.Server) {
	t.Parallel()
	server := mysqltest.Start(t, append(options, mysqltest.MariaDB)...)
	k := newTakeover(t, server.Endpoint, nodeCount)
	k.execute(mysqltest.ListMariaDBAccountStatements("migration")...)
	return k, server
}

func (k *takeover) followAsMigrationAccount() {
	k.t.Helper()
	k.RunCLI("migrate", "start", "--source", k.getMigrationAccount().FormatURL())
	k.RunCLI("migrate", "wait")
}

func (k *takeover) getMigrationAccount() sqlclient.Endpoint {
	return sqlclient.Endpoint{Address: k.sourceEndpoint.Address, User: "migration", Password: mysqltest.Password}
}

// waitForReverseCatchUp returns once the source has the transactions that the cluster has committed.
func (k *takeover) waitForReverseCatchUp() {
	k.t.Helper()
	cluster := k.connect(k.Leader())
	uuid, err := gtid.ParseUUID(queryValue(k.t, cluster, "SELECT @@server_uuid"))
	require.NoError(k.t, err)
	expected := binlog.ClusterPosition{Number: readExecutedSet(k.t, cluster).FilterByUUID(uuid).Count()}.Encode(uuid).String()
	k.waitForStatus(func(migration.Status) bool {
		return strings.Contains(queryValue(k.t, k.source, "SELECT @@gtid_binlog_pos"), expected)
	})
	// The position precedes the visibility of the rows.
	k.waitForCondition(k.source, "COUNT(*) = 0 FROM information_schema.PROCESSLIST WHERE ID = IS_USED_LOCK('transload.replay') AND COMMAND <> 'Sleep'")
}

func TestMariaDBRollbackKeepsEachTransactionOnceThroughCrashes(t *testing.T) {
	k, server := startMariaDBTakeover(t, 3)
	k.createLedger()
	clients := k.startTraffic()
	require.Contains(t, k.RunCLI("migrate", "check", "--source", k.getMigrationAccount().FormatURL()), "A rollback will be possible")
	k.followAsMigrationAccount()
	require.NotContains(t, k.RunCLI(mariaDBReversibleCutover...), "has not started")
	k.requireOnlyClusterWritable()
	clients.waitForCommits(t)
	k.KillLeader()
	k.StartNodes()
	clients.waitForCommits(t)
	k.RunCLI("migrate", "verify")

	// Without read_only, only the triggers refuse writes until the leader has noticed the restart.
	require.NoError(t, server.Restart(t.Context()))
	clustertest.WaitUntil(t, k.source.Ping)
	k.requireOnlyClusterWritable()
	clients.waitForCommits(t)
	k.armFailpoint("rollback-before-drain", "crash")
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.waitForFailpoint("rollback-before-drain")
	k.StartNodes()
	k.requireOnlySourceWritable()
	require.Equal(t, "3", queryValue(t, k.source, "SELECT COUNT(*) FROM mysql.global_priv WHERE JSON_VALUE(Priv, '$.access') & 1 << 33"))

	clients.waitForCommits(t)
	k.KillLeader()
	k.StartNodes()
	k.RunCLI("migrate", "wait")
	k.RunCLI(mariaDBReversibleCutover...)
	clients.waitForCommits(t)
	k.RunCLI("migrate", "rollback")
	clients.requireExactlyOnce(t, k.sourceEndpoint)
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "verify")
	require.Zero(t, k.Status().Migration.RecopyCount)
}

func TestMariaDBFollowsEachTypeAndPortableDDL(t *testing.T) {
	k, _ := startMariaDBTakeover(t, 1)
	k.execute(mariaDBTables...)
	k.execute("CREATE DATABASE other", "CREATE TABLE other.documents (id BIGINT PRIMARY KEY, body LONGTEXT)")
	k.insertMariaDBRows(1)
	k.followAsMigrationAccount()
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "CREATE USER monitor") // The source must skip this transaction.
	k.RunCLI(mariaDBReversibleCutover...)

	source := k.source
	k.source = cluster
	k.insertMariaDBRows(7)
	k.execute("UPDATE kinds SET number = 1, document = JSON_SET(document, '$.c', 2), single = 1e-7", "UPDATE children SET id = id + 1", "DELETE FROM kinds WHERE id = 1",
		"UPDATE parts SET id = id + 10", "UPDATE small SET word = 'x'", "BEGIN", "INSERT INTO kinds () VALUES ()", "ROLLBACK",
		"CREATE INDEX by_name ON children (name(4))", "create unique index `by é` on parts (id)", "DROP INDEX descending ON kinds",
		"CREATE TABLE copied LIKE parts", "INSERT INTO copied VALUES (1)", "RENAME TABLE copied TO swapped, parts TO copied, swapped TO parts", "INSERT INTO parts VALUES (2)",
		"TRUNCATE small", "INSERT INTO small VALUES (1, 'é')", "CREATE TABLE dropped LIKE small", "DROP TABLE dropped", "SET GLOBAL transaction_isolation = 'READ-COMMITTED'")
	k.source = source
	for _, statement := range []string{"ALTER TABLE parts ADD note TEXT", "CREATE TABLE added (id INT)", "CREATE USER clerk"} {
		require.ErrorContains(t, sqlclient.Execute(t.Context(), cluster, statement), "the old source is MariaDB", statement)
	}
	k.waitForReverseCatchUp()
	k.requireSameData()
	k.RunCLI("migrate", "verify")
	require.ErrorContains(t, sqlclient.Execute(t.Context(), cluster, "RENAME TABLE copied TO other.moved"), "several databases")
	require.ErrorContains(t, sqlclient.Execute(t.Context(), cluster, "CREATE INDEX returning ON copied (id)"), "reserves")
	// The images of this update exceed the source's max_allowed_packet, and the transaction exceeds a batch.
	clustertest.Execute(t, k.openSession(cluster), "BEGIN", "INSERT INTO other.documents SELECT id, REPEAT('x', 9000000) FROM kinds LIMIT 2", "INSERT INTO small VALUES (9, '')",
		"UPDATE other.documents SET body = REPLACE(body, 'x', 'y')", "COMMIT")

	require.NotContains(t, k.RunCLI("migrate", "rollback"), "lacks")
	k.execute("INSERT INTO kinds () VALUES ()")
	require.Equal(t, "6 0 READ-COMMITTED 16777216", queryValue(t, k.source,
		"SELECT CONCAT_WS(' ', MAX(id), (SELECT COUNT(*) FROM mysql.user WHERE User = 'monitor'), @@global.tx_isolation, @@global.max_allowed_packet) FROM kinds"))
	k.requireRecopiedAfterRollback()
	k.RunCLI("migrate", "verify")
}

// requireRecopiedAfterRollback is requireRecopied for a position that includes the cluster's own transactions.
func (k *takeover) requireRecopiedAfterRollback() {
	k.t.Helper()
	logged := readExecutedSet(k.t, k.source).FilterByUUID(mariaDBFirstDomain)
	k.waitForStatus(func(status migration.Status) bool {
		return status.Failure != "" || k.readAppliedSet().ContainsSet(logged)
	})
	k.RunCLI("migrate", "wait")
	k.requireSameData()
}

var mariaDBFirstDomain = [16]byte{'m', 'a', 'r', 'i', 'a', 'd', 'b'}

// Neither a swap of two tables nor an insert into a MyISAM table without a key would fail if it were repeated.
func TestMariaDBGetsStatementsOutsideTransactionsOnceAfterALeaderCrash(t *testing.T) {
	k, _ := startMariaDBTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE spare LIKE entries", "CREATE TABLE visits (note TEXT) ENGINE = MyISAM")
	k.followAsMigrationAccount()
	k.RunCLI(mariaDBReversibleCutover...)
	k.writeEntries(k.connect(k.Leader()), 1)
	for name, statements := range map[string][]string{
		"reverse-after-ddl":                   {"RENAME TABLE entries TO swapped, spare TO entries, swapped TO spare"},
		"reverse-after-nontransactional-rows": {"BEGIN", "UPDATE totals SET entry_count = entry_count + 1", "INSERT INTO visits VALUES (REPEAT('a', 9000)), ('b')", "COMMIT"},
	} {
		k.armFailpoint(name, failpoint.WaitAction)
		clustertest.Execute(t, k.openSession(k.connect(k.Leader())), statements...)
		k.waitForFailpoint(name)
		clustertest.Restart(t, k.Leader())
		k.waitForReverseCatchUp()
		k.requireSameData()
	}
	k.RunCLI("migrate", "rollback")
	k.writeEntries(k.source, 1)
	k.requireRecopiedAfterRollback()
}

// MariaDB logs the first rows of a statement outside InnoDB under its GTID, although the statement fails.
func TestMariaDBRollbackRefusesAPartlyAppliedStatement(t *testing.T) {
	k, _ := startMariaDBTakeover(t, 1)
	k.createLedger()
	clustertest.Execute(t, k.openSession(k.source), "SET max_heap_table_size = 16384", "CREATE TABLE cache (id INT PRIMARY KEY, note CHAR(200)) ENGINE = MEMORY")
	k.followAsMigrationAccount()
	k.RunCLI(mariaDBReversibleCutover...)
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO cache WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 300) SELECT id, '' FROM ids")
	k.waitForReverseCatchUp()
	k.requireRejection("`shop`.`cache`", "migrate", "rollback")
	k.requireOnlyClusterWritable()
}

func TestMariaDBRollbackRefusesASourceWithOtherRows(t *testing.T) {
	k, server := startMariaDBTakeover(t, 1)
	k.createLedger()
	k.execute("GRANT UPDATE ON *.* TO migration")
	k.followAsMigrationAccount()
	k.RunCLI(mariaDBReversibleCutover...)
	// A restart starts the search for overwritten rows.
	require.NoError(t, server.Restart(t.Context()))
	clustertest.WaitUntil(t, k.source.Ping)
	clustertest.Execute(t, k.connect(k.Leader()), "UPDATE totals SET entry_count = 1")
	k.waitForReverseCatchUp()
	cluster, unlogged := k.connect(k.Leader()), k.openSession(clustertest.Connect(t, k.getMigrationAccount(), database))
	clustertest.Execute(t, unlogged, "SET ROLE transload_fence", "SET sql_log_bin = 0", "INSERT INTO entries VALUES (2, 'own')")
	clustertest.Execute(t, cluster, "INSERT INTO entries VALUES (1, 'a'), (2, 'b')")
	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "Duplicate entry")
	})
	k.requireRejection("Duplicate entry", "migrate", "rollback", "--timeout", "2s")
	k.requireOnlyClusterWritable()
	k.RunCLI("migrate", "resend", "--tables", "shop.entries")
	k.waitForReverseCatchUp()
	k.requireSameData()

	// The leader saves a table in which a comparison finds a value that only the source has, and each such row that a batch overwrites.
	clustertest.Execute(t, unlogged, "UPDATE entries SET note = 'own' WHERE id = 2")
	k.requireRejection("id=2", "migrate", "verify")
	k.armFailpoint("reverse-after-ddl", failpoint.WaitAction)
	clustertest.Execute(t, cluster, "CREATE TABLE spare LIKE entries")
	k.waitForFailpoint("reverse-after-ddl")
	clustertest.Execute(t, cluster, "UPDATE entries SET note = 'c' WHERE id = 1", "UPDATE entries SET note = 'd' WHERE id = 2", "UPDATE entries SET note = 'e' WHERE id <= 2")
	k.disarmFailpoint("reverse-after-ddl" + failpoint.WaitingSuffix)
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
	savedNotes := map[bool][]string{}
	for _, saved := range k.Status().Migration.SavedTables {
		savedNotes[saved.HasOnlyOverwrittenRows] = append(savedNotes[saved.HasOnlyOverwrittenRows], queryValue(t, k.source, "SELECT GROUP_CONCAT(note ORDER BY id) FROM "+saved.SavedName+" WHERE id <= 2"))
	}
	require.Contains(t, savedNotes[false], "a,own")
	require.Equal(t, "own,own", strings.Join(savedNotes[true], ",")) // The resend has overwritten the first of these values.
}

func TestMariaDBDifferentialReverseStream(t *testing.T) {
	k, _ := startMariaDBTakeover(t, 1, "--innodb-flush-log-at-trx-commit=0")
	generator, err := randomdb.Create(t.Context(), clustertest.Connect(t, k.sourceEndpoint, database),
		randomdb.Options{Seed: *firstSeed, TableCount: 12, KeyCount: 600, SchemaChangeInterval: math.MaxInt32})
	require.NoError(t, err)
	k.followAsMigrationAccount()
	k.RunCLI(mariaDBReversibleCutover...)
	var remainingCount atomic.Int64
	remainingCount.Store(3000)
	generator.MoveToCluster(k.connect(k.Leader()))
	require.NoError(t, generator.Run(t.Context(), concurrentSessionCount, func() bool { return remainingCount.Add(-1) >= 0 }))
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.requireSameData()
	// The source's binlog would otherwise grow with the square of a batch's size.
	require.NoError(t, sqlclient.VisitRows(t.Context(), k.source, "SHOW BINLOG EVENTS", func(values []sql.RawBytes) error {
		require.NotRegexp(t, "^BINLOG", fmt.Sprintf("%.20s", values[len(values)-1]))
		return nil
	}))
}

func TestMariaDBGetsItsMemoryTablesAgainAfterARestartAndStaysFencedAfterFinish(t *testing.T) {
	k, server := startMariaDBTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE cache (id INT PRIMARY KEY AUTO_INCREMENT) ENGINE = MEMORY", "INSERT INTO cache VALUES (1)")
	k.followAsMigrationAccount()
	k.RunCLI(mariaDBReversibleCutover...)
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "INSERT INTO cache VALUES (2)")
	clustertest.Execute(t, clustertest.Connect(t, k.Leader().Endpoint, ""), "CREATE INDEX by_note ON shop.entries (note)")
	k.waitForReverseCatchUp()
	server.AddOptions("--read-only")
	require.NoError(t, server.Restart(t.Context()))
	clustertest.WaitUntil(t, k.source.Ping)
	clustertest.Execute(t, cluster, "DELETE FROM cache WHERE id = 1")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
	require.NotContains(t, k.Leader().ReadLogTail(), "cannot be checked")

	k.RunCLI("migrate", "pause")
	k.writeEntries(k.source, 2)
	k.RunCLI("migrate", "resume", "--source", k.getMigrationAccount().FormatURL())
	k.requireRecopiedAfterRollback()
	k.RunCLI(mariaDBReversibleCutover...)
	k.writeEntries(cluster, 2)
	require.NotContains(t, k.RunCLI("migrate", "finish"), "warning")
	own := clustertest.Connect(t, k.getMigrationAccount(), database)
	require.Equal(t, "1", queryValue(t, own, "SELECT IS_FREE_LOCK('transload.replay')"))
	require.EqualValues(t, errorReadOnly, tryWrite(t, own))
}

// The original of the backup has written to MariaDB after it, with commits that complete no transaction.
func TestRestoredClusterSkipsNoRowsThatItsOriginalHasSentToMariaDB(t *testing.T) {
	k, _ := startMariaDBTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE visits (note TEXT) ENGINE = MyISAM")
	k.followAsMigrationAccount()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	for _, note := range []string{"before", "after"} {
		k.RunCLI(mariaDBReversibleCutover...)
		clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO visits VALUES ('"+note+"')")
		k.RunCLI("migrate", "rollback")
		if k.RunCLI("migrate", "wait"); note == "before" {
			k.RunCLI("backup", "--output", backupDirectory)
		}
	}
	require.NoError(t, k.Kill(t.Context()))
	k.Cluster = clustertest.New(t, 1)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, k.Nodes[0], "restore", "--input", backupDirectory)...)
	k.StartNodes()
	_, _ = k.TryCLI("migrate", "resume", "--source", k.getMigrationAccount().FormatURL()) // It may already report the failure.
	k.waitForFailure("migrate recopy --all")
	k.RunCLI("migrate", "recopy", "--all")
	k.writeEntries(k.source, 1)
	k.requireRecopiedAfterRollback()
	k.RunCLI("migrate", "verify")
}
