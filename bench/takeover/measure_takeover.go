package takeover

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/bench/timetable"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// sourceUtilization is the application's offered rate as a share of the source's capacity.
const sourceUtilization = 0.6

// measureTakeover times from the start of the export until a cutover may begin: every table is compared, and every node is less
// than a second behind a busy source. It then times a full verification. A local Transload's leader is killed halfway through
// the load. The peer gets no fault and compares nothing.
func measureTakeover(ctx context.Context, b *benchmark) error {
	defer b.removeTemplate()
	rate := b.takeoverRate
	if rate == 0 {
		capacity, err := b.measureCapacity(ctx)
		if err != nil {
			return err
		}
		rate = int(sourceUtilization * capacity)
		log.Printf("%s: the application offers %d tx/s", b.schema, rate)
	}
	systems := b.ListSystemsExcept(harness.SinglePeerName)
	remainingRunCount := b.RoundCount * len(systems)
	return b.AlternateOnNewTargets(ctx, systems, func(ctx context.Context, name string, t harness.Target) (err error) {
		// Later processes inherit the affinity.
		defer func() { err = errors.Join(err, harness.SetAffinity(os.Getpid(), b.sourceCoreCount, runtime.NumCPU())) }()
		// Each run starts from the same data, because the traffic makes the source grow.
		o, err := b.copyOrigin(ctx)
		if err != nil {
			return err
		}
		defer o.close()
		if err := b.separateCores(ctx, t); err != nil {
			return err
		}
		stopReport, err := o.startReport(ctx, b.reportDuration)
		if err != nil {
			return err
		}
		defer stopReport()
		traffic := b.startTraffic(ctx, o, workload.Options{Rate: rate})
		err = (&takeoverRun{benchmark: b, name: name, target: t, origin: o}).recordSteps(ctx)
		traffic.Stop()
		stopReport()
		if errors.Is(err, errTakeoverTimeout) {
			b.addSchemaResult(harness.NewCost("takeover, unfinished after", "s"), name, b.takeoverTimeout.Seconds())
			return nil
		}
		if err != nil || b.skipsNodeComparison {
			return err
		}
		// The next run's source is copied during the comparison, which is not timed.
		var group errgroup.Group
		if remainingRunCount--; remainingRunCount > 0 {
			group.Go(func() error { return b.copyTemplate(ctx) })
		}
		_, err = b.RequireEqualData(ctx, t, o.Endpoint, workload.Database)
		return errors.Join(err, group.Wait())
	})
}

// separateCores keeps local nodes off the cores of the source and of the clients, whose latency would otherwise include waits for a core.
func (b *benchmark) separateCores(ctx context.Context, t harness.Target) error {
	local, isLocal := t.(harness.LocalTarget)
	if !isLocal {
		return nil
	}
	firstNodeCore := b.sourceCoreCount + b.clientCoreCount
	var prefixes [][]string
	for index := range b.NodeCount {
		first, end := firstNodeCore, runtime.NumCPU()
		if share := max(1, (end-first)/b.NodeCount); b.slowNode != "" {
			first, end = first+index*share, first+(index+1)*share
		}
		cores, err := harness.FormatCores(first, end)
		if err != nil {
			return err
		}
		prefixes = append(prefixes, []string{"taskset", "--cpu-list", cores})
	}
	if err := local.RestartConfined(ctx, prefixes); err != nil || b.clientCoreCount == 0 {
		return err
	}
	return harness.SetAffinity(os.Getpid(), b.sourceCoreCount, firstNodeCore)
}

var errTakeoverTimeout = errors.New("--takeover-timeout expired")

// takeoverRun is one takeover of origin by the system with that name.
type takeoverRun struct {
	*benchmark
	name   string
	target harness.Target
	origin *origin
	// baseline is the source's usage by the application alone.
	baseline sourceUsage
	// phases are those that have ended. The next one began at phaseStart.
	phases     []timetable.Phase
	phaseStart time.Time
}

