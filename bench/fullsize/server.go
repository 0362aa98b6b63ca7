package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/transload/transload/bench/sampler"
	"github.com/transload/transload/bench/timetable"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/transport"
)

const (
	upstreamName = timetable.SourceName
	driverName   = timetable.ClientsName

	peerPortOffset = 10
	httpPortOffset = 20
)

func formatNodeName(index int) string { return fmt.Sprint("member-", index+1) }

// serverAddress is the SQL address of a server, from which its other addresses follow.
type serverAddress string

func (a serverAddress) getHost() string {
	host, _, _ := net.SplitHostPort(string(a))
	return host
}

func (a serverAddress) formatAddress(host string, portOffset int) string {
	_, portText, _ := net.SplitHostPort(string(a))
	port, _ := strconv.Atoi(portText) // The server refuses an invalid address.
	return net.JoinHostPort(host, strconv.Itoa(port+portOffset))
}

func (a serverAddress) formatListenAddress(portOffset int) string {
	if sqlclient.IsLoopback(string(a)) {
		return a.formatAddress(a.getHost(), portOffset)
	}
	return a.formatAddress("0.0.0.0", portOffset)
}

func (a serverAddress) formatPeerAddress() string {
	return a.formatAddress(a.getHost(), peerPortOffset)
}

// separateCores confines this process, and so the upstream, to the first sourceCoreCount cores, as a machine of its own would.
func (s *settings) separateCores(ctx context.Context) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if s.sourceCoreCount < 1 || s.sourceCoreCount >= len(cores) {
		return fmt.Errorf("--source-cores must be from 1 to %d, got %d", len(cores)-1, s.sourceCoreCount)
	}
	s.nodeCores = strings.Join(cores[s.sourceCoreCount:], ",")
	return exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores[:s.sourceCoreCount], ","), strconv.Itoa(os.Getpid())).Run()
}

func (s *settings) runUpstream(ctx context.Context) error {
	address := serverAddress(s.upstreamAddress)
	return s.runServer(ctx, upstreamName, address, 0, func(launcher localcluster.Launcher, dataDirectory string) *localcluster.Process {
		server := launcher.NewUpstream(dataDirectory, address.formatListenAddress(0), "--retention", s.retention.String())
		server.Environment = []string{fmt.Sprint(synthetic.RowCountVariable, "=", s.tableRowCount)}
		if directory := filepath.Join(s.tlsDirectory, address.getHost()); s.tlsDirectory != "" {
			server.Arguments = append(server.Arguments, "--sql-tls-cert", filepath.Join(directory, transport.NodeCertificateName), "--sql-tls-key", filepath.Join(directory, transport.NodeKeyName))
		}
		return server
	})
}

func (s *settings) runNode(ctx context.Context, index int) error {
	var peers []string
	for _, address := range s.nodeAddresses {
		peers = append(peers, serverAddress(address).formatPeerAddress())
	}
	address := serverAddress(s.nodeAddresses[index])
	return s.runServer(ctx, formatNodeName(index), address, 1+index, func(launcher localcluster.Launcher, dataDirectory string) *localcluster.Process {
		server := launcher.NewNode(dataDirectory, address.formatListenAddress(0), "--advertise", string(address), "--peers", strings.Join(peers, ","),
			"--peer-listen", address.formatListenAddress(peerPortOffset), "--peer-advertise", peers[index])
		if s.tlsDirectory != "" {
			server.Arguments = append(server.Arguments, "--tls-dir", filepath.Join(s.tlsDirectory, address.getHost()))
		}
		server.Arguments = append(server.Arguments, s.nodeArguments...)
		if s.nodeCores != "" {
			server.Executable, server.Arguments = "taskset", append([]string{"--cpu-list", s.nodeCores, server.Executable}, server.Arguments...)
		}
		return server
	})
}

// runServer runs and samples a server, and injects its faults, until ctx ends. It then removes the server's data.
func (s *settings) runServer(ctx context.Context, name string, address serverAddress, directoryIndex int,
	newServer func(launcher localcluster.Launcher, dataDirectory string) *localcluster.Process) (err error) {
	directory, err := os.MkdirTemp(s.dataDirectories[min(directoryIndex, len(s.dataDirectories)-1)], "transload-"+name+"-")
	if err != nil {
		return err
	}
	server := newServer(localcluster.Launcher{Executable: s.executable, Password: s.password}, filepath.Join(directory, "data"))
	defer func() { err = errors.Join(err, server.Kill(context.WithoutCancel(ctx)), os.RemoveAll(directory)) }()
	httpAddress, pathPrefix := address.formatAddress("127.0.0.1", httpPortOffset), filepath.Join(s.outputDirectory, name)
	server.Arguments, server.Environment = append(server.Arguments, "--http-listen", httpAddress), append(server.Environment, scale.DenseStorageVariable+"=1")
	logPath, err := filepath.Abs(pathPrefix + ".log")
	if err == nil {
		err = errors.Join(os.WriteFile(logPath, nil, 0o600), os.Symlink(logPath, server.LogPath()))
	}
	if err == nil {
		err = server.Start(ctx)
	}
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return sampler.Target{FindPID: server.FindPID, HTTPAddress: httpAddress, Directory: directory, Interface: s.interfaceName}.Record(groupContext, pathPrefix, sampler.LongRun)
	})
	group.Go(func() error {
		injector := s.newFaultInjector(name, string(address), server)
		for poll.Sleep(groupContext, faultPollInterval) == nil {
			if pid, err := server.FindPID(); pid == 0 {
				return errors.Join(err, fmt.Errorf("%s exited:\n%s", name, server.ReadLogTail()))
			}
			if err := injector.injectDueFault(groupContext); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
