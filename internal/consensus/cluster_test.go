package consensus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/proxy"
)

const (
	testTimeout         = 60 * time.Second
	testElectionTimeout = 100 * time.Millisecond
	testDirectory       = "/consensus"
)

func TestMain(m *testing.M) {
	// The tests mostly wait for timers, so more of them than cores can run at once.
	_ = flag.Set("test.parallel", strconv.Itoa(max(6, runtime.GOMAXPROCS(0))))
	goleak.VerifyTestMain(m, goleak.IgnoreCurrent())
}

// testCluster runs nodes in this process, on crashable in-memory filesystems and
// loopback TCP, with a proxy for each ordered pair.
type testCluster struct {
	t     *testing.T
	ctx   context.Context
	nodes []*testNode

	mutex sync.Mutex
	// acknowledged must be in every node's state, and refused in none.
	acknowledged, rejected []string
	valueCount             int

	// nodesWithLostDisks got an empty or old disk since the cluster was last whole.
	nodesWithLostDisks []*testNode
}

type testNode struct {
	cluster *testCluster
	config  Config
	disk    *vfs.MemFS
	// proxies[j] carries the streams that this node opens to node j.
	proxies          []*proxy.Proxy
	paddingFileCount int
	// previousWatermarkDirectories are those that replaceMachine has replaced.
	previousWatermarkDirectories []string
	// injector, if set, may fail or delay a filesystem operation.
	injector atomic.Pointer[errorfs.InjectorFunc]
	running  atomic.Pointer[runningNode]
}

type runningNode struct {
	*Node
	list *listMachine
}

// newTestCluster prepares nodeCount nodes and starts none.
func newTestCluster(t *testing.T, nodeCount int, configure ...func(*testNode)) *testCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := &testCluster{t: t, ctx: ctx}
	var addresses []string
	for range nodeCount {
		port, err := ports.ReserveOne()
		require.NoError(t, err)
		t.Cleanup(port.Release)
		addresses = append(addresses, ports.FormatAddress(port.First))
	}
	for index, address := range addresses {
		created := &testNode{cluster: cluster, disk: vfs.NewCrashableMem(), config: Config{
			Directory: testDirectory, PeerAddress: address, SQLAddress: fmt.Sprintf("sql%d", index), InitialPeers: addresses,
			DialAddresses: map[string]string{}, Secret: "secret", WatermarkDirectory: filepath.Join(t.TempDir(), "witness"),
			ElectionTimeout: testElectionTimeout, segmentSize: 32 << 10, persistentDirectory: filepath.Join(t.TempDir(), "persistent"),
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", index),
		}}
		for _, target := range addresses {
			link, err := proxy.Start(target)
			require.NoError(t, err)
			t.Cleanup(link.Close)
			created.proxies, created.config.DialAddresses[target] = append(created.proxies, link), link.Address()
		}
		for _, modify := range configure {
			modify(created)
		}
		cluster.nodes = append(cluster.nodes, created)
	}
	t.Cleanup(func() {
		for _, each := range cluster.nodes {
			if running := each.running.Load(); running != nil && t.Failed() {
				t.Logf("%+v", running.Status())
			}
			each.kill()
		}
	})
	return cluster
}

func startTestCluster(t *testing.T, nodeCount int, configure ...func(*testNode)) *testCluster {
	cluster := newTestCluster(t, nodeCount, configure...)
	cluster.startAndFound(cluster.nodes...)
	cluster.waitUntil("the first configuration is applied", func() bool {
		_, _, configuration := cluster.nodes[0].node().list.Applied()
		return configuration != nil
	})
	cluster.requireConverged(cluster.nodes...)
	return cluster
}

func withShortRetention(node *testNode) { node.config.LogRetentionBytes = 64 << 10 }

func (c *testCluster) startNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.tryStart())
	}
}

// startAndFound starts nodes, and has the first of them found its cluster.
func (c *testCluster) startAndFound(nodes ...*testNode) {
	c.t.Helper()
	c.startNodes(nodes...)
	_, err := waitForFoundingDecision(c.ctx, nodes[0].node().Node)
	require.NoError(c.t, err)
}

func waitForFoundingDecision(ctx context.Context, node *Node) (result FoundingResult, err error) {
	waitErr := poll.WaitUntil(ctx, func() error {
		if result, err = node.FoundCluster(ctx); result.WaitingFor != "" {
			return errors.New(result.WaitingFor)
		}
		return nil
	})
	return result, errors.Join(err, waitErr)
}

func (n *testNode) openMachine() (Config, *listMachine, error) {
	config := n.config
	config.FS = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if injector := n.injector.Load(); injector != nil {
			return (*injector)(operation)
		}
		return nil
	}))
	machine, err := openListMachine(config.FS)
	if err == nil {
		machine.paddingFileCount = n.paddingFileCount
	}
	return config, machine, err
}

func (n *testNode) tryStart() error {
	config, machine, err := n.openMachine()
	if err != nil {
		return err
	}
	started, err := Start(config, machine)
	if err == nil {
		n.running.Store(&runningNode{started, machine})
	}
	return err
}

