//go:build mysql

package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func repeatFormat(count int, format, separator string) string {
	texts := make([]string, count)
	for i := range texts {
		texts[i] = strings.ReplaceAll(format, "#", fmt.Sprint(i))
	}
	return strings.Join(texts, separator)
}

// TestLargeInputs covers the statements for which a hash table, a stored result or a partial decoding replaces the general evaluation.
func TestLargeInputs(t *testing.T) {
	s, counts := startServers(t).openSession(t, "large_inputs"), &tally{}
	s.prepare(`CREATE TABLE t (id INT PRIMARY KEY, a INT, u BIGINT UNSIGNED, m DECIMAL(6,2), s VARCHAR(9), p VARCHAR(9) COLLATE latin1_swedish_ci, d DATE, j JSON,
		body TEXT, code VARCHAR(9) COLLATE utf8mb4_bin AS (j->>'$.code'), KEY (code))`,
		"INSERT INTO t (id, a, u, m, s, p, d, j, body) VALUES "+repeatFormat(90, `(#, NULLIF(# % 31, 3), 9007199254740992 + #, NULLIF(# % 9, 4) / 4,
			ELT(# % 5, 'k#', 'K#', 'ḱ#', 'k# '), ELT(# % 4, 'k#', 'K# ', 'x'), '2024-01-01' + INTERVAL NULLIF(# % 40, 5) DAY,
			IF(# = 8, NULL, JSON_OBJECT('code', 'c#', 'list', JSON_ARRAY(#, JSON_OBJECT('x', # / 2), NULL))), REPEAT('é#', #))`, ", "),
		"CREATE VIEW totals AS SELECT a, SUM(m) / 3 AS total, COUNT(*) AS n FROM t GROUP BY a",
		"CREATE TABLE listed (s VARCHAR(9), d DATE) PARTITION BY LIST COLUMNS (s, d) (PARTITION p0 VALUES IN ("+repeatFormat(600, "('k#', '2024-01-02')", ", ")+
			"), PARTITION p1 VALUES IN ((NULL, '2024-01-01'), ('x', NULL)))")
	statements := []string{
		"INSERT INTO listed VALUES " + repeatFormat(40, "('K#', '2024-1-2')", ", ") + ", (NULL, 20240101), ('X', NULL)",
		"INSERT INTO listed VALUES " + repeatFormat(40, "('k#', '2024-01-02')", ", ") + ", ('k1 ', '2024-01-02')",
		"INSERT INTO listed VALUES " + repeatFormat(40, "('k#', '2024-01-02')", ", ") + ", (NULL, NULL)",
		"SELECT * FROM listed PARTITION (p1)",
		"SELECT 1.00 EXCEPT SELECT 1 UNION SELECT 'a'", "SELECT 'a' UNION SELECT 1.00 INTERSECT SELECT 1", "(SELECT 1.00 UNION SELECT 1) INTERSECT SELECT '1'",
		"SELECT JSON_KEYS(j), JSON_TYPE(j), JSON_LENGTH(j), JSON_DEPTH(j), JSON_SEARCH(j, 'all', 'c1%'), JSON_SEARCH(JSON_ARRAY(j, j), 'all', 'c1%'), JSON_SEARCH(JSON_ARRAY(j, j), 'one', '%') FROM t",
		"SELECT id, x.* FROM t, JSON_TABLE(JSON_ARRAY(id * 3 - 100), '$[*]' COLUMNS (a TINYINT PATH '$', b TINYINT UNSIGNED PATH '$[0]', c BIGINT PATH '$[1]')) x",
		"SELECT " + strings.Repeat("(", 500) + "a" + strings.Repeat(" + id)", 500) + " AS total FROM t",
		"SELECT MD5(REGEXP_REPLACE(REPEAT('<p>Some words of an article.</p>', 10000), '<[^>]+>', '')) AS digest",
		"SELECT REGEXP_LIKE(CONCAT(REPEAT('a', 40), 'b'), '^(a+)+$')",
		"SELECT id, (SELECT SUM(total) FROM totals WHERE totals.a < t.a), (SELECT total FROM totals WHERE totals.a = t.a + 1) FROM t",
		"SELECT id FROM t WHERE EXISTS (SELECT 1 FROM totals WHERE n = t.a AND total > 0.5) OR id = 1",
		"WITH g AS (SELECT d, AVG(m) AS x, MAX(id) AS y FROM t GROUP BY d) SELECT g.x * 1000, h.y FROM g LEFT JOIN g h ON h.d = g.d + INTERVAL 1 DAY WHERE g.y > 60",
		"WITH RECURSIVE r AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM r WHERE i < 9) SELECT x.i, y.i FROM r x JOIN r y ON y.i = 2 * x.i",
		"SELECT id FROM t WHERE j->>'$.code' IN ('c7', 'C9') OR j->>'$.code' IS NULL",
		"SELECT j->'$.list[1].x', j->'$.list[last]', j->'$.code[0]', j->'$.list[*].x', JSON_LENGTH(j, '$.list'), JSON_CONTAINS(j, '7', '$.list'), JSON_VALUE(j, '$.list[0]') FROM t",
		"SELECT x.id, y.j->>'$.code', y.j->'$.list[0]' = 7, y.j IS NULL, LEFT(y.body, 3), LENGTH(y.body) FROM t x LEFT JOIN t y ON y.id = x.a ORDER BY x.m, x.id",
		`SELECT t.table_name, c.column_name FROM information_schema.tables t JOIN information_schema.columns c USING (table_schema, table_name)
			WHERE t.table_schema IN ('large_inputs', 'LARGE_INPUTS') AND t.table_name LIKE 't%'`,
		"SELECT COUNT(*) FROM information_schema.statistics WHERE index_schema = _latin1'large_inputs ' AND table_name NOT IN ('T', 'listed')",
	}
	for columns, member := range map[string]string{
		"a, s": "(#, 'k#')", "a, p": "('#', 'k#')", "u, id": "(9007199254740992 + #, #)", "m, a": "(# / 4, #)", "d, a": "(DATE '2024-01-01' + INTERVAL # DAY, #)",
	} {
		for _, extra := range []string{"", ", (NULL, NULL)"} {
			list := "(" + columns + ") IN (" + repeatFormat(30, member, ", ") + extra + ")"
			statements = append(statements, "SELECT id, "+list+" AS is_member FROM t", "SELECT id FROM t WHERE NOT "+list)
		}
	}
	for _, pair := range [][2]string{{"a", "a"}, {"a", "m"}, {"u", "u"}, {"s", "s"}, {"p", "p"}, {"d", "d"}} {
		for _, operator := range []string{"> ALL", "<= ALL", "< ANY", ">= ANY", "= ALL", "<> ANY"} {
			for _, members := range []string{"id IN (1, 2, 6)", "id < 8", "id < 0"} {
				statements = append(statements, fmt.Sprintf("SELECT id, %s %s (SELECT %s FROM t WHERE %s) FROM t", pair[0], operator, pair[1], members))
			}
		}
	}
	for _, operands := range [][4]string{{"a", "id", "u", "m"}, {"s", "'K1'", "s", "code COLLATE utf8mb4_0900_ai_ci"}, {"m", "a", "p", "d"}, {"d", "d", "TIMESTAMP(d)", "NULL"}} {
		for _, form := range []string{"%s UNION %s UNION %s UNION %s", "%s UNION ALL %s UNION %s UNION ALL %s", "%s UNION %s UNION ALL %s UNION %s", "%s UNION %s EXCEPT %s UNION %s",
			"%s UNION %s INTERSECT %s UNION %s", "%s UNION (%s UNION (%s UNION ALL %s))"} {
			chain := fmt.Sprintf(form, "SELECT "+operands[0]+" AS x FROM t", "SELECT "+operands[1]+" FROM t", "SELECT "+operands[2]+" FROM t", "SELECT "+operands[3]+" FROM t")
			statements = append(statements, chain, "SELECT * FROM ("+chain+") d WHERE x IN (SELECT * FROM ("+chain+") e)")
		}
	}
	for _, statement := range statements {
		expected, actual := s.run(statement)
		require.False(t, counts.add("", statement, expected, actual), "%s: %s", statement, actual.message)
	}
	counts.report(t)
}
