package storage

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const itemCount = 1_000_000

// manyLocksCase locks all rows but the first 100.
var manyLocksCase storageCase = func(ctx context.Context, r storageRun) error {
	if err := errors.Join(r.createItems(ctx, itemCount, "NULL"), sqlclient.Execute(ctx, r.pool, "CREATE TABLE totals (total INT PRIMARY KEY)")); err != nil {
		return err
	}
	if err := r.addLongestWrite(ctx, "many locks", "INSERT INTO totals SELECT SUM(amount) FROM items WHERE id >= 100"); err != nil {
		return err
	}
	_, err := r.timeStatement(ctx, "SELECT total FROM totals", fmt.Sprint(itemCount-100))
	return err
}

// queueCase reports the rate in the last quarter of the run, when most rows have been deleted.
var queueCase storageCase = func(ctx context.Context, r storageRun) error {
	const queueLength = 1000
	if err := r.createItems(ctx, queueLength, "NULL"); err != nil {
		return err
	}
	var insertedCount, finalCount atomic.Int64
	var clients errgroup.Group
	startTime := time.Now()
	for range storageClientCount {
		clients.Go(func() (err error) {
			for err == nil && time.Since(startTime) < r.Duration {
				if err = r.replaceFirstItem(ctx, queueLength+insertedCount.Add(1)); time.Since(startTime) > r.Duration*3/4 {
					finalCount.Add(1)
				}
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	r.Results.Add(harness.NewRate("queue, last quarter", "tx/s"), r.system, float64(finalCount.Load())/(r.Duration/4).Seconds())
	_, err := r.timeStatement(ctx, "SELECT COUNT(*) FROM items", fmt.Sprint(queueLength))
	return err
}

func (r storageRun) replaceFirstItem(ctx context.Context, newID int64) error {
	transaction, err := r.pool.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	var id int
	if err = transaction.QueryRowContext(ctx, "SELECT id FROM items ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").Scan(&id); err == nil {
		err = sqlclient.Execute(ctx, transaction, fmt.Sprintf("DELETE FROM items WHERE id = %d", id), fmt.Sprintf("INSERT INTO items VALUES (%d, 1, NULL)", newID))
	}
	if err != nil {
		return errors.Join(err, transaction.Rollback())
	}
	return transaction.Commit()
}

// deletedRowsCase reads past deleted rows from both ends of a table, and then past the old versions of its last row.
var deletedRowsCase storageCase = func(ctx context.Context, r storageRun) error {
	const rowsPerDelete, updateCount, firstID, lastID = 1000, 20_000, itemCount / 2, itemCount/2 + 99
	if err := r.createItems(ctx, itemCount, "NULL"); err != nil {
		return err
	}
	err := r.executeNumbered(ctx, itemCount/rowsPerDelete, func(number int) string {
		return fmt.Sprintf("DELETE FROM items WHERE id >= %d AND id < %d AND id NOT BETWEEN %d AND %d", number*rowsPerDelete, (number+1)*rowsPerDelete, firstID, lastID)
	})
	if err != nil {
		return err
	}
	return errors.Join(
		r.addQueryTimes(ctx, "MIN after deletes", "SELECT MIN(id) FROM items", firstID),
		r.addQueryTimes(ctx, "MAX after deletes", "SELECT MAX(id) FROM items", lastID),
		r.executeNumbered(ctx, updateCount, func(int) string { return fmt.Sprint("UPDATE items SET amount = amount + 1 WHERE id = ", lastID) }),
		r.addQueryTimes(ctx, "reverse read after updates", fmt.Sprintf("SELECT amount FROM items WHERE id <= %d ORDER BY id DESC LIMIT 1", lastID), 1+updateCount))
}

var largeValuesCase storageCase = func(ctx context.Context, r storageRun) error {
	const rowCount = 2000
	randomContent := "CONCAT(" + strings.Repeat(",RANDOM_BYTES(1024)", 256)[1:] + ")"
	for _, values := range []struct{ name, content string }{{"repetitive", "REPEAT(MD5(RAND()), 8192)"}, {"random", randomContent}} {
		// The point read waits until the inserts are applied, which is no cost of the scan.
		err := errors.Join(r.createItems(ctx, rowCount, values.content), sqlclient.Execute(ctx, r.pool, "SELECT id FROM items WHERE id = 0"),
			r.addQueryTimes(ctx, "scan beside large "+values.name+" values", "SELECT SUM(amount) FROM items", rowCount),
			sqlclient.Execute(ctx, r.pool, "DROP TABLE items"))
		if err != nil {
			return err
		}
	}
	return nil
}

var manyTablesCase storageCase = func(ctx context.Context, r storageRun) error {
	const tableCount, truncateCount = 10_000, 10
	err := r.executeNumbered(ctx, tableCount, func(number int) string {
		return fmt.Sprintf("CREATE TABLE tenant_%d (id INT PRIMARY KEY, name VARCHAR(40), created DATETIME, KEY (name))", number)
	})
	if err := errors.Join(err, r.createItems(ctx, 100, "NULL")); err != nil {
		return err
	}
	var totalDuration time.Duration
	durations, err := r.timeStatementDuring(ctx, func() error {
		for number := range truncateCount {
			duration, err := r.timeStatement(ctx, fmt.Sprint("TRUNCATE TABLE tenant_", number))
			if err != nil {
				return err
			}
			totalDuration += duration
			time.Sleep(time.Second/2 - duration)
		}
		return nil
	}, "SELECT amount FROM items WHERE id = 7", "1")
	if err == nil {
		r.addTime("many tables, TRUNCATE", totalDuration/truncateCount)
		r.addTime("many tables, read p99", durations[len(durations)*99/100])
	}
	return err
}

// largeCommitCase commits 120 MB.
var largeCommitCase storageCase = func(ctx context.Context, r storageRun) error {
	const rowCount = 120_000
	if err := errors.Join(r.createItems(ctx, rowCount, "RANDOM_BYTES(1000)"), sqlclient.Execute(ctx, r.pool, "CREATE TABLE archive LIKE items")); err != nil {
		return err
	}
	if err := r.addLongestWrite(ctx, "large commit", "INSERT INTO archive SELECT * FROM items WHERE id >= 100"); err != nil {
		return err
	}
	_, err := r.timeStatement(ctx, "SELECT COUNT(*) FROM archive", fmt.Sprint(rowCount-100))
	return err
}
