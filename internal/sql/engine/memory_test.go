package engine_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

const smallMemoryLimit = 4 << 20

func TestEveryBufferIsChargedBeforeItIsComplete(t *testing.T) {
	client := enginetest.Start(t, func(config *engine.Config) { config.MemoryLimit = smallMemoryLimit }).Connect(t)
	createSequence(client)
	client.MustExecute("SET group_concat_max_len = 1000000000; CREATE TABLE b (v LONGBLOB); INSERT INTO b VALUES (REPEAT('a', 500000))")
	// A statement that read these 10^12 rows before it charged them would not end.
	const unbounded = "FROM n a, n b, n c, n d"
	const number = "a.i + 1000 * b.i + 1000000 * c.i + 1000000000 * d.i"
	repeatList := func(item string, count int) string { return item + strings.Repeat(", "+item, count-1) }
	cachedTable := func(name string) string { return "(SELECT REPEAT('a', 1500 + i) AS v FROM n LIMIT 1000) " + name }
	for name, statement := range map[string]string{
		"IN":                "SELECT 1 FROM n WHERE i = 1 OR i IN (SELECT " + number + " " + unbounded + ")",
		"NOT IN":            "SELECT 1 FROM n WHERE (i, i) NOT IN (SELECT " + number + ", 1 " + unbounded + ")",
		"ALL":               "SELECT 1 FROM n WHERE i = ALL (SELECT CONCAT(" + number + ", 'x') " + unbounded + ")", // A member that warns is kept.
		"GROUP_CONCAT":      "SELECT GROUP_CONCAT(REPEAT('a', 100 + a.i)) " + unbounded,
		"sorted values":     "SELECT GROUP_CONCAT(a.i ORDER BY b.i) " + unbounded,
		"JSON_ARRAYAGG":     "SELECT JSON_ARRAYAGG(a.i) " + unbounded,
		"window arguments":  "SELECT MAX(REPEAT('a', 100000 + i)) OVER () FROM n",
		"window results":    "SELECT JSON_ARRAYAGG(REPEAT('a', 100)) OVER (ORDER BY i) FROM n",
		"hash tables":       "SELECT COUNT(*) FROM " + cachedTable("w") + " JOIN " + cachedTable("x") + " USING (v) JOIN " + cachedTable("y") + " USING (v) JOIN " + cachedTable("z") + " USING (v)",
		"one value":         "SELECT LENGTH(REPEAT('a', 10000000))",
		"operands":          "SELECT LENGTH(GREATEST(" + repeatList("REPEAT('a', 500000 + i)", 20) + ")) FROM n",
		"select list":       "SELECT " + repeatList("REPEAT('a', 500000 + i)", 20) + " FROM n",
		"repeated column":   "SELECT " + repeatList("v", 20) + " FROM b",
		"JSON text":         "SELECT JSON_VALID(CONCAT('[', REPEAT('0,', 200000), '0]'))",
		"syntax tree":       "SELECT 1 IN (" + repeatList("0", 100_000) + ")",
		"plan":              "SELECT 1 IN (" + repeatList("0", 15_000) + ")",
		"rows of an UPDATE": "UPDATE b, n SET n.i = n.i + LENGTH(b.v)",
	} {
		t.Run(name, func(t *testing.T) {
			_, err := client.Run(t.Context(), statement)
			require.True(t, sqlerror.HasNumber(err, 3170), "actual error: %.200v", err)
		})
	}
	client.RequireError("SELECT (SELECT a.i "+unbounded+")", 1242)
	// Memory that a row or a call has held is free for the next one.
	client.RequireRows("SELECT SUM(LENGTH(CONCAT(REPEAT('a', 50000 + i), 'b'))) FROM n", "50501500")
	client.RequireRows("SELECT COUNT(*) FROM n o WHERE 0 IN (SELECT a.i + b.i - o.i - 1 FROM n a, n b) AND o.i < 4", "3")
	client.MustExecute("CREATE FUNCTION f(k INT) RETURNS INT READS SQL DATA RETURN (SELECT k = 0 OR k IN (SELECT i + 0 FROM n))")
	client.RequireRows("SELECT SUM(f(i)) FROM n WHERE i <= 100", "100")
}

