//go:build mysql

package migration_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func newMySQLTakeover(t *testing.T, nodeCount int, mysqldOptions ...string) *takeover {
	t.Parallel()
	return newTakeover(t, mysqltest.Start(t, mysqldOptions...).Endpoint, nodeCount)
}

// streamScripts each run on one session of the source. Then the cluster must equal the source.
var streamScripts = []struct {
	name       string
	statements []string
}{
	{"unsigned and time zone", []string{
		"CREATE TABLE numbers (id BIGINT UNSIGNED PRIMARY KEY, medium MEDIUMINT UNSIGNED, at TIMESTAMP(6))", "SET time_zone = '-07:00'",
		"INSERT INTO numbers VALUES (18446744073709551615, 8592090, '2024-06-01 00:00:00.5'), (9223372036854775808, 16777215, NOW(6))",
		"UPDATE numbers SET id = id - 1, medium = medium - 1",
	}},
	{"collation frees a unique key", []string{
		"CREATE TABLE names (name VARCHAR(10) PRIMARY KEY, code VARCHAR(10) UNIQUE)", "INSERT INTO names VALUES ('abc', 'x')",
		"DELETE FROM names", "INSERT INTO names VALUES ('ABC', 'X')", "UPDATE names SET name = 'Abc', code = 'y'", "INSERT INTO names VALUES ('d', 'x')",
	}},
	{"cascades", []string{
		"CREATE TABLE parent (id INT PRIMARY KEY, code VARCHAR(10) UNIQUE, note INT)",
		"CREATE TABLE child (parent_id INT, line INT, code VARCHAR(10), upper_code VARCHAR(10) AS (UPPER(code)), PRIMARY KEY (parent_id, line), " +
			"FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE, " +
			"FOREIGN KEY (code) REFERENCES parent (code) ON DELETE SET NULL ON UPDATE CASCADE)",
		"CREATE TABLE grandchild (parent_id INT, line INT, FOREIGN KEY (parent_id, line) REFERENCES child (parent_id, line) ON DELETE CASCADE)",
		"INSERT INTO parent VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0), (4, 'd', 0)",
		"INSERT INTO child (parent_id, line, code) VALUES (1, 1, 'b'), (1, 2, 'c'), (2, 1, 'a'), (3, 1, 'c'), (4, 1, 'd')",
		"INSERT INTO grandchild VALUES (2, 1), (2, 1), (3, 1), (4, 1)",
		"UPDATE parent SET note = 1", "UPDATE parent SET id = 10 WHERE id = 1", "DELETE FROM parent WHERE id = 2",
		"SET binlog_row_image = MINIMAL", "UPDATE parent SET code = 'z' WHERE id = 3",
		"SET foreign_key_checks = 0", "DELETE FROM parent WHERE id = 4",
	}},
	{"generated constraint name", []string{
		"ALTER TABLE child DROP FOREIGN KEY child_ibfk_2", "UPDATE parent SET code = 'y' WHERE id = 3",
	}},
	{"partial images", []string{
		"CREATE TABLE documents (id INT PRIMARY KEY, body JSON, size INT DEFAULT 7, required INT NOT NULL, attachment BLOB)",
		"SET binlog_row_image = MINIMAL, binlog_row_value_options = PARTIAL_JSON, binlog_transaction_compression = ON, sql_mode = ''",
		"INSERT INTO documents (id, body, attachment) VALUES (1, JSON_OBJECT('a', 1, 'b', JSON_ARRAY(1, 2), 'padding', REPEAT('p', 500)), 'data')",
		"UPDATE documents SET body = JSON_REMOVE(JSON_SET(body, '$.a', 2.5, '$.c', 'new'), '$.b[0]')",
		"SET binlog_row_image = NOBLOB", "UPDATE documents SET id = 2, size = NULL",
	}},
	{"duplicate rows without a key", []string{
		"CREATE TABLE events (kind VARCHAR(5), weight FLOAT)", "INSERT INTO events VALUES ('a', 0.1), ('a', 0.1), ('a', 0.1), ('A', 0.1), (NULL, NULL)",
		"DELETE FROM events WHERE BINARY kind = 'a' LIMIT 1", "UPDATE events SET weight = 2 WHERE BINARY kind = 'a' LIMIT 1",
		"UPDATE events SET kind = 'n' WHERE kind IS NULL",
	}},
	{"many equal rows", []string{
		"SET cte_max_recursion_depth = 100000",
		"INSERT INTO events WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT 'equal', i % 2 FROM n",
		"UPDATE events SET weight = weight + 1 WHERE kind = 'equal'", "DELETE FROM events WHERE kind = 'equal' LIMIT 99990",
	}},
	{"triples of equal rows", []string{
		"INSERT INTO events WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT 'three', i % 300 FROM n",
	}},
	{"prefetched rows without a key are changed earlier in the backlog", []string{
		"BEGIN", "UPDATE events SET weight = weight + 100 WHERE kind = 'three' LIMIT 450", "DELETE FROM events WHERE kind = 'three' AND weight % 3 = 0",
		"UPDATE events SET weight = weight DIV 2 WHERE kind = 'three'", "COMMIT",
		"SET binlog_row_image = MINIMAL", "UPDATE events SET weight = weight + 1 WHERE kind = 'three'", "DELETE FROM events WHERE kind = 'three' LIMIT 400",
	}},
	{"rows that reference themselves", []string{
		"CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT, manager_id INT, FOREIGN KEY (parent_id) REFERENCES tree (id) ON DELETE CASCADE, " +
			"FOREIGN KEY (manager_id) REFERENCES tree (id) ON DELETE SET NULL)",
		"INSERT INTO tree VALUES (1, 1, NULL), (2, 1, NULL), (3, NULL, 3), (4, NULL, 3), (5, NULL, 2)", "DELETE FROM tree WHERE id IN (1, 3)",
	}},
	{"schema at the stream position", []string{
		"CREATE TABLE evolving (id INT PRIMARY KEY, a INT, b VARCHAR(5))", "INSERT INTO evolving VALUES (1, 1, 'one')",
		"ALTER TABLE evolving DROP COLUMN a", "INSERT INTO evolving VALUES (2, 'two')",
		"ALTER TABLE evolving ADD COLUMN c DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6) FIRST, ADD INDEX (b)", "UPDATE evolving SET b = 'new'",
		"CREATE TABLE selected AS SELECT * FROM evolving", "DELETE FROM selected LIMIT 1",
	}},
	{"MySQL rounds FLOAT defaults when it rebuilds a definition", []string{
		"CREATE TABLE altered (id INT, value FLOAT DEFAULT 1.2345678)", "CREATE TABLE optimized (id INT, value FLOAT DEFAULT 1.2345678)",
		"SET binlog_row_image = MINIMAL", "INSERT INTO altered (id) VALUES (1)", "ALTER TABLE altered ADD INDEX (id)",
		"OPTIMIZE TABLE evolving, `shop`.`optimized`", "INSERT INTO altered (id) VALUES (2)", "INSERT INTO optimized (id) VALUES (1)",
	}},
	{"triggers are not fired again", []string{
		"CREATE TABLE audited (id INT PRIMARY KEY)", "CREATE TABLE audit (id INT)",
		"CREATE TRIGGER record_insert AFTER INSERT ON audited FOR EACH ROW INSERT INTO audit VALUES (NEW.id)", "INSERT INTO audited VALUES (1), (2)",
	}},
	{"savepoints", []string{
		"CREATE DATABASE unselected", "CREATE TABLE unselected.log (id INT) ENGINE = MyISAM",
		"BEGIN", "INSERT INTO audited VALUES (3)", "SAVEPOINT s", "INSERT INTO audited VALUES (4)", "ROLLBACK TO s", "COMMIT",
	}},
	{"filtered, empty and foreign transactions", []string{
		"INSERT INTO unselected.log VALUES (1)", "ALTER TABLE unselected.log ADD FULLTEXT (text), ADD COLUMN text TEXT", "DROP DATABASE unselected",
		"FLUSH PRIVILEGES", "FLUSH TABLES", "ANALYZE TABLE audited", "OPTIMIZE TABLE audited", "ALTER INSTANCE RELOAD TLS NO ROLLBACK ON ERROR",
		"SET gtid_next = '11111111-2222-3333-4444-555555555555:50'", "BEGIN", "COMMIT",
		"SET gtid_next = '11111111-2222-3333-4444-555555555555:7'", "INSERT INTO audited VALUES (5)", "SET gtid_next = AUTOMATIC",
	}},
}

