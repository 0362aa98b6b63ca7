package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/proxy"
)

// discardMachine keeps only its position, so a benchmark measures consensus alone.
type discardMachine struct {
	StateMachine
	last atomic.Pointer[logentry.Entry]
}

func (m *discardMachine) Apply(entries []logentry.Entry) error {
	m.last.Store(&entries[len(entries)-1])
	return nil
}

func (*discardMachine) PrepareWrites([]byte) *logentry.StoredWrites { return nil }

func (m *discardMachine) Applied() (index, term uint64, configuration []byte) {
	if last := m.last.Load(); last != nil {
		return last.Index, last.Term, nil
	}
	return 0, 0, nil
}

func (m *discardMachine) GetCompactableIndex() uint64 { return m.DurableIndex() }

func (m *discardMachine) DurableIndex() uint64 {
	index, _, _ := m.Applied()
	return index
}

func (*discardMachine) Flush() error { return nil }
func (*discardMachine) Size() int64  { return 0 }

// benchmarkCluster is five nodes in this process, with default settings, on the real disk.
type benchmarkCluster struct {
	nodes  []*Node
	leader *Node
	term   uint64
	// If requested, these are the proxies of each peer address's streams.
	outgoing, incoming map[string][]*proxy.Proxy
}

func startBenchmarkCluster(b *testing.B, useProxies bool) *benchmarkCluster {
	var addresses []string
	for range 5 {
		port, err := ports.ReserveOne()
		require.NoError(b, err)
		b.Cleanup(port.Release)
		addresses = append(addresses, ports.FormatAddress(port.First))
	}
	watermarkDirectory, err := os.MkdirTemp("/dev/shm", "transload-benchmark")
	require.NoError(b, err)
	b.Cleanup(func() { _ = os.RemoveAll(watermarkDirectory) })
	cluster := &benchmarkCluster{outgoing: map[string][]*proxy.Proxy{}, incoming: map[string][]*proxy.Proxy{}}
	for _, address := range addresses {
		config := Config{
			Directory: filepath.Join(b.TempDir(), "consensus"), PeerAddress: address, InitialPeers: addresses, DialAddresses: map[string]string{},
			WatermarkDirectory: watermarkDirectory, Logger: slog.New(slog.DiscardHandler),
		}
		for _, target := range addresses {
			if useProxies {
				link, err := proxy.Start(target)
				require.NoError(b, err)
				b.Cleanup(link.Close)
				config.DialAddresses[target] = link.Address()
				cluster.outgoing[address], cluster.incoming[target] = append(cluster.outgoing[address], link), append(cluster.incoming[target], link)
			}
		}
		node, err := Start(config, &discardMachine{})
		require.NoError(b, err)
		b.Cleanup(func() { node.cancel(ErrClosed); <-node.Done() })
		cluster.nodes = append(cluster.nodes, node)
	}
	_, err = waitForFoundingDecision(b.Context(), cluster.nodes[0])
	require.NoError(b, err)
	for _, node := range cluster.nodes {
		require.NoError(b, poll.WaitUntil(b.Context(), func() error { return node.ReadIndex(b.Context()) }))
	}
	cluster.waitForNewLeader(b.Context())
	return cluster
}

func (c *benchmarkCluster) waitForNewLeader(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	var once sync.Once
	previous := c.leader
	for _, node := range c.nodes {
		if node != previous {
			group.Go(func() {
				if term, _, err := node.WaitForLeadership(ctx); err == nil {
					once.Do(func() { c.leader, c.term = node, term; cancel() })
				}
			})
		}
	}
	group.Wait()
}