func (r *takeoverRun) addCost(name, unit string, value float64) {
	r.addSchemaResult(harness.NewCost(name, unit), r.name, value)
}

func (r *takeoverRun) addApplicationResults(step string, usage sourceUsage) {
	r.addSchemaResult(harness.NewRate(step+", application's rate", "tx/s"), r.name, float64(usage.records.Count(workload.Acknowledged))/usage.seconds)
	r.addCost(step+", application's p50", "ms", usage.records.ComputeLatency(0.5).Seconds()*1000)
	r.addCost(step+", application's p99", "ms", usage.records.ComputeLatency(0.99).Seconds()*1000)
	r.addCost(step+", busy cores of the source", "", usage.cpuSeconds/usage.seconds)
}

// timeStep adds the duration of action, and what it costs the source above the baseline.
func (r *takeoverRun) timeStep(ctx context.Context, step string, action func() error) error {
	nodesBefore, err := harness.ReadClusterUsage(r.target)
	if err != nil {
		return err
	}
	usage, err := r.origin.measureUsage(ctx, action)
	if err != nil {
		return err
	}
	gigabytes, baselineFactor := float64(r.origin.sizeBytes)/1e9, usage.seconds/r.baseline.seconds
	r.addCost(step, "s", usage.seconds)
	r.addSchemaResult(harness.NewRate(step, "MB/s"), r.name, 1000*gigabytes/usage.seconds)
	r.addApplicationResults(step, usage)
	r.addSourceCost(step, r.name, r.origin, usage.cpuSeconds-baselineFactor*r.baseline.cpuSeconds)
	r.addCost(step+", source's page reads", "for each GB", (usage.readPageCount-baselineFactor*r.baseline.readPageCount)/gigabytes)
	r.addCost(step+", sent by the source", "MB/GB", (usage.sentBytes-baselineFactor*r.baseline.sentBytes)/1e6/gigabytes)
	nodes, err := harness.ReadClusterUsage(r.target)
	if err == nil && nodes.CpuSeconds > 0 {
		r.addCost(step+", CPU of all nodes", "s/GB", (nodes.CpuSeconds-nodesBefore.CpuSeconds)/gigabytes)
		r.addCost(step+", disk writes of all nodes", "MB/GB", (nodes.WrittenBytes-nodesBefore.WrittenBytes)/1e6/gigabytes)
	}
	return err
}

func (r *takeoverRun) timeSteps(ctx context.Context) (err error) {
	// The first half warms the source's buffer pool.
	sleep := func() error { return poll.Sleep(ctx, r.Duration/2) }
	if err := sleep(); err != nil {
		return err
	}
	r.phaseStart = time.Now()
	if r.baseline, err = r.origin.measureUsage(ctx, sleep); err != nil {
		return err
	}
	r.endPhase("application alone")
	r.addApplicationResults("before the takeover", r.baseline)
	if cluster := harness.FindTransload(r.target); cluster != nil && r.runsCheck {
		seconds, err := cluster.EstimateTakeover(ctx, r.origin.Endpoint, workload.Database)
		if err != nil {
			return err
		}
		r.addCost("takeover, estimate", "s", seconds)
		r.endPhase("check")
	}
	stopSlowNode, err := r.startSlowNode(ctx)
	if err != nil {
		return err
	}
	defer stopSlowNode()
	takeoverContext, cancel := context.WithTimeoutCause(ctx, r.takeoverTimeout, errTakeoverTimeout)
	defer cancel()
	if err := r.timeStep(ctx, "takeover", func() error { return r.runTakeover(takeoverContext) }); err != nil {
		return errors.Join(err, context.Cause(takeoverContext))
	}
	r.endPhase("catch-up")
	if err := r.AddPeakMemory(r.schema+": takeover", r.name, r.target); err != nil {
		return err
	}
	if r.skipsVerification || slices.Contains(harness.PeerNames, r.name) {
		// The peer's comparison needs an idle source.
		return nil
	}
	defer r.endReadPhase("verify")
	return r.timeStep(ctx, "verify", func() error { return r.target.VerifyAgainst(ctx, r.origin.Endpoint, workload.Database) })
}

