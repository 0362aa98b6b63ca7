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

// measure runs all its rounds and adds their results to b.results.
type measure struct {
	name string
	run  func(ctx context.Context, b *benchmark) error
}

var measures = []measure{
	{"takeover", measureTakeover},
	{"load", measureLoad},
	{"catch-up", measureSysbenchCatchUp},
	{"catch-up-freight", measureFreightCatchUp},
	{"write-only", newClientMeasure("oltp_write_only")},
	{"read-write", newClientMeasure("oltp_read_write")},
	{"insert", newClientMeasure("oltp_insert")},
	{"point-read", newClientMeasure("oltp_point_select")},
	{"latency", measureLatency},
	{"queries", measureQueries},
	{"verify", measureVerify},
	{"dump-load", measureDumpLoad},
}

func parseSettings() (settings, error) {
	var s settings
	var names []string
	for _, measure := range measures {
		names = append(names, measure.name)
	}
	pflag.StringSliceVar(&s.measures, "measures", names, "measures to run")
	pflag.StringSliceVar(&s.binaries, "binaries", []string{"transload=bin/transload"}, "Transload builds as `LABEL=PATH`; ratios are about the first")
	pflag.StringSliceVar(&s.peers, "peers", []string{singlePeerName, groupPeerName}, "one MySQL server, Group Replication, or neither (--peers=)")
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
	pflag.IntVar(&s.takeoverRate, "takeover-rate", 500, "transactions per second on the source during a takeover; every system must be able to follow it")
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
	b, err := newBenchmark(s)
	if err != nil {
		return err
	}
	defer b.close()
	log.Printf("seed %d", s.seed)
	var failures []error
	for _, measure := range measures {
		if slices.Contains(s.measures, measure.name) && ctx.Err() == nil {
			if err := measure.run(ctx, b); err != nil {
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
