package engine_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/logentry"
)

// indexedExpressions are expressions over the table of newExpressionTable, with operands to compare them with.
var indexedExpressions = []struct{ text, probes string }{
	{"n * 2 + m", "-1|0|1.5|2.25|'3'|3e0|1e30"},
	{"ABS(n)", "-1|0|1|1.5|'2'|99999999999999999999"},
	{"ROUND(m)", "0|1|2.5"},
	{"n MOD 2", "-1|0|1"},
	{"FLOOR(n / 2)", "-1|0|1"},
	{"SQRT(n)", "0|1|1.5"},
	{"CONCAT(s, '-', n)", "'a-1'|'A-1'|'b'|''|_binary'a-1'|0"},
	{"LEFT(s, 1) COLLATE utf8mb4_bin", "'a'|'A'|'a '|'a' COLLATE utf8mb4_bin"},
	{"LOWER(s)", "'a'|'AB'|''"},
	{"UNHEX(MD5(s))", "UNHEX(MD5('a'))|0x80|''"},
	{"DATE(at)", "'2024-02-29'|'2024-02-29 12:00:00'|20240301"},
	{"YEAR(at)", "2024|24|0|2024.5"},
	{"DATEDIFF(at, '2024-01-01')", "59|60|0"},
	{"INSTR(s, 'b')", "0|1|2"},
	{"TIME(at)", "TIME '12:00:00'|TIME '00:00:00'"},
	{"COALESCE(at, TIMESTAMP '2030-01-01 00:00:00')", "'2030-01-01'|'2024-02-29 12:00:00.5'"},
	{"IF(n > 0, s, NULL)", "'a'|'b'"},
	{"CAST(j ->> '$.k' AS CHAR(8))", "'a'|'1'|'null'"},
	{"CAST(j -> '$.k' AS SIGNED)", "0|1|2.5"},
	{"JSON_VALUE(j, '$.k')", "'a'|'1'|'A'"},
}

// newExpressionTable returns a client of a table t, some of whose dates are zero if hasZeroDates. Their keys are unknown.
func newExpressionTable(t *testing.T, random *rand.Rand, hasZeroDates bool) *enginetest.Client {
	client := enginetest.Start(t).Connect(t)
	dates := []string{"NULL", "'2024-02-29 12:00:00'", "'2024-03-01'", "'1999-12-31 23:59:59'"}
	if hasZeroDates {
		dates = append(dates, "'0000-00-00'")
	}
	rows := make([]string, 60)
	for i := range rows {
		rows[i] = fmt.Sprintf(`(%d, %s, %s, %s, %s, '{"k": %s}')`, i, pick(random, "NULL", "-1", "0", "1", "2"), pick(random, "NULL", "0.25", "1.5"),
			pick(random, "NULL", "''", "'a'", "'A'", "'ab'", "'b'"), pick(random, dates...), pick(random, `"a"`, `"A"`, "1", "2.5", "null"))
	}
	client.MustExecute("SET sql_mode = ''; CREATE TABLE t (id INT PRIMARY KEY, n INT, m DECIMAL(5, 2), s VARCHAR(4), at DATETIME, j JSON)")
	client.MustExecute("INSERT INTO t VALUES " + strings.Join(rows, ","))
	return client
}

