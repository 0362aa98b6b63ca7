package plancache_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/plancache"
)

var (
	testLiterals = strings.Fields(`0 1 2 -1 -0 007 127 300 2024 20240229 4294967296 999999999999999999 -99999999999999999 1.0 1.5 -1.50 .5 0.10 2. -0.0 0.1
		1.005 123456.789 '' 'a' 'A' 'b' '1' '01' '1.5' '1x' '-1' 'é' 'it''s' 'a\\b' 'x' '2024-02-29' '2024-02-30' '24-2-29' '10:00:00' '[1]' 'abcdefghijklm'
		9223372036854775807 -9223372036854775808 1e0 0.1e0 2024e0 1e30 0x31 x'61' 0x0100000000 _binary'a' _binary'1' 'a%' '_' '中'`)
	testColumns = strings.Fields("id tiny unsigned_value amount ratio name code bytes day moment duration choice flags document year_value")

	// Each @ stands for a column and each # for a literal.
	testTemplates = []string{
		"SELECT id FROM t WHERE @ = # ORDER BY id", "SELECT id FROM t WHERE @ >= # AND @ <> # ORDER BY id", "SELECT id FROM t WHERE @ BETWEEN # AND # ORDER BY id",
		"SELECT id FROM t WHERE @ IN (#, #) ORDER BY id", "SELECT id FROM t WHERE @ NOT IN (#, #) ORDER BY id", "SELECT id FROM t WHERE @ + # < # ORDER BY id",
		"SELECT id FROM t WHERE id > 0 AND # ORDER BY id", "SELECT id FROM t WHERE @ <=> # * 2 ORDER BY id", "SELECT id FROM t WHERE (@, @) = (#, #) ORDER BY id",
		"UPDATE t SET @ = # WHERE id = 1", "UPDATE t SET @ = @ - # WHERE id = 2", "UPDATE t SET name = # / 3, code = # WHERE id = 1",
		"UPDATE IGNORE t SET @ = #", "INSERT INTO t (@) VALUES (#)", "INSERT IGNORE INTO t (@) VALUES (#), (#)",
		"INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE @ = #", "DELETE FROM t WHERE @ = #",
		"SELECT id FROM t WHERE @ LIKE # ORDER BY id", "SELECT id FROM t WHERE # IS NULL OR @ = LOWER(#) ORDER BY id", "UPDATE t SET @ = UNHEX(#)",
		"SELECT (SELECT MAX(id) FROM t WHERE @ < #)", "SELECT id FROM t GROUP BY id HAVING MAX(@) >= # ORDER BY id",
		"WITH q AS (SELECT @ AS v FROM t) SELECT COUNT(v) FROM t LEFT JOIN q ON v = #", "SELECT id FROM t WHERE # BETWEEN @ AND @ ORDER BY id",
		"UPDATE t SET @ = JSON_SET('{}', '$.a', #)", "UPDATE t SET document = JSON_ARRAY(#, JSON_OBJECT('k', #)), name = JSON_TYPE(document->'$[0]')",
	}
)

// cacheBypass is an empty version comment.
const cacheBypass = " /*! */"

func connectWithRows(t *testing.T) *enginetest.Client {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY DEFAULT 9, tiny TINYINT, unsigned_value BIGINT UNSIGNED, amount DECIMAL(6,2), ratio FLOAT,
		name VARCHAR(12), code CHAR(8) CHARACTER SET latin1 COLLATE latin1_bin, bytes VARBINARY(12), day DATE, moment DATETIME(2), duration TIME,
		choice ENUM('a','1','x'), flags BIT(8), document JSON, year_value YEAR, KEY (tiny), KEY (name), KEY (amount), KEY (day), KEY (choice))`)
	client.MustExecute(`INSERT INTO t VALUES (1, 1, 1, 1.5, 0.1, 'a', 'A', '1', '2024-02-29', '2024-02-29', '10:00:00', 'a', 1, '1', 2024),
		(2, -1, 4294967296, -1.5, 1.5, '01', 'é', 'a', '2000-01-01', '2024-02-29 10:00:00.5', '00:00:01', '1', 2, '"a"', 2001)`)
	return client
}

// describeOutcome rolls the statement back after it has recorded the result, the warnings and the table.
func describeOutcome(client *enginetest.Client, execute func() (*enginetest.Result, error)) string {
	client.MustExecute("BEGIN")
	defer client.MustExecute("ROLLBACK")
	result, err := execute()
	if failure, ok := sqlerror.As(err); ok {
		return fmt.Sprint("error ", failure.Number)
	}
	hasWarnings := client.WarningCount() > 0
	return fmt.Sprintf("%s, %d affected, warnings %t, table %s", result, result.AffectedRows, hasWarnings, client.MustExecute("SELECT * FROM t ORDER BY id"))
}

func TestCachedStatementsBehaveAsTheirOriginalText(t *testing.T) {
	client := connectWithRows(t)
	random := rand.New(rand.NewPCG(1, 2))
	differenceCount := 0
	_, isShared := plancache.FindInstance(plancache.NewStatements(1<<20), "SELECT 1"+cacheBypass, parser.Mode{}, func(ast.Literal) int { return 0 })
	require.False(t, isShared)
	for range 6000 {
		text := testTemplates[random.IntN(len(testTemplates))]
		for strings.ContainsAny(text, "@#") {
			text = strings.Replace(text, "@", testColumns[random.IntN(len(testColumns))], 1)
			text = strings.Replace(text, "#", testLiterals[random.IntN(len(testLiterals))], 1)
		}
		expected := describeOutcome(client, func() (*enginetest.Result, error) { return client.Run(t.Context(), text+cacheBypass) })
		actual := describeOutcome(client, func() (*enginetest.Result, error) { return client.Run(t.Context(), text) })
		if !assert.Equal(t, expected, actual, text) {
			differenceCount++
		}
		require.Less(t, differenceCount, 25)
	}
}

func BenchmarkTextPointSelect(b *testing.B) {
	client := enginetest.Start(b).Connect(b)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, c CHAR(120)); INSERT INTO t VALUES (1, REPEAT('c', 120))")
	const text = "SELECT c FROM t WHERE id = 1"
	for name, text := range map[string]string{"cached": text, "uncached": text + cacheBypass} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				client.MustExecute(text)
			}
		})
	}
	b.Run("never repeated", func(b *testing.B) {
		b.ReportAllocs()
		for i := 0; b.Loop(); i++ {
			client.MustExecute(fmt.Sprint(text, " LIMIT ", i+1))
		}
	})
}
