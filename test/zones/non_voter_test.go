package zones

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestNonVoterServesClientsAndIsNeverPromoted(t *testing.T) {
	t.Parallel()
	watermarkDirectory := t.TempDir()
	cluster := clustertest.Start(t, 2)
	first := cluster.Nodes[0]
	createTable(t, first)
	replica := cluster.AppendNode("--memory=1GiB", "--witness-dir", watermarkDirectory)
	cluster.RunCLI("member", "add", "--non-voter", cluster.GetPeerAddress(2))
	clustertest.Restart(t, replica)
	for id := 1; id <= 20; id++ {
		insertRow(t, cluster.Nodes[id%3], id)
		requireRowCount(t, replica, id)
	}

	// The loss of the disk replaces the member's record, and a new zone updates it.
	require.NoError(t, replica.Kill(t.Context()))
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	clustertest.Restart(t, replica)
	replica.Arguments = append(replica.Arguments, "--zone", "remote")
	clustertest.Restart(t, replica)
	waitForMember(t, cluster, replica, func(member consensus.MemberStatus) bool { return member.Zone == "remote" })

	// The promotion of a later learner shows that the leader has had time to promote the replica.
	voter := cluster.AppendNode("--memory=1GiB", "--witness-dir", watermarkDirectory)
	cluster.RunCLI("member", "add", cluster.GetPeerAddress(3))
	clustertest.Restart(t, voter)
	waitForMember(t, cluster, voter, func(member consensus.MemberStatus) bool { return !member.Learner })
	waitForMember(t, cluster, replica, func(member consensus.MemberStatus) bool { return member.Learner && member.NeverVotes })
	require.Contains(t, cluster.RunCLI("member", "list"), "(non-voter)")
	requireRowCount(t, replica, 20)
	requireRejection(t, cluster, "not a reachable voter", "member", "transfer-leader", replica.Address)
	requireRejection(t, cluster, "remove it first", "member", "add", cluster.GetPeerAddress(2))
	requireRejection(t, cluster, "remove it first", "member", "add", "--non-voter", cluster.GetPeerAddress(3))

	// After a power loss the voters do not wait for the replica.
	require.NoError(t, cluster.Kill(t.Context()))
	removeWatermarks(t, cluster)
	startAndWait(t, first, cluster.Nodes[1], voter)
	insertRow(t, first, 21)
	clustertest.Restart(t, replica)
	requireRowCount(t, replica, 21)

	// One voter and the replica are no quorum.
	require.NoError(t, voter.Kill(t.Context()))
	require.NoError(t, cluster.Nodes[1].Kill(t.Context()))
	clustertest.WaitUntil(t, func() error {
		if status, err := cluster.Admin().GetStatus(t.Context()); err != nil || status.Leader != "" {
			return fmt.Errorf("leader %q, error %w", status.Leader, err)
		}
		return nil
	})
}
