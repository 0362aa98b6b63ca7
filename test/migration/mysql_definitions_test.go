//go:build mysql

package migration_test

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestCutoverComparesDefinitionsBesideContinuousDDL(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE t (a INT PRIMARY KEY)", "CREATE VIEW v AS SELECT a FROM t", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1")
		k.follow()
		k.RunCLI("migrate", "verify")
		cutover := []string{"migrate", "cutover", "--source-restarts-read-only"}
		k.executeUnlogged("ALTER TABLE t ALTER a SET DEFAULT 2")
		k.requireRejection("only the source has `a` int NOT NULL DEFAULT '2'", cutover...)
		require.Contains(t, k.waitForChecks(), "Differences")
		k.RunCLI("migrate", "recopy", "--tables", "shop.t")
		k.RunCLI("migrate", "verify")

		stopDDL := repeatInBackground(t, func() error {
			// The fence ends this session's DDL.
			for _, statement := range []string{"CREATE VIEW brief AS SELECT 1 AS n", "DO SLEEP(0.005)", "DROP VIEW brief", "DO SLEEP(0.005)"} {
				_, _ = k.source.ExecContext(t.Context(), statement)
			}
			return nil
		})
		defer stopDDL()
		for _, test := range []struct{ change, reversal, expectedText string }{
			{"ALTER VIEW v AS SELECT a + 1 AS a FROM t", "ALTER VIEW v AS SELECT a FROM t", "VIEW `shop`.`v` differs in its query"},
			{"CREATE TABLE added (a INT)", "DROP TABLE added", "TABLE `shop`.`added` is missing in the cluster"},
			{"CREATE TRIGGER added BEFORE INSERT ON t FOR EACH ROW DO 1", "DROP TRIGGER added", "--tables shop.t"},
			{"DROP FUNCTION f", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1", "FUNCTION `shop`.`f` is only in the cluster"},
		} {
			k.executeUnlogged(test.change)
			k.requireRejection(test.expectedText, cutover...)
			require.Empty(t, k.Status().Migration.CutoverFailure, "the comparison must precede the freeze")
			k.executeUnlogged(test.reversal)
		}
		k.RunCLI(cutover...)
	})
}

// followAndOpenApplication returns a pool of an account other than root, on a follower.
func (k *takeover) followAndOpenApplication() *sql.DB {
	k.execute("CREATE USER app IDENTIFIED BY 'secret'", "GRANT ALL ON shop.* TO app")
	k.follow()
	endpoint := k.Followers()[0].Endpoint
	endpoint.User, endpoint.Password = "app", "secret"
	return endpoint.Open("shop")
}

func TestOnlyDifferencesThatAffectResultsRejectClients(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	defineObjects := func(value string, isLogged bool) {
		k.execute(fmt.Sprint("SET sql_log_bin = ", isLogged),
			"CREATE OR REPLACE VIEW v AS SELECT "+value+" AS n", "DROP FUNCTION IF EXISTS f", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN "+value,
			"DROP PROCEDURE IF EXISTS p", "CREATE PROCEDURE p() DO "+value)
	}
	defineObjects("1", true)
	k.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE VIEW nested AS SELECT n FROM v")
	application := k.followAndOpenApplication()
	defer application.Close()
	k.waitForChecks()
	uses := []string{"SELECT * FROM v", "SELECT * FROM nested", "SELECT f()", "SET @n = f()", "CALL p()"}
	k.execute("SET sql_log_bin = 0", "CREATE INDEX added ON t (n)", "CREATE TRIGGER added BEFORE INSERT ON t FOR EACH ROW DO 1")
	for _, command := range []string{"cutover", "verify"} {
		defineObjects("2", false)
		k.requireRejection("`v` differs", "migrate", command)
		k.waitForChecks()
		for _, use := range uses {
			requireRejected(t, application, use)
		}
		clustertest.Execute(t, k.connect(k.Leader()), uses...)
		clustertest.Execute(t, application, "SELECT * FROM t")
		defineObjects("1", false)
		k.requireRejection("`added`", "migrate", "verify")
		clustertest.Execute(t, application, uses...)
	}
	defineObjects("2", false)
	k.executeUnlogged("ALTER TABLE t ADD extra INT")
	k.requireRejection("`extra`", "migrate", "verify")
	requireRejected(t, application, "SELECT * FROM t")
	defineObjects("2", true)
	k.waitUntilApplied()
	clustertest.Execute(t, application, uses...)
}

