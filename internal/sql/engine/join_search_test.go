package engine_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

var scannedTablePattern = regexp.MustCompile(`-> Table (\w+)`)

func getJoinOrder(client *enginetest.Client, statement string) string {
	var names []string
	tree := client.MustExecute("EXPLAIN FORMAT=TREE " + statement).String()
	for _, match := range scannedTablePattern.FindAllStringSubmatch(tree, -1) {
		names = append(names, match[1])
	}
	return strings.Join(names, " ")
}

func TestJoinHintsOrderOnlyPlainReads(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	for _, name := range []string{"a", "b", "c"} {
		client.MustExecute("CREATE TABLE " + name + " (id INT PRIMARY KEY, k INT) SELECT i AS id, i AS k FROM n")
	}
	const tables = " a.k, b.k, c.k FROM a, b, c WHERE a.id = b.k AND b.id = c.k AND c.id = 7"
	for statement, expected := range map[string]string{
		"SELECT" + tables:                                                                                              "c b a",
		"SELECT STRAIGHT_JOIN" + tables:                                                                                "a b c",
		"SELECT /*+ JOIN_FIXED_ORDER() */" + tables:                                                                    "a b c",
		"SELECT /*+ join_order(b, `a`, c) */" + tables:                                                                 "b a c",
		"SELECT /*+ JOIN_PREFIX(a, c) */" + tables:                                                                     "a c b",
		"SELECT /*+ JOIN_SUFFIX(a, b) */" + tables:                                                                     "c a b",
		"SELECT /*+ JOIN_ORDER(a, b, unknown) */" + tables:                                                             "c b a",
		"SELECT /*+ JOIN_ORDER(a, b, c) JOIN_ORDER(c, b, a) */" + tables:                                               "c b a",
		"SELECT STRAIGHT_JOIN" + tables + " FOR UPDATE":                                                                "c b a",
		"SELECT a.k, b.k, 7 FROM a STRAIGHT_JOIN b ON a.id = b.k WHERE b.id = 7":                                       "a b",
		"SELECT /*+ JOIN_ORDER(b, a) */ a.k, b.k, 7 FROM a LEFT JOIN b ON b.id = a.k WHERE a.id = 7":                   "a b",
		"SELECT STRAIGHT_JOIN a.k, b.k, 7 FROM a RIGHT JOIN b ON a.id = b.k WHERE b.id = 7":                            "b a",
		"SELECT STRAIGHT_JOIN d.k, e.k, 7 FROM (SELECT * FROM a) d, (SELECT * FROM b) e WHERE d.id = e.k AND e.id = 7": "a b",
	} {
		require.Equal(t, expected, getJoinOrder(client, statement), statement)
		client.RequireRows(statement, "7,7,7")
	}
}

func TestSerializableReadIgnoresTheHintsOfACachedPlan(t *testing.T) {
	engine := enginetest.Start(t)
	reader, writer := engine.Connect(t), engine.Connect(t)
	createSequence(reader)
	const query = "SELECT a.i FROM n a STRAIGHT_JOIN n b ON a.i = b.i + 1 WHERE b.i = 7"
	for range 3 {
		reader.RequireRows(query, "8")
	}
	reader.MustExecute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN")
	reader.RequireRows(query, "8")
	writer.RequireRows("SELECT i FROM n WHERE i = 500 FOR UPDATE NOWAIT", "500")
}

func createReportTables(client *enginetest.Client) {
	createSequence(client)
	client.MustExecute(`CREATE TABLE sale (id INT PRIMARY KEY, buyer_id INT, seller_id INT, state CHAR(1))
		SELECT a.i * 90 + b.i AS id, NULLIF(a.i * b.i % 1100, 5) AS buyer_id, (a.i + b.i * b.i) % 900 AS seller_id, IF(b.i = 7, 'r', 'c') AS state
		FROM n a, n b WHERE b.i <= 90;
		CREATE TABLE buyer (id INT PRIMARY KEY, region INT) SELECT i AS id, i % 5 AS region FROM n;
		CREATE TABLE seller (id INT PRIMARY KEY, region INT) SELECT i AS id, IF(i % 100, 1, 2) AS region FROM n`)
}

func TestSearchedJoinOrders(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	createReportTables(client)
	t.Run("a sample finds the rare value", func(t *testing.T) {
		const query = "SELECT COUNT(*) FROM sale x, sale y WHERE x.seller_id = y.buyer_id AND x.state = '%s' AND y.state = '%s'"
		// The input with fewer rows goes into the hash table.
		require.Equal(t, "x y", getJoinOrder(client, fmt.Sprintf(query, "c", "r")))
		require.Equal(t, "y x", getJoinOrder(client, fmt.Sprintf(query, "r", "c")))
	})
	t.Run("results equal those of the greedy order", func(*testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		selectOne := func(options ...string) string { return options[random.IntN(len(options))] }
		for range 8 {
			query := "SELECT COUNT(*), SUM(x.id), SUM(y.id), SUM(b.id), SUM(s.id) FROM sale x " +
				selectOne("JOIN", "LEFT JOIN") + " buyer b ON b.id = x.buyer_id " +
				selectOne("JOIN", "LEFT JOIN", "RIGHT JOIN") + " seller s ON s.id = x.seller_id " + selectOne("", "AND s.region = b.region ") +
				selectOne("JOIN", "LEFT JOIN") + " sale y ON y.buyer_id = x.seller_id AND y.seller_id = b.id WHERE " +
				selectOne("TRUE", "x.state = 'c'", "y.id IS NULL", "(b.region = 2 OR s.region = 2)") + " AND " +
				selectOne("TRUE", "x.buyer_id IN (SELECT seller_id FROM sale WHERE state = 'r')", "NOT EXISTS (SELECT 1 FROM n WHERE i = x.buyer_id * 2)")
			// A locking clause anywhere in the statement rules out the search.
			client.RequireRows(query, client.MustExecute(query+" AND (SELECT i FROM n WHERE i = 1 FOR SHARE)").String())
		}
	})
}

func TestHashedSubqueriesAgreeWithRepeatedScans(t *testing.T) {
	client := enginetest.Start(t).Connect(t)
	createSequence(client)
	client.MustExecute(`CREATE TABLE t (id INT PRIMARY KEY, k INT, s VARCHAR(9), d DECIMAL(9, 2), v INT AS (k + 1));
		INSERT INTO t (id, k, s, d) SELECT i, NULLIF(i * i % 37, 4), CONCAT(IF(i % 2, 'É', 'e'), i % 11), i % 9 / 4 FROM n`)
	for _, subquery := range []string{
		"(SELECT SUM(id * 2) FROM t WHERE k = o.k)",
		"(SELECT GROUP_CONCAT(id) FROM t WHERE s = o.s AND o.d = d AND id + 0 > o.id)",
		"(SELECT COUNT(*) FROM t WHERE v = o.k AND s + 0 = 0)",
		"(SELECT id FROM t WHERE k = o.id LIMIT 1)",
		"EXISTS (SELECT 1 FROM t a WHERE k = o.id AND d > (SELECT AVG(d) FROM t WHERE s = a.s))",
	} {
		query := "SELECT " + subquery + " FROM t o WHERE id < 60"
		require.Contains(t, client.MustExecute("EXPLAIN FORMAT=TREE "+query).String(), "HashTable if repeated", query)
		expected := client.MustExecute(query + " FOR SHARE").String()
		expectedWarningCount := client.MustExecute("SELECT @@warning_count").String()
		client.RequireRows(query, expected)
		client.RequireRows("SELECT @@warning_count", expectedWarningCount)
	}
}
