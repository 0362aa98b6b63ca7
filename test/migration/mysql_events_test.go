//go:build mysql

package migration_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const eventDefinitions = "SELECT GROUP_CONCAT(CONCAT_WS(' ', EVENT_NAME, TIME_ZONE, EXECUTE_AT, INTERVAL_VALUE, INTERVAL_FIELD, STARTS, ENDS, STATUS, " +
	"ON_COMPLETION, EVENT_COMMENT, CRC32(SQL_MODE), CRC32(EVENT_DEFINITION)) ORDER BY EVENT_NAME SEPARATOR '\n') FROM information_schema.EVENTS WHERE EVENT_NAME LIKE 'idle%'"

func (k *takeover) requireSameEvents() {
	k.t.Helper()
	require.Equal(k.t, queryValue(k.t, k.source, eventDefinitions), queryValue(k.t, k.connect(k.Leader()), eventDefinitions))
}

func TestEventsMoveWithTheCutoverAndTheRollback(t *testing.T) {
	const timeCount = 8
	k := newMySQLTakeover(t, 3)
	sourceUUID := queryValue(t, k.source, "SELECT @@server_uuid")
	k.execute(eventRuns, "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO "+formatRunInsert("daily"), "SET time_zone = '-03:00'",
		"CREATE EVENT excluded ON SCHEDULE EVERY 1 SECOND DO IF @@server_uuid <> '"+sourceUUID+"' THEN "+formatRunInsert("excluded")+"; END IF",
		"CREATE EVENT idle_loaded ON SCHEDULE EVERY '1:30' HOUR_MINUTE STARTS '2037-01-01' COMMENT 'it''s loaded' DO DO 1",
		"CREATE EVENT idle_dropped ON SCHEDULE AT '2037-01-01' DO DO 1")
	k.follow("--exclude", "event:shop.excluded")
	k.execute("SET time_zone = '+02:00', @days = 3", "DROP EVENT idle_dropped", "ALTER EVENT idle_loaded RENAME TO idle_renamed DISABLE",
		"CREATE EVENT idle_streamed ON SCHEDULE EVERY 1 MONTH STARTS CURDATE() + INTERVAL 1 YEAR DO BEGIN DO 1; DO 2; END",
		"CREATE EVENT idle_variable ON SCHEDULE AT NOW() + INTERVAL @days DAY DO DO 1")
	k.requireCaughtUp()
	k.RunCLI("migrate", "wait")
	k.requireSameEvents()
	k.RunCLI("migrate", "verify")

	// The leader dies between the fence and the commit of the cutover.
	start := time.Now().Unix() + eventSetupSeconds
	plan := eventPlan{"daily": {0}, "excluded": nil, "later_daily": {start + timeCount - 1}}
	k.execute(append(plan.addOneTimeEvents("cutover", start, timeCount),
		fmt.Sprintf("CREATE EVENT later_daily ON SCHEDULE EVERY 1 DAY STARTS FROM_UNIXTIME(%d) DO %s", plan["later_daily"][0], formatRunInsert("later_daily")))...)
	k.waitForCondition(k.source, "COUNT(*) FROM runs WHERE name = 'cutover0'")
	k.armFailpoint("cutover-after-fence", "crash")
	k.RunCLI("migrate", "cutover")
	k.StartNodes()
	cluster := k.connect(k.Leader())
	k.waitForCondition(cluster, fmt.Sprintf("COUNT(DISTINCT name) = %d FROM runs WHERE name LIKE 'cutover%%'", timeCount))
	require.Equal(t, "OFF", queryValue(t, k.source, "SELECT @@event_scheduler"))

	plan["created_daily"] = []int64{0}
	clustertest.Execute(t, cluster, append(plan.addOneTimeEvents("rollback", time.Now().Unix()+eventSetupSeconds, timeCount),
		"ALTER EVENT idle_renamed ENABLE", "CREATE EVENT created_daily ON SCHEDULE EVERY 1 DAY DO "+formatRunInsert("created_daily"),
		"CREATE EVENT idle_created ON SCHEDULE EVERY 1 + 1 WEEK DISABLE COMMENT 'a\\\\b' DO DO 3")...)
	k.waitForCondition(cluster, "COUNT(*) FROM runs WHERE name = 'rollback0'")
	require.NotContains(t, k.RunCLI("migrate", "rollback"), "ALTER")
	k.requireSameEvents()
	k.waitForCondition(k.source, fmt.Sprintf("COUNT(DISTINCT name) = %d FROM runs WHERE name LIKE 'rollback%%'", timeCount))

	k.RunCLI("migrate", "cutover")
	cluster = k.connect(k.Leader())
	clustertest.Execute(t, cluster, "CREATE EVENT last ON SCHEDULE AT NOW() + INTERVAL 2 SECOND DO "+formatRunInsert("last"))
	k.waitForCondition(k.source, "COUNT(*) FROM runs WHERE name = 'last'")
	require.NoError(t, plan.checkRuns(k.readRuns(cluster)))
	k.requireSameData()
	require.Empty(t, k.Status().Migration.SourceOnlyGTIDSet)
	t.Log("runs on the source:", queryValue(t, cluster, "SELECT GROUP_CONCAT(name) FROM runs WHERE server = '"+sourceUUID+"'"))
}

