package engine_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

var planQueryTemplates = []string{
	"SELECT DISTINCT {key} FROM t WHERE {filter}",
	"SELECT DISTINCT a, b FROM t WHERE {filter} ORDER BY a{direction}, b{direction} LIMIT 7",
	"SELECT {key} AS k, {extreme}, {extreme} FROM t WHERE {filter} GROUP BY k",
	"SELECT a, {extreme} FROM t GROUP BY a ORDER BY a{direction} LIMIT 3",
	"SELECT {extreme}, {extreme} FROM t WHERE {filter}",
	"SELECT a, b, COUNT(*), SUM(c) FROM t WHERE {filter} GROUP BY a, b HAVING COUNT(*) > 1 ORDER BY a{direction}, b{direction} LIMIT 9",
	"SELECT COUNT(*), SUM(c), SUM(id) FROM t WHERE s = {text} AND {filter}",
	"SELECT id, HEX(s), b FROM t IGNORE INDEX (c) WHERE c {operator} {number} AND {filter}",
	"SELECT HEX(s), c FROM t WHERE s = {text} AND c < {number}",
	"SELECT id, HEX(s) FROM t WHERE {point} OR {point} OR {point} AND {filter}",
	"SELECT u.id, (SELECT {extreme} FROM t WHERE a = u.b AND {filter}) FROM t u WHERE u.id < 6",
	"SELECT u.id, COUNT(*), SUM(t.c) FROM t u JOIN t ON t.s = u.s WHERE u.id = {number} GROUP BY u.id",
	"SELECT u.id, d.* FROM t u {join} (SELECT c, COUNT(*) AS n, MAX(b) AS m FROM t WHERE {filter} GROUP BY c{limit}) d ON d.c = u.b WHERE u.id < 4",
	"SELECT u.id, d.id, HEX(d.s) FROM t u {join} (SELECT x.id, y.s FROM t x {join} t y ON y.id = x.c{limit}) d ON d.id = u.c WHERE u.id < {number}",
	"SELECT u.id, HEX(d.s) FROM t u JOIN (SELECT s, c, id + 1 AS next FROM t{limit}) d ON d.s = u.s AND d.c = u.c WHERE u.id = {number}",
	"SELECT n FROM (SELECT s, COUNT(*) AS n FROM t GROUP BY s{limit}) d WHERE s = {text}",
	"SELECT * FROM (SELECT c, b FROM t UNION{all} SELECT id, a FROM t WHERE {filter}{limit}) d WHERE c {operator} {number}",
	"SELECT * FROM (SELECT x.id, y.c + 1 AS c FROM t x JOIN t y ON y.id = x.c{limit}) d ORDER BY id{direction} LIMIT 5",
	"SELECT x.id, y.id FROM t x, t y WHERE x.id < 40 AND y.id < 90 AND (x.c = y.c AND x.a = {small} AND y.b > {small} OR y.c = x.c AND x.b = {small})",
	"SELECT id FROM t u WHERE id < {small} AND (b {not}IN (SELECT {key} FROM t WHERE {filter}) OR a = 1)",
	"SELECT id FROM t WHERE ({constant}{opaque} IS NULL OR {point}) AND ({constant}{opaque} = 1 AND {filter} OR {point})",
	"SELECT id FROM t WHERE IF({constant}{opaque}, {point}, {filter}) AND c = COALESCE({constant}{opaque}, c)",
	"SELECT * FROM (SELECT id, a, c, ROW_NUMBER() OVER (PARTITION BY {key}, c ORDER BY id) AS n, SUM(b) OVER (PARTITION BY c) AS m FROM t{limit}) d WHERE c {operator} {small} AND a > 1 AND n < 3",
	"SELECT id, n FROM (SELECT id, s, COUNT(*) OVER (PARTITION BY s) AS n FROM t{limit}) d WHERE {binary}s = {text} AND id < 20",
	"SELECT COUNT(*) FROM t WHERE {binary}s <> {text}",
	"SELECT UPPER(s), COUNT(*){text sum} FROM t GROUP BY s",
	"SELECT a, b, COUNT(*) FROM t WHERE {filter} GROUP BY a, b",
	"SELECT id, a, HEX(s) FROM t WHERE {filter} ORDER BY c + 0{direction}, id LIMIT 2, 3",
	"SELECT u.id, t.a FROM t u LEFT JOIN t ON t.c = u.id AND t.b = {small} WHERE t.id{opaque u} IS NULL AND u.id < 30",
	"SELECT COUNT(DISTINCT {key}) FROM t WHERE {filter}",
	"SELECT id FROM t WHERE c = {number} AND id {operator} {number}0 ORDER BY id{direction}",
	"SELECT id FROM t WHERE batch = {batch} ORDER BY id{direction} LIMIT 1, 2",
	"SELECT {extreme} FROM t WHERE batch = {batch}",
	"SELECT id FROM t u WHERE id < 60 AND ({not}EXISTS (SELECT 1 FROM t WHERE t.c = u.id AND t.b {operator} u.b AND {filter} LIMIT 1)){opaque} ORDER BY id{direction} LIMIT 4",
	"SELECT id FROM t WHERE (id IN (SELECT c FROM t WHERE {point})){opaque} ORDER BY id{direction} LIMIT 2",
	"SELECT id FROM t WHERE {membership} OR {membership} OR {point}",
	"SELECT id FROM t WHERE {filter} AND ({membership} OR NOT ({membership}) AND {point}) ORDER BY id{direction} LIMIT 5",
	"SELECT id, HEX(s) FROM t WHERE s = {text} AND c IN ({members}) OR s = {text} AND c {not}IN ({members})",
	"SELECT COUNT(*), {extreme} FROM t WHERE b = {small} AND (c IN ({members}) OR c IN ({members}))",
	"SELECT u.id, t.id FROM t u {join} t ON t.b = u.b AND (t.c IN ({members}) OR t.id IN ({members})) WHERE u.id < 4",
	"SELECT id FROM t WHERE (c = {number} AND {filter} OR c IS NULL AND {filter} OR {point}) ORDER BY id{direction} LIMIT {small}, {small}",
	"SELECT id, a, HEX(s) FROM t WHERE batch IN ({batch}, {batch}) AND {filter} ORDER BY c{direction}, id{direction} LIMIT {small}, 3",
	"SELECT id FROM t FORCE INDEX (a) WHERE (a IN ({small}, {small}) OR a {operator} {small}) AND {filter} ORDER BY b{direction}, id{direction} LIMIT 4",
	"SELECT c FROM t FORCE INDEX (s) WHERE s IN ({text}, {text}) AND c + 0 > {number} ORDER BY c{direction} LIMIT {small}, 2",
}

