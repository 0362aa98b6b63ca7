package engine_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestEveryAccessPathReadsRowsWithOutlines(t *testing.T) {
	engine := enginetest.Start(t)
	session := engine.Connect(t)
	session.MustExecute(`CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT, amount INT, note VARCHAR(2000), KEY (amount));
			INSERT INTO t (body, amount, note) VALUES (REPEAT('a', 1024), 1, 'n'), (REPEAT('b', 2000), 2, NULL), (NULL, 3, REPEAT('c', 1500))` +
		strings.Repeat("; INSERT INTO t (body, amount, note) SELECT body, amount, note FROM t", 11) + `;
			CREATE TABLE k (name VARBINARY(2000), part INT, amount INT, PRIMARY KEY (name, part));
			INSERT INTO k VALUES (REPEAT('x', 1500), 1, 5), (REPEAT('x', 1500), 2, 6), (REPEAT('y', 1500), 3, 7)`)
	session.RequireRows("SELECT SUM(amount) FROM t IGNORE INDEX (amount)", "12288")
	session.RequireRows("SELECT CONCAT_WS(' ', SUM(LENGTH(body)), COUNT(note)) FROM t", "6193152 4096")
	session.RequireRows("SELECT SUM(LENGTH(note)) FROM t", "3074048")
	session.MustExecute("ALTER TABLE t ADD size INT AS (LENGTH(body))")
	session.RequireRows("SELECT SUM(size) FROM t", "6193152")
	session.RequireRows("SELECT COUNT(*) FROM t WHERE body IS NULL", "2048")
	session.RequireRows("SELECT SUM(LENGTH(body)) FROM t FORCE INDEX (amount) WHERE amount = 2", "4096000")
	session.RequireRows("SELECT body FROM t WHERE amount + 0 = 1", strings.Repeat("; "+strings.Repeat("a", 1024), 2048)[2:])
	session.RequireRows("SELECT MIN(part) FROM k WHERE amount > 0 GROUP BY name", "1; 3")
	session.MustExecute("BEGIN; UPDATE t SET amount = 9 WHERE id < 3")
	session.RequireRows("SELECT LENGTH(COALESCE(body, note)) + amount FROM t WHERE id < 4", "1033; 2009; 1503")
	session.MustExecute("COMMIT")
	session.RequireRows("SELECT body FROM t WHERE id = 2", strings.Repeat("b", 2000))

	view := engine.Machine.View()
	iterator, err := view.NewIterator(rowcodec.IndexBounds(view.Catalog.AllTables()[1].Primary.ID))
	require.NoError(t, err)
	for iterator.Next() {
		require.True(t, rowcodec.HasOutline(iterator.StoredValue()))
	}
	require.NoError(t, iterator.Close())
	view.Close()
}

// createWideTable creates t with 8,192 separated rows. With hasCompressedRows, the odd ones are compressed inline instead.
func createWideTable(session *enginetest.Client, hasCompressedRows bool) {
	session.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, body BLOB, amount INT, code INT, filler VARBINARY(1000), KEY (code));
		SET cte_max_recursion_depth = 10000;
		INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 8192)
			SELECT i, CONCAT(RANDOM_BYTES(500), REPEAT('a', 1500), i), i, i, IF(i % 2 AND ` + strconv.FormatBool(hasCompressedRows) + `, REPEAT('f', 900), NULL) FROM n`)
}

func TestLargeCellsAreReadAfterTheFilter(t *testing.T) {
	session := enginetest.Start(t).Connect(t)
	createWideTable(session, true)
	for _, source := range []string{"t IGNORE INDEX (code)", "t FORCE INDEX (code)"} {
		session.RequireRows("SELECT COUNT(IF(body LIKE CONCAT('%a', id), 1, NULL)) FROM "+source+" WHERE code > 0 AND amount % 3 = 0", "2730")
		session.RequireRows("SELECT SUM(amount) FROM "+source+" WHERE code > 0 AND body LIKE '%a800_'", "80045")
		session.RequireRows("SELECT RIGHT(body, 5) FROM "+source+" WHERE code > 0 AND amount + 0 IN (7, 10, 7000, 8001) ORDER BY id DESC", "a8001; a7000; aaa10; aaaa7")
	}
	session.RequireRows("SELECT RIGHT(body, 3) FROM t WHERE code < 3 AND amount <> 2 OR id = 4", "aa1; aa4")
}

func TestSmallColumnsAreReadAndUpdatedWithoutLargeCells(t *testing.T) {
	engine := enginetest.Start(t)
	session := engine.Connect(t)
	createWideTable(session, false)
	require.NoError(t, engine.Machine.Flush())
	countBlockReads := func(query, expected string) int64 {
		before := engine.Machine.GetStatistics()
		session.RequireRows(query, expected)
		after := engine.Machine.GetStatistics()
		return after.BlockCacheMissCount - before.BlockCacheMissCount
	}
	require.Less(t, countBlockReads("SELECT SUM(amount) FROM t", "33558528"), int64(200))
	require.Less(t, countBlockReads("SELECT SUM(amount) FROM t FORCE INDEX (code) WHERE code > 0", "33558528"), int64(200))
	require.Less(t, countBlockReads("SELECT SUM(amount) FROM t WHERE id IN (100, 300, 500, 700, 900, 1100, 1300, 1500)", "6400"), int64(3))
	require.Less(t, countBlockReads("SELECT SUM(LENGTH(body)) FROM t WHERE amount % 4000 = 0", "4008"), int64(20))
	require.Greater(t, countBlockReads("SELECT MIN(LENGTH(body)) FROM t", "2001"), int64(200))

	writtenBytes := engine.Machine.GetStatistics().WrittenBytes
	session.MustExecute("UPDATE t SET amount = 0 WHERE id <= 1000")
	session.RequireRows("SELECT COUNT(*) FROM t WHERE amount = 0 AND body LIKE CONCAT('%a', id)", "1000")
	require.NoError(t, engine.Machine.Flush())
	require.Less(t, engine.Machine.GetStatistics().WrittenBytes-writtenBytes, uint64(100*1000))
}

// The before image of such an update has a large cell that the stored row lacks.
func TestUpdateStoresTheLargeDefaultOfAnAddedColumn(t *testing.T) {
	session := enginetest.Start(t).Connect(t)
	session.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, amount INT, body TEXT); INSERT INTO t VALUES (1, 1, NULL), (2, 2, REPEAT('b', 2000));
		ALTER TABLE t ADD note VARCHAR(3000) DEFAULT '` + strings.Repeat("n", 3000) + `', ALGORITHM = INSTANT; UPDATE t SET amount = 5`)
	session.RequireRows("SELECT CONCAT_WS(' ', amount, LENGTH(body), LENGTH(note)) FROM t", "5 3000; 5 2000 3000")
	session.MustExecute("ALTER TABLE t DROP body, ALGORITHM = INSTANT; UPDATE t SET amount = 6")
	session.RequireRows("SELECT CONCAT_WS(' ', amount, LENGTH(note)) FROM t", "6 3000; 6 3000")
}
