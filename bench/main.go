// Command bench measures Transload beside tuned MySQL servers on this machine. The systems of a
// measure run alternately, and the data is verified after each run. See docs/reference/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/transload/transload/internal/testenv/workload"
)

type settings struct {
	trafficSettings
	scaleSettings
	measures, schemas, peers, distributions []string
	// binaries are LABEL=PATH; the first is the one that the ratios are about.
	binaries      []string
	nodeArguments []string
	sourceOptions []string
	// running are NAME=ADDRESSES of servers to use in place of binaries and peers.
	running       []string
	printsOptions bool
	directory     string
	seed          uint64

	sourceHost, templateDirectory string
	// storeNames and storeDirectory describe the destinations of backups.
	storeNames          []string
	storeDirectory      string
	skipsVerification   bool
	skipsLeaderKill     bool
	skipsNodeComparison bool

	roundCount, nodeCount            int
	sourceMegabytes                  int64
	sourceCoreCount, clientCoreCount int
	tableCount, tableRows            int
	backlog, takeoverRate            int
	ddlRowCount                      int
	threadCount                      int
	duration, runTimeout             time.Duration
	reportDuration, takeoverTimeout  time.Duration

	bufferPoolSize, redoLogCapacity string
}

// setup is the servers that consecutive measures share, because starting them takes longer than a run.
type setup int

const (
	setupOwn setup = iota
	setupIdleOrigin
	setupClientTargets
)

// measure runs all its rounds and adds their results to b.results.
type measure struct {
	name  string
	setup setup
	run   func(ctx context.Context, b *benchmark) error
}

// schemaMeasures run once for each of --schemas.
var schemaMeasures = []measure{
	{"takeover", setupOwn, measureTakeover},
	{"load", setupIdleOrigin, measureLoad},
	{"verify", setupIdleOrigin, measureVerify},
	{"dump-load", setupIdleOrigin, measureDumpLoad},
	{"catch-up", setupOwn, measureSchemaCatchUp},
	{"scale-structure", setupOwn, measureStructure},
	{"scale-bytes", setupOwn, measureRealBytes},
}

var measures = []measure{
	{"catch-up-sysbench", setupOwn, measureSysbenchCatchUp},
	{"point-read", setupClientTargets, newClientMeasure("oltp_point_select", allNodes)},
	{"latency", setupClientTargets, measureLatency},
	{"write-only", setupClientTargets, newClientMeasure("oltp_write_only", writerNode)},
	{"read-write", setupClientTargets, newClientMeasure("oltp_read_write", writerNode)},
	{"read-write-spread", setupClientTargets, newClientMeasure("oltp_read_write", allNodes)},
	{"writes-beside-scans", setupClientTargets, measureWritesBesideScans},
	{"insert", setupClientTargets, newClientMeasure("oltp_insert", writerNode)},
	newWorkloadMeasure("tpcc", tpccDatabase, newTPCCWorkload),
	newWorkloadMeasure("orders", ordersDatabase, newOrdersWorkload),
	newWorkloadMeasure("hot-row", hotRowDatabase, newHotRowWorkload),
	newWorkloadMeasure("templates", queryDatabase, new(mixedTemplateWorkload).bind),
	newWorkloadMeasure("uniform-reads", sysbenchDatabase, sysbenchWorkload{script: "oltp_point_select", distribution: "uniform"}.bind),
	newWorkloadMeasure("skewed-read-write", sysbenchDatabase, sysbenchWorkload{script: "oltp_read_write", distribution: "pareto"}.bind),
	newWorkloadMeasure("sustained", workload.Database, newSustainedWorkload),
	{"proxy", setupOwn, measureProxy},
	{"freight", setupOwn, measureFreight},
	{"archive", setupOwn, measureArchive},
	{"backup", setupOwn, measureBackups},
	{"queries", setupOwn, measureQueries},
	{"shapes", setupOwn, measureShapes},
	{"many-locks", setupOwn, manyLocksCase.measure},
	{"queue", setupOwn, queueCase.measure},
	{"deleted-rows", setupOwn, deletedRowsCase.measure},
	{"large-values", setupOwn, largeValuesCase.measure},
	{"many-tables", setupOwn, manyTablesCase.measure},
	{"large-commit", setupOwn, largeCommitCase.measure},
	{"online-ddl", setupOwn, measureOnlineDDL},
	{"partitions", setupOwn, partitionsCase.measure},
	{"template-kinds", setupOwn, templateWorkloads[1:].measure},
	{"scale-rebuild", setupOwn, measureRebuild},
	{"scale-lagging-follower", setupOwn, measureLaggingFollower},
}