// barriers keep the planner from rewriting the reference query. They are empty in the tested one.
var barriers = map[string]string{"{limit}": " LIMIT 99999", "{opaque}": " + 0 * id", "{opaque u}": " + 0 * u.id"}

var planQueryChoices = map[string][]string{
	"key": {"a", "a", "b", "c"}, "direction": {"", " DESC"}, "join": {"JOIN", "LEFT JOIN"}, "all": {"", " ALL"}, "not": {"", "NOT "},
	"extreme":  {"MIN(b)", "MAX(b)", "MIN(c)", "MAX(c)", "MIN(id)", "MAX(id)", "MAX(a)"},
	"operator": {"=", "=", "<", "<=>"}, "text": {"'x'", "'X'", "'ý'", "'z'", "'none'"},
	"point": {"id = {number}", "c = {number}", "c IN ({number}, {number})", "a = {small} AND b = {small}", "c IS NULL"},
	"filter": {"TRUE", "TRUE", "TRUE", "a = {small}", "a > {small}", "a IN ({small}, {small})", "b {operator} {small}", "b IS NULL", "id % 7 = {small}",
		"a = {small} AND b = {small}", "a IS NULL", "c > {number}", "a <> {small}", "b NOT IN ({small}, {small})", "a = {small} AND b IS NOT NULL"},
	"membership": {"id IN ({members})", "c IN ({members})", "b IN ({members})", "s IN (SELECT s FROM t WHERE id = {number}) AND c < {number}"},
	"members": {"SELECT c FROM t WHERE id IN ({number}, {number}, {number})", "SELECT {key} FROM t WHERE c = {number}", "SELECT id FROM t WHERE {point}",
		"SELECT c FROM t WHERE id = -1", "SELECT id / 2 FROM t WHERE id = {number}", "SELECT {number} UNION SELECT NULL UNION SELECT 9999999999"},
	"text sum": {"", ", SUM(ASCII(s))"}, "constant": {"NULL", "0", "1"}, "binary": {"", "BINARY "}, "batch": {"0", "1", "7", "14"},
}

