package zones

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/consensus"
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

func TestZonesAndNonVotersWaitForTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, 3)
	for _, node := range cluster.Nodes {
		node.Executable = clustertest.GetPreviousBinaryPath(t)
	}
	cluster.StartNodes()
	upgradeNode := func(node *localcluster.Process, zone string) {
		node.Executable, node.Arguments = clustertest.GetBinaryPath(t), append(node.Arguments, "--zone", zone)
		clustertest.Restart(t, node)
		waitForMember(t, cluster, node, func(member consensus.MemberStatus) bool { return member.Reachable })
	}
	upgradeNode(cluster.Nodes[0], "a")
	upgradeNode(cluster.Nodes[1], "b")
	earlier := cluster.Nodes[2]
	cluster.RunCLI("member", "transfer-leader", cluster.Nodes[0].Address)
	requireRejection(t, cluster, "upgrade every node first", "member", "prefer-zones", "a")
	requireRejection(t, cluster, "upgrade every node first", "member", "add", "--non-voter", cluster.GetPeerAddress(3))

	// This leader drops the zones when it rewrites the configuration.
	waitForMember(t, cluster, earlier, func(member consensus.MemberStatus) bool { return member.Reachable })
	cluster.RunCLI("member", "transfer-leader", earlier.Address)
	requireRejection(t, cluster, "unknown admin operation", "member", "add", "--non-voter", cluster.GetPeerAddress(3))
	cluster.RunCLI("member", "add", cluster.GetPeerAddress(3))

	upgradeNode(earlier, "c")
	for _, node := range cluster.Nodes {
		waitForMember(t, cluster, node, func(member consensus.MemberStatus) bool { return member.Zone != "" })
	}
	cluster.RunCLI("member", "prefer-zones", "a")
}
