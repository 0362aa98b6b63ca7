package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// trafficSettings apply to the measures of newWorkloadMeasure.
type trafficSettings struct {
	galeraPrefix, profileDirectory                        string
	leaderCoreCount, followerCoreCount                    int
	nodeMebibytes                                         int64
	warehouseCount, orderCount                            int
	warmUpDuration                                        time.Duration
	linkRoundTrip                                         time.Duration
	usesFollower, usesApplicationAccount, skipsFinalCheck bool
	sustained                                             sustainedSettings
}

func (s *trafficSettings) registerFlags() {
	s.sustained.registerFlags()
	pflag.StringVar(&s.galeraPrefix, "galera-prefix", "", "prefix with sbin/mariadbd and lib/libgalera_smm.so, such as /usr; adds the peer galera to the workloads")
	pflag.StringVar(&s.profileDirectory, "profile-directory", "", "directory for a CPU profile of Transload's leader in the last run of each workload")
	pflag.IntVar(&s.leaderCoreCount, "leader-cores", 0, "cores of the leader or primary in the workloads; the clients get those that no node has; 0 shares all cores")
	pflag.IntVar(&s.followerCoreCount, "follower-cores", 2, "cores of each other node, with --leader-cores")
	pflag.Int64Var(&s.nodeMebibytes, "node-memory-mib", 0, "memory of each node in the workloads, page cache included; set --buffer-pool to fit; 0 is unlimited")
	pflag.IntVar(&s.warehouseCount, "warehouses", 16, "TPC-C warehouses, of about 70 MB each")
	pflag.IntVar(&s.orderCount, "orders", 100_000, "initial orders of the workload orders, of about 4 KB each")
	pflag.DurationVar(&s.warmUpDuration, "warm-up", 10*time.Second, "length of the unmeasured first run of a workload")
	pflag.DurationVar(&s.linkRoundTrip, "link-round-trip", 0, "delay that a relay adds to each round trip between Transload's nodes")
	pflag.BoolVar(&s.usesFollower, "through-follower", false, "send the writes of the workloads to a follower of Transload")
	pflag.BoolVar(&s.usesApplicationAccount, "application-account", false, "run the workloads on Transload as another account than root")
	pflag.BoolVar(&s.skipsFinalCheck, "skip-final-check", false, "do not check the data after the last run of a workload")
}

// trafficWorkload is the data and the clients of one system.
type trafficWorkload interface {
	prepare(ctx context.Context, writer sqlclient.Endpoint) error
	// run sends its writes to endpoints[0].
	run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (trafficReport, error)
	// check requires that the data is what all runs must have left.
	check(ctx context.Context, writer sqlclient.Endpoint) error
}

type trafficReport struct {
	transactionCount                       int64
	transactionsPerSecond, p99Milliseconds float64
	details                                []measurement
}

type measurement struct {
	metric
	value float64
}

// workloadMeasure compares the systems on one workload, whose tables are in database.
type workloadMeasure struct {
	*benchmark
	name, database string
	targets        targetSet
	workloads      map[string]trafficWorkload
}

func newWorkloadMeasure(name, database string, newWorkload func(*benchmark, target) trafficWorkload) measure {
	return measure{name, setupOwn, func(ctx context.Context, b *benchmark) error {
		serverCoreCount := b.countServerCores(b.nodeCount)
		if serverCoreCount >= runtime.NumCPU() || b.followerCoreCount < 1 {
			return fmt.Errorf("--leader-cores and --follower-cores take %d of %d cores; expected at least one for each node and for the clients", serverCoreCount, runtime.NumCPU())
		}
		systems := b.listSystemsExcept(replicasPeerName, clonePeerName)
		if b.galeraPrefix != "" {
			systems = append(systems, system{galeraPeerName, b.startGalera})
		}
		limits := &confinement{trafficSettings: b.trafficSettings}
		defer limits.close()
		targets, err := b.startTargets(ctx, systems, func(context.Context, target) error { return nil })
		defer targets.close()
		if err != nil {
			return err
		}
		m := &workloadMeasure{b, name, database, targets, map[string]trafficWorkload{}}
		for systemName, t := range targets {
			m.workloads[systemName] = newWorkload(b, t)
		}
		if err := m.visitSystems(ctx, "prepare", m.prepareSystem); err != nil {
			return err
		}
		if err := m.confineSystems(ctx, limits); err != nil {
			return err
		}
		if err := setAffinity(os.Getpid(), serverCoreCount, runtime.NumCPU()); err != nil {
			return err
		}
		isWarm := map[string]bool{}
		err = b.alternate(ctx, systems, nil, func(ctx context.Context, s system) error {
			defer func() { isWarm[s.name] = true }()
			return m.runSystem(ctx, s.name, isWarm[s.name] || b.warmUpDuration == 0)
		})
		if err != nil || b.skipsFinalCheck {
			return err
		}
		return m.visitSystems(ctx, "check", m.checkSystem)
	}}
}

