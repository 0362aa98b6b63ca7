//go:build mysql

package migration_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
)

func TestStatementFormatWrites(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--secure-file-priv=")
	k.createLedger()
	k.execute("CREATE TABLE details (total_id INT, FOREIGN KEY (total_id) REFERENCES totals (id))", "CREATE DATABASE tools",
		"CREATE TABLE remarks (entry_id BIGINT, FOREIGN KEY (entry_id) REFERENCES entries (id) ON DELETE CASCADE)",
		"CREATE TABLE tools.checksums (id INT AUTO_INCREMENT PRIMARY KEY, value DOUBLE)", "CREATE TABLE tools.plain (id INT PRIMARY KEY) ENGINE = MyISAM",
		"CREATE TABLE tools.triggering (id INT)", "CREATE VIEW tools.alias AS SELECT * FROM shop.totals",
		"CREATE TRIGGER tools.increment AFTER INSERT ON tools.triggering FOR EACH ROW UPDATE shop.totals SET entry_count = entry_count + 1",
		"CREATE FUNCTION tools.add_entry() RETURNS INT DETERMINISTIC BEGIN INSERT INTO shop.entries () VALUES (); RETURN 1; END")
	executeAsStatements := func(statements ...string) {
		k.execute(slices.Concat([]string{"SET binlog_format = STATEMENT"}, statements)...)
	}
	k.follow("--databases", database)
	for _, test := range []struct{ statement, expectedTables string }{
		{"UPDATE tools.checksums c RIGHT JOIN shop.totals t USING (id) SET t.entry_count = 5", "totals"},
		{"INSERT INTO tools.triggering VALUES (1)", "totals"},
		{"UPDATE tools.alias SET entry_count = 9", "totals"},
		{"INSERT INTO tools.checksums (value) VALUES (tools.ADD_ENTRY())", "entries"},
		{"DO tools.add_entry()", "entries"},
		{"INSERT INTO remarks SELECT id FROM entries", "remarks"},
		{"DELETE FROM entries WHERE id = 1", "entries remarks"},
		{"CREATE TABLE selected AS SELECT 1 AS id", ""},
	} {
		actual := k.listRecopiedTables(func() {
			executeAsStatements(test.statement)
			k.RunCLI("migrate", "resume") // This ends the delay between recopies.
		})
		require.Equal(t, test.expectedTables, strings.Join(actual, " "), test.statement)
	}

	k.RunCLI("migrate", "pause")
	executeAsStatements("INSERT INTO tools.triggering VALUES (2)", "DROP TRIGGER tools.increment")
	k.RunCLI("migrate", "resume")
	k.requireRejection("`shop`.`totals`: row", "migrate", "cutover")
	k.runRecopyCommand("shop.totals")
	k.requireRecopied()

	inputPath := filepath.Join(t.TempDir(), "rows.txt")
	require.NoError(t, os.WriteFile(inputPath, []byte("7\n8\n"), 0o600))
	executeAsStatements("REPLACE INTO `tools`.`checksums` (value) SELECT COUNT(*) FROM `shop`.`totals` FORCE INDEX (PRIMARY)",
		"UPDATE tools.checksums SET value = (SELECT COUNT(*) FROM entries)", "DELETE FROM tools.checksums WHERE id IN (SELECT id FROM entries)",
		"SET @value = 3", "INSERT INTO tools.checksums (value) VALUES (RAND() + @value)", "CREATE TABLE tools.copy AS SELECT * FROM entries",
		"LOAD DATA INFILE "+catalog.QuoteString(inputPath)+" INTO TABLE tools.plain",
		"CREATE TABLE mysql.rds_heartbeat2 (id INT PRIMARY KEY, value BIGINT)", "INSERT INTO mysql.rds_heartbeat2 VALUES (1, 2) ON DUPLICATE KEY UPDATE value = 2",
		"CREATE TEMPORARY TABLE scratch (id INT)", "INSERT INTO scratch SELECT id FROM entries", "DROP TEMPORARY TABLE scratch")
	k.execute("SET binlog_format = MIXED", "BEGIN", "UPDATE tools.checksums SET value = 0", "INSERT INTO entries (note) VALUES (UUID())", "COMMIT")
	k.requireCaughtUp()
	k.RunCLI("migrate", "cutover")
}

func TestDDLReplaysFromEveryClientCharacterSet(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE words (id INT PRIMARY KEY)", "INSERT INTO words VALUES (1)")
	k.follow()
	// The second bytes 0x5C and 0x60 are a backslash and a backtick in ASCII.
	for characterSet, text := range map[string]string{
		"gbk": "\xd6\xd0\x81\x5c", "big5": "\xb3\x5c", "sjis": "\x95\x5c\x8c\x60", "gb18030": "\x81\x30\x89\x38", "euckr": "\xc7\xd1",
		"cp1251": "\xff", "latin2": "\xb3", "latin1": "\xe9",
	} {
		k.execute("SET NAMES "+characterSet, "ALTER TABLE words ADD `"+characterSet+text+"` VARCHAR(9) DEFAULT '"+text+"'",
			"CREATE TABLE `t"+text+"` (label ENUM('"+text+"'), name VARCHAR(9) CHECK (name <> 'x')) SELECT 1 AS `c"+text+"`",
			"CREATE TABLE `dropped"+text+"` (id INT)", "DROP TABLE `dropped"+text+"`")
	}
	k.execute("SET NAMES gbk", "CREATE VIEW literals AS SELECT '\xd6\xd0' AS literal",
		"ALTER TABLE words ADD label VARCHAR(9) AS (CONCAT(id, '\xd6\xd0')) STORED, ADD CHECK (label <> '\xd6\xd0')")
	k.execute("SET NAMES latin1", "CREATE TABLE accents (name VARCHAR(9) DEFAULT (CONCAT('\xe9', 'x')) CHECK (name <> '\xe9'))")
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
	k.execute("SET NAMES gbk", "CREATE VIEW sizes AS SELECT LENGTH('\xd6\xd0') AS size")
	k.waitForFailure("VIEW `shop`.`sizes` cannot be created")
	k.execute("CREATE OR REPLACE VIEW sizes AS SELECT 2 AS size")
	k.runRecopyCommand("shop.sizes")
	k.execute("SET NAMES gbk", "CREATE FUNCTION get_size() RETURNS INT DETERMINISTIC RETURN LENGTH('\xd6\xd0')")
	k.waitForFailure("FUNCTION `shop`.`get_size` cannot be created")
	k.execute("DROP FUNCTION get_size")
	k.RunCLI("migrate", "resume")
	k.requireRecopied()
	k.RunCLI("migrate", "verify")
}
