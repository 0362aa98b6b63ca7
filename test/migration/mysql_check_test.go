//go:build mysql

package migration_test

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// In these tests an unlogged change of the source stands for a result of DDL that the cluster does not predict.

// executeUnlogged changes the source without a binlog event, even while it is fenced.
func (k *takeover) executeUnlogged(statement string) {
	k.t.Helper()
	session := k.openSession(k.source)
	defer discardSession(session)
	clustertest.Execute(k.t, session, "SET sql_log_bin = 0, @fence = @@global.super_read_only", "SET GLOBAL super_read_only = 0")
	k.executeDespiteSchemaFence(session, statement)
	clustertest.Execute(k.t, session, "SET GLOBAL super_read_only = @fence")
}

// executeDespiteSchemaFence requires that super_read_only is off. It makes the read-only databases writable if they refuse statement.
// The leader sets that fence again under super_read_only.
func (k *takeover) executeDespiteSchemaFence(session *sql.Conn, statement string) {
	k.t.Helper()
	err := sqlclient.Execute(k.t.Context(), session, statement)
	for ; sqlclient.GetErrorNumber(err) == sqlerror.SchemaReadOnly; err = sqlclient.Execute(k.t.Context(), session, statement) {
		for _, name := range k.listReadOnlyDatabases() {
			k.execute("SET sql_log_bin = 0", "ALTER SCHEMA "+catalog.QuoteIdentifier(name)+" READ ONLY = 0")
		}
	}
	require.NoError(k.t, err)
}

// waitForChecks returns the output of `migrate status` once no comparison is pending.
func (k *takeover) waitForChecks() (output string) {
	k.t.Helper()
	clustertest.WaitUntil(k.t, func() error {
		if output = k.runStatusCommand("migrate", "status"); strings.Contains(output, "Unchecked tables") {
			return fmt.Errorf("a comparison is pending: %s", output)
		}
		return nil
	})
	return output
}

// runStatusCommand returns the output of `migrate status` or `wait`, which must fail if and only if it prints a recopy command.
func (k *takeover) runStatusCommand(arguments ...string) string {
	k.t.Helper()
	output, err := k.TryCLI(arguments...)
	require.Equal(k.t, strings.Contains(output, "Repair with"), err != nil, "error %v, output %s", err, output)
	return output
}

var replaceTotalsStatements = []string{
	"CREATE TABLE replacement (id INT PRIMARY KEY, entry_count INT NOT NULL)", "INSERT INTO replacement SELECT id, entry_count FROM totals",
	"DROP TABLE totals", "RENAME TABLE replacement TO totals",
}

func TestDifferenceAfterDDLSurvivesFailoverAndBlocksCutover(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.follow()
	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.execute("ALTER TABLE totals MODIFY entry_count BIGINT NOT NULL")
	k.waitUntilApplied()
	require.Contains(t, k.waitForChecks(), "`shop`.`totals`: row")
	for _, command := range []string{"status", "wait"} {
		k.requireRejection("--tables shop.totals", "migrate", command)
	}
	k.KillLeader()
	require.Contains(t, k.requireRejection("`shop`.`totals`: row", "migrate", "cutover"), "--tables shop.totals")
	require.Empty(t, k.Status().Migration.CutoverFailure, "the refusal must precede the freeze")
	k.requireOnlySourceWritable()

	k.execute(replaceTotalsStatements...)
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "7", queryValue(t, k.connect(k.Leader()), "SELECT entry_count FROM totals"))
}

func (k *takeover) waitUntilApplied() {
	k.t.Helper()
	expected := readExecutedSet(k.t, k.source)
	clustertest.WaitUntil(k.t, func() error {
		require.Empty(k.t, k.Status().Migration.Failure)
		if actual := k.readAppliedSet(); !actual.ContainsSet(expected) {
			return fmt.Errorf("applied GTID set: expected %s, actual %s", expected, actual)
		}
		return nil
	})
}

