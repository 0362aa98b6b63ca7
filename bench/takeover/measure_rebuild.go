package takeover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// outageAction runs while follower is down.
type outageAction func(ctx context.Context, leader sqlclient.Endpoint, follower *localcluster.Process) error

// measureRebuild times a follower that has lost its disk. MB are those that the leader stores.
func measureRebuild(ctx context.Context, b *benchmark) error {
	return b.measureOutages(ctx, "scale-rebuild", func(_ context.Context, _ sqlclient.Endpoint, follower *localcluster.Process) error {
		return os.RemoveAll(follower.DataDirectory)
	})
}

// measureLaggingFollower times a follower that has missed --missed-mb of changes: failure F3 of docs/reference/guarantees.md.
func measureLaggingFollower(ctx context.Context, b *benchmark) error {
	return b.measureOutages(ctx, "scale-lagging-follower", b.writeCompressibleRows)
}

func (b *benchmark) measureOutages(ctx context.Context, name string, runOutage outageAction) error {
	limits := &harness.Confinement{MachineSettings: b.MachineSettings}
	defer limits.Close()
	return b.alternateOnLocalClusters(ctx, func(ctx context.Context, systemName string, t *harness.TransloadTarget) error {
		commandPrefixes, err := limits.BuildCommandPrefixes(b.NodeCount)
		if err != nil {
			return err
		}
		return scaleRun{b, name, systemName, t}.measureOutage(ctx, commandPrefixes, runOutage)
	})
}

// measureOutage kills a follower of an uncached freight database under traffic, calls runOutage, and times the follower until it has caught up.
func (r scaleRun) measureOutage(ctx context.Context, commandPrefixes [][]string, runOutage outageAction) error {
	t, data := r.target, workload.NewDataset(r.Seed, r.SourceMegabytes*1e6)
	endpoints, err := t.ListEndpoints(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(data.Populate(ctx, endpoints[0], nil), harness.WaitForOrigin(ctx, t, endpoints[0])); err != nil {
		return err
	}
	if err := t.RestartConfined(ctx, commandPrefixes); err != nil {
		return err
	}
	endpoints = t.Endpoints
	traffic := startApplication(ctx, data, workload.Options{Endpoints: endpoints, ClientCount: r.ThreadCount, Rate: r.scaleRate})
	defer traffic.Stop()
	if err := poll.Sleep(ctx, r.WarmUpDuration); err != nil {
		return err
	}
	_, err = r.recordSteps(ctx, traffic, func() error {
		follower, err := t.KillFollower(ctx)
		if err == nil {
			err = r.timeStep("outage", 0, traffic, func() error { return runOutage(ctx, endpoints[0], follower) })
		}
		if err == nil {
			err = r.timeCatchUp(ctx, endpoints[0], follower, traffic)
		}
		return err
	})
	if traffic.Stop(); err == nil && !r.skipsNodeComparison {
		_, err = r.RequireEqualData(ctx, t, endpoints[0], workload.Database)
	}
	return err
}

func (r scaleRun) timeCatchUp(ctx context.Context, leader sqlclient.Endpoint, follower *localcluster.Process, traffic *application) error {
	status, err := r.target.Admin.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	err = r.timeStep("catch-up", status.Reporter.DataBytes, traffic, func() error {
		if err := follower.Start(ctx); err != nil {
			return err
		}
		return errors.Join(follower.WaitUntilServing(ctx), harness.WaitForOrigin(ctx, r.target, leader))
	})
	if err != nil {
		return err
	}
	content, err := os.ReadFile(follower.LogPath())
	r.addResult(harness.NewCost("installed snapshots", ""), float64(bytes.Count(content, []byte("installed a snapshot"))))
	return err
}

// rowReplacer generates transactions that each replace replacedRowCount rows, in turn over batchCount such ranges.
type rowReplacer struct{ batchCount int64 }

const replacedRowCount = 100

func (rowReplacer) FirstTransactionID() int64 { return 0 }

func (g rowReplacer) FormatStatements(id int64) []string {
	return []string{fmt.Sprintf("REPLACE INTO replaced WITH RECURSIVE s AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM s WHERE n < %d) "+
		"SELECT %d + n, CONCAT(%d, REPEAT('x', %d)) FROM s", replacedRowCount, id%g.batchCount*replacedRowCount, id, workload.AverageRowBytes)}
}

// writeCompressibleRows writes --missed-mb to a table of --source-mb.
func (b *benchmark) writeCompressibleRows(ctx context.Context, leader sqlclient.Endpoint, _ *localcluster.Process) error {
	const batchBytes = replacedRowCount * workload.AverageRowBytes
	if err := harness.Execute(ctx, leader, "CREATE TABLE "+workload.Database+".replaced (id BIGINT PRIMARY KEY, content BLOB NOT NULL)"); err != nil {
		return err
	}
	writers := startApplication(ctx, rowReplacer{b.SourceMegabytes * 1e6 / batchBytes}, workload.Options{Endpoints: []sqlclient.Endpoint{leader}, ClientCount: 8})
	defer writers.Stop()
	return poll.WaitUntil(ctx, func() error {
		if megabytes := int64(len(writers.getLatencies())) * batchBytes / 1e6; megabytes < b.missedMegabytes {
			return fmt.Errorf("%d of %d MB are written, and %d transactions have failed", megabytes, b.missedMegabytes, writers.failureCount.Load())
		}
		return nil
	})
}
