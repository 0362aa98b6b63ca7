package harness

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

// LocalTarget is a target whose nodes are children of the benchmark.
type LocalTarget interface {
	Target
	// RestartConfined restarts node i behind commandPrefixes[i], with none of its files in the page cache. Node 0 then takes the writes.
	RestartConfined(ctx context.Context, commandPrefixes [][]string) error
	// listProcessIDs has the order of listEndpoints.
	listProcessIDs(ctx context.Context) ([]int, error)
}

// MachineSettings are the cores and the memory of each node. Zero is unlimited.
type MachineSettings struct {
	LeaderCoreCount, FollowerCoreCount int
	NodeMebibytes                      int64
}

// Confinement gives nodes the cores and the memory that the settings name.
type Confinement struct {
	MachineSettings
	cgroupDirectories []string
}

func (s MachineSettings) IsConfined() bool { return s.LeaderCoreCount > 0 || s.NodeMebibytes > 0 }

// ListMemoryArguments gives a Transload node the default budget of a machine of its own with that memory.
func (s MachineSettings) ListMemoryArguments() []string {
	if s.NodeMebibytes == 0 {
		return nil
	}
	return []string{fmt.Sprintf("--memory=%dMiB", s.NodeMebibytes/2)}
}

// CountServerCores returns the number of cores that the first nodeCount nodes have to themselves.
func (s MachineSettings) CountServerCores(nodeCount int) int {
	if nodeCount == 0 || s.LeaderCoreCount == 0 {
		return 0
	}
	return s.LeaderCoreCount + (nodeCount-1)*s.FollowerCoreCount
}

// BuildCommandPrefixes returns, for each node, a command that confines itself and then executes its remaining arguments.
func (c *Confinement) BuildCommandPrefixes(nodeCount int) ([][]string, error) {
	prefixes := make([][]string, nodeCount)
	for index := range prefixes {
		if c.NodeMebibytes > 0 {
			directory, err := c.createCgroup()
			if err != nil {
				return nil, fmt.Errorf("--node-memory-mib: %w", err)
			}
			prefixes[index] = []string{"sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, directory}
		}
		if c.LeaderCoreCount > 0 {
			cores, err := FormatCores(c.CountServerCores(index), c.CountServerCores(index+1))
			if err != nil {
				return nil, err
			}
			prefixes[index] = append(prefixes[index], "taskset", "--cpu-list", cores)
		}
	}
	return prefixes, nil
}

// createCgroup creates a child of the benchmark's own memory cgroup, whose limit therefore still applies.
func (c *Confinement) createCgroup() (string, error) {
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
	return directory, os.WriteFile(filepath.Join(directory, "memory.limit_in_bytes"), fmt.Append(nil, c.NodeMebibytes<<20), 0o600)
}

// Close removes the cgroups, whose processes must have ended.
func (c *Confinement) Close() {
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

func (t *TransloadTarget) RestartConfined(ctx context.Context, commandPrefixes [][]string) error {
	if err := errors.Join(t.Cluster.Down(ctx), evictFiles(t.directory)); err != nil {
		return err
	}
	for index, node := range t.Cluster.Nodes {
		command := slices.Concat(commandPrefixes[index], []string{node.Executable}, node.Arguments)
		node.Executable, node.Arguments = command[0], command[1:]
	}
	if err := t.Cluster.Up(ctx); err != nil {
		return err
	}
	return poll.WaitUntil(ctx, func() error {
		leader, err := t.Cluster.WaitForLeader(ctx)
		if err != nil || leader == t.Cluster.Nodes[0] {
			return err
		}
		_, err = admin.TransferLeadership.Call(ctx, t.Admin, admin.MemberRequest{Address: t.Endpoints[0].Address})
		return errors.Join(fmt.Errorf("the leader is %s", leader.Address), err)
	})
}

func (t *TransloadTarget) listProcessIDs(ctx context.Context) ([]int, error) {
	leader, err := t.Cluster.WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.Index(t.Cluster.Nodes, leader)
	processIDs := make([]int, len(t.Cluster.Nodes))
	for i := 0; i < len(processIDs) && err == nil; i++ {
		processIDs[i], err = t.Cluster.Nodes[(leaderIndex+i)%len(processIDs)].FindPID()
	}
	return processIDs, err
}

func (t *peerTarget) RestartConfined(ctx context.Context, commandPrefixes [][]string) error {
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
