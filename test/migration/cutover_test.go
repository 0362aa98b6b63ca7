package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

// traffic is the freight workload, on clients that have the addresses of the source and of all nodes.
type traffic struct {
	dataset *workload.Dataset
	ledger  *workload.Ledger
	run     *workload.Run
}

func (k *takeover) startTraffic() *traffic { return k.startTrafficAt(100) }

// startTrafficAt scales the data and the number of clients with the transactions per second.
func (k *takeover) startTrafficAt(rate int) *traffic {
	dataset := workload.NewDataset(1, int64(rate)*10_000)
	require.NoError(k.t, dataset.Populate(k.t.Context(), k.sourceEndpoint, func(int) {}))
	started := &traffic{dataset: dataset, ledger: workload.NewLedger(dataset)}
	endpoints := append([]sqlclient.Endpoint{k.sourceEndpoint}, k.Endpoints()...)
	started.run = dataset.Start(k.t.Context(), started.ledger, workload.Options{Endpoints: endpoints, ClientCount: 4 + rate/25, Rate: rate})
	k.t.Cleanup(started.run.Stop)
	return started
}

func (r *traffic) waitForCommits(t *testing.T) { r.waitForCommitCount(t, 20) }

func (r *traffic) waitForCommitCount(t *testing.T, commitCount int) {
	t.Helper()
	target := r.ledger.AcknowledgedCount() + commitCount
	clustertest.WaitUntil(t, func() error {
		if count := r.ledger.AcknowledgedCount(); count < target {
			return fmt.Errorf("%d transactions are acknowledged, expected %d", count, target)
		}
		return nil
	})
}

// requireExactlyOnce stops the traffic. Each endpoint must have every acknowledged transaction once, and no refused one.
func (r *traffic) requireExactlyOnce(t *testing.T, endpoints ...sqlclient.Endpoint) {
	t.Helper()
	r.waitForCommits(t)
	r.run.Stop()
	for _, endpoint := range endpoints {
		_, err := r.dataset.Check(clustertest.NewContext(t), endpoint, r.ledger.History())
		require.NoError(t, err, endpoint.Address)
	}
}

// A write that the source accepted after the cluster's first would be missing on the cluster.
func TestCutoverCompletesAfterLeaderCrashAtEachStep(t *testing.T) {
	t.Parallel()
	for _, crashPoint := range []string{"cutover-before-fence", "cutover-after-fence", "cutover-before-enable", "cutover-after-enable"} {
		t.Run(crashPoint, func(t *testing.T) {
			k := newUpstreamTakeover(t, 3)
			k.createLedger()
			clients := k.startTraffic()
			k.follow()
			leader := k.Leader()
			k.armFailpoint(crashPoint, "")
			output := k.RunCLI("migrate", "cutover", "--timeout", "2m")
			require.Contains(t, output, "no reverse stream")
			k.waitForFailpoint(crashPoint)
			clustertest.Restart(t, leader)
			k.requireOnlyClusterWritable()
			clients.requireExactlyOnce(t, k.Endpoints()...)
		})
	}
}

func TestFrozenWriteIsRejectedWhileTheSourceIsDown(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 3)
	k.createLedger()
	k.follow()
	leader, follower := k.Leader(), k.Followers()[0]
	k.armFailpoint("cutover-before-enable", failpoint.StopAction)
	go admin.CutOver.CallNode(t.Context(), leader.Endpoint, migration.CutoverRequest{Timeout: 10 * time.Minute}) //nolint:errcheck // The node dies.
	k.waitForFailpoint("cutover-before-enable")
	// Without a quorum no successor can complete the attempt before the source is down.
	require.NoError(t, follower.Kill(t.Context()))
	require.NoError(t, upstream.Kill(t.Context()))
	clustertest.Restart(t, leader)

	session := k.openSession(k.connect(k.Leader()))
	defer discardSession(session)
	_, err := session.ExecContext(t.Context(), "SET innodb_lock_wait_timeout = 3600")
	require.NoError(t, err)
	_, err = session.ExecContext(clustertest.NewContext(t), "INSERT INTO entries (note) VALUES ('frozen')")
	require.ErrorContains(t, err, "until the cutover or rollback in progress ends")
	require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(err))

	clustertest.Restart(t, follower)
	clustertest.Restart(t, upstream)
	k.waitForPhase(migration.PhaseCompleted)
	k.requireOnlyClusterWritable()
}

func TestFrozenWriteIsRejectedWhileTheSourceHangs(t *testing.T) {
	t.Parallel()
	const failpointName = "cutover-before-fence"
	upstream := clustertest.StartUpstream(t)
	k := newTakeover(t, upstream.Endpoint, 1)
	k.createLedger()
	k.follow()
	k.armFailpoint(failpointName, failpoint.WaitAction)
	waitForCutover := k.startCLI("migrate", "cutover", "--timeout", "10m")
	k.waitForFailpoint(failpointName)
	require.NoError(t, upstream.Signal(syscall.SIGSTOP))
	k.disarmFailpoint(failpointName + failpoint.WaitingSuffix)

	session := k.openSession(k.connect(k.Leader()))
	defer discardSession(session)
	clustertest.Execute(t, session, "SET innodb_lock_wait_timeout = 3600")
	_, err := session.ExecContext(clustertest.NewContext(t), "INSERT INTO entries (note) VALUES ('frozen')")
	require.NoError(t, upstream.Signal(syscall.SIGCONT))
	require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(err), err)
	_, err = waitForCutover()
	require.NoError(t, err)
	k.requireOnlyClusterWritable()
}

