package migration_test

import (
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// eventRuns is the table into which the events of these tests insert one row for each step of a run.
const eventRuns = "CREATE TABLE runs (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(30), second BIGINT, server CHAR(36))"

func formatRunInsert(name string) string {
	return fmt.Sprintf("INSERT INTO runs (name, second, server) VALUES ('%s', UNIX_TIMESTAMP(), @@server_uuid)", name)
}

// formatSlowTransaction returns a body that is running at any moment if it starts every second.
func formatSlowTransaction(name string) string {
	return "BEGIN START TRANSACTION; " + formatRunInsert(name) + "; DO SLEEP(1.1); COMMIT; END"
}

// eventPlan has the scheduled seconds for each name in the table runs.
type eventPlan map[string][]int64

// addRecurring returns the statement for an event with count times, one second apart.
func (p eventPlan) addRecurring(name string, start, count int64, body string) string {
	for offset := range count {
		p[name] = append(p[name], start+offset)
	}
	return fmt.Sprintf("CREATE EVENT %s ON SCHEDULE EVERY 1 SECOND STARTS FROM_UNIXTIME(%d) ENDS FROM_UNIXTIME(%d) DO %s", name, start, start+count-1, body)
}

// addOneTimeEvents returns the statements for count events, one second apart.
func (p eventPlan) addOneTimeEvents(prefix string, start, count int64) (statements []string) {
	for offset := range count {
		name := fmt.Sprint(prefix, offset)
		p[name] = []int64{start + offset}
		statements = append(statements, fmt.Sprintf("CREATE EVENT %s ON SCHEDULE AT FROM_UNIXTIME(%d) ON COMPLETION %s PRESERVE DO %s",
			name, start+offset, []string{"", "NOT"}[offset%2], formatSlowTransaction(name)))
	}
	return statements
}

// checkRuns requires one run for each scheduled time, and none before its time. The seconds of each name in actual are ascending.
func (p eventPlan) checkRuns(actual map[string][]int64) (err error) {
	for name, expected := range p {
		if len(actual[name]) != len(expected) || slices.CompareFunc(actual[name], expected, func(run, scheduled int64) int { return int(min(run-scheduled, 0)) }) != 0 {
			err = errors.Join(err, fmt.Errorf("event %s is scheduled at %v, and ran at %v", name, expected, actual[name]))
		}
	}
	return err
}

func TestEventCheckFindsMissingRepeatedAndEarlyRuns(t *testing.T) {
	plan := eventPlan{"e": {10, 11}}
	require.NoError(t, plan.checkRuns(map[string][]int64{"e": {12, 12}}))
	for _, seconds := range [][]int64{nil, {10}, {10, 11, 11}, {10, 10}} {
		require.Error(t, plan.checkRuns(map[string][]int64{"e": seconds}), seconds)
	}
}

func (k *takeover) readRuns(pool *sql.DB) map[string][]int64 {
	runs := map[string][]int64{}
	require.NoError(k.t, sqlclient.VisitRows(k.t.Context(), pool, "SELECT name, second FROM runs ORDER BY second", func(values []sql.RawBytes) error {
		second, err := strconv.ParseInt(string(values[1]), 10, 64)
		runs[string(values[0])] = append(runs[string(values[0])], second)
		return err
	}))
	return runs
}

// waitForCondition waits until an SQL condition is true.
func (k *takeover) waitForCondition(pool *sql.DB, condition string) {
	k.t.Helper()
	clustertest.WaitUntil(k.t, func() error {
		if values, err := sqlclient.QueryColumn(k.t.Context(), pool, "SELECT "+condition); err != nil || values[0] != "1" {
			return errors.Join(fmt.Errorf("%s is not true", condition), err)
		}
		return nil
	})
}

const noEnabledEvent = "NOT EXISTS (SELECT 1 FROM information_schema.EVENTS WHERE STATUS = 'ENABLED')"

// eventSetupSeconds leaves time to create the events before the first is due.
const eventSetupSeconds = 4

func TestEventsRunOnceForEachTimeAcrossFailovers(t *testing.T) {
	const timeCount = 12
	k := newUpstreamTakeover(t, 3)
	k.execute(eventRuns, "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO "+formatRunInsert("daily"))
	k.waitForCondition(k.source, "COUNT(*) = 1 FROM runs")
	k.follow()
	k.RunCLI("migrate", "cutover")

	plan, start := eventPlan{"daily": {0}}, time.Now().Unix()+eventSetupSeconds
	clustertest.Execute(t, k.connect(k.Followers()[0]), append([]string{
		plan.addRecurring("single_statement", start, timeCount, formatRunInsert("single_statement")),
		plan.addRecurring("slow_transaction", start, timeCount, formatSlowTransaction("slow_transaction")),
		plan.addRecurring("handled", start, timeCount, "BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; "+formatSlowTransaction("handled")+"; END"),
		plan.addRecurring("first_step", start, timeCount, "BEGIN "+formatRunInsert("first_step")+"; DO SLEEP(3); "+formatRunInsert("second_step")+"; END"),
	}, plan.addOneTimeEvents("once", start, timeCount)...)...)
	for _, runCount := range []int{2, 7} {
		k.waitForCondition(k.connect(k.Leader()), fmt.Sprintf("COUNT(*) >= %d FROM runs WHERE name = 'first_step'", runCount))
		clustertest.Restart(t, k.KillLeader())
	}
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "DROP EVENT daily")
	k.waitForCondition(cluster, noEnabledEvent)
	runs := k.readRuns(cluster)
	require.NoError(t, plan.checkRuns(runs))
	require.Less(t, len(runs["second_step"]), timeCount, "a body that has committed is not resumed")
	require.Equal(t, fmt.Sprint(timeCount/2), queryValue(t, cluster, "SELECT COUNT(LAST_EXECUTED) FROM information_schema.EVENTS"))
}

