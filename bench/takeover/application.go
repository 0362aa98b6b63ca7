package takeover

import (
	"context"
	"database/sql"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// application runs transactions for hours. Unlike a workload.Ledger, it keeps only the latency of each commit.
type application struct {
	*workload.Run
	failureCount atomic.Int64

	mutex     sync.Mutex
	latencies []time.Duration
}

func startApplication(ctx context.Context, generator workload.Generator, options workload.Options) *application {
	a := &application{}
	var attemptCount atomic.Int64
	a.Run = workload.StartClients(ctx, options, func(pool *sql.DB, _ string, dueTime time.Time) error {
		ctx, cancel := context.WithTimeout(ctx, workload.TransactionTimeout)
		defer cancel()
		statements := generator.FormatStatements(generator.FirstTransactionID() + attemptCount.Add(1))
		_, err := workload.ExecuteTransaction(ctx, pool, "BEGIN", func(connection *sql.Conn) error { return sqlclient.Execute(ctx, connection, statements...) })
		if err != nil {
			a.failureCount.Add(1)
			return err
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.latencies = append(a.latencies, time.Since(dueTime))
		return nil
	})
	return a
}

// getLatencies returns those of all commits so far, in their order. The caller must not modify them.
func (a *application) getLatencies() []time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.latencies
}

// beginInterval returns a function that measures the commits between the two calls.
func (a *application) beginInterval() (endInterval func() harness.TrafficReport) {
	startTime, startIndex := time.Now(), len(a.getLatencies())
	return func() harness.TrafficReport {
		latencies, seconds := slices.Clone(a.getLatencies()[startIndex:]), time.Since(startTime).Seconds()
		slices.Sort(latencies)
		return harness.TrafficReport{
			TransactionCount: int64(len(latencies)), TransactionsPerSecond: float64(len(latencies)) / seconds,
			P99Milliseconds: workload.GetQuantile(latencies, 0.99).Seconds() * 1000,
		}
	}
}