// The successor finds the attempt expired, and dies too while it unfences the source.
func TestExpiredCutoverUnfencesSourceAfterCrashes(t *testing.T) {
	t.Parallel()
	for _, crashPoint := range []string{"before-unfence", "after-unfence"} {
		t.Run(crashPoint, func(t *testing.T) {
			k := newUpstreamTakeover(t, 3)
			k.createLedger()
			k.follow()
			k.expireFencedAttempt(func() { k.armFailpoint(crashPoint, "") })
			k.waitForFailpoint(crashPoint)
			clustertest.WaitUntil(t, func() error { return k.Up(t.Context()) })

			require.Contains(t, k.waitForPhase(migration.PhaseFollowing).CutoverFailure, "timeout")
			k.StartNodes()
			k.requireOnlySourceWritable()
			k.requireCaughtUp()
			k.RunCLI("migrate", "cutover")
			k.requireOnlyClusterWritable()
		})
	}
}

// expireFencedAttempt kills the whole cluster while the source is fenced, calls beforeRestart, and
// starts the cluster after the attempt's timeout.
func (k *takeover) expireFencedAttempt(beforeRestart func()) {
	const timeout = 5 * time.Second
	k.RunCLI("migrate", "verify") // The first scan must not use up the short timeout.
	leader := k.Leader()
	k.armFailpoint("cutover-after-fence", failpoint.StopAction)
	followers := k.Followers()
	// CallNode does not repeat the request, as the CLI would.
	go admin.CutOver.CallNode(k.t.Context(), leader.Endpoint, migration.CutoverRequest{Timeout: timeout}) //nolint:errcheck // The node dies.
	// Without a quorum no successor can complete the attempt.
	k.waitForFailpoint("cutover-after-fence")
	expiry := time.After(timeout)
	for _, node := range append(followers, leader) {
		require.NoError(k.t, node.Kill(k.t.Context()))
	}
	require.EqualValues(k.t, errorReadOnly, tryWrite(k.t, k.source))
	<-expiry
	beforeRestart()
	for _, node := range k.Nodes {
		require.NoError(k.t, node.Start(k.t.Context()))
	}
}

// The client repeats its request after a leader change, when the attempt may already have been aborted.
func TestRepeatedRequestDoesNotRestartAbortedCutover(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.createLedger()
	k.follow()
	attemptNumber, err := k.Admin().ReadAttemptNumber(t.Context())
	require.NoError(t, err)
	k.expireFencedAttempt(func() {})
	k.waitForPhase(migration.PhaseFollowing)

	_, err = admin.CutOver.Call(t.Context(), k.Admin(), migration.CutoverRequest{AttemptNumber: attemptNumber})
	require.ErrorContains(t, err, "the cutover was aborted")
	k.requireOnlySourceWritable()
	k.RunCLI("migrate", "cutover")
	k.requireOnlyClusterWritable()
}

// A leader is paused after it has decided to unfence. When it wakes, a later attempt has completed.
func TestPausedLeaderCannotUnfenceAfterCutover(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.createLedger()
	k.follow()
	k.expireFencedAttempt(func() { k.armFailpoint("before-unfence", failpoint.StopAction) })
	k.waitForFailpoint("before-unfence")
	k.waitForPhase(migration.PhaseFollowing)
	k.RunCLI("migrate", "cutover")

	for _, node := range k.Nodes {
		require.NoError(t, node.Signal(syscall.SIGCONT))
	}
	for _, node := range k.Nodes {
		clustertest.WaitUntil(t, func() error {
			status, err := admin.GetStatus.CallNode(t.Context(), node.Endpoint, admin.Empty{})
			if err == nil && status.Migration.Phase != migration.PhaseCompleted {
				return fmt.Errorf("node %s is in phase %s", node.Address, status.Migration.Phase)
			}
			return err
		})
	}
	k.requireOnlyClusterWritable()
}

func TestCutoverIsFinal(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	k.follow()
	k.RunCLI("migrate", "cutover")
	applied := k.readAppliedSet()
	k.RunCLI("migrate", "cutover")
	k.requireRejection("phase completed", "migrate", "resume")
	k.requireRejection("the cutover has completed", "migrate", "abort", "--discard")
	k.requireRejection("the cluster is not empty", "migrate", "start", "--source", k.sourceEndpoint.FormatURL())
	k.requireRejection("there is no reverse stream", "migrate", "rollback")

	k.execute("SET GLOBAL super_read_only = OFF", "SET GLOBAL read_only = OFF", "INSERT INTO entries (note) VALUES ('late')")
	late := getLastGTID(t, k.source).String()
	clustertest.Restart(t, k.Nodes[0])
	k.waitForStatus(func(status migration.Status) bool { return status.SourceOnlyGTIDSet == late })
	k.waitForSourceFence()
	k.RunCLI("migrate", "finish")
	require.Equal(t, applied.String(), k.readAppliedSet().String())
	require.Equal(t, "0", queryValue(t, k.connect(k.Nodes[0]), "SELECT COUNT(*) FROM entries"))
}