func TestCutoverWaitsForRunningEventsAndAnAbortRestartsTheScheduler(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute(eventRuns, "CREATE EVENT slow ON SCHEDULE EVERY 1 DAY DO DO SLEEP(3600)", "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' COMMENT 'dumped' DO BEGIN DO 1; END")
	k.follow()
	const slowSession = " FROM information_schema.PROCESSLIST WHERE INFO = 'DO SLEEP(3600)'"
	k.waitForCondition(k.source, "COUNT(*)"+slowSession)
	k.requireRejection("would run on both sides", "migrate", "cutover", "--external-fence")
	k.requireRejection("is running an event", "migrate", "cutover", "--timeout", "5s")
	k.execute("KILL " + queryValue(t, k.source, "SELECT ID"+slowSession))

	// The lock makes the fence time out after the scheduler has been stopped.
	locker := k.openSession(k.source)
	clustertest.Execute(t, locker, "LOCK TABLES runs WRITE")
	k.requireRejection("the cutover was aborted", "migrate", "cutover", "--timeout", "3s")
	clustertest.Execute(t, locker, "UNLOCK TABLES")
	require.Equal(t, "ON", queryValue(t, k.source, "SELECT @@event_scheduler"))
	const enabledCount = "SELECT COUNT(*) FROM information_schema.EVENTS WHERE STATUS = 'ENABLED'"
	require.Equal(t, "2", queryValue(t, k.source, enabledCount))
	expected := queryValue(t, k.source, eventDefinitions)

	k.RunCLI("migrate", "cutover", "--no-reverse-stream")
	require.Equal(t, "0", queryValue(t, k.source, enabledCount), "a restart would run them before the fence applies")
	host, port, err := net.SplitHostPort(k.Leader().Address)
	require.NoError(t, err)
	runClient := func(program, input string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), mysqltest.GetProgramPath(program), append([]string{"--no-defaults", "-uroot", "-h", host, "-P", port}, arguments...)...)
		command.Env, command.Stdin, command.Stderr = append(os.Environ(), "MYSQL_PWD="+clustertest.Password), strings.NewReader(input), t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return string(output)
	}
	dump := runClient("mysqldump", "", "--events", "--set-gtid-purged=OFF", database)
	clustertest.Execute(t, k.connect(k.Leader()), "DROP EVENT idle")
	runClient("mysql", dump, database)
	require.Equal(t, expected, queryValue(t, k.connect(k.Leader()), eventDefinitions))
}

