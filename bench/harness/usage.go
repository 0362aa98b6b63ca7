package harness

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/transload/transload/internal/cli/localcluster"
)

// AddPeakMemory adds a result only for a local Transload cluster.
func (b *Benchmark) AddPeakMemory(step, system string, t Target) error {
	cluster, isTransload := t.(*TransloadTarget)
	if !isTransload {
		return nil
	}
	peak, err := cluster.ReadPeakMegabytes()
	if err == nil {
		b.Results.Add(NewCost(step+", peak memory of a node", "MB"), system, peak)
	}
	return err
}

// clusterUsage is a sum over node processes.
type clusterUsage struct{ CpuSeconds, WrittenBytes float64 }

func (u *clusterUsage) addNode(node *localcluster.Process) error {
	pid, err := node.FindPID()
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, statError := process.Stat()
	counters, err := process.IO()
	u.CpuSeconds, u.WrittenBytes = u.CpuSeconds+stat.CPUTime(), u.WrittenBytes+float64(counters.WriteBytes)
	return errors.Join(statError, err)
}

// ReadClusterUsage returns zero unless t is a local Transload cluster.
func ReadClusterUsage(t Target) (usage clusterUsage, err error) {
	if cluster, isLocal := t.(*TransloadTarget); isLocal {
		usage = cluster.killedUsage
		for _, node := range cluster.Cluster.Nodes {
			err = errors.Join(err, usage.addNode(node))
		}
	}
	return usage, err
}

// NodeUsage is what a process has consumed since its start.
type NodeUsage struct {
	ProcessID                           int
	CpuSeconds, ReadBytes, WrittenBytes float64
}

// ReadNodeUsages returns the writer's usage first, and nothing for the servers of --running.
func ReadNodeUsages(ctx context.Context, t Target) (usages []NodeUsage, _ error) {
	local, isLocal := t.(LocalTarget)
	if !isLocal {
		return nil, nil
	}
	processIDs, err := local.listProcessIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return nil, fmt.Errorf("a node has exited: %w", err)
		}
		stat, statError := process.Stat()
		transfers, transferError := process.IO()
		if err := errors.Join(statError, transferError); err != nil {
			return nil, err
		}
		usages = append(usages, NodeUsage{processID, stat.CPUTime(), float64(transfers.ReadBytes), float64(transfers.WriteBytes)})
	}
	return usages, nil
}
