package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

func waitForVoters(t *testing.T, cluster *clustertest.Cluster, expectedCount int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		members := cluster.Status().Nodes
		if len(members) != expectedCount || slices.ContainsFunc(members, func(member consensus.MemberStatus) bool {
			return member.Role != consensus.RoleFollower && member.Role != consensus.RoleLeader
		}) {
			return fmt.Errorf("expected %d voters, actual %+v", expectedCount, members)
		}
		return nil
	})
}

func TestWritesAreRefusedWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 5)
	leader, followers := cluster.Leader(), cluster.Followers()
	clustertest.Execute(t, clustertest.Connect(t, leader.Endpoint, ""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
	for _, follower := range followers[1:] {
		require.NoError(t, follower.Kill(t.Context()))
	}
	// Until the leader notices, a write can be appended to its log, and then has an unknown outcome.
	clustertest.WaitUntil(t, func() error {
		if status, err := cluster.Admin().GetStatus(t.Context()); err != nil || status.Leader != "" {
			return fmt.Errorf("leader %q, error %w", status.Leader, err)
		}
		return nil
	})
	for _, survivor := range []sqlclient.Endpoint{leader.Endpoint, followers[0].Endpoint} {
		for _, statement := range []string{"INSERT INTO d.t VALUES (1)", "SELECT * FROM d.t"} {
			_, err := clustertest.Connect(t, survivor, "").ExecContext(clustertest.NewContext(t), statement)
			require.EqualValues(t, 1290, sqlclient.GetErrorNumber(err), "%s: %v", statement, err)
		}
	}
	require.Contains(t, cluster.RunCLI("status"), "No leader")

	cluster.StartNodes()
	ids, err := sqlclient.QueryColumn(t.Context(), clustertest.Connect(t, leader.Endpoint, ""), "SELECT id FROM d.t")
	require.NoError(t, err)
	require.Empty(t, ids)
}

func TestRollingRestartLosesNoWrite(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 5)
	traffic := startTraffic(t, cluster.Endpoints()...)
	for _, node := range cluster.Nodes {
		members := cluster.RunCLI("member", "transfer-leader", node.Address)
		require.Equal(t, 1, strings.Count(members, "leader"), members)
		traffic.waitForProgress()
		require.NoError(t, node.Stop(clustertest.NewContext(t)))
		traffic.waitForProgress()
		cluster.StartNodes()
	}
	traffic.stopAndCheck(cluster.Endpoints()...)
	t.Logf("unknown outcomes: %d", traffic.ledger.History().Count(workload.Unknown))
	cluster.RunCLI("member", "check")
}

func TestMembersAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	traffic := startTraffic(t, cluster.Endpoints()...)

	added := cluster.AppendNode("--memory=1GiB", "--witness-dir", t.TempDir())
	require.NoError(t, added.Start(t.Context()))
	cluster.RunCLI("member", "add", cluster.GetPeerAddress(3))
	waitForVoters(t, cluster, 4)

	removed := cluster.Nodes[0]
	cluster.RunCLI("member", "transfer-leader", removed.Address)
	cluster.RunCLI("member", "remove", removed.Address)
	waitForVoters(t, cluster, 3)
	require.NoError(t, removed.WaitUntilStopped(clustertest.NewContext(t)))
	require.Contains(t, removed.ReadLogTail(), "removed from the cluster")
	require.NotContains(t, cluster.RunCLI("member", "list"), removed.Address)

	wiped := cluster.Nodes[1]
	require.NoError(t, wiped.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(wiped.DataDirectory))
	clustertest.Restart(t, wiped)
	waitForVoters(t, cluster, 3)

	traffic.waitForProgress()
	traffic.stopAndCheck(cluster.Endpoints()[1:]...)
	cluster.RunCLI("member", "check")
}

func TestDataDirectoryInUseIsRefused(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	requireCLIFailure(t, "in use by another process", "upstream", "--data-dir", upstream.DataDirectory, "--listen", "127.0.0.1:0")
}

func TestTrustDiskIsRefusedInAConfigurationFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "transload.toml")
	require.NoError(t, os.WriteFile(path, []byte("trust-disk = true\n"), 0o600))
	requireCLIFailure(t, "would apply to every start", "node", "--config", path)
}

func TestMemberAddRejectsASQLAddress(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	output, err := cluster.TryCLI("member", "add", cluster.Nodes[1].Address)
	require.Error(t, err)
	require.Contains(t, output, "pass its peer address")
	require.Len(t, cluster.Status().Nodes, 3)
}

func TestUnopenableLockFileIsNotReportedAsInUse(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "LOCK"), 0o700))
	requireCLIFailure(t, "lock data directory", "upstream", "--data-dir", directory, "--listen", "127.0.0.1:0")
}
