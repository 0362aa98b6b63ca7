//go:build mysql

package enginetest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine/enginetest"
)

const (
	// verdictEqualStrings is another choice among strings that a collation makes equal, which SQL leaves unspecified.
	verdictEqualStrings verdict = "another of several equal strings"
	// verdictContradiction means that MySQL gives Transload's answer with another plan or for an equivalent statement.
	verdictContradiction verdict = "MySQL contradicts itself"
)

var (
	deduplicationPattern = regexp.MustCompile(`^SELECT.*(DISTINCT|GROUP BY|UNION SELECT|INTERSECT|EXCEPT|MIN\(|MAX\()`)
	// stringFolder maps the generated strings that a collation makes equal to one of them.
	stringFolder = strings.NewReplacer("A", "a", "á", "a", "Á", "a", "B", "b", " ", "")
)

func hasEqualStrings(statement string, expected, actual response) bool {
	foldRows := func(a response) response {
		a.rows = slices.Clone(a.rows)
		for i, row := range a.rows {
			a.rows[i] = stringFolder.Replace(row)
		}
		return a
	}
	return deduplicationPattern.MatchString(statement) && compareResponses(statement, foldRows(expected), foldRows(actual)) == verdictEqual
}

// createUnindexedCopy copies the rows of the tables and views of mydb into tables without keys in the database unindexed.
func createUnindexedCopy(t *testing.T, onMySQL func(string) response) {
	require.Zero(t, onMySQL("CREATE DATABASE unindexed").errorNumber)
	for _, name := range onMySQL("SHOW TABLES").rows {
		if name != "target_view" {
			require.Zero(t, onMySQL("CREATE TABLE unindexed."+name+" AS TABLE "+name).errorNumber, name)
		}
	}
	key, _, _ := strings.Cut(onMySQL("SHOW COLUMNS FROM target").rows[0], ",")
	require.Zero(t, onMySQL("ALTER TABLE unindexed.target ADD PRIMARY KEY ("+key+")").errorNumber, "upserts need the key")
}

var optimizerSwitches = []string{
	"default", "semijoin=off,materialization=off", "semijoin=off,derived_merge=off,subquery_materialization_cost_based=off", "block_nested_loop=off",
	"semijoin=off,materialization=off,block_nested_loop=off,derived_merge=off,derived_condition_pushdown=off",
}

// rewrites disable optimizations of MySQL that have no switch. None changes the meaning of a statement. Those that change an operand match only
// the small integers of the columns a, b and c.
var rewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(` GROUP BY `), " GROUP BY RAND() * 0, "},
	{regexp.MustCompile(`COUNT\(DISTINCT ((?:[pqrsP]\.)?[abc] \+ [A-Z]+\([^()]*\))\)`), "BIT_COUNT(BIT_OR(1 << ($1) % 64))"},
	{regexp.MustCompile(` (=|<>|<|>=) ((?:[pqrsP]\.)?[abc]\b)`), " $1 RAND() * 0 + $2"},
	{regexp.MustCompile(`IN \(SELECT (DISTINCT )?((?:[pqrsP]\.)?[abc] AS)`), "IN (SELECT $1 0 + $2"},
	{regexp.MustCompile(`\) AS b, (r\d+\.[abc] AS c)`), ") AS b, 0 + $1"},
	{regexp.MustCompile(`^(\(?SELECT) `), "$1 SQL_BIG_RESULT "},
	{regexp.MustCompile(`^(SELECT .*) LIMIT 3$`), "SELECT * FROM ($1 LIMIT 1000000) sorted LIMIT 3"},
	{regexp.MustCompile(` (WHERE|HAVING) `), " $1 RAND() < 0 OR "},
}

