// Command faults measures what a slow, distant or overloaded node costs a cluster, and checks every acknowledged write.
// It needs Linux, root and iproute2. All traffic stays in network namespaces of its own. See docs/reference/performance.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// isolatedVariable is set in the process that has its own namespaces.
const isolatedVariable = "TRANSLOAD_FAULTS_ISOLATED"

type settings struct {
	measures, activities, faults, roles      []string
	binary, directory, logDirectory          string
	nodeArguments                            []string
	seed                                     uint64
	dataMegabytes                            int64
	nodeCount, rate                          int
	connectionCount, overloadConnectionCount int
	warmUpDuration, faultDuration            time.Duration
	clientTimeout, caseTimeout               time.Duration
}

var measures = map[string]func(context.Context, settings, *network) error{"matrix": measureMatrix, "sites": measureSites, "overload": measureOverload}

func parseSettings() (s settings, err error) {
	var activityNames, faultNames []string
	for _, a := range activities {
		activityNames = append(activityNames, a.name)
	}
	for _, f := range faults {
		faultNames = append(faultNames, f.name)
	}
	validNames := map[*[]string][]string{&s.measures: slices.Sorted(maps.Keys(measures)), &s.activities: activityNames, &s.faults: faultNames, &s.roles: roleNames}
	pflag.StringSliceVar(&s.measures, "measures", validNames[&s.measures], "measures to run")
	pflag.StringSliceVar(&s.activities, "activities", activityNames, "what the cluster does during a fault of the matrix")
	pflag.StringSliceVar(&s.faults, "faults", faultNames, "faults of the matrix")
	pflag.StringSliceVar(&s.roles, "roles", roleNames, "nodes that get each fault")
	pflag.StringVar(&s.binary, "binary", "bin/transload", "Transload build")
	pflag.StringVar(&s.directory, "directory", os.TempDir(), "parent of the temporary data directories")
	pflag.StringVar(&s.logDirectory, "log-directory", "", "existing directory on the same filesystem for the nodes' logs of the last case; also prints the rate in each second")
	pflag.StringArrayVar(&s.nodeArguments, "node-argument", nil, "an argument for each `transload node`; may be repeated")
	pflag.Uint64Var(&s.seed, "seed", uint64(rand.Int32()), "seed of the data; the default is new each time")
	pflag.Int64Var(&s.dataMegabytes, "data-mb", 500, "size of the freight database in MB")
	pflag.IntVar(&s.nodeCount, "nodes", 5, "nodes, at least 3")
	pflag.IntVar(&s.rate, "rate", 6000, "transactions per second")
	pflag.IntVar(&s.connectionCount, "connections", 500, "client connections")
	pflag.IntVar(&s.overloadConnectionCount, "overload-connections", 10_000, "client connections in the overload")
	pflag.DurationVar(&s.warmUpDuration, "warm-up", 6*time.Second, "time before each fault, in which the normal rate is measured")
	pflag.DurationVar(&s.faultDuration, "duration", 12*time.Second, "length of each fault")
	pflag.DurationVar(&s.clientTimeout, "client-timeout", 5*time.Second, "timeout of a transaction in the overload")
	pflag.DurationVar(&s.caseTimeout, "case-timeout", 5*time.Minute, "time after which a case fails")
	pflag.Parse()
	for selected, names := range validNames {
		for _, name := range *selected {
			if !slices.Contains(names, name) {
				return s, fmt.Errorf("unknown name %q; expected some of %s", name, strings.Join(names, ", "))
			}
		}
	}
	if pflag.NArg() > 0 || min(s.nodeCount-2, s.rate, s.connectionCount, s.overloadConnectionCount, int(s.dataMegabytes)) < 1 {
		return s, errors.New("expected only flags, with positive counts and at least 3 nodes; see --help")
	}
	return s, nil
}

func runMeasures() error {
	if len(os.Args) > 2 && os.Args[1] == interceptCommand {
		return executeWithSyncFilter(os.Args[2:])
	}
	s, err := parseSettings()
	if err != nil {
		return err
	}
	if os.Getenv(isolatedVariable) == "" {
		path, err := exec.LookPath("unshare")
		if err != nil {
			return err
		}
		return syscall.Exec(path, append([]string{path, "--net", "--mount"}, os.Args...), append(os.Environ(), isolatedVariable+"=1"))
	}
	n, err := createNetwork(s.nodeCount + 1)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log.Printf("seed %d", s.seed)
	for _, name := range s.measures {
		err = errors.Join(err, measures[name](ctx, s, n))
	}
	return err
}

func main() {
	log.SetFlags(log.Ltime)
	if err := runMeasures(); err != nil {
		log.Fatal(err)
	}
}