func TestFunctionalIndexAgreesWithFullScan(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for _, hasZeroDates := range []bool{false, true} {
		client := newExpressionTable(t, random, hasZeroDates)
		for _, first := range indexedExpressions {
			second := indexedExpressions[random.IntN(len(indexedExpressions))]
			// The generator's columns a and b stand for the two expressions.
			expand := func(text string) string {
				return regexp.MustCompile(`'[^']*'|\b[ab]\b`).ReplaceAllStringFunc(text, func(match string) string {
					return cmp.Or(map[string]string{"a": "(" + first.text + ")", "b": "(" + second.text + ")"}[match], match)
				})
			}
			client.MustExecute(expand("SET sql_mode = ''; CREATE INDEX k ON t (a " + pick(random, "ASC", "DESC") + ", b)"))
			client.MustExecute("UPDATE t SET n = 1 - n, s = REVERSE(s), j = JSON_SET(j, '$.other', id) WHERE id % 3 = " + pick(random, "0", "1", "2"))
			client.MustExecute("SET sql_mode = " + pick(random, "''", "DEFAULT"))
			require.Regexp(t, `\bk\b`, client.MustExecute(expand("EXPLAIN FORMAT=TREE SELECT id FROM t FORCE INDEX (k) WHERE a IS NULL")).String())
			require.NotContains(t, client.MustExecute(expand("EXPLAIN FORMAT=TREE SELECT id FROM t ORDER BY a DESC LIMIT 1")).String(), "Sort")
			generator := conditionGenerator{random, [2][]string{strings.Split(first.probes+"|NULL", "|"), strings.Split(second.probes+"|NULL", "|")}}
			for range 30 {
				for _, query := range []string{
					"SELECT id FROM t %s WHERE " + generator.generate(2) + " ORDER BY id",
					"SELECT a <= " + pick(random, generator.literals[0]...) + " FROM t %s WHERE " + generator.generate(0) + " ORDER BY a" + pick(random, "", " DESC") + " LIMIT 9",
				} {
					read := func(hint string) string {
						return client.MustExecute(expand(strings.Replace(query, "%s", hint, 1))).String()
					}
					require.Equal(t, read("IGNORE INDEX (k)"), read("FORCE INDEX (k)"), expand(query))
				}
			}
			client.RequireRows("CHECK TABLE t", "test.t,check,status,OK")
			client.MustExecute("DROP INDEX k ON t")
		}
	}
}

func TestFunctionalIndexIsUsedOnlyWhereTheSessionComputesItsKeys(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP, n INT, KEY by_day ((DATE(at))), KEY by_third ((n / 3)), KEY by_digits ((HEX(n))))")
	client.MustExecute("INSERT INTO t VALUES (1, '2024-01-01 23:00:00', 10)")
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE SELECT id FROM t WHERE DATE(at) = '2024-01-01'").String(), "by_day")
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE SELECT id FROM (SELECT id, HEX(n) AS digits FROM t) d WHERE digits = 'a'").String(), "by_digits")
	client.RequireRows("SELECT id FROM t FORCE INDEX (by_third) WHERE n / 3 > 3.3333", "1")
	client.MustExecute("SET time_zone = '+02:00', collation_connection = utf8mb4_bin")
	client.RequireRows("SELECT id FROM t FORCE INDEX (by_day) WHERE DATE(at) = '2024-01-02'", "1")
	client.RequireRows("SELECT id FROM t FORCE INDEX (by_digits) WHERE HEX(n) < 'a'", "1")
	client.RequireError("CREATE UNIQUE INDEX one_a_day ON t ((DATE(at)))", sqlerror.NotSupportedYet)
}

func TestIndexOnCastServesUnquotedJSON(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, j JSON, KEY by_name ((CAST(j ->> '$' AS CHAR(3)) COLLATE utf8mb4_bin)))")
	client.MustExecute(`INSERT IGNORE INTO t VALUES (1, '"abce"'), (2, '"abcd"'), (3, '"abc"'), (4, '"ABC"')`)
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE SELECT id FROM t WHERE j ->> '$' = 'abcd'").String(), "by_name")
	client.RequireRows("SELECT id FROM t WHERE j ->> '$' = 'abcd'", "2")
	client.RequireRows("SELECT id FROM t FORCE INDEX (by_name) WHERE j ->> '$' > 'abc' ORDER BY j ->> '$'", "2; 1")
}

