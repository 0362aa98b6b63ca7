package main

import (
	"context"
	"errors"
	"syscall"
	"time"
)

// fault harms one node from the call of inject until its context ends.
type fault struct {
	name   string
	inject func(ctx context.Context, t *testbed, nodeIndex int) error
}

const sourcePartitionName = "source-partition"

var faults = []fault{
	{"none", newPathFault(pathCondition{}, false)},
	{"sync-100ms", newDiskFault(100 * time.Millisecond)},
	{"sync-1s", newDiskFault(time.Second)},
	{"stalled-disk", newDiskFault(time.Hour)},
	{"processor", throttleProcessor},
	{"delay", newPathFault(pathCondition{delay: 100 * time.Millisecond}, false)},
	{"loss", newPathFault(pathCondition{lossFraction: 0.15}, false)},
	{"large-packets", newPathFault(pathCondition{lossFraction: 1, safeSize: 1200}, false)},
	{"partition", newPathFault(pathCondition{lossFraction: 1}, false)},
	{sourcePartitionName, newPathFault(pathCondition{lossFraction: 1}, true)},
}

func newDiskFault(syncDelay time.Duration) func(context.Context, *testbed, int) error {
	return func(ctx context.Context, t *testbed, nodeIndex int) error {
		t.disks[nodeIndex].syncDelay.Store(int64(syncDelay))
		<-ctx.Done()
		t.disks[nodeIndex].syncDelay.Store(0)
		return nil
	}
}

// newPathFault applies condition in both directions between the node and the source, and unless isSourceOnly the other nodes.
func newPathFault(condition pathCondition, isSourceOnly bool) func(context.Context, *testbed, int) error {
	return func(ctx context.Context, t *testbed, nodeIndex int) error {
		err := t.network.setConditions(t.nodeCount+1, func(from, to int) pathCondition {
			if (from == nodeIndex || to == nodeIndex) && (!isSourceOnly || max(from, to) == t.nodeCount) {
				return condition
			}
			return pathCondition{}
		})
		<-ctx.Done()
		return errors.Join(err, t.network.clearConditions())
	}
}

// throttleProcessor lets the node run for 10 ms of every 100 ms, as a cgroup's quota does.
func throttleProcessor(ctx context.Context, t *testbed, nodeIndex int) error {
	processID, err := t.cluster.Nodes[nodeIndex].FindPID()
	if processID == 0 {
		return errors.Join(errors.New("the node is not running"), err)
	}
	for err == nil && ctx.Err() == nil {
		err = syscall.Kill(processID, syscall.SIGSTOP)
		time.Sleep(90 * time.Millisecond)
		err = errors.Join(err, syscall.Kill(processID, syscall.SIGCONT))
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
