//go:build mysql

package load_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/testenv/randomdb"
)

// renewingOptions make a load of some thousand rows take many snapshots.
var renewingOptions = load.Options{ConnectionCount: 3, RangeQueryBytes: 4 << 10, SnapshotAge: 40 * time.Millisecond, Throttle: rate.NewLimiter(400<<10, 4<<10)}

// keyShapes give a key's definition and its values as an expression of n.
var keyShapes = []struct{ columns, key, values string }{
	{"a BIGINT", "PRIMARY KEY (a)", "IF(n % 2, n, CAST(n AS SIGNED) * -1000000000000000)"},
	{"a BIGINT UNSIGNED", "PRIMARY KEY (a DESC)", "18446744073709551615 - n * n"},
	{"a TINYINT, b VARCHAR(40)", "PRIMARY KEY (a, b DESC)", "n % 3, LEFT(SHA2(n, 256), 32)"},
	{"a VARCHAR(40) COLLATE utf8mb4_0900_ai_ci", "PRIMARY KEY (a)", `CONCAT(ELT(n % 8 + 1, 'a', 'B', 'ä', '_', 'ß', '😀', '''', '\\'), n)`},
	{"a VARCHAR(40) COLLATE utf8mb4_general_ci", "PRIMARY KEY (a)", `CONCAT(n DIV 4, ELT(n % 4 + 1, ' ', '\t', 'Z', ' é'))`},
	{"a VARCHAR(40) COLLATE utf8mb4_sv_0900_as_cs", "PRIMARY KEY (a)", "CONCAT(ELT(n % 5 + 1, 'z', 'Å', 'å', 'A', 'a'), n DIV 5)"},
	{"a CHAR(40) COLLATE latin1_swedish_ci", "UNIQUE KEY (a)", "CONCAT(ELT(n % 4 + 1, 'ü', 'uf', 'UD', 'ß'), n)"},
	{"a BINARY(16)", "PRIMARY KEY (a)", "UNHEX(LEFT(SHA2(n, 256), 32))"},
	{"a DECIMAL(30,10), b TIME(1)", "PRIMARY KEY (a, b)", "(n DIV 9 - 50) / 7, SEC_TO_TIME(n % 9 - 4.5)"},
	{"a TIMESTAMP(3), b ENUM('z', 'a')", "PRIMARY KEY (a, b)", "FROM_UNIXTIME(100000 + n DIV 2 * 977.001), n % 2 + 1"},
	{"a DATE, b YEAR", "PRIMARY KEY (a, b)", "'2020-01-01' + INTERVAL n DIV 5 DAY, 1999 + n % 5"},
	{"a VARCHAR(40)", "PRIMARY KEY (a(8))", "LEFT(SHA2(n, 256), 32)"},
	{"a DOUBLE", "PRIMARY KEY (a)", "n / 7e0"},
	{"a INT", "KEY (a)", "n % 100"},
}

func (f *fixture) createKeyShapeTables(rowCount int) {
	for i, shape := range keyShapes {
		columns := strings.ReplaceAll(shape.columns+", ", ", b", " NOT NULL, b")
		f.execute(fmt.Sprintf("CREATE TABLE k%d (%s NOT NULL, origin INT, counter INT, %s, KEY (origin))", i, strings.TrimSuffix(columns, ", "), shape.key))
		f.insertSeries(fmt.Sprint("k", i), shape.values+", n, 0", rowCount)
	}
}

// Rows are inserted, moved between keys and deleted while the copied ranges grow (pitfall 21).
func testKeyShapesSurviveRenewalsAndLeaderChanges(f *fixture) {
	const rowCount = 1500
	f.createKeyShapeTables(rowCount)
	stopWriters := f.startWriters(func(sequence int64) string {
		i, n := sequence%int64(len(keyShapes)), sequence*7919%(2*rowCount)+1
		switch sequence / int64(len(keyShapes)) % 4 {
		case 0:
			return fmt.Sprintf("INSERT IGNORE INTO k%d SELECT %s, n, 0 FROM (SELECT %d AS n) AS s", i, keyShapes[i].values, n)
		case 1:
			return fmt.Sprintf("DELETE FROM k%d WHERE origin = %d", i, n)
		case 2:
			return fmt.Sprintf("UPDATE IGNORE k%d, (SELECT %s, n FROM (SELECT %d AS n) AS s) AS moved (a, %sn) SET k%[1]d.a = moved.a WHERE origin = %[5]d",
				i, keyShapes[i].values, n+2*rowCount, strings.Repeat("b, ", strings.Count(keyShapes[i].columns, ", b")), n)
		default:
			return fmt.Sprintf("UPDATE k%d SET counter = counter + 1 WHERE origin BETWEEN %d AND %[2]d + 20", i, n)
		}
	})
	// The unordered tables come first, and an interrupted one starts over.
	for _, percent := range []int64{30, 50, 70} {
		wait := f.startLoad(f.ctx, renewingOptions)
		f.waitUntilCopied(int64(len(keyShapes)) * rowCount * percent / 100)
		require.True(f.t, f.node.Machine.State().AppliedGTIDSet().IsEmpty(), "applied set during the load")
		f.node.Log.StepDown(0)
		require.Error(f.t, wait())
		f.node.Log.StartTerm()
	}
	f.load(renewingOptions)
	stopWriters()
	require.Greater(f.t, f.renewalCount.Load(), int64(10))
	f.requireEqual()
}