func (n *testNode) node() *runningNode { return n.running.Load() }

func (n *testNode) setInjector(injector errorfs.InjectorFunc) { n.injector.Store(&injector) }

// kill stops the node without a handover. Unsynced writes and the witness remain.
func (n *testNode) kill() {
	if running := n.running.Swap(nil); running != nil {
		running.cancel(ErrClosed)
		<-running.Done()
	}
	n.injector.Store(nil)
}

// cutPower kills the node and loses its witness and some or all unsynced writes.
func (n *testNode) cutPower(random *rand.Rand) {
	n.kill()
	options := vfs.CrashCloneCfg{}
	if random != nil {
		options = vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}
	}
	n.disk = n.disk.CrashClone(options)
	n.removeWatermark()
}

func (n *testNode) removeWatermark() {
	require.NoError(n.cluster.t, os.RemoveAll(n.config.WatermarkDirectory))
}

// elapseTime makes the witnesses on all present and previous machines of a stopped node older by duration.
func (n *testNode) elapseTime(duration time.Duration) {
	for _, directory := range append(n.previousWatermarkDirectories, n.config.WatermarkDirectory) {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			info, err := entry.Info()
			require.NoError(n.cluster.t, err)
			require.NoError(n.cluster.t, os.Chtimes(filepath.Join(directory, entry.Name()), time.Time{}, info.ModTime().Add(-duration)))
		}
	}
}

// startWithTrust starts a node with TrustDisk, and simulates the time that it waits for that setting to take effect.
func (n *testNode) startWithTrust() {
	n.config.TrustDisk = true
	defer func() { n.config.TrustDisk = false }()
	n.elapseTrustDelay()
	n.cluster.startNodes(n)
}

// elapseTrustDelay simulates a start that lasts until the witnesses of earlier copies have expired.
func (n *testNode) elapseTrustDelay() {
	config, machine, err := n.openMachine()
	require.NoError(n.cluster.t, err)
	opened, err := openStore(config, machine)
	require.NoError(n.cluster.t, err)
	require.NoError(n.cluster.t, errors.Join(opened.checkWatermark(), opened.closeStore()))
	if !opened.isCurrent {
		n.elapseTime(max(0, time.Until(opened.earlierCopyExpiryTime)))
	}
}

// replaceMachine gives a stopped node new directories outside its disk. The returned function restores the previous ones.
func (n *testNode) replaceMachine() (restore func()) {
	previous, directory := n.config, n.cluster.t.TempDir()
	n.previousWatermarkDirectories = append(n.previousWatermarkDirectories, previous.WatermarkDirectory)
	n.config.WatermarkDirectory, n.config.persistentDirectory = filepath.Join(directory, "witness"), filepath.Join(directory, "persistent")
	return func() {
		n.config.WatermarkDirectory, n.config.persistentDirectory = previous.WatermarkDirectory, previous.persistentDirectory
	}
}

func (n *testNode) copyDisk() *vfs.MemFS { return n.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *testNode) wipe() {
	n.kill()
	n.disk = vfs.NewCrashableMem()
}

// setPartition blocks all traffic between side and the other nodes. No side heals.
func (c *testCluster) setPartition(side ...*testNode) {
	for _, from := range c.nodes {
		for index, to := range c.nodes {
			condition := proxy.Condition{Blocked: slices.Contains(side, from) != slices.Contains(side, to)}
			from.proxies[index].SetCondition(proxy.ToTarget, condition)
			from.proxies[index].SetCondition(proxy.FromTarget, condition)
		}
	}
}

func (c *testCluster) listOthers(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.NoError(c.t, poll.WaitUntil(c.ctx, func() error {
		if !condition() {
			return errors.New(description)
		}
		return nil
	}))
}

// requireStable checks that condition holds for many election timeouts.
func (c *testCluster) requireStable(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(15 * testElectionTimeout); time.Now().Before(deadline); {
		require.True(c.t, condition(), description)
		require.NoError(c.t, poll.Sleep(c.ctx, testElectionTimeout/10))
	}
}

// findLeader returns the established leader of the highest term among nodes, or nil.
func findLeader(nodes []*testNode) (leader *testNode, running *runningNode, term uint64) {
	for _, candidate := range nodes {
		if loaded := candidate.node(); loaded != nil {
			if current := loaded.views.load(); current.isEstablishedLeader() && current.term > term {
				leader, running, term = candidate, loaded, current.term
			}
		}
	}
	return leader, running, term
}

func (c *testCluster) waitForLeader(nodes ...*testNode) (leader *testNode, term uint64) {
	c.t.Helper()
	c.waitUntil("a leader is established", func() bool {
		leader, _, term = findLeader(nodes)
		return leader != nil
	})
	return leader, term
}

func (c *testCluster) newValue() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.valueCount++
	return fmt.Sprintf("value-%d", c.valueCount)
}

func (c *testCluster) recordOutcome(value string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.acknowledged = append(c.acknowledged, value)
	} else if !errors.Is(err, ErrOutcomeUnknown) {
		c.rejected = append(c.rejected, value)
	}
}

