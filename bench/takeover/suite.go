// Package takeover measures the load, the comparison, the catch-up and the proxy, and has the scale-* measures.
package takeover

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
)

type benchmark struct {
	*harness.Benchmark
	scaleSettings
	schemas, sourceOptions                                  []string
	sourceHost, templateDirectory, slowNode                 string
	sourceCoreCount, clientCoreCount, backlog, takeoverRate int
	reportDuration, takeoverTimeout                         time.Duration
	skipsVerification, skipsLeaderKill, skipsNodeComparison bool
	runsCheck                                               bool

	// schema is the one of schemas that is being measured.
	schema string
	// templateCopy is empty, or the directory for the next source of a takeover.
	templateCopy string
	// idleOrigin is nil until a measure needs it, and runningOrigin unless --running names a source.
	idleOrigin, runningOrigin *origin
}

// schemaMeasures run once for each of --schemas.
var schemaMeasures = []harness.Measure[*benchmark]{
	{Name: "takeover", Run: measureTakeover},
	{Name: "load", SharesServers: true, Run: measureLoad},
	{Name: "verify", SharesServers: true, Run: measureVerify},
	{Name: "dump-load", SharesServers: true, Run: measureDumpLoad},
	{Name: "catch-up", Run: measureSchemaCatchUp},
	{Name: "scale-structure", Run: measureStructure},
	{Name: "scale-bytes", Run: measureRealBytes},
}

var measures = []harness.Measure[*benchmark]{
	{Name: "catch-up-sysbench", Run: measureSysbenchCatchUp},
	{Name: "proxy", Run: measureProxy},
	{Name: "scale-rebuild", Run: measureRebuild},
	{Name: "scale-lagging-follower", Run: measureLaggingFollower},
}

// NewSuite returns the measures of this package.
func NewSuite() harness.Suite { return &benchmark{} }

func (b *benchmark) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&b.schemas, "schemas", []string{freightSchemaName}, "databases to take over: some of "+strings.Join(schemaNames, ", "))
	flags.StringVar(&b.sourceHost, "source-host", "", "name by which the servers of --running reach the sources that are started on this machine")
	flags.StringVar(&b.templateDirectory, "template-directory", "", "directory that keeps the data of a takeover's source for later calls with the same --seed and --source-mb")
	flags.StringArrayVar(&b.sourceOptions, "source-option", nil, "an option for the source's `mysqld`, such as --binlog-row-image=MINIMAL, or --mariadb for that server; may be repeated")
	flags.IntVar(&b.clientCoreCount, "client-cores", runtime.NumCPU()/16, "cores that only the application's clients use in a takeover; 0 shares those of the nodes")
	flags.IntVar(&b.sourceCoreCount, "source-cores", min(4, runtime.NumCPU()/2), "cores that only the source uses")
	flags.DurationVar(&b.reportDuration, "report-duration", time.Hour, "length of each statement of the report that runs on the source throughout a takeover; 0 runs no report")
	flags.DurationVar(&b.takeoverTimeout, "takeover-timeout", 10*time.Minute, "time after which a takeover is reported as unfinished")
	flags.BoolVar(&b.skipsVerification, "skip-verification", false, "do not time Transload's own verification after a takeover")
	flags.BoolVar(&b.skipsNodeComparison, "skip-node-comparison", false, "do not compare every node with the source through SQL after a takeover")
	flags.BoolVar(&b.skipsLeaderKill, "skip-leader-kill", false, "do not kill the leader during a takeover")
	flags.BoolVar(&b.runsCheck, "check", false, "report the estimate of `migrate check`, which then precedes each takeover")
	flags.StringVar(&b.slowNode, "slow-node", "", "give each node its own cores, and run one at a quarter of its speed during a takeover: leader, follower or none")
	flags.IntVar(&b.backlog, "backlog", 100_000, "transactions to catch up on")
	flags.IntVar(&b.takeoverRate, "takeover-rate", 0, "transactions per second on the source during a takeover; the default is 60% of its capacity")
	b.registerScaleFlags(flags)
}

func (b *benchmark) ListMeasureNames() []string {
	return harness.ListMeasureNames(slices.Concat(schemaMeasures, measures))
}

func (b *benchmark) Validate(shared *harness.Benchmark) error {
	for _, name := range b.schemas {
		if !slices.Contains(schemaNames, name) {
			return fmt.Errorf("--schemas has %q; expected some of %s", name, strings.Join(schemaNames, ", "))
		}
	}
	if len(b.schemas) > 1 && shared.RunningSource != nil {
		return errors.New("with --running source, --schemas takes one name, because the source is empty only once")
	}
	if !slices.Contains([]string{"", slowNone, slowLeader, slowFollower}, b.slowNode) {
		return fmt.Errorf("--slow-node is %q; expected leader, follower or none", b.slowNode)
	}
	if min(b.backlog, b.sourceCoreCount) < 1 {
		return errors.New("--backlog and --source-cores must be positive")
	}
	return nil
}

func (b *benchmark) Run(ctx context.Context, shared *harness.Benchmark) error {
	b.Benchmark = shared
	if b.RunningSource != nil {
		b.runningOrigin = &origin{Endpoint: *b.RunningSource}
	}
	var failures error
	for _, b.schema = range b.schemas {
		failures = errors.Join(failures, harness.RunMeasures(ctx, b, schemaMeasures, b.Measures, b.closeIdleOrigin))
	}
	return errors.Join(failures, harness.RunMeasures(ctx, b, measures, b.Measures, b.closeIdleOrigin))
}

func (b *benchmark) closeIdleOrigin() {
	if b.idleOrigin != nil {
		b.idleOrigin.close()
	}
	b.idleOrigin = nil
}
