//go:build mysql

package migration_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/proxy"
)

// documentBytes is a lower bound of the size of the table documents.
const documentBytes = 10_000 * 2048

// runWithEachResynchronizedVersion has three nodes only for MySQL 8.4, where run can kill the leader.
func runWithEachResynchronizedVersion(t *testing.T, run func(*testing.T, *takeover)) {
	t.Parallel()
	t.Run("8.4", func(t *testing.T) { run(t, newMySQLTakeover(t, 3)) })
	t.Run("5.7", func(t *testing.T) { run(t, newMySQLTakeover(t, 1, mysqltest.MySQL57)) })
}

// createResynchronizedTables creates the large table documents, and small ones of other kinds.
func (k *takeover) createResynchronizedTables() {
	k.createLedger()
	k.execute("CREATE TABLE digits (n INT PRIMARY KEY)", "INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)",
		"CREATE TABLE documents (id INT PRIMARY KEY, code INT NOT NULL UNIQUE, revision INT, state ENUM('a', 'b') NOT NULL, body BLOB NOT NULL, KEY (revision))",
		"INSERT INTO documents SELECT 2 * id, id, 0, 'b', CONCAT(RANDOM_BYTES(1024), RANDOM_BYTES(1024)) FROM "+
			"(SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n AS id FROM digits a, digits b, digits c, digits d) AS ids",
		"CREATE TABLE pages (document_id INT, name VARCHAR(20), detail JSON, padding CHAR(100), PRIMARY KEY (document_id, name), "+
			"FOREIGN KEY (document_id) REFERENCES documents (id) ON DELETE CASCADE)",
		"INSERT INTO pages SELECT id, CONCAT('page ', n), JSON_OBJECT('n', n), REPEAT('x', 100) FROM documents, digits WHERE id < 200",
		"CREATE TRIGGER count_revision BEFORE INSERT ON documents FOR EACH ROW SET NEW.revision = NEW.revision + 1",
		"CREATE TABLE events (n INT)", "INSERT INTO events VALUES (1), (1), (2)", "CREATE TABLE unchanged_events (n INT)", "INSERT INTO unchanged_events VALUES (1)",
		"CREATE TABLE sums (id INT PRIMARY KEY, doubled INT AS (2 * id), KEY (doubled))", "INSERT INTO sums (id) VALUES (1), (2)",
		"CREATE TABLE altered (id INT PRIMARY KEY)", "INSERT INTO altered VALUES (1)", "CREATE TABLE dropped (id INT PRIMARY KEY)",
		"CREATE VIEW revisions AS SELECT revision FROM documents", "CREATE DATABASE removed", "CREATE TABLE removed.t (id INT PRIMARY KEY)")
}

// writeMissedChanges changes 1% of documents, evenly spread, and each other kind of object.
func writeMissedChanges(t *testing.T, pool *sql.DB) {
	clustertest.Execute(t, pool, "UPDATE documents SET revision = 1, body = REVERSE(body) WHERE id % 300 = 0", "DELETE FROM documents WHERE id % 1400 = 2",
		"INSERT INTO documents SELECT id + 1, code + 20000, 0, 'a', body FROM documents WHERE id % 1000 = 998",
		"INSERT INTO documents VALUES (-1, -1, 0, 'a', '')",
		// Two rows at the ends of the table exchange their unique keys.
		"UPDATE documents SET code = -2 WHERE id = 4", "UPDATE documents SET code = 2 WHERE id = 19996", "UPDATE documents SET code = 9998 WHERE id = 4",
		"UPDATE pages SET name = 'PAGE 1' WHERE document_id = 10 AND name = 'page 1'", "UPDATE pages SET detail = JSON_OBJECT('other', 1.5) WHERE document_id = 20",
		"DELETE FROM events WHERE n = 1 LIMIT 1", "INSERT INTO sums (id) VALUES (3)", "DROP TABLE dropped",
		"CREATE TABLE created LIKE altered", "INSERT INTO created VALUES (1)")
}

// executeMissedDDL runs the statements that the cluster refuses while MySQL 5.7 follows it.
func executeMissedDDL(t *testing.T, pool *sql.DB) {
	clustertest.Execute(t, pool, "ALTER TABLE altered ADD n INT DEFAULT 5", "CREATE OR REPLACE VIEW revisions AS SELECT revision + 1 AS revision FROM documents",
		"DROP DATABASE removed", "CREATE DATABASE added", "CREATE TABLE added.t (id INT PRIMARY KEY)", "INSERT INTO added.t VALUES (1)")
}

