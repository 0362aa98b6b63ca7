package operations

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func readNextGTID(t *testing.T, pool *sql.DB) string {
	executed, err := sqlclient.ReadGTIDSet(t.Context(), pool, "gtid_executed")
	require.NoError(t, err)
	return fmt.Sprintf("%.36s:%d", executed, executed.Count()+1)
}

// readShopState returns every row, definition and account that TestRecoveryToJustBeforeDelete writes, by query.
func readShopState(t *testing.T, pool *sql.DB) map[string][]string {
	queries := []string{
		"SELECT id, MD5(payload) FROM d.t", "SELECT user, host, authentication_string FROM mysql.user",
		"SHOW GRANTS FOR clerk", "SHOW GRANTS FOR auditor", "SHOW CREATE USER auditor", "SELECT shop.add_tax(100)",
	}
	tables, err := sqlclient.QueryColumn(t.Context(), pool, "SHOW TABLES FROM shop")
	require.NoError(t, err)
	for _, table := range tables {
		queries = append(queries, "SELECT * FROM shop."+table, "SHOW CREATE TABLE shop."+table)
	}
	state := map[string][]string{}
	for _, query := range queries {
		require.NoError(t, sqlclient.VisitRows(t.Context(), pool, query, func(values []sql.RawBytes) error {
			state[query] = append(state[query], fmt.Sprintf("%q", values))
			return nil
		}), query)
		slices.Sort(state[query])
	}
	return state
}

func TestRecoveryToJustBeforeDelete(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.Start(t, 3), t.TempDir()
	pool := clustertest.Connect(t, cluster.Leader().Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE shop", "CREATE USER clerk IDENTIFIED BY 'first'", "CREATE USER former",
		"CREATE TABLE shop.orders (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)",
		"CREATE TABLE shop.items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES shop.orders (id) ON DELETE CASCADE ON UPDATE CASCADE)",
		"INSERT INTO shop.orders (amount) VALUES (10), (20), (30)", "INSERT INTO shop.items VALUES (1, 1), (2, 2), (3, 3)")
	cluster.RunCLI("backup", "--output", directory)
	createPayloadTable(t, cluster.Leader())
	clustertest.Execute(t, pool, "UPDATE d.t SET payload = REPEAT(payload, 20) WHERE id < 1000", // It exceeds a batch.
		"CREATE TABLE shop.audit (amount INT)",
		"CREATE TRIGGER shop.audit_order AFTER INSERT ON shop.orders FOR EACH ROW INSERT INTO shop.audit VALUES (NEW.amount)",
		"INSERT INTO shop.orders (amount) VALUES (40), (40)", "DELETE FROM shop.audit LIMIT 1",
		"DELETE FROM shop.orders WHERE id = 1", "UPDATE shop.orders SET id = 9 WHERE id = 2",
		"ALTER TABLE shop.orders ADD created TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6), ADD third DOUBLE AS (amount / 3) STORED, ADD KEY (amount)",
		"CREATE TABLE shop.copied SELECT id, amount FROM shop.orders", "RENAME TABLE shop.copied TO shop.archive",
		"CREATE TABLE shop.queue (id SERIAL)", "INSERT INTO shop.queue VALUES (50)", "TRUNCATE shop.queue", "INSERT INTO shop.queue VALUES ()",
		"CREATE VIEW shop.totals AS SELECT SUM(amount) AS total FROM shop.orders",
		"CREATE FUNCTION shop.add_tax(amount INT) RETURNS INT DETERMINISTIC RETURN amount + 19",
		"ALTER USER clerk IDENTIFIED BY 'second'", "GRANT SELECT, INSERT ON shop.orders TO clerk", "DROP USER former",
		"CREATE USER trainee", "RENAME USER trainee TO employee", "GRANT SELECT (id) ON shop.items TO clerk",
		"CREATE ROLE reader", "CREATE USER auditor IDENTIFIED BY 'third' DEFAULT ROLE reader", "SET PASSWORD FOR auditor = 'fourth'",
		"INSERT INTO shop.orders (id, amount) VALUES (700, 1)", "DELETE FROM shop.orders WHERE id = 700")
	beforeDelete, deleteGTID, deleteTime := readShopState(t, pool), readNextGTID(t, pool), time.Now()
	clustertest.Execute(t, pool, "DELETE FROM shop.orders", "INSERT INTO shop.queue VALUES ()")
	afterDelete := readShopState(t, pool)
	require.NotEqual(t, beforeDelete, afterDelete)

	for name, test := range map[string]struct {
		flags     []string
		nodeCount int
		expected  map[string][]string
	}{
		"GTID": {[]string{"--stop-before-gtid", deleteGTID}, 3, beforeDelete},
		"time": {[]string{"--stop-before-time", deleteTime.Format(time.RFC3339Nano)}, 1, beforeDelete},
		"end":  {nil, 1, afterDelete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restored := clustertest.New(t, test.nodeCount)
			arguments := clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", directory, "--replay-from", cluster.Nodes[1].FormatURL())
			require.Contains(t, clustertest.RunCLI(t, append(arguments, test.flags...)...), "Replayed ")
			restored.StartNodes()
			waitForVoters(t, restored, test.nodeCount)
			for _, node := range restored.Nodes {
				require.Equal(t, test.expected, readShopState(t, clustertest.Connect(t, node.Endpoint, "")))
			}
			clerk := restored.Nodes[0].Endpoint
			clerk.User, clerk.Password = "clerk", "second"
			result, err := clustertest.Connect(t, clerk, "").ExecContext(t.Context(), "INSERT INTO shop.orders (amount) VALUES (1)")
			require.NoError(t, err)
			id, err := result.LastInsertId()
			require.NoError(t, err)
			require.EqualValues(t, 701, id)
			restored.RunCLI("member", "check")
		})
	}
}

