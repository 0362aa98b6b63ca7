package operations

import (
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const (
	mountNamespaceVariable = "TRANSLOAD_TEST_HAS_MOUNT_NAMESPACE"
	diskFullMessage        = "the disk is nearly full"
	blobSize               = 256 << 10
)

// runInMountNamespace runs test in a child process that may mount file systems. They vanish with that process.
func runInMountNamespace(t *testing.T, test func()) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) != "" {
		test()
		return
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1", clustertest.BinaryVariable+"="+clustertest.GetBinaryPath(t))
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || strings.Contains(string(output), "--- SKIP") {
		clustertest.SkipOutsideCI(t, "cannot mount a file system, so only the tests with injected ones cover a full disk: %v %s", err, output)
	}
	require.NoError(t, err, "%s", output)
}

// mountSmallDisk gives node a file system of 384 MiB.
func mountSmallDisk(t *testing.T, node *localcluster.Process) {
	require.NoError(t, os.MkdirAll(node.DataDirectory, 0o700))
	if err := syscall.Mount("none", node.DataDirectory, "tmpfs", 0, "size=384m"); err != nil {
		clustertest.SkipOutsideCI(t, "%v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(node.DataDirectory, syscall.MNT_DETACH)) })
}

func startOnSmallDisks(t *testing.T, nodeCount int) *clustertest.Cluster {
	cluster := clustertest.New(t, nodeCount)
	for _, node := range cluster.Nodes {
		mountSmallDisk(t, node)
	}
	cluster.StartNodes()
	return cluster
}

// fillDisk acts as another program that leaves freeBytes on the disk of node. It returns the path of its file.
func fillDisk(t *testing.T, node *localcluster.Process, freeBytes uint64) string {
	file, err := os.CreateTemp(node.DataDirectory, "foreign")
	require.NoError(t, err)
	defer file.Close()
	block := make([]byte, 1<<20)
	for err == nil {
		var status syscall.Statfs_t
		require.NoError(t, syscall.Statfs(node.DataDirectory, &status))
		if status.Bavail*uint64(status.Bsize) <= freeBytes {
			return file.Name()
		}
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	return file.Name()
}

// blobTable inserts incompressible rows, and counts those that were acknowledged.
type blobTable struct {
	t        *testing.T
	database *sql.DB
	name     string
	random   *rand.ChaCha8
	rowCount int
}

func createBlobTable(t *testing.T, node *localcluster.Process, name string) *blobTable {
	table := &blobTable{t: t, database: clustertest.Connect(t, node.Endpoint, ""), name: name, random: rand.NewChaCha8([32]byte{})}
	clustertest.Execute(t, table.database, "CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE "+name+" (id INT PRIMARY KEY, content LONGBLOB)")
	return table
}

func (b *blobTable) insertRows(rowCount int) error {
	content := make([]byte, blobSize)
	for range rowCount {
		_, _ = b.random.Read(content)
		if _, err := b.database.Exec("INSERT INTO "+b.name+" VALUES (?, ?)", b.rowCount, content); err != nil {
			return err
		}
		b.rowCount++
	}
	return nil
}

func (b *blobTable) waitForInsert() {
	b.t.Helper()
	clustertest.WaitUntil(b.t, func() error { return b.insertRows(1) })
}

func (b *blobTable) requireRowCount(expected int, nodes ...*localcluster.Process) {
	b.t.Helper()
	for _, node := range nodes {
		var byteCount int
		require.NoError(b.t, clustertest.Connect(b.t, node.Endpoint, "").QueryRow("SELECT SUM(LENGTH(content)) FROM "+b.name).Scan(&byteCount))
		require.Equal(b.t, expected*blobSize, byteCount)
	}
}

func waitForDiskProblem(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if output := cluster.RunCLI("status"); !strings.Contains(output, diskFullMessage) {
			return fmt.Errorf("the status has no disk problem: %s", output)
		}
		return nil
	})
}

func TestClusterSurvivesFullDisks(t *testing.T) {
	runInMountNamespace(t, func() {
		cluster := startOnSmallDisks(t, 3)
		kept, large := createBlobTable(t, cluster.Leader(), "d.kept"), createBlobTable(t, cluster.Followers()[0], "d.large")
		require.NoError(t, kept.insertRows(4))
		err := large.insertRows(2000)
		require.ErrorContains(t, err, "Error 1114")
		require.ErrorContains(t, err, diskFullMessage)
		large.requireRowCount(large.rowCount, cluster.Nodes...)

		var foreignPaths []string
		require.NoError(t, cluster.Kill(t.Context()))
		for _, node := range cluster.Nodes {
			foreignPaths = append(foreignPaths, fillDisk(t, node, 0))
		}
		cluster.StartNodes()
		large.requireRowCount(large.rowCount, cluster.Nodes...)
		clustertest.Execute(t, large.database, "DROP TABLE d.large")
		for _, path := range foreignPaths {
			require.NoError(t, os.Remove(path))
		}
		kept.waitForInsert()
		kept.requireRowCount(5, cluster.Nodes...)
	})
}

func TestDeletionsFreeANearlyFullDisk(t *testing.T) {
	runInMountNamespace(t, func() {
		cluster := startOnSmallDisks(t, 1)
		node := cluster.Nodes[0]
		deleted, truncated := createBlobTable(t, node, "d.deleted"), createBlobTable(t, node, "d.truncated")
		clustertest.Execute(t, deleted.database, "CREATE TABLE d.events (day INT) PARTITION BY HASH (day) PARTITIONS 2", "INSERT INTO d.events VALUES (1), (2)")
		require.NoError(t, errors.Join(deleted.insertRows(8), truncated.insertRows(160)))
		reader, err := truncated.database.Begin()
		require.NoError(t, err)
		clustertest.Execute(t, reader, "SELECT COUNT(*) FROM d.deleted")

		_, err = admin.BeginBackup.Call(t.Context(), cluster.Admin(), admin.Empty{})
		require.NoError(t, err, "the checkpoint of this backup keeps the truncated rows on disk too")

		fillDisk(t, node, 85<<20)
		waitForDiskProblem(t, cluster)
		for _, statement := range []string{"UPDATE d.deleted SET content = 'x'", "CREATE INDEX prefix ON d.deleted (content(8))",
			"INSERT INTO d.deleted SELECT id + 100, content FROM d.truncated"} {
			_, err := deleted.database.Exec(statement)
			require.ErrorContains(t, err, "Error 1114", statement)
		}
		clustertest.Execute(t, deleted.database, "DELETE FROM d.deleted WHERE id < 3", "ALTER TABLE d.events TRUNCATE PARTITION p0", "TRUNCATE d.truncated")
		deleted.waitForInsert()
		deleted.requireRowCount(6, node)
		require.Error(t, reader.Commit(), "its snapshot kept the truncated rows on disk")
	})
}

func TestMigrationPausesWhileADiskIsNearlyFull(t *testing.T) {
	runInMountNamespace(t, func() {
		upstream, cluster := clustertest.StartUpstream(t), startOnSmallDisks(t, 1)
		traffic := startTraffic(t, upstream.Endpoint)
		for _, isLoad := range []bool{true, false} {
			foreignPath := fillDisk(t, cluster.Nodes[0], 60<<20)
			if waitForDiskProblem(t, cluster); isLoad {
				cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL())
			}
			for range 10 {
				traffic.waitForProgress()
			}
			clustertest.WaitUntil(t, func() error {
				status := cluster.Status().Migration
				if isLoad && status.Load != nil && status.Phase == "loading" || !isLoad && status.Stream.LagTransactions > 250 {
					return nil
				}
				return fmt.Errorf("the migration has not paused: %+v", status)
			})
			require.NoError(t, os.Remove(foreignPath))
			cluster.RunCLI("migrate", "wait")
		}
		traffic.Stop()
		cluster.RunCLI("migrate", "cutover")
		traffic.stopAndCheck(cluster.Endpoints()...)
	})
}

func TestOneFullDiskDoesNotStopTheCluster(t *testing.T) {
	runInMountNamespace(t, func() {
		cluster := clustertest.New(t, 3)
		small := cluster.Nodes[0]
		mountSmallDisk(t, small)
		cluster.StartNodes()
		cluster.RunCLI("member", "transfer-leader", small.Address)
		table := createBlobTable(t, cluster.Nodes[1], "d.t")
		foreignPath := fillDisk(t, small, 0)
		clustertest.WaitUntil(t, func() error {
			if cluster.Leader() == small {
				return errors.New("the node with the full disk still leads")
			}
			return nil
		})
		table.waitForInsert()
		require.NoError(t, table.insertRows(200), "the rows exceed the reserve of the full disk")
		require.NoError(t, os.Remove(foreignPath))
		require.NoError(t, small.WaitUntilServing(clustertest.NewContext(t)))
		table.requireRowCount(201, cluster.Nodes...)
	})
}
