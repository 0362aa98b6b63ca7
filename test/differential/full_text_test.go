//go:build mysql

package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/stretchr/testify/require"
)

// searchWords has stopwords, words at the limits of length, words with a common prefix, and words that are equal only in some collations.
var searchWords = append(strings.Fields(`kettle Kettle KETTLE kettles ket copper cop copy steel lid pan pans iron handle spout boil boiling water
	the The with about a an is it of www ab x 12 123 2024 a_b ___ café cafe CAFÉ über uber naïve straße don't e-mail foo.bar rare1 rare2 rare3`),
	strings.Repeat("k", 84), strings.Repeat("k", 85))

type searchGenerator struct{ *rand.Rand }

func (g searchGenerator) selectText(choices ...string) string { return choices[g.IntN(len(choices))] }

// generateWord prefers the start of searchWords.
func (g searchGenerator) generateWord() string {
	return strings.ReplaceAll(searchWords[g.IntN(1+g.IntN(len(searchWords)))], "'", "''")
}

func (g searchGenerator) generateWords(maxCount int) string {
	text := g.generateWord()
	for range g.IntN(maxCount) {
		text += g.selectText(" ", " ", " ", " ", ", ", ". ", "-", "  ") + g.generateWord()
	}
	return text
}

func (g searchGenerator) generateColumn(maxWordCount int) string {
	if g.IntN(10) == 0 {
		return "NULL"
	}
	return "'" + g.generateWords(maxWordCount) + "'"
}

func (g searchGenerator) generateQuery(depth int) string {
	var operands []string
	for range 1 + g.IntN(3) {
		operand := g.generateWord()
		switch kind := g.IntN(24); {
		case kind < 3:
			operand += "*"
		case kind < 6:
			operand = `"` + g.generateWords(3) + `"`
		case kind < 8:
			operand = fmt.Sprintf(`"%s" @%d`, g.generateWords(3), g.IntN(6))
		case kind < 11 && depth > 0:
			operand = "(" + g.generateQuery(depth-1) + ")"
		case kind == 11:
			operand = g.selectText("*", `"`, `""`, "%", "()", ".", "@", "+", ")", "\t", "\n", " ") + g.selectText("", operand)
		}
		operands = append(operands, g.selectText("", "", "", "", "+", "+", "+", "-", "~", "<", ">")+operand)
	}
	return strings.Join(operands, " ")
}

// TestFullTextSearch compares the rows and the relevance of generated searches. MySQL builds its indexes after the last write,
// because its relevance otherwise depends on deleted rows and on the state of its cache. The cluster maintains one of them all along.
func TestFullTextSearch(t *testing.T) {
	both := startServers(t)
	for _, engine := range []string{"InnoDB", "MyISAM"} {
		t.Run(engine, func(t *testing.T) { compareSearches(t, both.openSession(t, "search"), engine) })
	}
}

func compareSearches(t *testing.T, current session, engine string) {
	counts, options := &tally{}, " STATS_AUTO_RECALC = 0 ENGINE = "+engine
	g := searchGenerator{rand.New(rand.NewPCG(*seed, 0))}
	collations := []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb3_general_ci", "latin1_swedish_ci", "latin1_general_cs"}
	for _, collation := range collations {
		current.prepare("DROP TABLE IF EXISTS t, u", "CREATE TABLE t (id INT PRIMARY KEY, title VARCHAR(400), body TEXT)"+options+" COLLATE "+collation)
		mustExecute(t, current.transload, "ALTER TABLE t ADD FULLTEXT (title, body)")
		var rows []string
		for id := range 100 {
			rows = append(rows, fmt.Sprintf("(%d, %s, %s)", id, g.generateColumn(3), g.generateColumn(14)))
		}
		current.prepare("INSERT t VALUES "+strings.Join(rows, ", "), "DELETE FROM t WHERE id % 9 = 0", "UPDATE t SET id = id + 100 WHERE id % 7 = 0",
			"UPDATE t SET body = CONCAT(title, ' ', body) WHERE id % 5 = 0")
		mustExecute(t, current.mysql, "ALTER TABLE t ADD FULLTEXT (title, body)")
		current.prepare("CREATE TABLE u (id INT, body TEXT)"+options+" COLLATE "+collation, "INSERT u SELECT id, body FROM t", "ALTER TABLE u ADD FULLTEXT (body)", "ANALYZE TABLE t, u")
		for range *statementCount / 8 / len(collations) {
			table := g.selectText("t", "u")
			match := fmt.Sprintf("MATCH (%s) AGAINST (%s'%s'%s)", map[string]string{"t": "title, body", "u": "body"}[table], g.selectText("", "", "?"), g.generateQuery(2),
				g.selectText("", " IN BOOLEAN MODE", " IN BOOLEAN MODE"))
			statement := strings.ReplaceAll(g.selectText("SELECT id, $ AS r FROM t WHERE $", "SELECT id, $ AS r FROM t", "SELECT id FROM t WHERE $", "SELECT id FROM t WHERE $ > 0.5"), "$", match)
			if engine == "MyISAM" && strings.HasSuffix(match, "MODE)") { // Its plan decides in which order it adds the weights.
				statement = strings.Replace(statement, match+" AS r", "ROUND("+match+", 4) AS r", 1)
			}
			statement = strings.Replace(statement, " FROM t", " FROM "+table, 1)
			expected, actual := current.run(statement)
			counts.add(collation, statement, expected, actual)
		}
	}
	if counts.report(t); counts.rejectedCount > 0 && engine == "InnoDB" || counts.rejectedCount > counts.totalCount/4 {
		t.Errorf("rejectedCount: expected none for InnoDB and at most a quarter for MyISAM, actual %d", counts.rejectedCount)
	}
}

func mustExecute(t *testing.T, connection *client.Conn, statement string) {
	_, err := connection.Execute(statement)
	require.NoError(t, err)
}