func TestOnlyRootReadsADifferingTable(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.execute("CREATE VIEW counts AS SELECT * FROM totals")
	application := k.followAndOpenApplication()
	defer application.Close()
	reads := []string{"SELECT entry_count FROM totals WHERE id = 1", "SELECT COUNT(*) FROM totals", "SELECT * FROM counts", "SELECT * FROM totals FOR SHARE"}
	k.RunCLI("migrate", "verify")
	clustertest.Execute(t, application, reads...)

	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.requireRejection("`shop`.`totals`: row", "migrate", "verify")
	for _, read := range reads {
		requireRejected(t, application, read)
	}
	clustertest.Execute(t, application, "SELECT * FROM entries")
	require.Equal(t, "0", queryValue(t, k.connect(k.Leader()), "SELECT entry_count FROM totals"))
	k.executeUnlogged("UPDATE totals SET entry_count = 0")
	k.RunCLI("migrate", "verify")
	clustertest.Execute(t, application, reads...)

	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.execute("ALTER TABLE totals MODIFY entry_count BIGINT NOT NULL")
	k.waitUntilApplied()
	k.waitForChecks()
	requireRejected(t, application, reads[0])
	k.RunCLI("migrate", "recopy", "--tables", "shop.totals")
	k.RunCLI("migrate", "wait")
	require.Equal(t, "7", queryValue(t, application, "SELECT entry_count FROM totals"))
}

func TestMySQL57DefinitionsKeepTheDefaultCollationOfUTF8MB4(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57)
	const columns = "id INT PRIMARY KEY, narrow VARCHAR(9) CHARSET utf8, exact VARCHAR(9) COLLATE utf8mb4_bin"
	expressions := []string{
		"CONVERT(narrow USING utf8mb4) = 'a'", "CAST(narrow AS CHAR CHARACTER SET utf8mb4) = 'a'", "CONVERT(narrow, CHAR(5) CHARSET 'UTF8MB4') = 'a'",
		"CHAR(97, 32 USING utf8mb4) = CHAR(97 USING utf8mb4)", "_utf8mb4'a ' = _utf8mb4 X'61'", "exact = _utf8mb4'A'", "CAST(narrow AS CHAR) = 'a'",
	}
	var statements, queries []string
	createDefinitions := func(prefix string) {
		for index, expression := range expressions {
			name := fmt.Sprint(prefix, index)
			k.execute("CREATE TABLE "+name+" ("+columns+", computed INT AS ("+expression+") STORED, triggered INT)",
				"CREATE VIEW "+name+"_view AS SELECT "+expression+" FROM "+name,
				"CREATE FUNCTION "+name+"() RETURNS INT READS SQL DATA RETURN (SELECT "+expression+" FROM samples)",
				"CREATE TRIGGER "+name+" BEFORE INSERT ON "+name+" FOR EACH ROW SET NEW.triggered = (SELECT COUNT(*) FROM samples WHERE "+expression+")")
			statements = append(statements, "REPLACE INTO "+name+" (id, narrow, exact) SELECT * FROM samples")
			queries = append(queries, "SELECT CONCAT_WS(',', computed, triggered, "+name+"(), (SELECT * FROM "+name+"_view)) FROM "+name,
				"SELECT COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_NAME = '"+name+"_view'")
		}
	}
	k.execute("CREATE TABLE samples ("+columns+")", "INSERT INTO samples VALUES (1, 'a ', 'a')")
	createDefinitions("loaded")
	k.follow()
	createDefinitions("streamed")
	k.execute(statements...)
	readResults := func(pool *sql.DB) map[string]string {
		results := map[string]string{}
		for _, query := range queries {
			results[query] = queryValue(t, pool, query)
		}
		return results
	}
	expected := readResults(k.source)
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, statements...)
	require.Equal(t, expected, readResults(cluster))
	k.RunCLI("migrate", "verify")
}

func TestVerifyWaitsForAnOldSourceThatLagsBehindDDL(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.execute("SET GLOBAL binlog_group_commit_sync_delay = 250000")
	cluster := k.connect(k.Leader())
	for index := range 60 {
		clustertest.Execute(t, cluster, fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY)", index))
	}
	k.RunCLI("migrate", "verify")
}