func TestCutoverComparesDDLThatPrecedesTheFence(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.armFailpoint("cutover-before-fence", "")
	waitForCutover := k.startCLI("migrate", "cutover", "--accept-unlogged-writes")
	k.waitForFailpoint("cutover-before-fence")
	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.execute("ALTER TABLE totals ADD note INT")
	clustertest.Restart(t, k.Nodes[0])
	_, err := waitForCutover()
	require.Error(t, err)
	require.Contains(t, k.waitForPhase("following").CutoverFailure, "`shop`.`totals`: row")
	k.requireOnlySourceWritable()
}

func TestCutoverComparesDDLOfTheLoad(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE large (id INT PRIMARY KEY, padding TEXT)",
		"INSERT INTO large WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT i, REPEAT('p', 5000) FROM n")
	k.startMigration("--max-rate", "200KB")
	clustertest.WaitUntil(t, func() error {
		if load := k.Status().Migration.Load; load == nil || len(load.Tables) == 0 {
			return fmt.Errorf("the load has no tables: %+v", load)
		}
		return nil
	})
	k.execute("ALTER TABLE totals MODIFY entry_count BIGINT NOT NULL")
	k.RunCLI("migrate", "pause")
	require.EqualValues(t, "loading", k.Status().Migration.Phase)
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.executeUnlogged("ALTER TABLE totals ALTER entry_count SET DEFAULT 3")
	k.RunCLI("migrate", "resume")
	k.runStatusCommand("migrate", "wait")
	k.requireRejection("`shop`.`totals`: only the source has `entry_count` bigint NOT NULL DEFAULT '3'", "migrate", "cutover")
}

func TestFailedVerifyBlocksCutoverUntilOnePasses(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("CREATE TABLE items (id INT PRIMARY KEY, total_id INT, size INT DEFAULT 1, name VARCHAR(9), day DATE, mood ENUM('😀', '😞'), " +
		"due DATE AS (DATE_ADD(day, INTERVAL 1 DAY)), KEY by_name (name), KEY ((LCASE(name))), CONSTRAINT small CHECK (NOT size > 5 AND name NOT IN ('é')), " +
		"CONSTRAINT owner FOREIGN KEY (total_id) REFERENCES totals (id))")
	k.RunCLI("migrate", "verify")
	for _, test := range []struct{ change, reversal, expectedText string }{
		{"ALTER size SET DEFAULT 2", "ALTER size SET DEFAULT 1", "only the source has `size` int DEFAULT '2'"},
		{"MODIFY name VARCHAR(8)", "MODIFY name VARCHAR(9)", "only the cluster has `name` varchar(9)"},
		{"DROP INDEX by_name", "ADD KEY by_name (name)", "only the cluster has KEY `by_name`"},
		{"ALTER CHECK small NOT ENFORCED", "ALTER CHECK small ENFORCED", "NOT ENFORCED"},
		{"DROP FOREIGN KEY owner", "ADD CONSTRAINT owner FOREIGN KEY (total_id) REFERENCES totals (id)", "only the cluster has CONSTRAINT `owner`"},
		{"MODIFY due DATE AS (day + INTERVAL 2 DAY)", "MODIFY due DATE AS (day + INTERVAL 1 DAY)", "interval 2 day"},
		{"RENAME COLUMN id TO number", "RENAME COLUMN number TO id", "only the cluster has `id`"},
		{"MODIFY total_id INT FIRST", "MODIFY total_id INT AFTER id", "the order of the columns differs"},
	} {
		k.executeUnlogged("ALTER TABLE items " + test.change)
		k.requireRejection(test.expectedText, "migrate", "verify")
		k.executeUnlogged("ALTER TABLE items " + test.reversal)
		k.RunCLI("migrate", "verify")
	}
	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.requireRejection("`shop`.`totals`: row", "migrate", "verify")
	k.executeUnlogged("UPDATE totals SET entry_count = 0")
	clustertest.Restart(t, k.Nodes[0])
	k.requireRejection("the last `transload migrate verify` found differences: `shop`.`totals`", "migrate", "cutover")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")
}

