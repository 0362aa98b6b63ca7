//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestStatementsWhoseTextIsNotEnough(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)", "CREATE TABLE u (id INT PRIMARY KEY)", "CREATE TABLE keyless (n INT)",
		"CREATE TABLE defaults (id INT PRIMARY KEY, s VARCHAR(5) CHARSET sjis DEFAULT 0x815f)",
		`CREATE TABLE paths (id INT PRIMARY KEY, e ENUM('a\\b') DEFAULT 'a\\b')`, "INSERT INTO paths (id) VALUES (1)",
		"CREATE FUNCTION `numéro`() RETURNS INT DETERMINISTIC BEGIN UPDATE t SET n = n + 1; RETURN 1; END",
		"CREATE TABLE part (id INT) ENGINE = MyISAM")
	k.follow()
	cluster, open := k.connect(k.Leader()), k.openSession(k.source)
	clustertest.Execute(t, open, "BEGIN", "INSERT INTO keyless VALUES (1)")
	k.execute("INSERT INTO keyless VALUES (2)")
	clustertest.Execute(t, open, "COMMIT")
	for _, statements := range [][]string{
		{"SET binlog_format = STATEMENT", "CREATE TEMPORARY TABLE t (id INT)", "TRUNCATE t", "DROP TABLE t"},
		{"SET binlog_format = STATEMENT", "CREATE TEMPORARY TABLE t (id INT, n INT)", "ALTER TABLE t DROP n", "CREATE TABLE alike LIKE t", "DROP TABLE t"},
		{"SET binlog_format = STATEMENT", "INSERT INTO u VALUES (numero())"},
		{"SET binlog_row_image = MINIMAL", "INSERT INTO defaults (id) VALUES (1)", "CREATE TABLE selected (PRIMARY KEY (id)) SELECT * FROM defaults",
			"INSERT INTO selected (id) VALUES (2)", "SET sql_mode = NO_BACKSLASH_ESCAPES", "CREATE TABLE unescaped SELECT * FROM paths", "DROP FUNCTION IF EXISTS numero"},
		{"CREATE VIEW whole AS TABLE u", "CREATE VIEW joined AS SELECT id, n FROM t NATURAL JOIN u", "ALTER TABLE u ADD n INT DEFAULT 7",
			"ALTER TABLE keyless ADD id INT AUTO_INCREMENT PRIMARY KEY", "CREATE VIEW numbered AS SELECT * FROM keyless", "CREATE VIEW dropped AS SELECT 1", "DROP VIEW dropped"},
		{"SET sql_generate_invisible_primary_key = ON", "CREATE TABLE hidden_key (n INT)", "ALTER TABLE hidden_key ADD other BIGINT UNSIGNED NOT NULL FIRST",
			"INSERT INTO hidden_key VALUES (77, 20)"},
		{"SET time_zone = '-07:00', sql_mode = ''", "CREATE TABLE dates (n INT, due_at DATETIME, sent_at TIMESTAMP NULL, sent_on DATE AS (DATE(sent_at)) STORED)",
			"INSERT INTO dates (due_at, sent_at) VALUES (0, '2025-03-04 22:00:00')", "SET time_zone = '+02:00'", "ALTER TABLE dates MODIFY n BIGINT",
			"ALTER TABLE dates ADD due_on DATE AS (DATE(due_at))"},
		{"SET default_storage_engine = MyISAM", "CREATE TABLE unchecked (id INT, FOREIGN KEY (id) REFERENCES u (id) ON DELETE CASCADE)",
			"INSERT INTO u (id) VALUES (8)", "INSERT INTO unchecked VALUES (8)", "DELETE FROM u WHERE id = 8"},
	} {
		k.execute(statements...)
		k.requireRecopied()
	}
	require.Equal(t, "815F", queryValue(t, cluster, "SELECT HEX(s) FROM defaults UNION SELECT HEX(s) FROM selected"))
	k.RunCLI("migrate", "verify")

	k.execute("CREATE TABLE merged (id INT) ENGINE = MERGE UNION = (part) INSERT_METHOD = LAST", "INSERT INTO merged VALUES (1)")
	k.waitForFailure("MERGE table")
	requireRejected(t, cluster, "SELECT * FROM part")
}

func TestRowsThatACopyingAlterNumbersAreCopiedAgain(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE t (k INT PRIMARY KEY, id INT, next_id INT)", "INSERT INTO t (k, id) VALUES (5, 1), (6, 2)")
	k.follow()
	k.execute("ALTER TABLE t MODIFY id INT AUTO_INCREMENT UNIQUE", "ALTER TABLE t DROP id")
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount, "no row needed a value")
	k.execute("SET insert_id = 100", "ALTER TABLE t MODIFY next_id INT AUTO_INCREMENT UNIQUE")
	k.requireRecopied()
	require.Equal(t, "100,101", queryValue(t, k.connect(k.Leader()), "SELECT GROUP_CONCAT(next_id ORDER BY k) FROM t"))
}

