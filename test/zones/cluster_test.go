// Package zones tests zones, non-voters and the restart after a power loss, on real processes.
package zones

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// shortTimeoutFlag shortens the periods that scale with the election timeout.
const shortTimeoutFlag = "--election-timeout=300ms"

// newCluster describes a cluster with one node for each element of zones.
func newCluster(t *testing.T, zones []string, nodeArguments ...string) *clustertest.Cluster {
	cluster := clustertest.New(t, len(zones), nodeArguments...)
	for index, node := range cluster.Nodes {
		node.Arguments = append(node.Arguments, "--zone", zones[index])
	}
	return cluster
}

func execute(t *testing.T, node *localcluster.Process, statements ...string) {
	t.Helper()
	clustertest.Execute(t, clustertest.Connect(t, node.Endpoint, ""), statements...)
}

func createTable(t *testing.T, node *localcluster.Process) {
	t.Helper()
	execute(t, node, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, content LONGBLOB)")
}

func insertRow(t *testing.T, node *localcluster.Process, id int) {
	t.Helper()
	execute(t, node, fmt.Sprintf("INSERT INTO d.t (id) VALUES (%d)", id))
}

func requireRowCount(t *testing.T, node *localcluster.Process, expected int) {
	t.Helper()
	var actual int
	require.NoError(t, clustertest.Connect(t, node.Endpoint, "").QueryRowContext(clustertest.NewContext(t), "SELECT COUNT(*) FROM d.t").Scan(&actual))
	require.Equal(t, expected, actual, "row count on %s", node.Address)
}

func requireRejection(t *testing.T, cluster *clustertest.Cluster, expectedMessage string, arguments ...string) {
	t.Helper()
	output, err := cluster.TryCLI(arguments...)
	require.Error(t, err, output)
	require.Contains(t, output, expectedMessage)
}

func waitForMember(t *testing.T, cluster *clustertest.Cluster, node *localcluster.Process, condition func(consensus.MemberStatus) bool) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		members := cluster.Status().Nodes
		if !slices.ContainsFunc(members, func(member consensus.MemberStatus) bool {
			return member.SQLAddress == node.Address && condition(member)
		}) {
			return fmt.Errorf("member %s does not satisfy the condition: %+v", node.Address, members)
		}
		return nil
	})
}

// removeWatermarks deletes what a reboot of every machine deletes.
func removeWatermarks(t *testing.T, cluster *clustertest.Cluster) {
	for _, node := range cluster.Nodes {
		require.NoError(t, os.RemoveAll(node.Arguments[slices.Index(node.Arguments, "--witness-dir")+1]))
	}
}

func startAndWait(t *testing.T, nodes ...*localcluster.Process) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilServing(clustertest.NewContext(t)))
	}
}
