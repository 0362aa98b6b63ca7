package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/sampler"
	"github.com/transload/transload/bench/timetable"
)

var commands = map[string]func(ctx context.Context, flags *pflag.FlagSet, arguments []string) error{"record": recordProcess, "report": printReport}

// recordProcess samples a node on this machine until the command is interrupted.
func recordProcess(ctx context.Context, flags *pflag.FlagSet, arguments []string) error {
	var target sampler.Target
	pidPath := flags.String("pid-file", "", "file with the node's process id; it is read for each sample")
	flags.StringVar(&target.HTTPAddress, "http", "", "the node's --http-listen")
	flags.StringVar(&target.Directory, "data-dir", ".", "a directory on the disk to sample")
	flags.StringVar(&target.Interface, "interface", "eth0", "network interface to sample")
	if err := flags.Parse(arguments); err != nil || flags.NArg() != 1 || *pidPath == "" || target.HTTPAddress == "" {
		return errors.Join(err, errors.New("expected record --pid-file FILE --http HOST:PORT DIRECTORY/NODE_NAME"))
	}
	target.FindPID = func() (int, error) {
		content, err := os.ReadFile(*pidPath)
		if err != nil {
			return 0, err
		}
		return strconv.Atoi(strings.TrimSpace(string(content)))
	}
	if _, err := target.FindPID(); err != nil {
		return fmt.Errorf("--pid-file: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(flags.Arg(0)), 0o700); err != nil {
		return err
	}
	return target.Record(ctx, flags.Arg(0), sampler.ShortRun)
}

// printReport prints the tables of one run, into whose directory the output of recordProcess has been copied.
func printReport(_ context.Context, flags *pflag.FlagSet, arguments []string) error {
	if err := flags.Parse(arguments); err != nil || flags.NArg() != 1 {
		return errors.Join(err, errors.New("expected report DIRECTORY"))
	}
	tables, err := timetable.WriteReport(flags.Arg(0))
	fmt.Print(tables)
	return err
}
