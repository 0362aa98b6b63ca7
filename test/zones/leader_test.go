package zones

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func waitForLeader(t *testing.T, cluster *clustertest.Cluster, expected *localcluster.Process) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if actual := cluster.Leader(); actual != expected {
			return fmt.Errorf("leader: expected %s, actual %s", expected.Address, actual.Address)
		}
		return nil
	})
}

func waitForWarnings(t *testing.T, cluster *clustertest.Cluster, expected ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if actual := cluster.Status().Warnings; !slices.Equal(expected, actual) {
			return fmt.Errorf("warnings: expected %q, actual %q", expected, actual)
		}
		return nil
	})
}

func TestLeadershipFollowsThePreferredZones(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, []string{"a", "b", "c"}, shortTimeoutFlag)
	cluster.StartNodes()
	createTable(t, cluster.Nodes[0])
	cluster.RunCLI("member", "transfer-leader", cluster.Nodes[0].Address)
	requireRejection(t, cluster, `no voter is in zone "d"`, "member", "prefer-zones", "d")
	requireRejection(t, cluster, "listed twice", "member", "prefer-zones", "c", "c")
	requireRejection(t, cluster, "either zones or --none", "member", "prefer-zones")

	require.Contains(t, cluster.RunCLI("member", "prefer-zones", "c", "b"), "Preferred leader zones: c, b.")
	waitForLeader(t, cluster, cluster.Nodes[2])
	require.NoError(t, cluster.Nodes[2].Kill(t.Context()))
	waitForLeader(t, cluster, cluster.Nodes[1])
	insertRow(t, cluster.Nodes[0], 1)
	cluster.StartNodes()
	waitForLeader(t, cluster, cluster.Nodes[2])
	requireRowCount(t, cluster.Nodes[2], 1)
	require.NotContains(t, cluster.RunCLI("member", "prefer-zones", "--none"), "Preferred")
}

func TestStatusWarnsOfAZoneWhoseLossStopsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, []string{"a", "a", "b"})
	cluster.StartNodes()
	require.Contains(t, cluster.RunCLI("status"), "Warning: the loss of zone a would stop the cluster: fewer than 2 of the 3 voters are in other zones.")

	moved := cluster.Nodes[1]
	moved.Arguments = append(moved.Arguments, "--zone", "c")
	clustertest.Restart(t, moved)
	waitForWarnings(t, cluster)

	require.NoError(t, moved.Kill(t.Context()))
	waitForWarnings(t, cluster, "the loss of zone a would stop the cluster while voters in other zones are unreachable",
		"the loss of zone b would stop the cluster while voters in other zones are unreachable")
	output, err := clustertest.TryCLI(t, append(moved.Arguments, "--zone", "a b")...)
	require.Error(t, err)
	require.Contains(t, output, `zone "a b" must have`)
}
