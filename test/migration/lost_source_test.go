package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestSourceIsLostDuringCutover(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.requireRejection("no migration is recorded", "migrate", "promote", "--external-fence")
	k.follow()
	k.requireRejection("is running", "migrate", "promote", "--external-fence")
	k.RunCLI("migrate", "verify") // The first scan must not use up the short timeout.
	k.armFailpoint("cutover-before-fence", failpoint.StopAction)
	wait := k.startCLI("migrate", "cutover", "--timeout", "4s")
	k.waitForFailpoint("cutover-before-fence")
	require.NoError(t, upstream.Kill(t.Context()))
	output, err := k.continueStoppedNode(wait)
	require.Error(t, err, output)
	require.Contains(t, output, "abort --source-is-stopped")

	k.RunCLI("migrate", "abort", "--source-is-stopped")
	require.Equal(t, migration.PhaseFollowing, k.Status().Migration.Phase)
	k.requireRejection("--external-fence", "migrate", "promote", "--source-is-stopped")
	require.EqualValues(t, errorReadOnly, tryWrite(t, k.connect(k.Nodes[0])))
	k.RunCLI("migrate", "promote", "--external-fence")
	require.Zero(t, tryWrite(t, k.connect(k.Nodes[0])))

	clustertest.Restart(t, upstream)
	k.source = clustertest.Connect(t, upstream.Endpoint, database)
	k.waitForSourceFence()
	k.requireOnlyClusterWritable()
}

func TestPromotionKeepsTransactionsThatWaitForATableLock(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify")
	cluster := k.connect(k.Nodes[0])
	holder := k.openSession(cluster)
	clustertest.Execute(t, holder, "LOCK TABLES entries READ")
	k.execute("INSERT INTO entries (note) VALUES ('received')")
	k.waitForStatus(func(status migration.Status) bool {
		return status.Stream != nil && len(status.Stream.BlockingConnectionIDs) > 0
	})
	require.NoError(t, upstream.Kill(t.Context()))
	k.requireRejection("wait for the table locks", "migrate", "promote", "--external-fence")
	clustertest.Execute(t, holder, "UNLOCK TABLES")
	clustertest.WaitUntil(t, func() error { return cluster.QueryRow("SELECT 1 FROM entries").Scan(new(int)) })
	k.RunCLI("migrate", "promote", "--external-fence")
}

func TestPromotionKeepsTheCounterOfDeletedRows(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify")
	k.execute("BEGIN", "INSERT INTO entries VALUES (), ()", "DELETE FROM entries", "UPDATE totals SET entry_count = 2", "COMMIT")
	k.requireCaughtUp()
	require.NoError(t, upstream.Kill(t.Context()))
	k.RunCLI("migrate", "promote", "--external-fence")
	cluster := k.connect(k.Nodes[0])
	require.Zero(t, tryWrite(t, cluster))
	require.Equal(t, "3", queryValue(t, cluster, "SELECT id FROM entries"))
}

func TestPromotionKeepsATransactionThatIsSlowToApply(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify")
	name := fmt.Sprintf("follow-resolved-%s:%d", queryValue(t, k.source, "SELECT @@server_uuid"), readExecutedSet(t, k.source).Count()+1)
	k.armFailpoint(name, failpoint.WaitAction)
	k.execute("INSERT INTO entries (note) VALUES ('received')")
	k.waitForFailpoint(name)
	require.NoError(t, upstream.Kill(t.Context()))
	k.requireRejection("still applying received transactions", "migrate", "promote", "--external-fence")
	k.releaseFailpoint(name)
	k.RunCLI("migrate", "promote", "--external-fence")
	require.Equal(t, "received", queryValue(t, k.connect(k.Nodes[0]), "SELECT note FROM entries"))
}

func TestPromotionRequiresConsentToKnownLoss(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.suspendBackgroundScans()
	k.follow()
	k.RunCLI("migrate", "pause")
	k.writeEntries(k.source, 3)
	missing := readExecutedSet(t, k.source).Subtract(k.readAppliedSet()).String()
	k.waitForStatus(func(status migration.Status) bool { return status.Stream.LagTransactions == 3 })
	require.NoError(t, upstream.Kill(t.Context()))
	k.requireRejection(missing, "migrate", "promote", "--external-fence", "--accept-differences")
	clustertest.Restart(t, k.Nodes[0])
	k.requireRejection(missing, "migrate", "promote", "--external-fence", "--accept-differences")
	k.requireRejection("`shop`.`entries` is unchecked", "migrate", "promote", "--external-fence", "--accept-data-loss")
	require.EqualValues(t, errorReadOnly, tryWrite(t, k.connect(k.Nodes[0])))
	require.Contains(t, k.RunCLI("migrate", "promote", "--external-fence", "--accept-differences", "--accept-data-loss"), missing)
}

func TestPromotionRequiresConsentIfTheLeaderHasNotSeenTheSource(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	require.NoError(t, k.Nodes[0].Kill(t.Context()))
	k.writeEntries(k.source, 1)
	require.NoError(t, upstream.Kill(t.Context()))
	k.StartNodes()
	k.requireRejection("was not following the source", "migrate", "promote", "--external-fence", "--accept-differences")
}

func TestWaitCoversTheSourcesEarlierTransactions(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "verify")
	holder := k.openSession(k.connect(k.Leader()))
	clustertest.Execute(t, holder, "LOCK TABLES entries READ")
	k.execute("INSERT INTO entries (note) VALUES ('blocked')")
	k.requireRejection("catching up", "migrate", "wait", "--timeout", "2s") // The lag is under a second at first.
	clustertest.Execute(t, holder, "UNLOCK TABLES")
	k.RunCLI("migrate", "wait")
	require.Equal(t, "1", queryValue(t, k.connect(k.Leader()), "SELECT COUNT(*) FROM entries WHERE note = 'blocked'"))
}
