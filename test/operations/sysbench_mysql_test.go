//go:build mysql

package operations

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/testenv/sysbench"
	"github.com/transload/transload/internal/testenv/tabledigest"
)

func runSysbench(ctx context.Context, endpoint sqlclient.Endpoint, arguments ...string) (string, error) {
	return sysbench.Run(ctx, []sqlclient.Endpoint{endpoint}, "sbtest", append([]string{"--tables=4", "--table-size=20000", "--threads=8"}, arguments...)...)
}

func TestTakeoverFromMySQLUnderSysbench(t *testing.T) {
	t.Parallel()
	source, cluster := mysqltest.Start(t), clustertest.Start(t, 5)
	sourcePool := source.Connect(t, "")
	clustertest.Execute(t, sourcePool, "CREATE DATABASE sbtest")
	output, err := runSysbench(t.Context(), source.Endpoint, "oltp_write_only", "prepare")
	require.NoError(t, err, output)
	readExecutedSet := func(queryer sqlclient.Queryer) string {
		column, err := sqlclient.QueryColumn(t.Context(), queryer, "SELECT @@global.gtid_executed")
		require.NoError(t, err)
		return column[0]
	}
	preparedSet, writerOutput := readExecutedSet(sourcePool), make(chan string, 1)
	go func() {
		// The fence interrupts row lock waits with error 1317. sysbench retries that like its default errors, and then meets the fence.
		output, _ := runSysbench(t.Context(), source.Endpoint, "--time=0", "--rate=500", "--mysql-ignore-errors=1213,1020,1205,1317", "oltp_write_only", "run")
		writerOutput <- output
	}()
	clustertest.WaitUntil(t, func() error {
		if readExecutedSet(sourcePool) == preparedSet {
			return errors.New("sysbench has not written yet")
		}
		return nil
	})

	cluster.RunCLI("migrate", "start", "--source", source.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.KillLeader()
	cluster.RunCLI("migrate", "wait")
	cluster.StartNodes()
	cluster.RunCLI("migrate", "verify")
	interruptionCount, err := sqlclient.QueryColumn(t.Context(), sourcePool, `SELECT SUM(SUM_ERROR_RAISED)
		FROM performance_schema.events_errors_summary_by_thread_by_error WHERE ERROR_NUMBER = 1317 AND THREAD_ID IN
		(SELECT OWNER_THREAD_ID FROM performance_schema.prepared_statements_instances WHERE SQL_TEXT LIKE 'UPDATE sbtest%')`)
	require.NoError(t, err)
	require.Equal(t, []string{"0"}, interruptionCount, "only the fence may interrupt sysbench")
	cluster.RunCLI("migrate", "cutover")
	require.Contains(t, <-writerOutput, "1290", "sysbench must write until the fence stops it")

	expectedDigests, err := tabledigest.ComputeDatabase(t.Context(), sourcePool, "sbtest")
	require.NoError(t, err)
	require.Len(t, expectedDigests, 4)
	for _, node := range cluster.Nodes {
		pool := clustertest.Connect(t, node.Endpoint, "")
		digests, err := tabledigest.ComputeDatabase(t.Context(), pool, "sbtest")
		require.NoError(t, err)
		require.Equal(t, expectedDigests, digests, node.Address)
		require.Equal(t, readExecutedSet(sourcePool), readExecutedSet(pool), node.Address)
	}

	output, err = runSysbench(t.Context(), cluster.Followers()[0].Endpoint, "--time=0", "--events=1000", "oltp_read_write", "run")
	require.NoError(t, err, output)
	require.Regexp(t, `transactions:\s+1000 `, output)
	cluster.RunCLI("member", "check")
}