func (c *testCluster) listAcknowledged() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.acknowledged)
}

func (n *runningNode) replicateValue(ctx context.Context, term uint64, value string, size int) (logentry.FileReference, error) {
	path := n.NewFilePath()
	file, err := n.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return logentry.FileReference{}, err
	}
	_, err = file.Write(padValue(value, size))
	if err = errors.Join(err, file.Close()); err != nil {
		return logentry.FileReference{}, err
	}
	return n.ReplicateFile(ctx, term, describeFile(path, padValue(value, size)))
}

func describeFile(path string, content []byte) diskfile.WrittenFile {
	return diskfile.WrittenFile{Path: path, Size: int64(len(content)), Checksum: xxhash.Sum64(content)}
}

// tryWrite proposes one new value, as data or as a file, and records the outcome.
func (c *testCluster) tryWrite(ctx context.Context, nodes []*testNode, size int, asFile bool) (err error) {
	_, leader, term := findLeader(nodes)
	if leader == nil {
		return ErrNotLeader
	}
	value := c.newValue()
	defer func() { c.recordOutcome(value, err) }()
	data, files := padValue(value, size), []logentry.FileReference(nil)
	if asFile {
		file, err := leader.replicateValue(ctx, term, value, size)
		if err != nil {
			return err
		}
		data, files = nil, append(files, file)
	}
	proposal, err := leader.Propose(ctx, term, data, files)
	if err != nil {
		return err
	}
	return proposal.Wait(ctx)
}

func (c *testCluster) writeTo(nodes []*testNode, count, size int, asFile bool) {
	c.t.Helper()
	for range count {
		require.NoError(c.t, poll.WaitUntil(c.ctx, func() error { return c.tryWrite(c.ctx, nodes, size, asFile) }))
	}
}

func (c *testCluster) writeValues(count, size int) {
	c.t.Helper()
	c.writeTo(c.nodes, count, size, false)
}

func (c *testCluster) writeFiles(count, size int) {
	c.t.Helper()
	c.writeTo(c.nodes, count, size, true)
}

// startWriters writes values, and some files, until the returned function is called.
func (c *testCluster) startWriters(writerCount, size int) (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			for count := 1; poll.Sleep(ctx, 2*time.Millisecond) == nil; count++ {
				_ = c.tryWrite(ctx, c.nodes, size, count%16 == 0)
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// checkValues returns how a node's values contradict the recorded outcomes.
func checkValues(values, acknowledged, rejected []string) error {
	counts := map[string]int{}
	for _, value := range values {
		if counts[value]++; counts[value] > 1 {
			return fmt.Errorf("%s was applied twice", value)
		}
	}
	for _, value := range acknowledged {
		if counts[value] == 0 {
			return fmt.Errorf("%s was acknowledged and is missing", value)
		}
	}
	for _, value := range rejected {
		if counts[value] != 0 {
			return fmt.Errorf("%s was refused and is present", value)
		}
	}
	return nil
}

// requireConverged waits until nodes are exactly the voters that are up, then
// checks that a linearizable read on each gives the same, correct values.
func (c *testCluster) requireConverged(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("every node is a voter", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool {
			require.NoError(c.t, node.node().Err())
			role := node.node().Status().Role
			return role != RoleFollower && role != RoleLeader
		})
	})
	c.writeTo(nodes, 1, 0, false)
	var expected []string
	for index, node := range nodes {
		require.NoError(c.t, poll.WaitUntil(c.ctx, func() error { return node.node().ReadIndex(c.ctx) }))
		actual := node.node().list.listValues()
		require.NoError(c.t, checkValues(actual, c.acknowledged, c.rejected), "node %d", index)
		if index == 0 {
			expected = actual
		}
		require.True(c.t, slices.Equal(expected, actual), "node %d has %d values and node 0 has %d", index, len(actual), len(expected))
	}
}

// compactBeyond writes until every one of nodes has compacted index.
func (c *testCluster) compactBeyond(index uint64, nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the log is compacted", func() bool {
		c.writeTo(nodes, 4, 4<<10, false)
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.node().Status().FirstIndex <= index+1 })
	})
}

func (n *testNode) waitForRole(role Role) {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the role is "+string(role), func() bool { return n.node().Status().Role == role })
}

func (n *testNode) waitForFault() error {
	n.cluster.t.Helper()
	n.cluster.waitUntil("the node stops with a fault", func() bool { return n.node().Err() != nil })
	return n.node().Err()
}

func TestCheckValuesDetectsEachViolation(t *testing.T) {
	require.NoError(t, checkValues([]string{"a", "b"}, []string{"a"}, []string{"c"}))
	require.ErrorContains(t, checkValues([]string{"a", "a"}, nil, nil), "twice")
	require.ErrorContains(t, checkValues([]string{"a"}, []string{"b"}, nil), "missing")
	require.ErrorContains(t, checkValues([]string{"a"}, nil, []string{"a"}), "refused")
}