// followDivergedParent leaves the source with other primary keys in a parent table than the cluster has.
func (k *takeover) followDivergedParent() {
	k.execute("CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO parent VALUES (1, 10), (2, 20)",
		"CREATE TABLE child (code INT PRIMARY KEY, FOREIGN KEY (code) REFERENCES parent (code) ON DELETE CASCADE)", "INSERT INTO child VALUES (10), (20)")
	k.follow()
	k.RunCLI("migrate", "verify")
	k.executeUnlogged("UPDATE parent SET id = id + 1 ORDER BY id DESC")
}

func TestCascadeFromADivergedParentIsRepaired(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--binlog-row-image=MINIMAL")
	k.followDivergedParent()
	k.execute("ALTER TABLE parent ADD note INT", "DELETE FROM parent WHERE id = 2")
	k.requireRejection("`shop`.`parent`: row", "migrate", "cutover")
	require.Equal(t, queryValue(t, k.source, "TABLE child"), queryValue(t, k.connect(k.Leader()), "TABLE child"))
}

func TestRollbackComparesAlteredTables(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.followDivergedParent()
	k.RunCLI("migrate", "cutover", "--accept-unlogged-writes")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "ALTER TABLE parent ADD note INT", "DELETE FROM parent WHERE id = 2")
	k.requireRejection("`shop`.`parent`: row", "migrate", "rollback")
	require.Equal(t, "1", queryValue(t, k.source, "SELECT @@global.super_read_only"))
	require.Equal(t, "10", queryValue(t, k.source, "SELECT code FROM child"), "the wrong parent row must not cascade")

	clustertest.Execute(t, k.openSession(cluster), "SET foreign_key_checks = 0", "CREATE TABLE replacement (id INT PRIMARY KEY, code INT UNIQUE)",
		"INSERT INTO replacement SELECT id, code FROM parent", "DROP TABLE parent", "RENAME TABLE replacement TO parent")
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

func TestReverseComparisonRunsBesideWritesAndSurvivesALeaderCrash(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	crashed := k.Leader()
	k.armFailpoint("reverse-view-applier-stopped", "")
	clustertest.Execute(t, k.connect(crashed), "ALTER TABLE entries MODIFY note TEXT")
	k.waitForFailpoint("reverse-view-applier-stopped")
	clustertest.Restart(t, crashed)

	cluster := k.connect(k.Leader())
	writeContext, stopWrites := context.WithCancel(t.Context())
	var writers errgroup.Group
	writers.Go(func() (err error) {
		for err == nil && writeContext.Err() == nil {
			_, err = cluster.ExecContext(t.Context(), "INSERT INTO entries (note) VALUES ('entry')")
		}
		return err
	})
	require.NotContains(t, k.waitForChecks(), "Differences")
	k.RunCLI("migrate", "verify")
	stopWrites()
	require.NoError(t, writers.Wait())
	k.RunCLI("migrate", "rollback")
	k.requireSameData()
}

// The throttle stands for a large table or a saturated machine: one comparison of the rows outlasts the command's timeout.
func TestCutoverAndRollbackCompleteUnderContinualIndexDDL(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE events (id INT PRIMARY KEY, size INT, padding TEXT)", "SET cte_max_recursion_depth = 3000",
		"INSERT INTO events WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) SELECT i, i, REPEAT('p', 1000) FROM n")
	k.follow()
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "throttle", "--max-rate", "10KB")
	for _, step := range []struct {
		command string
		server  *sql.DB
	}{{"cutover", k.source}, {"rollback", k.connect(k.Leader())}} {
		statements := []string{"CREATE INDEX by_size_" + step.command + " ON events (size)", "DROP INDEX by_size_" + step.command + " ON events"}
		clustertest.Execute(t, step.server, statements...)
		stopDDL := repeatInBackground(t, func() error {
			_ = sqlclient.Execute(t.Context(), step.server, statements...) // The fence refuses them.
			return poll.Sleep(t.Context(), 300*time.Millisecond)
		})
		k.RunCLI("migrate", step.command)
		stopDDL()
	}
	k.requireSameData()
}

