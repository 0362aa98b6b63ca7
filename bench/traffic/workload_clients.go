package traffic

import (
	"context"
	"database/sql"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// client is one connection of a closed loop.
type client struct {
	*sql.Conn
	index  int
	random *rand.Rand
	// latencies has an element for each finished transaction.
	latencies []time.Duration
}

// closedLoop is clients that each start a transaction as soon as their previous one has ended.
type closedLoop struct {
	endpoint    sqlclient.Endpoint
	database    string
	clientCount int
	seed        uint64
}

// run ends at the first error.
func (l closedLoop) run(ctx context.Context, duration time.Duration, executeTransaction func(context.Context, *client) error) (harness.TrafficReport, error) {
	pool := l.endpoint.Open(l.database)
	defer pool.Close()
	var clients []*client
	for index := range l.clientCount {
		connection, err := pool.Conn(ctx)
		if err != nil {
			return harness.TrafficReport{}, err
		}
		defer connection.Close()
		clients = append(clients, &client{Conn: connection, index: index, random: rand.New(rand.NewPCG(l.seed, uint64(index)))})
	}
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for _, c := range clients {
		group.Go(func() error {
			// A context that can be canceled costs the driver two goroutine switches for each statement.
			statementContext := context.WithoutCancel(ctx)
			for now := time.Now(); now.Sub(startTime) < duration && ctx.Err() == nil; now = time.Now() {
				if err := executeTransaction(statementContext, c); err != nil {
					_, _ = c.ExecContext(statementContext, "ROLLBACK") // The other clients may wait for its locks.
					return err
				}
				c.latencies = append(c.latencies, time.Since(now))
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	elapsed := time.Since(startTime)
	var latencies []time.Duration
	for _, c := range clients {
		latencies = append(latencies, c.latencies...)
	}
	slices.Sort(latencies)
	return harness.TrafficReport{
		TransactionCount: int64(len(latencies)), TransactionsPerSecond: float64(len(latencies)) / elapsed.Seconds(),
		P99Milliseconds: workload.GetQuantile(latencies, 0.99).Seconds() * 1000,
	}, err
}
