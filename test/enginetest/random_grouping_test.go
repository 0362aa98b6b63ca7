//go:build mysql

package enginetest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func (g *generator) writeKeyCondition(own []string) string {
	column := g.writeColumn(own)
	return column + g.selectRandom(" = "+g.writeColumn(own), " = 1", " > 1", " IS NULL", " IS NOT NULL")
}

func (g *generator) writeKeyedTable(alias string) string {
	source := g.selectRandom("keyed", "keyed", "composite", "unkeyed", "plain_view", "join_view")
	return g.selectRandom(source, source, source, "(SELECT b AS a, a AS b, c + 1 AS c FROM "+source+g.selectRandom("", " WHERE b = 1", " LIMIT 9")+")",
		"(SELECT b AS a, COUNT(*) AS b, MAX(c) AS c FROM "+source+" x GROUP BY x.b)") + " " + alias
}

// writeDependentQuery returns a query without rows that is valid only if its keys determine the selected column.
func (g *generator) writeDependentQuery() string {
	from, own := g.writeKeyedTable("r0"), []string{"r0"}
	for range g.IntN(3) {
		alias := fmt.Sprint("r", len(own))
		from += g.selectRandom(" JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ") + g.writeKeyedTable(alias) + " ON " + alias + g.selectRandom(".a", ".a", ".b") + " = " + g.writeColumn(own)
		own = append(own, alias)
		from += g.selectRandom("", "", " AND "+g.writeKeyCondition(own))
	}
	return "SELECT " + g.writeColumn(own) + ", COUNT(*) FROM " + from + g.selectRandom("", " WHERE "+g.writeKeyCondition(own)) +
		" GROUP BY " + g.selectRandom(own...) + ".a" + g.selectRandom("", ", "+g.writeColumn(own)) + " LIMIT 0"
}

func TestFunctionalDependenciesAgreeWithMySQL(t *testing.T) {
	t.Parallel()
	g := generator{Rand: rand.New(rand.NewPCG(*randomSeed, 0))}
	statementCount := *queryCount / 4
	counts := compareGenerated(t, g.listSetup(), statementCount, g.writeDependentQuery)
	require.Greater(t, counts[invalidStatements], statementCount/10)
}
