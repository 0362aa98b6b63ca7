package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/testenv/proxy"
)

// restoreOldMinority leaves the only copy of some acknowledged writes on holder. A minority had them and has its old
// disks back, without witnesses. The other nodes never had them. All nodes are down.
func restoreOldMinority(cluster *testCluster) (holder *testNode, restored []*testNode) {
	quorum := cluster.nodes[:len(cluster.nodes)/2+1]
	holder, restored = quorum[0], quorum[1:]
	for _, node := range cluster.listOthers(quorum...) {
		node.kill()
	}
	oldDisks := map[*testNode]*vfs.MemFS{}
	for _, node := range restored {
		oldDisks[node] = node.copyDisk()
	}
	cluster.writeValues(5, 0)
	holder.kill()
	for _, node := range restored {
		node.cutPower(nil)
		node.disk = oldDisks[node]
	}
	return holder, restored
}

func TestOldDisksOfAMinorityElectNobodyWithoutTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 7} {
		for name, prepare := range map[string]func(cluster *testCluster, restored []*testNode){
			"the others restarted": func(*testCluster, []*testNode) {},
			"all rebooted": func(cluster *testCluster, _ []*testNode) {
				for _, node := range cluster.nodes {
					node.cutPower(nil)
				}
			},
			"one disk is empty": func(_ *testCluster, restored []*testNode) { restored[0].wipe() },
		} {
			t.Run(fmt.Sprintf("%d nodes, %s", nodeCount, name), func(t *testing.T) {
				cluster := startTestCluster(t, nodeCount)
				holder, restored := restoreOldMinority(cluster)
				prepare(cluster, restored)
				cluster.startNodes(cluster.listOthers(holder)...)
				cluster.requireNoLeader()
				restored[len(restored)-1].waitForReason(holder.config.PeerAddress)
				cluster.startNodes(holder)
				cluster.requireConverged(cluster.nodes...)
			})
		}
	}
}

func (c *testCluster) requireNoLeader() {
	c.t.Helper()
	c.requireStable("no leader is elected", func() bool {
		leader, _, _ := findLeader(c.nodes)
		return leader == nil
	})
}

func TestPowerLossOfAllNodesNeedsNoOverride(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := startTestCluster(t, nodeCount)
			for _, node := range cluster.nodes {
				node.cutPower(nil)
			}
			if nodeCount > 3 {
				cluster.nodes[0].wipe()
			}
			cluster.startNodes(cluster.nodes...)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

func TestRebootedNodesRecoverBesideADeadNode(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 7} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := startTestCluster(t, nodeCount)
			dead, _ := cluster.waitForLeader(cluster.nodes...)
			survivors := cluster.listOthers(dead)
			rebooted := survivors[:nodeCount/2-1]
			dead.kill()
			for _, node := range rebooted {
				node.cutPower(nil)
			}
			cluster.startNodes(rebooted...)
			cluster.requireConverged(survivors...)
		})
	}
}

// A paused leader holds an acknowledgement that an old disk has forgotten, and needs only one more. The voters that
// answer the old disk's poll are a majority, and none of them has the entry yet.
func TestForgottenAcknowledgementCompletesNoQuorumAfterThePoll(t *testing.T) {
	cluster := startTestCluster(t, 5, func(node *testNode) { node.config.ElectionTimeout *= 3 })
	leader, term := cluster.waitForLeader(cluster.nodes...)
	restored, others := cluster.listOthers(leader)[0], cluster.listOthers(leader)[1:]
	// Each of the others receives only from restored, so they stay in the leader's term.
	for _, from := range cluster.listOthers(restored) {
		for index, to := range cluster.nodes {
			if from != leader || to != restored {
				from.proxies[index].SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
			}
		}
	}
	oldDisk, running := restored.copyDisk(), leader.node().replica.Load()
	lastIndex, value := leader.node().loadLastEntry().Index, cluster.newValue()
	proposal, err := leader.node().Propose(cluster.ctx, term, padValue(value, 0), nil)
	require.NoError(t, err)
	pauseContext, resume := context.WithCancel(cluster.ctx)
	defer resume()
	cluster.waitUntil("the leader is paused with the acknowledgement", func() bool {
		hasAcknowledgement := make(chan bool)
		go func() {
			_ = running.runInLoop(cluster.ctx, func() {
				isAcknowledged := running.rawNode.Status().Progress[restored.node().Self().ID].Match > lastIndex
				isPaused := isAcknowledged || running.termStartIndex == 0
				if hasAcknowledgement <- isPaused; isPaused {
					<-pauseContext.Done()
				}
			})
		}()
		return <-hasAcknowledgement
	})
	restored.cutPower(nil)
	restored.disk = oldDisk
	leader.proxies[slices.Index(cluster.nodes, restored)].SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
	cluster.waitUntil("the others report no leader", func() bool {
		return !slices.ContainsFunc(others, func(node *testNode) bool { return node.node().Status().LeaderID != 0 })
	})
	cluster.startNodes(restored)
	cluster.waitUntil("the first poll has ended", func() bool {
		return restored.node().replica.Load() != nil || restored.node().Status().WaitingFor != ""
	})

	cluster.setPartition(leader, others[0])
	resume()
	cluster.recordOutcome(value, proposal.Wait(cluster.ctx))
	leader.kill()
	cluster.requireStable("no leader lacks an acknowledged write", func() bool {
		_, elected, _ := findLeader(cluster.listOthers(leader, others[0]))
		return elected == nil || checkValues(elected.list.listValues(), cluster.acknowledged, nil) == nil
	})
	cluster.setPartition()
	cluster.startNodes(leader)
	cluster.requireConverged(cluster.nodes...)
}

func TestPollIncludesLearnersWhileAChangeIsPending(t *testing.T) {
	configuration := &membership.Configuration{Members: []Member{
		{ID: 1, PeerAddress: "a"}, {ID: 2, PeerAddress: "b"}, {ID: 3, PeerAddress: "c"}, {ID: 4, PeerAddress: "d", Learner: true},
	}}
	for _, hasPendingChange := range []bool{false, true} {
		result := peerStatusSet{descriptions: map[string]description{}}
		for _, member := range configuration.Members[1:3] {
			result.descriptions[member.PeerAddress] = description{Member: member, Configuration: configuration, HasPendingChange: hasPendingChange}
		}
		_, err := evaluatePoll(1, configuration, result)
		require.Equal(t, hasPendingChange, err != nil)
	}
}

func TestFourOfFiveRebootedNodesStartWithTheOverrideOnAMajority(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.cutPower(nil)
	}
	for _, node := range cluster.nodes[:3] {
		node.startWithTrust()
	}
	cluster.startNodes(cluster.nodes[3])
	cluster.requireConverged(cluster.nodes[:4]...)
}
