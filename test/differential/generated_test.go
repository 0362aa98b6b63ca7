//go:build mysql

package differential

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// generator expands the productions of grammar. A production names another symbol as {symbol}.
type generator struct {
	*rand.Rand
	grammar map[string][]string
}

// expand replaces each expression symbol by one of its leaves once depth is used up.
func (g generator) expand(symbol string, depth int) string {
	if leaves := symbol + " leaf"; g.grammar[leaves] != nil {
		if depth--; depth < 0 || g.IntN(3) == 0 {
			symbol = leaves
		}
	}
	productions, found := g.grammar[symbol]
	if !found {
		panic("the grammar has no symbol " + symbol)
	}
	var text strings.Builder
	for rest := productions[g.IntN(len(productions))]; rest != ""; {
		before, after, _ := strings.Cut(rest, "{")
		name, remainder, _ := strings.Cut(after, "}")
		switch text.WriteString(before); {
		case len(before) == len(rest):
			rest = ""
		case name == "" || name[0] < 'a' || name[0] > 'z': // a brace of JSON text
			text.WriteString("{")
			rest = after
		default:
			text.WriteString(g.expand(name, depth))
			rest = remainder
		}
	}
	return text.String()
}

// family is one kind of generated statement.
type family struct {
	symbol string
	// percent is the family's share of the statements.
	percent int
	// changedTable is compared after each statement, which is then rolled back.
	changedTable string
}

var families = []family{
	{"expression query", 38, ""}, {"prepared query", 4, ""}, {"prepared store", 2, "target"},
	{"filter query", 10, ""}, {"join query", 7, ""}, {"aggregate query", 7, ""},
	{"subquery query", 7, ""}, {"window query", 5, ""}, {"set query", 3, ""}, {"store statement", 8, "target"}, {"change statement", 5, "parts"},
	{"analytic query", 4, ""},
}

// sessionSettings are used in turn.
var sessionSettings = []string{
	"sql_mode = DEFAULT, time_zone = '+00:00'", "sql_mode = DEFAULT, time_zone = '+05:30'", "sql_mode = 'ONLY_FULL_GROUP_BY', time_zone = '-08:00'",
	"sql_mode = 'STRICT_TRANS_TABLES,ONLY_FULL_GROUP_BY,NO_UNSIGNED_SUBTRACTION,TIME_TRUNCATE_FRACTIONAL', time_zone = '+00:00'",
}

func TestGeneratedStatements(t *testing.T) {
	both, total := startServers(t), &tally{}
	t.Cleanup(func() {
		t.Logf("%d statements in all, %d refused, %d with other diagnostics, %d on which MySQL contradicts itself, %d differences",
			total.totalCount, total.rejectedCount, len(total.diagnostics), len(total.contradictions), len(total.differences))
		require.LessOrEqual(t, len(total.diagnostics), total.totalCount/500)
		require.LessOrEqual(t, total.rejectedCount, total.totalCount/200)
	})
	for index, current := range families {
		t.Run(current.symbol, func(t *testing.T) {
			t.Parallel()
			s, counts := both.openSession(t, fmt.Sprintf("generated_%d_%d", *seed, index)), &tally{toleratesDiagnostics: true}
			s.prepare(schemaStatements...)
			// Only Transload has these indexes: its index lookups must agree with MySQL's scans.
			for _, statement := range indexStatements {
				_, err := s.transload.Execute(statement)
				require.NoError(t, err, statement)
			}
			// MySQL's hash join matches a DECIMAL with any number beyond its range. Its nested loops compare exactly.
			// Its semi joins in the condition of an outer join repeat rows.
			_, err := s.mysql.Execute("SET optimizer_switch = 'block_nested_loop=off,semijoin=off'")
			require.NoError(t, err)
			g := generator{rand.New(rand.NewPCG(*seed, uint64(index))), grammar}
			count := (*statementCount*current.percent + 99) / 100
			for _, settings := range sessionSettings {
				s.prepare("SET " + settings)
				for range (count + len(sessionSettings) - 1) / len(sessionSettings) {
					s.compareGenerated(counts, settings, g.expand(current.symbol, 1+g.IntN(*maxDepth)), current.changedTable)
				}
			}
			counts.report(t)
			total.mutex.Lock()
			defer total.mutex.Unlock()
			total.differences = append(total.differences, counts.differences...)
			total.contradictions = append(total.contradictions, counts.contradictions...)
			total.diagnostics = append(total.diagnostics, counts.diagnostics...)
			total.totalCount, total.rejectedCount = total.totalCount+counts.totalCount, total.rejectedCount+counts.rejectedCount
		})
	}
}

