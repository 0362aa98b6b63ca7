//go:build mysql

package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const rejectedRead = "SELECT " + rejectedCall + " FROM items WHERE name = '" + secretLiteral + "'"

var itemsSetup = []string{
	"CREATE DATABASE shop", "USE shop", "CREATE USER app IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO app", "CREATE TABLE items (id INT PRIMARY KEY, name TEXT)",
}

func requireBlockedCutover(t *testing.T, cluster *clustertest.Cluster) (output string) {
	t.Helper()
	output, err := cluster.TryCLI("migrate", "cutover")
	require.Error(t, err)
	output += err.Error()
	require.Regexp(t, "(?s)FROM items WHERE name = .*error 1235: .*st_buffer.*--accept-refused-statements", output)
	require.NotContains(t, output, secretLiteral)
	require.Equal(t, migration.PhaseFollowing, cluster.Status().Migration.Phase)
	return output
}

func TestRecordedStatementsBlockCutover(t *testing.T) {
	t.Parallel()
	server, cluster := mysqltest.Start(t), clustertest.Start(t, 1)
	source := openClientSession(t, server.Endpoint, itemsSetup...)
	cluster.RunCLI("migrate", "start", "--source", server.FormatURL())
	cluster.RunCLI("migrate", "wait")
	clustertest.Execute(t, source, rejectedRead, "XA START 'a'", "XA END 'a'", "XA ROLLBACK 'a'")
	require.Contains(t, requireBlockedCutover(t, cluster), "XA START ?")

	clustertest.Execute(t, source, "TRUNCATE performance_schema.events_statements_summary_by_digest",
		"SET sql_log_bin = 0", "SET sql_log_bin = 1", "SET sql_mode = 'ANSI_QUOTES'", `SELECT "id" FROM "items"`, "SET sql_mode = 'IGNORE_SPACE'", "SELECT CAST (id AS CHAR) FROM items")
	require.NotContains(t, cluster.RunCLI("migrate", "check", "--source", server.FormatURL()), "statement SELECT")
	cluster.RunCLI("migrate", "verify")
	cluster.RunCLI("migrate", "cutover")
}

func TestStatementsOfAnotherSQLModeSpareTheSource(t *testing.T) {
	t.Parallel()
	const statementCount = 300
	server, cluster := mysqltest.Start(t, "--sql-mode=NO_UNSIGNED_SUBTRACTION", "--table-open-cache-instances=1"), clustertest.Start(t, 1)
	source := openClientSession(t, server.Endpoint, itemsSetup...)
	readCounter := func(name string) (count int) {
		require.NoError(t, source.QueryRowContext(t.Context(), "SHOW GLOBAL STATUS LIKE '"+name+"'").Scan(&name, &count))
		return count
	}
	clustertest.Execute(t, source, "CREATE TABLE stock (quantity INT UNSIGNED PRIMARY KEY, surplus INT AS (quantity - 5) STORED)", "SET sql_mode = 'NO_UNSIGNED_SUBTRACTION,ANSI_QUOTES'",
		"CREATE DATABASE other", "RENAME TABLE stock TO other.stock", `SELECT 1 FROM other."stock", information_schema.engines`, "FLUSH LOCAL TABLES")
	for index := range statementCount {
		clustertest.Execute(t, source, fmt.Sprintf(`SELECT id AS column%d FROM "items"`, index))
	}
	connectionCount := readCounter("Connections")
	cluster.RunCLI("migrate", "check", "--source", server.FormatURL(), "--databases", "shop")
	require.Less(t, readCounter("Connections")-connectionCount, statementCount)
	// The subtraction overflows if the check has opened the table without the global mode.
	clustertest.Execute(t, source, "INSERT INTO other.stock (quantity) VALUES (1)")

	cluster.RunCLI("migrate", "start", "--source", server.FormatURL())
	cluster.RunCLI("migrate", "wait")
	preparationCount := readCounter("Com_prepare_sql")
	cluster.RunCLI("migrate", "cutover")
	require.Less(t, readCounter("Com_prepare_sql")-preparationCount, statementCount)
}

func TestSampledStatementsBlockCutover(t *testing.T) {
	t.Parallel()
	server, cluster := mysqltest.Start(t, "--performance-schema-consumer-statements-digest=OFF"), clustertest.Start(t, 1)
	openClientSession(t, server.Endpoint, itemsSetup...)
	cluster.RunCLI("migrate", "start", "--source", server.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "proxy", "--enable")
	clustertest.Execute(t, clustertest.Connect(t, sqlclient.Endpoint{Address: cluster.Nodes[0].Address, User: "app", Password: "password"}, "shop"), rejectedRead)
	requireBlockedCutover(t, cluster) // A finding takes two rounds, so the sample is usually still queued.
	clustertest.WaitUntil(t, func() error {
		if report := cluster.Status().Migration.ShadowValidation; report.FindingCount == 0 {
			return fmt.Errorf("the rehearsal has no finding: %+v", report)
		}
		return nil
	})
	requireBlockedCutover(t, cluster)
	cluster.RunCLI("migrate", "cutover", "--accept-refused-statements")
}

func TestMigrationLeavesRoomInTheDigestTable(t *testing.T) {
	t.Parallel()
	const digestTableSize, tableCount = 300, 120
	server, cluster := mysqltest.Start(t, fmt.Sprint("--performance-schema-digests-size=", digestTableSize), "--innodb-file-per-table=OFF"), clustertest.Start(t, 1)
	source := openClientSession(t, server.Endpoint, itemsSetup...)
	for index := range tableCount {
		// A query that names this column has a backslash, a quote and a character beyond ASCII.
		clustertest.Execute(t, source, fmt.Sprintf("CREATE TABLE table%d (id INT PRIMARY KEY, `%s` INT) SELECT 1 AS id", index, []string{"n", `é\'`}[index%2]),
			fmt.Sprint("CREATE USER user", index))
	}
	clustertest.Execute(t, source, "TRUNCATE performance_schema.events_statements_summary_by_digest")
	cluster.RunCLI("migrate", "start", "--source", server.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "verify")
	clustertest.Execute(t, source, rejectedRead)
	requireBlockedCutover(t, cluster)

	// A source that can prepare no statement gets direct queries, and they fill the table.
	clustertest.Execute(t, source, "TRUNCATE performance_schema.events_statements_summary_by_digest", "SET GLOBAL max_prepared_stmt_count = 0")
	cluster.RunCLI("migrate", "verify")
	for index := range digestTableSize {
		clustertest.Execute(t, source, fmt.Sprintf("SELECT id AS column%d FROM items", index))
	}
	require.Contains(t, cluster.RunCLI("migrate", "check", "--source", server.FormatURL()), "digest table is full")
	output, err := cluster.TryCLI("migrate", "cutover")
	require.Error(t, err)
	require.Contains(t, output, "digest table is full")
	cluster.RunCLI("migrate", "cutover", "--accept-refused-statements")
}
