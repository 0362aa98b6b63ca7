// Command bench measures Transload beside tuned MySQL servers on this machine. The systems of a
// measure run alternately, and the data is verified after each run. See docs/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type settings struct {
	measures, peers, distributions []string
	// binaries are LABEL=PATH; the first is the one that the ratios are about.
	binaries      []string
	nodeArguments []string
	// running are NAME=ADDRESSES of servers to use in place of binaries and peers.
	running       []string
	printsOptions bool
	directory     string
	seed          uint64

	roundCount, nodeCount int
	freightMegabytes      int64
	tableCount, tableRows int
	backlog, takeoverRate int
	threadCount           int
	duration, runTimeout  time.Duration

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

var measures = []measure{
	{"takeover", setupOwn, measureTakeover},
	{"load", setupIdleOrigin, measureLoad},
	{"verify", setupIdleOrigin, measureVerify},
	{"dump-load", setupIdleOrigin, measureDumpLoad},
	{"catch-up", setupOwn, measureSysbenchCatchUp},
	{"catch-up-freight", setupOwn, measureFreightCatchUp},
	{"point-read", setupClientTargets, newClientMeasure("oltp_point_select")},
	{"latency", setupClientTargets, measureLatency},
	{"write-only", setupClientTargets, newClientMeasure("oltp_write_only")},
	{"read-write", setupClientTargets, newClientMeasure("oltp_read_write")},
	{"insert", setupClientTargets, newClientMeasure("oltp_insert")},
	{"queries", setupOwn, measureQueries},
}

var loadMeasureNames = []string{"takeover", "load", "dump-load"}

func parseSettings() (settings, error) {
	var s settings
	var names []string
	for _, measure := range measures {
		names = append(names, measure.name)
	}
	pflag.StringSliceVar(&s.measures, "measures", names, "measures to run")
	pflag.StringSliceVar(&s.binaries, "binaries", []string{"transload=bin/transload"}, "Transload builds as `LABEL=PATH`; ratios are about the first")
	pflag.StringSliceVar(&s.peers, "peers", []string{singlePeerName, groupPeerName}, "some of mysql (one server), replicas (as many as --nodes) and group (Group Replication), or none (--peers=)")
	pflag.StringArrayVar(&s.running, "running", nil, "empty servers to use instead of local ones, as `NAME=HOST:PORT,...`; NAME is source, a peer, or a label for Transload; may be repeated")
	pflag.BoolVar(&s.printsOptions, "print-mysqld-options", false, "print the options for the MySQL servers of --running, and exit")
	pflag.StringSliceVar(&s.distributions, "distributions", []string{"uniform", "pareto"}, "key distributions of sysbench")
	pflag.StringArrayVar(&s.nodeArguments, "node-argument", nil, "an argument for each `transload node`; may be repeated")
	pflag.StringVar(&s.directory, "directory", os.TempDir(), "parent of the temporary data directory")
	pflag.Uint64Var(&s.seed, "seed", uint64(rand.Int32()), "seed of the data; the default is new each time")
	pflag.IntVar(&s.roundCount, "rounds", 3, "runs of each system")
	pflag.IntVar(&s.nodeCount, "nodes", 5, "nodes of Transload and of Group Replication")
	pflag.Int64Var(&s.freightMegabytes, "freight-mb", 2000, "size of the freight database in MB")
	pflag.IntVar(&s.tableCount, "tables", 8, "sysbench tables")
	pflag.IntVar(&s.tableRows, "table-rows", 250_000, "rows of each sysbench table and of the table that the queries read")
	pflag.IntVar(&s.backlog, "backlog", 100_000, "transactions to catch up on")
	pflag.IntVar(&s.takeoverRate, "takeover-rate", 250, "transactions per second on the source during a takeover; every system must be able to follow it")
	pflag.IntVar(&s.threadCount, "threads", 64, "client connections")
	pflag.DurationVar(&s.duration, "duration", 20*time.Second, "length of a run of client traffic")
	pflag.DurationVar(&s.runTimeout, "run-timeout", 20*time.Minute, "time after which a run fails")
	pflag.StringVar(&s.bufferPoolSize, "buffer-pool", "4G", "innodb_buffer_pool_size of each MySQL server")
	pflag.StringVar(&s.redoLogCapacity, "redo-log", "2G", "innodb_redo_log_capacity of each MySQL server")
	pflag.Parse()
	for _, name := range s.measures {
		if !slices.Contains(names, name) {
			return s, fmt.Errorf("--measures has %q; expected some of %s", name, strings.Join(names, ", "))
		}
	}
	if s.usesRunningServers() && s.roundCount > 1 && slices.ContainsFunc(s.measures, func(name string) bool { return slices.Contains(loadMeasureNames, name) }) {
		return s, fmt.Errorf("with --running, %s need --rounds 1, because a server is empty only once", strings.Join(loadMeasureNames, ", "))
	}
	if pflag.NArg() > 0 || min(s.roundCount, s.nodeCount, s.tableCount, s.tableRows, s.backlog, s.threadCount, int(s.freightMegabytes)) < 1 {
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
	previousSetup := setupOwn
	for _, measure := range measures {
		if slices.Contains(s.measures, measure.name) && ctx.Err() == nil {
			if measure.setup != previousSetup {
				b.closeSharedServers()
			}
			previousSetup = measure.setup
			if err := measure.run(ctx, b); err != nil {
				b.closeSharedServers()
				log.Printf("%s failed", measure.name)
				failures = append(failures, fmt.Errorf("%s: %w", measure.name, err))
			}
		}
	}
	return errors.Join(append(failures, b.results.write(os.Stdout))...)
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
