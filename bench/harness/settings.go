package harness

import (
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/pflag"
)

// Settings are the flags that apply to the measures of several suites.
type Settings struct {
	MachineSettings
	// Measures are the names of those to run.
	Measures             []string
	peers, Distributions []string
	// binaries are LABEL=PATH; the first is the one that the ratios are about.
	binaries      []string
	NodeArguments []string
	// running are NAME=ADDRESSES of servers to use in place of binaries and peers.
	running                     []string
	directory, profileDirectory string
	Seed                        uint64

	RoundCount, NodeCount, ThreadCount                  int
	SourceMegabytes                                     int64
	TableCount, TableRows                               int
	Duration, WarmUpDuration, RunTimeout, LinkRoundTrip time.Duration

	GaleraPrefix, bufferPoolSize, redoLogCapacity string
}

// RegisterFlags adds all flags of s except --measures, whose default depends on the suites.
func (s *Settings) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&s.binaries, "binaries", []string{"transload=bin/transload"}, "Transload builds as `LABEL=PATH`; ratios are about the first, and the label unthrottled turns the health throttle off")
	flags.StringSliceVar(&s.peers, "peers", []string{SinglePeerName, GroupPeerName}, "some of mysql (one server), replicas (as many as --nodes), clone (replicas that clone the source) and group (Group Replication), or none (--peers=)")
	flags.StringArrayVar(&s.running, "running", nil, "empty servers to use instead of local ones, as `NAME=HOST:PORT,...`; NAME is source, a peer, or a label for Transload; may be repeated")
	flags.StringSliceVar(&s.Distributions, "distributions", []string{"uniform", "pareto"}, "key distributions of sysbench")
	flags.StringArrayVar(&s.NodeArguments, "node-argument", nil, "an argument for each `transload node`; may be repeated")
	flags.StringVar(&s.directory, "directory", os.TempDir(), "parent of the temporary data directory")
	flags.Uint64Var(&s.Seed, "seed", uint64(rand.Int32()), "seed of the data; the default is new each time")
	flags.IntVar(&s.RoundCount, "rounds", 3, "runs of each system")
	flags.IntVar(&s.NodeCount, "nodes", 5, "nodes of Transload and of Group Replication")
	flags.Int64Var(&s.SourceMegabytes, "source-mb", 2000, "size in MB of each of --schemas, and of the freight database of other measures")
	flags.IntVar(&s.TableCount, "tables", 8, "sysbench tables")
	flags.IntVar(&s.TableRows, "table-rows", 250_000, "rows of each sysbench table and of the table that the queries read")
	flags.IntVar(&s.ThreadCount, "threads", 64, "client connections")
	flags.DurationVar(&s.Duration, "duration", 20*time.Second, "length of a run of client traffic")
	flags.DurationVar(&s.RunTimeout, "run-timeout", 20*time.Minute, "time after which a run fails")
	flags.StringVar(&s.bufferPoolSize, "buffer-pool", "4G", "innodb_buffer_pool_size of each MySQL server")
	flags.StringVar(&s.redoLogCapacity, "redo-log", "2G", "innodb_redo_log_capacity of each MySQL server")
	flags.StringVar(&s.GaleraPrefix, "galera-prefix", "", "prefix with sbin/mariadbd and lib/libgalera_smm.so, such as /usr; adds the peer galera to the workloads")
	flags.IntVar(&s.LeaderCoreCount, "leader-cores", 0, "cores of the leader or primary in the workloads; the clients get those that no node has; 0 shares all cores")
	flags.IntVar(&s.FollowerCoreCount, "follower-cores", 2, "cores of each other node, with --leader-cores")
	flags.Int64Var(&s.NodeMebibytes, "node-memory-mib", 0, "memory of each node in the workloads, page cache included; set --buffer-pool to fit; 0 is unlimited")
	flags.DurationVar(&s.WarmUpDuration, "warm-up", 10*time.Second, "length of the unmeasured first run of a workload")
	flags.DurationVar(&s.LinkRoundTrip, "link-round-trip", 0, "delay that a relay adds to each round trip between Transload's nodes")
	flags.StringVar(&s.profileDirectory, "profile-directory", "", "directory for each run's table of where the time goes, with a CPU profile of each node in each phase")
}

func (s *Settings) validate() error {
	if min(s.RoundCount, s.NodeCount, s.TableCount, s.TableRows, s.ThreadCount, int(s.SourceMegabytes)) < 1 {
		return errors.New("--rounds, --nodes, --tables, --table-rows, --threads and --source-mb must be positive")
	}
	return nil
}

// ListRunningServerOptions returns the options with which to start the MySQL servers of --running.
func (s Settings) ListRunningServerOptions() []string { return s.listServerOptions(groupOptions...) }