func TestEventsObeyPrivilegesTheSchedulerVariableAndKill(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.StartUpstream(t).Endpoint
	clustertest.Execute(t, clustertest.Connect(t, endpoint, ""), "CREATE DATABASE "+database, "CREATE USER job IDENTIFIED BY 'secret'", "GRANT SELECT ON shop.* TO job")
	k := &takeover{t: t, source: clustertest.Connect(t, endpoint, database)}
	endpoint.User, endpoint.Password = "job", "secret"
	job := clustertest.Connect(t, endpoint, database)
	requireError := func(expected uint16, statement string) {
		_, err := job.ExecContext(t.Context(), statement)
		require.Equal(t, expected, sqlclient.GetErrorNumber(err), statement)
	}
	const databaseAccessDenied, specificAccessDenied, soon = 1044, 1227, " ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO "
	for _, statement := range []string{"CREATE EVENT e" + soon + "DO 1", "DROP EVENT e", "ALTER EVENT e ENABLE", "SHOW EVENTS", "SHOW CREATE EVENT e"} {
		requireError(databaseAccessDenied, statement)
	}
	k.execute("CREATE TABLE allowed (v TEXT)", "CREATE TABLE denied (v TEXT)", "GRANT EVENT ON shop.* TO job", "GRANT INSERT ON allowed TO job",
		"SET GLOBAL event_scheduler = OFF", "CREATE EVENT skipped ON SCHEDULE EVERY 1 SECOND ENDS NOW() + INTERVAL 2 SECOND DO INSERT INTO denied VALUES ('skipped')")
	requireError(specificAccessDenied, "CREATE DEFINER = root EVENT e"+soon+"DO 1")
	clustertest.Execute(t, k.openSession(job), "SET time_zone = '+05:30', sql_mode = 'PIPES_AS_CONCAT'", "CREATE EVENT endless"+soon+"LOOP DO SLEEP(1); END LOOP",
		"CREATE EVENT e"+soon+"BEGIN SELECT 1; INSERT INTO allowed VALUES (CURRENT_USER() || ' ' || @@time_zone); INSERT INTO denied VALUES ('denied'); END")
	k.waitForCondition(k.source, "COUNT(*) = 2 FROM information_schema.EVENTS")
	require.Equal(t, "0", queryValue(t, k.source, "SELECT COUNT(*) FROM allowed"))

	k.execute("SET GLOBAL event_scheduler = ON")
	const endlessSession = " FROM information_schema.PROCESSLIST WHERE INFO = 'EVENT `endless`'"
	k.waitForCondition(k.source, "COUNT(*)"+endlessSession)
	k.execute("KILL " + queryValue(t, k.source, "SELECT ID"+endlessSession))
	k.waitForCondition(k.source, noEnabledEvent)
	require.Equal(t, "job@% +05:30", queryValue(t, k.source, "TABLE allowed UNION ALL TABLE denied"))

	// ALTER EVENT makes any account the definer, or its new body would run with another's privileges.
	k.execute("CREATE USER hostless@'' IDENTIFIED BY 'secret'", "GRANT EVENT ON shop.* TO hostless@''", "CREATE DEFINER = job EVENT altered ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1")
	endpoint.User = "hostless"
	clustertest.Execute(t, clustertest.Connect(t, endpoint, database), "ALTER EVENT altered DO DELETE FROM denied")
	require.Equal(t, "hostless@", queryValue(t, k.source, "SELECT DEFINER FROM information_schema.EVENTS WHERE EVENT_NAME = 'altered'"))
}

func TestPromotionRunsOnlyLaterTimesOfEvents(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.execute(eventRuns, "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO "+formatRunInsert("daily"), "CREATE EVENT excluded ON SCHEDULE AT '2200-01-01' DO DO 1")
	k.waitForCondition(k.source, "COUNT(*) FROM runs")
	k.follow("--exclude", "event:shop.excluded")
	k.waitForStatus(func(status migration.Status) bool { return len(status.UncheckedTables) == 0 })
	require.NoError(t, upstream.Kill(t.Context()))
	k.RunCLI("migrate", "promote", "--external-fence")

	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "CREATE EVENT later ON SCHEDULE AT NOW() + INTERVAL 2 SECOND DO "+formatRunInsert("later"))
	k.waitForCondition(cluster, "COUNT(*) FROM runs WHERE name = 'later'")
	require.NoError(t, eventPlan{"daily": {0}}.checkRuns(k.readRuns(cluster)))
	require.Equal(t, "REPLICA_SIDE_DISABLED", queryValue(t, cluster, "SELECT STATUS FROM information_schema.EVENTS WHERE EVENT_NAME = 'excluded'"))
}