func (c *benchmarkCluster) commit(ctx context.Context, data []byte, files ...logentry.FileReference) error {
	proposal, err := c.leader.Propose(ctx, c.term, data, files)
	if err != nil {
		return err
	}
	return proposal.Wait(ctx)
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runClosedLoop runs b.N operations on clientCount goroutines. Any error, such as
// that of an election, fails the benchmark.
func runClosedLoop(b *testing.B, clientCount int, operation func(ctx context.Context, client int) error) {
	latencies, failures := make([]time.Duration, b.N), make([]error, clientCount)
	var next atomic.Int64
	var group sync.WaitGroup
	startCPUTime := measureCPUTime()
	b.ResetTimer()
	for client := range clientCount {
		group.Go(func() {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			for index := next.Add(1) - 1; index < int64(b.N) && failures[client] == nil; index = next.Add(1) - 1 {
				start := time.Now()
				failures[client] = operation(ctx, client)
				latencies[index] = time.Since(start)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	require.NoError(b, errors.Join(failures...))
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((measureCPUTime()-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
}

func BenchmarkCommit(b *testing.B) {
	cluster := startBenchmarkCluster(b, false)
	for _, load := range []struct{ clientCount, size int }{{1, 4 << 10}, {4, 16 << 10}, {256, 256}, {8, 1 << 20}} {
		b.Run(fmt.Sprintf("clients=%d/size=%d", load.clientCount, load.size), func(b *testing.B) {
			data := make([]byte, load.size)
			_, _ = rand.Read(data)
			b.SetBytes(int64(load.size))
			runClosedLoop(b, load.clientCount, func(ctx context.Context, _ int) error { return cluster.commit(ctx, data) })
		})
	}
}

// BenchmarkSyncRoofline is a commit without Raft or a network: five writers
// overwrite and sync 4 KiB, and the operation ends when the first writer and two
// of the others have.
func BenchmarkSyncRoofline(b *testing.B) {
	const fileSize = 32 << 20
	var requests []chan chan struct{}
	for range 5 {
		file, err := os.Create(filepath.Join(b.TempDir(), "log"))
		require.NoError(b, err)
		block := make([]byte, 4<<10)
		for range fileSize / len(block) {
			_, err = file.Write(block)
			require.NoError(b, err)
		}
		require.NoError(b, file.Sync())
		queue := make(chan chan struct{}, 1024)
		requests = append(requests, queue)
		defer close(queue)
		go func() {
			defer file.Close()
			offset := 0
			for done := range queue {
				_, _ = file.WriteAt(block, int64(offset%fileSize))
				_ = syscall.Fdatasync(int(file.Fd()))
				offset += len(block)
				done <- struct{}{}
			}
		}()
	}
	runClosedLoop(b, 1, func(context.Context, int) error {
		leaderDone, followerDone := make(chan struct{}, 1), make(chan struct{}, 4)
		requests[0] <- leaderDone
		for _, queue := range requests[1:] {
			queue <- followerDone
		}
		_, _, _ = <-leaderDone, <-followerDone, <-followerDone
		return nil
	})
}

func BenchmarkReadIndex(b *testing.B) {
	cluster := startBenchmarkCluster(b, false)
	for _, clientCount := range []int{1, 64, 2000} {
		b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) {
			followers := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *Node) bool { return node == cluster.leader })
			nodes := append(followers, cluster.leader)
			runClosedLoop(b, clientCount, func(ctx context.Context, client int) error { return nodes[client%len(nodes)].ReadIndex(ctx) })
		})
	}
}

func BenchmarkReplicateFile(b *testing.B) {
	cluster := startBenchmarkCluster(b, false)
	content := make([]byte, 16<<20)
	_, _ = rand.Read(content)
	b.SetBytes(int64(len(content)))
	runClosedLoop(b, 4, func(context.Context, int) error {
		path := cluster.leader.NewFilePath()
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
		file, err := cluster.leader.ReplicateFile(b.Context(), cluster.term, describeFile(path, content))
		if err != nil {
			return err
		}
		return cluster.commit(b.Context(), nil, file)
	})
}

func blockProxies(links []*proxy.Proxy) {
	for _, link := range links {
		link.SetCondition(proxy.ToTarget, proxy.Condition{Blocked: true})
	}
}

// BenchmarkFailover measures from the fault to the next leader's first commit.
func BenchmarkFailover(b *testing.B) {
	for name, fault := range map[string]func(*benchmarkCluster){
		"crash": func(cluster *benchmarkCluster) { cluster.leader.cancel(ErrClosed) },
		"partition": func(cluster *benchmarkCluster) {
			blockProxies(cluster.outgoing[cluster.leader.config.PeerAddress])
			blockProxies(cluster.incoming[cluster.leader.config.PeerAddress])
		},
		"incoming traffic lost": func(cluster *benchmarkCluster) { blockProxies(cluster.incoming[cluster.leader.config.PeerAddress]) },
	} {
		b.Run(name, func(b *testing.B) {
			var gaps []time.Duration
			for range b.N {
				cluster := startBenchmarkCluster(b, true)
				for range 50 {
					require.NoError(b, cluster.commit(b.Context(), []byte("before")))
				}
				start := time.Now()
				fault(cluster)
				cluster.waitForNewLeader(b.Context())
				require.NoError(b, cluster.commit(b.Context(), []byte("after")))
				gaps = append(gaps, time.Since(start))
				for _, node := range cluster.nodes {
					node.cancel(ErrClosed)
				}
			}
			slices.Sort(gaps)
			b.ReportMetric(float64(gaps[len(gaps)/2].Milliseconds()), "median-gap-ms")
			b.ReportMetric(float64(gaps[len(gaps)-1].Milliseconds()), "maximum-gap-ms")
		})
	}
}
