package engine_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// The tests of this file cover inputs whose cost must not grow faster than their size. test/differential compares them with MySQL.

func joinFormatted(count int, separator string, format func(index int) string) string {
	texts := make([]string, count)
	for i := range texts {
		texts[i] = format(i)
	}
	return strings.Join(texts, separator)
}

// comparedColumns has, for each column of the table v, its type, its values, and further constants to compare it with.
var comparedColumns = []struct{ name, definition, values, constants string }{
	{"i", "INT", "1;2;3;-1;0", "'2';2.0;3e0;'1x';7;8;9"},
	{"u", "BIGINT UNSIGNED", "1;9007199254740992;9007199254740993;18446744073709551615", "'9007199254740993';-1;'1';5;6"},
	{"m", "DECIMAL(5,2)", "1;1.5;2.25;0", "'1.5';1.50;2.25e0;2.251;4"},
	{"r", "DOUBLE(5,2)", "1;1.5;2.25;0", "1.501;'1.5';4"},
	{"s", "VARCHAR(5) COLLATE utf8mb4_0900_ai_ci", "'a';'A';'á';'a ';'b';'1'", "'B';'z';'A' COLLATE utf8mb4_bin;1;_latin1'b'"},
	{"p", "VARCHAR(5) COLLATE latin1_swedish_ci", "'a';'A';'a ';'b';''", "'B  ';'z';BINARY 'a'"},
	{"e", "ENUM('x','b','a')", "'x';'b';'a'", "'A';2;'z'"},
	{"d", "DATE", "'2024-01-01';'2024-01-02';'2024-02-29'", "20240101;'2024-1-2';'2024-01-01 10:00:00';DATE '2024-02-29'"},
	{"t", "DATETIME(1)", "'2024-01-01';'2024-01-01 10:00:00.5'", "'2024-01-01 10:00:00.50';20240101000000;'2025-01-01'"},
	{"y", "YEAR", "2001;2024;1970", "1;24;'2024';70"},
}

func startWithComparedColumns(t *testing.T, random *rand.Rand) *enginetest.Client {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE v (id INT PRIMARY KEY, " + joinFormatted(len(comparedColumns), ", ", func(i int) string {
		return comparedColumns[i].name + " " + comparedColumns[i].definition
	}) + ")")
	client.MustExecute("INSERT INTO v VALUES " + joinFormatted(80, ", ", func(id int) string {
		return fmt.Sprintf("(%d, %s)", id, joinFormatted(len(comparedColumns), ", ", func(i int) string {
			return pick(random, strings.Split(comparedColumns[i].values+";NULL", ";")...)
		}))
	}))
	return client
}

// requireSameOutcome reports whether both queries succeed.
func requireSameOutcome(t *testing.T, client *enginetest.Client, reference, query string) bool {
	expected, expectedErr := client.Run(t.Context(), reference)
	actual, err := client.Run(t.Context(), query)
	require.Equal(t, expectedErr == nil, err == nil, "%s: expected error %v, actual %v", query, expectedErr, err)
	if err == nil {
		require.Equal(t, expected.String(), actual.String(), query)
	}
	return err == nil
}

func TestHashedDisjunctionsAgreeWithShortOnes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	client, successCount := startWithComparedColumns(t, random), 0
	for range 400 {
		first, second := comparedColumns[random.IntN(len(comparedColumns))], comparedColumns[random.IntN(len(comparedColumns))]
		pickConstant := func(values, others string) string {
			if random.IntN(8) == 0 {
				values = others + ";NULL"
			}
			return pick(random, strings.Split(values, ";")[1:]...)
		}
		form := pick(random, "row", "%s = %s AND %s = %s", "%s <=> %s AND %s <=> %s", "%[2]s = %[1]s AND %[3]s <=> %[4]s")
		var halves [2][]string
		for i := range 28 {
			a, b := pickConstant(first.values, first.constants), pickConstant(second.values, second.constants)
			alternative := fmt.Sprintf("(%s, %s)", a, b)
			if form != "row" {
				alternative = fmt.Sprintf(form, first.name, a, second.name, b)
			}
			halves[i%2] = append(halves[i%2], alternative)
		}
		format := func(alternatives []string) string {
			if form == "row" {
				return fmt.Sprintf("(%s, %s) IN (%s)", first.name, second.name, strings.Join(alternatives, ", "))
			}
			return strings.Join(alternatives, " OR ")
		}
		if requireSameOutcome(t, client, fmt.Sprintf("SELECT COALESCE(%s) OR COALESCE(%s) FROM v", format(halves[0]), format(halves[1])),
			fmt.Sprintf("SELECT %s FROM v", format(append(halves[0], halves[1]...)))) {
			successCount++
		}
	}
	require.Greater(t, successCount, 300)
}

