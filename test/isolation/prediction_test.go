package isolation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

const predictedMetric, mispredictedMetric = "transload_sql_predicted_statements_total", "transload_sql_mispredicted_statements_total"

func TestFollowerPredictsOutcomes(t *testing.T) {
	t.Parallel()
	s, runInEmptyDatabase := startFollowerServer(t)
	runInEmptyDatabase("only safe statements are predicted", s.checkPredictions)
	runInEmptyDatabase("a wrong prediction commits nothing", s.checkWrongPrediction)
	runInEmptyDatabase("predictions equal the leader's outcomes", s.checkRandomPredictions)
}

func (s followerServer) checkPredictions(t *testing.T) {
	const predicted, awaited = 1, 0
	leaderPool := clustertest.Connect(t, s.leader.Endpoint, "test")
	clustertest.Execute(t, leaderPool, "CREATE TABLE t (id INT PRIMARY KEY, v TINYINT, k INT, at DATETIME(6), KEY (k))", "CREATE TABLE u (id INT PRIMARY KEY, v INT)",
		"INSERT INTO t (id, v, k) VALUES (1, 0, 1), (2, 0, 2), (3, 0, 3)", "INSERT INTO u VALUES (1, 0)",
		"CREATE TRIGGER count_updates AFTER UPDATE ON u FOR EACH ROW SET @count = @count + 1")
	client, other := s.connect(t), connectSession(t, leaderPool)
	require.Equal(t, "[0]", client(t.Context(), "SELECT @count := 0"))
	require.Equal(t, "[1]", client(t.Context(), "SELECT COUNT(*) FROM u")) // The follower now has the tables.
	wrongCount := s.ReadMetric(s.leader, mispredictedMetric)
	for index, c := range []struct {
		isOther             bool
		statement, expected string
		predictedCount      int
	}{
		{false, "BEGIN", "ok 0", awaited},
		{false, "SELECT v FROM t WHERE id = 1", "[0]", awaited},
		{false, "SELECT v FROM t FOR UPDATE", "[0; 0; 0]", awaited},
		{false, "UPDATE t SET v = v + 1, at = NOW(6) WHERE id = 1", "ok 1", predicted},
		{false, "SELECT v, ROW_COUNT(), ABS(TIMESTAMPDIFF(MINUTE, at, NOW())) < 30 FROM t WHERE id = 1", "[1,1,1]", awaited},
		{false, "UPDATE t SET v = v + 1 WHERE id = 1", "ok 1", awaited},
		{false, "UPDATE t SET v = 0 WHERE id = 2", "ok 0", awaited},
		{false, "INSERT INTO u VALUES (2, 0)", "ok 1", awaited},
		{true, "FLUSH TABLES WITH READ LOCK", "ok 0", awaited},
		{false, "UPDATE t SET v = 5 WHERE id = 2", "ok 1", predicted},
		{false, "SELECT v FROM t", "[2; 5; 0]", awaited},
		{true, "UNLOCK TABLES", "ok 0", awaited},
		{false, "UPDATE t SET at = NOW(6) WHERE id = 3", "ok 1", awaited},
		{false, "SELECT v FROM t WHERE id = 3 FOR UPDATE", "[0]", awaited},
		{false, "UPDATE t SET k = 4 WHERE id = 3", "ok 1", awaited},
		{false, "SELECT v FROM t WHERE id = 3 FOR UPDATE", "[0]", awaited},
		{false, "UPDATE t SET v = 1000 WHERE id = 3", "error 1264", awaited},
		{false, "SELECT v FROM u WHERE id = 1 FOR UPDATE", "[0]", awaited},
		{false, "UPDATE u SET v = 1 WHERE id = 1", "ok 1", awaited},
		{false, "COMMIT", "ok 0", awaited},
		{true, "SELECT v, k FROM t", "[2,1; 5,2; 0,4]", awaited},
		{false, "BEGIN", "ok 0", awaited},
		{false, "SELECT @count, v FROM t WHERE id = 1", "[1,2]", awaited},
		{false, "COMMIT", "ok 0", predicted},
		{true, "ALTER TABLE t ADD COLUMN w INT", "ok 0", awaited},
		{true, "UPDATE t SET v = 7 WHERE id = 1", "ok 1", awaited},
		{false, "SELECT v, w FROM t WHERE id = 1", "[7,NULL]", awaited},
	} {
		execute, before := client, s.ReadMetric(s.follower, predictedMetric)
		if c.isOther {
			execute = other
		}
		require.Equal(t, c.expected, execute(t.Context(), c.statement), "step %d: %s", index, c.statement)
		require.Equal(t, c.predictedCount, s.ReadMetric(s.follower, predictedMetric)-before, "step %d: %s", index, c.statement)
	}
	require.Equal(t, wrongCount, s.ReadMetric(s.leader, mispredictedMetric))
}

