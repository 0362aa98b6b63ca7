package takeover

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	proxiedDatabase, proxiedUser, proxiedPassword = "proxied", "proxied", "proxied-password"
	proxiedConnectionCount, proxiedRate           = 2000, 6000
)

// measureProxy measures what the proxy adds to a statement, and how long its clients wait for a cutover and a rollback.
func measureProxy(ctx context.Context, b *benchmark) error {
	return b.AlternateOnNewTargets(ctx, b.ListSystemsExcept(harness.PeerNames...), func(ctx context.Context, name string, t harness.Target) error {
		o, err := b.startOrigin(ctx, func(o *origin) error {
			return harness.Execute(ctx, o.Endpoint, "CREATE DATABASE "+proxiedDatabase, "USE "+proxiedDatabase,
				"CREATE TABLE entries (id BIGINT AUTO_INCREMENT PRIMARY KEY, client INT NOT NULL)", "INSERT INTO entries VALUES (1, -1)",
				"CREATE USER "+proxiedUser+" IDENTIFIED BY '"+proxiedPassword+"'", "GRANT ALL ON "+proxiedDatabase+".* TO "+proxiedUser)
		}, "--replica-parallel-workers=4",
			"--performance-schema-instrument=wait/lock/metadata/%=ON", "--performance-schema-instrument=statement/%=ON", "--performance-schema-instrument=thread/%=ON",
			"--performance-schema-instrument=memory/%=ON", "--performance-schema-instrument=wait/io/file/%=ON")
		if err != nil {
			return err
		}
		defer o.close()
		endpoints, err := t.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		client := admin.NewClient(endpoints)
		if err := t.StartTakeover(ctx, o.Endpoint, proxiedDatabase); err != nil {
			return err
		}
		if _, err := client.WaitForCatchUp(ctx, func(migration.Status) {}); err != nil {
			return err
		}
		if _, err := admin.SetProxy.Call(ctx, client, migration.ProxyRequest{IsEnabled: true}); err != nil {
			return err
		}
		var pools []*sql.DB
		for _, endpoint := range append([]sqlclient.Endpoint{o.Endpoint}, endpoints...) {
			endpoint.User, endpoint.Password = proxiedUser, proxiedPassword
			pools = append(pools, endpoint.Open(proxiedDatabase))
			defer pools[len(pools)-1].Close()
		}
		if err := b.measureAddedLatency(ctx, name, pools[0], pools[len(pools)-1]); err != nil {
			return err
		}
		for _, connectionCount := range []int{b.ThreadCount, proxiedConnectionCount} {
			if err := b.measureSwitches(ctx, name, client, pools[1:], connectionCount); err != nil {
				return err
			}
		}
		return t.VerifyAgainst(ctx, o.Endpoint, proxiedDatabase)
	})
}

func (b *benchmark) measureAddedLatency(ctx context.Context, name string, direct, proxied *sql.DB) error {
	const batchCount, batchSize = 20, 1000
	var durations [2][]time.Duration
	for index := range 2 * batchCount * batchSize {
		side, start, actual := index/batchSize%2, time.Now(), 0
		if err := []*sql.DB{direct, proxied}[side].QueryRowContext(context.WithoutCancel(ctx), "SELECT client FROM entries WHERE id = 1").Scan(&actual); err != nil {
			return err
		} else if actual != -1 {
			return fmt.Errorf("the point read returned %d, expected -1", actual)
		}
		durations[side] = append(durations[side], time.Since(start))
	}
	for side, route := range []string{"direct", "proxied"} {
		slices.Sort(durations[side])
		for _, percentile := range []int{50, 99} {
			b.Results.Add(harness.NewCost(fmt.Sprintf("proxy, %s point read p%d", route, percentile), "µs"), name, float64(durations[side][len(durations[side])*percentile/100].Microseconds()))
		}
	}
	return nil
}

// measureSwitches fails at the first error of a client, which never reconnects.
func (b *benchmark) measureSwitches(ctx context.Context, name string, client *admin.Client, pools []*sql.DB, connectionCount int) error {
	var initialCount, finalCount int
	if err := pools[0].QueryRowContext(ctx, "SELECT COUNT(*) FROM entries").Scan(&initialCount); err != nil {
		return err
	}
	statements := make([]*sql.Stmt, connectionCount)
	for index := range statements {
		connection, err := pools[index%len(pools)].Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		if err := sqlclient.Execute(ctx, connection, fmt.Sprint("SET @client = ", index)); err != nil {
			return err
		}
		if statements[index], err = connection.PrepareContext(ctx, "INSERT INTO entries (client) VALUES (@client)"); err != nil {
			return err
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	trafficContext, stopTraffic := context.WithCancel(groupContext)
	defer stopTraffic()
	limiter, histories := rate.NewLimiter(rate.Limit(cmp.Or(b.takeoverRate, proxiedRate)), b.ThreadCount), make([]workload.History, connectionCount)
	for index, statement := range statements {
		group.Go(func() error {
			for limiter.Wait(trafficContext) == nil {
				start := time.Now()
				if _, err := statement.ExecContext(ctx); err != nil {
					return err
				}
				histories[index] = append(histories[index], workload.Record{Outcome: workload.Acknowledged, Start: start, End: time.Now()})
			}
			return nil
		})
	}
	steps, times := []string{"cutover", "rollback"}, []time.Time(nil)
	err := poll.Sleep(groupContext, b.Duration/4)
	for _, step := range steps {
		if times = append(times, time.Now()); err == nil && step == "cutover" {
			_, err = admin.CutOver.Call(groupContext, client, migration.CutoverRequest{SkipsReverseVerification: true})
		} else if err == nil {
			_, err = admin.RollBack.Call(groupContext, client, migration.RollbackRequest{})
		}
		err = errors.Join(err, poll.Sleep(groupContext, b.Duration/4))
	}
	times = append(times, time.Now())
	stopTraffic()
	if err := errors.Join(group.Wait(), err, pools[0].QueryRowContext(ctx, "SELECT COUNT(*) FROM entries").Scan(&finalCount)); err != nil {
		return err
	}
	history := slices.Concat(histories...)
	if finalCount-initialCount != len(history) {
		return fmt.Errorf("the table gained %d rows, expected the %d acknowledged ones", finalCount-initialCount, len(history))
	}
	for index, step := range steps {
		start, end, prefix := times[index], times[index+1], fmt.Sprintf("proxy, %d connections, %s, ", connectionCount, step)
		commits, longestWait := history.Filter(func(record workload.Record) bool { return record.End.After(start) && record.End.Before(end) }), time.Duration(0)
		for _, record := range commits {
			longestWait = max(longestWait, record.End.Sub(record.Start))
		}
		b.Results.Add(harness.NewCost(prefix+"longest commit gap", "ms"), name, 1000*history.FindLongestGap(start, end).Seconds())
		b.Results.Add(harness.NewCost(prefix+"slowest statement", "ms"), name, 1000*longestWait.Seconds())
		b.Results.Add(harness.NewRate(prefix+"commits", "tx/s"), name, float64(len(commits))/end.Sub(start).Seconds())
	}
	return nil
}
