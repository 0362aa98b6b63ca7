package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// A log entry of this size would delay all later commits for the time of its transfer.
func TestTransactionOfMegabytesInMemoryCommitsAsFiles(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	connection, err := clustertest.Connect(t, cluster.Leader().Endpoint, "").Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	clustertest.Execute(t, connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, payload BLOB)", "BEGIN",
		"INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 100) SELECT n, n, REPEAT('x', 20000) FROM s",
		"UPDATE t SET id = -id", "DELETE FROM t WHERE code > 90", "SAVEPOINT before_delete", "DELETE FROM t", "ROLLBACK TO before_delete", "COMMIT")
	for _, node := range cluster.Nodes {
		for _, index := range []string{"PRIMARY", "code"} {
			actual, err := sqlclient.QueryColumn(t.Context(), clustertest.Connect(t, node.Endpoint, "d"),
				"SELECT CONCAT_WS(' ', SUM(id), SUM(LENGTH(payload))) FROM t FORCE INDEX ("+index+") WHERE code > 0")
			require.NoError(t, err)
			require.Equal(t, []string{"-4095 1800000"}, actual)
		}
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "raft/files/*-*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
	}
}
