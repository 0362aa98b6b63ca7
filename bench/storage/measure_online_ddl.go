package storage

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	ddlWriteRate   = 6000
	ddlWriterCount = 256
)

// measureOnlineDDL changes a table of --ddl-rows rows through a follower, beside updates of single rows. The leader of a cluster
// with several nodes is killed in the middle of each statement.
func measureOnlineDDL(ctx context.Context, b *benchmark) error {
	systems := b.ListSystemsExcept(harness.SinglePeerName, harness.ReplicasPeerName, harness.ClonePeerName, harness.GroupPeerName)
	return b.AlternateOnNewTargets(ctx, systems, func(ctx context.Context, system string, started harness.Target) error {
		t, isLocal := started.(*harness.TransloadTarget)
		if !isLocal {
			return errors.New("online-ddl kills nodes, and so cannot use --running")
		}
		run := &ddlRun{storageRun: storageRun{benchmark: b, system: system}, target: t}
		if err := run.connect(ctx); err != nil {
			return err
		}
		defer func() { run.pool.Close() }()
		if err := run.createTable(ctx); err != nil {
			return err
		}
		for _, step := range [][2]string{{"index", "ADD INDEX by_customer (customer)"}, {"type change", "MODIFY amount BIGINT NOT NULL"}} {
			if err := run.alterTable(ctx, "online-ddl, "+step[0], "ALTER TABLE orders "+step[1]); err != nil {
				return err
			}
		}
		megabytes, err := t.ReadPeakMegabytes()
		b.Results.Add(harness.NewCost("online-ddl, peak memory of a node", "MB"), system, megabytes)
		return errors.Join(err, run.verifyTable(ctx))
	})
}

type ddlRun struct {
	storageRun
	target *harness.TransloadTarget

	// mutex protects the fields below.
	mutex                           sync.Mutex
	writes                          []timeInterval
	acknowledgedCount, unknownCount int
}

type timeInterval struct{ start, end time.Time }

// connect points r.pool at a follower, if there is one.
func (r *ddlRun) connect(ctx context.Context) error {
	endpoints, err := r.target.ListEndpoints(ctx)
	if err != nil {
		return err
	}
	if r.pool != nil {
		r.pool.Close()
	}
	r.pool = endpoints[len(endpoints)-1].Open(storageDatabase)
	r.pool.SetMaxIdleConns(ddlWriterCount)
	return harness.Execute(ctx, endpoints[0], "CREATE DATABASE IF NOT EXISTS "+storageDatabase)
}

func (r *ddlRun) createTable(ctx context.Context) error {
	const rowsPerInsert = 10_000
	err := errors.Join(r.createItems(ctx, rowsPerInsert, "NULL"),
		sqlclient.Execute(ctx, r.pool, "CREATE TABLE orders (id BIGINT PRIMARY KEY, customer INT NOT NULL, amount INT NOT NULL, note CHAR(32) NOT NULL)"))
	if err != nil {
		return err
	}
	return r.executeNumbered(ctx, (r.ddlRowCount+rowsPerInsert-1)/rowsPerInsert, func(number int) string {
		return fmt.Sprintf("INSERT INTO orders SELECT id + %d, CRC32(id + %[1]d + %d) >> 8, 0, MD5(id + %[1]d) FROM items WHERE id + %[1]d < %[3]d",
			number*rowsPerInsert, r.Seed, r.ddlRowCount)
	})
}

// updateRows gives half of its updates to uniform keys, and half to skewed ones. It ends with stop.
func (r *ddlRun) updateRows(ctx, stop context.Context, limiter *rate.Limiter, random *rand.Rand) error {
	skewedIDs := rand.NewZipf(random, 1.1, 100, uint64(r.ddlRowCount-1))
	for limiter.Wait(stop) == nil {
		id, startTime := skewedIDs.Uint64(), time.Now()
		if random.IntN(2) == 0 {
			id = random.Uint64N(uint64(r.ddlRowCount))
		}
		_, err := r.pool.ExecContext(ctx, fmt.Sprintf("UPDATE orders SET amount = amount + 1, customer = %d WHERE id = %d", random.IntN(1<<24), id))
		number := sqlclient.GetErrorNumber(err)
		if err != nil && number != sqlerror.ErrorDuringCommit && number != sqlerror.Deadlock && number != sqlerror.OptionPrevents {
			return err
		}
		r.mutex.Lock()
		if r.writes = append(r.writes, timeInterval{startTime, time.Now()}); err == nil {
			r.acknowledgedCount++
		} else if number == sqlerror.ErrorDuringCommit {
			r.unknownCount++
		}
		r.mutex.Unlock()
	}
	return nil
}

