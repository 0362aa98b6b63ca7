package sqlengine_test

import (
	"testing"

	"github.com/transload/transload/internal/sqlengine/sqlenginetest"
	"github.com/transload/transload/internal/sqlerror"
)

func TestQueriesThatWouldDifferFromMySQLAreRefused(t *testing.T) {
	client := sqlenginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE a (id INT PRIMARY KEY, body TEXT, p POINT NOT NULL, FULLTEXT (body), SPATIAL (p))")
	for _, query := range []string{
		"SELECT (SELECT SUM(a.id)) FROM a",
		"SELECT id FROM a GROUP BY id HAVING 1 < (SELECT COUNT(a.id) FROM a AS b)",
		"WITH q AS (SELECT UUID() AS u) SELECT q1.u = q2.u FROM q AS q1, q AS q2",
		"SELECT id FROM a WHERE MATCH (body) AGAINST ('word')",
		"SELECT id FROM a WHERE MBRCONTAINS(p, p)",
	} {
		client.RequireError(query, sqlerror.NotSupportedYet)
	}
}
