// Package localcluster runs Transload nodes and upstreams as processes on this machine.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node"
	"github.com/transload/transload/internal/node/admin"
)

const (
	// MaximumNodeCount keeps the SQL, peer and HTTP ports of a cluster apart.
	MaximumNodeCount = 9

	peerPortOffset = 10
	httpPortOffset = 20

	probeTimeout = 3 * time.Second
	// followerGracePeriod is how long Up waits for the remaining nodes once a leader serves.
	followerGracePeriod = 10 * time.Second
)

// Layout places a cluster on ports.
type Layout struct {
	NodeCount int `json:"nodes"`
	BasePort  int `json:"base_port"`
	// FirstHost, if valid, is the address of node 0, and each other node has the next one. Otherwise all have 127.0.0.1.
	FirstHost netip.Addr `json:"-"`
}

func (l Layout) formatAddress(index, portOffset int) string {
	host, port := l.FirstHost, l.BasePort+portOffset+index
	if !host.IsValid() {
		return ports.FormatAddress(port)
	}
	for range index {
		host = host.Next()
	}
	return netip.AddrPortFrom(host, uint16(port)).String()
}

// Validate checks that the layout fits the port range.
func (l Layout) Validate() error {
	if l.NodeCount < 1 || l.NodeCount > MaximumNodeCount {
		return fmt.Errorf("the node count must be from 1 to %d, got %d", MaximumNodeCount, l.NodeCount)
	}
	if highest := 1<<16 - ports.BlockSize; l.BasePort < 1 || l.BasePort > highest {
		return fmt.Errorf("the base port must be from 1 to %d, got %d", highest, l.BasePort)
	}
	return nil
}

// CheckPortsAreFree returns an error if another program uses a port of the layout.
func (l Layout) CheckPortsAreFree() error {
	for _, offset := range []int{0, peerPortOffset, httpPortOffset} {
		if err := ports.CheckFree(l.BasePort+offset, l.NodeCount); err != nil {
			return fmt.Errorf("%w; choose another base port", err)
		}
	}
	return nil
}

// GetSQLAddress returns the address on which node index serves clients.
func (l Layout) GetSQLAddress(index int) string { return l.formatAddress(index, 0) }

// GetPeerAddress returns the address on which node index serves other nodes.
func (l Layout) GetPeerAddress(index int) string {
	return l.formatAddress(index, peerPortOffset)
}

// GetHTTPAddress returns the address of the status page, health checks and metrics of node index.
func (l Layout) GetHTTPAddress(index int) string {
	return l.formatAddress(index, httpPortOffset)
}

// Cluster is a set of node processes under one directory.
type Cluster struct {
	Layout
	Nodes []*Process

	directory string
	launcher  Launcher
}

// NewCluster describes a cluster whose nodes also get nodeArguments. It starts nothing.
func (l Launcher) NewCluster(directory string, layout Layout, nodeArguments ...string) *Cluster {
	cluster := &Cluster{Layout: layout, directory: directory, launcher: l}
	for range layout.NodeCount {
		cluster.AppendNode(nodeArguments...)
	}
	return cluster
}

// AppendNode describes the node with the next index. Past NodeCount it is not an initial member.
func (c *Cluster) AppendNode(arguments ...string) *Process {
	index := len(c.Nodes)
	peers := make([]string, c.NodeCount)
	for peerIndex := range peers {
		peers[peerIndex] = c.GetPeerAddress(peerIndex)
	}
	node := c.launcher.newProcess("node", filepath.Join(c.directory, fmt.Sprint("node", index)), c.GetSQLAddress(index),
		append([]string{
			"--peer-listen", c.GetPeerAddress(index), "--http-listen", c.GetHTTPAddress(index), "--peers", strings.Join(peers, ","),
			"--peer-secret-file", c.getPeerSecretPath(),
		}, arguments...)...)
	node.readinessURL = "http://" + c.GetHTTPAddress(index) + "/health/ready?binlog"
	c.Nodes = append(c.Nodes, node)
	return node
}

func (c *Cluster) getPeerSecretPath() string { return filepath.Join(c.directory, "peer-secret") }

