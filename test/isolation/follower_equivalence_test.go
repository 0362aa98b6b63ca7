package isolation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func (s followerServer) checkLateWrites(t *testing.T) {
	const header = "(n INT) RETURNS INT DETERMINISTIC "
	clustertest.Execute(t, clustertest.Connect(t, s.leader.Endpoint, "test"),
		"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (v INT)", "INSERT INTO t VALUES (1), (2)",
		"CREATE FUNCTION add_row"+header+"BEGIN IF n = 2 THEN INSERT INTO u VALUES (n); END IF; RETURN n; END",
		"CREATE VIEW added AS SELECT id, add_row(id) AS v FROM t",
		"CREATE FUNCTION call_function"+header+"RETURN add_row(n)",
		"CREATE FUNCTION read_view"+header+"RETURN (SELECT v FROM added WHERE id = n)",
		"CREATE FUNCTION test_lock"+header+"RETURN IF(n = 2, IS_FREE_LOCK('a'), 0)",
		"CREATE FUNCTION read_table"+header+"RETURN (SELECT id FROM t WHERE id = n)")
	execute := s.connect(t)
	for _, c := range []struct{ statement, expected string }{
		{"SELECT add_row(id) FROM t", "[1; 2]"},
		{"SELECT v FROM added", "[1; 2]"},
		{"SELECT call_function(id) FROM t", "[1; 2]"},
		{"SELECT read_view(id) FROM t", "[1; 2]"},
		{"SELECT test_lock(id) FROM t", "[0; 1]"},
		{"SET @n = 0", "ok 0"},
		{"SET @a = (@n := @n + 1), @b = test_lock(2)", "ok 0"},
		{"SELECT @n", "[1]"},
		{"SET TRANSACTION READ ONLY", "ok 0"},
		{"SELECT add_row(id) FROM t", "error 1792"},
		{"SELECT COUNT(*) FROM u", "[4]"},
		{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "ok 0"},
	} {
		assert.Equal(t, c.expected, execute(t.Context(), c.statement), c.statement)
	}
	assert.Regexp(t, `x,2]$`, execute(t.Context(), "SELECT REPEAT('x', 70000), add_row(id) FROM t"))
	assert.Equal(t, "ok 0", execute(t.Context(), "COMMIT"))
	before := s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total")
	assert.Equal(t, "[1; 2]", execute(t.Context(), "SELECT read_table(id) FROM t"))
	assert.Equal(t, before, s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total"))
}

func (s followerServer) checkReadOnlyLocks(t *testing.T) {
	pool := clustertest.Connect(t, s.leader.Endpoint, "test")
	clustertest.Execute(t, pool, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)",
		"CREATE FUNCTION take_lock() RETURNS INT DETERMINISTIC RETURN GET_LOCK('b', 0)",
		"CREATE PROCEDURE read_value() SELECT v INTO @v FROM t", "CREATE PROCEDURE delete_rows() DELETE FROM t")
	other := connectSession(t, pool)
	for _, node := range []*localcluster.Process{s.leader, s.follower} {
		reader, mixedOutcome := connectSession(t, clustertest.Connect(t, node.Endpoint, "test")), "[0,0]"
		if node == s.follower {
			mixedOutcome = "error 1235"
		}
		for i, c := range []struct {
			execute             func(context.Context, string) string
			statement, expected string
		}{
			{reader, "PREPARE deletion FROM 'DELETE FROM t'", "ok 0"},
			{reader, "START TRANSACTION READ ONLY", "ok 0"},
			{reader, "SELECT v FROM t", "[0]"},
			{other, "UPDATE t SET v = 1", "ok 1"},
			{reader, "SELECT GET_LOCK('a', 0)", "[1]"},
			{reader, "SELECT take_lock()", "[1]"},
			{other, "SELECT IS_FREE_LOCK('a'), IS_FREE_LOCK('b')", "[0,0]"},
			{reader, "SELECT v FROM t FOR SHARE", "[1]"},
			{other, "SELECT v FROM t FOR UPDATE NOWAIT", "error 3572"},
			{reader, "SELECT v, IS_FREE_LOCK('a') FROM t", mixedOutcome},
			{reader, "DELETE FROM t", "error 1792"},
			{reader, "CALL delete_rows()", "error 1792"},
			{reader, "EXECUTE deletion", "error 1792"},
			{reader, "CALL read_value()", "ok 1"},
			{reader, "SELECT v, @v FROM t", "[0,0]"},
			{reader, "COMMIT AND CHAIN", "ok 0"},
			{other, "SELECT v FROM t FOR UPDATE NOWAIT", "[1]"},
			{reader, "SELECT v FROM t", "[1]"},
			{reader, "SELECT RELEASE_ALL_LOCKS()", "[2]"},
			{reader, "START TRANSACTION READ ONLY", "ok 0"},
			{reader, "SELECT v, GET_LOCK('a', 0) FROM t", "[1,1]"},
			{other, "UPDATE t SET v = 2", "ok 1"},
			{reader, "SELECT v FROM t", "[1]"},
			{reader, "CALL delete_rows()", "error 1792"},
			{reader, "ROLLBACK", "ok 0"},
			{reader, "SELECT RELEASE_LOCK('a')", "[1]"},
			{reader, "UPDATE t SET v = 0", "ok 1"},
		} {
			assert.Equal(t, c.expected, c.execute(t.Context(), c.statement), "step %d, follower %t: %s", i, node == s.follower, c.statement)
		}
	}
}

