package storage

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

const (
	storageDatabase    = "storage"
	storageClientCount = 8
)

// storageCase is one run of a measure that creates its own tables in an empty database.
type storageCase func(ctx context.Context, r storageRun) error

type storageRun struct {
	*benchmark
	system string
	pool   *sql.DB
}

func (run storageCase) measure(ctx context.Context, b *benchmark) error {
	return b.AlternateOnNewTargets(ctx, b.ListSystemsExcept(harness.ReplicasPeerName, harness.ClonePeerName, harness.GroupPeerName), func(ctx context.Context, system string, t harness.Target) error {
		endpoints, err := t.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		if err := harness.Execute(ctx, endpoints[0], "DROP DATABASE IF EXISTS "+storageDatabase, "CREATE DATABASE "+storageDatabase); err != nil {
			return err
		}
		pool := endpoints[0].Open(storageDatabase)
		defer pool.Close()
		pool.SetMaxIdleConns(storageClientCount)
		return run(ctx, storageRun{b, system, pool})
	})
}

func (r storageRun) addTime(name string, duration time.Duration) {
	r.Results.Add(harness.NewCost(name, "ms"), r.system, duration.Seconds()*1000)
}

// executeNumbered executes the statements for the numbers below count on storageClientCount connections.
func (r storageRun) executeNumbered(ctx context.Context, count int, formatStatement func(number int) string) error {
	clients, ctx := errgroup.WithContext(ctx)
	clients.SetLimit(storageClientCount)
	for number := range count {
		clients.Go(func() error { return sqlclient.Execute(ctx, r.pool, formatStatement(number)) })
	}
	return clients.Wait()
}

// createItems creates the table items with the ids from 0 to below rowCount, a multiple of 100. content is an SQL expression.
func (r storageRun) createItems(ctx context.Context, rowCount int, content string) error {
	const rowsPerInsert = 100
	if err := sqlclient.Execute(ctx, r.pool, "CREATE TABLE items (id INT PRIMARY KEY, amount INT NOT NULL, content LONGBLOB)"); err != nil {
		return err
	}
	return r.executeNumbered(ctx, rowCount/rowsPerInsert, func(number int) string {
		statement := []byte("INSERT INTO items VALUES ")
		for i := range rowsPerInsert {
			statement = fmt.Appendf(statement, "(%d,1,%s),", number*rowsPerInsert+i, content)
		}
		return string(statement[:len(statement)-1])
	})
}

// timeStatement requires that the first column of the result is expected.
func (r storageRun) timeStatement(ctx context.Context, statement string, expected ...string) (time.Duration, error) {
	startTime := time.Now()
	actual, err := sqlclient.QueryColumn(ctx, r.pool, statement)
	if err == nil && !slices.Equal(expected, actual) {
		err = fmt.Errorf("%s: expected %q, actual %q", statement, expected, actual)
	}
	return time.Since(startTime), err
}

// addQueryTimes reports the first and the median time of repetitions of query.
func (r storageRun) addQueryTimes(ctx context.Context, name, query string, expected int) (err error) {
	durations := make([]time.Duration, 21)
	for i := range durations {
		if durations[i], err = r.timeStatement(ctx, query, fmt.Sprint(expected)); err != nil {
			return err
		}
	}
	r.addTime(name+", first", durations[0])
	slices.Sort(durations)
	r.addTime(name+", median", durations[len(durations)/2])
	return nil
}

// timeStatementDuring repeats timeStatement while background runs, and returns the sorted times.
func (r storageRun) timeStatementDuring(ctx context.Context, background func() error, statement string, expected ...string) (durations []time.Duration, err error) {
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		defer isDone.Store(true)
		return background()
	})
	group.Go(func() error {
		for len(durations) == 0 || !isDone.Load() {
			duration, err := r.timeStatement(ctx, statement, expected...)
			if err != nil {
				return err
			}
			durations = append(durations, duration)
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	err = group.Wait()
	slices.Sort(durations)
	return durations, err
}

// addLongestWrite reports the time of statement, and the longest time of an update of the item 0 beside it.
func (r storageRun) addLongestWrite(ctx context.Context, name, statement string) error {
	durations, err := r.timeStatementDuring(ctx, func() error {
		duration, err := r.timeStatement(ctx, statement)
		r.addTime(name+", statement", duration)
		return err
	}, "UPDATE items SET amount = amount + 1 WHERE id = 0")
	if err != nil {
		return err
	}
	r.addTime(name+", longest other write", slices.Max(durations))
	_, err = r.timeStatement(ctx, "SELECT amount FROM items WHERE id = 0", fmt.Sprint(1+len(durations)))
	return err
}