// The binlog names the zone only as SYSTEM. Europe/Berlin is one hour ahead in winter and two in summer.
func TestDDLUsesTheSystemTimeZoneOfTheSource(t *testing.T) {
	t.Setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
	k := newTakeover(t, mysqltest.Start(t, "--default-time-zone=+00:00").Endpoint, 1)
	k.execute("CREATE TABLE times (id INT PRIMARY KEY, at DATETIME)",
		"INSERT INTO times VALUES (1, '2024-01-01 12:00'), (2, '2024-03-31 01:59:59'), (3, '2024-03-31 03:00'), (4, '2024-10-27 03:00')")
	k.follow()
	k.execute("SET time_zone = SYSTEM", "ALTER TABLE times MODIFY at TIMESTAMP NULL", "ALTER TABLE times ADD COLUMN added DATETIME DEFAULT CURRENT_TIMESTAMP")
	k.requireCaughtUp()
	require.Equal(t, "1704106800", queryValue(t, k.connect(k.Nodes[0]), "SELECT UNIX_TIMESTAMP(at) FROM times WHERE id = 1"))
}

// The source's time zone is not UTC, and the stream is behind the source's schema when it reads each script.
func TestStreamScripts(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--default-time-zone=+09:00")
	k.follow("--databases", database)
	for _, script := range streamScripts {
		t.Log(script.name)
		k.RunCLI("migrate", "pause")
		k.execute(script.statements...)
		k.RunCLI("migrate", "resume")
		k.requireCaughtUp()
	}
	if k.supportsTaggedGTIDs() {
		k.execute("SET gtid_next = 'AUTOMATIC:maintenance'", "INSERT INTO audited VALUES (6)")
		k.requireCaughtUp()
	}
	clustertest.Restart(t, k.Nodes[0])
	k.execute("INSERT INTO audited VALUES (7)")
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
}