func testSparseKeysUseAllConnections(f *fixture) {
	const rowCount = 20_000
	f.execute("CREATE TABLE sparse (id BIGINT PRIMARY KEY, filler TEXT)", "CREATE TABLE named (id CHAR(32) PRIMARY KEY, filler TEXT)",
		"INSERT INTO sparse VALUES (-9223372036854775808, ''), (9223372036854775807, '')")
	f.insertSeries("sparse", "n, REPEAT('x', 100)", rowCount)
	f.insertSeries("named", "LEFT(SHA2(n, 256), 32), REPEAT('x', 100)", rowCount)
	f.execute("ANALYZE TABLE sparse, named")
	for _, table := range []string{"sparse", "named"} {
		peak, rangeQueryCount := f.scanWithPeakConcurrency(table, 4, 32<<10)
		require.Equal(f.t, 4, peak, "concurrent range queries with rows of %s", table)
		require.InDelta(f.t, 120, rangeQueryCount, 80, "range queries of %s", table)
	}
}

func testCascadesReachCopiedRows(f *fixture) {
	const rowCount, cascade = 3000, " ON DELETE CASCADE ON UPDATE CASCADE"
	// The names sort children before parents.
	f.execute("CREATE TABLE c_root (id INT PRIMARY KEY, filler TEXT)",
		"CREATE TABLE b_middle (id INT PRIMARY KEY, root INT, FOREIGN KEY (root) REFERENCES c_root (id)"+cascade+")",
		"CREATE TABLE a_leaf (middle INT, line INT, PRIMARY KEY (middle, line), FOREIGN KEY (middle) REFERENCES b_middle (id)"+cascade+")",
		"CREATE TABLE tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES tree (id) ON DELETE SET NULL)")
	f.insertSeries("c_root", "n, LEFT(SHA2(n, 256), 32)", rowCount)
	f.insertSeries("b_middle", fmt.Sprint("n, ", rowCount+1, " - n"), rowCount)
	f.insertSeries("a_leaf", "n DIV 3 + 1, n", 2*rowCount)
	f.insertSeries("tree", "n, NULLIF(n DIV 2, 0)", rowCount)
	stopWriters := f.startWriters(func(sequence int64) string {
		return fmt.Sprintf([]string{
			"DELETE FROM c_root WHERE id = %d AND id %% 4 = 0", "UPDATE c_root SET id = -id WHERE id = %d",
			"UPDATE b_middle SET id = -id WHERE ABS(id) = %d", "DELETE FROM tree WHERE id = %d AND id %% 4 = 0",
		}[sequence%4], sequence/4*7919%rowCount)
	})
	f.load(renewingOptions)
	stopWriters()
	require.Greater(f.t, f.renewalCount.Load(), int64(2))
	f.requireEqual()
}

func testRandomSchemaChanges(f *fixture) {
	workload, err := randomdb.Create(f.ctx, f.pool, randomdb.Options{Seed: 7, TableCount: 6, KeyCount: 1000, SchemaChangeInterval: 150})
	require.NoError(f.t, err)
	var isLoaded atomic.Bool
	var transactionCount atomic.Int64
	result := make(chan error)
	go func() {
		result <- workload.Run(f.ctx, 3, func() bool { return !isLoaded.Load() && transactionCount.Add(1) < 5000 })
	}()
	loadError := f.tryLoad(f.ctx, renewingOptions)
	isLoaded.Store(true)
	require.NoError(f.t, errors.Join(loadError, <-result))
	f.requireEqual()
}

