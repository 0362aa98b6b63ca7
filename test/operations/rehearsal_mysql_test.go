//go:build mysql

package operations

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const (
	secretLiteral = "literal-4711"
	rejectedCall  = "ST_AsText(ST_Buffer(POINT(1, 1), 1))"
)

// The writes change what each of these reads returns, and many of the reads may differ between two correct servers.
var compatibleStatements = []string{
	"UPDATE accounts SET balance = balance + 1, ratio = RAND(), name = IF(balance % 2, 'Name', 'NAME') WHERE id = ?",
	"INSERT INTO events (account_id) VALUES (?)",
	"SELECT * FROM accounts WHERE id <> ?",
	"SELECT COUNT(*), MAX(e.id), NOW() FROM events e JOIN accounts a ON a.id = e.account_id WHERE a.id <> ?",
	"SELECT name, SUM(ratio), SUM(balance) FROM accounts WHERE id <> ? GROUP BY name",
	"SELECT id FROM accounts WHERE id <> ? ORDER BY name LIMIT 3",
	"SELECT GROUP_CONCAT(e.id) FROM accounts a JOIN events e ON e.account_id = a.id WHERE a.id <> ?",
	"SELECT * FROM drawn WHERE id = ?",
	"SELECT id, draw_number(), CONNECTION_ID() FROM accounts WHERE id = ?",
}

var plantedStatements = map[rehearsal.Kind]string{
	rehearsal.KindRejected:  "UPDATE accounts SET name = LEFT(" + rejectedCall + ", 0) WHERE name = '" + secretLiteral + "' AND id = ?",
	rehearsal.KindDifferent: "SELECT note AS `<img src=x>` FROM changed WHERE note <> '" + secretLiteral + "' AND id <> -? LIMIT 1",
	rehearsal.KindSlower:    "SELECT id FROM large WHERE code = ?",
}

func TestRehearsalFindsPlantedProblemsAndNoOthers(t *testing.T) {
	t.Parallel()
	server, cluster := mysqltest.Start(t), clustertest.Start(t, 3)
	source, err := server.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer source.Close()
	const numbers = "WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 499) "
	clustertest.Execute(t, source, "CREATE DATABASE shop", "USE shop", "CREATE USER app IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO app",
		"CREATE TABLE accounts (id INT PRIMARY KEY, name VARCHAR(20), balance INT, ratio DOUBLE)", "INSERT INTO accounts "+numbers+"SELECT n, 'name', 0, 0 FROM numbers LIMIT 20",
		"CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY, account_id INT)", "CREATE VIEW drawn AS SELECT id, RAND() AS number FROM accounts",
		"CREATE FUNCTION draw_number() RETURNS DOUBLE NO SQL RETURN RAND()", "CREATE TABLE changed (id INT PRIMARY KEY, note TEXT)", "INSERT INTO changed VALUES (1, 'copied')",
		"CREATE FUNCTION change_note() RETURNS INT DETERMINISTIC BEGIN UPDATE changed SET note = 'executed'; RETURN 1; END",
		"CREATE PROCEDURE assign_variables() SET @first = 1, @second = change_note()",
		"CREATE TABLE large (id INT PRIMARY KEY, code INT)", "INSERT INTO large "+numbers+"SELECT a.n * 500 + b.n, a.n * 500 + b.n FROM numbers a, numbers b ORDER BY 1")
	require.NotContains(t, cluster.RunCLI("migrate", "start", "--source", server.FormatURL()), "PROCEDURE")
	cluster.RunCLI("migrate", "wait")
	// A pending comparison would find the planted differences, and make those tables unreadable.
	clustertest.WaitUntil(t, func() error {
		if unchecked := cluster.Status().Migration.UncheckedTables; len(unchecked) > 0 {
			return fmt.Errorf("unchecked tables: %v", unchecked)
		}
		return nil
	})
	clustertest.Execute(t, source, "SET sql_log_bin = 0", "UPDATE changed SET note = 'only on the source'", "CREATE INDEX by_code ON large (code)")
	cluster.RunCLI("migrate", "proxy", "--enable")

	statements := slices.AppendSeq(slices.Clone(compatibleStatements), maps.Values(plantedStatements))
	startShadowValidatedClients(t, cluster, statements)
	var report *rehearsal.Report
	statementsByKind := map[rehearsal.Kind][]string{}
	clustertest.WaitUntil(t, func() error {
		report = cluster.Status().Migration.ShadowValidation
		clear(statementsByKind)
		for _, finding := range report.Findings {
			statementsByKind[finding.Kind] = append(statementsByKind[finding.Kind], finding.Statement)
		}
		if report.PlannedCount < len(statements) || len(statementsByKind) < len(plantedStatements) {
			return fmt.Errorf("the rehearsal is incomplete: %+v", report)
		}
		return nil
	})
	require.Equal(t, len(statements), report.StatementCount)
	require.GreaterOrEqual(t, report.ComparedCount, 6)
	require.Equal(t, []string{"SELECT note AS `<img src=x>` FROM changed WHERE note <> ? AND id <> - ? LIMIT ?"}, statementsByKind[rehearsal.KindDifferent])
	require.Len(t, statementsByKind[rehearsal.KindRejected], 1)
	for _, output := range []string{cluster.RunCLI("migrate", "status"), renderStatusPage(t, cluster)} {
		require.Contains(t, output, "12 distinct statements, 12 planned")
		require.Contains(t, output, "SELECT id FROM large WHERE code = ?")
		require.Regexp(t, "error 1235: .*st_buffer", output)
		require.NotContains(t, output, secretLiteral)
		require.NotContains(t, output, `<img src="x"`)
	}

	clustertest.Execute(t, source, "CREATE PROCEDURE find_events(rarely BOOL) BEGIN DECLARE label TEXT; IF rarely THEN "+
		"SELECT id FROM events WHERE account_id = CONVERT(label USING gbk); END IF; END")
	_, err = source.PrepareContext(t.Context(), plantedStatements[rehearsal.KindRejected])
	require.NoError(t, err)
	output, err := cluster.TryCLI("migrate", "check", "--source", server.FormatURL())
	require.Error(t, err)
	require.Regexp(t, "error: PROCEDURE `shop`.`find_events`.*gbk", output)
	require.Regexp(t, "warning: statement UPDATE accounts.*st_buffer", output)
	require.Contains(t, output, "warning: statement SET sql_log_bin = ?")
	require.NotContains(t, output, "warning: statement SELECT")
	require.NotContains(t, output, secretLiteral)
}

