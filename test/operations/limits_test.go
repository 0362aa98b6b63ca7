package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestClientsCannotExhaustOpenFileLimit(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, 1)
	node, ctx := cluster.Nodes[0], clustertest.NewContext(t)
	arguments := node.Arguments
	setLimit := func(limit int) {
		node.Executable = "/bin/sh"
		node.Arguments = append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, limit), clustertest.GetBinaryPath(t)}, arguments...)
	}
	setLimit(100)
	require.ErrorContains(t, cluster.Up(ctx), "RLIMIT_NOFILE")
	_, err := os.Stat(filepath.Join(node.DataDirectory, "state"))
	require.ErrorIs(t, err, os.ErrNotExist)

	setLimit(1024)
	cluster.StartNodes()
	session, err := clustertest.Connect(t, node.Endpoint, "").Conn(ctx)
	require.NoError(t, err)
	defer session.Close()
	for range 1100 {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
	}
	// The index build opens new files.
	clustertest.Execute(t, session, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 1)", "CREATE INDEX n ON d.t (n)")
	actual, err := sqlclient.QueryColumn(ctx, session, "SELECT @@max_connections")
	require.NoError(t, err)
	require.Equal(t, []string{"512"}, actual)
}
