// Package traffic measures the rate and the latency of clients after the cutover.
package traffic

import (
	"context"
	"errors"

	"github.com/spf13/pflag"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/testenv/workload"
)

type benchmark struct {
	*harness.Benchmark
	warehouseCount, orderCount                            int
	usesFollower, usesApplicationAccount, skipsFinalCheck bool
	sustained                                             sustainedSettings

	// clientTargets is nil until a measure needs it.
	clientTargets *clientTargets
}

var measures = []harness.Measure[*benchmark]{
	{Name: "point-read", SharesServers: true, Run: newClientMeasure("oltp_point_select", allNodes)},
	{Name: "latency", SharesServers: true, Run: measureLatency},
	{Name: "write-only", SharesServers: true, Run: newClientMeasure("oltp_write_only", writerNode)},
	{Name: "read-write", SharesServers: true, Run: newClientMeasure("oltp_read_write", writerNode)},
	{Name: "read-write-spread", SharesServers: true, Run: newClientMeasure("oltp_read_write", allNodes)},
	{Name: "writes-beside-scans", SharesServers: true, Run: measureWritesBesideScans},
	{Name: "insert", SharesServers: true, Run: newClientMeasure("oltp_insert", writerNode)},
	newWorkloadMeasure("tpcc", tpccDatabase, newTPCCWorkload),
	newWorkloadMeasure("orders", ordersDatabase, newOrdersWorkload),
	newWorkloadMeasure("hot-row", hotRowDatabase, newHotRowWorkload),
	newWorkloadMeasure("templates", queryDatabase, new(mixedTemplateWorkload).bind),
	newWorkloadMeasure("uniform-reads", harness.SysbenchDatabase, sysbenchWorkload{script: "oltp_point_select", distribution: "uniform"}.bind),
	newWorkloadMeasure("skewed-read-write", harness.SysbenchDatabase, sysbenchWorkload{script: "oltp_read_write", distribution: "pareto"}.bind),
	newWorkloadMeasure("sustained", workload.Database, newSustainedWorkload),
	{Name: "freight", Run: measureFreight},
	{Name: "queries", Run: measureQueries},
	{Name: "shapes", Run: measureShapes},
	{Name: "template-kinds", Run: templateWorkloads[1:].measure},
}

// NewSuite returns the measures of this package.
func NewSuite() harness.Suite { return &benchmark{} }

func (b *benchmark) RegisterFlags(flags *pflag.FlagSet) {
	flags.IntVar(&b.warehouseCount, "warehouses", 16, "TPC-C warehouses, of about 70 MB each")
	flags.IntVar(&b.orderCount, "orders", 100_000, "initial orders of the workload orders, of about 4 KB each")
	flags.BoolVar(&b.usesFollower, "through-follower", false, "send the writes of the workloads to a follower of Transload")
	flags.BoolVar(&b.usesApplicationAccount, "application-account", false, "run the workloads on Transload as another account than root")
	flags.BoolVar(&b.skipsFinalCheck, "skip-final-check", false, "do not check the data after the last run of a workload")
	b.sustained.registerFlags(flags)
}

func (b *benchmark) ListMeasureNames() []string { return harness.ListMeasureNames(measures) }

func (b *benchmark) Validate(*harness.Benchmark) error {
	if min(b.warehouseCount, b.orderCount) < 1 {
		return errors.New("--warehouses and --orders must be positive")
	}
	return nil
}

func (b *benchmark) Run(ctx context.Context, shared *harness.Benchmark) error {
	b.Benchmark = shared
	return harness.RunMeasures(ctx, b, measures, b.Measures, b.closeClientTargets)
}

func (b *benchmark) closeClientTargets() {
	if b.clientTargets != nil {
		b.clientTargets.targets.Close()
	}
	b.clientTargets = nil
}
