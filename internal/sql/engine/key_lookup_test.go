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

// The table without a key is the oracle, because its scan tests every condition on every row.
func TestLookupsByKeyEqualFullScans(t *testing.T) {
	t.Parallel()
	client := enginetest.Start(t).Connect(t)
	var rows []string
	for i := range 125 {
		rows = append(rows, fmt.Sprintf("(%d, %d, %d, %d)", i/25, i/5%5, i%5, i%3))
	}
	for name, key := range map[string]string{"keyed": ", PRIMARY KEY (a, b DESC, c)", "keyless": ""} {
		client.MustExecute("CREATE TABLE " + name + " (a TINYINT NOT NULL, b BIGINT UNSIGNED NOT NULL, c INT NOT NULL, v INT" + key + ")")
		client.MustExecute("INSERT INTO " + name + " VALUES " + strings.Join(rows, ","))
	}
	conditions := []string{
		"a = ?", "a = ? AND b = ?", "a = ? AND b = ? AND ? = c", "b = ?", "v = ?", "c > ?", "a = c", "a <=> ?", "a IN (?, ?, ?)", "b IN (?, ?)", "c IN (?, ?, ?)",
		"a IN (?, v)", "(a, b) IN ((?, ?), (?, ?))", "(a, b, c) IN ((?, ?, ?), (?, ?, ?))", "(a, c) IN ((?, ?), (?, ?))", "(a = ? OR a = ? AND b = ?)",
		"(a = ? AND v = ? OR a = ?)", "(a = ? AND b = c OR a = ?)", "(b = ? OR b = ? AND c = ?)",
		"a BETWEEN ? AND ?", "a < ?", "? <= a", "a > c", "? BETWEEN a AND b", "a = ? AND b >= ?", "a = ? AND b BETWEEN ? AND ?", "a = ? AND b < ? AND c > ?", "a = ? AND b = ? AND c <= ?",
	}
	statements := []string{
		"SELECT v, a + 1 FROM %s WHERE %s ORDER BY a, b, c", "SELECT COUNT(*), SUM(b), MAX(c) FROM %s WHERE %s", "SELECT SUM(v) FROM %s WHERE %s FOR UPDATE",
		"UPDATE %s SET v = (v + a + c + 1) %% 5 WHERE %s", "SELECT a, b, c, v FROM %s WHERE %s ORDER BY a, b DESC, c",
	}
	values := strings.Fields(strings.Repeat("0 1 2 3 4 ", 8) + "-1 300 NULL 1.5 '2' 18446744073709551615")
	random, placeholder := rand.New(rand.NewPCG(3, 4)), regexp.MustCompile(`\?`)
	draw := func(items []string) string { return items[random.IntN(len(items))] }
	for range 2000 {
		condition := draw(conditions)
		if random.IntN(2) == 0 {
			condition += " AND " + draw(conditions)
		}
		condition = placeholder.ReplaceAllStringFunc(condition, func(string) string { return draw(values) })
		if strings.Contains(condition, "IN ((") { // A fraction in a list of rows gets error 1235.
			condition = strings.ReplaceAll(condition, "1.5", "1")
		}
		format := draw(statements)
		expected, actual := client.MustExecute(fmt.Sprintf(format, "keyless", condition)), client.MustExecute(fmt.Sprintf(format, "keyed", condition))
		require.Equalf(t, expected.String(), actual.String(), format, "keyed", condition)
		require.Equalf(t, expected.AffectedRows, actual.AffectedRows, format, "keyed", condition)
	}
}