func (k *takeover) supportsTaggedGTIDs() bool {
	return queryValue(k.t, k.source, "SELECT VERSION() LIKE '8.0.%'") == "0"
}

func TestAccountStatementsReachTheCluster(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("CREATE USER app IDENTIFIED BY 'first'", "GRANT SELECT ON shop.* TO app", "ALTER USER app IDENTIFIED BY 'second'")
	k.requireCaughtUp()
	pool := clustertest.Connect(t, sqlclient.Endpoint{Address: k.Nodes[0].Address, User: "app", Password: "second"}, database)
	require.Equal(t, "0", queryValue(t, pool, "SELECT entry_count FROM totals"))

	// A direct edit of the grant tables is taken over at cutover.
	k.execute("UPDATE mysql.db SET Insert_priv = 'Y' WHERE User = 'app'", "FLUSH PRIVILEGES")
	k.RunCLI("migrate", "cutover")
	require.Zero(t, tryWrite(t, pool))
}

func TestPreparedXARowsAreInvisibleUntilCommit(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	for _, xid := range []string{"'committed'", "'rolled back'"} {
		k.execute("XA START "+xid, "INSERT INTO entries (note) VALUES ("+xid+")", "XA END "+xid, "XA PREPARE "+xid)
	}
	k.requireCaughtUp()
	clustertest.Restart(t, k.Nodes[0])
	k.execute("XA ROLLBACK 'rolled back'", "XA COMMIT 'committed'")
	k.requireCaughtUp()
	require.Equal(t, "committed", queryValue(t, k.connect(k.Nodes[0]), "SELECT note FROM entries"))
}