// visitSystems calls visit for all systems concurrently.
func (m *workloadMeasure) visitSystems(ctx context.Context, step string, visit func(ctx context.Context, systemName string, endpoints []sqlclient.Endpoint) error) error {
	ctx, cancel := context.WithTimeout(ctx, m.runTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for systemName, t := range m.targets {
		group.Go(func() error {
			endpoints, err := t.listEndpoints(ctx)
			if err == nil {
				err = visit(ctx, systemName, endpoints)
			}
			if err != nil {
				return fmt.Errorf("%s %s: %w", step, systemName, err)
			}
			log.Printf("%s: %s %s: %.0f s", m.name, step, systemName, time.Since(startTime).Seconds())
			return nil
		})
	}
	return group.Wait()
}

func (m *workloadMeasure) prepareSystem(ctx context.Context, systemName string, endpoints []sqlclient.Endpoint) error {
	if err := m.workloads[systemName].prepare(ctx, endpoints[0]); err != nil {
		return err
	}
	return waitForWriter(ctx, m.targets[systemName], endpoints[0])
}

// waitForWriter returns once every node of t has applied what writer has committed.
func waitForWriter(ctx context.Context, t target, writer sqlclient.Endpoint) error {
	if galera, isGalera := t.(*galeraTarget); isGalera {
		return galera.waitForNodes(ctx)
	}
	return waitForOrigin(ctx, t, writer)
}

func (m *workloadMeasure) confineSystems(ctx context.Context, limits *confinement) (err error) {
	if !m.isConfined() {
		return nil
	}
	if m.usesRunningServers() {
		return errors.New("--leader-cores and --node-memory-mib do not apply to the servers of --running")
	}
	prefixes := map[string][][]string{}
	for systemName := range m.targets {
		if prefixes[systemName], err = limits.buildCommandPrefixes(m.nodeCount); err != nil {
			return err
		}
	}
	return m.visitSystems(ctx, "restart", func(ctx context.Context, systemName string, _ []sqlclient.Endpoint) error {
		return m.targets[systemName].(localTarget).restartConfined(ctx, prefixes[systemName])
	})
}

// selectClientEndpoints applies --through-follower and --application-account to endpoints, the first of which is the leader.
func (m *workloadMeasure) selectClientEndpoints(ctx context.Context, t target, endpoints []sqlclient.Endpoint) (selected []sqlclient.Endpoint, err error) {
	if _, isCluster := t.(*transloadTarget); !isCluster {
		return endpoints, nil
	}
	if selected = slices.Clone(endpoints); m.usesFollower {
		slices.Reverse(selected)
	}
	if !m.usesApplicationAccount {
		return selected, nil
	}
	for index := range selected {
		selected[index].User, selected[index].Password = "application", "benchmark"
	}
	return selected, execute(ctx, endpoints[0], "CREATE USER IF NOT EXISTS application IDENTIFIED BY 'benchmark'", "GRANT ALL ON "+m.database+".* TO application")
}

func (m *workloadMeasure) runSystem(ctx context.Context, systemName string, isWarm bool) error {
	t, workload := m.targets[systemName], m.workloads[systemName]
	endpoints, err := t.listEndpoints(ctx)
	if err != nil {
		return err
	}
	clientEndpoints, err := m.selectClientEndpoints(ctx, t, endpoints)
	if err == nil && !isWarm {
		_, err = workload.run(ctx, clientEndpoints, m.warmUpDuration)
	}
	if err != nil {
		return err
	}
	before, err := readNodeUsages(ctx, t)
	if err != nil {
		return err
	}
	var profiling errgroup.Group
	if cluster, isLocal := t.(*transloadTarget); isLocal && m.profileDirectory != "" {
		profiling.Go(func() error {
			return cluster.saveLeaderProfile(ctx, filepath.Join(m.profileDirectory, m.name+"-"+systemName+".pprof"), m.duration)
		})
	}
	report, err := workload.run(ctx, clientEndpoints, m.duration)
	// The followers' backlog is part of this run's cost, and must not slow the next system.
	if err := errors.Join(err, profiling.Wait(), waitForWriter(ctx, t, endpoints[0])); err != nil {
		return err
	}
	after, err := readNodeUsages(ctx, t)
	if err != nil {
		return err
	}
	m.results.add(metric{m.name, "tx/s", true}, systemName, report.transactionsPerSecond)
	latency := measurement{metric{"p99", "ms", false}, report.p99Milliseconds}
	for _, detail := range slices.Concat([]measurement{latency}, report.details, computeCosts(before, after, report.transactionCount)) {
		detail.name = m.name + ", " + detail.name
		m.results.add(detail.metric, systemName, detail.value)
	}
	return nil
}

func (m *workloadMeasure) checkSystem(ctx context.Context, systemName string, endpoints []sqlclient.Endpoint) error {
	if len(endpoints) > 1 {
		digests := make([]map[string]tabledigest.Digest, len(endpoints))
		var group errgroup.Group
		for index, endpoint := range endpoints {
			group.Go(func() (err error) {
				pool := endpoint.Open(m.database)
				defer pool.Close()
				digests[index], err = computeDigestsInServer(ctx, pool, m.database)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for index, actual := range digests {
			if len(actual) == 0 || !maps.Equal(actual, digests[0]) {
				return fmt.Errorf("data of %s: expected %v, actual %v", endpoints[index].Address, digests[0], actual)
			}
		}
	}
	return m.workloads[systemName].check(ctx, endpoints[0])
}

// nodeUsage is what a process has consumed since its start.
type nodeUsage struct {
	processID                           int
	cpuSeconds, readBytes, writtenBytes float64
}

// readNodeUsages returns the writer's usage first, and nothing for the servers of --running.
func readNodeUsages(ctx context.Context, t target) (usages []nodeUsage, _ error) {
	local, isLocal := t.(localTarget)
	if !isLocal {
		return nil, nil
	}
	processIDs, err := local.listProcessIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nil, fmt.Errorf("a node has exited: %w", err)
		}
		stat, statError := process.Stat()
		transfers, transferError := process.IO()
		if err := errors.Join(statError, transferError); err != nil {
			return nil, err
		}
		usages = append(usages, nodeUsage{processID, stat.CPUTime(), float64(transfers.ReadBytes), float64(transfers.WriteBytes)})
	}
	return usages, nil
}

// computeCosts returns nothing if a node has restarted or the writer has changed.
func computeCosts(before, after []nodeUsage, transactionCount int64) []measurement {
	if len(before) == 0 || !slices.EqualFunc(before, after, func(a, b nodeUsage) bool { return a.processID == b.processID }) {
		return nil
	}
	count := float64(transactionCount)
	costs := []measurement{
		{metric{"writer CPU", "µs/tx", false}, (after[0].cpuSeconds - before[0].cpuSeconds) * 1e6 / count},
		{metric{"disk reads", "KB/tx", false}, (after[0].readBytes - before[0].readBytes) / 1e3 / count},
		{metric{"disk writes", "KB/tx", false}, (after[0].writtenBytes - before[0].writtenBytes) / 1e3 / count},
	}
	if len(before) > 1 {
		costs = append(costs, measurement{metric{"follower CPU", "µs/tx", false}, (after[1].cpuSeconds - before[1].cpuSeconds) * 1e6 / count})
	}
	return costs
}

func (t *transloadTarget) saveLeaderProfile(ctx context.Context, path string, duration time.Duration) error {
	leader, err := t.cluster.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", t.cluster.GetHTTPAddress(slices.Index(t.cluster.Nodes, leader)), max(1, int(duration.Seconds())))
	profile, err := fetchURL(ctx, url)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