// Endpoints returns root's endpoint on each node.
func (c *Cluster) Endpoints() []sqlclient.Endpoint {
	endpoints := make([]sqlclient.Endpoint, len(c.Nodes))
	for index, node := range c.Nodes {
		endpoints[index] = node.Endpoint
	}
	return endpoints
}

// FormatAddresses returns the value for the --cluster flag.
func (c *Cluster) FormatAddresses() string {
	addresses := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		addresses[index] = node.Address
	}
	return strings.Join(addresses, ",")
}

// Admin returns a client for the cluster's admin API.
func (c *Cluster) Admin() *admin.Client {
	endpoints := c.Endpoints()
	for index := range endpoints {
		// The cluster may have require_secure_transport.
		endpoints[index].TrustsLoopback = true
	}
	return admin.NewClient(endpoints)
}

// WaitForLeader returns the node that reports itself as the leader.
func (c *Cluster) WaitForLeader(ctx context.Context) (*Process, error) {
	status, err := c.Admin().WaitForLeader(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range c.Nodes {
		if node.Address == status.Leader {
			return node, nil
		}
	}
	return nil, fmt.Errorf("leader %s is not a local node", status.Leader)
}

// Up starts the nodes that are not running, founds the cluster if all are empty, and returns when a leader serves. It gives the other
// nodes followerGracePeriod to serve too; a node that has much to catch up on may need longer.
func (c *Cluster) Up(ctx context.Context) error {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	if _, err := secret.ReadOrGenerate(c.getPeerSecretPath()); err != nil {
		return err
	}
	started := map[*Process]bool{}
	var firstServingTime time.Time
	var failure error
	err := poll.WaitUntil(ctx, func() error {
		// Every round looks again, because a node that was killed a moment ago may have seemed to run.
		if failure = c.startMissingNodes(ctx, started); failure != nil {
			return nil
		}
		if err := c.foundIfEmpty(ctx); err != nil {
			return err
		}
		var probeErrors []error
		members := slices.DeleteFunc(slices.Clone(c.Nodes), (*Process).wasRemoved)
		for _, node := range members {
			if err := node.checkServing(ctx); err != nil {
				probeErrors = append(probeErrors, err)
			} else if firstServingTime.IsZero() {
				firstServingTime = time.Now()
			}
		}
		if len(probeErrors) < len(members) && time.Since(firstServingTime) > followerGracePeriod {
			return nil
		}
		return errors.Join(probeErrors...)
	})
	return errors.Join(err, failure)
}

// foundIfEmpty returns within probeTimeout, so that Up notices a node that has exited. It reads the data directories,
// since the launcher may not have the password of an existing cluster.
func (c *Cluster) foundIfEmpty(ctx context.Context) error {
	if slices.ContainsFunc(c.Nodes, func(process *Process) bool { return node.HasCluster(process.DataDirectory) }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.Admin().FoundCluster(ctx, func(error) {})
	return err
}

// HasDataDirectories reports whether any node has been started since its data directory was last deleted.
func (c *Cluster) HasDataDirectories() bool {
	return slices.ContainsFunc(c.Nodes, func(process *Process) bool {
		entries, _ := os.ReadDir(process.DataDirectory)
		return len(entries) > 0
	})
}

func (c *Cluster) startMissingNodes(ctx context.Context, started map[*Process]bool) error {
	for _, node := range c.Nodes {
		pid, err := node.FindPID()
		if started[node] {
			if err = node.checkNotExited(); node.wasRemoved() {
				continue
			}
		} else if err == nil && pid == 0 {
			started[node] = true
			err = node.Start(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Down shuts all nodes down, keeping their data.
func (c *Cluster) Down(ctx context.Context) error { return c.endAll(ctx, (*Process).Stop) }

// Kill ends all nodes as a crash does.
func (c *Cluster) Kill(ctx context.Context) error { return c.endAll(ctx, (*Process).Kill) }

func (c *Cluster) endAll(ctx context.Context, end func(*Process, context.Context) error) error {
	results := make(chan error)
	for _, node := range c.Nodes {
		go func() { results <- end(node, ctx) }()
	}
	var err error
	for range c.Nodes {
		err = errors.Join(err, <-results)
	}
	return err
}