var planIndexHint = regexp.MustCompile(`(IGNORE|FORCE) INDEX \(\w+\)`)

var planQuerySymbol = regexp.MustCompile(`\{[a-z ]+\}`)

// expandPlanQuery leaves the barriers in place.
func expandPlanQuery(random *rand.Rand, template string) string {
	return planQuerySymbol.ReplaceAllStringFunc(template, func(symbol string) string {
		switch name := strings.Trim(symbol, "{}"); name {
		case "limit", "opaque", "opaque u":
			return symbol
		case "small", "number":
			return strconv.Itoa(random.IntN(map[string]int{"small": 6, "number": 200}[name]))
		default:
			return expandPlanQuery(random, pick(random, planQueryChoices[name]...))
		}
	})
}

const (
	planTableColumns = "CREATE TABLE t (id INT NOT NULL, a INT, b INT, c INT, s VARCHAR(3), batch INT"
	planTableIndexes = ", PRIMARY KEY (id), KEY (a, b DESC), KEY (c), KEY (s, c), KEY (b DESC, c), KEY (batch, c))"
)

// generatePlanRows returns an INSERT in which batch ascends with id.
func generatePlanRows(random *rand.Rand) string {
	generateValue := func(count int) string {
		return pick(random, "NULL", strconv.Itoa(random.IntN(count)), strconv.Itoa(random.IntN(count)))
	}
	var rows []string
	for id := range 1500 {
		rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s, %s, %d)", id, generateValue(5), generateValue(6), generateValue(200), pick(random, "'x'", "'X'", "'y'", "'Z'", "NULL"), id/100))
	}
	return "INSERT INTO t VALUES " + strings.Join(rows, ",")
}

func listPlanRows(client *enginetest.Client, query string) []string {
	rows := strings.Split(client.MustExecute(query).String(), "; ")
	if !strings.Contains(query, "ORDER BY") || strings.Contains(query, " OVER ") {
		slices.Sort(rows)
	}
	return rows
}

// TestIndexPlansAgreeWithScans runs each query on a table with indexes, and on one without any, with barriers.
func TestIndexPlansAgreeWithScans(t *testing.T) {
	t.Parallel()
	engine, random := enginetest.Start(t), rand.New(rand.NewPCG(3, 4))
	indexed, scanned := engine.Connect(t), engine.Connect(t)
	insert := generatePlanRows(random)
	indexed.MustExecute(planTableColumns + planTableIndexes)
	scanned.MustExecute("CREATE DATABASE scanned; USE scanned; " + planTableColumns + ")")
	for _, client := range []*enginetest.Client{indexed, scanned} {
		client.MustExecute(insert)
		// The scans also merge the changes of their own transaction.
		client.MustExecute("BEGIN; UPDATE t SET b = 9, c = 300 WHERE id % 97 = 3 OR c = 7; DELETE FROM t WHERE c = 8 OR id = 9")
	}
	var plans strings.Builder
	for round := range 25 * len(planQueryTemplates) {
		template := expandPlanQuery(random, planQueryTemplates[round%len(planQueryTemplates)])
		query := planQuerySymbol.ReplaceAllString(template, "")
		reference := planQuerySymbol.ReplaceAllStringFunc(planIndexHint.ReplaceAllString(template, ""), func(symbol string) string { return barriers[symbol] })
		indexed.MustExecute("EXPLAIN " + query)
		plan := indexed.MustExecute("EXPLAIN FORMAT=TREE " + query).String()
		plans.WriteString(plan)
		if round < 2*len(planQueryTemplates) {
			require.Regexp(t, `^.* loops=1\)\n`, indexed.MustExecute("EXPLAIN ANALYZE "+query).String(), query)
		}
		require.Equal(t, listPlanRows(scanned, reference), listPlanRows(indexed, query), "%s\n%s", query, plan)
	}
	for _, method := range []string{"first of each group", "reverse first of each group", "ForEachKey", "skip scan", ",PRIMARY", "Speculation", "SemiLookupJoin", "reverse limit per range"} {
		require.Greater(t, strings.Count(plans.String(), method), 2, method)
	}
}

