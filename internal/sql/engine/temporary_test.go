package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/txn"
)

func TestTemporaryTableIsPrivateAndNeverLogged(t *testing.T) {
	engine := enginetest.Start(t)
	owner, other := engine.Connect(t), engine.Connect(t)
	before := engine.Machine.State().AppliedIndex
	owner.MustExecute("CREATE TEMPORARY TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t ADD b int")
	other.RequireError("SELECT * FROM t", sqlerror.NoSuchTable)
	other.MustExecute("CREATE TEMPORARY TABLE t SELECT 2 AS a")
	owner.RequireRows("SELECT a FROM t", "1")
	other.RequireRows("SELECT a FROM t", "2")
	require.Equal(t, before, engine.Machine.State().AppliedIndex)
	require.True(t, owner.IsPinned())
	owner.MustExecute("DROP TABLE t")
	require.False(t, owner.IsPinned())
}

func TestTemporaryTablesShareOneMemoryLimit(t *testing.T) {
	const tableIsFull, insert = 1114, "INSERT INTO t VALUES (REPEAT('x', 60000))"
	engine := enginetest.Start(t, func(config *engine.Config) {
		config.Transactions = txn.NewManager(config.Pipeline, 75_000)
	})
	first, second := engine.Connect(t), engine.Connect(t)
	first.MustExecute("CREATE TEMPORARY TABLE t (a text); " + insert)
	second.MustExecute("CREATE TEMPORARY TABLE t (a text)")
	for _, release := range []string{"ROLLBACK", "DELETE FROM t; COMMIT", "TRUNCATE t", "DROP TEMPORARY TABLE t; CREATE TEMPORARY TABLE t (a text); ROLLBACK"} {
		second.MustExecute("BEGIN; " + insert)
		first.RequireError(insert, tableIsFull)
		second.MustExecute(release)
	}
	first.MustExecute(insert)
	first.Close()
	second.MustExecute(insert + "; " + insert)
}

func TestTemporaryTableOnDiskEqualsOneInMemory(t *testing.T) {
	t.Parallel()
	spilling := enginetest.Start(t, func(config *engine.Config) {
		config.Transactions = txn.NewManager(config.Pipeline, 5<<20)
	}).Connect(t)
	inMemory := enginetest.Start(t, func(config *engine.Config) {
		config.Transactions = txn.NewManager(config.Pipeline, 1<<30)
	}).Connect(t)
	createSequence(spilling)
	createSequence(inMemory)
	// These 12 MB exceed the 10 MiB for the temporary tables of spilling.
	const insert = "INSERT INTO t SELECT i, -i, i % 7, REPEAT(MD5(i), 375) FROM n"
	const summary = `SELECT (SELECT SUM(CRC32(CONCAT_WS(',', id, u, k, s))) FROM t)`
	for _, step := range []struct {
		statement   string
		errorNumber uint16
	}{
		{statement: "CREATE TEMPORARY TABLE t (id INT PRIMARY KEY, u INT UNIQUE, k INT, s TEXT, KEY (k))"},
		{statement: "BEGIN; INSERT INTO t VALUES (0, 0, 3, ''); SAVEPOINT a; " + insert},
		{statement: "ROLLBACK TO a"},
		{statement: insert + "; COMMIT"},
		{statement: "BEGIN; UPDATE t SET id = id + 5000, k = k + 1 WHERE k < 4; SAVEPOINT a; DELETE FROM t WHERE id % 3 = 0"},
		{"UPDATE t SET u = IF(id > 900, 1, u - 2000)", 1062},
		{statement: "ROLLBACK TO a"},
		{statement: "REPLACE INTO t SELECT i, -i - 1, 3, 'r' FROM n WHERE i % 5 = 0"},
		{statement: "ROLLBACK"},
		{statement: "ALTER TABLE t ENGINE = MyISAM, DROP PRIMARY KEY"},
		{statement: "BEGIN; DELETE FROM t WHERE id < 100"},
		{"UPDATE t SET u = IF(id > 900, 1, u - 2000)", 1062},
		{statement: "ROLLBACK"},
		{statement: "TRUNCATE t; " + insert},
	} {
		for _, client := range []*enginetest.Client{spilling, inMemory} {
			if step.errorNumber == 0 {
				client.MustExecute(step.statement)
			} else {
				client.RequireError(step.statement, step.errorNumber)
			}
		}
		for _, query := range []string{summary, "SELECT id, MD5(s) FROM t WHERE k = 3", "SELECT u FROM t ORDER BY u DESC LIMIT 9", "SELECT k FROM t WHERE id = 700"} {
			require.Equal(t, inMemory.MustExecute(query).String(), spilling.MustExecute(query).String(), "%s after %s", query, step.statement)
		}
	}
}
