package consensus

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/testenv/proxy"
)

var (
	faultSeedCount = flag.Int("fault-seeds", 4, "number of seeded fault schedules")
	firstFaultSeed = flag.Int("first-fault-seed", 1, "seed of the first fault schedule")
)

// failFromWrite fails every write operation of node from the given one on, among
// those whose path contains pathPart. The result reports whether that was reached.
func failFromWrite(node *testNode, pathPart string, step int64, failure error) (isReached func() bool) {
	var count atomic.Int64
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		if count.Load() > step || (strings.Contains(operation.Path, pathPart) && count.Add(1) > step) {
			return failure
		}
		return nil
	})
	return func() bool { return count.Load() > step }
}

func TestDiskFaultStopsOnlyThatNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		pathPart string
		failure  error
	}{"failed log write": {"/log/", syscall.EIO}, "full disk during a download": {"/files/", syscall.ENOSPC}} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3)
			leader, _ := cluster.waitForLeader(cluster.nodes...)
			faulty := cluster.listOthers(leader)[0]
			failFromWrite(faulty, fault.pathPart, 1, fault.failure)
			cluster.writeFiles(3, 1000)
			require.ErrorIs(t, faulty.waitForFault(), fault.failure)
			require.ErrorIs(t, faulty.node().ReadIndex(cluster.ctx), ErrClosed)
			faulty.kill()
			cluster.startNodes(faulty)
			cluster.requireConverged(cluster.nodes...)
		})
	}
}

// The workload covers first start, append, segment switch, file import, apply,
// flush and compaction. Power is lost at each of its write operations in turn.
func TestLoneMemberSurvivesPowerLossAtEveryStep(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	for shard := range int64(shardCount) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			cluster := newTestCluster(t, 1, withoutListener, func(node *testNode) {
				node.config.ElectionTimeout, node.config.segmentSize, node.config.LogRetentionBytes = minimumElectionTimeout, 4<<10, 4<<10
			})
			lone := cluster.nodes[0]
			for step := shard; ; step += shardCount {
				lone.wipe()
				cluster.acknowledged, cluster.rejected = nil, nil
				isReached := failFromWrite(lone, "", step, errorfs.ErrInjected)
				if lone.tryStart() == nil {
					cluster.waitUntil("the workload ends", func() bool {
						for index := range 2 {
							_ = cluster.tryWrite(cluster.ctx, cluster.nodes, 1500, index == 0 && len(cluster.acknowledged) < 6)
						}
						return isReached() || lone.node().Status().FirstIndex > 8
					})
				}
				if !isReached() {
					require.Greater(t, step, int64(80))
					return
				}
				lone.cutPower(rand.New(rand.NewPCG(uint64(step), 0)))
				cluster.startNodes(lone)
				cluster.requireConverged(lone)
			}
		})
	}
}

func TestFollowerSurvivesPowerLossAtEveryStepOfASnapshot(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	for shard := range int64(shardCount) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			cluster := startTestCluster(t, 3, withShortRetention, func(node *testNode) { node.paddingFileCount = 1 })
			behind := cluster.nodes[0]
			for step := shard; ; step += shardCount {
				cluster.leaveBehind(behind)
				cluster.startNodes(behind)
				isReached := failFromWrite(behind, "", step, errorfs.ErrInjected)
				cluster.waitUntil("the snapshot fails or is installed", func() bool { return isReached() || behind.node().ReadIndex(cluster.ctx) == nil })
				if !isReached() {
					require.Greater(t, step, int64(20))
					return
				}
				behind.cutPower(rand.New(rand.NewPCG(uint64(step), 0)))
				cluster.startNodes(behind)
				cluster.requireConverged(cluster.nodes...)
			}
		})
	}
}