// startDocumentWrites changes rows in all key ranges until stop is called. It ignores failures, which a leader crash causes.
func startDocumentWrites(t *testing.T, pool *sql.DB) (stop func()) {
	step := 0
	return repeatInBackground(t, func() error {
		if step++; step%40 == 0 {
			_ = sqlclient.Execute(t.Context(), pool, fmt.Sprintf("UPDATE documents SET revision = revision + 1 WHERE id = %d", step*195%20000))
		} else if step%4 == 0 {
			_ = sqlclient.Execute(t.Context(), pool, fmt.Sprintf("UPDATE pages SET padding = %d WHERE document_id = %d AND name = 'page 3'", step, step%200))
		}
		return nil
	})
}

// crashAtFailpoint kills the leader at the failpoint name after start, unless the cluster has one node.
func (k *takeover) crashAtFailpoint(name string, start func()) {
	if len(k.Nodes) == 1 {
		start()
		return
	}
	leader := k.Leader()
	k.armFailpoint(name, "")
	start()
	k.waitForFailpoint(name)
	clustertest.Restart(k.t, leader)
}

func checkPurged(t *testing.T, pool *sql.DB, gtidSet string) error {
	if unpurged := queryValue(t, pool, "SELECT GTID_SUBTRACT('"+gtidSet+"', @@global.gtid_purged)"); unpurged != "" {
		return fmt.Errorf("%s is not purged", unpurged)
	}
	return nil
}

func TestRecopyOfAllTablesAfterAPurgeTransfersOnlyChanges(t *testing.T) {
	runWithEachResynchronizedVersion(t, func(t *testing.T, k *takeover) {
		k.createResynchronizedTables()
		link := k.addProxy()
		resumeScans := k.suspendBackgroundScans()
		k.startMigration("--exclude", "defect:lost-cascades")
		k.waitForPhase(migration.PhaseFollowing)
		k.RunCLI("migrate", "pause")
		writeMissedChanges(t, k.source)
		executeMissedDDL(t, k.source)
		clustertest.WaitUntil(t, func() error {
			k.execute("FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
			return checkPurged(t, k.source, readExecutedSet(t, k.source).String())
		})
		k.requireRejection("transload migrate recopy --all", "migrate", "resume")
		k.requireRejection("cannot be combined", "migrate", "recopy", "--all", "--tables", "shop.pages")

		startBytes := link.GetByteCount(proxy.FromTarget)
		k.armFailpoint("load-block-chunks", "")
		k.RunCLI("migrate", "recopy", "--all")
		for _, node := range k.Nodes {
			require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(sqlclient.Execute(t.Context(), k.connect(node), "SELECT * FROM totals")))
		}
		k.crashAtFailpoint("load-after-chunk", func() { k.disarmFailpoint("load-block-chunks") })
		k.waitForPhase(migration.PhaseFollowing)
		transferredBytes := link.GetByteCount(proxy.FromTarget) - startBytes
		require.Less(t, transferredBytes, int64(documentBytes/10))
		resumeScans()
		k.requireCaughtUp()
		k.RunCLI("migrate", "verify")

		// The stream maintains the copied ranges of a second one, which is slow enough for several rounds.
		stopWrites := startDocumentWrites(t, k.source)
		k.RunCLI("migrate", "throttle", "--max-rate", "8MiB")
		k.executeUnlogged("UPDATE documents SET body = 'unlogged' WHERE id % 1000 = 10")
		k.RunCLI("migrate", "recopy", "--tables", "shop.documents")
		k.execute("DELETE FROM documents WHERE id IN (30, 19990)")
		k.waitForStatus(func(status migration.Status) bool { return len(status.InvalidTables) == 0 })
		stopWrites()
		k.RunCLI("migrate", "throttle", "--max-rate", "0")
		k.requireCaughtUp()
		k.RunCLI("migrate", "verify")
	})
}