func TestSubqueryIsScannedIfItsHashTableExceedsTheMemory(t *testing.T) {
	client := enginetest.Start(t, func(config *engine.Config) { config.MemoryLimit = smallMemoryLimit }).Connect(t)
	createSequence(client)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, k INT, body TEXT)")
	for _, remainder := range []string{"0", "1", "2", "3"} {
		client.MustExecute("INSERT INTO t SELECT i, i, REPEAT('a', 6000) FROM n WHERE i % 4 = " + remainder)
	}
	const query = "SELECT i FROM n WHERE i <= 9 AND (SELECT MAX(LENGTH(body) + id) FROM t WHERE k = n.i) = 6008"
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE "+query).String(), "HashTable if repeated")
	client.RequireRows(query, "8")
}

// spillObserver records whether temporary files exist while rows are returned.
type spillObserver struct {
	enginetest.Result
	directory  string
	hasSpilled bool
	// cancel, if not nil, is called once files exist.
	cancel context.CancelFunc
}

func (o *spillObserver) WriteRow(row []wire.Value) error {
	if len(o.Rows)%500 == 0 && !o.hasSpilled {
		entries, err := os.ReadDir(o.directory)
		if o.hasSpilled = len(entries) > 0; err != nil {
			return err
		}
	}
	if o.hasSpilled && o.cancel != nil {
		o.cancel()
	}
	return o.Result.WriteRow(row)
}

func TestWritesOfMoreRowsThanFitInMemory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	spilling := enginetest.Start(t, func(config *engine.Config) {
		config.MemoryLimit, config.SpillDirectory = smallMemoryLimit, directory
	}).Connect(t)
	inMemory := enginetest.Start(t).Connect(t)
	createSequence(spilling)
	createSequence(inMemory)
	for _, statement := range []string{
		"CREATE TABLE t (id INT PRIMARY KEY, k INT, d DECIMAL(9, 3), s TEXT, e CHAR(1), KEY (k))",
		"INSERT INTO t SELECT a.i * 10 + b.i, NULLIF(a.i, b.i), a.i / 7, REPEAT(a.i, 200), '' FROM n a, n b WHERE b.i <= 10",
		"UPDATE t SET id = id + 1, k = k + 1, d = -d ORDER BY id DESC",
		"UPDATE n LEFT JOIN t ON t.k = n.i + 100 SET t.s = CONCAT(n.i, t.s)",
		"DELETE FROM t WHERE id % 7 > 0",
	} {
		spilling.MustExecute(statement)
		inMemory.MustExecute(statement)
		require.True(t, inMemory.MustExecute("SELECT * FROM t").String() == spilling.MustExecute("SELECT * FROM t").String(), statement)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestJoinedWritesSpillOrChargeTheirKeys(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t, func(config *engine.Config) {
		config.MemoryLimit, config.SpillDirectory = 2*smallMemoryLimit, t.TempDir()
	}).Connect(t)
	createSequence(client)
	client.MustExecute("CREATE TABLE t (id VARBINARY(900) PRIMARY KEY, v INT, w INT); CREATE TABLE u (id INT PRIMARY KEY, v INT)")
	client.MustExecute("INSERT INTO t SELECT RPAD(a.i * 10 + b.i, 900, 'x'), 0, 0 FROM n a, n b WHERE b.i <= 6; INSERT INTO u VALUES (1, 0), (2, 0)")
	client.MustExecute("UPDATE t, u SET t.v = t.v + 1; UPDATE t, u SET t.v = t.v + 1, u.v = u.v + 1")
	client.RequireRows("SELECT MIN(t.v), MAX(t.v), MIN(u.v), MAX(u.v) FROM t, u", "2,2,1,1")
	client.RequireError("UPDATE t a JOIN t b USING (id) SET a.v = 3, b.w = 3", 3170)
}

