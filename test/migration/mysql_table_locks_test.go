//go:build mysql

package migration_test

import (
	"database/sql"
	"errors"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const lockTotals, lockGlobally = "LOCK TABLES totals READ", "FLUSH TABLES WITH READ LOCK"

// holdLock returns a session of the first node that has executed statement.
func (k *takeover) holdLock(statement string) *sql.Conn {
	holder := k.openSession(k.connect(k.Nodes[0]))
	clustertest.Execute(k.t, holder, statement)
	return holder
}

func requireLocksLost(t *testing.T, holder *sql.Conn) {
	t.Helper()
	_, err := holder.ExecContext(t.Context(), "SELECT * FROM totals")
	require.EqualValues(t, 1152, sqlclient.GetErrorNumber(err), err)
}

func TestStreamWaitsForTableLocks(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.execute("CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2)", "INSERT INTO totals VALUES (2, 7)",
		"ALTER TABLE totals ADD FOREIGN KEY (id) REFERENCES parents (id) ON DELETE CASCADE", "CREATE TABLE blobs (id SERIAL, content LONGBLOB)")
	k.follow()
	const update, read = "UPDATE totals SET entry_count = entry_count + 1", "SELECT SUM(entry_count) FROM totals"
	for _, statements := range [][]string{
		{lockTotals, update},
		{lockGlobally, update},
		{lockGlobally, "CREATE USER reader"},
		{lockTotals, "DELETE FROM parents WHERE id = 2"},
		{lockTotals, "BEGIN", update, "INSERT INTO blobs (content) SELECT REPEAT('a', 1 << 20) FROM mysql.help_topic LIMIT 40", "COMMIT"},
		{lockTotals, "TRUNCATE totals"},
	} {
		holder := k.holdLock(statements[0])
		expected, position := queryValue(t, holder, read), k.readAppliedSet().String()
		k.execute(statements[1:]...)
		status := k.waitForStatus(func(status migration.Status) bool {
			return status.AppliedGTIDSet != position || status.Stream != nil && len(status.Stream.BlockingConnectionIDs) > 0
		})
		require.Equal(t, position, status.AppliedGTIDSet, statements)
		require.Equal(t, expected, queryValue(t, holder, read), statements)
		require.Equal(t, queryValue(t, holder, "SELECT CONNECTION_ID()"), strconv.FormatUint(status.Stream.BlockingConnectionIDs[0], 10))
		require.Contains(t, k.RunCLI("migrate", "status"), "Stream waits for")
		clustertest.Execute(t, holder, "UNLOCK TABLES")
		k.waitUntilApplied()
	}

	holder := k.holdLock(lockTotals)
	k.execute("DROP TABLE blobs", "INSERT INTO parents VALUES (3)")
	k.requireCaughtUp()
	require.Equal(t, "0", queryValue(t, holder, "SELECT COUNT(*) FROM totals"))
	k.RunCLI("migrate", "recopy", "--tables", "shop.totals")
	k.requireRecopied()
	requireLocksLost(t, holder)
}

func TestTableLocksOutlastNeitherRetentionNorFreeze(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.execute("SET GLOBAL binlog_expire_logs_seconds = 2")
	for _, statement := range []string{lockTotals, lockGlobally} {
		holder := k.holdLock(statement)
		k.writeEntries(k.source, 1)
		k.requireCaughtUp()
		requireLocksLost(t, holder)
	}
	k.execute("SET GLOBAL binlog_expire_logs_seconds = DEFAULT")

	holder := k.holdLock(lockTotals)
	k.armFailpoint("cutover-before-fence", failpoint.StopAction)
	waitForCutover := k.startCLI("migrate", "cutover")
	k.waitForFailpoint("cutover-before-fence")
	k.writeEntries(k.source, 1)
	// The first SIGCONT may precede the failpoint's SIGSTOP.
	clustertest.WaitUntil(t, func() error {
		require.NoError(t, k.Nodes[0].Signal(syscall.SIGCONT))
		if queryValue(t, k.source, "SELECT @@super_read_only") != "1" {
			return errors.New("the source is not fenced")
		}
		return nil
	})
	output, err := waitForCutover()
	require.NoError(t, err, output)
	k.requireSameData()

	k.RunCLI("migrate", "rollback")
	k.writeEntries(k.source, 1)
	k.waitUntilApplied()
	requireLocksLost(t, holder)

	holder = k.holdLock(lockGlobally)
	k.writeEntries(k.source, 1)
	k.RunCLI("migrate", "cutover")
	k.requireSameData()
	requireLocksLost(t, holder)
}
