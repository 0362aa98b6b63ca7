// Package storage measures statements that are hard for the storage engine, schema changes, backups and the archive.
package storage

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
)

type benchmark struct {
	*harness.Benchmark
	// storeNames and storeDirectory describe the destinations of backups.
	storeNames     []string
	storeDirectory string
	ddlRowCount    int
}

var measures = []harness.Measure[*benchmark]{
	{Name: "archive", Run: measureArchive},
	{Name: "backup", Run: measureBackups},
	{Name: "many-locks", Run: manyLocksCase.measure},
	{Name: "queue", Run: queueCase.measure},
	{Name: "deleted-rows", Run: deletedRowsCase.measure},
	{Name: "large-values", Run: largeValuesCase.measure},
	{Name: "many-tables", Run: manyTablesCase.measure},
	{Name: "large-commit", Run: largeCommitCase.measure},
	{Name: "online-ddl", Run: measureOnlineDDL},
	{Name: "partitions", Run: partitionsCase.measure},
}

// NewSuite returns the measures of this package.
func NewSuite() harness.Suite { return &benchmark{} }

func (b *benchmark) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&b.storeNames, "stores", []string{"directory"}, "destinations of the measure backup: directory, or s3 for SeaweedFS from $SEAWEEDFS_PREFIX")
	flags.StringVar(&b.storeDirectory, "store-directory", "", "parent of the backups and the archive, instead of the nodes' disk")
	flags.IntVar(&b.ddlRowCount, "ddl-rows", 50_000_000, "rows of the table that online-ddl changes")
}

func (b *benchmark) ListMeasureNames() []string { return harness.ListMeasureNames(measures) }

func (b *benchmark) Validate(*harness.Benchmark) error {
	if b.ddlRowCount < 1 {
		return errors.New("--ddl-rows must be positive")
	}
	return nil
}

func (b *benchmark) Run(ctx context.Context, shared *harness.Benchmark) error {
	b.Benchmark = shared
	return harness.RunMeasures(ctx, b, measures, b.Measures, func() {})
}