func TestSubqueriesUnderOrUseIndexes(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(planTableColumns + planTableIndexes + "; " + generatePlanRows(rand.New(rand.NewPCG(7, 8))))
	const query = "EXPLAIN FORMAT=TREE SELECT a FROM t WHERE c IN (SELECT b FROM t WHERE id = 1) OR id IN (SELECT b FROM t WHERE %s)"
	require.Contains(t, client.MustExecute(fmt.Sprintf(query, "c = 5")).String(), "[c,PRIMARY]")
	require.NotContains(t, client.MustExecute(fmt.Sprintf(query, "id > 5")).String(), "[c,PRIMARY]")
	// No row reaches the subquery, which would overflow.
	client.RequireRows("SELECT id FROM t WHERE id = 3 OR a = 99 AND id IN (SELECT id + 9223372036854775807 FROM t WHERE id = 1)", "3")
}

// TestDeeplyNestedQueriesEnd has shapes whose planning or execution could take exponential time.
func TestDeeplyNestedQueriesEnd(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (a INT, b INT, KEY (b)); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4)")
	for _, level := range []string{
		"SELECT a FROM t WHERE a IN (%s)",
		"SELECT b AS a FROM t WHERE b IN (%s)",
		"SELECT b AS a FROM t WHERE a = 0 OR b IN (%s)",
		"SELECT b AS a FROM t WHERE b = 0 OR b IN (%s)",
		"SELECT t.b AS a FROM t JOIN (%s) d ON d.a = t.b GROUP BY t.b",
		"SELECT d.a FROM t LEFT JOIN (%s) d ON d.a = t.b",
		"SELECT a + a - a AS a FROM (%s) d WHERE a > 0",
	} {
		t.Run(level, func(*testing.T) {
			query := "SELECT a FROM t"
			for range 40 {
				query = fmt.Sprintf(level, query)
			}
			client.RequireRows("SELECT SUM(a) FROM ("+query+") d", "10")
		})
	}
}

// TestSessionsRunPlansConcurrently lets the race detector see plans with every kind of operator run in several sessions at once.
func TestSessionsRunPlansConcurrently(t *testing.T) {
	engine, random := enginetest.Start(t), rand.New(rand.NewPCG(5, 6))
	client := engine.Connect(t)
	client.MustExecute(planTableColumns + planTableIndexes + "; " + generatePlanRows(random))
	for _, template := range append(slices.Clip(planQueryTemplates),
		"WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT c FROM r JOIN t ON t.id = r.n) SELECT n FROM r EXCEPT SELECT (SELECT MAX(a) FROM t)",
		"SELECT a, GROUP_CONCAT(DISTINCT j.v) FROM t, JSON_TABLE(JSON_ARRAY(b), '$[*]' COLUMNS (v INT PATH '$')) j GROUP BY a WITH ROLLUP",
		`SELECT id FROM t WHERE JSON_CONTAINS(CAST('[1, 2]' AS JSON), CAST(c AS JSON)) AND s REGEXP 'x' AND s LIKE 'x%'`) {
		query := planQuerySymbol.ReplaceAllString(expandPlanQuery(random, template), "")
		run := func(session *enginetest.Client) string {
			result, err := session.Run(t.Context(), query)
			assert.NoError(t, err, query)
			return result.String()
		}
		expected := run(client)
		var sessions sync.WaitGroup
		for range 4 {
			session := engine.Connect(t)
			sessions.Go(func() {
				assert.ElementsMatch(t, strings.Split(expected, "; "), strings.Split(run(session), "; "), query)
			})
		}
		sessions.Wait()
	}
}
