package migration_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

// getLastGTID returns the last transaction of a server that has no other UUID in its history.
func getLastGTID(t *testing.T, queryer sqlclient.Queryer) (last gtid.GTID) {
	t.Helper()
	for source, interval := range readExecutedSet(t, queryer).Intervals() {
		last = gtid.GTID{Source: source, Number: interval.Last}
	}
	return last
}

// The leader has read 500 transactions, and dies when exactly 200 are committed.
func TestLeaderCrashResumesFromCommittedGTIDSet(t *testing.T) {
	k := newUpstreamTakeover(t, 5)
	link := k.addProxy()
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "pause")
	k.writeEntries(k.source, 200)
	committed, crashPoint := readExecutedSet(t, k.source), "follow-committed-"+getLastGTID(t, k.source).String()
	k.writeEntries(k.source, 300)

	leader := k.Leader()
	k.armFailpoint(crashPoint, "stop")
	k.RunCLI("migrate", "resume")
	k.waitForFailpoint(crashPoint)
	// The successor cannot reach the source, so its state can be inspected.
	link.SetCondition(proxy.FromTarget, proxy.Condition{Blocked: true})
	require.NoError(t, leader.Kill(t.Context()))
	successor := k.connect(k.Leader())
	require.Equal(t, "200", queryValue(t, successor, "SELECT entry_count FROM totals"))
	require.Equal(t, "200", queryValue(t, successor, "SELECT COUNT(*) FROM entries"))
	require.Equal(t, committed.String(), readExecutedSet(t, successor).String())

	link.SetCondition(proxy.FromTarget, proxy.Condition{})
	k.StartNodes()
	k.requireCaughtUp()
	require.Equal(t, "500", queryValue(t, successor, "SELECT entry_count FROM totals"))
}

// The backlog fills several batches, which travel as files and change the same rows and index entries.
func TestBacklogSurvivesLeaderCrash(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.execute("CREATE TABLE wide (id INT AUTO_INCREMENT PRIMARY KEY, version INT NOT NULL, payload TEXT, KEY (version))")
	k.follow()
	k.RunCLI("migrate", "pause")
	var crashPoint string
	for round := range 120 {
		k.execute("BEGIN", "INSERT INTO wide (version, payload) VALUES "+strings.Repeat("(0, REPEAT('x', 20000)), ", 24)+"(0, '')",
			"UPDATE wide SET version = version + 1 WHERE id <= 10", fmt.Sprintf("DELETE FROM wide WHERE id = %d", 11+round*3), "COMMIT")
		if round == 100 {
			crashPoint = "follow-resolved-" + getLastGTID(t, k.source).String()
		}
	}
	leader := k.Leader()
	k.armFailpoint(crashPoint, "")
	k.RunCLI("migrate", "resume")
	k.waitForFailpoint(crashPoint)
	clustertest.Restart(t, leader)
	k.requireCaughtUp()
	k.RunCLI("migrate", "verify")
}

func TestUpstreamTransactionsAreNotAppliedWithoutQuorum(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.createLedger()
	k.writeEntries(k.source, 10)
	k.follow()
	k.requireCaughtUp()
	leader, applied := k.Leader(), readExecutedSet(t, k.source)
	session := k.openSession(k.connect(leader))
	clustertest.Execute(t, session, "SET transload_read_consistency = 'local'")
	for _, follower := range k.Followers() {
		require.NoError(t, follower.Kill(t.Context()))
	}
	k.writeEntries(k.source, 20)

	// A linearizable read fails only after the leader has had time to receive the transactions.
	clustertest.WaitUntil(t, func() error {
		if _, err := k.connect(leader).ExecContext(t.Context(), "SELECT COUNT(*) FROM entries"); sqlclient.GetErrorNumber(err) != errorReadOnly {
			return errors.Join(errors.New("the read was not refused"), err)
		}
		return nil
	})
	require.Equal(t, "10", queryValue(t, session, "SELECT entry_count FROM totals"))
	require.Equal(t, applied.String(), readExecutedSet(t, session).String())

	k.StartNodes()
	k.requireCaughtUp()
}

