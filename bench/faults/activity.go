package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
)

// activity is what the cluster does during a fault.
type activity struct {
	name       string
	usesSource bool
	start      func(context.Context, *testbed) (finishFunc, error)
}

// finishFunc ends an activity, checks the data of every node, and returns the work that was done.
type finishFunc func() (timeline, error)

var activities = []activity{
	{"traffic", false, startTraffic},
	{"index-build", false, addRepeatedTask(startTraffic, rebuildIndex)},
	{"load", true, startLoad},
	{"comparison", true, addRepeatedTask(startStream, compareTables)},
}

func (t *testbed) newDataset() *workload.Dataset {
	return workload.NewDataset(t.seed, t.dataMegabytes*1e6)
}

func (t *testbed) checkNodes(ctx context.Context, dataset *workload.Dataset, history workload.History) error {
	var group errgroup.Group
	for _, node := range t.cluster.Nodes {
		group.Go(func() error {
			if err := node.WaitUntilServing(ctx); err != nil {
				return err
			}
			_, err := dataset.Check(ctx, node.Endpoint, history)
			return err
		})
	}
	return group.Wait()
}

// startTraffic spreads the clients over all nodes, the faulty one included.
func startTraffic(ctx context.Context, t *testbed) (finishFunc, error) {
	dataset := t.newDataset()
	if err := dataset.Populate(ctx, t.cluster.Nodes[0].Endpoint, nil); err != nil {
		return nil, err
	}
	ledger := workload.NewLedger(dataset)
	run := dataset.Start(ctx, ledger, workload.Options{Endpoints: t.cluster.Endpoints(), ClientCount: t.connectionCount, Rate: t.rate, SpreadClients: true})
	return func() (timeline, error) {
		run.Stop()
		return listCommits(ledger.History()), t.checkNodes(ctx, dataset, ledger.History())
	}, nil
}

// addRepeatedTask returns an activity that also repeats task. The last repetition runs to its end.
func addRepeatedTask(start func(context.Context, *testbed) (finishFunc, error), task func(context.Context, *testbed) error) func(context.Context, *testbed) (finishFunc, error) {
	return func(ctx context.Context, t *testbed) (finishFunc, error) {
		finish, err := start(ctx, t)
		if err != nil {
			return nil, err
		}
		repeating, stop := context.WithCancel(ctx)
		var group errgroup.Group
		group.Go(func() (err error) {
			for err == nil && poll.Sleep(repeating, 10*time.Millisecond) == nil {
				err = task(ctx, t)
			}
			return err
		})
		return func() (timeline, error) {
			stop()
			taskErr := group.Wait()
			work, err := finish()
			return work, errors.Join(taskErr, err)
		}, nil
	}
}

