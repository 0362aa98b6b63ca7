package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

// sysbenchWorkload is a script that leaves the number of rows unchanged.
type sysbenchWorkload struct {
	benchmark            *benchmark
	script, distribution string
}

func (w sysbenchWorkload) bind(b *benchmark, _ harness.Target) trafficWorkload {
	w.benchmark = b
	return w
}

func (w sysbenchWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	return w.benchmark.PrepareSysbench(ctx, writer)
}

func (w sysbenchWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error) {
	return w.benchmark.RunSysbench(ctx, endpoints[:1], w.script, w.distribution, w.benchmark.ThreadCount, harness.FormatTimeOption(duration))
}

func (w sysbenchWorkload) check(ctx context.Context, writer sqlclient.Endpoint) (err error) {
	pool := writer.Open(harness.SysbenchDatabase)
	defer pool.Close()
	for number := 1; number <= w.benchmark.TableCount && err == nil; number++ {
		err = harness.RequireInteger(ctx, pool, fmt.Sprint("SELECT COUNT(*) FROM sbtest", number), int64(w.benchmark.TableRows))
	}
	return err
}
