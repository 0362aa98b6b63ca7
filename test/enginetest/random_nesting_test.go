//go:build mysql

package enginetest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxNestingDepth bounds the query blocks that nestingGenerator puts within each other.
const maxNestingDepth = 5

// nestingGenerator writes chains of derived tables, common table expressions, lateral tables and subqueries, in which each block may
// read the columns of any enclosing one. Its methods take the aliases of the enclosing blocks and the remaining depth.
type nestingGenerator struct{ generator }

func (g *nestingGenerator) createAlias() string {
	g.aliasCount++
	return fmt.Sprint("n", g.aliasCount)
}

func (g *nestingGenerator) writeStoredTable() (text, alias string) {
	alias = g.createAlias()
	return g.selectRandom("keyed", "keyed", "composite", "unkeyed", "plain_view") + " " + alias, alias
}

// writeCorrelation compares a column of own with one of outer, or with a constant if there is no enclosing block.
func (g *nestingGenerator) writeCorrelation(own, outer []string) string {
	operand := fmt.Sprint(g.IntN(4))
	if len(outer) > 0 {
		operand = g.writeColumn(outer)
	}
	return g.writeColumn(own) + g.selectRandom(" = ", " = ", " >= ", " <= ", " <> ") + operand
}

// writeNestedCondition returns a condition with a subquery.
func (g *nestingGenerator) writeNestedCondition(own, outer []string, depth int) string {
	visible := slices.Concat(own, outer)
	switch g.IntN(3) {
	case 0:
		return g.selectRandom("", "NOT ") + "EXISTS (" + g.writeBlock(visible, depth, g.writeRowItems) + ")"
	case 1:
		// MySQL 8.4 loses rows if the subquery of IN selects a plain column of a correlated derived table.
		return g.writeColumn(own) + g.selectRandom(" IN (", " IN (", " NOT IN (", " >= ANY (") +
			g.writeBlock(visible, depth, func(own []string, _ string) (string, string) { return g.writeColumn(own) + " + 0", "" }) + ")"
	}
	return g.writeColumn(own) + g.selectRandom(" <= ", " = ") + g.writeScalarSubquery(visible, depth)
}

func (g *nestingGenerator) writeScalarSubquery(outer []string, depth int) string {
	return "(" + g.writeBlock(outer, depth, func(own []string, value string) (string, string) {
		sum := g.writeColumn(own) + " + COALESCE(" + value + ", 0)"
		if g.IntN(4) == 0 {
			return sum, " ORDER BY 1 DESC LIMIT 1"
		}
		return g.selectRandom("COUNT(", "SUM(", "MAX(") + sum + ")", ""
	}) + ")"
}

// writeRowItems returns a select list with the columns a, b and c, and the clauses after WHERE.
func (g *nestingGenerator) writeRowItems(own []string, value string) (items, clauses string) {
	first, second := g.writeColumn(own), g.writeColumn(own)
	switch shape := g.IntN(8); {
	case shape == 0 && !strings.HasPrefix(value, "("): // In a subquery of such an aggregate, MySQL 8.4 loses the aliases of outer columns.
		return fmt.Sprintf("%s AS a, COUNT(*) AS b, MAX(%s + %s) AS c", first, second, value), " GROUP BY " + first
	case shape == 1:
		return fmt.Sprintf("MIN(%s) AS a, COUNT(*) AS b, MAX(%s + %s) AS c", first, second, value), ""
	case shape == 2:
		return fmt.Sprintf("%s AS a, COUNT(*) OVER (ORDER BY %s) AS b, %s AS c", first, second, value), ""
	}
	return fmt.Sprintf("%s%s AS a, %s AS b, %s AS c", g.selectRandom("", "", "", "DISTINCT "), first, second, value), g.selectRandom("", "", "", " ORDER BY 1 DESC, 2, 3 LIMIT 3")
}

// writeDerivedQuery returns a query in parentheses with the columns a, b and c.
func (g *nestingGenerator) writeDerivedQuery(outer []string, depth int) string {
	query := "(" + g.writeBlock(outer, depth, g.writeRowItems) + ")"
	if g.IntN(8) == 0 {
		return "((" + g.writeBlock(outer, 0, g.writeRowItems) + ")" + g.selectRandom(" UNION ", " UNION ALL ") + query + ")"
	}
	return query
}

// writeBlock returns a SELECT. writeItems receives the aliases of its tables and a value for its select list.
func (g *nestingGenerator) writeBlock(outer []string, depth int, writeItems func(own []string, value string) (items, clauses string)) string {
	from, stored := g.writeStoredTable()
	own, nested := []string{stored}, g.createAlias()
	join := func(table string) {
		from += g.selectRandom(" JOIN ", " LEFT JOIN ") + table + " " + nested + " ON " + g.selectRandom("TRUE", g.writeCorrelation([]string{nested}, slices.Concat(own, outer)))
		own = append(own, nested, nested)
	}
	var with, value, condition string
	switch shape := g.IntN(10); {
	case depth == 0:
	case shape < 3:
		from, own = g.writeDerivedQuery(outer, depth-1)+" "+nested, []string{nested}
	case shape == 3:
		with = fmt.Sprintf("WITH %[1]s AS %[2]s, %[3]s AS (SELECT * FROM %[1]s) ", stored, g.writeDerivedQuery(outer, depth-1), nested)
		from, own = nested, []string{nested}
	case shape == 4:
		join(g.writeDerivedQuery(outer, depth-1))
	case shape < 7:
		if g.IntN(4) == 0 {
			table, alias := g.writeStoredTable()
			from += g.selectRandom(", "+table, " JOIN "+table+" ON "+g.writeCorrelation([]string{alias}, own))
			own = append(own, alias)
		}
		join("LATERAL " + g.writeDerivedQuery(slices.Concat(own, outer), depth-1))
	case shape == 7:
		value = g.writeScalarSubquery(slices.Concat(own, outer), depth-1)
	default:
		condition = " WHERE " + g.writeNestedCondition(own, outer, depth-1) + g.selectRandom("", " AND "+g.writeCorrelation(own, outer))
	}
	if value == "" {
		value = g.writeColumn(slices.Concat(own, outer))
	}
	if condition == "" && (depth == 0 || g.IntN(3) == 0) {
		condition = " WHERE " + g.writeCorrelation(own, outer)
	}
	items, clauses := writeItems(own, value)
	return with + "SELECT " + items + " FROM " + from + condition + clauses
}

func (g *nestingGenerator) writeNestedStatement() string {
	g.aliasCount = 0
	own, depth := []string{"t"}, 1+g.IntN(maxNestingDepth-1)
	switch g.IntN(8) {
	case 0:
		return "DELETE t FROM target t WHERE " + g.writeNestedCondition(own, nil, depth)
	case 1:
		return "UPDATE target t SET t.c = " + g.writeScalarSubquery(own, depth) + g.selectRandom("", " WHERE "+g.writeNestedCondition(own, nil, 1))
	case 2, 3, 4:
		return "SELECT t.a, " + g.writeScalarSubquery(own, depth) + " FROM keyed t"
	}
	return g.writeBlock(nil, depth, g.writeRowItems)
}

func TestNestedOuterReferencesAgreeWithMySQL(t *testing.T) {
	t.Parallel()
	g := nestingGenerator{generator{Rand: rand.New(rand.NewPCG(*randomSeed, 0))}}
	statementCount := *queryCount / 4
	counts := compareGenerated(t, g.listSetup(), statementCount, g.writeNestedStatement)
	require.Less(t, counts[invalidStatements], statementCount/20)
}
