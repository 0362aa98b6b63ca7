package zones

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// waitForAwaitedMembers returns once the status names exactly the nodes with nodeIndexes.
func waitForAwaitedMembers(t *testing.T, cluster *clustertest.Cluster, nodeIndexes ...int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		status, err := cluster.Admin().GetStatus(t.Context())
		if err == nil && !slices.EqualFunc(status.Reporter.AwaitedMembers, nodeIndexes, func(member consensus.AwaitedMember, index int) bool {
			return member.PeerAddress == cluster.GetPeerAddress(index)
		}) {
			return fmt.Errorf("awaited members: expected nodes %v, actual %+v", nodeIndexes, status.Reporter.AwaitedMembers)
		}
		return err
	})
}

// waitForRejection allows for a node that answers its peers before its SQL clients.
func waitForRejection(t *testing.T, cluster *clustertest.Cluster, expectedMessage string, arguments ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		output, err := cluster.TryCLI(append([]string{"member", "proceed-without"}, arguments...)...)
		if require.Error(t, err, output); !strings.Contains(output, expectedMessage) {
			return fmt.Errorf("output: expected %q, actual %q", expectedMessage, output)
		}
		return nil
	})
}

func TestMajorityProceedsWithoutADeadMachineOnRequest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, "--single-machine")
	current, outdated, dead := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	createTable(t, current)
	requireRejection(t, cluster, "the cluster has a leader", "member", "proceed-without", dead.Address, "--accept-risk")

	// One survivor returns with an old copy, so the other must win the election.
	require.NoError(t, outdated.Stop(t.Context()))
	oldCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, exec.Command("cp", "-a", outdated.DataDirectory, oldCopy).Run())
	clustertest.Restart(t, outdated)
	for id := range 10 {
		insertRow(t, current, id)
	}
	requireRowCount(t, current, 10)
	lastIndex := cluster.Status().Reporter.CommitIndex
	waitForMember(t, cluster, current, func(member consensus.MemberStatus) bool { return member.LastIndex >= lastIndex })
	require.NoError(t, cluster.Kill(t.Context()))
	removeWatermarks(t, cluster)
	require.NoError(t, os.RemoveAll(outdated.DataDirectory))
	require.NoError(t, os.Rename(oldCopy, outdated.DataDirectory))

	require.NoError(t, outdated.Start(t.Context()))
	waitForAwaitedMembers(t, cluster, 0, 2)
	waitForRejection(t, cluster, "would still wait for 1 other voters", current.Address, dead.Address, "--accept-risk")
	require.NoError(t, current.Start(t.Context()))
	waitForAwaitedMembers(t, cluster, 2)
	waitForRejection(t, cluster, "acknowledged writes that only it and the dead machines had are lost", dead.Address)
	waitForRejection(t, cluster, "is running", current.Address, dead.Address, "--accept-risk")
	waitForRejection(t, cluster, "no member has the address", cluster.GetPeerAddress(5), "--accept-risk")
	waitForAwaitedMembers(t, cluster, 2)
	output := cluster.RunCLI("status")
	require.Contains(t, output, cluster.GetPeerAddress(2)+": connection refused")
	require.Contains(t, output, "`transload member proceed-without "+cluster.GetPeerAddress(2)+"`")
	t.Log(output)

	t.Log(cluster.RunCLI("member", "proceed-without", cluster.GetPeerAddress(2), "--accept-risk"))
	insertRow(t, outdated, 10)
	requireRowCount(t, outdated, 11)

	// The next power loss needs another decision.
	require.NoError(t, cluster.Kill(t.Context()))
	removeWatermarks(t, cluster)
	require.NoError(t, current.Start(t.Context()))
	require.NoError(t, outdated.Start(t.Context()))
	waitForAwaitedMembers(t, cluster, 2)
	cluster.StartNodes()
	requireRowCount(t, dead, 11)
	cluster.RunCLI("member", "check")
}
