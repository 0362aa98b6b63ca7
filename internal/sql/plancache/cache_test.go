package plancache

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/parser"
)

func findValues(cache *Statements, text string) (Instance[string], bool) {
	return FindInstance(cache, text, parser.Mode{}, func(literal ast.Literal) string { return literal.Value })
}

func TestStatementsShareTree(t *testing.T) {
	for _, testCase := range []struct{ first, second, parameters string }{
		{"SELECT a FROM t WHERE id = 1 AND b LIKE 'x'", "/* c */ SELECT a FROM t WHERE id = -22 AND b LIKE 'it''s' -- c", "-22 it's"},
		{"SELECT /* 1 */ a FROM t LIMIT 10 OFFSET 0", "SELECT # 2\n a FROM t LIMIT 10 OFFSET 30; DO 1", "30"},
		{"SELECT a FROM t WHERE id IN (1,2,3,4,5,6) AND b = 1", "SELECT a FROM t WHERE id IN (9, -8, 7, 6, 5) AND b = 2", "9 -8 7 6 5 5 2"},
		{"SELECT a FROM t WHERE (a, b) IN ((1, 'x')) OR c IN (1, 'x', d)", "SELECT a FROM t WHERE (a, b) IN ((2, 'y')) OR c IN (3, 'z', d)", "2 y 3 z"},
		{
			"WITH q AS (SELECT a FROM t WHERE b = 1) SELECT (SELECT c FROM u WHERE d = 2) FROM q JOIN v ON e = 3 HAVING COUNT(*) > 4",
			"WITH q AS (SELECT a FROM t WHERE b = 5) SELECT (SELECT c FROM u WHERE d = 6) FROM q JOIN v ON e = 7 HAVING COUNT(*) > 8", "5 6 7 8",
		},
		{"UPDATE t SET a = a -1.5 WHERE id = UUID_TO_BIN('x', 1)", "UPDATE t SET a = a -2.25 WHERE id = UUID_TO_BIN('y', 1)", "2.25 y"},
		{"UPDATE t SET j = JSON_SET(j, '$.a', 1, '$.b', JSON_OBJECT('k', 'x'))", "UPDATE t SET j = JSON_SET(j, '$.a', 22, '$.b', JSON_OBJECT('k', 'y'))", "22 y"},
		{"INSERT t VALUES (1, _binary'a', 0x41, 1e0, NULL)", "INSERT t VALUES (9223372036854775807, _binary 'b', x'42', 2e1, NULL)", "9223372036854775807 b B 2e1"},
	} {
		cache := NewStatements(1 << 20)
		first, _ := findValues(cache, testCase.first)
		second, ok := findValues(cache, testCase.second)
		require.True(t, ok, testCase.second)
		assert.Same(t, first.Statement, second.Statement, testCase.second)
		assert.Equal(t, testCase.parameters, strings.Join(second.Parameters, " "))
		assert.Len(t, second.Parameters, second.ParameterCount)
	}
}

func TestLiteralThatIsMoreThanValueHasOwnTree(t *testing.T) {
	for _, format := range []string{
		"SELECT %d", "SELECT a FROM t ORDER BY %d", "SELECT a FROM t LIMIT %d", "SELECT a > 1 AS k FROM t GROUP BY a > %d",
		"SELECT a FROM t WHERE b = ROUND(c, -%d)", "SELECT a FROM t WHERE b = CAST(c AS CHAR(%d))", "SELECT a FROM t WHERE b = DATE '2020-01-0%d'",
		"SELECT a FROM t WHERE b = '%d' 'x'", "SELECT a FROM t WHERE b = 'x' '%d'", "SELECT a FROM t WHERE b = _latin1'%d'",
		"SELECT a FROM t WHERE b = '%d' COLLATE x", "SELECT a FROM t WHERE b = @%d", "SELECT a FROM t WHERE b = 1844674407370955161%d",
		"SELECT a FROM t WHERE b = {d '2020-01-0%d'}", "SELECT /*+ MAX_EXECUTION_TIME(%d) */ a FROM t", "SELECT a IN (1, 2, 3, 4, %d) AS k FROM t",
		"SELECT * FROM (SELECT a /* %d */ + b FROM t) d", "SELECT *, (SELECT a FROM u WHERE b = %d) FROM t",
		"SELECT (SELECT a FROM u WHERE b = %d) UNION SELECT 1",
	} {
		cache := NewStatements(1 << 20)
		first, _ := findValues(cache, fmt.Sprintf(format, 1))
		second, ok := findValues(cache, fmt.Sprintf(format, 2))
		require.True(t, ok, format)
		assert.NotSame(t, first.Statement, second.Statement, format)
		repeated, _ := findValues(cache, fmt.Sprintf(format, 1))
		assert.Same(t, first.Statement, repeated.Statement, format)
	}
}

func TestInvalidStatementMatchesNoShape(t *testing.T) {
	cache := NewStatements(1 << 20)
	_, ok := findValues(cache, "SELECT a FROM t WHERE b IN (0x01, 0x02) LIMIT 1, 2")
	require.True(t, ok)
	for _, ending := range []string{
		"(0x01 0x02) LIMIT 1, 2", "(0x01, 0x02,) LIMIT 1, 2", "(,0x01, 0x02) LIMIT 1, 2", "(0x01,, 0x02) LIMIT 1, 2", "(0x01, x'2') LIMIT 1, 2",
		"(0x01, 0x02) LIMIT -1, 2", "(0x01, 0x02) LIMIT ?, 2", "(0x01, 0x02) LIMIT 1, 2 /*", "(0x01, 0x02) LIMIT 1, 2 /*! x */",
	} {
		_, ok := findValues(cache, "SELECT a FROM t WHERE b IN "+ending)
		assert.False(t, ok, ending)
	}
}

type sizedPlan int

func (p sizedPlan) GetSize() int { return int(p) }

func TestCachesAreBoundedInBytes(t *testing.T) {
	const maxBytes = 100_000
	statements, plans := NewStatements(maxBytes), NewPlans[int, sizedPlan](maxBytes)
	for i := range 1000 {
		findValues(statements, fmt.Sprintf("SELECT %d FROM t WHERE a = '%s'", i, strings.Repeat("x", i)))
		plans.Add(i%100, sizedPlan(i), func(sizedPlan) bool { return false })
	}
	assert.InDelta(t, 0.75*maxBytes, statements.GetSize(), 0.25*maxBytes)
	assert.InDelta(t, 0.75*maxBytes, plans.GetSize(), 0.25*maxBytes)
}
