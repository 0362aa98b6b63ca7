package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

// The labels are numbers in another order than theirs, and one row has the error value.
func TestNumbersSelectIndexRangesOfAnEnum(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	labels := make([]string, 300)
	for i := range labels {
		labels[i] = fmt.Sprintf("'%d'", len(labels)-i)
	}
	random := rand.New(rand.NewPCG(1, 2))
	literals := strings.Split("NULL|0|1|2|3|256|300|301|-1|1.5|2.0|-0.5|2e0|1e300|18446744073709551615|TRUE|'2'|''", "|")
	for _, direction := range []string{"ASC", "DESC"} {
		client.MustExecute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a ENUM(" + strings.Join(labels, ",") + "), b ENUM('3', '2', '1'), " +
			"KEY k (a " + direction + ", b)); INSERT IGNORE INTO t (a, b) WITH v (n) AS (VALUES ROW(NULL), ROW(0), ROW(1), ROW(2), ROW(3), ROW(256), ROW(300)) SELECT x.n, y.n FROM v x, v y")
		for range 400 {
			rest := " WHERE " + conditionGenerator{random, [2][]string{literals, literals}}.generate(2) + " ORDER BY " + pick(random, "a, b, ", "a DESC, b, ", "b, ", "") + "id"
			scanned, err := client.Run(t.Context(), "SELECT id FROM t IGNORE INDEX (k)"+rest)
			if err != nil {
				require.ErrorContains(t, err, "1235")
				continue
			}
			require.Equal(t, scanned.String(), client.MustExecute("SELECT id FROM t FORCE INDEX (k)"+rest).String(), rest)
		}
	}

	// A migration reads the ranges of a cluster with such conditions.
	client.MustExecute(`CREATE TABLE events (tenant INT, kind ENUM('z', 'a', 'm'), id INT, PRIMARY KEY (tenant, kind, id));
		INSERT INTO events WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 900) SELECT 1, 1 + n DIV 301, n FROM s`)
	plan := client.MustExecute("EXPLAIN ANALYZE SELECT id FROM events FORCE INDEX (PRIMARY) WHERE (tenant > 1) OR (tenant = 1 AND kind > 2 AND kind IN (3,3)) OR " +
		"(tenant = 1 AND kind IN (2,2) AND id >= 500) ORDER BY tenant, kind, id LIMIT 10").String()
	require.Contains(t, plan, "(rows=401)", "the rows in the index ranges")
}
