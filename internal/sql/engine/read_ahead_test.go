package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// TestLongScansAgreeWithLockingScans compares snapshot reads, which workers read ahead, with locking reads, which they never do.
func TestLongScansAgreeWithLockingScans(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, k INT, s VARCHAR(20), j JSON, b LONGBLOB, KEY (k));
		INSERT INTO t SELECT a.i * 8 + b.i, (a.i * 37 + b.i * 501) % 4001, IF(a.i % 300 = 0, 'x', a.i), JSON_ARRAY(b.i),
			IF(a.i % 400 = 0, REPEAT('b', 100000 * b.i), NULL) FROM n a, n b WHERE b.i <= 8`)
	for _, query := range []string{
		"SELECT id, k, s, j FROM t",
		"SELECT id, k + 1 FROM t WHERE id % 3 = 0 ORDER BY id DESC",
		"SELECT id, s FROM t FORCE INDEX (k) WHERE k BETWEEN 10 AND 1500 OR k > 3000 ORDER BY k, id",
		"SELECT COUNT(*) FROM t",
		"SELECT k % 3, SUM(id / (k % 700)), AVG(s + 1), COUNT(DISTINCT k DIV 2), MD5(JSON_ARRAYAGG(NULLIF(k % 9, 1))) FROM t GROUP BY 1 ORDER BY 1",
		"SELECT id, MAX(s * 2) FROM t GROUP BY id ORDER BY id LIMIT 7190, 2",
		"SELECT SUM(k), SUM(id) FROM t FORCE INDEX (k) WHERE k > 5",
		"SELECT SUM(LENGTH(b)), MAX(s) FROM t WHERE j->'$[0]' > 2",
		"SELECT SUM(LENGTH(b)) FROM t FORCE INDEX (k) WHERE k > 0",
		"SELECT id FROM t WHERE s + 0 > 990",
		"SELECT id FROM t WHERE s + 0 >= 0 ORDER BY id LIMIT 5000, 2",
		"SELECT s, id FROM t WHERE k > 100 ORDER BY s, id",
		"SELECT COUNT(*), SUM(t.k) FROM t JOIN t u ON u.s = t.s AND u.k + 0 = t.k + 0",
	} {
		expected := client.MustExecute(query + " FOR SHARE").String()
		expectedWarningCount := client.MustExecute("SELECT @@warning_count").String()
		require.True(t, expected == client.MustExecute(query).String(), query)
		require.Equal(t, expectedWarningCount, client.MustExecute("SELECT @@warning_count").String(), query)
	}
	// The row with id 5000 overflows. Only a statement that reaches it fails, and it has sent the rows before it.
	const overflowing = "SELECT id FROM t WHERE IF(id = 5000, 9223372036854775807, 0) + id > 0"
	client.RequireRows(overflowing+" LIMIT 4990, 1", "4999")
	result, err := client.Run(t.Context(), overflowing)
	require.True(t, sqlerror.HasNumber(err, 1690), "actual error: %v", err)
	require.Len(t, result.Rows, 4991)
}

func TestLongScanPassesRowsThatAreTooLargeToCopy(t *testing.T) {
	client := enginetest.Start(t, func(config *engine.Config) { config.MemoryLimit = 16 << 20 }).Connect(t)
	createSequence(client)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, k INT, b LONGBLOB)")
	client.MustExecute("INSERT INTO t SELECT a.i + 1000 * (b.i - 1), a.i, 'b' FROM n a, n b WHERE b.i <= 12")
	for _, id := range []string{"3500", "3501", "7000", "12000"} {
		client.MustExecute("UPDATE t SET b = REPEAT('a', 3000000) WHERE id = " + id)
	}
	client.RequireRows("SELECT COUNT(*), SUM(id) FROM t WHERE k <> 501", "11988,71933988")
	client.RequireRows("SELECT id FROM t WHERE k IN (500, 1000) AND id IN (3500, 7000, 12000) OR k + 0 < 0", "3500; 7000; 12000")
}
