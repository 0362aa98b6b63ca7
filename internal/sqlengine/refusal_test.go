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
	for _, query := range []string{
		"UPDATE test.a, copy.a SET copy.a.body = test.a.body WHERE test.a.id = copy.a.id",
		"DELETE copy.a FROM a JOIN copy.a USING (id)",
		"SELECT SUM(test.a.id), SUM(copy.a.id) FROM test.a, copy.a",
		"INSERT INTO copy.a SELECT * FROM a ON DUPLICATE KEY UPDATE body = test.a.body",
		"SELECT (SELECT SUM(a.id)) FROM a",
		"SELECT id FROM a GROUP BY id HAVING 1 < (SELECT COUNT(a.id) FROM a AS b)",
		"WITH q AS (SELECT UUID() AS u) SELECT q1.u = q2.u FROM q AS q1, q AS q2",
		"SELECT id FROM a WHERE MATCH (body) AGAINST ('word')",
		"SELECT id FROM a WHERE MBRCONTAINS(p, p)",
	} {
		client.RequireError(query, sqlerror.NotSupportedYet)
	}
}
