package parser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
)

// parseWithoutPositions returns the tree of text without what depends on its spelling.
func parseWithoutPositions(t *testing.T, text string, mode Mode) ast.Statement {
	query, err := ParseQuery(text, mode)
	require.NoError(t, err, text)
	ast.Walk(query.Tree, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Literal:
			node.Offset = 0
		case *ast.ColumnName:
			node.Offset = 0
		case *ast.Insert:
			for _, column := range node.Columns {
				column.Offset = 0
			}
		case *ast.Select:
			for i, item := range node.Items {
				node.Items[i] = ast.SelectItem{Value: item.Value, Table: item.Table}
			}
		}
		return true
	})
	return query.Tree
}

func TestEquivalentSpellingsHaveOneTree(t *testing.T) {
	for _, testCase := range [][3]string{
		{"DO a OR b XOR c AND NOT d = e", "DO a OR (b XOR (c AND (NOT (d = e))))"},
		{"DO a | b & c << d + e * f ^ ~g", "DO a | (b & (c << (d + (e * (f ^ (~g))))))"},
		{"DO a - b - c, a = b = c, a IS NULL = b, a = b LIKE c", "DO (a - b) - c, (a = b) = c, (a IS NULL) = b, a = (b LIKE c)"},
		{"DO a BETWEEN b AND c AND d, a BETWEEN b AND c IN (1)", "DO (a BETWEEN b AND c) AND d, a BETWEEN b AND (c IN (1))"},
		{"DO !a = b, -a COLLATE x, BINARY a = b", "DO (NOT a) = b, -(a COLLATE x), (BINARY a) = b"},
		{"DO a ^ b || c", "DO a ^ (b || c)", "PIPES_AS_CONCAT"},
		{"DO NOT a BETWEEN 1 AND 2", "DO (NOT a) BETWEEN 1 AND 2", "HIGH_NOT_PRECEDENCE"},
		{"DO a + INTERVAL (1) * 2 DAY - b, INTERVAL 1 DAY + a", "DO ADDDATE(a, 1 * 2) - b, TIMESTAMPADD(SQL_TSI_DAY, 1, a)"},
		{"DO a + INTERVAL(1, 2) * 3", "DO a + ((INTERVAL(1, 2)) * 3)"},
		{"DO a NOT IN ((SELECT 1)), {d '2020-01-02'}, {fn f(a)}", "DO a <> ALL (SELECT 1), DATE '2020-01-02', F(a)"},
		{"DO ((SELECT 1) UNION (SELECT 2) LIMIT 1), ((SELECT 1) + 2)", "DO (SELECT 1 UNION SELECT 2 LIMIT 1), (SELECT 1) + 2"},
		{"DO 'a' \"b\", N'c', 0x161, b'1100001', @a.1", "DO 'ab', _utf8mb3'c', x'0161', 0x61, @`a.1`"},
		{"SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 EXCEPT TABLE t", "(SELECT 1 UNION (SELECT 2 INTERSECT SELECT 3)) EXCEPT SELECT * FROM t"},
		{"((SELECT a FROM t ORDER BY b)) LIMIT 2, 1", "SELECT a FROM t ORDER BY b LIMIT 1 OFFSET 2"},
		{"TABLE a UNION TABLE b LOCK IN SHARE MODE", "TABLE a UNION (TABLE b FOR SHARE)"},
		{"SELECT 1 FROM a JOIN b LEFT JOIN c ON x JOIN d", "SELECT 1 FROM ((a, b) LEFT JOIN c ON x) JOIN d"},
		{"SELECT 1 FROM a LEFT JOIN b JOIN c ON x ON y", "SELECT 1 FROM {OJ a LEFT OUTER JOIN (b JOIN c ON x) ON y}"},
		{"SELECT 1 FROM (((SELECT 1)) d JOIN t)", "SELECT 1 FROM (SELECT 1) AS d CROSS JOIN t"},
		{"INSERT LOW_PRIORITY t SET a = 1, b = DEFAULT", "INSERT INTO t (a, b) VALUES ROW(1, DEFAULT)"},
		{"DELETE QUICK a.*, d.b.* FROM a, d.b", "DELETE FROM a, d.b USING a, d.b"},
	} {
		mode := ParseMode(testCase[2], catalog.NameCaseSensitive)
		assert.Equal(t, parseWithoutPositions(t, testCase[1], mode), parseWithoutPositions(t, testCase[0], mode), testCase[0])
	}
	assert.NotEqual(t, parseWithoutPositions(t, "DO a - (b - c)", Mode{}), parseWithoutPositions(t, "DO a - b - c", Mode{}))
	assert.IsType(t, &ast.Parenthesized{}, parseWithoutPositions(t, "(TABLE t LIMIT 2) ORDER BY a", Mode{}))
}

