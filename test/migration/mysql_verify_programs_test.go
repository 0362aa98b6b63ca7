//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestVerifyComparesViewsAndStoredPrograms(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE t (a INT PRIMARY KEY, b VARCHAR(9))", "CREATE TABLE u (a INT PRIMARY KEY, c INT)", "CREATE VIEW loaded AS SELECT a FROM t WHERE a > 1",
			"CREATE PROCEDURE report(x INT) SELECT 'a'")
		k.follow()
		k.execute("CREATE VIEW streamed AS SELECT * FROM t RIGHT JOIN u USING (a) WHERE NOT c > 3",
			"CREATE VIEW wildcard AS SELECT a + 1 FROM t WHERE EXISTS (SELECT * FROM u WHERE u.a = t.a) AND b IN (SELECT 'é')",
			"CREATE FUNCTION twice(x INT) RETURNS INTEGER DETERMINISTIC RETURN /* comment */ x * 2", "ALTER FUNCTION twice SQL SECURITY INVOKER",
			"CREATE TRIGGER second BEFORE INSERT ON t FOR EACH ROW SET NEW.b = 'é'", "CREATE TRIGGER first BEFORE INSERT ON t FOR EACH ROW PRECEDES second DO 1",
			"CREATE EVENT cleanup ON SCHEDULE EVERY 1 DAY DISABLE DO DELETE FROM t",
			"SET sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT'", `CREATE VIEW quoted AS SELECT "b" || 'x' AS n FROM t`)
		require.NotContains(t, k.RunCLI("migrate", "verify"), "may differ")

		k.execute("SET sql_log_bin = 0", "ALTER VIEW loaded AS SELECT a FROM t WHERE a >= 1", "ALTER VIEW streamed AS SELECT * FROM t RIGHT JOIN u USING (a) WHERE NOT c > 4",
			"DROP PROCEDURE report", "CREATE PROCEDURE report(x BIGINT) SELECT 'A'", "ALTER FUNCTION twice SQL SECURITY DEFINER",
			"DROP TRIGGER first", "CREATE TRIGGER first BEFORE INSERT ON t FOR EACH ROW DO 2", "ALTER EVENT cleanup DO DELETE FROM u")
		output := k.requireRejection("the cluster differs", "migrate", "verify")
		for _, expected := range []string{
			"`loaded` differs in its query", "`streamed` differs in its query", "`report` differs in its parameters, body", "`twice` differs in its SQL SECURITY",
			"`first` differs in its body, firing order", "`cleanup` differs in its body",
		} {
			require.Contains(t, output, expected)
		}
		k.requireRejection("differs in its", "migrate", "cutover", "--source-restarts-read-only")

		k.RunCLI("migrate", "recopy", "--tables", "shop.loaded,shop.streamed,shop.t")
		k.execute("DROP PROCEDURE report", "ALTER FUNCTION twice SQL SECURITY DEFINER", "ALTER EVENT cleanup DO DELETE FROM u",
			"SET sql_log_bin = 0", "ALTER EVENT cleanup ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01'")
		require.Contains(t, k.RunCLI("migrate", "verify"), "`cleanup` was copied again")
		require.Equal(t, "2037", queryValue(t, k.connect(k.Leader()), "SELECT YEAR(STARTS) FROM information_schema.EVENTS"))

		k.execute("CREATE VIEW difference AS SELECT a - c AS n FROM u", "SET sql_log_bin = 0", "ALTER VIEW difference AS SELECT c - a AS n FROM u",
			"ALTER EVENT cleanup ON SCHEDULE EVERY 2 DAY", "DROP FUNCTION twice", "SET sql_mode = ''", "CREATE FUNCTION twice(x INT) RETURNS BIGINT DETERMINISTIC RETURN x * 2")
		output = k.requireRejection("`difference` differs in its query", "migrate", "verify")
		require.Contains(t, output, "`cleanup` differs in its schedule")
		require.Contains(t, output, "`twice` differs in its result type, sql_mode")
	})
}