func TestEventsOfMySQL57(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57, "--event-scheduler=ON")
	k.execute(eventRuns, "SET time_zone = '+09:00', sql_mode = 'STRICT_ALL_TABLES'", "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY DO "+formatRunInsert("daily"),
		"CREATE EVENT idle ON SCHEDULE EVERY '1-2' YEAR_MONTH STARTS '2037-01-01' DO DO 1")
	k.follow()
	k.execute("CREATE DEFINER = root@localhost EVENT frequent ON SCHEDULE EVERY 1 SECOND DO " + formatRunInsert("frequent"))
	expected := queryValue(t, k.source, eventDefinitions)
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	require.Equal(t, expected, queryValue(t, k.connect(k.Leader()), eventDefinitions))
	const hasRunLast = "(SELECT server FROM runs ORDER BY id DESC LIMIT 1) <=> @@server_uuid"
	k.waitForCondition(k.connect(k.Leader()), hasRunLast)
	k.RunCLI("migrate", "rollback")
	k.requireSameEvents()
	k.waitForCondition(k.source, hasRunLast)
	require.NoError(t, eventPlan{"daily": {0}}.checkRuns(k.readRuns(k.source)))
}

func TestRollbackNamesTheEventsThatItMayNotEnable(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute(eventRuns, "CREATE USER migrator IDENTIFIED BY 'migrator-password'", "GRANT ALL ON *.* TO migrator", "REVOKE SUPER, SET_ANY_DEFINER ON *.* FROM migrator")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "migrator", "migrator-password"
	k.follow()
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.connect(k.Leader()), "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	match := regexp.MustCompile("Run this there: (.*)").FindStringSubmatch(k.RunCLI("migrate", "rollback"))
	require.NotNil(t, match)
	k.execute(strings.Split(match[1], "; ")...)
	k.requireSameEvents()
}

func TestRestartedOldSourceRunsNoEvent(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	// These settings delay the persisted fence at a start.
	k.execute("SET PERSIST innodb_log_buffer_size = 268435456, key_buffer_size = 268435456", eventRuns,
		"CREATE EVENT frequent ON SCHEDULE EVERY 1 SECOND DO "+formatRunInsert("frequent"), "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.waitForCondition(k.source, "COUNT(*) = 0 FROM information_schema.EVENTS WHERE STATUS = 'ENABLED'")
	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	require.NotContains(t, k.RunCLI("migrate", "rollback"), "ALTER")
	k.requireSameEvents()
	k.waitForCondition(k.source, "(SELECT server FROM runs ORDER BY id DESC LIMIT 1) <=> @@server_uuid")
}

func TestExcludedEventIsDisabledOnTheOldSourceUntilARollback(t *testing.T) {
	const query = "SELECT STATUS = 'ENABLED' FROM information_schema.EVENTS"
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	k.follow("--exclude", "event:shop.idle")
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "0", queryValue(t, k.source, query))
	require.Equal(t, "0", queryValue(t, k.connect(k.Leader()), query))
	k.RunCLI("migrate", "rollback")
	require.Equal(t, "1", queryValue(t, k.source, query))
}

func TestEventThatCannotBeDisabledGetsASchemaFence(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	// These settings delay the persisted fence at a start.
	k.execute("SET PERSIST innodb_log_buffer_size = 268435456, key_buffer_size = 268435456", eventRuns,
		"CREATE EVENT payout ON SCHEDULE AT '2037-01-01' DO "+formatRunInsert("payout"),
		"CREATE USER migrator IDENTIFIED BY 'migrator-password'", "GRANT ALL ON *.* TO migrator", "REVOKE SUPER, SET_ANY_DEFINER, ALTER ON *.* FROM migrator")
	k.sourceEndpoint.User, k.sourceEndpoint.Password = "migrator", "migrator-password"
	k.follow()
	k.requireRejection("could run event `shop`.`payout`", "migrate", "cutover")
	k.execute("GRANT ALTER ON *.* TO migrator")
	output, err := k.pauseAtFailpoint("cutover-before-fence", func() {
		k.execute("ALTER EVENT payout ON SCHEDULE AT NOW() + INTERVAL 2 SECOND") // The scheduler has stopped.
	}, "migrate", "cutover")
	require.NoError(t, err, output)
	server.Kill()
	k.waitForCondition(k.connect(k.Leader()), "COUNT(*) FROM runs")
	require.NoError(t, server.Restart(t.Context()))
	k.RunCLI("migrate", "rollback")
	require.Equal(t, "1 0", queryValue(t, k.source, "SELECT CONCAT(COUNT(*), ' ', SUM(server = @@server_uuid)) FROM runs"))
	k.requireCaughtUp()
}