func TestExtremeMembersAgreeWithCorrelatedSubqueries(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	client, successCount := startWithComparedColumns(t, random), 0
	for range 600 {
		tested, member := comparedColumns[random.IntN(len(comparedColumns))].name, comparedColumns[random.IntN(len(comparedColumns))].name
		firstID := random.IntN(80)
		query := fmt.Sprintf("SELECT %s %s %s (SELECT w.%s FROM v w WHERE w.id >= %d AND w.id < %d%%s) FROM v", pick(random, tested, member),
			pick(random, "<", "<=", ">", ">=", "<>", "="), pick(random, "ANY", "ALL"), member, firstID, firstID+random.IntN(6))
		if requireSameOutcome(t, client, fmt.Sprintf(query, " AND v.id >= 0"), fmt.Sprintf(query, "")) {
			successCount++
		}
	}
	require.Greater(t, successCount, 400)
}

var scannedRowsPattern = regexp.MustCompile(`-> Table payments .*loops=(\d+)\)`)

// countPaymentScans returns how often query starts to read the table payments.
func countPaymentScans(t *testing.T, client *enginetest.Client, query string) (scanCount int) {
	plan := client.MustExecute("EXPLAIN ANALYZE " + query).String()
	for _, match := range scannedRowsPattern.FindAllStringSubmatch(plan, -1) {
		count, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		scanCount = max(scanCount, count)
	}
	require.Positive(t, scanCount, plan)
	return scanCount
}

func TestGroupedTablesAreComputedOnce(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE payments (id INT PRIMARY KEY, customer INT, shop INT, amount DECIMAL(6,2), KEY (shop)); INSERT INTO payments VALUES " +
		joinFormatted(3000, ", ", func(i int) string { return fmt.Sprintf("(%d, %d, %d, %d / 7)", i, i%20, i%500, i) }))
	const groups = "SELECT customer, SUM(amount) AS total, COUNT(*) AS n FROM payments GROUP BY customer"
	client.MustExecute("CREATE TABLE stored_totals " + groups + "; CREATE VIEW viewed_totals AS " + groups)
	for _, query := range []string{
		"SELECT customer, (SELECT COUNT(*) FROM totals b WHERE b.total > a.total) FROM stored_totals a ORDER BY 1",
		"SELECT customer, (SELECT SUM(n) FROM totals b WHERE b.customer < a.customer AND b.customer > 3) FROM stored_totals a ORDER BY 1",
		"SELECT customer, (SELECT total FROM totals b WHERE b.customer = a.customer + 1) FROM stored_totals a ORDER BY 1",
		"SELECT a.n, b.total FROM totals a LEFT JOIN totals b ON b.customer = a.customer + 1 WHERE a.total > (SELECT AVG(total) FROM totals) ORDER BY 2",
		`SELECT * FROM (WITH RECURSIVE r AS (SELECT customer, total FROM totals WHERE customer = 1 UNION ALL
			SELECT t.customer, t.total + r.total FROM r JOIN totals t ON t.customer = r.customer + 1) SELECT * FROM r) d ORDER BY 1`,
	} {
		reference := "WITH totals AS (SELECT * FROM stored_totals) " + query
		require.True(t, requireSameOutcome(t, client, reference, "WITH totals AS ("+groups+") "+query))
		require.Equal(t, 1, countPaymentScans(t, client, "WITH totals AS ("+groups+") "+query), query)
		viewQuery := strings.ReplaceAll(query, " totals", " viewed_totals")
		require.True(t, requireSameOutcome(t, client, reference, viewQuery))
		require.Equal(t, 1, countPaymentScans(t, client, viewQuery), viewQuery)
	}
	const shops = "WITH shops AS (SELECT shop, COUNT(*) AS n FROM payments GROUP BY shop) "
	for query, expected := range map[string]string{
		"SELECT a.n + b.n FROM shops a, shops b WHERE a.shop = 1 AND b.shop = 2":                   "12",
		"SELECT (SELECT n FROM shops WHERE shop = customer) FROM stored_totals WHERE customer < 2": "6; 6",
	} {
		client.RequireRows(shops+query, expected)
		require.Regexp(t, `index \[shop\] \(.*shop = `, client.MustExecute("EXPLAIN FORMAT=TREE "+shops+query).String(), "the index serves each reference")
	}
}

