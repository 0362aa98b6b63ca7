package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestConnectionsThatOnlyReadSeeNoStaleRow(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkPointReads(t))
}

// counterHistory bounds the value of a counter that only grows.
type counterHistory struct {
	counter
	readCounts [nodeCount]atomic.Int64
}

// readCounter reads through one connection of pool until ctx ends, and returns the first stale read.
func (h *counterHistory) readCounter(ctx context.Context, pool *sql.DB, nodeIndex int) error {
	statement, err := pool.PrepareContext(ctx, "SELECT value FROM checks.counter WHERE id = ?")
	if err != nil {
		return err
	}
	defer statement.Close()
	for count := 0; poll.Sleep(ctx, 200*time.Microsecond) == nil; count++ {
		var value int64
		minimum := h.observed.Load()
		if count%2 == 0 {
			err = statement.QueryRowContext(ctx, 1).Scan(&value)
		} else {
			err = pool.QueryRowContext(ctx, "SELECT value FROM checks.counter WHERE id = 1").Scan(&value)
		}
		if err != nil {
			continue
		}
		if value < minimum {
			return fmt.Errorf("stale read on node %d: got %d after %d was observed", nodeIndex, value, minimum)
		}
		h.observe(value)
		h.readCounts[nodeIndex].Add(1)
	}
	return nil
}

func (h *counterHistory) writeCounter(ctx context.Context, pools []*sql.DB) {
	for value, index := int64(1), 0; poll.Sleep(ctx, 2*time.Millisecond) == nil; value++ {
		writeContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		if _, err := pools[index].ExecContext(writeContext, fmt.Sprintf("UPDATE checks.counter SET value = GREATEST(value, %d)", value)); err == nil {
			h.observe(value)
		} else {
			index = (index + 1) % len(pools)
		}
		cancel()
	}
}

// waitForProgress returns once a write and many reads on every node have succeeded.
func (h *counterHistory) waitForProgress(ctx context.Context) error {
	const minimumReadCount = 100
	observed := h.observed.Load()
	for index := range h.readCounts {
		h.readCounts[index].Store(0)
	}
	return poll.WaitUntil(ctx, func() error {
		for index := range h.readCounts {
			if count := h.readCounts[index].Load(); count < minimumReadCount || h.observed.Load() == observed {
				return fmt.Errorf("node %d has answered %d reads, and the counter went from %d to %d", index, count, observed, h.observed.Load())
			}
		}
		return nil
	})
}

func checkPointReads(t *testing.T) error {
	environment := startEnvironment(t, nodeCount)
	ctx, stop := context.WithCancel(clustertest.NewContext(t))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	var history counterHistory
	var writerPools []*sql.DB
	for _, node := range environment.Nodes {
		writerPools = append(writerPools, clustertest.Connect(t, node.Endpoint, ""))
	}
	clustertest.Execute(t, writerPools[0], "CREATE DATABASE checks", "CREATE TABLE checks.counter (id INT PRIMARY KEY, value BIGINT)", "INSERT INTO checks.counter VALUES (1, 0)")
	for index := range 2 * nodeCount {
		pool := clustertest.Connect(t, environment.Nodes[index/2].Endpoint, "")
		group.Go(func() error { return history.readCounter(ctx, pool, index/2) })
	}
	group.Go(func() error { history.writeCounter(ctx, writerPools); return nil })

	current, err := injection{nemesis: &nemesis{environment: environment}, duration: 2 * time.Second}, history.waitForProgress(ctx)
	for _, inject := range []func(context.Context, []int) error{current.partition, current.pause, current.partitionOneWay} {
		var leaderIndex int
		if err == nil {
			leaderIndex, err = environment.waitUntilWhole(ctx)
		}
		if err == nil {
			err = errors.Join(inject(ctx, []int{leaderIndex, (leaderIndex + 1) % nodeCount}), history.waitForProgress(ctx))
		}
	}
	stop()
	return errors.Join(group.Wait(), err)
}
