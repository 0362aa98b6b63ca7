package traffic

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const hotRowDatabase = "hot"

// hotRowWorkload has all clients increment one row, with a locking read and an update to the value read plus 1.
type hotRowWorkload struct {
	clientCount int
	commitCount int64
}

func newHotRowWorkload(b *benchmark, _ harness.Target) trafficWorkload {
	return &hotRowWorkload{clientCount: b.ThreadCount}
}

func (*hotRowWorkload) prepare(ctx context.Context, writer sqlclient.Endpoint) error {
	return harness.Execute(ctx, writer, "CREATE DATABASE "+hotRowDatabase, "USE "+hotRowDatabase,
		"CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL)", "INSERT INTO accounts VALUES (1, 0)")
}

func (w *hotRowWorkload) run(ctx context.Context, endpoints []sqlclient.Endpoint, duration time.Duration) (harness.TrafficReport, error) {
	report, err := closedLoop{endpoints[0], hotRowDatabase, w.clientCount, 0}.run(ctx, duration, func(ctx context.Context, c *client) error {
		if err := sqlclient.Execute(ctx, c, "BEGIN"); err != nil {
			return err
		}
		var balance int64
		if err := c.QueryRowContext(ctx, "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE").Scan(&balance); err != nil {
			return err
		}
		return sqlclient.Execute(ctx, c, fmt.Sprintf("UPDATE accounts SET balance = %d WHERE id = 1", balance+1), "COMMIT")
	})
	w.commitCount += report.TransactionCount
	return report, err
}

func (w *hotRowWorkload) check(ctx context.Context, writer sqlclient.Endpoint) error {
	pool := writer.Open(hotRowDatabase)
	defer pool.Close()
	return harness.RequireInteger(ctx, pool, "SELECT balance FROM accounts", w.commitCount)
}
