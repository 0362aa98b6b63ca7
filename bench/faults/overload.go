package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

const (
	overloadFactor      = 3
	minOverloadFraction = 0.8
)

// measureOverload finds the peak rate, and then offers overloadFactor times as much. A client closes its connection at a timeout,
// and logs in again for its next transaction.
func measureOverload(ctx context.Context, s settings, n *network) error {
	return runOnTestbed(ctx, s, n, nil, func(ctx context.Context, t *testbed) error {
		dataset, endpoints := t.newDataset(), t.cluster.Endpoints()
		if err := dataset.Populate(ctx, endpoints[0], nil); err != nil {
			return err
		}
		ledger, startTime := workload.NewLedger(dataset), time.Now()
		ledger.Timeout = t.clientTimeout
		run := dataset.Start(ctx, ledger, workload.Options{Endpoints: endpoints, ClientCount: t.connectionCount, SpreadClients: true})
		sleepErr := poll.Sleep(ctx, t.faultDuration)
		run.Stop()
		peakRate := listCommits(ledger.History()).computeRate(startTime.Add(t.faultDuration/3), startTime.Add(t.faultDuration))
		_, firstTerm, err := t.findLeader(ctx)
		if err := errors.Join(sleepErr, err); err != nil {
			return err
		}
		duration := t.faultDuration + 3*t.clientTimeout
		if startTime, err = t.offerTransactions(ctx, dataset, ledger, overloadFactor*peakRate, duration); err != nil {
			return err
		}
		_, lastTerm, err := t.findLeader(ctx)
		if err != nil {
			return err
		}
		history := ledger.History().Filter(func(record workload.Record) bool { return !record.Start.Before(startTime) })
		errorCounts := map[int]int{}
		for _, record := range history {
			if record.Err != nil {
				errorCounts[int(sqlclient.GetErrorNumber(record.Err))]++
			}
		}
		commits := listCommits(history)
		rate := commits.computeRate(startTime.Add(t.clientTimeout), startTime.Add(duration))
		fmt.Printf("overload: %.0f of %.0f tx/s (%.0f%%), gap %.2f s, p99 %.2f s, elections %d, errors by number (0 is a timeout) %v%s\n",
			rate, peakRate, 100*rate/peakRate, commits.findLongestGap(startTime, startTime.Add(duration)).Seconds(), history.ComputeLatency(0.99).Seconds(),
			lastTerm-firstTerm, errorCounts, formatMiss(rate < minOverloadFraction*peakRate || lastTerm != firstTerm))
		t.printRates(commits, startTime, startTime.Add(duration), peakRate)
		return t.checkNodes(ctx, dataset, ledger.History())
	})
}

// offerTransactions connects all clients, and then gives each transaction to an idle one, if there is any.
func (t *testbed) offerTransactions(ctx context.Context, dataset *workload.Dataset, ledger *workload.Ledger, rate float64, duration time.Duration) (time.Time, error) {
	dueTimes := make(chan time.Time)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer close(dueTimes)
	runClient := func(pool *sql.DB, address string) {
		defer pool.Close()
		for dueTime := range dueTimes {
			ledger.Execute(dataset, pool, address, dueTime)
		}
	}
	var logins errgroup.Group
	logins.SetLimit(t.connectionCount)
	for index := range t.overloadConnectionCount {
		node := t.cluster.Nodes[index%t.nodeCount]
		pool := node.Open(workload.Database)
		logins.Go(func() error { return pool.PingContext(ctx) })
		clients.Go(func() { runClient(pool, node.Address) })
	}
	err, startTime := logins.Wait(), time.Now()
	for offeredCount := 0.0; err == nil && time.Since(startTime) < duration; err = poll.Sleep(ctx, time.Millisecond) {
		for ; offeredCount < rate*time.Since(startTime).Seconds(); offeredCount++ {
			select {
			case dueTimes <- time.Now():
			default:
			}
		}
	}
	return startTime, err
}