// The condition holds at both times of a prediction, and not between them.
func (s followerServer) checkWrongPrediction(t *testing.T) {
	clustertest.Execute(t, clustertest.Connect(t, s.leader.Endpoint, "test"), "CREATE TABLE t (id INT PRIMARY KEY, v INT, at DATETIME)", "INSERT INTO t VALUES (1, 0, NOW())")
	execute := s.connect(t)
	require.Equal(t, "[0]", execute(t.Context(), "SELECT v FROM t"))
	for _, expected := range [][2]string{{"ok 1", "error 1213"}, {"ok 0", "ok 0"}} {
		require.Equal(t, "[1]", execute(t.Context(), "SELECT COUNT(*) FROM t"))
		require.Equal(t, "ok 0", execute(t.Context(), "BEGIN"))
		require.Equal(t, "ok 1", execute(t.Context(), "INSERT INTO t (id) VALUES (2)"))
		require.Equal(t, "[0]", execute(t.Context(), "SELECT v FROM t WHERE id = 1 FOR UPDATE"))
		require.Equal(t, expected[0], execute(t.Context(), "UPDATE t SET v = 1 WHERE id = 1 AND ABS(TIMESTAMPDIFF(MINUTE, at, NOW())) > 30"))
		require.Equal(t, expected[1], execute(t.Context(), "COMMIT"))
	}
	require.Equal(t, "[0; NULL]", execute(t.Context(), "SELECT v FROM t"))
}

func (s followerServer) checkRandomPredictions(t *testing.T) {
	templates := []string{
		"BEGIN", "COMMIT", "COMMIT AND CHAIN", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a", "SET autocommit = 0", "SET @n = %[3]d",
		"SET SESSION transaction_isolation = 'READ-COMMITTED'", "SET SESSION transaction_isolation = 'REPEATABLE-READ'",
		"SELECT * FROM %[1]s", "SELECT ROW_COUNT(), @@warning_count", "SELECT * FROM %[1]s WHERE v = %[3]d FOR UPDATE",
		"UPDATE %[1]s SET k = %[3]d WHERE id = %[2]d", "UPDATE %[1]s SET v = %[3]d", "UPDATE IGNORE %[1]s SET v = v + 200 WHERE id = %[2]d",
		"DELETE FROM %[1]s WHERE id = %[2]d", "REPLACE INTO %[1]s (id, v) VALUES (%[2]d, %[3]d)", "INSERT IGNORE INTO %[1]s (id, v) VALUES (1, 0), (2, 0), (3, 0)",
		"UPDATE %[1]s SET v = @n WHERE id = %[2]d", "UPDATE %[1]s SET v = v - 1 WHERE id = %[2]d AND v > %[3]d",
	}
	for range 4 {
		templates = append(templates, "SELECT v FROM %[1]s WHERE id = %[2]d FOR UPDATE", "SELECT * FROM %[1]s FOR UPDATE",
			"UPDATE %[1]s SET v = v + 1 WHERE id = %[2]d", "UPDATE %[1]s SET v = %[3]d WHERE id = %[2]d")
	}
	leaderPool, random := clustertest.Connect(t, s.leader.Endpoint, "test"), rand.New(rand.NewPCG(5, 5))
	clustertest.Execute(t, leaderPool, "CREATE TABLE actual (id INT PRIMARY KEY, v TINYINT, k INT, g INT AS (v + 1), KEY (k))", "CREATE TABLE expected LIKE actual")
	onLeader, onFollower := connectSession(t, leaderPool), s.connect(t)
	predictedCount, wrongCount := s.ReadMetric(s.follower, predictedMetric), s.ReadMetric(s.leader, mispredictedMetric)
	for step := range 2000 {
		template, id, value := templates[random.IntN(len(templates))]+" /* %[1]s %[2]d %[3]d */", 1+random.IntN(3), random.IntN(3)
		expected := onLeader(t.Context(), fmt.Sprintf(template, "expected", id, value))
		require.Equal(t, expected, onFollower(t.Context(), fmt.Sprintf(template, "actual", id, value)), "step %d: %s", step, template)
	}
	require.Equal(t, onLeader(t.Context(), "ROLLBACK"), onFollower(t.Context(), "ROLLBACK"))
	require.Greater(t, s.ReadMetric(s.follower, predictedMetric)-predictedCount, 50)
	require.Equal(t, wrongCount, s.ReadMetric(s.leader, mispredictedMetric))
}
