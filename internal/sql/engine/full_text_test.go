package engine_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

const createDocuments = `CREATE TABLE t (id INT PRIMARY KEY, body TEXT, FULLTEXT (body));
	INSERT INTO t WITH RECURSIVE n AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM n WHERE id < 500) SELECT id, CONCAT('common word', id % 250) FROM n`

const selectiveSearch = "SELECT id FROM t WHERE MATCH (body) AGAINST ('+common +word7' IN BOOLEAN MODE)"

// countExaminedRows requires the result of selectiveSearch.
func countExaminedRows(client *enginetest.Client, expected string) uint64 {
	client.TakeCost()
	client.RequireRows(selectiveSearch, expected)
	return client.TakeCost().ExaminedRowCount
}

func TestSearchReadsOnlyItsMatches(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(createDocuments)
	require.EqualValues(t, 2, countExaminedRows(client, "7; 257"))
}

func TestSearchSeesItsSnapshotAndALockingSearchTheLastCommit(t *testing.T) {
	t.Parallel()
	node := enginetest.Start(t)
	client, other := node.Connect(t), node.Connect(t)
	client.MustExecute(createDocuments + "; START TRANSACTION WITH CONSISTENT SNAPSHOT")
	other.MustExecute("UPDATE t SET body = 'common' WHERE id = 7; INSERT INTO t VALUES (600, 'common word7')")
	client.RequireRows(selectiveSearch, "7; 257")
	client.RequireRows(selectiveSearch+" FOR UPDATE", "257; 600")
	other.MustExecute("SET innodb_lock_wait_timeout = 1; UPDATE t SET body = 'unlocked' WHERE id = 8")
	client.MustExecute("UPDATE t SET body = 'word7 word7 common' WHERE id = 9; DELETE FROM t WHERE id = 257")
	client.RequireRows(selectiveSearch, "9; 7")
	client.MustExecute("COMMIT")
	other.RequireRows(selectiveSearch, "9; 600")
	other.RequireRows("CHECK TABLE t", "test.t,check,status,OK")
}

func TestFullTextIndexGetsEntriesOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	node := enginetest.Start(t)
	client := node.Connect(t)
	epoch, err := node.Pipeline.Epoch()
	require.NoError(t, err)
	countStoredIndexes := func() int { return len(epoch.State().Catalog.Table("test", "t").Indexes) }
	node.Log.HasOldMember.Store(true)
	client.MustExecute(createDocuments)
	require.Zero(t, countStoredIndexes())
	require.Greater(t, countExaminedRows(client, "7; 257"), uint64(500))

	node.Log.HasOldMember.Store(false)
	client.MustExecute("ALTER TABLE t ADD added INT")
	require.Zero(t, countStoredIndexes(), "an unrelated change must not build the index")
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { node.BuildDeclaredIndexes(ctx, epoch); close(done) }()
	defer func() { cancel(); <-done }()
	client.MustExecute("DELETE FROM t WHERE id = 7")
	require.Eventually(t, func() bool { return countStoredIndexes() == 1 }, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 1, countExaminedRows(client, "257"))
}

func TestWriteVisitsMatchesInPrimaryKeyOrder(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, body TEXT, FULLTEXT (body));
		INSERT INTO t VALUES (1, 'apple'), (2, 'apple apple'), (3, 'apple apple apple'), (9, 'pear');
		UPDATE t SET id = id - 1 WHERE MATCH (body) AGAINST ('apple');
		DELETE FROM t WHERE MATCH (body) AGAINST ('apple') LIMIT 1`)
	client.RequireRows("SELECT id FROM t", "1; 2; 9")
}

func TestMatchOnAnUnstoredValueIsRefused(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT, FULLTEXT (body)); INSERT INTO t VALUES (1, 0, 'apple'), (2, 0, 'pear')")
	const assignment = "n = MATCH (body) AGAINST ('apple') > 0"
	client.RequireError("UPDATE t SET body = 'other', "+assignment, sqlerror.NotSupportedYet)
	client.RequireError("INSERT INTO t SET id = 3, body = 'apple', "+assignment, sqlerror.NotSupportedYet)
	client.RequireError("INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE "+assignment, sqlerror.NotSupportedYet)
	client.MustExecute("UPDATE t SET id = id + 10, n = id + (MATCH (body) AGAINST ('apple') > 0), body = 'other'")
	client.MustExecute("INSERT INTO t SELECT id + 10, MATCH (body) AGAINST ('other') > 0, '' FROM t")
	client.RequireRows("SELECT id, n FROM t", "11,12; 12,12; 21,1; 22,1")
}

func TestFullTextIndexThatMySQLRejectsIsRejected(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)); CREATE TABLE p (id INT PRIMARY KEY, body TEXT) PARTITION BY HASH (id)")
	client.RequireError("CREATE TABLE u (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)) PARTITION BY HASH (id)", sqlerror.TableCannotHandleFulltext)
	client.RequireError("ALTER TABLE t PARTITION BY HASH (id)", sqlerror.TableCannotHandleFulltext)
	client.RequireError("ALTER TABLE p ADD FULLTEXT (body)", sqlerror.TableCannotHandleFulltext)
	client.RequireError("ALTER TABLE t CONVERT TO CHARACTER SET utf16", sqlerror.BadFulltextColumn)
	client.RequireError("CREATE TABLE u (body TEXT CHARACTER SET ucs2, FULLTEXT (body))", sqlerror.BadFulltextColumn)
}

// One read of the row for each of its entries would decode 800 GB.
func TestCheckTableDoesNotReadARowForEachWord(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	var words strings.Builder
	for i := range 50_000 {
		fmt.Fprintf(&words, "word%d ", i)
	}
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT, FULLTEXT (body))")
	client.MustExecute("INSERT INTO t VALUES (1, CONCAT('" + words.String() + "', SPACE(16 << 20)))")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.Run(ctx, "CHECK TABLE t")
	require.NoError(t, cmp.Or(err, ctx.Err()))
	client.RequireRows("CHECK TABLE t", "test.t,check,status,OK")
}