// crashLeaderInScan kills the leader once half of the table is scanned, unless stop ends first. The result lasts until the next commit.
func (r *ddlRun) crashLeaderInScan(ctx, stop context.Context) (election timeInterval, _ error) {
	for r.NodeCount > 1 && poll.Sleep(stop, 100*time.Millisecond) == nil {
		states, err := sqlclient.QueryColumn(ctx, r.pool, "SELECT state FROM information_schema.processlist WHERE state LIKE 'scanning%'")
		if err != nil {
			return election, err
		}
		var percent int
		if _, err := fmt.Sscanf(strings.Join(states, ""), "scanning (%d", &percent); err != nil || percent < 50 {
			continue
		}
		election.start = time.Now()
		leader, err := r.target.Cluster.WaitForLeader(ctx)
		if err != nil {
			return election, err
		}
		err = errors.Join(leader.Kill(ctx), poll.WaitUntil(ctx, func() error {
			return sqlclient.Execute(ctx, r.pool, "UPDATE items SET amount = amount + 1 WHERE id = 0")
		}))
		election.end = time.Now()
		return election, errors.Join(err, leader.Start(ctx))
	}
	return election, nil
}

func (r *ddlRun) alterTable(ctx context.Context, name, statement string) error {
	if err := r.connect(ctx); err != nil {
		return err
	}
	r.writes = nil
	group, ctx := errgroup.WithContext(ctx)
	stop, endWrites := context.WithCancel(ctx)
	limiter, startTime := rate.NewLimiter(ddlWriteRate, ddlWriteRate/10), time.Now()
	for writerIndex := range uint64(ddlWriterCount) {
		group.Go(func() error { return r.updateRows(ctx, stop, limiter, rand.New(rand.NewPCG(r.Seed, writerIndex))) })
	}
	var election timeInterval
	group.Go(func() (err error) {
		election, err = r.crashLeaderInScan(ctx, stop)
		return err
	})
	_, err := r.timeStatement(ctx, statement)
	duration := time.Since(startTime)
	endWrites()
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	latencies := []time.Duration{0}
	for _, write := range r.writes {
		if write.end.Before(election.start) || write.start.After(election.end) {
			latencies = append(latencies, write.end.Sub(write.start))
		}
	}
	slices.Sort(latencies)
	r.addTime(name, duration)
	r.Results.Add(harness.NewRate(name+", writes", "rows/s"), r.system, float64(len(r.writes))/duration.Seconds())
	r.addTime(name+", write p99", latencies[len(latencies)*99/100])
	r.addTime(name+", longest write outside the election", latencies[len(latencies)-1])
	if !election.start.IsZero() {
		r.addTime(name+", election", election.end.Sub(election.start))
	}
	return nil
}

func (r *ddlRun) verifyTable(ctx context.Context) error {
	const digestQuery = "SELECT CONCAT(COUNT(*), '/', SUM(CRC32(CONCAT(id, ',', customer))))"
	var digest string
	var rowCount, updateCount int
	if err := r.pool.QueryRowContext(ctx, digestQuery+", COUNT(*), SUM(amount) FROM orders").Scan(&digest, &rowCount, &updateCount); err != nil {
		return err
	}
	if rowCount != r.ddlRowCount || updateCount < r.acknowledgedCount || updateCount > r.acknowledgedCount+r.unknownCount {
		return fmt.Errorf("orders has %d rows and %d updates; expected %d rows, %d acknowledged updates and at most %d unknown ones",
			rowCount, updateCount, r.ddlRowCount, r.acknowledgedCount, r.unknownCount)
	}
	_, err := r.timeStatement(ctx, digestQuery+" FROM orders FORCE INDEX (by_customer) WHERE customer >= 0", digest)
	return err
}