func TestLargePreparedXATransactionIsReadAgainAtItsCommit(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE files (id INT PRIMARY KEY, content MEDIUMBLOB)")
	k.follow()
	for index, xid := range []string{"'committed'", "'rolled back'"} {
		statements := []string{"XA START " + xid}
		for id := range 20 {
			statements = append(statements, fmt.Sprintf("INSERT INTO files VALUES (%d, REPEAT(CHAR(%d), 1000000))", index*100+id, 'a'+id))
		}
		k.execute(append(statements, "XA END "+xid, "XA PREPARE "+xid, "FLUSH BINARY LOGS")...)
		k.writeEntries(k.source, 3)
	}
	k.requireCaughtUp()
	clustertest.Restart(t, k.Nodes[0])
	k.execute("XA ROLLBACK 'rolled back'", "XA COMMIT 'committed'", "DELETE FROM files WHERE id = 0")
	k.requireCaughtUp()
	require.Equal(t, "19", queryValue(t, k.connect(k.Nodes[0]), "SELECT COUNT(*) FROM files"))
	k.RunCLI("migrate", "cutover", "--accept-refused-statements")
}

func TestMismatchedBeforeImageBlocksItsTable(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	for _, test := range []struct {
		preparation, statements []string
		expectedText            string
	}{
		{
			[]string{"SET sql_log_bin = 0", "INSERT INTO totals VALUES (2, 0)"},
			[]string{"BEGIN", "UPDATE totals SET entry_count = 5 WHERE id = 1", "UPDATE totals SET entry_count = 5 WHERE id = 2", "COMMIT"},
			"table `shop`.`totals`, key (id=\"2\"): the changed row does not exist",
		},
		{
			[]string{"SET sql_log_bin = 0", "UPDATE totals SET entry_count = 100"},
			[]string{"DELETE FROM totals"}, "column `entry_count` differs from the before image",
		},
		{
			[]string{"SET sql_log_bin = 0", "DELETE FROM totals"},
			[]string{"INSERT INTO totals VALUES (1, 1)"}, "the inserted row already exists",
		},
	} {
		k.execute("DROP TABLE IF EXISTS entries, totals")
		k.createLedger()
		k.follow("--databases", database)
		k.RunCLI("migrate", "pause")
		k.writeEntries(k.source, 3)
		k.execute(test.preparation...)
		k.execute(test.statements...)
		failed := getLastGTID(t, k.source)
		k.writeEntries(k.source, 1)
		k.RunCLI("migrate", "resume")

		require.Contains(t, k.waitForFailure(test.expectedText), failed.String())
		requireRejected(t, k.connect(k.Nodes[0]), "SELECT entry_count FROM totals")
		k.runRecopyCommand("shop.totals")
		k.requireRecopied()
		k.RunCLI("migrate", "abort", "--discard")
	}
}

// The running stream has written these rows itself, so it checks them by their digests and the table's last key.
func TestDivergenceFromRecentlyAppliedRowsIsDetected(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	for expectedText, statements := range map[string][]string{
		"column `note` differs from the before image": {"UPDATE entries SET note = 'unlogged'", "UPDATE entries SET note = 'logged' WHERE id = 3"},
		"the inserted row already exists":             {"DELETE FROM entries", "INSERT INTO entries VALUES (3, 'entry')"},
		"the changed row does not exist":              {"INSERT INTO entries VALUES (2, 'entry')", "DELETE FROM entries WHERE id = 2"},
	} {
		k.execute("DROP TABLE IF EXISTS entries, totals")
		k.createLedger()
		k.follow()
		k.writeEntries(k.source, 3)
		k.execute("DELETE FROM entries WHERE id = 2")
		k.requireCaughtUp()
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.execute("SET sql_log_bin = 0", statements[0], "SET sql_log_bin = 1", statements[1])
		k.waitForFailure(expectedText)
		k.RunCLI("migrate", "abort", "--discard")
	}
}