func (s session) compareGenerated(counts *tally, settings, statement, changedTable string) {
	if changedTable != "" {
		s.prepare("BEGIN")
		defer s.prepare("ROLLBACK")
	}
	expected, actual := s.run(statement)
	if changedTable != "" {
		expectedTable, actualTable := s.run("SELECT * FROM " + changedTable)
		expected.rows, actual.rows = expectedTable.rows, actualTable.rows
	}
	if s.contradictsItself(statement, expected, actual) {
		counts.addContradiction(settings, statement, expected, actual)
	} else {
		counts.add(settings, statement, expected, actual)
	}
}

// rowwisePattern matches the queries whose result for a row of v must not depend on the other rows.
var rowwisePattern = regexp.MustCompile(`^(SELECT id, .* AS r FROM v)( WHERE id > \?0)?$`)

// keyLookupPattern matches a condition that MySQL answers by a lookup of the primary key.
var keyLookupPattern = regexp.MustCompile(`\b([co]\.id) = (\d)`)

var timeLookupPattern = regexp.MustCompile(`FROM v WHERE .*?(?:\b(dt|df|ts|t|tf) = | = (dt|df|ts|t|tf)\b)`)

// contradictsItself reports whether MySQL gives other rows than Transload, but Transload's rows for an equivalent query.
func (s session) contradictsItself(statement string, expected, actual outcome) bool {
	if kind, _ := findDifference(expected, actual); kind != "rows" && kind != "error" || actual.errorNumber != 0 || !strings.HasPrefix(statement, "SELECT") {
		return false
	}
	// A window frame over a single row that MySQL has looked up includes that row even if it should not.
	if scanning := keyLookupPattern.ReplaceAllString(statement, "$1 + 0 = $2"); scanning != statement && strings.Contains(statement, " OVER ") {
		scanned, err := execute(s.mysql, scanning)
		require.NoError(s, err)
		return scanned.errorNumber == 0 && slices.Equal(scanned.types, actual.types) && slices.Equal(scanned.rows, actual.rows)
	}
	return s.agreesWithTimeIndex(statement, actual) || s.agreesRowByRow(statement, actual)
}

// agreesWithTimeIndex reports whether MySQL gives the rows of actual once it has Transload's index on the time that statement searches.
// A lookup rounds fractional seconds, and a scan does not.
func (s session) agreesWithTimeIndex(statement string, actual outcome) bool {
	match := timeLookupPattern.FindStringSubmatch(statement)
	if match == nil {
		return false
	}
	var outcomes [3]outcome
	for i, step := range []string{"CREATE INDEX searched ON v (" + cmp.Or(match[1], match[2]) + ")", statement, "DROP INDEX searched ON v"} {
		var err error
		outcomes[i], err = execute(s.mysql, step)
		require.NoError(s, err)
	}
	return outcomes[1].errorNumber == 0 && slices.Equal(outcomes[1].types, actual.types) && slices.Equal(outcomes[1].rows, actual.rows)
}

// agreesRowByRow reports whether MySQL gives the rows of actual if it evaluates the expression for one row at a time.
// Some of its functions overwrite a constant, which corrupts the later rows of a statement.
func (s session) agreesRowByRow(statement string, actual outcome) bool {
	const rowCount = 7
	match := rowwisePattern.FindStringSubmatch(statement)
	if match == nil {
		return false
	}
	var rows []string
	for id := 1; id <= rowCount; id++ {
		// The addition keeps MySQL from treating the row's columns as constants.
		single, err := execute(s.mysql, fmt.Sprintf("%s%s AND id + 0 = %d", match[1], cmp.Or(match[2], " WHERE TRUE"), id))
		if require.NoError(s, err); single.errorNumber != 0 || !slices.Equal(single.types, actual.types) {
			return false
		}
		rows = append(rows, single.rows...)
	}
	return slices.Equal(rows, actual.rows)
}
