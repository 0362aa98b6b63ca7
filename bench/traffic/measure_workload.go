package traffic

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/bench/timetable"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

// trafficWorkload is the data and the clients of one system.
type trafficWorkload interface {
	prepare(ctx context.Context, writer sqlclient.Endpoint) error
	// run sends its writes to endpoints[0].
	run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error)
	// check requires that the data is what all runs must have left.
	check(ctx context.Context, writer sqlclient.Endpoint) error
}

// workloadMeasure compares the systems on one workload, whose tables are in database.
type workloadMeasure struct {
	*benchmark
	name, database string
	targets        harness.TargetSet
	workloads      map[string]trafficWorkload
}

func newWorkloadMeasure(name, database string, newWorkload func(*benchmark, harness.Target) trafficWorkload) harness.Measure[*benchmark] {
	return harness.Measure[*benchmark]{Name: name, Run: func(ctx context.Context, b *benchmark) error {
		serverCoreCount := b.CountServerCores(b.NodeCount)
		if serverCoreCount >= runtime.NumCPU() || b.FollowerCoreCount < 1 {
			return fmt.Errorf("--leader-cores and --follower-cores take %d of %d cores; expected at least one for each node and for the clients", serverCoreCount, runtime.NumCPU())
		}
		systems := b.ListSystemsExcept(harness.ReplicasPeerName, harness.ClonePeerName)
		if b.GaleraPrefix != "" {
			systems = append(systems, harness.System{Name: harness.GaleraPeerName, Start: b.StartGalera})
		}
		limits := &harness.Confinement{MachineSettings: b.MachineSettings}
		defer limits.Close()
		targets, err := b.StartTargets(ctx, systems, func(context.Context, harness.Target) error { return nil })
		if err != nil {
			return err
		}
		defer targets.Close()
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
		if err := harness.SetAffinity(os.Getpid(), serverCoreCount, runtime.NumCPU()); err != nil {
			return err
		}
		isWarm := map[string]bool{}
		err = b.Alternate(ctx, systems, nil, func(ctx context.Context, s harness.System) error {
			defer func() { isWarm[s.Name] = true }()
			return m.runSystem(ctx, s.Name, isWarm[s.Name] || b.WarmUpDuration == 0)
		})
		if err != nil || b.skipsFinalCheck {
			return err
		}
		return m.visitSystems(ctx, "check", m.checkSystem)
	}}
}

// visitSystems calls visit for all systems concurrently.
func (m *workloadMeasure) visitSystems(ctx context.Context, step string, visit func(ctx context.Context, systemName string, endpoints []sqlclient.Endpoint) error) error {
	ctx, cancel := context.WithTimeout(ctx, m.RunTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for systemName, t := range m.targets {
		group.Go(func() error {
			endpoints, err := t.ListEndpoints(ctx)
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
	return harness.WaitForWriter(ctx, m.targets[systemName], endpoints[0])
}

func (m *workloadMeasure) confineSystems(ctx context.Context, limits *harness.Confinement) (err error) {
	if !m.IsConfined() {
		return nil
	}
	if m.UsesRunningServers() {
		return errors.New("--leader-cores and --node-memory-mib do not apply to the servers of --running")
	}
	prefixes := map[string][][]string{}
	for systemName := range m.targets {
		if prefixes[systemName], err = limits.BuildCommandPrefixes(m.NodeCount); err != nil {
			return err
		}
	}
	return m.visitSystems(ctx, "restart", func(ctx context.Context, systemName string, _ []sqlclient.Endpoint) error {
		return m.targets[systemName].(harness.LocalTarget).RestartConfined(ctx, prefixes[systemName])
	})
}

// selectClientEndpoints applies --through-follower and --application-account to endpoints, the first of which is the leader.
func (m *workloadMeasure) selectClientEndpoints(ctx context.Context, t harness.Target, endpoints []sqlclient.Endpoint) (selected []sqlclient.Endpoint, err error) {
	if _, isCluster := t.(*harness.TransloadTarget); !isCluster {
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
	return selected, harness.Execute(ctx, endpoints[0], "CREATE USER IF NOT EXISTS application IDENTIFIED BY 'benchmark'", "GRANT ALL ON "+m.database+".* TO application")
}

func (m *workloadMeasure) runSystem(ctx context.Context, systemName string, isWarm bool) error {
	t, workload := m.targets[systemName], m.workloads[systemName]
	endpoints, err := t.ListEndpoints(ctx)
	if err != nil {
		return err
	}
	clientEndpoints, err := m.selectClientEndpoints(ctx, t, endpoints)
	if err == nil && !isWarm {
		_, err = workload.run(ctx, clientEndpoints, m.WarmUpDuration)
	}
	if err != nil {
		return err
	}
	before, err := harness.ReadNodeUsages(ctx, t)
	if err != nil {
		return err
	}
	var report harness.TrafficReport
	err = m.RecordPhases(ctx, harness.Run{MeasureName: m.name, SystemName: systemName, Target: t}, func() (_ []timetable.Phase, err error) {
		startTime := time.Now()
		report, err = workload.run(ctx, clientEndpoints, m.Duration)
		requests := fmt.Sprintf("%.0f tx/s; p99 %.1f ms", report.TransactionsPerSecond, report.P99Milliseconds)
		return []timetable.Phase{{Interval: timetable.Interval{Name: "traffic", Start: startTime, End: time.Now()}, Requests: requests}}, err
	})
	// The followers' backlog is part of this run's cost, and must not slow the next system.
	if err := errors.Join(err, harness.WaitForWriter(ctx, t, endpoints[0])); err != nil {
		return err
	}
	after, err := harness.ReadNodeUsages(ctx, t)
	if err != nil {
		return err
	}
	m.Results.Add(harness.NewRate(m.name, "tx/s"), systemName, report.TransactionsPerSecond)
	latency := harness.Measurement{Metric: harness.NewCost("p99", "ms"), Value: report.P99Milliseconds}
	for _, detail := range slices.Concat([]harness.Measurement{latency}, report.Details, computeCosts(before, after, report.TransactionCount)) {
		detail.Name = m.name + ", " + detail.Name
		m.Results.Add(detail.Metric, systemName, detail.Value)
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
				digests[index], err = harness.ComputeDigestsInServer(ctx, pool, m.database)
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

// computeCosts returns nothing if a node has restarted or the writer has changed.
func computeCosts(before, after []harness.NodeUsage, transactionCount int64) []harness.Measurement {
	if len(before) == 0 || !slices.EqualFunc(before, after, func(a, b harness.NodeUsage) bool { return a.ProcessID == b.ProcessID }) {
		return nil
	}
	count := float64(transactionCount)
	costs := []harness.Measurement{
		{Metric: harness.NewCost("writer CPU", "µs/tx"), Value: (after[0].CpuSeconds - before[0].CpuSeconds) * 1e6 / count},
		{Metric: harness.NewCost("disk reads", "KB/tx"), Value: (after[0].ReadBytes - before[0].ReadBytes) / 1e3 / count},
		{Metric: harness.NewCost("disk writes", "KB/tx"), Value: (after[0].WrittenBytes - before[0].WrittenBytes) / 1e3 / count},
	}
	if len(before) > 1 {
		costs = append(costs, harness.Measurement{Metric: harness.NewCost("follower CPU", "µs/tx"), Value: (after[1].CpuSeconds - before[1].CpuSeconds) * 1e6 / count})
	}
	return costs
}