func TestSyntaxErrorQuotesFirstInvalidToken(t *testing.T) {
	for _, marked := range []string{
		"SELECT a, |* FROM t", "SELECT a |rank FROM t", "SELECT 1 LIMIT 1 |UNION SELECT 2", "SELECT a IN (1) |+ 1", "SELECT a IN (|)",
		"SELECT IF(1, 2|)", "SELECT |x'1'", "SELECT 1 FROM a LEFT JOIN b |WHERE 1", "SELECT 1 LIMIT |18446744073709551616", "SELECT a = |NOT b",
		"DELETE a FROM a |LIMIT 1", "SELECT a + INTERVAL 1 |DAYS", "SELECT RANK() |FROM t", "INSERT t VALUES (1),|",
	} {
		valid, rest, _ := strings.Cut(marked, "|")
		_, _, err := Parse(valid+rest, Mode{}, nil)
		assert.ErrorContains(t, err, "near '"+rest+"' at line 1", marked)
	}
}

func TestTreeHeightIsBounded(t *testing.T) {
	const count = 2 * MaxTreeHeight
	for _, text := range []string{
		"DO " + strings.Repeat("CASE WHEN ", count), "DO " + strings.Repeat("~", count), "DO " + strings.Repeat("@a := ", count),
		"DO 1" + strings.Repeat(" BETWEEN 1 AND 1", count), "DO a" + strings.Repeat(" COLLATE x", count), "DO " + strings.Repeat("{a ", count),
		strings.Repeat("(", count), "SELECT 1 FROM " + strings.Repeat("(", count), "SELECT 1 FROM (t" + strings.Repeat(", t", count),
		"SELECT 1" + strings.Repeat(" INTERSECT SELECT 1", count), strings.Repeat("WITH a AS (", count),
		"SELECT 1 FROM JSON_TABLE(1, '$' COLUMNS (" + strings.Repeat("NESTED '$' COLUMNS (", count),
		"DO " + strings.Repeat("(", 10) + "1" + strings.Repeat(strings.Repeat("+1", count/10)+")", 10),
	} {
		_, _, err := Parse(text, Mode{}, nil)
		assert.True(t, sqlerror.HasNumber(err, sqlerror.StackOverrunNeedMore), "%.40s: %.100v", text, err)
	}
}

func formatInsert(rowCount int) string {
	rows := make([]string, rowCount)
	for i := range rows {
		rows[i] = fmt.Sprintf("(%d,-%d.25,'customer %d','2026-01-02 03:04:05',NULL)", i, i, i)
	}
	return "INSERT INTO t VALUES " + strings.Join(rows, ",")
}

func TestBulkInsertIsCheckedWithoutItsTree(t *testing.T) {
	const rowCount = 20_000
	text, reservedCount := formatInsert(rowCount), 0
	reserve := func(tokenCount int) error {
		reservedCount += tokenCount
		return nil
	}
	statement, remainder, err := Parse(text+" ON DUPLICATE KEY UPDATE a = LAST_INSERT_ID(?); DO 1", Mode{}, reserve)
	require.NoError(t, err)
	query := statement.Command.(*ast.Query)
	require.Equal(t, " DO 1", remainder)
	require.Less(t, reservedCount, 2*minBulkTokenCount)
	require.True(t, query.IsBulkInsert && query.SetsInsertID && query.ParameterCount == 1)
	rows := query.GetTree().(*ast.Insert).Rows
	require.Len(t, rows, rowCount)
	for i, row := range rows {
		require.Equal(t, fmt.Sprint("customer ", i), row[2].(*ast.Literal).Value)
	}
	_, _, err = Parse(text+",(1 2)", Mode{}, reserve)
	require.True(t, sqlerror.HasNumber(err, sqlerror.ParseError), "actual error: %v", err)
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{
		"insert": formatInsert(10_000),
		"select": "SELECT o.id, o.total, c.name FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.id = 17 AND o.status = 'new' LIMIT 1",
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if _, err := ParseQuery(text, Mode{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
