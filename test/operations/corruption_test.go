package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/testenv/clustertest"
)

const (
	// tablePattern matches sstables and blob files.
	tablePattern = "state/generation-*/*.[sb]*"
	logPattern   = "raft/log/*01.log"
	// With minimumRetentionFlag the log is compacted at once, so an empty state needs a snapshot.
	minimumRetentionFlag = "--log-retention=1"
	payloadRowCount      = 1024
)

// createPayloadTable creates d.t with payloadRowCount rows of 1 KiB that do not compress.
func createPayloadTable(t *testing.T, node *localcluster.Process) {
	pool := clustertest.Connect(t, node.Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, payload MEDIUMBLOB)", "INSERT INTO d.t VALUES (0, RANDOM_BYTES(1024))")
	for rowCount := 1; rowCount < payloadRowCount; rowCount *= 2 {
		clustertest.Execute(t, pool, fmt.Sprintf("INSERT INTO d.t SELECT id + %d, RANDOM_BYTES(1024) FROM d.t", rowCount))
	}
}

func readPayloadDigest(t *testing.T, node *localcluster.Process) string {
	require.NoError(t, node.WaitUntilServing(clustertest.NewContext(t)))
	column, err := sqlclient.QueryColumn(t.Context(), clustertest.Connect(t, node.Endpoint, ""), "SELECT CONCAT(COUNT(*), ' ', SUM(CRC32(payload))) FROM d.t")
	require.NoError(t, err)
	return column[0]
}

// flipByte inverts the byte at offset of the first of the largest files of node that match pattern.
func flipByte(node *localcluster.Process, pattern string, offset int64) error {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	largestPath, largestSize := "", offset
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > largestSize {
			largestPath, largestSize = path, info.Size()
		}
	}
	file, err := os.OpenFile(largestPath, os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("pattern %s, offset %d: %w", pattern, offset, err)
	}
	content := []byte{0}
	if _, err = file.ReadAt(content, offset); err == nil {
		_, err = file.WriteAt([]byte{^content[0]}, offset)
	}
	return errors.Join(err, file.Close())
}

func countLogMessages(t *testing.T, node *localcluster.Process, message string) int {
	content, err := os.ReadFile(node.LogPath())
	require.NoError(t, err)
	return strings.Count(string(content), message)
}

func waitForLogMessage(t *testing.T, node *localcluster.Process, message string) {
	t.Helper()
	require.Eventually(t, func() bool { return countLogMessages(t, node, message) > 0 }, clustertest.Timeout, 20*time.Millisecond, message)
}

func waitForEmptyQuarantine(t *testing.T, node *localcluster.Process) {
	clustertest.WaitUntil(t, func() error {
		for _, name := range []string{"state.quarantine", "raft/log.quarantine"} {
			if _, err := os.Stat(filepath.Join(node.DataDirectory, name)); err == nil {
				return fmt.Errorf("%s exists", name)
			}
		}
		return nil
	})
}

// startCompactedCluster returns a cluster whose payload table is in sstables and no longer in any log.
func startCompactedCluster(t *testing.T) (cluster *clustertest.Cluster, digest string) {
	cluster = clustertest.Start(t, 3, minimumRetentionFlag)
	createPayloadTable(t, cluster.Leader())
	for _, node := range cluster.Nodes {
		digest = readPayloadDigest(t, node)
		clustertest.WaitUntil(t, func() error {
			if status, err := admin.GetStatus.CallNode(t.Context(), node.Endpoint, admin.Empty{}); err != nil || status.Reporter.LogBytes > 0 {
				return errors.Join(fmt.Errorf("the log has %d bytes", status.Reporter.LogBytes), err)
			}
			return nil
		})
	}
	return cluster, digest
}

func TestNodeRepairsCorruptionThatItFindsAtStart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	createPayloadTable(t, cluster.Leader())
	victim := cluster.Followers()[0]
	expected := readPayloadDigest(t, victim)
	for _, test := range []struct {
		pattern         string
		offset          int64
		expectedMessage string
	}{
		{"state/generation-*/MANIFEST-*", 20, "repairing the state"},
		{"raft/identity", 20, "replacing the identity"},
		{logPattern, 10, "repairing the Raft log"},
	} {
		require.NoError(t, victim.Stop(clustertest.NewContext(t)))
		require.NoError(t, flipByte(victim, test.pattern, test.offset))
		cluster.StartNodes()
		require.Equal(t, expected, readPayloadDigest(t, victim))
		require.Equal(t, 1, countLogMessages(t, victim, test.expectedMessage))
		waitForVoters(t, cluster, 3)
		waitForEmptyQuarantine(t, victim)
	}
	cluster.RunCLI("member", "check")
}

