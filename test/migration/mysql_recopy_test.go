//go:build mysql

package migration_test

import (
	"database/sql"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// listRecopiedTables runs change, waits until the cluster equals the source, and returns the tables that were copied again.
// A snapshot from before cannot show those.
func (k *takeover) listRecopiedTables(change func()) (recopied []string) {
	k.t.Helper()
	session := k.openSession(k.connect(k.Leader()))
	defer discardSession(session)
	names, err := sqlclient.QueryColumn(k.t.Context(), session, "SELECT TABLE_NAME FROM information_schema.TABLES "+
		"WHERE TABLE_SCHEMA = DATABASE() AND TABLE_TYPE = 'BASE TABLE' ORDER BY 1")
	require.NoError(k.t, err)
	clustertest.Execute(k.t, session, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	change()
	k.requireRecopied()
	for _, name := range names {
		if err := sqlclient.Execute(k.t.Context(), session, "SELECT COUNT(*) FROM "+name); err != nil {
			recopied = append(recopied, name)
		}
	}
	return recopied
}

func (k *takeover) requireRecopied() {
	k.t.Helper()
	k.waitUntilApplied()
	k.RunCLI("migrate", "wait")
	k.requireSameData()
}

// runRecopyCommand runs the command that the status names, which must have expectedTables.
func (k *takeover) runRecopyCommand(expectedTables string) {
	k.t.Helper()
	require.Equal(k.t, "transload migrate recopy --cluster "+k.Leader().Address+" --tables "+expectedTables, k.Status().Migration.RecopyCommand)
	k.RunCLI("migrate", "recopy", "--tables", expectedTables)
}

func requireRejected(t *testing.T, queryer sqlclient.Queryer, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := sqlclient.QueryColumn(t.Context(), queryer, statement)
		require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
}

func TestRefusedDDLCopiesOnlyItsTablesAgain(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE events (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 2", "INSERT INTO events VALUES (1), (2), (3)",
		"CREATE TRIGGER count_event AFTER INSERT ON events FOR EACH ROW UPDATE totals SET entry_count = entry_count + 1",
		"CREATE TABLE archive (id INT PRIMARY KEY)", "CREATE TABLE days (day DATE)", "INSERT INTO days VALUES ('2024-03-01')",
		"CREATE DATABASE staging", "CREATE TABLE staging.owners (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO staging.owners VALUES (1)",
		"CREATE TABLE assets (owner_id INT, FOREIGN KEY (owner_id) REFERENCES staging.owners (id))")
	k.follow("--databases", database, "--exclude", "table:shop.assets")
	for expected, statements := range map[string][]string{
		"archive events": {"ALTER TABLE events EXCHANGE PARTITION p1 WITH TABLE archive", "INSERT INTO events VALUES (5)"},
		"days":           {"SET lc_time_names = 'de_DE'", "ALTER TABLE days ADD name VARCHAR(20) AS (MONTHNAME(day)) STORED"},
		"assets": {
			"RENAME TABLE staging.owners TO owners", "ALTER TABLE owners ADD name TEXT", "INSERT INTO owners VALUES (2, 'b')", "CREATE TABLE similar LIKE owners",
			"INSERT INTO similar SELECT * FROM owners", "CREATE TABLE leases (id INT, FOREIGN KEY (id) REFERENCES owners (id) ON DELETE CASCADE)",
			"INSERT INTO leases VALUES (1), (2)", "DELETE FROM owners WHERE id = 2", "RENAME TABLE owners TO holders",
		},
		"": {
			"CREATE TABLE words (word VARCHAR(9)) CHARACTER SET gbk SELECT 'a' AS word", "ALTER TABLE words CONVERT TO CHARACTER SET utf8mb4",
			"CREATE TABLE dropped (word VARCHAR(9)) CHARACTER SET gbk", "DROP TABLE dropped",
		},
	} {
		require.Equal(t, expected, strings.Join(k.listRecopiedTables(func() {
			k.RunCLI("migrate", "pause")
			k.execute(statements...)
			k.RunCLI("migrate", "resume")
		}), " "))
	}

	k.execute("ALTER TABLE words CONVERT TO CHARACTER SET gbk")
	k.waitForFailure("TABLE `shop`.`words` cannot be created")
	k.requireRejection("--tables shop.words", "migrate", "cutover")
	k.execute("ALTER TABLE words CONVERT TO CHARACTER SET utf8mb4")
	k.runRecopyCommand("shop.words")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.connect(k.Leader()), "INSERT INTO events VALUES (7)", "INSERT INTO holders (name) VALUES ('c')", "INSERT INTO assets VALUES (3)")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
	require.Equal(t, "2", queryValue(t, k.source, "SELECT entry_count FROM totals"))
}

func TestInvalidTableRefusesEveryReadWhileOthersFollow(t *testing.T) {
	const pointRead = "SELECT code FROM parent WHERE id = 2"
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.followDivergedParent()
	k.execute("CREATE VIEW codes AS SELECT code FROM parent")
	k.waitUntilApplied()
	reads := []string{pointRead, "SELECT COUNT(*) FROM parent", "SELECT code FROM codes", "SELECT code FROM child", pointRead + " FOR SHARE"}
	var sessions, earlySnapshots, lateSnapshots []*sql.Conn
	var preparedReads []*sql.Stmt
	openSnapshot := func(node *localcluster.Process) *sql.Conn {
		session := k.openSession(k.connect(node))
		clustertest.Execute(t, session, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")
		return session
	}
	for _, node := range k.Nodes {
		session := k.openSession(k.connect(node))
		prepared, err := session.PrepareContext(t.Context(), "SELECT code FROM parent WHERE id = ?")
		require.NoError(t, err)
		defer prepared.Close()
		// Repetition fills the plan cache.
		for range 20 {
			clustertest.Execute(t, session, reads...)
			require.NoError(t, prepared.QueryRow(2).Scan(new(int)))
		}
		sessions, preparedReads, earlySnapshots = append(sessions, session), append(preparedReads, prepared), append(earlySnapshots, openSnapshot(node))
	}

	k.execute("DELETE FROM parent WHERE id = 3")
	require.Contains(t, k.waitForFailure("the changed row does not exist"), getLastGTID(t, k.source).String())
	k.writeEntries(k.source, 3)
	expectedSet := readExecutedSet(t, k.source).String()
	k.waitForStatus(func(status migration.Status) bool { return status.AppliedGTIDSet == expectedSet })
	for index, node := range k.Nodes {
		requireRejected(t, sessions[index], reads...)
		requireRejected(t, earlySnapshots[index], pointRead)
		require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(preparedReads[index].QueryRow(2).Scan(new(int))))
		require.Equal(t, "3", queryValue(t, sessions[index], "SELECT entry_count FROM totals"))
		lateSnapshots = append(lateSnapshots, openSnapshot(node))
	}
	k.requireRejection("migrate recopy", "migrate", "cutover")
	k.requireRejection("`shop`.`parent` must be copied again", "migrate", "verify")
	k.requireRejection("exists neither", "migrate", "recopy", "--tables", "shop.parent,shop.absent")
	k.requireRejection("expected DATABASE.TABLE", "migrate", "recopy", "--tables", "parent")
	k.requireRejection("not part of the migration", "migrate", "recopy", "--tables", "mysql.user")

	k.runRecopyCommand("shop.child,shop.parent")
	k.requireRecopied()
	for index := range k.Nodes {
		require.Equal(t, "10", queryValue(t, sessions[index], pointRead))
		require.NoError(t, preparedReads[index].QueryRow(2).Scan(new(int)))
		require.Error(t, sqlclient.Execute(t.Context(), lateSnapshots[index], pointRead))
	}

	k.executeUnlogged("UPDATE totals SET entry_count = 9")
	k.executeUnlogged("CREATE TABLE unlogged (id INT PRIMARY KEY) SELECT 1 AS id")
	k.requireRejection("--tables shop.totals,shop.unlogged", "migrate", "verify")
	k.RunCLI("migrate", "recopy", "--tables", "shop.unlogged")
	k.requireRejection("--tables shop.totals", "migrate", "cutover")
	k.runRecopyCommand("shop.totals")
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
}

func TestRecopySurvivesALeaderCrashAtEachStep(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.execute("CREATE TABLE balances (id INT PRIMARY KEY, amount INT, padding TEXT, KEY (amount))", "SET cte_max_recursion_depth = 20000",
		"INSERT INTO balances WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 19999) SELECT i, 0, REPEAT('p', 500) FROM n")
	k.follow()
	writer, writeCount := k.openSession(k.source), 0
	stopWrites := repeatInBackground(t, func() error {
		writeCount++
		return sqlclient.Execute(t.Context(), writer, "BEGIN", fmt.Sprint("UPDATE balances SET amount = amount + 1 WHERE id = ", writeCount*337%20000),
			"UPDATE totals SET entry_count = entry_count + 1", "COMMIT")
	})
	for _, node := range k.Nodes {
		pool := k.connect(node)
		defer repeatInBackground(t, func() error {
			// An error is a refusal or a crashed node.
			actual, err := sqlclient.QueryColumn(t.Context(), pool, "SELECT CONCAT_WS(' ', COUNT(*), SUM(amount) - (SELECT entry_count FROM totals)) FROM balances")
			if err == nil && actual[0] != "20000 0" {
				return fmt.Errorf("node %s showed a state that never existed: %v", node.Address, actual)
			}
			return nil
		})()
	}
	invalidate := func() {
		k.execute("SET binlog_format = STATEMENT", "BEGIN", "UPDATE balances SET amount = amount + 1 WHERE id = 1", "UPDATE balances SET amount = amount - 1 WHERE id = 2", "COMMIT")
	}
	for _, crashPoint := range []string{"recopy-after-invalidation", "recopy-after-definition", "load-after-chunk", "recopy-before-publish"} {
		crashed := k.Leader()
		k.armFailpoint(crashPoint, "")
		invalidate()
		k.waitForFailpoint(crashPoint)
		clustertest.Restart(t, crashed)
		k.waitUntilApplied()
		require.NotContains(t, k.RunCLI("migrate", "verify"), "not compared")
	}

	// The stream advances between the rounds of a slow copy.
	k.RunCLI("migrate", "throttle", "--max-rate", "100KB")
	invalidate()
	k.waitForStatus(func(status migration.Status) bool { return status.Load != nil && status.Load.CopiedRows > 0 })
	k.waitUntilApplied()
	require.True(t, k.Status().Migration.IsRecopying)
	k.requireRejection("being copied again", "migrate", "cutover", "--timeout", "2s")
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.RunCLI("migrate", "wait")
	stopWrites()
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}

func TestCutoverCompletesUnderContinualStatementWrites(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	writer, acknowledgedCount := k.openSession(k.source), 0
	clustertest.Execute(t, writer, "SET binlog_format = STATEMENT")
	stopWrites := repeatInBackground(t, func() error {
		if sqlclient.Execute(t.Context(), writer, "UPDATE totals SET entry_count = entry_count + 1") == nil {
			acknowledgedCount++
		}
		return nil
	})
	k.follow()
	k.waitForStatus(func(status migration.Status) bool { return status.RecopyCount > 0 && len(status.UncheckedTables) == 0 })
	k.RunCLI("migrate", "verify")
	t.Log(k.RunCLI("migrate", "cutover"))
	stopWrites()
	require.Equal(t, strconv.Itoa(acknowledgedCount), queryValue(t, k.connect(k.Leader()), "SELECT entry_count FROM totals"))
}

func TestStatementWriteInXATransactionIsCopiedAfterItsCommit(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("SET binlog_format = STATEMENT", "XA START 'x'", "UPDATE totals SET entry_count = 4", "XA END 'x'", "XA PREPARE 'x'")
	k.requireRecopied()
	require.Equal(t, []string{"totals"}, k.listRecopiedTables(func() { k.execute("XA COMMIT 'x'") }))
}

func TestTableWithoutSnapshotsIsCopiedOnlyWhileIdle(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.follow()
	k.execute("CREATE TABLE counters (value INT PRIMARY KEY) ENGINE = MyISAM", "INSERT INTO counters VALUES (3), (1), (2)",
		"ALTER TABLE counters ADD id INT AUTO_INCREMENT UNIQUE")
	k.requireRecopied()

	// The lock makes the copy read after a write that its snapshot lacks.
	k.armFailpoint("recopy-after-definition", "")
	k.execute("SET binlog_format = STATEMENT", "UPDATE counters SET value = value + 10")
	k.waitForFailpoint("recopy-after-definition")
	writer := k.openSession(k.source)
	clustertest.Execute(t, writer, "LOCK TABLES counters WRITE")
	clustertest.Restart(t, k.Nodes[0])
	clustertest.WaitUntil(t, func() error {
		if queryValue(t, k.source, "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE LIKE 'Waiting for table%' AND INFO LIKE 'SELECT%'") == "0" {
			return errors.New("the copy does not wait for the lock")
		}
		return nil
	})
	clustertest.Execute(t, writer, "INSERT INTO counters (value) VALUES (4)", "UNLOCK TABLES")
	k.requireRecopied()
	k.RunCLI("migrate", "cutover")
}

func TestRecopyDoesNotDropATableThatTheAccountCannotSee(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE USER mover IDENTIFIED BY 'mover-password'", "GRANT RELOAD, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, SHOW_ROUTINE ON *.* TO mover",
		"GRANT SELECT ON mysql.* TO mover", "GRANT ALL ON shop.* TO mover", "GRANT SELECT ON shop.totals TO mover")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "mover", "mover-password"
	k.follow("--databases", database)
	k.execute("REVOKE ALL ON shop.* FROM mover", "SET binlog_format = STATEMENT", "INSERT INTO entries VALUES (1, 'entry')")
	k.waitForFailure("the account needs")
	k.execute("GRANT ALL ON shop.* TO mover")
	k.runRecopyCommand("shop.entries")
	k.requireRecopied()
}
