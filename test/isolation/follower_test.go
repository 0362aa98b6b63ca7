package isolation

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/workload"
)

func connectSession(t *testing.T, pool *sql.DB) func(ctx context.Context, statement string) string {
	connection, err := pool.Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return func(ctx context.Context, statement string) string {
		var rows []string
		var affectedRows int64
		var err error
		isQuery := strings.HasPrefix(statement, "SELECT")
		if isQuery {
			err = sqlclient.VisitRows(ctx, connection, statement, func(values []sql.RawBytes) error {
				texts := make([]string, len(values))
				for i, value := range values {
					if texts[i] = string(value); value == nil {
						texts[i] = "NULL"
					}
				}
				rows = append(rows, strings.Join(texts, ","))
				return nil
			})
		} else if result, execErr := connection.ExecContext(ctx, statement); execErr == nil {
			affectedRows, err = result.RowsAffected()
		} else {
			err = execErr
		}
		if rejection, ok := errors.AsType[*mysql.MySQLError](err); ok {
			return describeOutcome(rejection.Number, "", false, 0)
		}
		assert.NoError(t, err)
		return describeOutcome(0, strings.Join(rows, "; "), isQuery, affectedRows)
	}
}

// followerServer connects each session to a follower.
type followerServer struct {
	*clustertest.Cluster
	leader, follower *localcluster.Process
}

func (s followerServer) connect(t *testing.T) func(ctx context.Context, statement string) string {
	return connectSession(t, clustertest.Connect(t, s.follower.Endpoint, "test"))
}

func (s followerServer) countWaitingSessions(t *testing.T) int {
	return s.ReadMetric(s.leader, "transload_sql_lock_waiters")
}

// startFollowerServer also returns a function that runs a subtest in the empty database test.
func startFollowerServer(t *testing.T) (s followerServer, runInEmptyDatabase func(name string, body func(*testing.T))) {
	cluster := clustertest.Start(t, 3, "--election-timeout=2s")
	s = followerServer{cluster, cluster.Leader(), cluster.Followers()[0]}
	root := clustertest.Connect(t, s.leader.Endpoint, "")
	return s, func(name string, body func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			clustertest.Execute(t, root, "DROP DATABASE IF EXISTS test", "CREATE DATABASE test")
			body(t)
		})
	}
}

func TestTransactionsThroughAFollower(t *testing.T) {
	t.Parallel()
	s, runInEmptyDatabase := startFollowerServer(t)
	runInEmptyDatabase("plain reads stay on the follower", s.checkReadPlacement)
	runInEmptyDatabase("both nodes read one snapshot", s.checkSnapshotUnderWrites)
	runInEmptyDatabase("handlers do not catch the need for the leader", s.checkHandlers)
	runInEmptyDatabase("a function writes after the first row", s.checkLateWrites)
	runInEmptyDatabase("a READ ONLY transaction takes locks", s.checkReadOnlyLocks)
	runInEmptyDatabase("parameters keep their earlier types", s.checkParameterHistory)
	runInEmptyDatabase("BEGIN travels with the next statement", s.checkDeferredBegin)
	expected := readTranscripts(t)
	for _, current := range readScenarios(t) {
		for _, level := range levels {
			name := current.name + ", " + level
			runInEmptyDatabase(name, func(t *testing.T) { require.Equal(t, expected[name], runScenario(t, s, current, level)) })
		}
	}
}

