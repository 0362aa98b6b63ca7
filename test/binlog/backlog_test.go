//go:build mysql

package binlog

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// With this memory budget, a transaction of more than 4 MiB is committed as files, and the backlog exceeds its share of the memory.
func TestCommitsPassABlockedBinlogWhichResumesAfterACrash(t *testing.T) {
	t.Parallel()
	cluster, failpointPaths := clustertest.New(t, 3, "--memory=256MiB", "--log-retention=1"), map[*localcluster.Process]string{}
	for _, node := range cluster.Nodes {
		directory := t.TempDir()
		node.Environment, failpointPaths[node] = append(node.Environment, failpoint.DirectoryVariable+"="+directory), filepath.Join(directory, "before-binlog-write")
	}
	cluster.StartNodes()
	killed, released, reference := cluster.Leader(), cluster.Followers()[0], cluster.Followers()[1]
	pool := clustertest.Connect(t, killed.Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE shop", "CREATE TABLE shop.large (id INT AUTO_INCREMENT PRIMARY KEY, code INT, body MEDIUMTEXT)")
	for _, node := range []*localcluster.Process{killed, released} {
		require.NoError(t, os.WriteFile(failpointPaths[node], []byte(failpoint.WaitAction), 0o600))
	}
	clustertest.Execute(t, pool, `INSERT INTO shop.large (code, body) WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 500)
		SELECT n, REPEAT(MD5(n), 400) FROM numbers`, "ALTER TABLE shop.large DROP COLUMN code", "FLUSH BINARY LOGS")
	for range 10 {
		clustertest.Execute(t, pool, "INSERT INTO shop.large (body) VALUES (REPEAT(UUID(), 30000))")
	}
	clustertest.Execute(t, pool, "RENAME TABLE shop.large TO shop.renamed", "DELETE FROM shop.renamed WHERE id > 20", "DROP TABLE shop.renamed")

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := clustertest.Connect(t, released.Endpoint, "").ExecContext(ctx, "SHOW BINARY LOG STATUS")
	require.ErrorIs(t, err, context.DeadlineExceeded, "the position of a blocked binlog is not the end")
	require.Empty(t, queryText(t, pool, "SELECT @@global.gtid_purged"))

	require.NoError(t, killed.Kill(t.Context()))
	for _, node := range []*localcluster.Process{killed, released} {
		require.NoError(t, os.Remove(failpointPaths[node]+failpoint.WaitingSuffix))
	}
	clustertest.Restart(t, killed)
	dumpBinlog := func(node *localcluster.Process) (output string) {
		clustertest.WaitUntil(t, func() (err error) {
			output, err = runMySQLBinlog(t, node.Endpoint, "--read-from-remote-server", "--to-last-log", "--base64-output=DECODE-ROWS", "binlog.000001")
			return err
		})
		return output
	}
	expected := dumpBinlog(reference)
	require.Equal(t, 12, strings.Count(expected, "Xid = "))
	for _, node := range []*localcluster.Process{killed, released} {
		require.True(t, expected == dumpBinlog(node), "the binlogs of two nodes differ")
		log, err := os.ReadFile(node.LogPath())
		require.NoError(t, err)
		require.NotContains(t, string(log), "the binlog skips", "the node must not need its peers")
	}
}
