//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
		output := k.requireRefusal("the cluster differs", "migrate", "verify")
		for _, expected := range []string{
			"`loaded` differs in its query", "`streamed` differs in its query", "`report` differs in its parameters, body", "`twice` differs in its SQL SECURITY",
			"`first` differs in its body, firing order", "`cleanup` differs in its body",
		} {
			require.Contains(t, output, expected)
		}
		k.requireRefusal("differs in its", "migrate", "cutover", "--source-restarts-read-only")

		k.RunCLI("migrate", "recopy", "--tables", "shop.loaded,shop.streamed,shop.t")
		k.execute("DROP PROCEDURE report", "ALTER FUNCTION twice SQL SECURITY DEFINER", "ALTER EVENT cleanup DO DELETE FROM u",
			"SET sql_log_bin = 0", "ALTER EVENT cleanup ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01'")
		require.Contains(t, k.RunCLI("migrate", "verify"), "`cleanup` may differ in its schedule")

		k.execute("CREATE VIEW difference AS SELECT a - c AS n FROM u", "SET sql_log_bin = 0", "ALTER VIEW difference AS SELECT c - a AS n FROM u",
			"ALTER EVENT cleanup ON SCHEDULE EVERY 2 DAY", "DROP FUNCTION twice", "SET sql_mode = ''", "CREATE FUNCTION twice(x INT) RETURNS BIGINT DETERMINISTIC RETURN x * 2")
		output = k.requireRefusal("`difference` differs in its query", "migrate", "verify")
		require.Contains(t, output, "`cleanup` differs in its schedule")
		require.Contains(t, output, "`twice` differs in its result type, sql_mode")
	})
}