// listOrdinaryDefinitions returns views and stored programs whose text MySQL rewrites.
func listOrdinaryDefinitions(prefix string) (statements []string) {
	for index, query := range []string{
		"SELECT * FROM t JOIN u USING (a)", "SELECT a - t.b AS n FROM t JOIN t v USING (a)", "SELECT * FROM t NATURAL LEFT JOIN u",
		"SELECT t.a, c FROM t RIGHT JOIN u ON t.a = u.a WHERE NOT c > 3", "SELECT t.a FROM t, u LEFT JOIN t v ON v.a = u.c JOIN u w ON w.a = v.a",
		"SELECT a FROM t JOIN u USING (a) JOIN u w USING (a, c)", "SELECT a FROM t JOIN u USING (a) WHERE a IN (SELECT c FROM u)",
		"SELECT a FROM t LEFT JOIN u USING (a) WHERE NOT EXISTS (SELECT * FROM u w WHERE w.c = t.a)", "SELECT a FROM t WHERE a NOT IN (SELECT c FROM u)",
		"SELECT b, COUNT(*), SUM(a) s FROM t GROUP BY b HAVING s > 1 ORDER BY 2 DESC LIMIT 3", "SELECT a FROM t UNION SELECT c FROM u ORDER BY 1",
		"SELECT * FROM (SELECT a, MAX(c) m FROM u GROUP BY a) d JOIN t USING (a)", "SELECT a, (SELECT MAX(c) FROM u WHERE u.a = t.a) m FROM t",
		"SELECT CASE WHEN a > 1 THEN 'é' ELSE CONCAT(b, '?') END n, IFNULL(b, ''), LCASE(b) l, DATE_ADD(NOW(), INTERVAL a DAY) d FROM t",
		"SELECT DISTINCT GROUP_CONCAT(b ORDER BY a SEPARATOR ', ') g, CAST(a AS CHAR) x FROM t WHERE b LIKE 'a%' AND a BETWEEN 1 AND 3 GROUP BY a",
		"SELECT a FROM t WHERE a > ALL (SELECT c FROM u) OR b", "SELECT 1, 'x', -2.5, NULL, TRUE", "SELECT * FROM " + prefix + "0 v JOIN u w USING (a, c)",
	} {
		statements = append(statements, fmt.Sprintf("CREATE VIEW %s%d AS %s", prefix, index, query))
	}
	for index, resultType := range []string{"INTEGER", "BOOL", "INT(5) UNSIGNED", "DECIMAL", "NUMERIC(9, 2)", "VARCHAR(9)", "TEXT", "CHAR(2) CHARSET latin1", "ENUM('a', 'b')", "DATETIME(3)", "JSON", "BLOB", "REAL"} {
		statements = append(statements, fmt.Sprintf("CREATE FUNCTION %s%d(x VARCHAR(9)) RETURNS %s DETERMINISTIC RETURN IF(x = 'é?', 0x31, NULL)", prefix, index, resultType))
	}
	return append(statements, "CREATE TRIGGER "+prefix+" BEFORE INSERT ON t FOR EACH ROW SET NEW.b = '😀'",
		"CREATE PROCEDURE "+prefix+"(OUT x INTEGER) BEGIN /* é */ SELECT COUNT(*) INTO x FROM t WHERE b = '😀'; END",
		"CREATE EVENT "+prefix+"_once ON SCHEDULE AT NOW() + INTERVAL 1 YEAR DO DO 1", "CREATE EVENT "+prefix+" ON SCHEDULE EVERY '1:30' HOUR_MINUTE DISABLE DO DO 1",
		"SET NAMES utf8", "CREATE VIEW "+prefix+"_cast AS SELECT SQL_CALC_FOUND_ROWS CAST(a AS CHAR) x FROM t WHERE EXISTS (SELECT DISTINCT * FROM u)", "SET NAMES utf8mb4")
}

func TestOrdinaryDefinitionsVerifyAsEqualInBothDirections(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE t (a INT PRIMARY KEY, b VARCHAR(9) CHARSET utf8mb4)", "CREATE TABLE u (a INT PRIMARY KEY, c INT)")
		k.execute(listOrdinaryDefinitions("loaded")...)
		k.follow()
		require.NotContains(t, k.RunCLI("migrate", "verify"), "copied again")
		k.execute(listOrdinaryDefinitions("streamed")...)
		t.Log(k.RunCLI("migrate", "verify"))
		require.NotContains(t, k.RunCLI("migrate", "verify"), "copied again")
		k.execute(listOrdinaryDefinitions("unverified")...)
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		if queryValue(t, k.source, "SELECT VERSION() LIKE '5.7%'") == "0" {
			clustertest.Execute(t, k.connect(k.Leader()), listOrdinaryDefinitions("reversed")...)
		}
		k.RunCLI("migrate", "verify")

		k.executeUnlogged("ALTER EVENT loaded ON SCHEDULE EVERY '1:40' HOUR_MINUTE")
		k.requireRejection("`loaded` may differ in its schedule", "migrate", "verify")
		k.executeUnlogged("ALTER VIEW streamed1 AS SELECT t.b - a AS n FROM t JOIN t v USING (a)")
		k.requireRejection("`streamed1` differs in its query", "migrate", "verify")
	})
}

func TestStreamedViewsWithNestedCommaJoinsVerifyAsEqual(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE t (a INT PRIMARY KEY)", "CREATE TABLE u (c INT PRIMARY KEY)")
		k.follow()
		k.execute("CREATE VIEW derived_table AS SELECT * FROM (SELECT a + 1 FROM t, u) d")
		if queryValue(t, k.source, "SELECT VERSION() LIKE '5.7%'") == "0" {
			k.execute("CREATE VIEW common_table AS WITH d AS (SELECT a + 1 FROM t, u) SELECT * FROM d",
				"CREATE VIEW long_name AS SELECT * FROM (SELECT CONCAT(a, 'the name of this expression is longer than 64 characters') FROM t, u) d",
				"CREATE VIEW system_table AS SELECT schema_name, a FROM information_schema.schemata, t")
		}
		k.RunCLI("migrate", "verify")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		if queryValue(t, k.source, "SELECT VERSION() LIKE '5.7%'") == "0" {
			const subquery, longName = "(SELECT COUNT(*) FROM u NATURAL JOIN u AS v)", "CONCAT(a, 'the name of this expression is longer than 64 characters')"
			clustertest.Execute(t, k.connect(k.Leader()), "CREATE VIEW natural_union AS SELECT "+subquery+" FROM t, u UNION SELECT 1",
				"CREATE VIEW natural_common_table AS WITH d AS (SELECT "+subquery+" FROM t, u) SELECT * FROM d",
				"CREATE VIEW long_union AS SELECT "+longName+" FROM t, u UNION SELECT "+longName+" FROM t")
			k.RunCLI("migrate", "verify")
		}
	})
}
