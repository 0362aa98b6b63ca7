package clients

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestPlannedLeaderChangesFailNoShortTransaction(t *testing.T) {
	// A transaction counts as short for two election timeouts, and tests share their cores.
	cluster := clustertest.Start(t, 3, "--election-timeout=2s")
	stopped := cluster.Nodes[0]
	database := createDatabase(t, stopped.Endpoint, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (0, 0), (1, 0)")
	var commitCount atomic.Int64
	var isStopping, isDone atomic.Bool
	var writers sync.WaitGroup
	stopWriters := func() {
		isDone.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	for index := range 12 {
		node, statements := cluster.Nodes[index%3], []string{fmt.Sprintf("UPDATE t SET v = v + 1 WHERE id = %d", index%2)}
		if index < 6 {
			statements = []string{"BEGIN", statements[0], "DO SLEEP(0.005)", "COMMIT"}
		}
		c := connect(t, node.Endpoint, database)
		writers.Go(func() {
			for ; !isDone.Load(); commitCount.Add(1) {
				for statementIndex, statement := range statements {
					// A node that stops closes its connections between transactions.
					if err := c.try(statement); err != nil {
						assert.True(t, statementIndex == 0 && node == stopped && isStopping.Load(), "%s: %v", statement, err)
						return
					}
				}
			}
		})
	}
	for _, index := range []int{1, 2, 0} {
		cluster.RunCLI("member", "transfer-leader", cluster.Nodes[index].Address)
	}
	isStopping.Store(true)
	require.NoError(t, stopped.Stop(clustertest.NewContext(t)))
	stopWriters()
	connect(t, cluster.Nodes[1].Endpoint, database).requireRows(fmt.Sprint(commitCount.Load()), "SELECT SUM(v) FROM t")
}

func TestPlannedLeaderChangesFailNoShortReadOnlyTransaction(t *testing.T) {
	cluster := clustertest.Start(t, 3, "--election-timeout=2s")
	database := createDatabase(t, cluster.Nodes[0].Endpoint, "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE PROCEDURE report() SELECT * FROM t")
	var isDone atomic.Bool
	const implicitRead = "DO (SELECT id FROM t)"
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for _, node := range cluster.Nodes {
		for _, read := range []string{"CALL report()", "SELECT * FROM t FOR SHARE", "DO GET_LOCK(UUID(), 0)", "SET @id = (SELECT id FROM t)", implicitRead} {
			c := connect(t, node.Endpoint, database)
			statements := []string{"START TRANSACTION READ ONLY", read, "DO SLEEP(0.005)", read, "DO RELEASE_ALL_LOCKS()", "COMMIT"}
			if read == implicitRead {
				statements[0] = "SET autocommit = 0, transaction_read_only = 1"
			}
			readers.Go(func() {
				for i := 0; !isDone.Load(); i = (i + 1) % len(statements) {
					if !assert.NoError(t, c.try(statements[i]), "statement %d of the transaction with %s", i, read) {
						return
					}
				}
			})
		}
	}
	for _, index := range []int{1, 2, 0} {
		cluster.RunCLI("member", "transfer-leader", cluster.Nodes[index].Address)
	}
}