// pauseAtFailpoint runs the command arguments, and calls run while the only node is stopped at the failpoint name.
func (k *takeover) pauseAtFailpoint(name string, run func(), arguments ...string) (output string, err error) {
	k.armFailpoint(name, failpoint.StopAction)
	waitForCommand := k.startCLI(arguments...)
	k.waitForFailpoint(name)
	run()
	require.NoError(k.t, k.Nodes[0].Signal(syscall.SIGCONT))
	return waitForCommand()
}

func TestEventThatIsCreatedDuringTheCutoverRuns(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute(eventRuns)
	k.follow()
	output, err := k.pauseAtFailpoint("cutover-before-fence", func() {
		k.execute("CREATE EVENT job ON SCHEDULE AT NOW() ON COMPLETION PRESERVE DO BEGIN DO SLEEP(3); "+formatRunInsert("job")+"; END", "DO SLEEP(0.3)")
	}, "migrate", "cutover")
	require.NoError(t, err, output)
	k.waitForCondition(k.connect(k.Leader()), "COUNT(*) = 1 FROM runs")
}

func TestTimesThatAnAbortOrRollbackSkipsRunOnceOnTheSource(t *testing.T) {
	for name, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57, "--event-scheduler=ON"}} {
		t.Run(name, func(t *testing.T) {
			k := newMySQLTakeover(t, 1, options...)
			k.execute(eventRuns, "CREATE DATABASE unmigrated")
			k.follow("--databases", database)
			formatDailyEvent := func(name string) string {
				return "CREATE EVENT " + name + " ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND DO " +
					strings.Replace(formatRunInsert(name), "INTO runs", "INTO shop.runs", 1)
			}
			cutover := []string{"migrate", "cutover", "--source-restarts-read-only"}
			k.waitForChecks()
			_, err := k.pauseAtFailpoint("cutover-before-fence", func() {
				k.execute(formatDailyEvent("aborted"), formatDailyEvent("unmigrated.other"))
				k.executeUnlogged("ALTER TABLE runs ADD KEY differing (id)")
				k.execute("ALTER TABLE runs COMMENT 'altered'", "DO SLEEP(3)")
			}, cutover...)
			require.Error(t, err)
			k.waitForCondition(k.source, "COUNT(*) = 2 FROM runs")
			k.executeUnlogged("ALTER TABLE runs DROP KEY differing")
			k.execute("ALTER TABLE runs COMMENT ''")
			k.RunCLI(cutover...)
			expected := "aborted,unmigrated.other"
			if options == nil { // DDL on events is refused while MySQL 5.7 follows.
				expected = "aborted,rolled_back,unmigrated.other"
				clustertest.Execute(t, k.connect(k.Leader()), formatDailyEvent("rolled_back"))
			}
			output, err := k.pauseAtFailpoint("rollback-after-drain", func() { k.execute("DO SLEEP(3)") }, "migrate", "rollback")
			require.NoError(t, err, output)
			k.RunCLI(cutover...)
			cluster := k.connect(k.Leader())
			clustertest.Execute(t, cluster, "DO SLEEP(2)")
			k.waitForCondition(cluster, "GROUP_CONCAT(name ORDER BY name) = '"+expected+"' FROM runs")
		})
	}
}