// The replica commits transactions of a UUID that the cluster has never seen while it is disconnected.
func TestSwitchToPromotedReplica(t *testing.T) {
	t.Parallel()
	primary, replica := mysqltest.Start(t), mysqltest.Start(t)
	k := newTakeover(t, primary.Endpoint, 1)
	replicaPool := replica.Connect(t, "")
	clustertest.Execute(t, replicaPool, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'root', "+
		"SOURCE_PASSWORD = '%s', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", primary.Port, mysqltest.Password))
	k.createLedger()
	k.follow()
	k.writeEntries(k.source, 5)
	k.requireCaughtUp()
	k.requireRejection("lacks the applied transactions", "migrate", "resume", "--source", replica.FormatURL())

	clustertest.Execute(t, replicaPool, "START REPLICA")
	require.Equal(t, "0", queryValue(t, replicaPool, fmt.Sprintf("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 100)", readExecutedSet(t, k.source))))
	primary.Kill()
	k.source = replica.Connect(t, database)
	k.writeEntries(k.source, 5)
	k.execute("SET GLOBAL sync_binlog = 0")
	k.requireRejection("sync_binlog", "migrate", "resume", "--source", replica.FormatURL())
	k.execute("SET GLOBAL sync_binlog = 1", "STOP REPLICA SQL_THREAD", "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.entries)")
	k.requireRejection("REPLICATE_IGNORE_TABLE", "migrate", "resume", "--source", replica.FormatURL())
	k.execute("CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ()", "START REPLICA SQL_THREAD")
	k.RunCLI("migrate", "resume", "--source", replica.FormatURL())
	k.requireCaughtUp()

	k.requireRejection("whose writes bypass super_read_only", "migrate", "cutover")
	k.execute("STOP REPLICA")
	k.requireRejection("RESET REPLICA ALL", "migrate", "cutover")
	k.execute("RESET REPLICA ALL FOR CHANNEL ''")
	k.RunCLI("migrate", "cutover")
	k.requireOnlyClusterWritable()
}

// TRANSLOAD_TEST_LARGE_TRANSACTION_MIB=1024 runs this at the size that the documentation states.
func TestLargeTransactionIsAtomic(t *testing.T) {
	const rowsPerMiB = 256
	sizeMiB := 40
	if text := os.Getenv("TRANSLOAD_TEST_LARGE_TRANSACTION_MIB"); text != "" {
		var err error
		sizeMiB, err = strconv.Atoi(text)
		require.NoError(t, err)
	}
	rowCount := strconv.Itoa(sizeMiB * rowsPerMiB)
	k := newMySQLTakeover(t, 3)
	k.execute("CREATE TABLE owners (id INT PRIMARY KEY)", "INSERT INTO owners VALUES (1), (2)",
		"CREATE TABLE files (id INT AUTO_INCREMENT PRIMARY KEY, owner_id INT, content BLOB, FOREIGN KEY (owner_id) REFERENCES owners (id) ON DELETE CASCADE ON UPDATE CASCADE)")
	k.follow()
	leader := k.Leader()
	pool := k.connect(leader)
	initialPeak := readPeakMemoryMiB(t, leader)

	k.execute("SET cte_max_recursion_depth = 100000000", "BEGIN", "INSERT INTO files (owner_id, content) WITH RECURSIVE n (i) AS "+
		"(SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < "+rowCount+") SELECT 1, REPEAT(RANDOM_BYTES(1024), 4) FROM n",
		"UPDATE files SET owner_id = 2 WHERE id <= 100", "DELETE FROM owners WHERE id = 2", "INSERT INTO owners VALUES (3)", "COMMIT")
	clustertest.WaitUntil(t, func() error {
		state := queryValue(t, pool, "SELECT CONCAT((SELECT SUM(id) FROM owners), ' ', (SELECT COUNT(*) FROM files WHERE id <= 200))")
		if state == "3 0" {
			return fmt.Errorf("the transaction is not applied: %s", k.Status().Migration.Failure)
		}
		require.Equal(t, "4 100", state, "a transaction is partly visible")
		return nil
	})
	t.Logf("%d MiB raised the leader's peak memory from %d to %d MiB", sizeMiB, initialPeak, readPeakMemoryMiB(t, leader))

	// One logged row that cascades to all of them.
	k.execute("UPDATE owners SET id = 5 WHERE id = 1")
	expected := readExecutedSet(t, k.source).String()
	k.waitForStatus(func(status migration.Status) bool { return status.AppliedGTIDSet == expected })
	const query = "SELECT CONCAT_WS(' ', COUNT(*), SUM(owner_id), SUM(LENGTH(content))) FROM files WHERE owner_id = 5"
	for _, node := range k.Nodes {
		require.Equal(t, queryValue(t, k.source, query), queryValue(t, k.connect(node), query))
	}
	k.RunCLI("migrate", "verify")
}

func readPeakMemoryMiB(t *testing.T, process *localcluster.Process) int {
	pid, err := process.FindPID()
	require.NoError(t, err)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kilobytes >> 10
}
