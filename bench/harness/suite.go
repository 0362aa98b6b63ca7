package harness

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/pflag"
)

// Suite is the measures of one subject, with their own flags.
type Suite interface {
	RegisterFlags(flags *pflag.FlagSet)
	ListMeasureNames() []string
	// Validate checks the suite's flags before any suite runs.
	Validate(b *Benchmark) error
	// Run runs those of the suite's measures that --measures names.
	Run(ctx context.Context, b *Benchmark) error
}

// Measure runs all its rounds and adds their results. S is the state of its suite.
type Measure[S any] struct {
	Name string
	// SharesServers is set if consecutive measures use the same servers, because starting them takes longer than a run.
	SharesServers bool
	Run           func(ctx context.Context, suite S) error
}

// ListMeasureNames keeps the order of measures.
func ListMeasureNames[S any](measures []Measure[S]) (names []string) {
	for _, measure := range measures {
		names = append(names, measure.Name)
	}
	return names
}

// RunMeasures runs those of measures that selectedNames has, also after one has failed.
func RunMeasures[S any](ctx context.Context, suite S, measures []Measure[S], selectedNames []string, closeSharedServers func()) (failures error) {
	defer closeSharedServers()
	hasSharedServers := false
	for _, measure := range measures {
		if !slices.Contains(selectedNames, measure.Name) || ctx.Err() != nil {
			continue
		}
		if !hasSharedServers || !measure.SharesServers {
			closeSharedServers()
			failures = errors.Join(failures, SetAffinity(os.Getpid(), 0, runtime.NumCPU()))
		}
		hasSharedServers = measure.SharesServers
		if err := measure.Run(ctx, suite); err != nil {
			closeSharedServers()
			log.Printf("%s failed: %v", measure.Name, err)
			failures = errors.Join(failures, fmt.Errorf("%s: %w", measure.Name, err))
		}
	}
	return failures
}