func TestEventThatMySQL57StartsUnderTheFenceOfAnAbortedCutoverRunsOnce(t *testing.T) {
	k := newMySQLTakeover(t, 1, mysqltest.MySQL57, "--event-scheduler=ON")
	k.execute(eventRuns, "CREATE EVENT hourly ON SCHEDULE EVERY 1 HOUR STARTS '2037-01-01' DO BEGIN DO GET_LOCK('gate', 100); "+formatRunInsert("hourly")+"; END")
	k.follow()
	gate := k.openSession(k.source)
	clustertest.Execute(t, gate, "DO GET_LOCK('gate', 0)")
	k.waitForChecks()
	_, err := k.pauseAtFailpoint("cutover-before-fence", func() {
		// A restart with super_read_only in the option file has the effect of the second statement.
		k.execute("ALTER EVENT hourly ON SCHEDULE EVERY 1 HOUR STARTS NOW() + INTERVAL 5 SECOND ENABLE", "SET GLOBAL super_read_only = ON, GLOBAL event_scheduler = ON")
		k.waitForCondition(k.source, "COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'DO GET_LOCK(''gate%'")
		k.executeUnlogged("CREATE TABLE differing (id INT PRIMARY KEY, extra INT)")
		k.execute("SET GLOBAL super_read_only = OFF", "CREATE TABLE IF NOT EXISTS differing (id INT PRIMARY KEY)")
	}, "migrate", "cutover", "--source-restarts-read-only")
	require.Error(t, err)
	clustertest.Execute(t, gate, "DO RELEASE_LOCK('gate')")
	k.waitForCondition(k.source, "COUNT(*) FROM runs")
	k.execute("DROP TABLE differing")
	k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "DO SLEEP(3)")
	require.Equal(t, "1", queryValue(t, cluster, "SELECT COUNT(*) FROM runs"))
}

func TestRollbackDisablesACompletedEventBeforeItRemovesThePersistedFence(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute(eventRuns)
	k.follow()
	k.RunCLI("migrate", "cutover")
	clustertest.Execute(t, k.connect(k.Leader()), "CREATE EVENT payout ON SCHEDULE AT NOW() ON COMPLETION PRESERVE DO BEGIN "+formatRunInsert("payout")+
		"; WHILE @@global.event_scheduler = 'ON' DO DO SLEEP(0.05); END WHILE; END")
	k.waitForCondition(k.source, "COUNT(*) FROM runs")
	k.requireRejection("`payout` has committed a part of its body", "migrate", "rollback", "--timeout", "5s")
	clustertest.Execute(t, k.connect(k.Leader()), "SET GLOBAL event_scheduler = OFF") // The run ends, and the event stays enabled.
	k.executeUnlogged("ALTER EVENT payout ENABLE")                                    // As an event that the cutover could not disable.
	k.execute("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON")
	k.RunCLI("migrate", "rollback")
	require.Regexp(t, "^ALTER .* DISABLE$", queryValue(t, k.source,
		"SELECT argument FROM mysql.general_log WHERE argument LIKE 'ALTER % EVENT %' OR argument LIKE 'RESET PERSIST%' ORDER BY event_time LIMIT 1"))
}

func TestRollbackKeepsTheCharacterSetsOfEvents(t *testing.T) {
	const query = "SELECT GROUP_CONCAT(CONCAT_WS(' ', EVENT_NAME, STATUS, CHARACTER_SET_CLIENT, COLLATION_CONNECTION, DATABASE_COLLATION, CRC32(SQL_MODE), TIME_ZONE) " +
		"ORDER BY EVENT_NAME) FROM information_schema.EVENTS"
	k := newMySQLTakeover(t, 1)
	formatEvent := func(name, literal string) string {
		return "CREATE EVENT " + name + " ON SCHEDULE AT '2037-01-01' DO DO '" + literal + "'"
	}
	k.execute(eventRuns, formatEvent("earlier", "a"), "ALTER DATABASE shop COLLATE utf8mb4_bin", "SET NAMES latin1, sql_mode = 'ANSI', time_zone = '+02:00'",
		formatEvent("city", "K\xf6ln"), formatEvent("plain", "a"), "SET NAMES utf8mb3", formatEvent("narrow", "Köln"),
		"SET NAMES utf8mb4 COLLATE utf8mb4_bin", formatEvent("exact", "a"))
	expected := queryValue(t, k.source, query)
	k.follow()
	for range 2 {
		k.RunCLI("migrate", "cutover")
		k.RunCLI("migrate", "rollback")
		require.Equal(t, expected, queryValue(t, k.source, query))
	}
}

