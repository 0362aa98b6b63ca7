//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func TestLoadFromAReplica(t *testing.T) {
	t.Parallel()
	primary, replica := mysqltest.Start(t), mysqltest.Start(t)
	k := newTakeover(t, primary.Endpoint, 1)
	replicaPool, loadFrom := replica.Connect(t, ""), "--load-from="+replica.FormatURL()
	k.createLedger()
	k.execute("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)",
		"INSERT INTO notes WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT n, REPEAT('x', 1000) FROM s")
	requireStartRejection := func(expectedText string) {
		k.requireRejection(expectedText, "migrate", "start", "--source", primary.FormatURL(), loadFrom)
	}
	waitForReplica := func() {
		require.Equal(t, "0", queryValue(t, replicaPool, fmt.Sprintf("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 100)", readExecutedSet(t, k.source))))
	}
	startThrottledLoad := func() {
		k.startMigration(loadFrom, "--max-rate", "20KiB")
		k.waitForStatus(func(status migration.Status) bool { return status.Load != nil && status.Load.CopiedRows > 0 })
		k.RunCLI("migrate", "pause")
		k.RunCLI("migrate", "throttle", "--max-rate", "0")
	}

	requireStartRejection("gtid_executed is empty")
	clustertest.Execute(t, replicaPool, fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'root', "+
		"SOURCE_PASSWORD = '%s', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", primary.Port, mysqltest.Password),
		"CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = (shop.notes)", "SET GLOBAL replica_preserve_commit_order = OFF")
	requireStartRejection("REPLICATE_IGNORE_TABLE")
	requireStartRejection("replica_preserve_commit_order")
	clustertest.Execute(t, replicaPool, "CHANGE REPLICATION FILTER REPLICATE_IGNORE_TABLE = ()", "SET GLOBAL replica_preserve_commit_order = ON", "START REPLICA")
	waitForReplica()

	// The load spans two positions of the replica, and does not read the source's rows.
	resumeScans := k.suspendBackgroundScans()
	startThrottledLoad()
	k.writeEntries(k.source, 20)
	k.execute("UPDATE notes SET body = 'changed' WHERE id % 2")
	waitForReplica()
	k.RunCLI("migrate", "resume")
	k.waitForStatus(func(status migration.Status) bool { return status.IsCaughtUp() && status.UnreadableTableCount > 0 })
	const listReads = "SELECT IFNULL(GROUP_CONCAT(DIGEST_TEXT), '') FROM performance_schema.events_statements_summary_by_digest WHERE DIGEST_TEXT LIKE 'SELECT%`notes`%ORDER BY%'"
	require.Empty(t, queryValue(t, k.source, listReads))
	require.NotEmpty(t, queryValue(t, replicaPool, listReads))
	k.writeEntries(k.source, 20)
	k.RunCLI("migrate", "verify")
	resumeScans()
	k.RunCLI("migrate", "wait")
	require.Equal(t, "mysql://root@"+replica.Address, k.Status().Migration.LoadFrom)

	// The verification reads the source, and not the equal replica.
	k.executeUnlogged("UPDATE notes SET body = 'drifted' WHERE id = 2")
	k.requireRejection("differs", "migrate", "verify")
	k.executeUnlogged("UPDATE notes SET body = REPEAT('x', 1000) WHERE id = 2")
	k.RunCLI("migrate", "abort", "--discard")

	// A stopped replica is a restored backup.
	clustertest.Execute(t, replicaPool, "STOP REPLICA")
	k.writeEntries(k.source, 20)
	k.execute("ALTER TABLE notes ADD title INT", "DELETE FROM notes WHERE id > 900")
	k.follow(loadFrom)
	k.RunCLI("migrate", "verify", "--from-source")
	k.RunCLI("migrate", "abort", "--discard")

	// After a write on the replica, the load continues from the source.
	startThrottledLoad()
	clustertest.Execute(t, replicaPool, "UPDATE shop.notes SET body = 'errant'")
	k.RunCLI("migrate", "resume")
	k.waitForFailure("which the source has not executed")
	k.requireRejection("which the source has not executed", "migrate", "resume", loadFrom)
	k.RunCLI("migrate", "resume", "--load-from", "none")
	k.RunCLI("migrate", "wait")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")
	k.requireOnlyClusterWritable()
}
