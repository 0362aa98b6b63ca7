// Package clustertest runs real Transload processes for tests. They end with the test, and
// the end of each log is printed if it fails.
package clustertest

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/ports"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
)

const (
	// Password is root's password on every cluster and upstream.
	Password = "cluster-test-password"
	// Timeout bounds each wait. It is generous because tests share their cores.
	Timeout = 2 * time.Minute

	// keepVariable names a directory that receives the logs of failed tests.
	keepVariable = "TRANSLOAD_TEST_LOG_DIRECTORY"
	memoryFlag   = "--memory=1GiB"
)

// Cluster is a local cluster that belongs to a test.
type Cluster struct {
	*localcluster.Cluster
	t testing.TB
}

func newLauncher(t testing.TB) localcluster.Launcher {
	return localcluster.Launcher{Executable: GetBinaryPath(t), Password: Password}
}

// New describes a cluster without starting it, so that a test can first change Arguments and Environment of its nodes.
func New(t testing.TB, nodeCount int, nodeArguments ...string) *Cluster {
	t.Helper()
	reservation, err := ports.ReserveBlock()
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	layout := localcluster.Layout{NodeCount: nodeCount, BasePort: reservation.First}
	directory := t.TempDir()
	// A witness is of no use once its data directory is deleted, and a process crash spares any file system.
	arguments := append([]string{memoryFlag, "--witness-dir", GetWatermarkDirectory(directory)}, nodeArguments...)
	cluster := &Cluster{newLauncher(t).NewCluster(directory, layout, arguments...), t}
	t.Cleanup(func() {
		for _, node := range cluster.Nodes {
			endProcess(t, node)
		}
	})
	return cluster
}

// GetWatermarkDirectory returns where the nodes under clusterDirectory keep the files that a reboot deletes.
func GetWatermarkDirectory(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, "witness")
}

// Start returns a running cluster.
func Start(t testing.TB, nodeCount int, nodeArguments ...string) *Cluster {
	t.Helper()
	cluster := New(t, nodeCount, nodeArguments...)
	cluster.StartNodes()
	return cluster
}

// StartUpstream returns a running built-in upstream.
func StartUpstream(t testing.TB, arguments ...string) *localcluster.Process {
	t.Helper()
	reservation, err := ports.ReserveOne()
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	directory := t.TempDir()
	upstream := newLauncher(t).NewUpstream(filepath.Join(directory, "upstream"), ports.FormatAddress(reservation.First),
		append([]string{memoryFlag, "--witness-dir", GetWatermarkDirectory(directory)}, arguments...)...)
	t.Cleanup(func() { endProcess(t, upstream) })
	Restart(t, upstream)
	return upstream
}

// Restart kills process if it runs, starts it, and waits until it serves.
func Restart(t testing.TB, process *localcluster.Process) {
	t.Helper()
	ctx := NewContext(t)
	require.NoError(t, process.Kill(ctx))
	require.NoError(t, process.Start(ctx))
	require.NoError(t, process.WaitUntilServing(ctx))
}

func endProcess(t testing.TB, process *localcluster.Process) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	require.NoError(t, process.Kill(ctx))
	if !t.Failed() {
		return
	}
	t.Logf("end of %s (%s):\n%s", process.LogPath(), process.Address, process.ReadLogTail())
	if directory := os.Getenv(keepVariable); directory != "" {
		directory = filepath.Join(directory, t.Name())
		content, _ := os.ReadFile(process.LogPath())
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(process.LogPath())), content, 0o600))
	}
}

// NewContext returns a context that ends after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls check until it returns nil, and fails the test after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	require.NoError(t, poll.WaitUntil(NewContext(t), check))
}

// Connect returns a pool that is closed when the test ends.
func Connect(t testing.TB, endpoint sqlclient.Endpoint, database string) *sql.DB {
	pool := endpoint.Open(database)
	t.Cleanup(func() { _ = pool.Close() })
	return pool
}

// Execute runs statements in order and requires each to succeed.
func Execute(t testing.TB, executor sqlclient.Executor, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		require.NoError(t, sqlclient.Execute(NewContext(t), executor, statement))
	}
}

// StartNodes starts the nodes that are not running and waits until all serve.
func (c *Cluster) StartNodes() {
	c.t.Helper()
	ctx := NewContext(c.t)
	require.NoError(c.t, c.Up(ctx))
	for _, node := range c.Nodes {
		require.NoError(c.t, node.WaitUntilServing(ctx))
	}
}

// Status returns the leader's status, waiting for an election if necessary.
func (c *Cluster) Status() (status admin.Status) {
	c.t.Helper()
	WaitUntil(c.t, func() (err error) {
		status, err = c.Admin().WaitForKnownPhase(NewContext(c.t))
		return err
	})
	return status
}

// Leader returns the leader, waiting for an election if necessary.
func (c *Cluster) Leader() (leader *localcluster.Process) {
	c.t.Helper()
	WaitUntil(c.t, func() (err error) {
		leader, err = c.WaitForLeader(NewContext(c.t))
		return err
	})
	return leader
}

// Followers returns the nodes other than the leader.
func (c *Cluster) Followers() (followers []*localcluster.Process) {
	c.t.Helper()
	leader := c.Leader()
	for _, node := range c.Nodes {
		if node != leader {
			followers = append(followers, node)
		}
	}
	return followers
}

// KillLeader kills the leader and returns it.
func (c *Cluster) KillLeader() *localcluster.Process {
	c.t.Helper()
	leader := c.Leader()
	require.NoError(c.t, leader.Kill(NewContext(c.t)))
	return leader
}

// TryCLI runs `transload arguments... --cluster ADDRS` and returns its combined output.
func (c *Cluster) TryCLI(arguments ...string) (string, error) {
	return TryCLI(c.t, append(arguments, "--cluster", c.FormatAddresses())...)
}

// RunCLI is TryCLI for a command that must succeed.
func (c *Cluster) RunCLI(arguments ...string) string {
	c.t.Helper()
	return RunCLI(c.t, append(arguments, "--cluster", c.FormatAddresses())...)
}

// RunCLI is TryCLI for a command that must succeed.
func RunCLI(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := TryCLI(t, arguments...)
	require.NoError(t, err, "transload %v:\n%s", arguments, output)
	return output
}

// TryCLI runs transload with Password in its environment and returns its combined output.
func TryCLI(t testing.TB, arguments ...string) (string, error) {
	command := exec.CommandContext(NewContext(t), GetBinaryPath(t), arguments...)
	command.Env = append(os.Environ(), secret.PasswordVariable+"="+Password)
	output, err := command.CombinedOutput()
	return string(output), err
}

// AppendNodeFlags returns arguments followed by the flags with which node runs.
func AppendNodeFlags(t *testing.T, node *localcluster.Process, arguments ...string) []string {
	_, err := secret.ReadOrGenerate(node.Arguments[slices.Index(node.Arguments, "--peer-secret-file")+1])
	require.NoError(t, err)
	return append(arguments, node.Arguments[1:]...)
}

// ReadMetric returns the value of a metric without labels.
func (c *Cluster) ReadMetric(node *localcluster.Process, name string) (value int) {
	response, err := http.Get("http://" + c.GetHTTPAddress(slices.Index(c.Nodes, node)) + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	_, text, _ := strings.Cut(string(body), "\n"+name+" ")
	_, err = fmt.Sscan(text, &value)
	require.NoError(c.t, err)
	return value
}
