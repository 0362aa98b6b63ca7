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

// nameGenerator writes statements whose meaning depends on the rules for names: unqualified columns, aliases that hide columns or
// outer tables, USING, and subqueries in every clause. Some of them are invalid.
type nameGenerator struct{ generator }

// nameScope holds the text of the values that an expression can read, in its own block and in the enclosing ones.
type nameScope struct {
	own, outer []string
	depth      int
}

func (s nameScope) enterSubquery() nameScope {
	return nameScope{outer: slices.Concat(s.own, s.outer), depth: s.depth - 1}
}

func (s nameScope) withOwn(own []string) nameScope {
	s.own = own
	return s
}

func (g *nameGenerator) writeName(s nameScope) string {
	if len(s.outer) > 0 && g.IntN(3) == 0 {
		return g.selectRandom(s.outer...)
	}
	return g.selectRandom(s.own...)
}

func (g *nameGenerator) writeOperand(s nameScope) string {
	switch choice := g.IntN(12); {
	case choice == 0:
		return fmt.Sprintf("(%d + 0)", g.IntN(4))
	case choice < 3:
		return "(" + g.writeName(s) + g.selectRandom(" + ", " - ") + g.selectRandom("1", g.writeName(s)) + ")"
	case choice < 5 && s.depth > 0:
		inner, from := g.writeFrom(s.enterSubquery())
		return "(SELECT " + g.writeAggregate(inner) + " FROM " + from + g.writeWhere(inner) + ")"
	}
	return g.writeName(s)
}

func (g *nameGenerator) writeAggregate(s nameScope) string {
	argument := g.selectRandom(s.own...) + g.selectRandom("", "", " + "+g.writeName(s))
	return g.selectRandom("COUNT(*)", "COUNT(1)", "SUM("+argument+")", "MAX("+argument+")", "MIN("+argument+")", "COUNT(DISTINCT "+argument+")")
}

func (g *nameGenerator) writePredicate(s nameScope) string {
	switch choice := g.IntN(10); {
	case choice == 0:
		return "(" + g.writePredicate(s) + g.selectRandom(" AND ", " OR ") + g.writePredicate(s) + ")"
	case choice == 1 && s.depth > 0:
		return g.selectRandom("", "NOT ") + "EXISTS (" + g.writeBlock(s.enterSubquery(), 1) + ")"
	case choice == 2 && s.depth > 0:
		return g.writeName(s) + g.selectRandom(" IN (", " NOT IN (") + g.writeBlock(s.enterSubquery(), 1) + ")"
	}
	return g.writeName(s) + g.selectRandom(" = ", " < ", " >= ", " <> ") + g.writeOperand(s)
}

func (g *nameGenerator) writeWhere(s nameScope) string {
	if g.IntN(2) == 0 {
		return ""
	}
	return " WHERE " + g.writePredicate(s)
}

func listColumns(alias string) []string { return []string{alias + ".a", alias + ".b", alias + ".c"} }

func (g *nameGenerator) writeRelation(s nameScope) string {
	if s.depth > 0 && g.IntN(6) == 0 {
		return "(" + g.writeBlock(nameScope{outer: s.outer, depth: s.depth - 1}, 3) + ")"
	}
	return g.selectRandom("keyed", "composite", "unkeyed", "plain_view", "join_view")
}

// writeFrom returns the scope with the columns of the clause. Its aliases may hide those of enclosing blocks.
func (g *nameGenerator) writeFrom(s nameScope) (_ nameScope, text string) {
	aliases := []string{"p", "q", "r", "s", "P"}
	g.Shuffle(len(aliases), func(i, j int) { aliases[i], aliases[j] = aliases[j], aliases[i] })
	text, s.own = g.writeRelation(s)+" "+aliases[0], listColumns(aliases[0])
	unqualified := []string{"a", "b", "c"}
	for i := 1; i < 3 && g.IntN(5) < 2; i++ {
		kind, right := g.selectRandom(" JOIN ", " LEFT JOIN ", " RIGHT JOIN "), g.writeRelation(s)+" "+aliases[i]
		left := s.own
		s.own = slices.Concat(s.own, listColumns(aliases[i]))
		switch choice := g.IntN(6); {
		case choice == 0 && len(unqualified) == 3:
			text += " NATURAL" + kind + right
		case choice < 3 && len(unqualified) > 0:
			g.Shuffle(len(unqualified), func(i, j int) { unqualified[i], unqualified[j] = unqualified[j], unqualified[i] })
			unqualified = unqualified[:min(len(unqualified), 1+g.IntN(2))]
			text += kind + right + " USING (" + strings.Join(unqualified, ", ") + ")"
		default:
			text, unqualified = text+kind+right+" ON "+g.selectRandom(left...)+" = "+g.selectRandom(listColumns(aliases[i])...), nil
		}
	}
	s.own = slices.Concat(s.own, unqualified, unqualified)
	return s, text
}