func TestStopGTIDOmitsItsWholeCommit(t *testing.T) {
	t.Parallel()
	cluster, restored, directory := clustertest.Start(t, 1), clustertest.New(t, 1), t.TempDir()
	pool := clustertest.Connect(t, cluster.Nodes[0].Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.a SELECT 0 AS n", "CREATE TABLE d.b ENGINE = MyISAM TABLE d.a", "CREATE TABLE d.c ENGINE = MyISAM TABLE d.a")
	cluster.RunCLI("backup", "--output", directory)
	const update = "UPDATE d.a, d.b, d.c SET a.n = a.n + 1, b.n = b.n + 1, c.n = c.n + 1"
	clustertest.Execute(t, pool, update, update)
	var lastGTID, values string
	require.NoError(t, pool.QueryRow("SELECT REPLACE(@@gtid_executed, ':1-', ':')").Scan(&lastGTID))
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", directory,
		"--replay-from", cluster.Nodes[0].FormatURL(), "--stop-before-gtid", lastGTID)...)
	restored.StartNodes()
	require.NoError(t, clustertest.Connect(t, restored.Nodes[0].Endpoint, "d").QueryRow("SELECT CONCAT(a.n, b.n, c.n) FROM a, b, c").Scan(&values))
	require.Equal(t, "111", values)
}

func TestReplayRefusesWrongBinlogOrTarget(t *testing.T) {
	t.Parallel()
	node, foreignNode, directory, dataDirectory := clustertest.StartUpstream(t), clustertest.StartUpstream(t), t.TempDir(), t.TempDir()
	pool := clustertest.Connect(t, node.Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d")
	earlierGTID, earlierTime := readNextGTID(t, pool), time.Now().Format(time.RFC3339Nano)
	clustertest.Execute(t, pool, "CREATE TABLE d.t (id INT PRIMARY KEY)")
	clustertest.RunCLI(t, "backup", "--cluster", node.Address, "--output", directory)
	missingGTID := readNextGTID(t, pool)
	clustertest.Execute(t, pool, "INSERT INTO d.t VALUES (1)")
	// Each attempt needs the data directory that the previous one has left empty.
	requireRejection := func(expectedMessage, url string, flags ...string) {
		t.Helper()
		requireCLIFailure(t, expectedMessage, append([]string{"restore", "--input", directory, "--data-dir", dataDirectory, "--replay-from", url}, flags...)...)
	}
	requireRejection("another cluster", foreignNode.FormatURL())
	requireRejection("already has transaction", node.FormatURL(), "--stop-before-gtid", earlierGTID)
	requireRejection("has no transaction", node.FormatURL(), "--stop-before-gtid", readNextGTID(t, pool))
	requireRejection("expected one GTID", node.FormatURL(), "--stop-before-gtid", "")
	requireRejection("after the stop time", node.FormatURL(), "--stop-before-time", earlierTime)
	requireRejection("with its zone", node.FormatURL(), "--stop-before-time", "2027-01-07 14:30:00")
	requireRejection("in the future", node.FormatURL(), "--stop-before-time", "2999-01-01T00:00:00Z")

	require.NoError(t, node.Stop(clustertest.NewContext(t)))
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "binlog")))
	clustertest.Restart(t, node)
	requireRejection("has a gap after the backup: it lacks "+missingGTID, node.FormatURL())
}

func TestReplayNeedsBackupFromAfterTheCutover(t *testing.T) {
	t.Parallel()
	upstream, cluster, restored := clustertest.StartUpstream(t), clustertest.Start(t, 1), clustertest.New(t, 1)
	followingDirectory, finishedDirectory := t.TempDir(), t.TempDir()
	traffic := startTraffic(t, upstream.Endpoint, cluster.Nodes[0].Endpoint)
	cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("backup", "--output", followingDirectory)
	cluster.RunCLI("migrate", "cutover")
	traffic.waitForProgress()
	cluster.RunCLI("migrate", "finish")
	cluster.RunCLI("backup", "--output", finishedDirectory, "--previous", followingDirectory)
	traffic.waitForProgress()
	traffic.Stop()

	arguments := clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--replay-from", cluster.Nodes[0].FormatURL())
	requireCLIFailure(t, "use a backup from after the cutover", append(arguments, "--input", followingDirectory)...)
	require.Contains(t, clustertest.RunCLI(t, append(arguments, "--input", finishedDirectory)...), "Replayed ")
	restored.StartNodes()
	traffic.stopAndCheck(restored.Endpoints()...)
}