func TestEventOfAnotherDatabaseGetsASchemaFence(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE DATABASE jobs", "CREATE EVENT jobs.idle ON SCHEDULE AT '2037-01-01' DO DO 1", "SET GLOBAL event_scheduler = OFF")
	k.follow("--databases", "shop")
	k.RunCLI("migrate", "cutover")
	require.Equal(t, "shop", queryValue(t, k.source, "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> ''"))
}

func TestEventThatIsRenamedBeforeTheFenceStaysEnabled(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE EVENT billing ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DO 1")
	k.follow()
	k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
	waitForCutover := k.startCLI("migrate", "cutover", "--timeout", "100s")
	k.waitForFailpoint("cutover-before-fence")
	k.execute("DO SLEEP(1)", "ALTER EVENT billing RENAME TO invoicing")
	k.releaseFailpoint("cutover-before-fence")
	output, err := waitForCutover()
	require.NoError(t, err, output)
	require.Equal(t, "ENABLED", queryValue(t, k.connect(k.Leader()), "SELECT STATUS FROM information_schema.EVENTS"))
}

func TestLastTimeWithinAnAbortedCutoverRunsOnce(t *testing.T) {
	const eventCount = 12
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE charges (id SERIAL, event_number INT)", "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	k.follow()
	k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
	k.startCLI("migrate", "cutover", "--timeout", "100s")
	k.waitForFailpoint("cutover-before-fence")
	for number := range eventCount {
		k.execute(fmt.Sprintf("CREATE EVENT charge%d ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND - INTERVAL 7 DAY ENDS NOW() + INTERVAL 1 HOUR "+
			"ON COMPLETION %s PRESERVE DO INSERT INTO charges VALUES (NULL, %[1]d)", number, []string{"", "NOT"}[number%2]))
	}
	locker := k.openSession(k.source)
	clustertest.Execute(t, locker, "DO SLEEP(3)", "LOCK TABLES mysql.help_keyword WRITE")
	k.releaseFailpoint("cutover-before-fence")
	k.RunCLI("migrate", "abort")
	k.waitForCondition(k.source, "COUNT(*) = 1 FROM information_schema.EVENTS WHERE STATUS = 'ENABLED' OR ON_COMPLETION = 'NOT PRESERVE'")
	require.Equal(t, fmt.Sprint(eventCount, eventCount), queryValue(t, k.source, "SELECT CONCAT(COUNT(*), ' ', COUNT(DISTINCT event_number)) FROM charges"))
}

func TestLastTimeRunsAfterACrashBetweenItsLateRunAndItsCompletion(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE charges (id SERIAL)", "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	k.follow()
	k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
	waitForCutover := k.startCLI("migrate", "cutover", "--timeout", "100s")
	k.waitForFailpoint("cutover-before-fence")
	k.execute("CREATE EVENT charge ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 SECOND ENDS NOW() + INTERVAL 1 HOUR DO INSERT INTO charges VALUES ()")
	clustertest.Execute(t, k.openSession(k.source), "DO SLEEP(2)", "LOCK TABLES mysql.help_keyword WRITE")
	k.releaseFailpoint("cutover-before-fence")
	k.armFailpoint("during-last-late-run", "")
	k.startCLI("migrate", "abort")
	k.waitForFailpoint("during-last-late-run")
	k.StartNodes()
	_, err := waitForCutover()
	require.Error(t, err)
	k.waitForCondition(k.source, "COUNT(*) = 1 AND @@event_scheduler = 'ON' FROM information_schema.EVENTS")
	require.Equal(t, "1", queryValue(t, k.source, "SELECT COUNT(*) FROM charges"))
}

