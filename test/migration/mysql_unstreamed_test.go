//go:build mysql

package migration_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const unstreamedInsert = "INSERT INTO entries (note) VALUES ('unstreamed')"

func (k *takeover) waitUntilCompared() {
	k.t.Helper()
	k.waitForStatus(func(status migration.Status) bool { return status.IsFollowing && len(status.UncheckedTables) == 0 })
}

func (k *takeover) setGTIDModes(modes ...string) {
	for _, mode := range modes {
		k.execute("SET GLOBAL gtid_mode = " + mode)
	}
}

func (k *takeover) insertWithoutGTID() {
	k.setGTIDModes("ON_PERMISSIVE", "OFF_PERMISSIVE")
	k.execute(unstreamedInsert)
	k.setGTIDModes("ON_PERMISSIVE", "ON")
}

// requireRepairedEntries checks that a cutover is refused for entries, and copies that table again.
func (k *takeover) requireRepairedEntries() {
	k.t.Helper()
	k.requireRejection("`shop`.`entries`", "migrate", "cutover", "--source-restarts-read-only")
	k.RunCLI("migrate", "recopy", "--tables", "shop.entries")
	k.RunCLI("migrate", "wait")
	k.waitUntilCompared()
	k.requireCaughtUp()
}

// countComparisonRequests counts the times that the first node has made all tables pending.
func (k *takeover) countComparisonRequests() int {
	log, err := os.ReadFile(k.Nodes[0].LogPath())
	require.NoError(k.t, err)
	return strings.Count(string(log), "all tables must be compared")
}

func TestCutoverFindsTransactionsWithoutGTID(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.createLedger()
		k.follow()
		k.waitUntilCompared()
		whilePaused := func(write func()) {
			k.RunCLI("migrate", "pause")
			write()
			k.RunCLI("migrate", "resume")
			k.requireRepairedEntries()
		}
		whilePaused(func() {
			k.insertWithoutGTID()
			k.writeEntries(k.source, 1)
		})
		// The transaction follows the last one that the stream has applied, in the same file.
		k.setGTIDModes("ON_PERMISSIVE")
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.requireRejection("set gtid_mode=ON", "migrate", "cutover", "--source-restarts-read-only")
		whilePaused(func() {
			k.execute("SET gtid_next = ANONYMOUS", unstreamedInsert)
			k.setGTIDModes("ON")
		})
		// The next leader finds the file without a cutover, and no later transaction has a GTID.
		require.NoError(t, k.Nodes[0].Kill(t.Context()))
		k.insertWithoutGTID()
		k.StartNodes()
		k.waitForStatus(func(status migration.Status) bool { return len(status.Differences) > 0 })
		k.requireRepairedEntries()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
	})
}

func TestRotationsAndRestartsCauseNoComparison(t *testing.T) {
	t.Parallel()
	server := mysqltest.Start(t)
	k := newTakeover(t, server.Endpoint, 1)
	k.createLedger()
	k.execute("SET sql_log_bin = 0", "DO 1")
	k.follow()
	k.waitUntilCompared()
	for _, change := range []func(){
		func() { k.execute("FLUSH BINARY LOGS", "FLUSH BINARY LOGS") },
		func() { k.setGTIDModes("ON_PERMISSIVE", "ON") },
		func() { server.Shutdown(); require.NoError(t, server.Restart(t.Context())) },
		func() { server.Kill(); require.NoError(t, server.Restart(t.Context())) },
	} {
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.RunCLI("migrate", "pause")
		change()
		k.RunCLI("migrate", "resume")
	}
	// The migration's own sessions turn sql_log_bin off for the fence.
	k.RunCLI("migrate", "cutover")
	require.Zero(t, k.countComparisonRequests())
	k.writeEntries(k.connect(k.Leader()), 1)
	k.RunCLI("migrate", "rollback")
	countAfterRollback := k.countComparisonRequests()
	k.RunCLI("migrate", "cutover")
	require.Equal(t, countAfterRollback, k.countComparisonRequests())
}

func TestCutoverFindsWritesWithoutBinlog(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		cutover := []string{"migrate", "cutover", "--source-restarts-read-only"}
		k.createLedger()
		earlySession := k.openSession(k.source)
		clustertest.Execute(t, earlySession, "SET sql_log_bin = 0")
		k.follow()
		k.waitUntilCompared()
		k.requireRejection(fmt.Sprintf("connection %s of ", queryValue(t, earlySession, "SELECT CONNECTION_ID()")), cutover...)
		clustertest.Execute(t, earlySession, unstreamedInsert, "SET sql_log_bin = 1")
		k.requireRepairedEntries()

		session := k.openSession(k.source)
		clustertest.Execute(t, session, "SET @@SESSION.SQL_LOG_BIN= 0", unstreamedInsert, "SET @@SESSION.SQL_LOG_BIN= 1")
		k.requireRepairedEntries()

		// The write follows the checks before the freeze.
		k.armFailpoint("cutover-before-fence", failpoint.WaitAction)
		wait := k.startCLI(cutover...)
		k.waitForFailpoint("cutover-before-fence")
		clustertest.Execute(t, session, "SET sql_log_bin = OFF", unstreamedInsert, "SET sql_log_bin = ON")
		k.releaseFailpoint("cutover-before-fence")
		output, err := wait()
		require.Error(t, err)
		require.Contains(t, output, "has set sql_log_bin during the cutover")
		k.requireRepairedEntries()

		requestCount := k.countComparisonRequests()
		clustertest.Execute(t, session, "SET sql_log_bin = 0")
		k.RunCLI(append(cutover, "--accept-unlogged-writes")...)
		require.Equal(t, requestCount, k.countComparisonRequests())
	})
}

func TestCutoverFindsWritesWithoutBinlogInPrograms(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		const body = "() BEGIN SET sql_log_bin = 0; " + unstreamedInsert + "; SET sql_log_bin = 1; END"
		k.createLedger()
		k.execute("CREATE DATABASE tools", "CREATE PROCEDURE tools.repair"+strings.Replace(body, "INTO ", "INTO shop.", 1))
		k.follow("--databases", "shop")
		k.waitUntilCompared()
		k.execute("CALL tools.repair()")
		k.requireRepairedEntries()

		k.execute("CREATE PROCEDURE tools.once"+strings.Replace(body, "INTO ", "INTO shop.", 1), "CALL tools.once()", "DROP PROCEDURE tools.once")
		k.requireRepairedEntries()

		requestCount := k.countComparisonRequests()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		require.Equal(t, requestCount, k.countComparisonRequests())
	})
}
