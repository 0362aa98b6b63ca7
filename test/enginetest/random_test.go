//go:build mysql

package enginetest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	randomSeed = flag.Uint64("seed", 2, "seed of the generated queries")
	queryCount = flag.Int("queries", 10_000, "number of generated queries")
)

// invalidStatements counts, across verdicts, the statements that MySQL rejects.
const invalidStatements verdict = "of all, invalid in MySQL"

var commonTables = []string{
	"WITH common AS (SELECT * FROM keyed)",
	"WITH common (a, b, c) AS (SELECT c, a, b + 1 FROM composite WHERE b > 0)",
	"WITH RECURSIVE common (a, b, c) AS (SELECT 0, 1, 2 UNION SELECT k.b, k.c, r.a FROM common r JOIN keyed k ON k.a = r.a)",
}

// generator writes queries that exercise the analyzer: joins, derived tables, subqueries, grouping and set operations. Every
// table and query has the integer columns a, b and c, so that expression semantics play no part.
type generator struct {
	*rand.Rand
	aliasCount int
}

func (g *generator) selectRandom(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) writeColumn(aliases []string) string {
	return g.selectRandom(aliases...) + "." + g.selectRandom("a", "b", "c")
}

// writeValue and the other methods take the aliases of the query block, those of the enclosing blocks, and the remaining depth.
func (g *generator) writeValue(own, outer []string, depth int) string {
	switch choice := g.IntN(20); {
	case choice < 3:
		return fmt.Sprint(g.IntN(5))
	case choice < 5:
		return fmt.Sprintf(g.selectRandom("(%s + 1)", "COALESCE(%s, 2)"), g.writeColumn(own))
	case choice == 5 && depth > 0:
		from, inner := g.writeSource(slices.Concat(own, outer), depth-1)
		return fmt.Sprintf("(SELECT %s(%s) FROM %s)", g.selectRandom("MAX", "MIN", "COUNT"), g.writeColumn(inner), from)
	case choice < 11 && len(outer) > 0:
		return g.writeColumn(outer)
	}
	return g.writeColumn(own)
}

func (g *generator) writeCondition(own, outer []string, depth int) string {
	left := g.writeColumn(own)
	if len(outer) > 0 && g.IntN(8) == 0 {
		left = g.writeColumn(outer)
	}
	switch choice := g.IntN(16); {
	case choice < 4:
		return "(" + g.writeCondition(own, outer, depth) + g.selectRandom(" AND ", " AND ", " OR ") + g.writeCondition(own, outer, 0) + ")"
	case choice < 6:
		return left + g.selectRandom(" IS NULL", " IS NOT NULL", " IN (1, 3)", " NOT IN (0, 2)", " BETWEEN 1 AND 3", "")
	case choice < 8 && depth > 0:
		return g.selectRandom("", "NOT ") + "EXISTS (" + g.writeQuery(slices.Concat(own, outer), depth-1, 1) + ")"
	case choice < 10 && depth > 0:
		return left + g.selectRandom(" IN (", " IN (", " NOT IN (", " > ANY (") + g.writeQuery(slices.Concat(own, outer), depth-1, 1) + ")"
	}
	return left + g.selectRandom(" = ", " = ", " = ", " < ", " >= ", " <> ", " <=> ") + g.writeValue(own, outer, depth)
}

func (g *generator) writeTable(depth int) (text, alias string) {
	g.aliasCount++
	alias = fmt.Sprint("r", g.aliasCount)
	if depth > 0 && g.IntN(5) == 0 {
		return "(" + g.writeQuery(nil, depth-1, 3) + g.selectRandom("", "", " ORDER BY 1 DESC, 2, 3 LIMIT 3") + ") " + alias, alias
	}
	return g.selectRandom("keyed", "keyed", "composite", "composite", "unkeyed", "unkeyed", "large", "vacant", "plain_view", "join_view", "common", "common") + " " + alias, alias
}

// writeSource returns the text after FROM, up to the end of WHERE, and its aliases.
func (g *generator) writeSource(outer []string, depth int) (string, []string) {
	table, alias := g.writeTable(depth)
	joins, own := g.writeJoins(alias, outer, depth)
	return table + joins + g.writeFilter(own, outer, depth), own
}

func (g *generator) writeJoins(first string, outer []string, depth int) (text string, own []string) {
	own = []string{first}
	for len(own) < 2+min(depth, 1) && g.IntN(5) < 2 {
		table, alias := g.writeTable(depth)
		kind := g.selectRandom(" JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ")
		if depth > 0 && kind != " RIGHT JOIN " && g.IntN(12) == 0 {
			table = "LATERAL (" + g.writeQuery(own, depth-1, 3) + ") " + alias
		}
		condition := g.writeColumn(own) + " = " + g.writeColumn([]string{alias})
		if own = append(own, alias); g.IntN(2) == 0 {
			condition = g.selectRandom("", condition+" AND ") + g.writeCondition(own, outer, g.IntN(depth+1)/2)
		}
		text += kind + table + " ON " + condition
	}
	return text, own
}