func TestEventsThatAreCreatedJustBeforeTheSchedulerStartsRunOnce(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE charges (id SERIAL)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	const name = "after-last-event-listing"
	k.armFailpoint(name, failpoint.WaitAction)
	waitForRollback := k.startCLI("migrate", "rollback")
	k.waitForFailpoint(name)
	k.execute("CREATE EVENT charge ON SCHEDULE EVERY 1 DAY DO INSERT INTO charges VALUES ()", "DO SLEEP(1.1)")
	k.releaseFailpoint(name)
	_, err := waitForRollback()
	require.NoError(t, err)
	k.waitForCondition(k.source, "COUNT(*) = 1 FROM information_schema.EVENTS")
	k.waitForCondition(k.source, "COUNT(*) = 1 FROM charges")
}

func TestLateRunsSurviveALeaderCrash(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("SET GLOBAL event_scheduler = ON", "CREATE TABLE charges (id SERIAL, event_number INT)")
		k.follow()
		k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
		waitForCutover := k.startCLI("migrate", "cutover", "--source-restarts-read-only", "--timeout", "100s")
		k.waitForFailpoint("cutover-before-fence")
		const start = " STARTS NOW() + INTERVAL 1 SECOND"
		for number, schedule := range []string{"1 DAY" + start, "1 HOUR" + start, "30 SECOND" + start + " ENDS NOW() + INTERVAL 20 SECOND"} {
			k.execute(fmt.Sprintf("CREATE EVENT charge%d ON SCHEDULE EVERY %s DO INSERT INTO charges VALUES (NULL, %[1]d)", number, schedule))
		}
		clustertest.Execute(t, k.openSession(k.source), "DO SLEEP(2)", "LOCK TABLES mysql.help_keyword WRITE")
		k.releaseFailpoint("cutover-before-fence")
		k.armFailpoint("after-late-run-commit", "")
		k.startCLI("migrate", "abort")
		k.waitForFailpoint("after-late-run-commit")
		k.StartNodes()
		_, err := waitForCutover()
		require.Error(t, err)
		k.waitForCondition(k.source, "COUNT(*) = 2 AND SUM(EVENT_NAME = 'charge2') = 0 AND @@event_scheduler = 'ON' FROM information_schema.EVENTS")
		require.Equal(t, "0,1,2", queryValue(t, k.source, "SELECT IFNULL(GROUP_CONCAT(event_number ORDER BY event_number), '') FROM charges"))
		k.requireCaughtUp()
		k.RunCLI("migrate", "verify")
	})
}

func TestResumedRollbackDoesNotEnableAnEventThatTheSourceHasCompleted(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.execute("CREATE TABLE charges (id SERIAL)")
	k.follow()
	k.RunCLI("migrate", "cutover")
	cluster := k.connect(k.Leader())
	clustertest.Execute(t, cluster, "SET GLOBAL event_scheduler = OFF", "CREATE EVENT idle ON SCHEDULE AT '2037-01-01' DO DO 1")
	// Whether MySQL repeats such an event depends on its position in the queue.
	const eventCount = 12
	for number := range eventCount {
		clustertest.Execute(t, cluster, fmt.Sprintf("CREATE EVENT charge%d ON SCHEDULE AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE DO INSERT INTO charges VALUES ()", number))
	}
	k.armFailpoint("rollback-before-scheduler", "")
	k.startCLI("migrate", "rollback")
	k.waitForFailpoint("rollback-before-scheduler")
	server.Kill()
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.waitForCondition(k.source, fmt.Sprintf("COUNT(*) = %d FROM charges", eventCount))
	k.StartNodes()
	k.RunCLI("migrate", "rollback")
	k.execute("DO SLEEP(1)")
	require.Equal(t, fmt.Sprint(eventCount, " idle"), queryValue(t, k.source,
		"SELECT CONCAT((SELECT COUNT(*) FROM charges), ' ', GROUP_CONCAT(EVENT_NAME)) FROM information_schema.EVENTS WHERE STATUS = 'ENABLED'"))
}