func TestTransactionOpenAtTheFenceCannotCommit(t *testing.T) {
	checkTransactionOpenAtTheFence(t, newUpstreamTakeover(t, 1))
}

func checkTransactionOpenAtTheFence(t *testing.T, k *takeover) {
	k.createLedger()
	k.follow()
	session := k.openSession(k.source)
	clustertest.Execute(t, session, "BEGIN", "INSERT INTO entries (note) VALUES ('open')")
	k.RunCLI("migrate", "cutover")
	_, err := session.ExecContext(t.Context(), "COMMIT")
	require.EqualValues(t, errorReadOnly, sqlclient.GetErrorNumber(err), err)
	k.requireSameData()
}

func TestCutoverTakesOverAutoIncrement(t *testing.T) {
	checkAutoIncrementHandover(t, newUpstreamTakeover(t, 1))
}

func checkAutoIncrementHandover(t *testing.T, k *takeover) {
	k.createLedger()
	k.follow()
	k.writeEntries(k.source, 10)
	// The binlog shows nothing of the value 11.
	k.execute("DELETE FROM entries WHERE id > 5", "BEGIN", "INSERT INTO entries (note) VALUES ('rolled back')", "ROLLBACK",
		"SET GLOBAL sql_mode = 'ANSI_QUOTES'", "SET GLOBAL time_zone = '+03:00'")
	k.RunCLI("migrate", "cutover")
	pool := k.connect(k.Nodes[0])
	require.Zero(t, tryWrite(t, pool))
	require.Equal(t, "12", queryValue(t, pool, "SELECT MAX(id) FROM entries"))
	require.Equal(t, "ANSI_QUOTES +03:00", queryValue(t, pool, "SELECT CONCAT(@@sql_mode, ' ', @@time_zone)"))
}

func TestExternalFenceIsChecked(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	clients := k.startTraffic()
	k.follow()
	k.requireRejection("the source is not fenced", "migrate", "cutover", "--external-fence")
	k.requireOnlySourceWritable()

	k.execute("SET GLOBAL super_read_only = ON")
	k.RunCLI("migrate", "cutover", "--external-fence")
	clients.requireExactlyOnce(t, k.Endpoints()...)
}

// After a crash of all nodes, the new leader has yet to apply the entries since its last flush.
func TestNewLeaderReportsNoEarlierPhase(t *testing.T) {
	k := newUpstreamTakeover(t, 3)
	k.createLedger()
	k.follow()
	for index := range 6 {
		isPaused := index%2 == 0
		k.RunCLI("migrate", map[bool]string{true: "pause", false: "resume"}[isPaused])
		for _, node := range k.Nodes {
			require.NoError(t, node.Kill(t.Context()))
		}
		for _, node := range k.Nodes {
			require.NoError(t, node.Start(t.Context()))
		}
		ctx := clustertest.NewContext(t)
		for attempt := 0; ; attempt++ {
			require.NoError(t, ctx.Err())
			if status, err := admin.GetStatus.CallNode(ctx, k.Nodes[attempt%len(k.Nodes)].Endpoint, admin.Empty{}); err == nil && status.IsFromLeader() &&
				status.Migration.Phase != migration.PhaseUnknown {
				require.Equal(t, migration.PhaseFollowing, status.Migration.Phase)
				require.Equal(t, isPaused, status.Migration.Paused)
				break
			}
		}
	}
}

func TestSlowNewLeaderReportsAnUnknownPhase(t *testing.T) {
	k := newUpstreamTakeover(t, 1)
	k.createLedger()
	k.follow()
	require.NoError(t, k.Nodes[0].Kill(t.Context()))
	k.armFailpoint("before-apply", failpoint.WaitAction)
	require.NoError(t, k.Nodes[0].Start(t.Context()))
	k.waitForFailpoint("before-apply")
	var status admin.Status
	clustertest.WaitUntil(t, func() (err error) {
		status, err = admin.GetStatus.CallNode(clustertest.NewContext(t), k.Nodes[0].Endpoint, admin.Empty{})
		if err == nil && !status.IsFromLeader() {
			return admin.ErrNoLeader
		}
		return err
	})
	require.Equal(t, migration.PhaseUnknown, status.Migration.Phase)
	k.releaseFailpoint("before-apply")
	k.RunCLI("migrate", "cutover")
}

// releaseFailpoint ends the wait of failpoint.WaitAction.
func (k *takeover) releaseFailpoint(name string) {
	require.NoError(k.t, os.Remove(filepath.Join(k.failpointDirectory, name+failpoint.WaitingSuffix)))
}