func (g *generator) writeFilter(own, outer []string, depth int) string {
	if g.IntN(5) == 0 {
		return ""
	}
	return " WHERE " + g.writeCondition(own, outer, depth)
}

// writeChange returns an UPDATE or DELETE of the table target, whose number of affected rows is compared.
func (g *generator) writeChange() string {
	joins, own := g.writeJoins("t", nil, 1)
	if g.IntN(2) == 0 {
		return "DELETE t FROM target t" + joins + g.writeFilter(own, nil, 1)
	}
	return "UPDATE target t" + joins + " SET t.c = 9" + g.writeFilter(own, nil, 1)
}

func (g *generator) writeQuery(outer []string, depth, columnCount int) string {
	from, own := g.writeSource(outer, depth)
	items, shape, suffix := make([]string, columnCount), g.IntN(10), ""
	for i := range items {
		switch {
		case shape == 0 && i == 0:
			items[i] = g.writeColumn(own)
			suffix = " GROUP BY " + items[i] + g.selectRandom("", " HAVING COUNT(*) > 1")
		case shape <= 1:
			items[i] = g.selectRandom("COUNT(", "SUM(", "MAX(", "MIN(") + g.writeColumn(own) + ")"
		case shape == 3:
			// The columns of one table have distinct names without aliases.
			items[i] = own[0] + "." + "abc"[i:i+1]
			continue
		case g.IntN(2) == 0:
			items[i] = g.writeColumn(own)
		default:
			items[i] = g.writeValue(own, outer, depth)
		}
		items[i] += " AS " + "abc"[i:i+1]
	}
	if shape == 2 && depth > 0 {
		operators := []string{" UNION ", " UNION ALL ", " EXCEPT "}
		if len(outer) > 0 {
			// MySQL 8.4 keeps rows from one evaluation of a correlated EXCEPT to the next.
			operators = operators[:2]
		}
		suffix = g.selectRandom(operators...) + g.writeQuery(outer, depth-1, columnCount)
	}
	return "SELECT " + g.selectRandom("", "", "", "DISTINCT ") + strings.Join(items, ", ") + " FROM " + from + suffix
}

func (g *generator) listSetup() []string {
	statements := []string{
		"CREATE TABLE keyed (a INT PRIMARY KEY, b INT, c INT, KEY (b))",
		"CREATE TABLE composite (a INT, b INT, c INT, UNIQUE KEY (a, b), KEY (c DESC, a))",
		"CREATE TABLE unkeyed (a INT, b INT, c INT)", "CREATE TABLE large LIKE keyed", "CREATE TABLE vacant LIKE keyed",
		"CREATE TABLE target LIKE keyed",
		"CREATE VIEW plain_view AS SELECT a, c AS b, b AS c FROM keyed WHERE a <> 2",
		"CREATE VIEW join_view AS SELECT k.a, u.b, 1 AS c FROM keyed k LEFT JOIN unkeyed u ON u.a = k.a",
	}
	for _, table := range []string{"keyed", "composite", "unkeyed", "target", "large", "large", "large"} {
		for range 6 {
			value := func() string { return g.selectRandom("0", "1", "2", "3", "4", "NULL") }
			first := value()
			if table == "large" {
				first = fmt.Sprint(g.IntN(30))
			}
			statements = append(statements, fmt.Sprintf("INSERT IGNORE INTO %s VALUES (%s, %s, %s)", table, first, value(), value()))
		}
	}
	return statements
}

func (g *generator) writeStatement() string {
	g.aliasCount = 0
	query := g.selectRandom(commonTables...) + " " + g.writeQuery(nil, 1+g.IntN(2), 3) + g.selectRandom("", "", " ORDER BY 1, 2, 3", " ORDER BY 1 DESC, 2 DESC, 3 DESC LIMIT 1, 3")
	if g.IntN(6) == 0 {
		return strings.ReplaceAll(g.writeChange(), "common", "keyed")
	}
	return query
}

func TestGeneratedQueriesAgreeWithMySQL(t *testing.T) {
	t.Parallel()
	g := generator{Rand: rand.New(rand.NewPCG(*randomSeed, 0))}
	counts := compareGenerated(t, g.listSetup(), *queryCount, g.writeStatement, verdictRejected)
	require.Greater(t, counts[verdictEqual], *queryCount*95/100)
}