// After a DOUBLE, MySQL converts an integer parameter to DOUBLE too, whichever node executed the statement before.
func (s followerServer) checkParameterHistory(t *testing.T) {
	const expected = "0.3333333333333333"
	connection, err := clustertest.Connect(t, s.follower.Endpoint, "test").Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	for _, boundaries := range [][2]string{{"BEGIN", "BEGIN"}, {"BEGIN", "COMMIT"}, {"COMMIT", "BEGIN"}, {"COMMIT", "COMMIT"}} {
		var actual string
		prepared, err := connection.PrepareContext(t.Context(), "SELECT ? / 3")
		require.NoError(t, err)
		clustertest.Execute(t, connection, "PREPARE quotient FROM 'SELECT ? / 3'", "SET @double = 1.5e0, @integer = 1", boundaries[0], "EXECUTE quotient USING @double")
		require.NoError(t, prepared.QueryRowContext(t.Context(), 1.5).Scan(&actual))
		clustertest.Execute(t, connection, boundaries[1])
		require.NoError(t, prepared.QueryRowContext(t.Context(), 1).Scan(&actual))
		assert.Equal(t, expected, actual, "binary protocol, %v", boundaries)
		require.NoError(t, connection.QueryRowContext(t.Context(), "EXECUTE quotient USING @integer").Scan(&actual))
		assert.Equal(t, expected, actual, "EXECUTE, %v", boundaries)
		require.NoError(t, prepared.Close())
	}
}

func (s followerServer) checkDeferredBegin(t *testing.T) {
	s.requirePlacements(t, []placement{
		{"CREATE TABLE t (id INT PRIMARY KEY)", "ok 0", forwarded},
		{"INSERT INTO t VALUES (1)", "ok 1", forwarded},
		{"BEGIN", "ok 0", local},
		{"SELECT ROW_COUNT()", "[0]", forwarded},
		{"BEGIN", "ok 0", forwarded},
		{"COMMIT", "ok 0", forwarded},
		{"START TRANSACTION", "ok 0", local},
		{"SET TRANSACTION READ ONLY", "error 1568", forwarded},
		{"COMMIT", "ok 0", forwarded},
		{"BEGIN", "ok 0", local},
		{"KILL 0", "error 1094", local},
		{"DELETE", "error 1064", local},
		{"SELECT @@error_count", "[1]", forwarded},
		{"DELETE FROM t", "ok 1", forwarded},
		{"ROLLBACK", "ok 0", forwarded},
		{"BEGIN", "ok 0", local},
		{"INSERT INTO t VALUES (1)", "error 1062", forwarded},
		{"INSERT INTO t VALUES (2)", "ok 1", forwarded},
		{"ROLLBACK", "ok 0", forwarded},
		{"SELECT id FROM t", "[1]", local},
	})
}