func TestIndexDDLHidesNoDifference(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.executeUnlogged("UPDATE totals SET entry_count = 7")
	k.execute("ALTER TABLE totals ADD note INT", "CREATE INDEX by_note ON totals (note)")
	k.requireRejection("`shop`.`totals`: row", "migrate", "cutover")
	k.execute("DROP INDEX by_note ON totals")
	k.requireRejection("`shop`.`totals`: row", "migrate", "cutover")
}

func TestCutoverComparesLoadedAndRecopiedTables(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.suspendBackgroundScans()
	k.follow()
	for _, entryCount := range []string{"7", "8"} {
		k.executeUnlogged("UPDATE totals SET entry_count = " + entryCount)
		k.requireRejection("`shop`.`totals`: row", "migrate", "cutover")
		require.Empty(t, k.Status().Migration.CutoverFailure, "the refusal must precede the freeze")
		k.RunCLI("migrate", "recopy", "--tables", "shop.totals")
		k.RunCLI("migrate", "wait")
	}
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
}

func TestComparisonKeepsItsProgressAcrossTimeoutAndFailover(t *testing.T) {
	k := newMySQLTakeover(t, 3)
	k.execute("CREATE TABLE large (id INT PRIMARY KEY, padding TEXT)", "SET cte_max_recursion_depth = 40000",
		"INSERT INTO large WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000) SELECT i, REPEAT('p', 1000) FROM n")
	resumeScans := k.suspendBackgroundScans()
	k.follow()
	k.RunCLI("migrate", "throttle", "--max-rate", "1MB")
	resumeScans()
	k.requireRejection("has not finished", "migrate", "cutover", "--timeout", "5s")
	require.Empty(t, k.Status().Migration.CutoverFailure, "the comparison must precede the freeze")
	k.waitForStatus(func(status migration.Status) bool { return status.ComparedRows > 10000 })
	savedRowCount := k.Status().Migration.ComparedRows
	k.KillLeader()
	k.waitForStatus(func(status migration.Status) bool {
		require.GreaterOrEqual(t, status.ComparedRows, savedRowCount)
		return status.ComparedRows > savedRowCount+3000
	})
	k.RunCLI("migrate", "throttle", "--max-rate", "0")
	k.RunCLI("migrate", "cutover")
}

func TestComparisonOfATableWithoutAKeyResumes(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE log (id INT, body BLOB)", "INSERT INTO log WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 199) "+
		"SELECT a.n * 200 + b.n, REPEAT('x', 1000) FROM s a, s b ORDER BY 1")
	k.follow()
	for index, hasDifference := range []bool{true, false} {
		// The scan after this DDL stalls, since the throttle applies after its first 32 MiB.
		k.RunCLI("migrate", "throttle", "--max-rate", "1KB")
		k.executeUnlogged(fmt.Sprintf("UPDATE log SET body = REPEAT('x', 1000 + %t) WHERE id = 39999", hasDifference))
		k.execute(fmt.Sprintf("ALTER TABLE log ADD column%d INT", index))
		k.waitForStatus(func(status migration.Status) bool { return status.ComparedRows > 0 && status.ComparedRows < 39000 })
		k.execute("DELETE FROM log LIMIT 1", "INSERT INTO log (id) VALUES (-1)")
		clustertest.Restart(t, k.Nodes[0])
		k.RunCLI("migrate", "throttle", "--max-rate", "0")
		if hasDifference {
			k.requireRejection("id=39999", "migrate", "cutover", "--timeout", "2m")
		}
	}
	k.RunCLI("migrate", "cutover", "--timeout", "2m")
}