// writeBlock returns a SELECT whose columns are named a, b and c. If it is outermost, it may have a total order.
func (g *nameGenerator) writeBlock(s nameScope, columnCount int) string {
	s, from := g.writeFrom(s)
	names, shape := []string{"a", "b", "c"}, g.IntN(6)
	g.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	// After grouping, visible holds what the groups determine.
	visible, groupBy := s, ""
	if shape < 3 {
		keys := []string{g.selectRandom(s.own...), g.selectRandom(s.own...)}[:1+g.IntN(2)]
		visible, groupBy = s.withOwn(append(keys, g.writeAggregate(s))), " GROUP BY "+strings.Join(keys, ", ")
	}
	items, selected := make([]string, columnCount), slices.Clone(names[:columnCount])
	for i := range items {
		if items[i] = g.writeOperand(visible); slices.Contains(visible.own, items[i]) {
			selected = append(selected, items[i])
		}
		if !strings.HasSuffix(items[i], "."+names[i]) {
			items[i] += " AS " + names[i]
		}
	}
	if shape == 3 && g.IntN(2) == 0 {
		groupBy = " GROUP BY " + strings.Join([]string{"1", names[1], "3"}[:columnCount], ", ")
	}
	// MySQL 8.4 may apply DISTINCT before a HAVING that reads a group key which is not selected.
	hasHaving, modifier := g.IntN(2) == 0, g.selectRandom("", "", "", "DISTINCT ")
	if hasHaving && shape < 3 {
		modifier = ""
	}
	text := "SELECT " + modifier + strings.Join(items, ", ") + " FROM " + from + g.writeWhere(s) + groupBy
	if shape < 3 {
		selected = slices.Concat(selected, visible.own, []string{g.writeAggregate(s)})
	}
	if hasHaving {
		text += " HAVING " + g.writePredicate(s.withOwn(selected))
	}
	if len(s.outer) == 0 && columnCount == 3 && g.IntN(2) == 0 {
		text += " ORDER BY " + g.writeOperand(s.withOwn(selected)) + g.selectRandom("", " DESC") + ", 1, 2, 3" + g.selectRandom("", " LIMIT 3")
	}
	return text
}

// writeWrite returns a statement that changes the table target, with a result that does not depend on a plan.
func (g *nameGenerator) writeWrite() string {
	target := nameScope{own: append(listColumns("t"), "a", "b", "c"), depth: 1}
	joined := nameScope{own: slices.Concat(listColumns("t"), listColumns("k")), depth: 1}
	relation := g.selectRandom("target", "target_view")
	switch g.IntN(6) {
	case 0:
		return "UPDATE " + relation + " t SET b = " + g.writeOperand(target) + ", t.c = " + g.writeOperand(target) + g.writeWhere(target)
	case 1:
		return "DELETE t FROM " + relation + " t" + g.writeWhere(target)
	case 2:
		return "UPDATE target t" + g.selectRandom(" JOIN ", " LEFT JOIN ") + g.selectRandom("keyed", "plain_view") + " k " + g.selectRandom("USING (a)", "ON k.a = t.b") +
			" SET t.c = " + g.writeOperand(joined) + g.writeWhere(joined)
	case 3:
		return "UPDATE target t SET c = (SELECT " + g.selectRandom("COUNT(*)", "SUM(k.c)") + " FROM (SELECT * FROM target) k WHERE " + g.writePredicate(joined) + ")"
	case 4:
		source := nameScope{own: listColumns("k"), depth: 1}
		return "INSERT INTO " + relation + " (a, b) SELECT COALESCE(" + g.writeOperand(source) + ", 9), " + g.writeOperand(source) + " FROM large k" +
			g.writeWhere(source) + " ORDER BY k.a" + g.writeUpsert(slices.Concat(source.own, listColumns(relation)))
	}
	return fmt.Sprintf("INSERT INTO %s VALUES (%d, 1, 2), (%d, 3, NULL) AS new", relation, g.IntN(5), g.IntN(5)) +
		g.writeUpsert(slices.Concat(listColumns("new"), listColumns(relation)))
}

func (g *nameGenerator) writeUpsert(columns []string) string {
	s := nameScope{own: append(columns, "VALUES(b)"), depth: 1}
	return " ON DUPLICATE KEY UPDATE b = " + g.writeOperand(s) + ", c = " + g.writeOperand(s)
}

func (g *nameGenerator) writeStatement() string {
	switch choice := g.IntN(12); {
	case choice < 2:
		return g.writeWrite()
	case choice == 2:
		s, from := g.writeFrom(nameScope{depth: 1})
		return "SELECT " + g.selectRandom("*", "*", s.own[0][:2]+"*") + " FROM " + from + g.writeWhere(s)
	case choice == 3:
		return "(" + g.writeBlock(nameScope{depth: 1}, 3) + g.selectRandom(") UNION (", ") UNION ALL (") + g.writeBlock(nameScope{}, 3) + ") ORDER BY " +
			g.selectRandom("a", "b DESC", "a + c") + ", 1, 2, 3"
	}
	return g.writeBlock(nameScope{depth: g.IntN(3)}, 3)
}

func TestGeneratedNamesAgreeWithMySQL(t *testing.T) {
	t.Parallel()
	g := nameGenerator{generator{Rand: rand.New(rand.NewPCG(*randomSeed, 1))}}
	setup := append(g.listSetup(), "CREATE VIEW target_view (a, c, b) AS SELECT a, b, c FROM target WHERE a <> 1")
	// A statement with several faults may report another of them.
	counts := compareGenerated(t, setup, *queryCount, g.writeStatement, verdictRejected, verdictOtherNumber, verdictInvalid)
	require.Less(t, counts[verdictInvalid], *queryCount/300)
	require.Greater(t, counts[verdictEqual], *queryCount*85/100)
	require.Less(t, counts[invalidStatements], *queryCount/2)
}
