//go:build mysql

package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

func (k *takeover) requireSQLCannotLiftFence() {
	k.t.Helper()
	pool := k.connect(k.Leader())
	for _, statement := range []string{"SET GLOBAL read_only = OFF", "SET PERSIST super_read_only = 0", "SET @@global.super_read_only = DEFAULT"} {
		_, err := pool.ExecContext(k.t.Context(), statement)
		require.EqualValues(k.t, errorReadOnly, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
	}
	require.EqualValues(k.t, errorReadOnly, tryWrite(k.t, pool))
}

// interruptRollback pauses the only node at failpointName, calls interrupt, and requires the command to time out.
func (k *takeover) interruptRollback(failpointName string, interrupt func()) {
	k.t.Helper()
	k.waitForStatus(func(status migration.Status) bool {
		return status.ReverseStream != nil && status.ReverseStream.Running && readExecutedSet(k.t, k.source).ContainsSet(readExecutedSet(k.t, k.connect(k.Nodes[0])))
	})
	k.armFailpoint(failpointName, failpoint.StopAction)
	wait := k.startCLI("migrate", "rollback", "--timeout", "5s")
	k.waitForFailpoint(failpointName)
	interrupt()
	output, err := k.continueStoppedNode(wait)
	require.Error(k.t, err, output)
	require.Contains(k.t, output, "migrate promote")
}

// blockReverseApplier locks the source's table entries in a session that is not idle, because a rollback ends an idle holder.
func (k *takeover) blockReverseApplier() (releaseLock func()) {
	k.t.Helper()
	const sleep = "DO SLEEP(600)"
	const holder = " FROM information_schema.PROCESSLIST WHERE INFO = '" + sleep + "'"
	blocker, sleepEnd := k.openSession(k.source), make(chan struct{})
	clustertest.Execute(k.t, blocker, "LOCK TABLES entries READ")
	go func() {
		defer close(sleepEnd)
		_ = sqlclient.Execute(k.t.Context(), blocker, sleep) // MySQL may report the interruption.
	}()
	k.waitForCondition(k.source, "COUNT(*) = 1"+holder)
	return func() {
		k.execute("KILL QUERY " + queryValue(k.t, k.source, "SELECT ID"+holder))
		<-sleepEnd
		clustertest.Execute(k.t, blocker, "UNLOCK TABLES")
	}
}

func TestSQLCannotLiftRollbackFence(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	pool, releaseLock := k.connect(k.Nodes[0]), k.blockReverseApplier()
	k.writeEntries(pool, 1)
	clustertest.Execute(t, pool, "SET GLOBAL super_read_only = ON")
	wait := k.startCLI("migrate", "rollback", "--timeout", "1m")
	k.waitForPhase(migration.PhaseRollingBack)
	k.requireSQLCannotLiftFence()
	k.RunCLI("migrate", "abort")
	_, err := wait()
	require.Error(t, err)
	require.EqualValues(t, errorReadOnly, tryWrite(t, pool), "the abort lifted the operator's super_read_only")
	clustertest.Execute(t, pool, "SET GLOBAL read_only = OFF")
	releaseLock()
	k.requireOnlyClusterWritable()

	k.RunCLI("migrate", "rollback")
	k.requireSQLCannotLiftFence()
	k.requireRejection("is running", "migrate", "promote", "--external-fence")
	k.RunCLI("migrate", "finish")
	k.requireSQLCannotLiftFence()
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.requireOnlySourceWritable()
}

func TestSourceThatDiesDuringRollbackReturnsFenced(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	// The node is down while the source starts, so only the persisted fence can refuse the write.
	requireFencedRestart := func() {
		k.writeEntries(k.connect(k.Nodes[0]), 1)
		require.NoError(t, k.Nodes[0].Kill(t.Context()))
		require.NoError(t, server.Restart(t.Context()))
		k.source = server.Connect(t, database)
		require.EqualValues(t, errorReadOnly, tryWrite(t, k.source))
		k.StartNodes()
		k.requireOnlyClusterWritable()
	}

	k.interruptRollback("rollback-after-drain", server.Kill)
	k.waitForPhase(migration.PhaseRestoringSource)
	k.requireSQLCannotLiftFence()
	k.RunCLI("migrate", "promote")
	requireFencedRestart()

	// The source accepts a write, and dies before the cluster has recorded that it is writable.
	k.armFailpoint("after-unfence", failpoint.StopAction)
	k.startCLI("migrate", "rollback", "--timeout", "1m")
	k.waitForFailpoint("after-unfence")
	shared := readExecutedSet(t, k.source)
	require.Zero(t, tryWrite(t, k.source))
	sourceOnly := readExecutedSet(t, k.source).Subtract(shared).String()
	server.Kill()
	clustertest.Restart(t, k.Nodes[0])
	k.requireRejection("--source-is-stopped", "migrate", "promote")
	k.requireRejection("--accept-data-loss", "migrate", "promote", "--source-is-stopped")
	k.RunCLI("migrate", "promote", "--source-is-stopped", "--accept-data-loss")
	requireFencedRestart()
	k.waitForStatus(func(status migration.Status) bool { return status.SourceOnlyGTIDSet == sourceOnly })
	k.requireRejection("there is no reverse stream", "migrate", "rollback")
	// The first two rows came through the reverse stream. Nothing has overwritten the third.
	require.Equal(t, "entry,probe,probe", queryValue(t, k.source, "SELECT GROUP_CONCAT(note ORDER BY id) FROM entries"))
}

func TestRollbackEndsWhenTheSourceReturns(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.RunCLI("migrate", "cutover")
	k.interruptRollback("after-unfence", server.Kill)
	k.requireRejection("--external-fence", "migrate", "promote", "--source-is-stopped")
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.RunCLI("migrate", "rollback")
	k.requireOnlySourceWritable()
	k.requireNoReplicationChannel()
}

// killSourceBeforeApplying kills server when the only node has received statements and applied none of them.
func (k *takeover) killSourceBeforeApplying(server *mysqltest.Server, statements ...string) {
	k.t.Helper()
	k.RunCLI("migrate", "pause")
	k.writeEntries(k.source, 1)
	name := "follow-committed-" + getLastGTID(k.t, k.source).String()
	k.execute(statements...)
	k.armFailpoint(name, failpoint.WaitAction)
	k.RunCLI("migrate", "resume")
	k.waitForFailpoint(name)
	server.Kill()
	k.releaseFailpoint(name)
	k.waitForStatus(func(status migration.Status) bool { return status.RetryError != "" })
}

func TestPromotionKeepsTransactionsBehindDDLThatQueriesTheSource(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.killSourceBeforeApplying(server, "RENAME TABLE entries TO renamed", "CREATE TABLE created (id INT PRIMARY KEY)",
		"CREATE USER reader", "GRANT SELECT ON a_b.* TO reader", "INSERT INTO created VALUES (7)", "INSERT INTO renamed (note) VALUES ('received')")
	k.requireRejection("--external-fence", "migrate", "promote", "--accept-differences")
	k.requireRejection("must check on the source", "migrate", "promote", "--external-fence")
	k.RunCLI("migrate", "promote", "--external-fence", "--accept-differences")
	require.Equal(t, "7", queryValue(t, k.connect(k.Nodes[0]), "SELECT created.id FROM created, renamed WHERE note = 'received'"))
}

func TestPromotionIsRefusedIfAReceivedStatementNeedsTheSource(t *testing.T) {
	k, server := newRestartableTakeover(t, 1)
	k.follow()
	k.killSourceBeforeApplying(server, "SET time_zone = SYSTEM", "ALTER TABLE entries ADD added_at DATETIME DEFAULT CURRENT_TIMESTAMP")
	k.requireRejection("cannot be applied without the source", "migrate", "promote", "--external-fence", "--accept-differences")
	require.NoError(t, server.Restart(t.Context()))
	k.source = server.Connect(t, database)
	k.requireCaughtUp()
}
