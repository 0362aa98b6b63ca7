package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/node/admin"
)

// localTarget is a target whose nodes are children of the benchmark.
type localTarget interface {
	target
	// restartConfined restarts node i behind commandPrefixes[i], with none of its files in the page cache. Node 0 then takes the writes.
	restartConfined(ctx context.Context, commandPrefixes [][]string) error
	// listProcessIDs has the order of listEndpoints.
	listProcessIDs(ctx context.Context) ([]int, error)
}

// confinement gives nodes the cores and the memory that the settings name.
type confinement struct {
	trafficSettings
	cgroupDirectories []string
}

func (s trafficSettings) isConfined() bool { return s.leaderCoreCount > 0 || s.nodeMebibytes > 0 }

// listMemoryArguments gives a Transload node the default budget of a machine of its own with that memory.
func (s trafficSettings) listMemoryArguments() []string {
	if s.nodeMebibytes == 0 {
		return nil
	}
	return []string{fmt.Sprintf("--memory=%dMiB", s.nodeMebibytes/2)}
}

// countServerCores returns the number of cores that the first nodeCount nodes have to themselves.
func (s trafficSettings) countServerCores(nodeCount int) int {
	if nodeCount == 0 || s.leaderCoreCount == 0 {
		return 0
	}
	return s.leaderCoreCount + (nodeCount-1)*s.followerCoreCount
}

// buildCommandPrefixes returns, for each node, a command that confines itself and then executes its remaining arguments.
func (c *confinement) buildCommandPrefixes(nodeCount int) ([][]string, error) {
	prefixes := make([][]string, nodeCount)
	for index := range prefixes {
		if c.nodeMebibytes > 0 {
			directory, err := c.createCgroup()
			if err != nil {
				return nil, fmt.Errorf("--node-memory-mib: %w", err)
			}
			prefixes[index] = []string{"sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, directory}
		}
		if c.leaderCoreCount > 0 {
			cores, err := formatCores(c.countServerCores(index), c.countServerCores(index+1))
			if err != nil {
				return nil, err
			}
			prefixes[index] = append(prefixes[index], "taskset", "--cpu-list", cores)
		}
	}
	return prefixes, nil
}

// createCgroup creates a child of the benchmark's own memory cgroup, whose limit therefore still applies.
func (c *confinement) createCgroup() (string, error) {
	process, err := procfs.Self()
	if err != nil {
		return "", err
	}
	cgroups, err := process.Cgroups()
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return slices.Contains(cgroup.Controllers, "memory") })
	if index < 0 {
		return "", errors.New("expected the memory controller of cgroup version 1")
	}
	directory, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", cgroups[index].Path), "transload-bench-")
	if err != nil {
		return "", err
	}
	c.cgroupDirectories = append(c.cgroupDirectories, directory)
	return directory, os.WriteFile(filepath.Join(directory, "memory.limit_in_bytes"), fmt.Append(nil, c.nodeMebibytes<<20), 0o600)
}

// close removes the cgroups, whose processes must have ended.
func (c *confinement) close() {
	for _, directory := range c.cgroupDirectories {
		if err := os.Remove(directory); err != nil {
			log.Print(err)
		}
	}
}

// evictFiles removes the files under directory from the page cache, where they would not count toward a new cgroup's limit.
func evictFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

func (t *transloadTarget) restartConfined(ctx context.Context, commandPrefixes [][]string) error {
	if err := errors.Join(t.cluster.Down(ctx), evictFiles(t.directory)); err != nil {
		return err
	}
	for index, node := range t.cluster.Nodes {
		command := slices.Concat(commandPrefixes[index], []string{node.Executable}, node.Arguments)
		node.Executable, node.Arguments = command[0], command[1:]
	}
	if err := t.cluster.Up(ctx); err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		leader, err := t.cluster.WaitForLeader(ctx)
		if err != nil || leader == t.cluster.Nodes[0] {
			return err
		}
		_, err = admin.TransferLeadership.Call(ctx, t.admin, admin.MemberRequest{Address: t.endpoints[0].Address})
		return errors.Join(fmt.Errorf("the leader is %s", leader.Address), err)
	})
}

func (t *transloadTarget) listProcessIDs(ctx context.Context) ([]int, error) {
	leader, err := t.cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.Index(t.cluster.Nodes, leader)
	processIDs := make([]int, len(t.cluster.Nodes))
	for i := 0; i < len(processIDs) && err == nil; i++ {
		processIDs[i], err = t.cluster.Nodes[(leaderIndex+i)%len(processIDs)].FindPID()
	}
	return processIDs, err
}

func (t *peerTarget) restartConfined(ctx context.Context, commandPrefixes [][]string) error {
	var group errgroup.Group
	for index, server := range t.servers {
		group.Go(func() error {
			server.Shutdown()
			server.CommandPrefix = commandPrefixes[index]
			return errors.Join(evictFiles(server.Directory), server.Restart(ctx))
		})
	}
	t.isFormed = false
	return group.Wait()
}

func (t *peerTarget) listProcessIDs(context.Context) (processIDs []int, _ error) {
	for _, server := range t.servers {
		processIDs = append(processIDs, server.ProcessID())
	}
	return processIDs, nil
}