func (r *takeoverRun) runTakeover(ctx context.Context) error {
	startTime := time.Now()
	if err := r.target.StartTakeover(ctx, r.origin.Endpoint, workload.Database); err != nil {
		return err
	}
	if cluster, isLocal := r.target.(*harness.TransloadTarget); isLocal && !r.skipsLeaderKill {
		if err := cluster.CrashLeaderInLoad(ctx, r.origin.sizeBytes/2); err != nil {
			return err
		}
		r.addCost("takeover, leader killed after", "s", time.Since(startTime).Seconds())
	}
	if cluster := harness.FindTransload(r.target); cluster != nil {
		isLoaded := func(status migration.Status) bool { return status.Phase != migration.PhaseLoading }
		if err := cluster.WaitForMigration(ctx, isLoaded); err != nil {
			return err
		}
		r.endReadPhase("load")
		r.addCost("takeover, loaded after", "s", time.Since(startTime).Seconds())
		if err := cluster.WaitForMigration(ctx, func(status migration.Status) bool { return isLoaded(status) && len(status.UncheckedTables) == 0 }); err != nil {
			return err
		}
		r.endReadPhase("comparison")
		r.addCost("takeover, compared after", "s", time.Since(startTime).Seconds())
	}
	for {
		sampleTime := time.Now()
		if err := harness.WaitForOrigin(ctx, r.target, r.origin.Endpoint); err != nil || time.Since(sampleTime) < time.Second {
			return err
		}
	}
}

func (b *benchmark) startTraffic(ctx context.Context, o *origin, options workload.Options) *workload.Run {
	options.Endpoints, options.ClientCount = []sqlclient.Endpoint{o.Endpoint}, b.ThreadCount
	return workload.Start(ctx, o.dataset, o.ledger, options)
}

// measureCapacity returns the transactions per second that a source commits at saturation, beside the report.
func (b *benchmark) measureCapacity(ctx context.Context) (float64, error) {
	o, err := b.copyOrigin(ctx)
	if err != nil {
		return 0, err
	}
	defer o.close()
	stopReport, err := o.startReport(ctx, b.reportDuration)
	if err != nil {
		return 0, err
	}
	defer stopReport()
	trafficContext, cancel := context.WithTimeout(ctx, b.Duration)
	defer cancel()
	countBefore := o.ledger.AcknowledgedCount()
	b.startTraffic(trafficContext, o, workload.Options{}).Wait()
	return float64(o.ledger.AcknowledgedCount()-countBefore) / b.Duration.Seconds(), nil
}

// startReport keeps one query scanning the table with the most rows, in statements that each last statementDuration.
func (o *origin) startReport(ctx context.Context, statementDuration time.Duration) (stop func(), err error) {
	if statementDuration == 0 {
		return func() {}, nil
	}
	tables, err := o.listTables(ctx)
	if err != nil {
		return nil, err
	}
	pool := o.Open(workload.Database)
	connection, err := pool.Conn(ctx)
	var connectionIDs []string
	if err == nil {
		connectionIDs, err = sqlclient.QueryColumn(ctx, connection, "SELECT CONNECTION_ID()")
	}
	if err != nil {
		return nil, errors.Join(err, pool.Close())
	}
	// RAND makes MySQL repeat the inner scan for each outer row.
	query := fmt.Sprintf("SELECT /*+ MAX_EXECUTION_TIME(%d) */ SUM((SELECT SUM(RAND()) FROM %s USE INDEX ())) FROM %[2]s", statementDuration.Milliseconds(), tables[0])
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer pool.Close()
		defer connection.Close()
		for poll.Sleep(ctx, time.Millisecond) == nil {
			_, _ = sqlclient.QueryColumn(ctx, connection, query)
		}
	}()
	return func() {
		cancel()
		// A scan does not notice that its client has gone.
		_ = harness.Execute(context.WithoutCancel(ctx), o.Endpoint, "KILL "+connectionIDs[0])
	}, nil
}