// startBlockedLoad returns once a first range query is copied and the throttle holds back the others.
func (f *fixture) startBlockedLoad(ctx context.Context) (release func() error) {
	limiter := rate.NewLimiter(2000, 100)
	wait := f.startLoad(ctx, load.Options{ConnectionCount: 1, Throttle: limiter})
	f.waitUntilCopied(1)
	return func() error {
		require.Equal(f.t, logentry.AccessLoading, f.node.Machine.State().AccessPolicy.Mode, "the throttle did not hold the load")
		limiter.SetLimit(rate.Inf)
		return wait()
	}
}

// After the swap, the old snapshot returns the other table's rows without any error.
func testTableSwapIsNotCopiedUnderTheOldName(f *fixture) {
	f.execute("CREATE TABLE a (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE b LIKE a")
	f.insertSeries("a", "n, CONCAT('a', LEFT(SHA2(n, 256), 32))", 10_000)
	f.insertSeries("b", "n, CONCAT('b', LEFT(SHA2(n, 256), 32))", 10_000)
	release := f.startBlockedLoad(f.ctx)
	f.execute("SET lock_wait_timeout = 30", "RENAME TABLE a TO spare, b TO a, spare TO b")
	require.NoError(f.t, release())
	require.Positive(f.t, f.renewalCount.Load())
	f.requireEqual()
}

func testThrottleIsAdjustable(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, filler TEXT)")
	f.insertSeries("t", "n, REPEAT('x', 1000)", 2000)
	startTime := time.Now()
	release := f.startBlockedLoad(f.ctx)
	f.waitUntilCopied(3)
	require.Less(f.t, float64(f.countCopiedRows()), 5+2*time.Since(startTime).Seconds(), "rows of 1000 bytes at 2000 bytes/s")
	require.NoError(f.t, release())
	f.requireEqual()
}

func (f *fixture) killLoadSessions(what string) {
	var ids string
	require.NoError(f.t, f.pool.QueryRow("SELECT IFNULL(GROUP_CONCAT(trx_mysql_thread_id), '') FROM information_schema.INNODB_TRX WHERE trx_is_read_only").Scan(&ids))
	for id := range strings.SplitSeq(ids, ",") {
		// The session may have ended meanwhile.
		_, _ = f.pool.Exec("KILL " + what + " " + id)
	}
}

// A table without a key is one long result, so the kill interrupts it between two rows.
func testReadErrorIsNotTheEndOfATable(f *fixture) {
	f.execute("CREATE TABLE t (id INT, filler TEXT)")
	f.insertSeries("t", "n, REPEAT('x', 10000)", 9000)
	for _, what := range []string{"QUERY", "CONNECTION"} {
		f.resetNode()
		limiter := rate.NewLimiter(1<<20, 1<<20)
		retries := make(chan error, 100)
		wait := f.startLoad(f.ctx, load.Options{ConnectionCount: 1, Throttle: limiter, ReportRetry: func(err error) { retries <- err }})
		require.NoError(f.t, <-retries)
		f.waitForStatement("SELECT t.`id`%")
		f.killLoadSessions(what)
		limiter.SetLimit(rate.Inf)
		require.True(f.t, source.IsTransient(<-retries))
		require.NoError(f.t, wait())
		f.requireEqual()
	}
}

func testSourceRestartKeepsCopiedRanges(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, filler TEXT)")
	f.insertSeries("t", "n, REPEAT('x', 1000)", 2000)
	release := f.startBlockedLoad(f.ctx)
	// The copy of row 1 keeps the old value only if its range is not read again.
	f.execute("SET sql_log_bin = 0", "UPDATE t SET filler = '' WHERE id = 1", "SET sql_log_bin = 1")
	require.NoError(f.t, f.server.Restart(f.ctx))
	f.pool = f.server.Connect(f.t, f.database)
	f.execute("INSERT INTO t VALUES (0, 'below'), (5000, 'above')")
	require.NoError(f.t, release())
	require.Equal(f.t, []string{"`" + f.database + "`.`t`: row (id=1) differs in filler"}, f.verify().ListDifferences())
}

// The statements on a table queue behind DDL that waits, so a long read must give up its lock.
func testLongReadYieldsToDDL(f *fixture) {
	f.execute("CREATE TABLE t (id INT, filler TEXT)")
	f.insertSeries("t", "n, REPEAT('x', 10000)", 9000)
	limiter := rate.NewLimiter(1000, 1000)
	wait := f.startLoad(f.ctx, load.Options{ConnectionCount: 1, Throttle: limiter})
	f.waitForStatement("SELECT t.`id`%")
	f.execute("SET lock_wait_timeout = 60", "ALTER TABLE t ADD COLUMN added INT")
	limiter.SetLimit(rate.Inf)
	require.NoError(f.t, wait())
	f.requireEqual()
}
