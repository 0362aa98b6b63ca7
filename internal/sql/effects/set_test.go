package effects

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/parser"
)

func classifyTree(t testing.TB, text string) *Set {
	parsed, _, err := parser.Parse(text, parser.Mode{}, nil)
	require.NoError(t, err, text)
	return new(FromTree(parsed.Command))
}

// joinTrueKeys returns the keys whose values are true, sorted and separated by spaces.
func joinTrueKeys(values map[string]bool) string {
	var keys []string
	for key, isTrue := range values {
		if isTrue {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return strings.Join(keys, " ")
}

func TestStatesInWhichStatementNeedsLeader(t *testing.T) {
	const always = "autocommit manual manual-read-only open open-read-only"
	for text, expected := range map[string]string{
		"SELECT 1, NOW(), DATABASE()":             "",
		"SELECT * FROM t":                         "manual",
		"SELECT f()":                              "manual",
		"SELECT d.now()":                          "manual",
		"SELECT * FROM t FOR SHARE":               always,
		"DO GET_LOCK('a', 0)":                     always,
		"WITH c AS (SELECT 1) DELETE t FROM t, c": always,
		"SET @a = (SELECT MAX(id) FROM t)":        "manual",
		"SET @a = 1, @b = f(), @c = 2":            always,
		"SET GLOBAL max_connections = 10":         always,
		"BEGIN":                                   "autocommit manual open",
		"START TRANSACTION READ ONLY":             "",
		"START TRANSACTION READ WRITE":            always,
		"COMMIT":                                  "",
		"ROLLBACK AND CHAIN":                      "autocommit manual manual-read-only",
		"SAVEPOINT s":                             "manual",
		"FLUSH TABLES":                            "",
		"FLUSH TABLES WITH READ LOCK":             always,
		"LOCK TABLES t READ":                      always,
		"CREATE TEMPORARY TABLE t (id INT)":       always,
		"CALL p()":                                always,
		"EXPLAIN DELETE FROM t":                   "",
	} {
		set := classifyTree(t, text)
		assert.Equal(t, expected, joinTrueKeys(map[string]bool{
			"autocommit":       set.NeedsLeader(TransactionState{Autocommit: true}),
			"manual":           set.NeedsLeader(TransactionState{}),
			"manual-read-only": set.NeedsLeader(TransactionState{IsNextReadOnly: true}),
			"open":             set.NeedsLeader(TransactionState{IsOpen: true}),
			"open-read-only":   set.NeedsLeader(TransactionState{IsOpen: true, IsReadOnly: true}),
		}), text)
	}
}

// A statement that may commit must never be reported as rolled back without a search for its receipt.
func TestStatesInWhichStatementMayCommit(t *testing.T) {
	const always = "autocommit manual open"
	for text, expected := range map[string]string{
		"SELECT f()":                      "autocommit",
		"UPDATE t SET a = 1":              "autocommit",
		"SET @a = f()":                    "autocommit",
		"DROP TEMPORARY TABLE t":          "autocommit",
		"COMMIT AND CHAIN":                "open",
		"/*!40101 START TRANSACTION */":   "open",
		"ROLLBACK AND CHAIN":              "",
		"ROLLBACK TO s":                   "",
		"SET @a = 1, @@autocommit = 1":    always,
		"SET GLOBAL max_connections = 10": always,
		"DROP TABLE t":                    always,
		"TRUNCATE temporary":              always,
		"ANALYZE TABLE t":                 always,
		"FLUSH TABLES":                    always,
		"LOCK TABLES t READ":              always,
		"UNLOCK TABLES":                   always,
		"CALL p()":                        always,
		"EXECUTE s":                       always,
	} {
		set := classifyTree(t, text)
		assert.Equal(t, expected, joinTrueKeys(map[string]bool{
			"autocommit": set.MayCommit(false, true), "manual": set.MayCommit(false, false), "open": set.MayCommit(true, true),
		}), text)
	}
}

func TestPropertiesOfStatements(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT @a, LAST_INSERT_ID()":     "only-variables",
		"SELECT IS_FREE_LOCK('a')":        "",
		"SELECT * FROM t":                 "plain-read",
		"TABLE t":                         "plain-read",
		"SELECT @@warning_count FROM t":   "",
		"SELECT * FROM t FOR UPDATE":      "",
		"INSERT INTO t VALUES (1)":        "",
		"DELETE FROM t":                   "",
		"DO (SELECT MAX(id) FROM t)":      "locks-subqueries",
		"SHOW WARNINGS":                   "only-variables",
		"SHOW TABLES":                     "",
		"SET autocommit = 1":              "idempotent-commit only-variables",
		"SET autocommit = 1, @a = @a + 1": "only-variables",
		"SET autocommit = f()":            "locks-subqueries",
		"SET GLOBAL autocommit = 1":       "",
		"COMMIT WORK":                     "idempotent-commit only-variables releases-read-locks",
		"COMMIT AND CHAIN":                "releases-read-locks",
		"ROLLBACK":                        "only-variables releases-read-locks",
		"ROLLBACK TO s":                   "releases-read-locks",
		"RELEASE SAVEPOINT s":             "",
		"START TRANSACTION":               "plain-begin releases-read-locks",
		"START TRANSACTION READ WRITE":    "releases-read-locks",
		"CALL p()":                        "locks-subqueries releases-read-locks",
		"PREPARE s FROM 'COMMIT'":         "",
	} {
		set := classifyTree(t, text)
		assert.Equal(t, expected, joinTrueKeys(map[string]bool{
			"idempotent-commit": set.IsIdempotentCommit(), "locks-subqueries": set.MayLockSubqueries(), "only-variables": set.UsesOnlyVariables(),
			"plain-begin": set.IsPlainBegin(), "plain-read": set.IsPlainRead(), "releases-read-locks": set.MayReleaseReadLocks(),
		}), text)
	}
}

func BenchmarkFromTree(b *testing.B) {
	for _, text := range []string{"SELECT a FROM t WHERE id = 1", "UPDATE t SET a = a + 1 WHERE id = 1", "COMMIT", "SELECT 1"} {
		parsed, _, err := parser.Parse(text, parser.Mode{}, nil)
		require.NoError(b, err)
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				FromTree(parsed.Command)
			}
		})
	}
}