func TestProgramsKeepTheCollationOfTheirCreation(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	createFunction := func(name string) {
		k.execute("ALTER DATABASE shop COLLATE utf8mb4_bin", "CREATE FUNCTION "+name+"(a VARCHAR(9), b VARCHAR(9)) RETURNS INT DETERMINISTIC RETURN a = b",
			"ALTER DATABASE shop COLLATE utf8mb4_general_ci", "ALTER FUNCTION "+name+" COMMENT 'altered'")
	}
	createFunction("loaded")
	k.follow()
	createFunction("streamed")
	k.waitUntilApplied()
	const query = "SELECT CONCAT(loaded('a', 'A'), streamed('a', 'A'))"
	require.Equal(t, "00", queryValue(t, k.source, query))
	require.Equal(t, "00", queryValue(t, k.connect(k.Leader()), query))
}

func TestRebuildingRenameBlocksChildrenUntilTheyAreRebuilt(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
		"INSERT INTO parent VALUES (1), (2)", "INSERT INTO child VALUES (1), (2)")
	k.follow()
	k.execute("SET foreign_key_checks = 0", "ALTER TABLE parent RENAME renamed, ALGORITHM = COPY")
	k.waitForFailure("skips its cascades")
	k.execute("DELETE FROM renamed WHERE id = 1", "ALTER TABLE child FORCE")
	k.runRecopyCommand("shop.child")
	k.requireRecopied()
	k.execute("DELETE FROM renamed")
	k.requireCaughtUp()
}

func TestDroppedDefaultAndDiscardedTablespace(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE notes (id INT PRIMARY KEY, rating INT DEFAULT 5, body TEXT, tags JSON, at TIMESTAMP NULL, label CHAR(3))", "INSERT INTO notes (id) VALUES (1)")
	k.follow()
	k.execute("CREATE TABLE plain SELECT * FROM notes")
	k.execute("ALTER TABLE notes ALTER rating DROP DEFAULT", "CREATE TABLE copied SELECT * FROM notes", "CREATE TABLE unfilled SELECT * FROM notes LIMIT 0",
		"CREATE TABLE summary SELECT MAX(id) AS last_id FROM notes")
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount)
	k.RunCLI("migrate", "verify")

	k.RunCLI("migrate", "pause")
	k.execute("ALTER TABLE plain DISCARD TABLESPACE", "SET binlog_format = STATEMENT", "DELETE FROM summary")
	k.RunCLI("migrate", "resume")
	k.waitForFailure("import the tablespace")
	require.Len(t, k.waitForStatus(func(status migration.Status) bool { return !status.IsRecopying }).InvalidTables, 1)
	k.execute("DROP TABLE plain", "DELETE FROM notes")
	k.waitForStatus(func(status migration.Status) bool { return status.Failure == "" })
	k.requireRecopied()
}

func TestDiscardedPartitionBlocksOnlyItsTable(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	const partitioning = " PARTITION BY HASH (id) PARTITIONS 2"
	k.execute("CREATE TABLE archive (id INT PRIMARY KEY)"+partitioning, "INSERT INTO archive VALUES (1), (2)",
		"CREATE TABLE partitioned (id INT PRIMARY KEY)"+partitioning, "CREATE TABLE plain (id INT PRIMARY KEY)")
	k.follow()
	k.RunCLI("migrate", "pause")
	k.execute("ALTER TABLE archive DISCARD PARTITION p1 TABLESPACE", "SET binlog_format = STATEMENT", "INSERT INTO partitioned VALUES (1)", "INSERT INTO plain VALUES (1)")
	k.RunCLI("migrate", "resume")
	k.waitForFailure("import the tablespace")
	require.Len(t, k.waitForStatus(func(status migration.Status) bool { return !status.IsRecopying }).InvalidTables, 1)
	k.execute("DROP TABLE archive")
	k.waitForStatus(func(status migration.Status) bool { return status.Failure == "" })
	k.requireRecopied()
}

func TestNamesThatMySQLConvertsDoNotStopStream(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.follow()
	k.execute("CREATE TABLE t😀 (`id😀` INT PRIMARY KEY)", "CREATE TRIGGER g😀 BEFORE INSERT ON t😀 FOR EACH ROW SET @a = 1", "TRUNCATE t😀",
		"INSERT INTO t😀 VALUES (1)", "CREATE PROCEDURE p😀() DO 1", "DROP PROCEDURE p😀", "CREATE DATABASE d😀")
	k.execute("SET NAMES swe7", "CREATE PROCEDURE p() SELECT @a", "DROP PROCEDURE `p`",
		"CREATE TABLE `s{` (`id` INT PRIMARY KEY)", "INSERT INTO `s{` VALUES (1)", "CREATE TABLE dropped (id INT)", "DROP TABLE dropped",
		"CREATE TABLE u[]{}^~ (a{b INT)")
	k.requireRecopied()
	require.Zero(t, k.Status().Migration.RecopyCount)
	k.execute("SET NAMES swe7", "ALTER TABLE `s{` ADD `a}` CHAR(4) DEFAULT '{`\\'@'")
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}

func TestRepairedTableIsCopiedAgain(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE t (id INT PRIMARY KEY) ENGINE = MyISAM", "INSERT INTO t VALUES (1), (2)")
	k.follow()
	// The unlogged DELETE stands for a row that the repair cannot recover.
	k.execute("SET sql_log_bin = 0", "DELETE FROM t WHERE id = 1", "SET sql_log_bin = 1", "REPAIR TABLE t")
	k.requireRecopied()
}