func parseSettings() (settings, error) {
	var s settings
	var names []string
	for _, measure := range slices.Concat(schemaMeasures, measures) {
		names = append(names, measure.name)
	}
	defaultNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasPrefix(name, "scale-") })
	pflag.StringSliceVar(&s.measures, "measures", defaultNames, "measures to run; docs/reference/performance-scale.md has five more")
	pflag.StringSliceVar(&s.binaries, "binaries", []string{"transload=bin/transload"}, "Transload builds as `LABEL=PATH`; ratios are about the first, and the label unthrottled turns the health throttle off")
	pflag.StringSliceVar(&s.peers, "peers", []string{singlePeerName, groupPeerName}, "some of mysql (one server), replicas (as many as --nodes), clone (replicas that clone the source) and group (Group Replication), or none (--peers=)")
	pflag.StringArrayVar(&s.running, "running", nil, "empty servers to use instead of local ones, as `NAME=HOST:PORT,...`; NAME is source, a peer, or a label for Transload; may be repeated")
	pflag.StringVar(&s.sourceHost, "source-host", "", "name by which the servers of --running reach the sources that are started on this machine")
	pflag.StringVar(&s.templateDirectory, "template-directory", "", "directory that keeps the data of a takeover's source for later calls with the same --seed and --source-mb")
	pflag.BoolVar(&s.printsOptions, "print-mysqld-options", false, "print the options for the MySQL servers of --running, and exit")
	pflag.StringSliceVar(&s.distributions, "distributions", []string{"uniform", "pareto"}, "key distributions of sysbench")
	pflag.StringArrayVar(&s.nodeArguments, "node-argument", nil, "an argument for each `transload node`; may be repeated")
	pflag.StringArrayVar(&s.sourceOptions, "source-option", nil, "an option for the source's `mysqld`, such as --binlog-row-image=MINIMAL; may be repeated")
	pflag.StringVar(&s.directory, "directory", os.TempDir(), "parent of the temporary data directory")
	pflag.Uint64Var(&s.seed, "seed", uint64(rand.Int32()), "seed of the data; the default is new each time")
	pflag.StringSliceVar(&s.storeNames, "stores", []string{"directory"}, "destinations of the measure backup: directory, or s3 for SeaweedFS from $SEAWEEDFS_PREFIX")
	pflag.StringVar(&s.storeDirectory, "store-directory", "", "parent of the backups and the archive, instead of the nodes' disk")
	pflag.IntVar(&s.roundCount, "rounds", 3, "runs of each system")
	pflag.IntVar(&s.nodeCount, "nodes", 5, "nodes of Transload and of Group Replication")
	pflag.StringSliceVar(&s.schemas, "schemas", []string{freightSchemaName}, "databases to take over: some of "+strings.Join(schemaNames, ", "))
	pflag.Int64Var(&s.sourceMegabytes, "source-mb", 2000, "size of each of those databases in MB")
	pflag.IntVar(&s.clientCoreCount, "client-cores", runtime.NumCPU()/16, "cores that only the application's clients use in a takeover; 0 shares those of the nodes")
	pflag.IntVar(&s.sourceCoreCount, "source-cores", min(4, runtime.NumCPU()/2), "cores that only the source uses")
	pflag.DurationVar(&s.reportDuration, "report-duration", time.Hour, "length of each statement of the report that runs on the source throughout a takeover; 0 runs no report")
	pflag.DurationVar(&s.takeoverTimeout, "takeover-timeout", 10*time.Minute, "time after which a takeover is reported as unfinished")
	pflag.BoolVar(&s.skipsVerification, "skip-verification", false, "do not time Transload's own verification after a takeover")
	pflag.BoolVar(&s.skipsNodeComparison, "skip-node-comparison", false, "do not compare every node with the source through SQL after a takeover")
	pflag.BoolVar(&s.skipsLeaderKill, "skip-leader-kill", false, "do not kill the leader during a takeover")
	pflag.IntVar(&s.tableCount, "tables", 8, "sysbench tables")
	pflag.IntVar(&s.tableRows, "table-rows", 250_000, "rows of each sysbench table and of the table that the queries read")
	pflag.IntVar(&s.ddlRowCount, "ddl-rows", 50_000_000, "rows of the table that online-ddl changes")
	pflag.IntVar(&s.backlog, "backlog", 100_000, "transactions to catch up on")
	pflag.IntVar(&s.takeoverRate, "takeover-rate", 0, "transactions per second on the source during a takeover; the default is 60% of its capacity")
	pflag.IntVar(&s.threadCount, "threads", 64, "client connections")
	pflag.DurationVar(&s.duration, "duration", 20*time.Second, "length of a run of client traffic")
	pflag.DurationVar(&s.runTimeout, "run-timeout", 20*time.Minute, "time after which a run fails")
	pflag.StringVar(&s.bufferPoolSize, "buffer-pool", "4G", "innodb_buffer_pool_size of each MySQL server")
	pflag.StringVar(&s.redoLogCapacity, "redo-log", "2G", "innodb_redo_log_capacity of each MySQL server")
	s.registerFlags()
	s.registerScaleFlags()
	pflag.Parse()
	for _, name := range s.measures {
		if !slices.Contains(names, name) {
			return s, fmt.Errorf("--measures has %q; expected some of %s", name, strings.Join(names, ", "))
		}
	}
	for _, name := range s.schemas {
		if !slices.Contains(schemaNames, name) {
			return s, fmt.Errorf("--schemas has %q; expected some of %s", name, strings.Join(schemaNames, ", "))
		}
	}
	if len(s.schemas) > 1 && slices.ContainsFunc(s.running, func(argument string) bool { return strings.HasPrefix(argument, runningSourceName+"=") }) {
		return s, errors.New("with --running source, --schemas takes one name, because the source is empty only once")
	}
	if pflag.NArg() > 0 || min(s.roundCount, s.nodeCount, s.tableCount, s.tableRows, s.ddlRowCount, s.backlog, s.threadCount, s.sourceCoreCount, int(s.sourceMegabytes)) < 1 {
		return s, errors.New("expected only flags, with positive counts and sizes; see --help")
	}
	return s, nil
}

