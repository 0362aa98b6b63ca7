//go:build mysql

package migration_test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestBinlogResetStopsStreamOnlyIfGTIDsAreReused(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	resetAndResume := func(purged string, transactionCount int) {
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.RunCLI("migrate", "pause")
		k.execute("SET @executed = @@global.gtid_executed, @purged = @@global.gtid_purged", "RESET BINARY LOGS AND GTIDS", "SET GLOBAL gtid_purged = "+purged)
		k.writeEntries(k.source, transactionCount)
		k.RunCLI("migrate", "resume")
	}
	resetAndResume("@executed", 1)
	k.requireCaughtUp()
	k.RunCLI("migrate", "pause")
	k.execute("FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
	k.RunCLI("migrate", "resume")
	resetAndResume("@purged", 10)
	k.waitForFailure("its binlog was reset")
	require.Equal(t, "3", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM entries"))
}

func TestBinlogResetStopsLoad(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.armFailpoint("load-block-chunks", "")
	k.startMigration()
	k.waitForStatus(func(status migration.Status) bool { return status.Load != nil && len(status.Load.Tables) > 0 })
	k.RunCLI("migrate", "pause")
	k.execute("RESET BINARY LOGS AND GTIDS")
	k.writeEntries(k.source, 10)
	k.disarmFailpoint("load-block-chunks")
	k.RunCLI("migrate", "resume")
	k.waitForFailure("its binlog was reset")
}

func TestBinlogResetStopsLoadThatBeganAtEmptyBinlog(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("RESET BINARY LOGS AND GTIDS")
	k.armFailpoint("load-block-chunks", "")
	k.startMigration()
	k.waitForStatus(func(status migration.Status) bool { return status.Load != nil && len(status.Load.Tables) > 0 })
	k.RunCLI("migrate", "pause")
	// The first transactions follow the check at the start of the attempt.
	k.armFailpoint("follow-after-first-transaction", failpoint.WaitAction)
	k.RunCLI("migrate", "resume")
	k.waitForFailpoint("follow-after-first-transaction")
	k.writeEntries(k.source, 2)
	k.armFailpoint("load-after-renewal", failpoint.WaitAction)
	k.releaseFailpoint("follow-after-first-transaction")
	k.waitForFailpoint("load-after-renewal")
	k.releaseFailpoint("load-after-renewal")
	k.RunCLI("migrate", "pause")
	k.execute("RESET BINARY LOGS AND GTIDS")
	k.writeEntries(k.source, 10)
	k.disarmFailpoint("load-block-chunks")
	k.RunCLI("migrate", "resume")
	status := k.waitForStatus(func(status migration.Status) bool {
		return status.Failure != "" || status.Phase == migration.PhaseFollowing
	})
	require.Contains(t, status.Failure, "its binlog was reset")
}

func TestBinlogResetIsNotInferredFromConcurrentPurge(t *testing.T) {
	const name = "follow-after-first-transaction"
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("FLUSH BINARY LOGS")
	for _, purges := range []bool{true, false} {
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		k.RunCLI("migrate", "pause")
		k.armFailpoint(name, failpoint.WaitAction)
		k.RunCLI("migrate", "resume")
		k.waitForFailpoint(name)
		for purges && queryValue(t, k.source, "SELECT @@global.gtid_purged") == "" {
			// The source refuses while it is sending the first file.
			_, _ = k.source.ExecContext(t.Context(), "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
		}
		k.disarmFailpoint(name + failpoint.WaitingSuffix)
	}
	k.writeEntries(k.source, 1)
	k.requireCaughtUp()
}

func TestBinlogResetStopsConnectedStream(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE notes (body LONGTEXT)")
	k.follow()
	// The new file stays shorter than the old one, so the source sends nothing more.
	k.execute("INSERT INTO notes VALUES (REPEAT('x', 100000))")
	k.requireCaughtUp()
	k.execute(append([]string{"RESET BINARY LOGS AND GTIDS"}, slices.Repeat([]string{"INSERT INTO notes VALUES ('')"}, 10)...)...)
	require.Contains(t, k.waitForStatus(func(status migration.Status) bool { return status.Failure != "" }).Failure, "has diverged")
}

// restorableSource is a followed source with a copy of its disk.
type restorableSource struct {
	*takeover
	server *mysqltest.Server
}

func followRestorableSource(t *testing.T, mysqldOptions ...string) restorableSource {
	k, server := newRestartableTakeover(t, 1, mysqldOptions...)
	s := restorableSource{k, server}
	k.follow()
	k.writeEntries(k.source, 1)
	k.requireCaughtUp()
	server.Shutdown()
	require.NoError(t, os.CopyFS(server.DataDirectory()+"-copy", os.DirFS(server.DataDirectory())))
	s.restartSource()
	k.waitForStatus(func(status migration.Status) bool { return len(status.UncheckedTables) == 0 })
	return s
}

func (s restorableSource) restartSource() {
	require.NoError(s.t, s.server.Restart(s.t.Context()))
	s.source = s.server.Connect(s.t, database)
}

// pauseAndRestore leaves the stream no time after its last transaction.
func (s restorableSource) pauseAndRestore() {
	s.waitUntilApplied()
	s.RunCLI("migrate", "pause")
	s.server.Kill()
	require.NoError(s.t, os.RemoveAll(s.server.DataDirectory()))
	require.NoError(s.t, os.Rename(s.server.DataDirectory()+"-copy", s.server.DataDirectory()))
	s.restartSource()
}

func TestSourceThatReturnsFromACopyOfItsDiskStopsStream(t *testing.T) {
	for name, options := range map[string][]string{"8.4": nil, "5.7": {mysqltest.MySQL57}} {
		t.Run(name, func(t *testing.T) {
			s := followRestorableSource(t, options...)
			// On 5.7, only the rows of the two transactions differ.
			const setTime = "SET timestamp = 1700000000"
			// The source skips these when it searches for the last transaction.
			earlier := slices.Repeat([]string{setTime, "INSERT INTO entries (note) VALUES ('earlier')"}, 100)
			s.execute(append(earlier, "INSERT INTO entries (note) VALUES ('old')")...)
			s.pauseAndRestore()
			s.execute(append(earlier, "INSERT INTO entries (note) VALUES ('new')")...)
			s.RunCLI("migrate", "resume")
			s.waitForFailure("restarted without the end of its binlog")
		})
	}
}

// An unlogged write stands for another history with the same last transaction, whose XID and duration a test cannot set.
func TestRestartOfMySQL57HasItsRowsCompared(t *testing.T) {
	k, server := newRestartableTakeover(t, 1, mysqltest.MySQL57)
	k.follow()
	k.writeEntries(k.source, 1)
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "pause")
	k.executeUnlogged("UPDATE entries SET note = 'other'")
	k.execute("DO SLEEP(1)") // The start time of a process has whole seconds.
	require.NoError(t, server.Restart(t.Context()))
	k.RunCLI("migrate", "resume")
	k.requireRejection("`entries`: row", "migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
}

func TestRestoredSourceThatHasPurgedReusedGTIDsIsCompared(t *testing.T) {
	s := followRestorableSource(t)
	s.execute("INSERT INTO entries (note) VALUES ('old')")
	s.pauseAndRestore()
	s.execute("INSERT INTO entries (note) VALUES ('new')", "FLUSH BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY")
	s.RunCLI("migrate", "resume")
	s.requireRejection("entries", "migrate", "cutover")
}

func TestPromotionRequiresConsentAfterXAPrepareOrARejectedLogin(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	clustertest.Execute(t, k.openSession(k.source), "XA START 'a'", "INSERT INTO entries (note) VALUES ('prepared')", "XA END 'a'", "XA PREPARE 'a'")
	k.waitUntilApplied()
	session := k.openSession(k.source)
	clustertest.Execute(t, session, "SET sql_log_bin = 0", "ALTER USER CURRENT_USER() ACCOUNT LOCK")
	clustertest.WaitUntil(t, func() error {
		var connectionID int
		err := session.QueryRowContext(t.Context(),
			"SELECT ID FROM information_schema.PROCESSLIST WHERE DB IS NULL AND USER = SUBSTRING_INDEX(USER(), '@', 1)").Scan(&connectionID)
		if errors.Is(err, sql.ErrNoRows) {
			return nil
		}
		_, killErr := session.ExecContext(t.Context(), fmt.Sprint("KILL ", connectionID))
		return errors.Join(fmt.Errorf("connection %d was open", connectionID), err, killErr)
	})
	clustertest.WaitUntil(t, func() error {
		return session.QueryRowContext(t.Context(),
			"SELECT 1 FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Locked_connects' AND VARIABLE_VALUE > 8").Scan(new(int))
	})
	server.Kill()
	for _, expected := range []string{"X'61'", "was not following the source"} {
		k.requireRejection(expected, "migrate", "promote", "--external-fence", "--accept-differences")
	}
	output := k.RunCLI("migrate", "promote", "--external-fence", "--accept-differences", "--accept-data-loss")
	require.Contains(t, output, "X'61'")
	require.Contains(t, output, "last read the source's GTID set at")
}