func TestIndexBuildDuringARecopyOmitsStaleRows(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createResynchronizedTables()
	k.follow()
	k.executeUnlogged("UPDATE documents SET state = 'a' WHERE id % 100 = 0")
	k.RunCLI("migrate", "throttle", "--max-rate", "1MiB")
	k.RunCLI("migrate", "recopy", "--tables", "shop.documents")
	k.waitForStatus(func(status migration.Status) bool { return status.Load != nil && status.Load.CopiedRows > 0 })
	k.execute("ALTER TABLE documents ADD KEY (state)")
	k.waitForStatus(func(status migration.Status) bool {
		return status.AppliedGTIDSet == readExecutedSet(t, k.source).String()
	})
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.RunCLI("migrate", "verify")
}

func TestResendOfAllTablesAfterAPurgeTransfersOnlyChanges(t *testing.T) {
	runWithEachResynchronizedVersion(t, func(t *testing.T, k *takeover) {
		for _, node := range k.Nodes {
			node.Arguments = append(node.Arguments, "--retention=1s", "--binlog-max-size=1")
			clustertest.Restart(t, node)
		}
		k.createResynchronizedTables()
		link := k.addProxy()
		k.follow("--exclude", "defect:lost-cascades")
		k.requireRejection("does not follow the cluster", "migrate", "resend", "--all")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		k.suspendBackgroundScans()
		isMySQL57 := strings.HasPrefix(queryValue(t, k.source, "SELECT VERSION()"), "5.7")
		k.execute("STOP " + generic.IfElse(isMySQL57, "SLAVE", "REPLICA") + " IO_THREAD FOR CHANNEL 'transload'")
		cluster := k.connect(k.Nodes[0])
		if writeMissedChanges(t, cluster); !isMySQL57 {
			executeMissedDDL(t, cluster)
		}
		missed := readExecutedSet(t, cluster).String()
		for _, node := range k.Nodes {
			pool := k.connect(node)
			clustertest.WaitUntil(t, func() error {
				k.writeEntries(cluster, 1)
				return checkPurged(t, pool, missed)
			})
		}
		for _, node := range k.Nodes {
			node.Arguments = node.Arguments[:len(node.Arguments)-2]
			clustertest.Restart(t, node)
		}
		k.waitForStatus(func(status migration.Status) bool {
			return status.ReverseStream != nil && strings.Contains(status.ReverseStream.Error, "transload migrate resend --all")
		})

		const insertCountQuery = "SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Innodb_rows_inserted'"
		startBytes, startInsertCount, stopWrites := link.GetByteCount(proxy.FromTarget), queryValue(t, k.source, insertCountQuery), startDocumentWrites(t, cluster)
		var wait func() (string, error)
		k.crashAtFailpoint("resend-after-rows", func() { wait = k.startCLI("migrate", "resend", "--all") })
		output, err := wait()
		require.NoError(t, err, output)
		require.Less(t, link.GetByteCount(proxy.FromTarget)-startBytes, int64(documentBytes/10))
		require.Equal(t, "1", queryValue(t, k.source, "SELECT ("+insertCountQuery+") - "+startInsertCount+" < 1000"), "a tenth of the rows were inserted")
		stopWrites()
		k.RunCLI("migrate", "verify")
		k.RunCLI("migrate", "rollback", "--timeout", "2m")
		k.requireSameData()
		require.Equal(t, generic.IfElse(isMySQL57, "removed", "added"), queryValue(t, k.source, "SELECT GROUP_CONCAT(SCHEMA_NAME) FROM information_schema.SCHEMATA WHERE SCHEMA_NAME IN ('added', 'removed')"))
		k.writeEntries(k.source, 2)
		k.requireCaughtUp()
	})
}

func TestResendOfAllTablesRepeatsDDLThatNoComparisonReports(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE converted (id INT PRIMARY KEY) ENGINE = MyISAM", "INSERT INTO converted VALUES (1)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.execute("STOP REPLICA IO_THREAD FOR CHANNEL 'transload'")
	clustertest.Execute(t, k.connect(k.Leader()), "ALTER TABLE converted ENGINE = InnoDB", "ALTER DATABASE shop COLLATE latin1_bin")
	k.RunCLI("migrate", "resend", "--all")
	k.RunCLI("migrate", "rollback", "--timeout", "2m")
	k.requireSameData()
	require.Equal(t, "InnoDB latin1_bin", queryValue(t, k.source,
		"SELECT CONCAT_WS(' ', ENGINE, DEFAULT_COLLATION_NAME) FROM information_schema.TABLES, information_schema.SCHEMATA WHERE TABLE_NAME = 'converted' AND SCHEMA_NAME = 'shop'"))
}