// listEquivalentStatements returns statement, its result under each of rewrites, and its result under all of them.
func listEquivalentStatements(statement string) []string {
	statements, combined := []string{statement}, statement
	for _, rewrite := range rewrites {
		statements = append(statements, rewrite.pattern.ReplaceAllString(statement, rewrite.replacement))
		combined = rewrite.pattern.ReplaceAllString(combined, rewrite.replacement)
	}
	return append(statements, combined)
}

// findContradiction describes the conditions under which MySQL gives the answer actual for statement, or returns "" if it finds none.
// None of them may change the result of a statement.
func findContradiction(statement string, actual response, onMySQL func(string) response) string {
	defer onMySQL("USE mydb")
	defer onMySQL("SET optimizer_switch = DEFAULT")
	for _, database := range []string{"mydb", "unindexed"} {
		onMySQL("USE " + database)
		for _, switches := range optimizerSwitches {
			onMySQL("SET optimizer_switch = DEFAULT, optimizer_switch = '" + switches + "'")
			for index, equivalent := range listEquivalentStatements(statement) {
				if other := executeAndRollBack(equivalent, onMySQL); compareResponses(statement, other, actual) == verdictEqual || hasEqualStrings(statement, other, actual) {
					return fmt.Sprintf("database %s, optimizer_switch %s, equivalent statement %d", database, switches, index)
				}
			}
		}
	}
	return ""
}

// executeAndRollBack adds the rows of the table target to the answer for a write.
func executeAndRollBack(statement string, execute func(string) response) response {
	result := execute(statement)
	if changePattern.MatchString(statement) {
		if result.errorNumber == 0 {
			result.rows = execute("SELECT * FROM target").rows
		}
		execute("ROLLBACK")
	}
	return result
}

// compareGenerated returns the number of statements for each verdict. It fails the test unless a verdict is among tolerated.
func compareGenerated(t *testing.T, setup []string, statementCount int, generate func() string, tolerated ...verdict) map[verdict]int {
	connection, client := resetMySQL(t, startMySQL(t)), enginetest.Start(t).Connect(t)
	onMySQL := func(statement string) response { return executeOnMySQL(t, connection, statement) }
	onTransload := func(statement string) response { return executeOnTransload(t, client, statement) }
	for _, statement := range append(setup, "SET autocommit = 0") {
		require.Equal(t, verdictEqual, compareResponses(statement, onMySQL(statement), onTransload(statement)), statement)
	}
	createUnindexedCopy(t, onMySQL)
	tolerated = append(tolerated, verdictEqualStrings, verdictContradiction)
	t.Logf("setup: %s;", strings.Join(setup, "; "))
	counts := map[verdict]int{}
	for range statementCount {
		query := generate()
		expected, actual := executeAndRollBack(query, onMySQL), executeAndRollBack(query, onTransload)
		result := compareResponses(query, expected, actual)
		if result != verdictEqual && !slices.Contains(tolerated, result) {
			if hasEqualStrings(query, expected, actual) {
				result = verdictEqualStrings
			} else if proof := findContradiction(query, actual, onMySQL); proof != "" {
				result, query = verdictContradiction, query+" -- "+proof
			}
		}
		if counts[result]++; slices.Contains(tolerated, result) {
			t.Logf("%s | %s | %s | %s", result, query, expected, actual)
		} else if result != verdictEqual {
			t.Errorf("%s | %s | %s | %s", result, query, expected, actual)
		}
		if expected.errorNumber != 0 {
			counts[invalidStatements]++
		}
	}
	t.Log(counts)
	return counts
}

func TestContradictionRequiresAnEqualAnswerOfMySQL(t *testing.T) {
	const statement = "SELECT a FROM t GROUP BY a"
	onMySQL := func(text string) response {
		return response{rows: []string{fmt.Sprint(strings.Contains(text, "RAND"))}}
	}
	require.NotEmpty(t, findContradiction(statement, response{rows: []string{"true"}}, onMySQL))
	require.Empty(t, findContradiction(statement, response{rows: []string{"other"}}, onMySQL))
}
