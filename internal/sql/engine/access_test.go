package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// columnSamples holds, for each type, literals to store and further literals to compare with.
var columnSamples = []struct{ columnType, stored, probes string }{
	{"TINYINT", "-128|-1|0|1|2|127", "1.5|-0.5|300|-300|'1'|'1x'|1e0|1.5e0"},
	{"BIGINT UNSIGNED", "0|1|9007199254740993|18446744073709551615", "-1|0.5|9007199254740992|'9007199254740993'|1e19|99999999999999999999"},
	{"DECIMAL(5,2)", "-999.99|-1.01|0|1|1.01|999.99", "1.005|1.015|1000|-1000|'1.01'|1.01e0|1"},
	{"DOUBLE", "-1e300|-0.1|0|0.1|1|1e300", "0.10000000000000001|'0.1'|2"},
	{"FLOAT", "-0.1|0|0.1|0.5|16777216", "16777217|1e39|-1e39"},
	{"VARCHAR(4)", "''|'a'|'A'|'a '|'ab'|'á'|'ss'|'ß'|'b'|'a%'", "'aaaaaaa'|'AB'|0|_binary'a'|BINARY 'A'|BINARY 'ss'"},
	{"VARCHAR(4) COLLATE utf8mb4_general_ci", `''|'a'|'A'|'a '|'a\t'|'ab'|'b'|'я'`, "'a    '|'a' COLLATE utf8mb4_bin"},
	{"CHAR(3) CHARACTER SET latin1", "''|'a'|'A'|'é'|'ab'|'z'", "'a '|'e'"},
	{"VARBINARY(4)", "''|'a'|'A'|0x6100|0x61ff|0xff", "'aaaaaa'|0x00"},
	{"CHAR(3)", "''|'a'|'A'|'ab'", "'a '|' '|'abcd'"},
	{"BINARY(2)", "''|'a'|'ab'|'a '", "0x6100|0x610000"},
	{"DATE", "'1000-01-01'|'2024-02-29'|'2024-03-01'", "'2024-02-29 12:00:00'|20240229|'2024-3-1'"},
	{"DATETIME(1)", "'2024-01-01'|'2024-01-01 00:00:00.5'|'9999-12-31 23:59:59'", "'2024-01-01 00:00:00.55'|'2024-01-01 00:00:00.45'"},
	{"TIMESTAMP", "'1971-01-01'|'2024-01-01'|'2038-01-01'", "'1960-01-01'|'2040-01-01'|'2024-01-01 00:00:00.5'"},
	{"TIME", "'-838:59:59'|'-00:00:01'|'00:00:00'|'12:00:00'", "'12:00:00.4'|'00:00:00.6'"},
	{"YEAR", "0|1901|2024|2155", "1900|3000|2024.5"},
	{"ENUM('z','a','m')", "'z'|'a'|'m'", "'A'|'q'|''|2"},
	{"BIT(4)", "0|1|15", "16|-1|1.5"},
}

type conditionGenerator struct {
	*rand.Rand
	// literals holds the operands for the columns a and b.
	literals [2][]string
}