// The source's commits never pause, and each changes what the reads return.
func TestRehearsalOfABusySourceRequestsNoLockAndFindsNoFalseDifference(t *testing.T) {
	t.Parallel()
	server, cluster := mysqltest.Start(t, "--binlog-group-commit-sync-delay=5000"), clustertest.Start(t, 3)
	source, err := server.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer source.Close()
	clustertest.Execute(t, source, "CREATE DATABASE shop", "USE shop", "CREATE USER app IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO app",
		"CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE changed (id INT PRIMARY KEY)",
		"CREATE TABLE hits (id INT AUTO_INCREMENT PRIMARY KEY) ENGINE = MyISAM", "CREATE VIEW all_hits AS SELECT id FROM hits")
	cluster.RunCLI("migrate", "start", "--source", server.FormatURL())
	cluster.RunCLI("migrate", "wait")
	// The comparison after the load requests a lock for its snapshot. It leaves the MyISAM table to the cutover.
	clustertest.WaitUntil(t, func() error {
		if unchecked := cluster.Status().Migration.UncheckedTables; len(unchecked) > 1 {
			return fmt.Errorf("tables %v are not compared yet", unchecked)
		}
		return nil
	})
	clustertest.Execute(t, source, "SET sql_log_bin = 0", "INSERT INTO changed VALUES (1)", "TRUNCATE performance_schema.events_statements_summary_global_by_event_name")
	cluster.RunCLI("migrate", "proxy", "--enable")

	reads := []string{"SELECT COUNT(*) FROM hits", "SELECT COUNT(*) FROM all_hits", "SELECT COUNT(*) FROM events", "SELECT SUM(id) FROM events",
		"SELECT id FROM events ORDER BY id DESC LIMIT 1"}
	const differentRead = "SELECT COUNT(*), (SELECT COUNT(*) FROM changed) FROM events"
	writes := append(slices.Repeat([]string{"INSERT INTO events VALUES ()"}, 16), "INSERT INTO hits VALUES ()")
	startShadowValidatedClients(t, cluster, slices.Concat(writes, reads, []string{differentRead}))
	var report *rehearsal.Report
	clustertest.WaitUntil(t, func() error {
		if report = cluster.Status().Migration.ShadowValidation; report.PlannedCount < len(reads)+3 || !slices.ContainsFunc(report.Findings, isDifference) {
			return fmt.Errorf("the rehearsal is incomplete: %+v", report)
		}
		return nil
	})
	for _, finding := range report.Findings {
		assert.Equal(t, strings.Contains(finding.Statement, "changed"), isDifference(finding), "%+v", finding)
	}
	assert.GreaterOrEqual(t, report.ComparedCount, 4)
	var lockRequestCount int
	require.NoError(t, source.QueryRowContext(t.Context(), "SELECT SUM(COUNT_STAR) FROM performance_schema.events_statements_summary_global_by_event_name "+
		"WHERE EVENT_NAME IN ('statement/sql/flush', 'statement/sql/lock_tables')").Scan(&lockRequestCount))
	assert.Zero(t, lockRequestCount)
}

func isDifference(finding rehearsal.Finding) bool { return finding.Kind == rehearsal.KindDifferent }

// startShadowValidatedClients repeats each statement through the proxy until the test ends, with a random number for its parameter, if any.
func startShadowValidatedClients(t *testing.T, cluster *clustertest.Cluster, statements []string) {
	var clients errgroup.Group
	for index, statement := range statements {
		pool := clustertest.Connect(t, sqlclient.Endpoint{Address: cluster.Nodes[index%3].Address, User: "app", Password: "password"}, "shop")
		clients.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(1, uint64(index))); err == nil && poll.Sleep(t.Context(), time.Duration(random.IntN(10))*time.Millisecond) == nil; {
				_, err = pool.Exec(statement, slices.Repeat([]any{random.IntN(20)}, strings.Count(statement, "?"))...)
			}
			return err
		})
	}
	t.Cleanup(func() { require.NoError(t, clients.Wait()) })
}
