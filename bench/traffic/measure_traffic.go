package traffic

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/testenv/workload"
)

// measureFreight saturates the leader or primary with freight transactions.
func measureFreight(ctx context.Context, b *benchmark) error {
	dataset, systems := workload.NewDataset(b.Seed, b.SourceMegabytes*1e6), b.ListSystemsExcept(harness.ReplicasPeerName)
	targets, err := b.StartTargets(ctx, systems, func(ctx context.Context, t harness.Target) error {
		endpoints, err := t.ListEndpoints(ctx)
		if err == nil {
			err = dataset.Populate(ctx, endpoints[0], nil)
		}
		if err != nil {
			return err
		}
		return harness.WaitForOrigin(ctx, t, endpoints[0])
	})
	if err != nil {
		return err
	}
	defer targets.Close()
	ledgers := map[string]*workload.Ledger{}
	for name := range targets {
		ledgers[name] = workload.NewLedger(dataset)
	}
	return b.Alternate(ctx, systems, nil, func(ctx context.Context, s harness.System) error {
		endpoints, err := targets[s.Name].ListEndpoints(ctx)
		if err != nil {
			return err
		}
		ledger, start := ledgers[s.Name], time.Now()
		run := dataset.Start(ctx, ledger, workload.Options{Endpoints: endpoints[:1], ClientCount: b.ThreadCount})
		err = poll.Sleep(ctx, b.Duration)
		run.Stop()
		duration, history := time.Since(start), ledger.History().Filter(func(record workload.Record) bool { return record.Start.After(start) })
		_, checkErr := dataset.Check(ctx, endpoints[0], ledger.History())
		_, replicaErr := b.RequireEqualData(ctx, targets[s.Name], endpoints[0], workload.Database)
		if err := errors.Join(err, checkErr, replicaErr); err != nil {
			return err
		}
		b.Results.Add(harness.NewRate("freight", "tx/s"), s.Name, float64(history.Count(workload.Acknowledged))/duration.Seconds())
		b.Results.Add(harness.NewCost("freight, p99", "ms"), s.Name, history.ComputeLatency(0.99).Seconds()*1000)
		return nil
	})
}

// measureWritesBesideScans times one client's updates while many connections to the same node repeat a table scan.
func measureWritesBesideScans(ctx context.Context, b *benchmark) error {
	c, err := b.getClientTargets(ctx)
	for _, scanCount := range []int{32, 100, 500} {
		if err != nil {
			break
		}
		err = b.Alternate(ctx, b.ListSystemsExcept(harness.ReplicasPeerName), nil, func(ctx context.Context, s harness.System) error {
			return b.runWritesBesideScans(ctx, c, s.Name, scanCount)
		})
	}
	return err
}

func (b *benchmark) runWritesBesideScans(ctx context.Context, c clientTargets, systemName string, scanCount int) error {
	writer, _, err := c.listEndpoints(ctx, systemName)
	if err != nil {
		return err
	}
	running, stop := context.WithTimeout(ctx, b.Duration)
	defer stop()
	var finishedCount, wrongCount, errorCount atomic.Int64
	start := time.Now()
	scans := workload.StartClients(running, workload.Options{Endpoints: writer, ClientCount: scanCount, Database: harness.SysbenchDatabase}, func(pool *sql.DB, _ string, _ time.Time) error {
		var rowCount int
		err := pool.QueryRowContext(ctx, "SELECT COUNT(*) FROM sbtest1 WHERE id <= "+fmt.Sprint(b.TableRows)+" AND c NOT LIKE '%x%'").Scan(&rowCount)
		switch {
		case err != nil:
			errorCount.Add(1)
		case rowCount != b.TableRows:
			wrongCount.Add(1)
		default:
			finishedCount.Add(1)
		}
		return err
	})
	var latencies []time.Duration
	workload.StartClients(running, workload.Options{Endpoints: writer, ClientCount: 1, Database: harness.SysbenchDatabase}, func(pool *sql.DB, _ string, dueTime time.Time) error {
		_, err := pool.ExecContext(ctx, fmt.Sprint("UPDATE sbtest1 SET k = k + 1 WHERE id = ", 1+len(latencies)%b.TableRows))
		if err != nil {
			errorCount.Add(1)
		}
		if time.Since(start) > b.Duration/4 { // By then every scan has started.
			latencies = append(latencies, time.Since(dueTime))
		}
		return err
	}).Wait()
	if scans.Wait(); wrongCount.Load() > 0 {
		return fmt.Errorf("%d scans did not count %d rows", wrongCount.Load(), b.TableRows)
	}
	slices.Sort(latencies)
	name := fmt.Sprintf("write beside %d scans", scanCount)
	b.Results.Add(harness.NewCost(name+", median", "ms"), systemName, workload.GetQuantile(latencies, 0.5).Seconds()*1000)
	b.Results.Add(harness.NewCost(name+", p99", "ms"), systemName, workload.GetQuantile(latencies, 0.99).Seconds()*1000)
	b.Results.Add(harness.NewRate(name+", scan rate", "scans/s"), systemName, float64(finishedCount.Load())/time.Since(start).Seconds())
	if errorCount.Load() > 0 {
		b.Results.Add(harness.NewCost(name+", failures", "statements"), systemName, float64(errorCount.Load()))
	}
	return b.verifyClientTarget(ctx, c, systemName, writer[0], 0)
}