func pick(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func (g conditionGenerator) generate(depth int) string {
	if depth > 0 && g.IntN(3) > 0 {
		return "(" + g.generate(depth-1) + pick(g.Rand, " AND ", " AND ", " OR ") + g.generate(depth-1) + ")"
	}
	index := g.IntN(2)
	column, getLiteral := "ab"[index:index+1], func() string { return pick(g.Rand, g.literals[index]...) }
	operator := pick(g.Rand, "=", "=", "<", "<=", ">", ">=", "<=>", "<>")
	switch g.IntN(9) {
	case 0:
		return fmt.Sprintf("%s %s (%s, %s, %s)", column, pick(g.Rand, "IN", "IN", "NOT IN"), getLiteral(), getLiteral(), getLiteral())
	case 1:
		return fmt.Sprintf("%s BETWEEN %s AND %s", column, getLiteral(), getLiteral())
	case 2:
		return column + pick(g.Rand, " IS NULL", " IS NOT NULL", " LIKE 'a%'", " LIKE 'a %'", " LIKE 's_'", " LIKE '%'", " LIKE 'a!%' ESCAPE '!'", " LIKE 'sss' ESCAPE 's'")
	case 3:
		return fmt.Sprintf("(a, b) %s (%s, %s)", operator, pick(g.Rand, g.literals[0]...), pick(g.Rand, g.literals[1]...))
	case 4:
		return fmt.Sprintf("%s %s %s", getLiteral(), operator, column)
	}
	return fmt.Sprintf("%s %s %s", column, operator, getLiteral())
}

// TestIndexRangesAgreeWithFullScan compares a table read through its index with the same table read without it.
func TestIndexRangesAgreeWithFullScan(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	client.MustExecute("SET time_zone = '+02:00'")
	random := rand.New(rand.NewPCG(1, 2))
	nonEmptyCount := 0
	for round := range 3 * len(columnSamples) {
		first, second := columnSamples[round%len(columnSamples)], columnSamples[random.IntN(len(columnSamples))]
		prefix := ""
		// As in MySQL, a prefix index misses the equality of 'ss' and 'ß', so the default collation gets none.
		if strings.Contains(first.columnType, "VAR") && first.columnType != "VARCHAR(4)" && round >= 2*len(columnSamples) {
			prefix = "(1)"
		}
		definition := fmt.Sprintf("(id INT AUTO_INCREMENT PRIMARY KEY, a %s NULL, b %s NULL, KEY k (a%s %s, b %s))",
			first.columnType, second.columnType, prefix, pick(random, "ASC", "DESC"), pick(random, "ASC", "DESC"))
		var rows []string
		for a := range strings.SplitSeq(first.stored+"|NULL", "|") {
			for b := range strings.SplitSeq(second.stored+"|NULL", "|") {
				rows = append(rows, "("+a+","+b+")")
			}
		}
		client.MustExecute("DROP TABLE IF EXISTS t; CREATE TABLE t " + definition + "; INSERT INTO t (a, b) VALUES " + strings.Join(rows, ","))
		generator := conditionGenerator{random, [2][]string{
			strings.Split(first.stored+"|NULL|"+first.probes, "|"), strings.Split(second.stored+"|NULL|"+second.probes, "|"),
		}}
		for range 60 {
			direction := pick(random, "", " DESC")
			rest := " WHERE " + generator.generate(2) + " ORDER BY " + pick(random, "a"+direction+", b"+pick(random, "", " DESC")+", ", "b"+direction+", ", "") + "id" + direction
			scanned, err := client.Run(t.Context(), "SELECT id, a, b FROM t IGNORE INDEX (k)"+rest)
			if err != nil {
				require.Regexp(t, "1235.*(list of mixed types|more precise bound)", err.Error())
				continue
			}
			expected := scanned.String()
			require.Equal(t, expected, client.MustExecute("SELECT id, a, b FROM t FORCE INDEX (k)"+rest).String(), "%s%s", definition, rest)
			if expected != "" {
				nonEmptyCount++
			}
		}
	}
	require.Greater(t, nonEmptyCount, 1000)
}

func TestPlansUseIndexes(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	client.MustExecute(`CREATE TABLE digits (n INT PRIMARY KEY);
		INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
		CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR(20), KEY name (name), KEY lowered ((LOWER(name))));
		CREATE TABLE orders (id INT PRIMARY KEY, customer INT, status INT, created DATETIME,
			KEY customer (customer, created), KEY status (status), KEY created (created));
		CREATE VIEW numbers AS SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n AS n FROM digits a, digits b, digits c, digits d;
		INSERT INTO customers SELECT n, CONCAT('name', n) FROM numbers WHERE n < 1000;
		INSERT INTO orders SELECT n, n % 1000, n % 2, '2024-01-01' + INTERVAL n MINUTE FROM numbers;
		CREATE VIEW recent AS SELECT id, customer AS buyer FROM orders;
		CREATE VIEW named AS SELECT o.id, UPPER(c.name) AS name FROM orders o JOIN customers c ON c.id = o.customer;
		CREATE VIEW totals AS SELECT customer, SUM(status) AS total FROM orders GROUP BY customer;
		ANALYZE TABLE orders`)
	for _, test := range []struct{ query, expected, unexpected string }{
		{"SELECT * FROM orders WHERE status = 1 AND customer = 5", "[customer]", "full scan"},
		{"SELECT * FROM orders WHERE customer = 5 ORDER BY created DESC LIMIT 3", "[customer reverse]", "TopN"},
		{"SELECT * FROM orders WHERE status = 1 ORDER BY created LIMIT 3", "[created full scan]", "TopN"},
		{"SELECT * FROM orders WHERE status = 1 ORDER BY id LIMIT 3", "index", "TopN"},
		{"SELECT * FROM orders WHERE created > '2020-01-01'", "[PRIMARY full scan]", "Sort"},
		{"SELECT * FROM orders WHERE created > '2024-01-07 22:00:00' - INTERVAL 1 MINUTE", "[created]", "full scan"},
		{"SELECT id AS x FROM orders WHERE (id > 5 OR id = 5 AND status > 0) AND id < 90 ORDER BY x LIMIT 9 OFFSET 2", "[PRIMARY]", "TopN"},
		{"SELECT MAX(created) FROM orders WHERE customer = 7", "[customer reverse first of each group]", "full scan"},
		{"SELECT MIN(id), MAX(created) FROM orders", "PRIMARY first of each group", "full scan"},
		{"SELECT DISTINCT status FROM orders", "[status first of each group]", "full scan"},
		{"SELECT customer, COUNT(*) FROM orders GROUP BY customer ORDER BY customer DESC LIMIT 3", "[customer full scan reverse]", "TopN"},
		{"SELECT * FROM orders WHERE customer = 5 OR id = 7", "[customer,PRIMARY]", "full scan"},
		{"SELECT * FROM named ORDER BY id DESC LIMIT 3", "LookupJoin", "TopN"},
		{"SELECT * FROM orders o LEFT JOIN named n ON n.id = o.id + 1 WHERE o.customer = 5", "ForEachKey", "full scan"},
		{"SELECT * FROM orders WHERE (5 IS NULL OR id = 5) AND (NULL IS NULL OR status = NULL)", "[PRIMARY]", "full scan"},
		{"SELECT * FROM orders WHERE customer = COALESCE(5, customer)", "[customer]", "full scan"},
		{"SELECT * FROM orders WHERE status NOT IN (0, 1)", "[status]", "full scan"},
		{"SELECT * FROM (SELECT customer, ROW_NUMBER() OVER (PARTITION BY customer) FROM orders) d WHERE customer = 5", "[customer]", "full scan"},
		{"SELECT id FROM orders WHERE created > '2024-01-07 12:00:00' ORDER BY id LIMIT 1", "Speculation", "Sort"},
		{"SELECT * FROM customers WHERE id IN (SELECT customer FROM orders WHERE id < 5) ORDER BY id DESC LIMIT 20", "LookupJoin", "full scan"},
		{"SELECT * FROM customers WHERE name = BINARY 'name5'", "[name]", "full scan"},
		{"SELECT * FROM customers WHERE name LIKE 'name12%' ESCAPE '!'", "[name]", "full scan"},
		{"SELECT c.id FROM customers c LEFT JOIN orders o ON o.customer = c.id WHERE o.id IS NULL", "Anti", "Left"},
		{"SELECT * FROM customers WHERE LOWER(name) = LOWER('Name5')", "[lowered]", "full scan"},
		{"SELECT * FROM totals WHERE customer = 5", "[customer]", "full scan"},
		{"SELECT * FROM customers c JOIN totals t ON t.customer = c.id WHERE c.name = 'name5'", "ForEachKey", "full scan"},
		{"SELECT * FROM (SELECT id FROM orders UNION SELECT id FROM customers) u WHERE id = 5", "[PRIMARY]", "full scan"},
		{"SELECT * FROM customers c, orders o WHERE c.id = o.customer AND c.id = 1 OR c.id = o.customer AND c.id = 2", "[customer]", "full scan"},
		{"SELECT * FROM customers WHERE name LIKE 'name12%'", "[name]", "full scan"},
		{"SELECT * FROM orders o JOIN customers c ON c.id = o.customer WHERE c.name = 'name5'", "[name]", "full scan"},
		{"SELECT * FROM customers c JOIN orders o ON c.id = o.customer WHERE o.id = 5", "LookupJoin", "full scan"},
		{"SELECT * FROM customers c LEFT JOIN orders o ON c.id = o.customer WHERE c.id IN (1, 2)", "[customer]", "full scan"},
		{"SELECT * FROM customers c JOIN orders o ON c.id = o.customer ORDER BY o.created DESC LIMIT 5", "[created full scan reverse]", "TopN"},
		{"SELECT (SELECT COUNT(*) FROM orders WHERE customer = c.id) FROM customers c WHERE id < 5", "[customer]", "full scan"},
		{"SELECT * FROM customers c WHERE id < 5 AND EXISTS (SELECT 1 FROM orders WHERE customer = c.id)", "[customer]", "full scan"},
		{"SELECT * FROM orders WHERE customer IN (SELECT id FROM customers WHERE name = 'name5')", "[customer]", "full scan"},
		{"SELECT * FROM orders WHERE id = (SELECT MAX(id) FROM orders)", "[PRIMARY]", "[PRIMARY full scan]"},
		{"SELECT o.id FROM orders o JOIN (SELECT MAX(id) - 9 AS first FROM orders) r ON o.id >= r.first ORDER BY o.id LIMIT 500", "LookupJoin", "TopN"},
		{"SELECT * FROM orders WHERE id = LAST_INSERT_ID()", "[PRIMARY]", "full scan"},
		{"SELECT * FROM orders WHERE id = LAST_INSERT_ID() AND LAST_INSERT_ID(id + 1)", "full scan", "[PRIMARY]"},
		{"SELECT * FROM recent WHERE buyer = 5", "[customer]", "full scan"},
		{"SELECT * FROM customers c JOIN recent r ON r.buyer = c.id WHERE c.id = 5", "[customer]", "full scan"},
		{"SELECT * FROM (SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer) d WHERE d.id = 5", "LookupJoin", "full scan"},
		{"SELECT * FROM customers c LEFT JOIN orders o ON c.id = o.customer WHERE o.id = 5", "LookupJoin", "full scan"},
		{"SELECT COUNT(*) FROM customers c JOIN orders o ON c.id = o.id + 1", "Join", "InnerJoin"},
		{"UPDATE orders SET status = 1 WHERE customer = 5 ORDER BY created LIMIT 1", "[customer]", "TopN"},
		{"UPDATE orders o JOIN customers c ON c.id = o.customer SET o.status = 1 WHERE c.name = 'name5'", "[name]", "full scan"},
		{"DELETE FROM orders WHERE customer IN (SELECT id FROM customers WHERE name = 'name5')", "[customer]", "full scan"},
		{"DELETE FROM orders WHERE id IN (SELECT id FROM (SELECT id FROM orders WHERE customer = 5) x)", "[PRIMARY]", "full scan"},
	} {
		t.Run(test.query, func(t *testing.T) {
			plan := client.MustExecute("EXPLAIN FORMAT=TREE " + test.query).String()
			if !strings.Contains(plan, test.expected) || strings.Contains(plan, test.unexpected) {
				t.Errorf("expected %s and no %s in:\n%s", test.expected, test.unexpected, plan)
			}
		})
	}
}
