// Command bench measures Transload beside tuned MySQL servers. The systems of a measure run alternately,
// and the data is verified after each run. See docs/reference/performance.md.
//
// `bench record` and `bench report` print where the time goes for nodes on other machines.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/bench/storage"
	"github.com/transload/transload/bench/takeover"
	"github.com/transload/transload/bench/traffic"
)

// quickDefaults are the defaults of --quick: one small measure of each suite, in about a minute.
var quickDefaults = map[string]string{
	"measures": "takeover,orders,deleted-rows", "peers": "", "nodes": "3", "rounds": "1", "source-mb": "100", "takeover-rate": "500", "orders": "5000",
	"duration": "4s", "warm-up": "1s", "buffer-pool": "256M", "redo-log": "256M",
}

func applyQuickDefaults(flags *pflag.FlagSet) (err error) {
	for name, value := range quickDefaults {
		if !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	return err
}

func runMeasures(ctx context.Context, flags *pflag.FlagSet, arguments []string) error {
	var settings harness.Settings
	var names []string
	suites := []harness.Suite{takeover.NewSuite(), traffic.NewSuite(), storage.NewSuite()}
	settings.RegisterFlags(flags)
	for _, suite := range suites {
		suite.RegisterFlags(flags)
		names = append(names, suite.ListMeasureNames()...)
	}
	defaultNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasPrefix(name, "scale-") })
	flags.StringSliceVar(&settings.Measures, "measures", defaultNames, "measures to run; docs/reference/performance-scale.md has four more")
	isQuick := flags.Bool("quick", false, "use small defaults and no peer, so that the command takes about a minute")
	resultsPath := flags.String("results-file", "", "file for all runs in Go's benchmark format; `benchstat -col /system FILE` reads it")
	printsOptions := flags.Bool("print-mysqld-options", false, "print the options for the MySQL servers of --running, and exit")
	if err := flags.Parse(arguments); err != nil || flags.NArg() > 0 {
		return errors.Join(err, errors.New("expected only flags, or the command record or report; see --help"))
	}
	if *isQuick {
		if err := applyQuickDefaults(flags); err != nil {
			return err
		}
	}
	if *printsOptions {
		_, err := fmt.Println(strings.Join(settings.ListRunningServerOptions(), "\n"))
		return err
	}
	for _, name := range settings.Measures {
		if !slices.Contains(names, name) {
			return fmt.Errorf("--measures has %q; expected some of %s", name, strings.Join(names, ", "))
		}
	}
	return runSuites(ctx, settings, suites, *resultsPath)
}

// runSuites prints the results after a failure too. resultsPath may be empty.
func runSuites(ctx context.Context, settings harness.Settings, suites []harness.Suite, resultsPath string) (failures error) {
	b, err := harness.NewBenchmark(settings)
	if err != nil {
		return err
	}
	defer b.Close()
	for _, suite := range suites {
		if err := suite.Validate(b); err != nil {
			return err
		}
	}
	if resultsPath != "" {
		file, err := os.Create(resultsPath)
		if err != nil {
			return err
		}
		defer func() { failures = errors.Join(failures, b.Results.WriteGoFormat(file), file.Close()) }()
	}
	log.Printf("seed %d", settings.Seed)
	for _, suite := range suites {
		failures = errors.Join(failures, suite.Run(ctx, b))
	}
	return errors.Join(failures, b.Results.WriteTable(os.Stdout))
}

func main() {
	log.SetFlags(log.Ltime)
	run, arguments := runMeasures, os.Args[1:]
	if len(arguments) > 0 && commands[arguments[0]] != nil {
		run, arguments = commands[arguments[0]], arguments[1:]
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, pflag.NewFlagSet("bench", pflag.ExitOnError), arguments)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