func TestUnionChainRemovesDuplicatesOnce(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE t (a INT PRIMARY KEY, s VARCHAR(3)); INSERT INTO t VALUES (1, 'x'), (2, 'X'), (3, NULL)")
	chain := joinFormatted(50, " UNION ", func(i int) string { return fmt.Sprintf("SELECT a + %d AS b, s FROM t", i) })
	for query, expected := range map[string]string{"SELECT COUNT(*) FROM (" + chain + ") d": "101", "SELECT COUNT(*) FROM (" + chain + ") d WHERE b > 50": "3"} {
		client.RequireRows(query, expected)
		require.Equal(t, 1, strings.Count(client.MustExecute("EXPLAIN FORMAT=TREE "+query).String(), "Distinct"))
	}
}

func TestLongListPartitionsAcceptWrites(t *testing.T) {
	engine := enginetest.Start(t)
	client := engine.Connect(t)
	client.MustExecute("CREATE TABLE t (a INT) PARTITION BY LIST (a) (PARTITION p0 VALUES IN (NULL, -1), PARTITION p1 VALUES IN (" +
		joinFormatted(21000, ", ", func(i int) string { return strconv.Itoa(2 * i) }) + "))")
	rows := joinFormatted(100, ", ", func(i int) string { return fmt.Sprintf("(%d)", 2*i) })
	client.MustExecute("INSERT INTO t VALUES " + rows + ", (NULL), (-1), (41998)")
	client.RequireError("INSERT INTO t VALUES "+rows+", (3)", 1526)
	client.RequireError("UPDATE t SET a = 42000 WHERE a = 2", 1526)
	client.RequireRows("SELECT COUNT(*) FROM t PARTITION (p1)", "101")
	allocationCount := testing.AllocsPerRun(1, func() { engine.Connect(t).MustExecute("INSERT INTO t VALUES (-1)") })
	require.Less(t, allocationCount, 10*21000.0, "a new session must not compile the values again")
}

func TestPrintedDefinitionsOfLongSumsWork(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	const termCount = 900
	client.MustExecute("CREATE TABLE t (a INT, b INT AS (a" + strings.Repeat(" + a", termCount) + "), CHECK (a" + strings.Repeat(" + 1", termCount) + " > 0))")
	client.MustExecute("CREATE VIEW v AS SELECT b, " + strings.Repeat("(", 3*termCount) + "a" + strings.Repeat(" + a)", 3*termCount) + " AS c FROM t")
	client.MustExecute("INSERT INTO t (a) VALUES (1)")
	client.RequireRows("SELECT * FROM v WHERE c > 0", "901,2701")
}

