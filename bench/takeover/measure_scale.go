package takeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// scaleSettings apply to the measures that record a time series. See docs/reference/performance-scale.md.
type scaleSettings struct {
	outputDirectory                     string
	sampleInterval                      time.Duration
	scaleRate, scaleDivisor, crashCount int
	missedMegabytes                     int64
}

func (s *scaleSettings) registerScaleFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.outputDirectory, "output-directory", os.TempDir(), "existing directory for the time series and node logs of the scale-* measures")
	flags.DurationVar(&s.sampleInterval, "sample-interval", 2*time.Second, "interval of those time series")
	flags.IntVar(&s.scaleRate, "scale-rate", 6000, "transactions per second during the scale-* measures")
	flags.IntVar(&s.crashCount, "crashes", 3, "crashes during the load of a scale-* measure: in turn a follower that loses its disk, the leader, and a follower")
	flags.IntVar(&s.scaleDivisor, "scale-divisor", 256, "divisor of the sizes of files, groups and memtables in scale-structure")
	flags.Int64Var(&s.missedMegabytes, "missed-mb", 50_000, "MB of changed rows that the follower of scale-lagging-follower misses")
}

// buildScaleBinary returns a build of the working tree that has the scale model.
func (b *benchmark) buildScaleBinary(ctx context.Context) (string, error) {
	path := filepath.Join(b.Root, "transload-failpoints")
	command := exec.CommandContext(ctx, "go", "build", "-trimpath", "-tags", "failpoints", "-o", path, "github.com/transload/transload/cmd/transload")
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return path, command.Run()
}

// alternateOnLocalClusters gives each run a new cluster of one of --binaries.
func (b *benchmark) alternateOnLocalClusters(ctx context.Context, run func(ctx context.Context, systemName string, t *harness.TransloadTarget) error) error {
	if b.UsesRunningServers() {
		return errors.New("the measure needs local nodes")
	}
	return b.AlternateOnNewTargets(ctx, b.ListSystemsExcept(harness.PeerNames...), func(ctx context.Context, systemName string, t harness.Target) error {
		return run(ctx, systemName, t.(*harness.TransloadTarget))
	})
}

// measureStructure takes over MySQL with nodes that have the files, sorted runs and levels of --scale-divisor times the data.
func measureStructure(ctx context.Context, b *benchmark) error {
	binaryPath, err := b.buildScaleBinary(ctx)
	if err != nil {
		return err
	}
	return b.measureMySQLAtScale(ctx, "scale-structure", func(t *harness.TransloadTarget) ([][]string, error) {
		for _, node := range t.Cluster.Nodes {
			node.Executable, node.Environment = binaryPath, []string{fmt.Sprint(scale.DivisorVariable, "=", b.scaleDivisor)}
		}
		return make([][]string, b.NodeCount), nil
	})
}

// measureRealBytes takes over MySQL with nodes whose memory, page cache included, is a tenth of the data, or --node-memory-mib.
func measureRealBytes(ctx context.Context, b *benchmark) error {
	const minimumMebibytes = 512
	limits := &harness.Confinement{}
	limits.NodeMebibytes = cmp.Or(b.NodeMebibytes, max(minimumMebibytes, b.SourceMegabytes*1e6/10>>20))
	defer limits.Close()
	log.Printf("each node has %d MiB of memory", limits.NodeMebibytes)
	return b.measureMySQLAtScale(ctx, "scale-bytes", func(t *harness.TransloadTarget) ([][]string, error) {
		for _, node := range t.Cluster.Nodes {
			node.Arguments = append(node.Arguments, limits.ListMemoryArguments()...)
		}
		return limits.BuildCommandPrefixes(b.NodeCount)
	})
}

// measureMySQLAtScale restarts the empty nodes with the changes and the command prefixes of configureNodes.
func (b *benchmark) measureMySQLAtScale(ctx context.Context, name string, configureNodes func(*harness.TransloadTarget) ([][]string, error)) error {
	return b.alternateOnLocalClusters(ctx, func(ctx context.Context, systemName string, t *harness.TransloadTarget) error {
		o, err := b.startLargeOrigin(ctx)
		if err != nil {
			return err
		}
		defer o.close()
		commandPrefixes, err := configureNodes(t)
		if err == nil {
			err = t.RestartConfined(ctx, commandPrefixes)
		}
		if err != nil {
			return err
		}
		return scaleRun{b, name + "-" + b.schema, systemName, t}.measureTakeover(ctx, o)
	})
}

// scaleRun is one run of the measure with that name.
type scaleRun struct {
	*benchmark
	name, systemName string
	target           *harness.TransloadTarget
}

func (r scaleRun) addResult(m harness.Metric, value float64) {
	m.Name = r.name + ", " + m.Name
	r.Results.Add(m, r.systemName, value)
}