// startReaders checks on every node that a read sees the writes that were
// acknowledged before it began.
func (c *testCluster) startReaders() (stop func() (readCount int64)) {
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	var count atomic.Int64
	for _, node := range c.nodes {
		group.Go(func() {
			for poll.Sleep(ctx, 10*time.Millisecond) == nil {
				running, acknowledged := node.node(), c.listAcknowledged()
				if running == nil || running.ReadIndex(ctx) != nil {
					continue
				}
				count.Add(1)
				if err := checkValues(running.list.listValues(), acknowledged, nil); err != nil {
					c.t.Errorf("read on %s: %v", node.config.SQLAddress, err)
					return
				}
			}
		})
	}
	stop = func() int64 {
		cancel()
		group.Wait()
		return count.Load()
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

// waitUntilWhole waits until every node is a voter that has caught up. While two lost disks are not replaced, a third node
// that reboots cannot rule out being a third loss. The test then acts as the operator, but only if it took those two disks
// itself, so that any other wait still fails.
func (c *testCluster) waitUntilWhole() {
	c.t.Helper()
	c.waitUntil("every node is a voter that has caught up", func() bool {
		isJoining := func(node *testNode) bool { return node.node().Status().Role == RoleJoining }
		if lost := c.nodesWithLostDisks; len(lost) == 2 && isJoining(lost[0]) && isJoining(lost[1]) {
			for _, node := range c.listOthers(lost...) {
				if strings.Contains(node.node().Status().WaitingFor, errEmptyQuorum.Error()) {
					require.NoError(c.t, node.waiveMembers(lost...))
				}
			}
		}
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			require.NoError(c.t, node.node().Err())
			// The read comes first: during it an old disk may turn into a learner.
			return node.node().ReadIndex(c.ctx) != nil || node.node().Self().Learner
		})
	})
	c.nodesWithLostDisks = nil
}

// injectFault applies one random fault, lets it last, and undoes it.
func (c *testCluster) injectFault(random *rand.Rand, oldDisks map[*testNode]*vfs.MemFS) {
	shuffled := slices.Clone(c.nodes)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	if leader, _, _ := findLeader(c.nodes); random.IntN(2) == 0 && leader != nil {
		shuffled = append([]*testNode{leader}, slices.DeleteFunc(shuffled, func(node *testNode) bool { return node == leader })...)
	}
	victim, minority := shuffled[0], shuffled[:1+random.IntN(2)]
	duration := time.Duration(random.Int64N(int64(6 * testElectionTimeout)))
	var stopped []*testNode
	switch kind := random.IntN(9); kind {
	case 0:
		c.setPartition(minority...)
	case 1:
		for _, link := range victim.proxies {
			link.SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
		}
	case 2:
		for _, link := range victim.proxies {
			link.DropConnections()
		}
	case 3:
		stopped = shuffled[:1+random.IntN(len(shuffled))]
		for _, node := range stopped {
			node.kill()
		}
	case 4:
		stopped = shuffled[:1+random.IntN(len(shuffled))]
		for _, node := range stopped {
			failFromWrite(node, "", random.Int64N(4), errorfs.ErrInjected)
		}
		_ = poll.Sleep(c.ctx, testElectionTimeout/5)
		for _, node := range stopped {
			node.cutPower(random)
		}
	case 5:
		ctx, cancel := context.WithTimeout(c.ctx, duration)
		_ = victim.node().TransferLeadership(ctx, "")
		cancel()
	default:
		// Disks are lost only from a whole cluster, so that they stay a minority.
		c.waitUntilWhole()
		stopped, c.nodesWithLostDisks = minority, minority
		for _, node := range stopped {
			node.kill()
			node.disk, oldDisks[node] = oldDisks[node], node.copyDisk()
			switch kind {
			case 6:
				node.wipe()
			case 7:
				node.removeWatermark()
			}
		}
	}
	_ = poll.Sleep(c.ctx, duration)
	c.setPartition()
	c.startNodes(stopped...)
	_ = poll.Sleep(c.ctx, time.Duration(random.Int64N(int64(3*testElectionTimeout))))
}

func TestRandomFaultsViolateNoGuarantee(t *testing.T) {
	t.Parallel()
	for seed := range *faultSeedCount {
		seed += *firstFaultSeed
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			cluster := startTestCluster(t, 5, withShortRetention)
			oldDisks := map[*testNode]*vfs.MemFS{}
			for _, node := range cluster.nodes {
				oldDisks[node] = node.copyDisk()
			}
			stopWriters, stopReaders := cluster.startWriters(2, 1000), cluster.startReaders()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for range 15 {
				cluster.injectFault(random, oldDisks)
			}
			stopWriters()
			cluster.waitUntilWhole()
			cluster.requireConverged(cluster.nodes...)
			require.Positive(t, stopReaders())
			require.Greater(t, len(cluster.acknowledged), 20)
		})
	}
}