func TestRegexpTimeLimit(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.RequireRows("SELECT LENGTH(REGEXP_REPLACE(REPEAT('Some  words of an article. ', 3000), ' +', ' '))", "78000")
	client.RequireError("SELECT REGEXP_LIKE(CONCAT(REPEAT('a', 40), 'b'), '^(a+)+$')", 3699)
	client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, s MEDIUMTEXT, KEY ((LENGTH(REGEXP_REPLACE(s, ' +', ' ')))))")
	client.MustExecute("INSERT INTO t VALUES (1, REPEAT('Some  words of an article. ', 3000)), (2, 'a  b'); UPDATE t SET id = id + 2")
	client.RequireRows("SELECT id FROM t WHERE LENGTH(REGEXP_REPLACE(s, ' +', ' ')) = 78000", "3")
}

// countAllocations returns the heap allocations of one execution of query, whose plan is cached.
func countAllocations(client *enginetest.Client, query string) float64 {
	return testing.AllocsPerRun(2, func() { client.MustExecute(query) })
}

func TestInformationSchemaDescribesOnlySelectedTables(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE DATABASE many; USE many; CREATE VIEW v AS SELECT 1 AS a; " + joinFormatted(200, "; ", func(i int) string {
		return fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, %s)", i, joinFormatted(20, ", ", func(j int) string { return fmt.Sprintf("c%d INT", j) }))
	}))
	const count = "SELECT COUNT(*) FROM information_schema.columns c "
	fullCount := countAllocations(client, count)
	for query, expected := range map[string]string{
		count + "WHERE table_schema IN ('many', 'absent') AND table_name IN ('t1', 'T2', 'v')":                                    "22",
		count + "WHERE table_schema LIKE 'ma%' AND table_name LIKE 't19_'":                                                        "210",
		count + "WHERE table_name = 't1' OR CONCAT(table_schema, '.', table_name) = 'many.t2'":                                    "42",
		count + "WHERE table_schema = _latin1'many' AND table_name = _utf16 0x00740031":                                           "21",
		count + "WHERE table_schema = 'many' AND table_name = 'T1' COLLATE utf8mb4_general_ci":                                    "21",
		count + "JOIN information_schema.tables t USING (table_schema, table_name) WHERE t.table_name = 't7'":                     "21",
		"SELECT (" + count + "WHERE table_schema = t.table_schema AND table_name = t.table_name) FROM information_schema.views t": "1",
	} {
		client.RequireRows(query, expected)
		require.Less(t, countAllocations(client, query), fullCount/5, query)
	}
	require.Less(t, countAllocations(client, "SHOW TABLE STATUS LIKE 't7'"), countAllocations(client, "SHOW TABLE STATUS")/5)
}

