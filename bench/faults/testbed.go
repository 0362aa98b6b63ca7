package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/node/admin"
)

const (
	basePort   = 4000
	sourcePort = 3306
)

// testbed is the servers of one case. Host i runs node i, and the host after the last node runs the source.
type testbed struct {
	settings
	network       *network
	caseDirectory string
	launcher      localcluster.Launcher
	cluster       *localcluster.Cluster
	admin         *admin.Client
	disks         []*disk
	// source is nil unless the activity needs one.
	source *localcluster.Process
}

// runOnTestbed calls run with a new cluster. getZone may be nil.
func runOnTestbed(ctx context.Context, s settings, n *network, getZone func(index int) string, run func(context.Context, *testbed) error) error {
	ctx, cancel := context.WithTimeout(ctx, s.caseTimeout)
	defer cancel()
	directory, err := os.MkdirTemp(s.directory, "transload-faults-")
	if err != nil {
		return err
	}
	t := &testbed{settings: s, network: n, caseDirectory: directory, launcher: localcluster.Launcher{Executable: s.binary, Password: "benchmark-password"}}
	if err = t.startCluster(ctx, getZone); err == nil {
		err = run(ctx, t)
	}
	cancel()
	return errors.Join(err, t.close())
}

func moveToHost(process *localcluster.Process, hostIndex int, commandPrefix ...string) {
	process.Arguments = slices.Concat([]string{"netns", "exec", formatHostName(hostIndex)}, commandPrefix, []string{process.Executable}, process.Arguments)
	process.Executable = "ip"
}

func (t *testbed) startCluster(ctx context.Context, getZone func(index int) string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	layout := localcluster.Layout{NodeCount: t.nodeCount, BasePort: basePort, FirstHost: firstHost}
	arguments := []string{"--witness-dir", filepath.Join("/run", filepath.Base(t.caseDirectory)), "--max-connections", strconv.Itoa(max(t.overloadConnectionCount, t.connectionCount))}
	t.cluster = t.launcher.NewCluster(t.caseDirectory, layout, append(arguments, t.nodeArguments...)...)
	t.admin, t.disks = t.cluster.Admin(), make([]*disk, t.nodeCount)
	group, starting := errgroup.WithContext(ctx)
	for index, node := range t.cluster.Nodes {
		if getZone != nil {
			node.Arguments = append(node.Arguments, "--zone", getZone(index))
		}
		// The node may sync before it has written its own process ID.
		idPath := node.DataDirectory + ".launched"
		moveToHost(node, index, "sh", "-c", `echo $$ >"$0" && exec "$@"`, idPath, executable, interceptCommand)
		group.Go(func() error {
			return poll.WaitUntil(starting, func() error {
				content, _ := os.ReadFile(idPath) // Atoi fails until the file is written.
				processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
				if err == nil {
					t.disks[index], err = attachDisk(processID)
				}
				return err
			})
		})
	}
	group.Go(func() error { return t.cluster.Up(ctx) })
	return group.Wait()
}

func (t *testbed) startSource(ctx context.Context) error {
	t.source = t.launcher.NewUpstream(filepath.Join(t.caseDirectory, "source"), fmt.Sprint(formatHostAddress(t.nodeCount), ":", sourcePort))
	moveToHost(t.source, t.nodeCount)
	if err := t.source.Start(ctx); err != nil {
		return err
	}
	return t.source.WaitUntilServing(ctx)
}

func (t *testbed) findLeader(ctx context.Context) (index int, term uint64, err error) {
	status, err := t.admin.WaitForLeader(ctx)
	if err != nil {
		return 0, 0, err
	}
	return slices.IndexFunc(t.cluster.Nodes, func(node *localcluster.Process) bool { return node.Address == status.Leader }), status.Reporter.Term, nil
}

func (t *testbed) close() error {
	err := errors.Join(t.network.clearConditions(), t.cluster.Kill(context.Background()))
	if t.source != nil {
		err = errors.Join(err, t.source.Kill(context.Background()))
	}
	if t.logDirectory != "" {
		for _, node := range t.cluster.Nodes {
			err = errors.Join(err, os.Rename(node.LogPath(), filepath.Join(t.logDirectory, filepath.Base(node.LogPath()))))
		}
	}
	return errors.Join(err, os.RemoveAll(t.caseDirectory))
}