func TestIndexStoredWithoutEntriesIsNotRead(t *testing.T) {
	testEngine := enginetest.Start(t)
	client := testEngine.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1)")
	// Earlier releases stored this definition for CREATE INDEX.
	epoch, err := testEngine.Pipeline.Epoch()
	require.NoError(t, err)
	schema := epoch.State().Catalog
	table := *schema.Table("test", "t")
	table.DeclaredIndexes = []*catalog.Index{{Name: "by_next", Kind: catalog.IndexFunctional, Ordinal: 1, Parts: []catalog.IndexPart{{Expression: "(`n` + 1)"}}}}
	table.Version++
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, PutTables: []*catalog.Table{&table}}}))

	const lookup = "SELECT id FROM t FORCE INDEX (by_next) WHERE n + 1 = 2"
	for _, statement := range []string{"INSERT INTO t VALUES (2, 2)", "ALTER TABLE t ADD other INT"} {
		client.MustExecute(statement)
		client.RequireRows(lookup, "1")
		require.NotContains(t, client.MustExecute("EXPLAIN FORMAT=TREE "+lookup).String(), "by_next")
	}
	client.MustExecute("ALTER TABLE t DROP INDEX by_next, ADD INDEX by_next ((n + 1))")
	client.RequireRows(lookup, "1")
	require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE "+lookup).String(), "by_next")
}

func TestFunctionalIndexIsBuiltBesideWriters(t *testing.T) {
	testEngine := enginetest.Start(t)
	client, writer := testEngine.Connect(t), testEngine.Connect(t)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
	client.MustExecute("INSERT INTO t WITH RECURSIVE c (n) AS (SELECT 0 UNION SELECT n + 1 FROM c WHERE n < 99) SELECT x.n * 100 + y.n, x.n, y.n FROM c x, c y")
	built := make(chan error, 1)
	go func() {
		_, err := client.Run(t.Context(), "CREATE UNIQUE INDEX k ON t ((a * 100 + b))")
		built <- err
	}()
	writeCount := 0
	for ; len(built) == 0 && writeCount < 10000; writeCount++ {
		writer.MustExecute(fmt.Sprint("UPDATE t SET b = b + 10000 WHERE id = ", writeCount))
	}
	require.NoError(t, <-built)
	client.RequireRows("SELECT COUNT(*) FROM t FORCE INDEX (k) WHERE a * 100 + b >= 10000", fmt.Sprint(writeCount))
	client.RequireRows("CHECK TABLE t", "test.t,check,status,OK")
}

func TestFunctionalIndexFollowsChangesOfItsColumns(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (unused INT, id INT PRIMARY KEY, a DECIMAL(5, 1), b INT, UNIQUE total ((a + b))); INSERT INTO t VALUES (0, 1, 1.4, 1), (0, 2, 1.6, 1)")
	client.MustExecute("ALTER TABLE t DROP unused, MODIFY b INT FIRST; INSERT INTO t VALUES (5, 3, 5)")
	client.RequireRows("SELECT id FROM t FORCE INDEX (total) WHERE a + b IN (2.4, 10)", "1; 3")
	client.MustExecute("ALTER TABLE t MODIFY a INT")
	client.RequireRows("SELECT id FROM t FORCE INDEX (total) WHERE a + b = 3", "2")
	client.RequireError("UPDATE t SET b = 2 WHERE id = 1", sqlerror.DuplicateEntry)
	client.RequireRows("CHECK TABLE t", "test.t,check,status,OK")
}

func TestUniqueFunctionalIndexRefusesAnUnknownKey(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("SET sql_mode = ''; CREATE TABLE t (at DATETIME); INSERT INTO t VALUES (0), (0)")
	client.RequireError("CREATE UNIQUE INDEX k ON t ((DATE(at)))", sqlerror.NotSupportedYet)
	client.MustExecute("DELETE FROM t; CREATE UNIQUE INDEX k ON t ((DATE(at)))")
	client.RequireError("INSERT INTO t VALUES (0)", sqlerror.NotSupportedYet)
}
