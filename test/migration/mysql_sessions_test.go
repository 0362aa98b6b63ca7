//go:build mysql

package migration_test

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func runOnBothMySQLVersions(t *testing.T, run func(*testing.T, *takeover)) {
	t.Parallel()
	t.Run("8.4", func(t *testing.T) { run(t, newMySQLTakeover(t, 1)) })
	t.Run("5.7", func(t *testing.T) { run(t, newMySQLTakeover(t, 1, mysqltest.MySQL57)) })
}

func TestPreflightFindsSessionsThatLogStatements(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		check := []string{"migrate", "check", "--source", k.sourceEndpoint.FormatURL()}
		session := k.openSession(k.source)
		require.NotContains(t, k.RunCLI(check...), "binlog_format")
		clustertest.Execute(t, session, "SET binlog_format = MIXED")
		require.Contains(t, k.RunCLI(check...), "binlog_format is MIXED in 1 of them, such as connection "+queryValue(t, session, "SELECT CONNECTION_ID()"))
	})
}

func TestRollbackEndsSourceSessionsWhoseLocksTheClusterIgnored(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE mutexes (id INT PRIMARY KEY)", "INSERT INTO mutexes VALUES (1)", "CREATE TABLE notes (id INT PRIMARY KEY)")
		k.follow()
		locker, writer, reader, namedLocker := k.openSession(k.source), k.openSession(k.source), k.openSession(k.source), k.openSession(k.source)
		clustertest.Execute(t, locker, "BEGIN", "SELECT * FROM mutexes FOR UPDATE")
		clustertest.Execute(t, writer, "BEGIN", "INSERT INTO notes VALUES (1)")
		clustertest.Execute(t, reader, "BEGIN", "SELECT * FROM mutexes")
		clustertest.Execute(t, namedLocker, "DO GET_LOCK('job', 0)")
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		k.RunCLI("migrate", "rollback")
		hidesNamedLocks := queryValue(t, k.source, "SELECT VERSION() LIKE '5.7%'") == "1"
		require.Equal(t, []bool{false, false, !hidesNamedLocks, false},
			[]bool{isSessionOpen(t, locker), isSessionOpen(t, writer), isSessionOpen(t, reader), isSessionOpen(t, namedLocker)})
	})
}

func TestIdleReaderOfTheOldSourceDoesNotBlockTheRollback(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.execute("CREATE TABLE notes (id INT PRIMARY KEY)")
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		clustertest.Execute(t, k.openSession(k.source), "BEGIN", "SELECT * FROM notes")
		clustertest.Execute(t, k.connect(k.Leader()), "CREATE INDEX added ON notes (id)", "INSERT INTO notes VALUES (2)")
		k.RunCLI("migrate", "rollback")
		require.Equal(t, "2", queryValue(t, k.source, "SELECT id FROM notes"))
	})
}

func TestRollbackEndsLockHoldersWithoutThePerformanceSchema(t *testing.T) {
	k, _ := newRestartableTakeover(t, 1, "--performance-schema=OFF")
	k.follow()
	writer := k.openSession(k.source)
	clustertest.Execute(t, writer, "BEGIN", "INSERT INTO entries (note) VALUES ('before the cutover')")
	k.RunCLI("migrate", "cutover")
	k.RunCLI("migrate", "rollback")
	_, err := writer.ExecContext(t.Context(), "COMMIT")
	require.Error(t, err)
}

func TestRollbackEndsANamedLockThatIsTakenAfterItsChecks(t *testing.T) {
	runOnBothMySQLVersions(t, func(t *testing.T, k *takeover) {
		k.follow()
		k.RunCLI("migrate", "cutover", "--source-restarts-read-only")
		var holder *sql.Conn
		output, err := k.pauseAtFailpoint("rollback-before-drain", func() { holder = k.acquireNamedLock(k.source) }, "migrate", "rollback")
		require.NoError(t, err, output)
		require.False(t, isSessionOpen(t, holder))
	})
}
