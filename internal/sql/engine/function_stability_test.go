package engine_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestIndexServesStoredFunctionWithoutSideEffects(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	for _, statement := range []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 2), (2, 3), (3, 4)", "CREATE TABLE calls (n INT)",
		"CREATE FUNCTION count_call() RETURNS INT DETERMINISTIC RETURN @calls := 2", "CREATE VIEW counted AS SELECT count_call() AS n",
	} {
		client.MustExecute(statement)
	}
	for definition, expectsScan := range map[string]bool{
		"DETERMINISTIC RETURN x + 1": false,
		"DETERMINISTIC BEGIN DECLARE y INT; SELECT n INTO y FROM t WHERE id = x; IF y > 5 THEN SET y = 0; END IF; RETURN y; END": false,
		"NO SQL RETURN x + 1":                                             true,
		"DETERMINISTIC RETURN 2 + FLOOR(RAND())":                          true,
		"DETERMINISTIC RETURN count_call()":                               true,
		"DETERMINISTIC RETURN LAST_INSERT_ID(2)":                          true,
		"DETERMINISTIC RETURN (SELECT n FROM counted)":                    true,
		"DETERMINISTIC BEGIN SET @last = x; RETURN 2; END":                true,
		"DETERMINISTIC BEGIN INSERT INTO calls VALUES (x); RETURN 2; END": true,
	} {
		client.MustExecute("CREATE FUNCTION f(x INT) RETURNS INT " + definition)
		assert.Equal(t, expectsScan, strings.Contains(client.MustExecute("EXPLAIN FORMAT=TREE SELECT n FROM t WHERE id = f(1)").String(), "full scan"), definition)
		client.RequireRows("SELECT n FROM t WHERE id = f(1)", "3")
		if !expectsScan {
			client.RequireRows("SELECT n FROM t WHERE id = f(2)", "4")
		}
		client.MustExecute("DROP FUNCTION f")
	}
}
