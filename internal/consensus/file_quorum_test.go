package consensus

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
)

// startWithBlockedFiles starts the node, which stores no bulk file until release is called.
func (n *testNode) startWithBlockedFiles() (release func()) {
	ctx, release := context.WithCancel(n.cluster.ctx)
	n.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/files/") {
			<-ctx.Done()
		}
		return nil
	})
	n.cluster.startNodes(n)
	n.waitForRole(RoleFollower)
	return release
}

func withDefaultElectionTimeout(node *testNode) { node.config.ElectionTimeout = defaultElectionTimeout }

func TestRemovalWaitsForTheFilesOfCommittedEntries(t *testing.T) {
	cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	removed, lagging := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	lagging.kill()
	cluster.writeFiles(1, 100)
	release := lagging.startWithBlockedFiles()
	defer release()
	require.ErrorContains(t, leader.node().RemoveMember(cluster.ctx, removed.config.PeerAddress), errVotersBehind.Error())
	release()
	require.NoError(t, leader.node().RemoveMember(cluster.ctx, removed.config.PeerAddress))
	require.NotEmpty(t, lagging.listFileIDs())
}

func TestProposalCountsTheCopiesOfItsFilesAmongTheCurrentVoters(t *testing.T) {
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout *= 10 })
	leader, term := cluster.waitForLeader(cluster.nodes...)
	removed, lagging := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1]
	lagging.kill()
	file, err := leader.node().replicateValue(cluster.ctx, term, cluster.newValue(), 100)
	require.NoError(t, err)
	release := lagging.startWithBlockedFiles()
	defer release()
	require.NoError(t, leader.node().RemoveMember(cluster.ctx, removed.config.PeerAddress))
	ctx, cancel := context.WithTimeout(cluster.ctx, 3*testElectionTimeout)
	defer cancel()
	_, err = leader.node().Propose(ctx, term, nil, []logentry.FileReference{file})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	release()
	proposal, err := leader.node().Propose(cluster.ctx, term, nil, []logentry.FileReference{file})
	require.NoError(t, err)
	require.Contains(t, lagging.listFileIDs(), file.ID)
	require.NoError(t, proposal.Wait(cluster.ctx))
}

func TestLongApplyOfFilesKeepsTheLeadership(t *testing.T) {
	cluster := startTestCluster(t, 1)
	leader, _ := cluster.waitForLeader(cluster.nodes...)
	time.AfterFunc(40*testElectionTimeout, leader.blockApply())
	require.NoError(t, cluster.tryWrite(cluster.ctx, cluster.nodes, 100, true))
}
