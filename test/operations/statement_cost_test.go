package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestDigestsHaveExaminedRowsLockTimeAndASample(t *testing.T) {
	t.Parallel()
	const digests = " FROM performance_schema.events_statements_summary_by_digest WHERE "
	cluster := clustertest.Start(t, 3)
	holder := openClientSession(t, cluster.Leader().Endpoint, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
		"INSERT INTO t WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 99) SELECT a.n * 100 + b.n, b.n FROM numbers a, numbers b",
		"CREATE FUNCTION count_rows() RETURNS INT READS SQL DATA RETURN (SELECT SUM(v) FROM t WHERE id < 7)")
	for _, node := range []*localcluster.Process{cluster.Leader(), cluster.Followers()[0]} {
		session := openClientSession(t, node.Endpoint, "USE d", "SET innodb_lock_wait_timeout = 1",
			"CREATE USER IF NOT EXISTS monitor IDENTIFIED BY 'secret'", "GRANT PROCESS ON *.* TO monitor")
		require.Equal(t, []string{"0"}, session.queryColumn("SELECT COUNT(query_sample_text)"+digests+"digest_text LIKE 'CREATE USER%' HAVING COUNT(*) > 0"))
		for statement, expected := range map[string]string{
			"SELECT v FROM t WHERE id = 5": "1,0", "SELECT id FROM t WHERE v = -1": "10000,0", "SELECT v FROM t ORDER BY id LIMIT 3": "3,0",
			"UPDATE t SET v = 1 WHERE id < 50 AND v = 1": "50,0", "SELECT count_rows()": "7,0",
		} {
			clustertest.Execute(t, session, statement)
			require.Equal(t, []string{expected}, session.queryColumn("SELECT CONCAT(sum_rows_examined, ',', sum_lock_time)"+digests+"query_sample_text = '"+statement+"'"), statement)
		}

		clustertest.Execute(t, holder, "BEGIN", "UPDATE t SET v = 0 WHERE id = 9")
		_, err := session.ExecContext(t.Context(), "DELETE FROM t WHERE id = ?", 9)
		require.EqualValues(t, sqlerror.LockWaitTimeout, sqlclient.GetErrorNumber(err))
		clustertest.Execute(t, holder, "ROLLBACK")
		require.Equal(t, []string{"DELETE FROM t WHERE id = ?"}, session.queryColumn("SELECT query_sample_text"+digests+"sum_lock_time BETWEEN 1e12 AND sum_timer_wait"))

		monitor := openClientSession(t, sqlclient.Endpoint{Address: node.Address, User: "monitor", Password: "secret"})
		require.Equal(t, []string{"0"}, monitor.queryColumn("SELECT COUNT(query_sample_text)"+digests+"sum_rows_examined > 0 HAVING COUNT(*) > 0"))
	}
}