func (s followerServer) checkReadPlacement(t *testing.T) {
	clustertest.Execute(t, clustertest.Connect(t, s.leader.Endpoint, "test"),
		"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)",
		"CREATE FUNCTION add_row(n INT) RETURNS INT DETERMINISTIC BEGIN IF n = 2 THEN INSERT INTO u VALUES (n); END IF; RETURN n; END")
	padding := strings.Repeat("x", 70000)
	s.requirePlacements(t, []placement{
		{"SET autocommit = 0, @n = 0", "ok 0", local},
		{"SELECT id FROM t", "[1; 2]", forwarded},
		{"SELECT id FROM t", "[1; 2]", local},
		{"SELECT REPEAT('x', 70000) FROM t", "[" + padding + "; " + padding + "]", local},
		{"SELECT @n := @n + 1, add_row(id) FROM t", "[1,1; 2,2]", forwarded},
		{"SELECT id FROM t", "[1; 2]", local},
		{"INSERT INTO u VALUES (3), (4)", "ok 2", forwarded},
		{"SELECT ROW_COUNT(), COUNT(*) FROM u", "[2,3]", forwarded},
		{"SELECT REPEAT('x', 70000) FROM t WHERE id = 1 UNION ALL SELECT MAX(id) FROM u", "[" + padding + "; 4]", forwarded},
		{"SELECT missing FROM t", "error 1054", local},
		{"CREATE TEMPORARY TABLE t (id INT)", "ok 0", forwarded},
		{"SELECT id FROM t", "[]", forwarded},
		{"ROLLBACK", "ok 0", forwarded},
		{"SELECT id FROM u", "[]", forwarded},
	})
}

const local, forwarded = 0, 1

type placement struct {
	statement, expected string
	forwardedCount      int
}

func (s followerServer) requirePlacements(t *testing.T, placements []placement) {
	execute := s.connect(t)
	for _, c := range placements {
		before := s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total")
		require.Equal(t, c.expected, execute(t.Context(), c.statement), c.statement)
		require.Equal(t, c.forwardedCount, s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total")-before, c.statement)
	}
}

func (s followerServer) checkHandlers(t *testing.T) {
	const header = "() RETURNS INT DETERMINISTIC BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION RETURN -1; "
	clustertest.Execute(t, clustertest.Connect(t, s.leader.Endpoint, "test"),
		"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (v INT)", "INSERT INTO t VALUES (1)",
		"CREATE FUNCTION add_row"+header+"INSERT INTO u VALUES (1); RETURN 1; END",
		"CREATE FUNCTION lock_row"+header+"RETURN (SELECT id FROM t FOR UPDATE); END",
		"CREATE FUNCTION count_rows"+header+"RETURN (SELECT COUNT(*) FROM u); END")
	execute := s.connect(t)
	for _, c := range []struct{ statement, expected string }{
		{"SELECT add_row()", "[1]"},
		{"SELECT lock_row()", "[1]"},
		{"SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY", "ok 0"},
		{"START TRANSACTION READ WRITE, WITH CONSISTENT SNAPSHOT", "ok 0"},
		{"SELECT add_row() FROM t", "[1]"},
		{"SELECT count_rows() FROM t", "[2]"},
		{"SET autocommit = 0", "ok 0"},
		{"SELECT COUNT(*) FROM u", "[2]"},
	} {
		assert.Equal(t, c.expected, execute(t.Context(), c.statement), c.statement)
	}
}

// Every log entry changes the counter, so a state at any other index than the snapshot's would show.
func (s followerServer) checkSnapshotUnderWrites(t *testing.T) {
	clustertest.Execute(t, clustertest.Connect(t, s.leader.Endpoint, "test"), "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)")
	ctx, execute := clustertest.NewContext(t), s.connect(t)
	options := workload.Options{Endpoints: []sqlclient.Endpoint{s.leader.Endpoint}, ClientCount: 4, Database: "test"}
	defer workload.StartClients(ctx, options, func(pool *sql.DB, _ string, _ time.Time) error {
		return sqlclient.Execute(ctx, pool, "UPDATE t SET v = v + 1 WHERE id = 1")
	}).Stop()
	for localCount := 0; localCount < 100; {
		require.Equal(t, "ok 0", execute(ctx, "BEGIN"))
		expected := execute(ctx, "SELECT v FROM t")
		before := s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total")
		require.Equal(t, expected, execute(ctx, "SELECT v FROM t"))
		if s.ReadMetric(s.follower, "transload_sql_forwarded_statements_total") == before {
			localCount++
		}
	}
}
