package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

// application is the freight workload with its record of outcomes.
type application struct {
	*workload.Run
	*workload.Dataset
	*workload.Ledger
}

func startApplication(t *testing.T, endpoints ...sqlclient.Endpoint) application {
	dataset := workload.NewDataset(7, 4<<20)
	require.NoError(t, dataset.Populate(clustertest.NewContext(t), endpoints[0], nil))
	started := application{Dataset: dataset, Ledger: workload.NewLedger(dataset)}
	started.Run = dataset.Start(t.Context(), started.Ledger, workload.Options{Endpoints: endpoints, ClientCount: 4, Rate: 100})
	t.Cleanup(started.Stop)
	return started
}

func (a application) waitForCommits(t *testing.T) {
	t.Helper()
	initialCount := a.AcknowledgedCount()
	waitUntilTrue(t, "20 more transactions are acknowledged", func() bool { return a.AcknowledgedCount() >= initialCount+20 })
}

// requirePrefix requires that node has exactly the rows of a prefix of the commits, with all that were acknowledged before coveredTime.
func (a application) requirePrefix(t *testing.T, node *localcluster.Process, coveredTime time.Time) {
	t.Helper()
	a.Stop()
	restoredIDs, err := a.Check(clustertest.NewContext(t), node.Endpoint, a.History().ForgetOutcomesAfter(coveredTime))
	require.NoError(t, err)
	var lastRestoredStart time.Time
	firstLostEnd := time.Now()
	for _, record := range a.History() {
		if _, isRestored := slices.BinarySearch(restoredIDs, record.ID); isRestored && record.CommitStart.After(lastRestoredStart) {
			lastRestoredStart = record.CommitStart
		} else if !isRestored && record.Outcome == workload.Acknowledged && record.End.Before(firstLostEnd) {
			firstLostEnd = record.End
		}
	}
	require.Less(t, lastRestoredStart, firstLostEnd, "a restored commit follows a lost one")
}

func waitUntilTrue(t *testing.T, description string, condition func() bool) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	})
}

func enableArchive(cluster *clustertest.Cluster, location string, flags ...string) {
	hasKey := slices.ContainsFunc(cluster.Nodes[0].Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--encryption-key-file") })
	if !hasKey && strings.HasPrefix(location, "s3://") {
		flags = append(flags, "--no-encryption")
	}
	cluster.RunCLI(append([]string{"archive", "enable", "--to", location, "--ship-interval=200ms"}, flags...)...)
}

func waitForStatus(t *testing.T, cluster *clustertest.Cluster, isExpected func(*archive.Status) bool) (status *archive.Status) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if status = cluster.Status().Archive; status == nil || !isExpected(status) {
			return fmt.Errorf("unexpected archive status %+v", status)
		}
		return nil
	})
	return status
}

// waitUntilArchived returns once the archive restores to a time after the call.
func waitUntilArchived(t *testing.T, cluster *clustertest.Cluster) *archive.Status {
	t.Helper()
	startTime := time.Now()
	return waitForStatus(t, cluster, func(status *archive.Status) bool { return status.RecoveryTime.After(startTime) })
}

func restoreCluster(t *testing.T, location string, flags ...string) (restored *clustertest.Cluster, output string) {
	t.Helper()
	restored = clustertest.New(t, 1)
	output = clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], append([]string{"restore", "--input", location}, flags...)...)...)
	restored.StartNodes()
	return restored, output
}

// runFailingCLI returns the output of a command that must fail.
func runFailingCLI(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := clustertest.TryCLI(t, arguments...)
	require.Error(t, err, output)
	return output
}

// runFailingRestore also requires that the data directory stays empty.
func runFailingRestore(t *testing.T, location string, flags ...string) string {
	t.Helper()
	directory := t.TempDir()
	output := runFailingCLI(t, append([]string{"restore", "--data-dir", directory, "--input", location}, flags...)...)
	require.NoError(t, os.Remove(directory))
	return output
}

func queryValues(t *testing.T, cluster *clustertest.Cluster, query string) []string {
	t.Helper()
	values, err := sqlclient.QueryColumn(t.Context(), clustertest.Connect(t, cluster.Leader().Endpoint, ""), query)
	require.NoError(t, err)
	return values
}

// startWithFailpoints returns a cluster, and a function that crashes the first node to reach a failpoint and restarts it.
func startWithFailpoints(t *testing.T, nodeCount int, flags ...string) (*clustertest.Cluster, func(name string)) {
	cluster, directory := clustertest.New(t, nodeCount, flags...), t.TempDir()
	for _, node := range cluster.Nodes {
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+directory)
	}
	cluster.StartNodes()
	return cluster, func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		waitUntilTrue(t, "failpoint "+name+" kills a node", func() bool {
			return slices.ContainsFunc(cluster.Nodes, func(node *localcluster.Process) bool {
				pid, err := node.FindPID()
				return err != nil || pid == 0
			})
		})
		require.NoFileExists(t, filepath.Join(directory, name))
		cluster.StartNodes()
	}
}

// retryCLI repeats a command until it succeeds.
func retryCLI(t *testing.T, cluster *clustertest.Cluster, arguments ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if output, err := cluster.TryCLI(arguments...); err != nil {
			return errors.New(output)
		}
		return nil
	})
}