func TestLoadIntoNonEmptyClusterIsRefused(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.createLedger()
	pool := clustertest.Connect(t, k.Leader().Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE other", "CREATE TABLE other.t (id INT PRIMARY KEY)", "INSERT INTO other.t VALUES (7)")
	k.requireRejection("the cluster is not empty", "migrate", "start", "--source", k.sourceEndpoint.FormatURL())
	require.Equal(t, migration.PhaseNone, k.Status().Migration.Phase)
	require.Equal(t, "7", queryValue(t, pool, "SELECT id FROM other.t"))

	clustertest.Execute(t, pool, "DROP DATABASE other")
	k.follow()
	k.requireCaughtUp()
}

// waitForPurge writes until the source has purged required.
func (k *takeover) waitForPurge(required gtid.GTID) {
	clustertest.WaitUntil(k.t, func() error {
		k.writeEntries(k.source, 1)
		purged, err := gtid.Parse(queryValue(k.t, k.source, "SELECT @@global.gtid_purged"))
		if err == nil && !purged.Contains(required) {
			return fmt.Errorf("gtid_purged is %q", purged)
		}
		return err
	})
}

func TestPurgedPositionStopsTheStream(t *testing.T) {
	k := newUpstreamTakeover(t, 3, "--retention", "2s")
	link := k.addProxy()
	k.createLedger()
	k.follow()
	k.requireCaughtUp()
	applied := k.readAppliedSet()

	link.SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
	link.DropConnections()
	k.writeEntries(k.source, 1)
	firstMissing := getLastGTID(t, k.source)
	k.waitForPurge(firstMissing)
	link.SetCondition(proxy.ToTarget, proxy.Condition{})

	output := k.waitForFailure("has purged transactions")
	require.Contains(t, output, "missing "+firstMissing.String())
	require.Contains(t, output, "transload migrate abort --discard")
	require.Equal(t, applied.String(), k.readAppliedSet().String())
	k.requireRejection("has purged transactions", "migrate", "cutover")
	k.requireRejection("has purged transactions", "migrate", "resume")

	// The stop survives a leader change, and the remedy works.
	k.KillLeader()
	k.StartNodes()
	k.requireRejection("has purged transactions", "migrate", "wait")
	k.RunCLI("migrate", "abort", "--discard")
	k.follow()
	k.requireCaughtUp()
}

// The position at which the load ended is purged long before the restart.
func TestRestartUsesOnlyTheCommittedPosition(t *testing.T) {
	k := newUpstreamTakeover(t, 1, "--retention", "2s")
	k.createLedger()
	k.follow()
	k.writeEntries(k.source, 1)
	k.waitForPurge(getLastGTID(t, k.source))
	k.requireCaughtUp()
	clustertest.Restart(t, k.Nodes[0])
	k.startMigration()
	k.waitForStatus(migration.Status.IsCaughtUp)
	k.writeEntries(k.source, 5)
	k.requireCaughtUp()
}

// The connection breaks at arbitrary bytes of multi-row transactions.
func TestDroppedConnectionsLoseAndRepeatNothing(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	link := k.addProxy()
	k.execute("CREATE TABLE wide (id INT PRIMARY KEY, version INT NOT NULL, payload TEXT)")
	for id := range 10 {
		k.execute(fmt.Sprintf("INSERT INTO wide VALUES (%d, 0, REPEAT('x', 20000))", id))
	}
	k.follow()
	pool := k.connect(k.Nodes[0])
	link.SetCondition(proxy.FromTarget, proxy.Condition{Delay: 2 * time.Millisecond})
	const transactionCount = 40
	for range transactionCount {
		k.execute("UPDATE wide SET version = version + 1")
	}
	dropCount := 0
	for previous := ""; previous != strconv.Itoa(transactionCount); {
		clustertest.WaitUntil(t, func() error {
			require.Equal(t, "1", queryValue(t, pool, "SELECT COUNT(DISTINCT version) FROM wide"), "a transaction is partly visible")
			version := queryValue(t, pool, "SELECT MIN(version) FROM wide")
			if version == previous {
				return errors.New("no progress after version " + previous)
			}
			previous = version
			return nil
		})
		link.DropConnections()
		dropCount++
	}
	t.Logf("dropped the connection %d times", dropCount)
	k.requireCaughtUp()
}

func TestStatusReportsLagAndPurgeMargin(t *testing.T) {
	k := newUpstreamTakeover(t, 1, "--retention", "1h")
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "pause")
	k.writeEntries(k.source, 25)
	status := k.waitForStatus(func(status migration.Status) bool {
		return status.Stream != nil && status.Stream.LagTransactions == 25 && status.Stream.LagSeconds > 1
	})
	require.False(t, status.IsCaughtUp())
	require.InDelta(t, 3600-status.Stream.LagSeconds, *status.Stream.PurgeMarginSeconds, 0.001)
	require.NotContains(t, k.RunCLI("status", "--json"), clustertest.Password)
	k.requireRejection("paused", "migrate", "cutover")

	k.RunCLI("migrate", "resume")
	k.waitForStatus(func(status migration.Status) bool { return status.IsCaughtUp() && status.Stream.LagTransactions == 0 })
	k.requireSameData()
}

func TestFrozenSourceIsNotReportedAsCaughtUp(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	require.NoError(t, upstream.Signal(syscall.SIGSTOP))
	k.waitForStatus(func(status migration.Status) bool { return !status.IsCaughtUp() && !status.Stream.Connected })
	clustertest.Restart(t, upstream)
	k.source = clustertest.Connect(t, upstream.Endpoint, database)
	k.writeEntries(k.source, 3)
	k.requireCaughtUp()
}

func TestAbortKeepsThePositionUntilItIsDiscarded(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.requireRejection("no migration is recorded", "migrate", "abort")
	k.createLedger()
	k.follow()
	k.requireRejection("the cluster is not empty", "migrate", "start", "--source", k.sourceEndpoint.FormatURL(), "--databases", database)
	k.RunCLI("migrate", "abort")
	applied := k.readAppliedSet()
	k.requireOnlySourceWritable()
	require.Equal(t, migration.PhaseAborted, k.Status().Migration.Phase)
	require.Equal(t, applied.String(), k.readAppliedSet().String())

	k.follow()
	k.requireCaughtUp()

	k.RunCLI("migrate", "abort", "--discard")
	require.Equal(t, migration.PhaseNone, k.Status().Migration.Phase)
	require.True(t, k.readAppliedSet().IsEmpty())
	clustertest.Execute(t, clustertest.Connect(t, k.Nodes[0].Endpoint, ""), "CREATE DATABASE "+database)
}