// timeStep adds the rate at which action processes sizeBytes, and the application's results meanwhile.
func (r scaleRun) timeStep(step string, sizeBytes int64, traffic *application, action func() error) error {
	startTime, endInterval := time.Now(), traffic.beginInterval()
	if err := action(); err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	if seconds := time.Since(startTime).Seconds(); sizeBytes > 0 {
		r.addResult(harness.NewCost(step, "s"), seconds)
		r.addResult(harness.NewRate(step, "MB/s"), float64(sizeBytes)/1e6/seconds)
	}
	report := endInterval()
	r.addResult(harness.NewRate(step+", application's rate", "tx/s"), report.TransactionsPerSecond)
	r.addResult(harness.NewCost(step+", application's p99", "ms"), report.P99Milliseconds)
	return nil
}

// recordSteps times the application alone for --duration, then calls runSteps, and adds the peaks of the time series.
func (r scaleRun) recordSteps(ctx context.Context, traffic *application, runSteps func() error) (timeSeries, error) {
	series, err := r.recordSeries(ctx, r.name+"-"+r.systemName, r.target, traffic, func() error {
		if err := r.timeStep("baseline", 0, traffic, func() error { return poll.Sleep(ctx, r.Duration) }); err != nil {
			return err
		}
		return runSteps()
	})
	r.addResult(harness.NewCost("failed transactions", ""), float64(traffic.failureCount.Load()))
	r.addResult(harness.NewCost("peak memory of a node", "MB"), series.findPeak("memory_bytes")/1e6)
	r.addResult(harness.NewCost("peak data of a node", "MB"), series.findPeak("data_bytes")/1e6)
	r.addResult(harness.NewCost("peak log of a node", "MB"), series.findPeak("log_bytes")/1e6)
	r.addResult(harness.NewCost("peak sorted runs", ""), series.findPeak("sorted_runs"))
	r.addResult(harness.NewCost("peak open files", ""), series.findPeak("open_files"))
	return series, err
}

func (r scaleRun) measureTakeover(ctx context.Context, o *origin) error {
	traffic := startApplication(ctx, o.dataset, workload.Options{Endpoints: []sqlclient.Endpoint{o.Endpoint}, ClientCount: r.ThreadCount, Rate: r.scaleRate})
	defer traffic.Stop()
	series, err := r.recordSteps(ctx, traffic, func() error {
		if err := r.timeStep("takeover", o.sizeBytes, traffic, func() error { return r.runTakeover(ctx, o) }); err != nil {
			return err
		}
		return r.timeStep("verify", o.sizeBytes, traffic, func() error { return r.target.VerifyAgainst(ctx, o.Endpoint, workload.Database) })
	})
	r.addLoadTrend(series)
	if traffic.Stop(); err == nil && !r.skipsNodeComparison {
		_, err = r.RequireEqualData(ctx, r.target, o.Endpoint, workload.Database)
	}
	return err
}

// runTakeover returns when a cutover may begin and every node has caught up.
func (r scaleRun) runTakeover(ctx context.Context, o *origin) error {
	t := r.target
	err := t.StartTakeover(ctx, o.Endpoint, workload.Database)
	for index := 0; index < r.crashCount && err == nil; index++ {
		if err = t.WaitForLoad(ctx, o.sizeBytes*int64(index+1)/int64(r.crashCount+1)); err == nil {
			err = r.crashNode(ctx, index)
		}
	}
	if err == nil {
		err = t.WaitForMigration(ctx, func(status migration.Status) bool { return status.IsCaughtUp() && len(status.UncheckedTables) == 0 })
	}
	if err == nil {
		err = harness.WaitForOrigin(ctx, t, o.Endpoint)
	}
	return err
}

func (r scaleRun) crashNode(ctx context.Context, crashIndex int) error {
	log.Printf("%s: crash %d of %d", r.name, crashIndex+1, r.crashCount)
	if crashIndex%3 == 1 {
		return r.target.CrashLeader(ctx)
	}
	follower, err := r.target.KillFollower(ctx)
	if err == nil && crashIndex%3 == 0 {
		err = os.RemoveAll(follower.DataDirectory)
	}
	if err == nil {
		err = follower.Start(ctx)
	}
	return err
}

// addLoadTrend compares the first and the last tenth of the load's duration.
func (r scaleRun) addLoadTrend(series timeSeries) {
	series = slices.DeleteFunc(series, func(s sample) bool { return s.findMaximum("copied_bytes") == 0 })
	count := len(series)/10 + 1
	if count < 2 {
		return
	}
	for index, tenth := range []timeSeries{series[:count], series[len(series)-count:]} {
		name, first, last := []string{"first", "last"}[index]+" tenth of the load", tenth[0], tenth[count-1]
		r.addResult(harness.NewRate(name, "MB/s"), (last.findMaximum("copied_bytes")-first.findMaximum("copied_bytes"))/1e6/last.time.Sub(first.time).Seconds())
		r.addResult(harness.NewCost(name+", peak memory", "MB"), tenth.findPeak("memory_bytes")/1e6)
	}
}
