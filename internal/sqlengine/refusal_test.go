package sqlengine_test

import (
	"testing"

	"github.com/transload/transload/internal/sqlengine/sqlenginetest"
	"github.com/transload/transload/internal/sqlerror"
)

func TestQueriesThatWouldDifferFromMySQLAreRefused(t *testing.T) {
	client := sqlenginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE a (id INT PRIMARY KEY, body TEXT, p POINT NOT NULL, FULLTEXT (body), SPATIAL (p))")
	client.MustExecute("CREATE DATABASE copy")
	client.MustExecute("CREATE TABLE copy.a LIKE a")
	client.MustExecute("CREATE FUNCTION next_id() RETURNS INT NO SQL RETURN @id")
	for _, query := range []string{
		"UPDATE test.a, copy.a SET copy.a.body = test.a.body WHERE test.a.id = copy.a.id",
		"DELETE copy.a FROM a JOIN copy.a USING (id)",
		"SELECT SUM(test.a.id), SUM(copy.a.id) FROM test.a, copy.a",
		"INSERT INTO copy.a SELECT * FROM a ON DUPLICATE KEY UPDATE body = test.a.body",
		"SELECT (SELECT SUM(a.id)) FROM a",
		"SELECT id FROM a GROUP BY id HAVING 1 < (SELECT COUNT(a.id) FROM a AS b)",
		"WITH q AS (SELECT UUID() AS u) SELECT q1.u = q2.u FROM q AS q1, q AS q2",
		"WITH q AS (SELECT next_id() AS u) SELECT q1.u = q2.u FROM q AS q1, q AS q2",
		"WITH q AS (SELECT test.next_id() AS u), r AS (SELECT u FROM q) SELECT * FROM r AS r1, r AS r2",
		"SELECT x.id FROM a AS x, a AS X",
		"SELECT (SELECT COUNT(*) FROM a AS X WHERE X.id < x.id) FROM a AS x",
		"UPDATE a SET body = (SELECT MAX(A.body) FROM copy.a AS A WHERE A.id = a.id)",
		"DELETE FROM a WHERE EXISTS (SELECT 1 FROM copy.a AS A WHERE A.id = a.id)",
		"INSERT INTO a (id, p) VALUES (1, NULL) AS A ON DUPLICATE KEY UPDATE id = A.id",
		"WITH A AS (SELECT 1 AS id) SELECT id FROM a",
		"INSERT INTO a SELECT * FROM a ON DUPLICATE KEY UPDATE body = VALUES(body)",
		"INSERT INTO a SET id = 1, body = CONCAT(id, 'x')",
		"INSERT INTO a (id, body) VALUES (1, id)",
		"SELECT !!id FROM a",
		"SELECT id FROM a WHERE (@n := @n + 1) < 3",
		"SELECT @n := id FROM a WHERE id > @n",
		"SELECT @n := @n + 1 AS n FROM a ORDER BY n",
		"SELECT @n := @n + 1 FROM a GROUP BY body",
		"SELECT @n := @n + 1 FROM a JOIN a AS b USING (id) ORDER BY b.body",
		"SELECT SUM(@n := id) FROM a",
		"SELECT (SELECT @n := @n + 1) FROM a",
		"SELECT 1 + @n := 2",
		"SELECT 1 AS k FROM a GROUP BY k WITH ROLLUP",
		"SELECT NOW() < FROM_DAYS(1)",
		"SELECT id FROM a WHERE MATCH (body) AGAINST ('word')",
		"SELECT id FROM a WHERE MBRCONTAINS(p, p)",
	} {
		client.RequireError(query, sqlerror.NotSupportedYet)
	}
	client.MustExecute("SET sql_mode = 'PIPES_AS_CONCAT'")
	client.RequireError("SELECT 1 ^ 2 || 3", sqlerror.NotSupportedYet)
}