func TestIndexOnGeneratedColumnServesItsExpression(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, body JSON, s VARCHAR(9), code VARCHAR(9) COLLATE utf8mb4_bin AS (body->>'$.code'),
		other VARCHAR(9) AS (body->>'$.other'), twice INT AS (id * 2) STORED, third INT AS (id / 3), big VARCHAR(9) AS (UPPER(s)),
		KEY (code), KEY (other), KEY (twice), KEY (third), KEY (big)); INSERT INTO t (id, body, s) VALUES (0, NULL, NULL), ` +
		joinFormatted(1000, ", ", func(i int) string { return fmt.Sprintf(`(%d, '{"code": "c%[1]d", "other": "o%[1]d"}', 's%[1]d')`, i+1) }))
	for condition, index := range map[string]string{
		"body->>'$.code' = 'c7'": "code", "body->>'$.code' IN ('c7', 'C8')": "code", "body->>'$.code' IS NULL": "code", "body->>'$.code' LIKE 'c77%'": "PRIMARY",
		"id * 2 BETWEEN 5 AND 9": "twice", "7.5 > id * 2": "twice", "UPPER(s) = 's7' OR id * 2 = 4": "big,twice",
		"body->>'$.code' = 'C7' COLLATE utf8mb4_0900_ai_ci": "PRIMARY", "body->>'$.other' = 'o7'": "PRIMARY", "id / 3 > 333.1": "PRIMARY", "id * 3 = 6": "PRIMARY",
	} {
		query := "SELECT id FROM t WHERE " + condition + " ORDER BY id + 0"
		require.True(t, requireSameOutcome(t, client, "SELECT id FROM t WHERE COALESCE("+condition+") ORDER BY id", query))
		plan := client.MustExecute("EXPLAIN FORMAT=TREE " + query).String()
		require.Equal(t, index != "PRIMARY", strings.Contains(plan, "["+index+"]") && !strings.Contains(plan, "PRIMARY"), plan)
	}
}

func TestIndexOnGeneratedColumnHidesNoRowWithAdjustedValue(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(50), n INT, body JSON, lowered VARCHAR(5) AS (LOWER(s)), next TINYINT AS (n + 1),
		twice INT AS (n * 2) STORED NOT NULL, code VARCHAR(5) COLLATE utf8mb4_bin AS (body->>'$.code'), KEY (lowered), KEY (next), KEY (twice), KEY (code));
		INSERT INTO t (id, s, n) VALUES (1, 'AB      ', 1), ` + joinFormatted(1000, ", ", func(i int) string { return fmt.Sprintf("(%d, 's%[1]d', %d)", i+10, i%100) }))
	client.MustExecute(`INSERT IGNORE INTO t (id, n, body) VALUES (2, 500, '{"code": "abcdefgh"}'), (3, NULL, NULL);
		CREATE TABLE u (n INT); INSERT INTO u VALUES (501)`)
	for condition, expectedID := range map[string]string{
		"LOWER(s) = 'ab      '": "1", "body->>'$.code' LIKE 'abcdefg%'": "2", "body->>'$.code' <=> 'abcdefgh'": "2",
		"n + 1 IN (SELECT n FROM u)": "2", "n * 2 IS NULL": "3", "n * 2 <=> NULL": "3",
	} {
		require.Equal(t, expectedID, client.MustExecute("SELECT id FROM t WHERE "+condition).String(), condition)
	}
}

func TestSortEvaluatesNoInvalidPathOfSkippedBranch(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, n INT, body JSON); INSERT INTO t VALUES (1, 1, '[1]');
		CREATE PROCEDURE select_part(path TEXT) SELECT IF(path = '', 7, JSON_EXTRACT(body, path)) FROM t ORDER BY n`)
	for _, call := range []string{"JSON_EXTRACT(body, 'a')", "JSON_KEYS(body, '$[*]')", "JSON_CONTAINS_PATH(body, 'none', '$')"} {
		require.Equal(t, "7", client.MustExecute("SELECT IF(id > 0, 7, "+call+") FROM t ORDER BY n").String(), call)
	}
	client.MustExecute("CALL select_part('')")
}

func TestLargeDocumentsAreNotDecodedOrSortedWhole(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("CREATE TABLE n (i INT PRIMARY KEY); INSERT INTO n VALUES " + joinFormatted(2000, ", ", func(i int) string { return fmt.Sprintf("(%d)", i) }))
	client.MustExecute(`CREATE TABLE d (id INT PRIMARY KEY, body JSON); INSERT INTO d SELECT 1, JSON_ARRAYAGG(JSON_ARRAY(i, REPEAT('x', 20))) FROM n;
		CREATE FUNCTION sum_elements(list JSON) RETURNS INT DETERMINISTIC BEGIN
			DECLARE i, total INT DEFAULT 0;
			WHILE i < JSON_LENGTH(list) DO SET total = total + JSON_EXTRACT(list, CONCAT('$[', i, '][0]')), i = i + 1; END WHILE;
			SET list = '[5]';
			RETURN total + JSON_EXTRACT(list, '$[0]');
		END`)
	for _, test := range []struct {
		query, expected string
		maxByteCount    uint64
	}{
		{"SELECT body->'$[1500][0]' FROM d", "1500", 300 << 10},
		{"SELECT sum_elements(body) FROM d", "1999005", 50 << 20},
		{"SELECT COUNT(*), MAX(x) FROM (SELECT i, body->>'$[last][0]' AS x FROM d, n ORDER BY -i LIMIT 1999) s", "1999,1999", 20 << 20},
	} {
		client.RequireRows(test.query, test.expected)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		client.MustExecute(test.query)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, test.maxByteCount, test.query)
	}
}