func TestNodeRepairsSeveralCorruptFilesAtOnce(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	victim := cluster.Followers()[0]
	const manifestPattern, segmentPattern = "state/generation-*/MANIFEST-*", "raft/log/*.log"
	for _, patterns := range [][]string{{manifestPattern}, {segmentPattern}, {manifestPattern, segmentPattern}} {
		require.NoError(t, victim.Stop(clustertest.NewContext(t)))
		for _, pattern := range append(patterns, "raft/identity") {
			require.NoError(t, flipByte(victim, pattern, 20))
		}
		cluster.StartNodes()
		require.Equal(t, expected, readPayloadDigest(t, victim))
		waitForVoters(t, cluster, 3)
		waitForEmptyQuarantine(t, victim)
	}
}

func TestRepairBySnapshotRestoresTheBinlog(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	leader, victim := cluster.Leader(), cluster.Followers()[0]
	require.NoError(t, victim.Stop(clustertest.NewContext(t)))
	require.NoError(t, errors.Join(flipByte(victim, "state/generation-*/MANIFEST-*", 20), flipByte(victim, "binlog/manifest", 20)))
	clustertest.Execute(t, clustertest.Connect(t, leader.Endpoint, ""), "CREATE DATABASE missed")
	cluster.StartNodes()
	require.Equal(t, expected, readPayloadDigest(t, victim))
	waitForLogMessage(t, victim, "restored a binlog file")
	pool := clustertest.Connect(t, victim.Endpoint, "")
	require.Eventually(t, func() bool {
		purged, err := sqlclient.ReadGTIDSet(t.Context(), pool, "gtid_purged")
		return err == nil && purged.IsEmpty()
	}, clustertest.Timeout, 20*time.Millisecond)
}

func TestScrubRepairsLatentCorruption(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 5)
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	createPayloadTable(t, leader)
	expected := readPayloadDigest(t, follower)
	// A backup flushes the rows to an sstable.
	clustertest.RunCLI(t, "backup", "--cluster", leader.Address, "--output", t.TempDir())
	require.NoError(t, errors.Join(flipByte(leader, tablePattern, 100_000), flipByte(follower, logPattern, 900_000)))
	for _, victim := range []*localcluster.Process{leader, follower} {
		waitForLogMessage(t, victim, "repair complete")
		require.Equal(t, expected, readPayloadDigest(t, victim))
	}
	waitForVoters(t, cluster, 5)
	cluster.RunCLI("member", "check")
}

func TestCorruptTableDoesNotReachReplacedDisks(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	leader, followers := cluster.Leader(), cluster.Followers()
	require.NoError(t, flipByte(followers[0], tablePattern, 100_000))
	for _, replaced := range []*localcluster.Process{followers[1], leader} {
		require.NoError(t, errors.Join(replaced.Kill(t.Context()), os.RemoveAll(replaced.DataDirectory)))
		clustertest.Restart(t, replaced)
		waitForVoters(t, cluster, 3)
		require.Equal(t, expected, readPayloadDigest(t, replaced))
		require.Zero(t, countLogMessages(t, replaced, "repairing"))
	}
	waitForLogMessage(t, followers[0], "repair complete")
	cluster.RunCLI("member", "check")
}

func TestRepairTransfersOnlyTheCorruptRange(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	victim := cluster.Followers()[0]
	require.NoError(t, victim.Stop(t.Context()))
	paths, err := filepath.Glob(filepath.Join(victim.DataDirectory, tablePattern))
	require.NoError(t, err)
	for _, path := range paths {
		if start, _, err := storage.ReadTableBounds(path); err == nil && start[0] < storage.FirstDataByte {
			require.NoError(t, flipByte(victim, "state/*/"+filepath.Base(path), 10))
			break
		}
	}
	cluster.StartNodes()
	waitForLogMessage(t, victim, "repair complete")
	require.Equal(t, 1, countLogMessages(t, victim, "is_delta=true"))
	require.Equal(t, expected, readPayloadDigest(t, victim))
	cluster.RunCLI("member", "check")
}

func TestCorruptStateIsKeptUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	victim := cluster.Nodes[0]
	require.NoError(t, errors.Join(cluster.Kill(t.Context()), flipByte(victim, "state/generation-*/MANIFEST-*", 20), victim.Start(t.Context())))
	clustertest.WaitUntil(t, func() error {
		_, err := admin.GetStatus.CallNode(t.Context(), victim.Endpoint, admin.Empty{})
		return err
	})
	require.NoError(t, victim.Kill(t.Context()))
	keptPaths, err := filepath.Glob(filepath.Join(victim.DataDirectory, "state.quarantine/1/generation-*/*.[sb]*"))
	require.NoError(t, err)
	require.NotEmpty(t, keptPaths)
	requireCLIFailure(t, "unfinished repair", clustertest.AppendNodeFlags(t, victim, "recover", "--accept-data-loss")...)
	cluster.StartNodes()
	waitForEmptyQuarantine(t, victim)

	// The installed sstable is not in the block cache, so the query finds its corruption.
	require.NoError(t, flipByte(victim, tablePattern, 100_000))
	_, err = clustertest.Connect(t, victim.Endpoint, "").ExecContext(t.Context(), "SELECT SUM(CRC32(payload)) FROM d.t")
	require.Error(t, err)
	require.Zero(t, sqlclient.GetErrorNumber(err), "expected a lost connection, actual %v", err)
	require.Equal(t, expected, readPayloadDigest(t, victim))
}

func TestLoneNodeKeepsItsCorruptState(t *testing.T) {
	t.Parallel()
	lone := clustertest.StartUpstream(t)
	require.NoError(t, errors.Join(lone.Stop(t.Context()), flipByte(lone, "state/generation-*/MANIFEST-*", 20)))
	requireCLIFailure(t, "restore a backup", lone.Arguments...)
	require.NoError(t, flipByte(lone, "state/generation-*/MANIFEST-*", 20))
	clustertest.Restart(t, lone)
}

func TestCorruptTemporaryFileRollsTheTransactionBack(t *testing.T) {
	t.Parallel()
	cluster, failpointDirectory := clustertest.New(t, 3, "--memory=256MiB"), t.TempDir()
	for _, node := range cluster.Nodes {
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+failpointDirectory)
	}
	cluster.StartNodes()
	leader := cluster.Leader()
	createPayloadTable(t, leader)
	expected, pool := readPayloadDigest(t, leader), clustertest.Connect(t, leader.Endpoint, "")
	const statement = "UPDATE d.t SET payload = REPEAT(payload, 40)"
	// Each failpoint lies between the last write of a file and its first read.
	requireRollback := func(executor sqlclient.Executor, statement, failpointName, pattern string) {
		path, result := filepath.Join(failpointDirectory, failpointName), make(chan error, 1)
		require.NoError(t, os.WriteFile(path, []byte(failpoint.WaitAction), 0o600))
		go func() { result <- sqlclient.Execute(t.Context(), executor, statement) }()
		clustertest.WaitUntil(t, func() error {
			if len(result) > 0 {
				t.Fatalf("the statement ended before failpoint %s: %v", failpointName, <-result)
			}
			_, err := os.Stat(path + failpoint.WaitingSuffix)
			return err
		})
		require.NoError(t, errors.Join(flipByte(cluster.Leader(), pattern, 1000), os.Remove(path+failpoint.WaitingSuffix)))
		err := <-result
		require.EqualValues(t, sqlerror.Deadlock, sqlclient.GetErrorNumber(err), "%s: %v", pattern, err)
	}
	requireRollback(pool, statement, "files-before-replication", "raft/files/scratch/*")
	requireRollback(pool, statement, "sort-before-merge", "raft/files/scratch/sort-*/*.sst")
	require.Equal(t, expected, readPayloadDigest(t, leader))
	clustertest.Execute(t, pool, statement)
	expected = readPayloadDigest(t, leader)
	connection, err := pool.Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	clustertest.Execute(t, connection, "BEGIN", "DELETE FROM d.t WHERE id = 1")
	requireRollback(connection, "SELECT id, payload, REVERSE(payload) FROM d.t ORDER BY CRC32(id)", "sort-before-merge", "spill/sort-*/*.sst")
	clustertest.Execute(t, connection, "COMMIT")
	require.Equal(t, expected, readPayloadDigest(t, leader))
	cluster.RunCLI("member", "check")
}