// rebuildIndex accepts the errors of a leader change, and those that follow from a statement that failed for one.
func rebuildIndex(ctx context.Context, t *testbed) error {
	const duplicateKeyName, cannotDropKey = 1061, 1091
	pool := t.cluster.Nodes[0].Open(workload.Database)
	defer pool.Close()
	for _, change := range []string{"ADD INDEX rebuilt (occurred_at, order_id)", "DROP INDEX rebuilt"} {
		switch err := sqlclient.Execute(ctx, pool, "ALTER TABLE tracking_events "+change); sqlclient.GetErrorNumber(err) {
		case sqlerror.OptionPrevents, sqlerror.Deadlock, sqlerror.ErrorDuringCommit, duplicateKeyName, cannotDropKey:
		default:
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// compareTables accepts a comparison that a fault interrupts, but no difference.
func compareTables(ctx context.Context, t *testbed) error {
	if report, err := admin.VerifyMigration.Call(ctx, t.admin, comparison.NewVerifyRequest()); err == nil && !report.IsEqual {
		return errors.New(strings.Join(report.ListDifferences(), "\n"))
	}
	return nil
}

// startLoad limits the load's rate so that it outlasts the fault. Its work is the bytes that the leader has read.
func startLoad(ctx context.Context, t *testbed) (finishFunc, error) {
	bytesPerSecond := float64(t.dataMegabytes) * 1e6 / (1.3 * (t.warmUpDuration + t.faultDuration).Seconds())
	return t.startMigration(ctx, int64(bytesPerSecond), func(status migration.Status) int64 {
		if status.Load == nil {
			return 0
		}
		return status.Load.ReadBytes
	})
}

// startStream returns once the cluster follows the source. Its work is the transactions that the leader has applied.
func startStream(ctx context.Context, t *testbed) (finishFunc, error) {
	finish, err := t.startMigration(ctx, 0, func(status migration.Status) int64 {
		applied, _ := gtid.Parse(status.AppliedGTIDSet) // The node has formatted it.
		return int64(applied.Count())
	})
	if err != nil {
		return nil, err
	}
	return finish, poll.WaitUntil(ctx, func() error {
		status, err := t.admin.WaitForLeader(ctx)
		if err == nil && !status.Migration.IsCaughtUp() {
			return fmt.Errorf("the migration has not caught up: %+v", status.Migration)
		}
		return err
	})
}

// startMigration takes over a source that has the clients' traffic.
func (t *testbed) startMigration(ctx context.Context, bytesPerSecond int64, getWork func(migration.Status) int64) (finishFunc, error) {
	dataset := t.newDataset()
	if err := t.startSource(ctx); err != nil {
		return nil, err
	}
	if err := dataset.Populate(ctx, t.source.Endpoint, nil); err != nil {
		return nil, err
	}
	request := migration.StartRequest{SourceURL: t.source.FormatURL(), Databases: []string{workload.Database}, MaxBytesPerSecond: bytesPerSecond}
	if _, err := admin.StartMigration.Call(ctx, t.admin, request); err != nil {
		return nil, err
	}
	ledger := workload.NewLedger(dataset)
	run := dataset.Start(ctx, ledger, workload.Options{Endpoints: []sqlclient.Endpoint{t.source.Endpoint}, ClientCount: t.connectionCount, Rate: t.rate})
	stopSampling := t.sampleMigration(ctx, getWork)
	return func() (timeline, error) {
		run.Stop()
		work := stopSampling()
		if _, err := admin.ThrottleMigration.Call(ctx, t.admin, migration.ThrottleRequest{}); err != nil {
			return nil, err
		}
		if err := t.waitForSource(ctx); err != nil {
			return nil, err
		}
		return work, t.checkNodes(ctx, dataset, ledger.History())
	}, nil
}

func (t *testbed) waitForSource(ctx context.Context) error {
	sourcePool, nodePool := t.source.Open(""), t.cluster.Nodes[0].Open("")
	defer sourcePool.Close()
	defer nodePool.Close()
	expected, err := sqlclient.ReadGTIDSet(ctx, sourcePool, "gtid_executed")
	if err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		status, statusErr := t.admin.WaitForLeader(ctx)
		actual, err := sqlclient.ReadGTIDSet(ctx, nodePool, "gtid_executed")
		if err = errors.Join(statusErr, err); err == nil && (!status.Migration.IsFollowing || !actual.ContainsSet(expected)) {
			return fmt.Errorf("gtid_executed in phase %s: expected %s, actual %s", status.Migration.Phase, expected, actual)
		}
		return err
	})
}

// sampleMigration records each increase of getWork on any node while it leads, until the returned function is called.
func (t *testbed) sampleMigration(ctx context.Context, getWork func(migration.Status) int64) func() timeline {
	ctx, stop := context.WithCancel(ctx)
	var samplers sync.WaitGroup
	timelines := make([]timeline, t.nodeCount)
	for index, endpoint := range t.cluster.Endpoints() {
		samplers.Go(func() {
			for previous := int64(0); poll.Sleep(ctx, sampleInterval) == nil; {
				var current int64
				if status, err := admin.GetStatus.CallNode(ctx, endpoint, admin.Empty{}); err == nil && status.IsFromLeader() {
					current = getWork(status.Migration)
				}
				if previous > 0 && current > previous {
					timelines[index] = append(timelines[index], progress{endTime: time.Now(), amount: current - previous})
				}
				previous = current
			}
		})
	}
	return func() timeline {
		stop()
		samplers.Wait()
		return slices.Concat(timelines...).sortByTime()
	}
}
