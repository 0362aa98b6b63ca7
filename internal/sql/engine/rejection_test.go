package engine_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestQueriesThatWouldDifferFromMySQLAreRefused(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE a (id INT PRIMARY KEY, body TEXT, p POINT NOT NULL, FULLTEXT (body), SPATIAL (p))")
	client.MustExecute("CREATE TABLE hidden (id INT, next INT INVISIBLE DEFAULT (id + 1))")
	client.MustExecute("CREATE VIEW sorted AS SELECT id FROM a ORDER BY body")
	client.MustExecute("CREATE TABLE typed (id INT, duration TIME, day DATE, state ENUM('z', 'a'), flags SET('z', 'a'))")
	for _, query := range []string{
		"SELECT id FROM typed WHERE id > ANY (SELECT state FROM typed)",
		"SELECT id FROM typed WHERE id <= ALL (SELECT flags FROM typed)",
		"INSERT INTO typed (duration) VALUES ((SELECT MAX(day) FROM typed AS source))",
		"SELECT @n := @n + 1 FROM a JOIN a AS b USING (id) ORDER BY b.body",
		"SELECT id FROM a ORDER BY CONVERT(body USING big5)",
		"SELECT (SELECT @n := @n + 1 FROM a LIMIT 1) FROM a",
		"SELECT 1 AS k FROM a GROUP BY k WITH ROLLUP",
		"LOAD INDEX INTO CACHE a",
		"SELECT (SELECT d.n FROM hidden GROUP BY id) FROM (SELECT id AS n FROM a) d",
		"UPDATE sorted JOIN hidden USING (id) SET sorted.id = 1",
		"INSERT INTO a (id) VALUES (1) ON DUPLICATE KEY UPDATE id = (SELECT VALUES(id) FROM hidden, hidden AS h)",
		"CREATE FUNCTION f RETURNS STRING SONAME 'f.so'",
		"SELECT id FROM a WHERE MBRCONTAINS(p, p)",
	} {
		client.RequireError(query, sqlerror.NotSupportedYet)
	}
	client.MustExecute("PREPARE s FROM 'SELECT * FROM sorted'; EXECUTE s; CREATE TEMPORARY TABLE sorted (id INT)")
	client.RequireError("EXECUTE s", sqlerror.NotSupportedYet)
}

func TestDocumentedExamplesAreRefused(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/sql-compatibility.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sql( refused)?\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, blocks)
	client := enginetest.Start(t).Connect(t)
	for _, block := range blocks {
		for line := range strings.Lines(block[2]) {
			if statement, _, _ := strings.Cut(line, ";"); block[1] == "" {
				client.MustExecute(statement)
			} else {
				client.RequireError(statement, sqlerror.NotSupportedYet)
			}
		}
	}
}
