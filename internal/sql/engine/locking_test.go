package engine_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestLockingClausesLockTheirTables(t *testing.T) {
	engine := enginetest.Start(t)
	holder, other := engine.Connect(t), engine.Connect(t)
	holder.MustExecute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)")
	holder.MustExecute("CREATE FUNCTION read_id() RETURNS INT RETURN (SELECT id FROM t)")
	holder.MustExecute("CREATE PROCEDURE check_rows() BEGIN DECLARE c CURSOR FOR TABLE u; IF EXISTS (TABLE t) THEN OPEN c; END IF; END")
	getLockMode := func(table string) string {
		if _, err := other.Run(t.Context(), "SELECT * FROM "+table+" FOR SHARE NOWAIT"); err != nil {
			return "exclusive"
		}
		if _, err := other.Run(t.Context(), "SELECT * FROM "+table+" FOR UPDATE NOWAIT"); err != nil {
			return "shared"
		}
		return "none"
	}
	for query, expected := range map[string]string{
		"SELECT * FROM t, u FOR SHARE OF t FOR UPDATE OF u":    "shared exclusive",
		"SELECT * FROM t, u FOR SHARE OF u":                    "none shared",
		"(SELECT * FROM t) FOR UPDATE":                         "exclusive none",
		"(SELECT * FROM t) ORDER BY id LIMIT 1 FOR UPDATE":     "exclusive none",
		"(SELECT * FROM t) UNION (SELECT * FROM u) FOR UPDATE": "none exclusive",
		"SET @id = (SELECT id FROM t)":                         "shared none",
		"DO (SELECT id FROM u)":                                "none shared",
		"SET @id = read_id()":                                  "shared none",
		"SELECT read_id()":                                     "none none",
		"CALL check_rows()":                                    "shared none",
	} {
		holder.MustExecute("BEGIN; " + query)
		assert.Equal(t, expected, getLockMode("t")+" "+getLockMode("u"), query)
		holder.MustExecute("ROLLBACK")
	}
}

func TestInvalidNumberLocksOnlyItsKey(t *testing.T) {
	engine := enginetest.Start(t)
	holder, other := engine.Connect(t), engine.Connect(t)
	holder.MustExecute("CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (3), (5), (7); BEGIN")
	holder.RequireRows("SELECT id FROM orders WHERE id = 'undefined' FOR UPDATE", "")
	holder.RequireRows("SELECT @@warning_count > 0", "1")
	holder.RequireRows("SELECT id FROM orders WHERE id IN ('3x', 'null') FOR UPDATE", "3")
	other.RequireRows("SELECT id FROM orders WHERE id = 7 FOR UPDATE NOWAIT", "7")
	holder.RequireError("DELETE FROM orders WHERE id = 'undefined'", 1292)
}

func TestJoinedDeleteLocksOnlyPropagatedRange(t *testing.T) {
	engine := enginetest.Start(t)
	holder, other := engine.Connect(t), engine.Connect(t)
	holder.MustExecute(`CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders VALUES (1), (3), (5), (7);
		CREATE TABLE links (id INT PRIMARY KEY, old_id INT, new_id INT, KEY (old_id), FOREIGN KEY (new_id) REFERENCES orders (id) ON DELETE CASCADE);
		INSERT INTO links SELECT id, id, id FROM orders`)
	for _, condition := range []string{"WHERE l.old_id = 3", "WHERE l.old_id IN (1, 3)", "WHERE 4 > l.old_id",
		"WHERE l.old_id = 1 OR l.old_id > 2 AND l.old_id < 4 AND l.id = 3", "WHERE l.old_id = 1 OR l.old_id = 3", "AND o.id = 3", "WHERE o.id = 3",
		"WHERE NOT l.old_id > 3", "WHERE NOT (l.old_id < 2 OR l.old_id > 3)", "WHERE l.old_id NOT BETWEEN 4 AND 9"} {
		holder.MustExecute("BEGIN; DELETE o FROM orders o STRAIGHT_JOIN links l ON l.old_id = o.id " + condition)
		other.RequireRows("SELECT id FROM orders WHERE id = 7 FOR UPDATE NOWAIT", "7")
		other.RequireError("SELECT id FROM orders WHERE id = 3 FOR UPDATE NOWAIT", 3572)
		holder.MustExecute("ROLLBACK")
	}
}
