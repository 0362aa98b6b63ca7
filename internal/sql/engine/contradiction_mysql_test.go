//go:build mysql

package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const contradictionSchema = "CREATE TABLE t (id INT PRIMARY KEY, big BIGINT, amount DOUBLE(8,3), price FLOAT(8,2), duration TIME, at DATETIME, " +
	"handle VARCHAR(9) COLLATE utf8mb3_unicode_ci UNIQUE, n INT, KEY (at)); " +
	"INSERT INTO t VALUES (1, 9007199254740992, -0.211, 0.1, '10:00', '2024-01-02', 'mira', 1), (2, 9007199254740993, 1, 0.2, '11:00', NULL, 'otto', 1)"

// Each pair of statements means the same, but has two outcomes in MySQL 8.4. Transload gives the outcome of equivalent for both.
func TestMySQLContradictsItself(t *testing.T) {
	server := mysqltest.Start(t)
	for _, test := range []struct{ name, setup, statement, equivalent string }{
		{"invalid parameter in a lookup key", "SET @v = ''; PREPARE a FROM 'DELETE FROM t WHERE id = 77 + ?'; PREPARE b FROM 'DELETE FROM t WHERE id + 0 = 77 + ?'",
			"EXECUTE a USING @v", "EXECUTE b USING @v"},
		{"text variable of a program", "CREATE PROCEDURE find(v VARCHAR(20)) SELECT id FROM t WHERE big = v",
			"CALL find('9007199254740993')", "SELECT id FROM t WHERE big = '9007199254740993'"},
		{"invalid character in a unique key", "SET NAMES utf8mb3",
			"SELECT n FROM t WHERE handle = 'mira🌻'", "SELECT n FROM t WHERE handle IN ('mira🌻', 'absent')"},
		{"joined DELETE whose cascade removes an unread row", "CREATE TABLE a (id INT PRIMARY KEY); INSERT a VALUES (1), (2), (3); " +
			"CREATE TABLE b (id INT PRIMARY KEY, v INT); INSERT b VALUES (1, 1), (2, 1), (3, 1); " +
			"CREATE TABLE c (id INT PRIMARY KEY, v INT, a_id INT, b_id INT, KEY (a_id), FOREIGN KEY (b_id) REFERENCES b (id) ON DELETE CASCADE); " +
			"INSERT c VALUES (1, 2, 2, 3), (2, 0, 2, 3), (3, 0, 2, 2), (4, 0, 3, 3), (5, 1, 3, 3), (6, 1, 2, 1)",
			"BEGIN; DELETE /*+ JOIN_ORDER(c, a) INDEX(c a_id) */ b, a FROM c JOIN a ON c.a_id = a.id JOIN b ON b.v = c.v WHERE b.id = 1; SELECT SUM(id) FROM a",
			"ROLLBACK; DELETE /*+ JOIN_ORDER(c, a) NO_INDEX(c) */ b, a FROM c JOIN a ON c.a_id = a.id JOIN b ON b.v = c.v WHERE b.id = 1; SELECT SUM(id) FROM a"},
		{"scaled DOUBLE", "DO 0", "SELECT id FROM t WHERE amount = -0.211", "SELECT id FROM t WHERE amount + 0 = -0.211"},
		{"BETWEEN equal literals", "DO 0", "SELECT n FROM t WHERE at BETWEEN '2024-01-01 23:59:59.6' AND '2024-01-01 23:59:59.6'",
			"SELECT n FROM t WHERE at >= '2024-01-01 23:59:59.6' AND at <= '2024-01-01 23:59:59.6'"},
		{"fraction in a parameter of BETWEEN", "SET @a = '2024-01-01', @b = '2024-01-01 23:59:59.999999'; " +
			"PREPARE a FROM 'SELECT n FROM t WHERE at BETWEEN ? AND ?'; PREPARE b FROM 'SELECT n FROM t WHERE at >= ? AND at <= ?'",
			"EXECUTE a USING @a, @b", "EXECUTE b USING @a, @b"},
		{"fraction in a parameter of BETWEEN under another plan", "SET @a = '2024-01-01', @b = '2024-01-01 23:59:59.999999'; " +
			"PREPARE a FROM 'SELECT n FROM t WHERE at BETWEEN ? AND ?'; PREPARE b FROM 'SELECT n FROM t IGNORE INDEX (at) WHERE at BETWEEN ? AND ?'",
			"EXECUTE a USING @a, @b", "EXECUTE b USING @a, @b"},
		{"BETWEEN of a date and a number that is no date", "ALTER TABLE t ADD day DATE DEFAULT '2024-01-02'",
			"SELECT id FROM t WHERE day BETWEEN 20240101 AND 99999999", "SELECT id FROM t WHERE day >= 20240101 AND day <= 99999999"},
		{"TIME BETWEEN with NULL", "DO 0",
			"SELECT id FROM t WHERE duration NOT BETWEEN '09:00' AND NULL", "SELECT id FROM t WHERE NOT (duration >= '09:00' AND duration <= NULL)"},
		{"TIME IN parameters", "SET @v = '10:00'; PREPARE a FROM 'SELECT id FROM t WHERE duration IN (?, ?)'; PREPARE b FROM 'SELECT id FROM t WHERE duration = ?'",
			"EXECUTE a USING @v, @v", "EXECUTE b USING @v"},
		{"TIME beside a user variable", "SET @v = '10:00'; CREATE INDEX searched ON t (duration)",
			"SELECT id FROM t WHERE duration = @v", "SELECT id FROM t IGNORE INDEX (searched) WHERE duration = @v"},
		{"mixed IN list in a small table", "CREATE TABLE big (id BIGINT PRIMARY KEY); INSERT INTO big VALUES (7), (97716021308405770), (97716021308405775)",
			"SELECT id FROM big WHERE id IN (7, '97716021308405775')",
			"INSERT INTO big VALUES (1), (2), (3), (4), (5), (6); SELECT id FROM big WHERE id IN (7, '97716021308405775')"},
		{"partition of a BIGINT", "CREATE TABLE big (id BIGINT) PARTITION BY HASH (id) PARTITIONS 4; INSERT INTO big SELECT big FROM t; SET @v = '9007199254740993'",
			"SELECT id FROM big WHERE id = @v", "SELECT big AS id FROM t WHERE big = @v"},
		{"scaled FLOAT in an outer join of single rows", "DO 0",
			"SELECT a.id FROM t b LEFT JOIN t a ON a.id = b.id AND a.price = 0.1e0 WHERE b.id = 1",
			"SELECT a.id FROM t b IGNORE INDEX (PRIMARY) LEFT JOIN t a ON a.id = b.id AND a.price = 0.1e0 WHERE b.id = 1"},
		{"fractional TIME parameter", "SET @v = '10:00:00.4'; CREATE INDEX searched ON t (duration); " +
			"PREPARE a FROM 'SELECT id FROM t IGNORE INDEX (searched) WHERE duration = ?'; PREPARE b FROM 'SELECT id FROM t WHERE duration = ?'",
			"EXECUTE a USING @v", "EXECUTE b USING @v"},
		{"fractional text in a quotient beside a YEAR", "ALTER TABLE t ADD y YEAR DEFAULT 2024; SET @text = '5.5', @number = 5.5, @two = 2; " +
			"PREPARE a FROM 'SELECT id FROM t WHERE y + ? / ? > 2026'", "EXECUTE a USING @text, @two", "EXECUTE a USING @number, @two; EXECUTE a USING @text, @two"},
		{"scan that the statistics select", "CREATE TABLE big (id BIGINT, n INT, KEY (id)); INSERT INTO big SELECT big, id FROM t; " +
			strings.Repeat("INSERT INTO big SELECT * FROM big; ", 5) + "ANALYZE TABLE big; SET @v = '9007199254740993'",
			"SELECT SUM(n) FROM big WHERE id >= @v", "SELECT SUM(n) FROM big FORCE INDEX (id) WHERE id >= @v"},
		{"rounded time in an outer join", "SET @v = '2024-01-01 23:59:59.6'",
			"SELECT b.id FROM t a LEFT JOIN t b ON b.at = a.at WHERE a.at = '2024-01-01 23:59:59.6'", "SELECT b.id FROM t a LEFT JOIN t b ON b.at = a.at WHERE a.at = @v"},
		{"fraction in a BIGINT lookup", "UPDATE t SET big = id; CREATE INDEX searched ON t (big); SET @v = '1.4'",
			"SELECT id FROM t WHERE big = @v", "SELECT id FROM t IGNORE INDEX (searched) WHERE big = @v"},
		{"invalid day in BETWEEN", "CREATE PROCEDURE a(v TEXT) DELETE FROM t WHERE at BETWEEN v AND v; CREATE PROCEDURE b(v TEXT) DELETE FROM t WHERE at >= v AND at <= v",
			"CALL a('2024-02-30')", "CALL b('2024-02-30')"},
		{"invalid date in a semi join", "SET @v = ''",
			"SELECT id FROM t WHERE @v IN (SELECT at FROM t)", "SELECT id FROM t WHERE @v IN (SELECT /*+ NO_SEMIJOIN() */ at FROM t)"},
		{"upsert after ADD UNIQUE", "CREATE TABLE u (id INT PRIMARY KEY, a INT, b INT NOT NULL, n INT, UNIQUE (a)); ALTER TABLE u ADD UNIQUE (b); " +
			"INSERT INTO u VALUES (1, 1, 1, 0), (2, 2, 2, 0)", "INSERT INTO u VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE n = 1; SELECT id FROM u WHERE n = 1",
			"ALTER TABLE u FORCE; INSERT INTO u VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE n = 2; SELECT id FROM u WHERE n = 2"},
		{"text of a sum", "DO 0", "SELECT CONCAT(SUM(price)) FROM t", "SELECT CONCAT(SUM(price)) FROM t GROUP BY n"},
		{"shifted parameter", "SET @v = '3'; PREPARE a FROM 'SELECT ? << 1 AS n'", "EXECUTE a USING @v", "SELECT @v << 1 AS n"},
		{"largest unsigned parameter", "SET @v = '18446744073709551615'; PREPARE a FROM 'SELECT CAST(? AS UNSIGNED) AS n'",
			"EXECUTE a USING @v", "SELECT CAST(@v AS UNSIGNED) AS n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			connection, client := connectToEmptyDatabase(t, server), enginetest.Start(t).Connect(t)
			executeOnBoth := func(statements string) (inMySQL, actual string) {
				for statement := range strings.SplitSeq(statements, "; ") {
					inMySQL = executeOnMySQL(t, connection, statement)
					actual, _ = executeOnEngine(t, client, statement)
				}
				return inMySQL, actual
			}
			executeOnBoth(contradictionSchema + "; " + test.setup)
			contradicting, actual := executeOnBoth(test.statement)
			expected, actualEquivalent := executeOnBoth(test.equivalent)
			require.NotEqual(t, expected, contradicting)
			require.Equal(t, expected, actual)
			require.Equal(t, expected, actualEquivalent)
		})
	}
	t.Run("width of a computed integer", func(t *testing.T) {
		connection := connectToEmptyDatabase(t, server)
		for statement := range strings.SplitSeq(contradictionSchema, "; ") {
			executeOnMySQL(t, connection, statement)
		}
		getType := func(modifier string) uint8 {
			result, err := connection.Execute("SELECT " + modifier + " MONTH(at) FROM t GROUP BY 1")
			require.NoError(t, err)
			return result.Fields[0].Type
		}
		require.NotEqual(t, getType(""), getType("SQL_BIG_RESULT"))
	})
}