func TestSpilledResultsEqualThoseInMemory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	spilling := enginetest.Start(t, func(config *engine.Config) {
		config.MemoryLimit, config.SpillDirectory = smallMemoryLimit, directory
	}).Connect(t)
	inMemory := enginetest.Start(t).Connect(t)
	for _, client := range []*enginetest.Client{spilling, inMemory} {
		createSequence(client)
		client.MustExecute(`CREATE VIEW v AS SELECT a.i * 40 + b.i AS id, (a.i * 7919 + b.i * b.i * 104729) % 25013 - 9000 AS k,
			CONCAT(IF(b.i % 2, 'É', 'e'), a.i * b.i) AS s, NULLIF(a.i, b.i) / -7 AS d, IF(b.i % 2, 1.5, 1 / 3) AS scaled, a.i * -1e-3 AS f,
			CAST(b.i AS UNSIGNED) AS u, TIMESTAMP '2020-01-01 00:00:00' + INTERVAL a.i HOUR AS t, SEC_TO_TIME(-b.i) AS duration,
			JSON_OBJECT('a', a.i) AS j FROM n a, n b WHERE b.i <= 40`)
	}
	runObserved := func(ctx context.Context, text string, observer *spillObserver) error {
		statement, _, err := spilling.Parse(text)
		require.NoError(t, err)
		_, err = spilling.Execute(ctx, statement, nil, observer)
		entries, readErr := os.ReadDir(directory)
		require.NoError(t, readErr)
		require.Empty(t, entries, "files after the statement")
		return err
	}
	for text, isOrdered := range map[string]bool{
		"SELECT * FROM v WHERE id < 20000 ORDER BY s DESC, d":                                                                                                     true,
		"SELECT id FROM v ORDER BY k LIMIT 30000, 2000":                                                                                                           true,
		"SELECT n.i, w.* FROM n LEFT JOIN (SELECT * FROM v LIMIT 20000) w ON w.k = NULLIF(n.i, 7)":                                                                true,
		"WITH w AS (SELECT id, s FROM v LIMIT 30000) SELECT a.id, b.id FROM w a LEFT JOIN w b ON b.id < a.id - 39 LIMIT 20":                                       true,
		"SELECT i, NULLIF(CONCAT('E', i * 41), 'E82') IN (SELECT s FROM v), (i, NULLIF(i % 40, 3)) IN (SELECT k, NULLIF(u, id - 40) FROM v) FROM n WHERE i < 200": true,
		"SELECT i, i = ALL (SELECT CONCAT('1x', id) FROM v), i = ALL (SELECT CONCAT(1 + (id = 30000), 'x', id) FROM v) FROM n WHERE i < 3":                        true,
		"SELECT k, s FROM v INTERSECT ALL SELECT k + id % 2, UPPER(s) FROM v":                                                                                     true,
		"SELECT k DIV 2, 'a' FROM v EXCEPT ALL SELECT k, IF(u < 9, 'A', s) FROM v":                                                                                true,
		"SELECT *, RANK() OVER (PARTITION BY u ORDER BY s), LAG(j, 3000) OVER (ORDER BY k), NTILE(7) OVER () FROM v WHERE id < 9000":                              true,
		"SELECT id, SUM(d) OVER (ORDER BY k DESC RANGE BETWEEN 900 PRECEDING AND 5 FOLLOWING), CUME_DIST() OVER (ORDER BY u) FROM v WHERE id < 20000":             true,
		"SELECT i, ROW_NUMBER() OVER (ORDER BY -i), MD5(MAX(REPEAT(i, 2000)) OVER (ORDER BY i % 7 ROWS 2 PRECEDING)) FROM n":                                      true,
		"SELECT DISTINCT k, u % 2 FROM v":                                        true,
		"SELECT k FROM v UNION SELECT id FROM v":                                 true,
		"SELECT k, COUNT(*), SUM(d), MIN(s), GROUP_CONCAT(id) FROM v GROUP BY k": false,
		"SELECT s, COUNT(DISTINCT u) FROM v GROUP BY s":                          false,
	} {
		t.Run(text, func(t *testing.T) {
			observer := &spillObserver{directory: directory}
			require.NoError(t, runObserved(t.Context(), text, observer))
			require.True(t, observer.hasSpilled)
			expected, actual := strings.Split(inMemory.MustExecute(text).String(), "; "), strings.Split(observer.String(), "; ")
			if !isOrdered {
				slices.Sort(expected)
				slices.Sort(actual)
			}
			require.True(t, slices.Equal(expected, actual), "rowCount: expected %d, actual %d", len(expected), len(actual))
		})
	}
	const distinctAggregates = "SELECT COUNT(DISTINCT k, s), COUNT(DISTINCT id, s), SUM(DISTINCT k) FROM v"
	const sortedGroups = "SELECT s, COUNT(DISTINCT u) FROM v GROUP BY s ORDER BY COUNT(*), s LIMIT 900"
	for _, text := range []string{distinctAggregates, sortedGroups} { // Their files are gone before the first row.
		spilling.RequireRows(text, inMemory.MustExecute(text).String())
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := runObserved(ctx, "SELECT id FROM v ORDER BY k", &spillObserver{directory: directory, cancel: cancel})
	require.True(t, sqlerror.HasNumber(err, 1317), "actual error: %v", err)
}
