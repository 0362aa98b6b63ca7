package operations

import (
	"context"
	"database/sql"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// TestRollingUpgrade replaces the nodes one at a time under traffic and DDL. After each one, both releases lead in turn.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	previousBinaryPath := clustertest.GetPreviousBinaryPath(t)
	cluster := clustertest.New(t, 5)
	for _, node := range cluster.Nodes {
		node.Executable = previousBinaryPath
	}
	cluster.StartNodes()
	clustertest.Execute(t, clustertest.Connect(t, cluster.Leader().Endpoint, ""),
		"CREATE DATABASE upgrade", "CREATE TABLE upgrade.counter (id INT PRIMARY KEY, value INT, code CHAR(2))", "INSERT INTO upgrade.counter VALUES (1, 0, '')")
	var endpoints []sqlclient.Endpoint
	for _, node := range cluster.Nodes {
		endpoints = append(endpoints, node.Endpoint)
	}
	traffic := startTraffic(t, endpoints...)
	creator := startTableCreator(t, endpoints)
	// With over 100 definitions, catalog changes are stored incrementally.
	creator.waitForTables(101)

	for index, node := range cluster.Nodes {
		ctx := clustertest.NewContext(t)
		require.NoError(t, node.Signal(syscall.SIGTERM))
		require.NoError(t, node.WaitUntilStopped(ctx))
		if index%2 == 1 { // The upgrade includes a reboot.
			node.Arguments = append(node.Arguments, "--witness-dir", t.TempDir())
		}
		node.Executable = clustertest.GetBinaryPath(t)
		clustertest.Restart(t, node)
		for _, leader := range []*localcluster.Process{node, cluster.Nodes[len(cluster.Nodes)-1]} {
			clustertest.WaitUntil(t, func() error {
				_, err := cluster.TryCLI("member", "transfer-leader", leader.Address)
				return err
			})
			traffic.waitForProgress()
			creator.waitForTables(len(endpoints))
			checkSessions(t, endpoints)
			checkPartitions(t, endpoints)
			if leader == node && index == 0 {
				commitLargeTransaction(t, leader.Endpoint)
			}
		}
	}
	commitLargeTransaction(t, cluster.Leader().Endpoint)
	traffic.stopAndCheck(endpoints...)
	creator.stopAndCheck(endpoints)
	cluster.RunCLI("member", "check")
}

// tableCreator runs DDL through each node in turn, also while leadership changes.
type tableCreator struct {
	t    *testing.T
	stop func()
	// names has the tables whose statements were all acknowledged. It may be read after stop.
	names      []string
	tableCount atomic.Int64
}

func startTableCreator(t *testing.T, endpoints []sqlclient.Endpoint) *tableCreator {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	c := &tableCreator{t: t, stop: func() { cancel(); goroutines.Wait() }}
	goroutines.Go(func() {
		for index := 0; poll.Sleep(ctx, 5*time.Millisecond) == nil; index++ {
			name, pool := fmt.Sprint("t", index), endpoints[index%len(endpoints)].Open("upgrade")
			if sqlclient.Execute(ctx, pool, "CREATE TABLE "+name+" (id INT PRIMARY KEY)", "ALTER TABLE "+name+" ADD COLUMN added INT",
				"CREATE INDEX by_added ON "+name+" (added)") == nil {
				c.names = append(c.names, name)
				c.tableCount.Add(1)
			}
			pool.Close()
		}
	})
	t.Cleanup(c.stop)
	return c
}

func (c *tableCreator) waitForTables(addedCount int) {
	expected := c.tableCount.Load() + int64(addedCount)
	clustertest.WaitUntil(c.t, func() error {
		if actual := c.tableCount.Load(); actual < expected {
			return fmt.Errorf("%d tables are created, expected %d", actual, expected)
		}
		return nil
	})
}

func (c *tableCreator) stopAndCheck(endpoints []sqlclient.Endpoint) {
	c.stop()
	for _, endpoint := range endpoints {
		actual, err := sqlclient.QueryColumn(clustertest.NewContext(c.t), clustertest.Connect(c.t, endpoint, ""),
			"SELECT TABLE_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'upgrade' AND COLUMN_NAME = 'added'")
		require.NoError(c.t, err)
		require.Subset(c.t, actual, c.names, endpoint.Address)
	}
}

// commitLargeTransaction exceeds the size from which a node with 1 GiB of memory prefers entry format 2.
func commitLargeTransaction(t *testing.T, endpoint sqlclient.Endpoint) {
	clustertest.Execute(t, clustertest.Connect(t, endpoint, "upgrade"), "CREATE TABLE IF NOT EXISTS blobs (content LONGBLOB)",
		"INSERT INTO blobs VALUES (REPEAT('a', 7000000)), (REPEAT('b', 7000000)), (REPEAT('c', 7000000))")
}

// checkSessions writes through each node with session state, and reads the result on the next one.
func checkSessions(t *testing.T, endpoints []sqlclient.Endpoint) {
	ctx := clustertest.NewContext(t)
	var sessions []*sql.Conn
	for _, endpoint := range endpoints {
		session, err := clustertest.Connect(t, endpoint, "upgrade").Conn(ctx)
		require.NoError(t, err)
		defer session.Close()
		sessions = append(sessions, session)
	}
	for index, session := range sessions {
		clustertest.Execute(t, session, "SET sql_mode = 'PIPES_AS_CONCAT,STRICT_ALL_TABLES', @code = 11", "PREPARE set_code FROM 'UPDATE counter SET code = ? || 1'")
		for range 2 { // The second execution uses the state that the leader returned.
			_, err := session.ExecContext(ctx, "EXECUTE set_code USING @code")
			require.EqualValues(t, 1406, sqlclient.GetErrorNumber(err), "node %d: %v", index, err)
		}
		for value := range 12 {
			_, err := session.ExecContext(ctx, fmt.Sprint("UPDATE counter SET value = ", value))
			require.NoError(t, err)
			actual, err := sqlclient.QueryColumn(ctx, sessions[(index+1)%len(sessions)], "SELECT value FROM counter WHERE id = 1")
			require.NoError(t, err)
			require.Equal(t, []string{fmt.Sprint(value)}, actual)
		}
	}
}

// checkPartitions requires that every node applies a DROP PARTITION, and that none shows the partition index.
func checkPartitions(t *testing.T, endpoints []sqlclient.Endpoint) {
	clustertest.Execute(t, clustertest.Connect(t, endpoints[0], ""), "DROP DATABASE IF EXISTS partitioned", "CREATE DATABASE partitioned",
		"CREATE TABLE partitioned.t (id INT, day INT, PRIMARY KEY (id, day)) PARTITION BY LIST (day) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2))",
		"INSERT INTO partitioned.t VALUES (10, 1), (20, 2)", "ALTER TABLE partitioned.t DROP PARTITION a")
	for _, endpoint := range endpoints {
		actual, err := sqlclient.QueryColumn(t.Context(), clustertest.Connect(t, endpoint, ""),
			"SELECT id FROM partitioned.t UNION SELECT INDEX_NAME FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = 'partitioned'")
		require.NoError(t, err)
		require.Equal(t, []string{"20", "PRIMARY"}, actual)
	}
}