func runMeasures(ctx context.Context) error {
	s, err := parseSettings()
	if err != nil {
		return err
	}
	if s.printsOptions {
		_, err := fmt.Println(strings.Join(s.listServerOptions(groupOptions...), "\n"))
		return err
	}
	b, err := newBenchmark(s)
	if err != nil {
		return err
	}
	defer b.close()
	log.Printf("seed %d", s.seed)
	var failures []error
	for _, b.schema = range s.schemas {
		failures = append(failures, b.runSelected(ctx, schemaMeasures))
	}
	return errors.Join(append(failures, b.runSelected(ctx, measures), b.results.write(os.Stdout))...)
}

// runSelected runs those of candidates that --measures names, also after one has failed.
func (b *benchmark) runSelected(ctx context.Context, candidates []measure) (failures error) {
	defer b.closeSharedServers()
	previousSetup := setupOwn
	for _, measure := range candidates {
		if !slices.Contains(b.measures, measure.name) || ctx.Err() != nil {
			continue
		}
		if measure.setup != previousSetup || measure.setup == setupOwn {
			b.closeSharedServers()
			failures = errors.Join(failures, setAffinity(os.Getpid(), 0, runtime.NumCPU()))
		}
		previousSetup = measure.setup
		if err := measure.run(ctx, b); err != nil {
			b.closeSharedServers()
			log.Printf("%s failed: %v", measure.name, err)
			failures = errors.Join(failures, fmt.Errorf("%s: %w", measure.name, err))
		}
	}
	return failures
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runMeasures(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
