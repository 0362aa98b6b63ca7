//go:build mysql

package differential

import (
	_ "embed"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

var (
	programCaseCount    = flag.Int("program-cases", 60, "number of generated sets of stored programs")
	programSessionCount = flag.Int("program-sessions", 2, "number of sessions that run these, each with its own MySQL")
)

//go:embed testdata/programs.txt
var programGrammarText string

// buildProgramGrammar returns the grammar of programs.txt in contexts, with a copy of each nested symbol for each level.
func buildProgramGrammar(contexts ...string) map[string][]string {
	const deepestLevel = 2
	parsed := parseGrammar(programGrammarText)
	built := maps.Clone(parsed)
	for symbol, productions := range parsed {
		for _, context := range contexts {
			built[symbol] = slices.Concat(built[symbol], parsed[symbol+" in "+context])
		}
		for level := 0; level <= deepestLevel && strings.HasSuffix(symbol, "~"); level++ {
			replacer := strings.NewReplacer("~", strconv.Itoa(level), "^", strconv.Itoa(min(level+1, deepestLevel)))
			for _, production := range productions {
				built[replacer.Replace(symbol)] = append(built[replacer.Replace(symbol)], replacer.Replace(production))
			}
		}
	}
	built[fmt.Sprint("statement", deepestLevel)] = built["simple"]
	return built
}

// programKind is a stored program that a case may define. A routine calls only those before it in routineKinds.
type programKind struct {
	header, symbol string
	grammar        map[string][]string
}

var (
	clientGrammar = buildProgramGrammar()
	routineKinds  = []programKind{
		{"FUNCTION f1", "function", buildProgramGrammar("function")},
		{"PROCEDURE p1", "procedure", buildProgramGrammar()},
		{"FUNCTION f2", "function", buildProgramGrammar("function", "caller")},
		{"PROCEDURE p2", "procedure", buildProgramGrammar("caller", "main")},
	}
	triggerKinds = []programKind{
		{"BEFORE INSERT", "trigger", buildProgramGrammar("caller", "new", "before")},
		{"AFTER INSERT", "trigger", buildProgramGrammar("caller", "new")},
		{"BEFORE UPDATE", "trigger", buildProgramGrammar("caller", "old", "new", "before")},
		{"AFTER UPDATE", "trigger", buildProgramGrammar("caller", "old", "new")},
		{"BEFORE DELETE", "trigger", buildProgramGrammar("caller", "old")},
		{"AFTER DELETE", "trigger", buildProgramGrammar("caller", "old")},
	}
)

var programCaseSetup = []string{
	"ROLLBACK", "SET autocommit = 1, sql_mode = DEFAULT, @trace = '', @a = 0, @b = 'a', @c = 0, @e = 0, @f = '', @n = 2", "DO LAST_INSERT_ID(0)",
	"DROP TABLE IF EXISTS t, r, log", "DROP FUNCTION IF EXISTS f1", "DROP FUNCTION IF EXISTS f2", "DROP PROCEDURE IF EXISTS p1", "DROP PROCEDURE IF EXISTS p2",
	"CREATE TABLE t (id INT PRIMARY KEY, n TINYINT NOT NULL, s VARCHAR(6), m DECIMAL(6,2), d DATETIME DEFAULT NOW() ON UPDATE NOW(), g INT AS (n + 1) STORED INVISIBLE)",
	"CREATE TABLE r (id INT PRIMARY KEY, n TINYINT NOT NULL, s VARCHAR(6))",
	"CREATE TABLE log (id INT PRIMARY KEY AUTO_INCREMENT, n INT, s VARCHAR(8))",
	"INSERT INTO t VALUES (1, 1, 'a', 1.25, '2024-01-02 03:04:05'), (2, 0, '5', NULL, NULL), (3, 100, NULL, -7, '2020-01-01')",
	"INSERT INTO r VALUES (1, 2, '4'), (2, 0, 'b'), (3, 50, NULL), (5, -3, 'abcdef')",
}

// generateProgramCase returns the statements that define stored programs and then use them.
func generateProgramCase(random *rand.Rand) (statements []string) {
	clients := generator{random, clientGrammar}
	addStatement := func(statement string) {
		if random.IntN(5) == 0 {
			statements = append(statements, "SET sql_mode = "+clients.expand("mode", 0))
		}
		statements = append(statements, strings.ReplaceAll(statement, "/**/", ""))
	}
	for _, kind := range routineKinds {
		addStatement("CREATE " + kind.header + generator{random, kind.grammar}.expand(kind.symbol, 0))
	}
	for index := range random.IntN(4) {
		kind := triggerKinds[random.IntN(len(triggerKinds))]
		addStatement(fmt.Sprintf("CREATE TRIGGER g%d %s ON t %s", index, kind.header, generator{random, kind.grammar}.expand(kind.symbol, 0)))
	}
	for range 10 {
		addStatement(clients.expand("client statement", 0))
	}
	return statements
}

func TestGeneratedPrograms(t *testing.T) {
	cluster := clustertest.Start(t, 3, "--election-timeout=3s")
	endpoints := []sqlclient.Endpoint{cluster.Leader().Endpoint, cluster.Followers()[0].Endpoint}
	var equalCount, rejectedCount, crashCount, differenceCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d cases: %d equal statements, %d refused, %d that crash MySQL, %d different",
			*programCaseCount, equalCount.Load(), rejectedCount.Load(), crashCount.Load(), differenceCount.Load())
		require.LessOrEqual(t, rejectedCount.Load()+crashCount.Load(), equalCount.Load()/200)
	})
	for index := range *programSessionCount {
		t.Run(fmt.Sprint([]string{"leader ", "follower "}[index%2], index), func(t *testing.T) {
			t.Parallel()
			s := startProgramSession(t, endpoints[index%2], fmt.Sprint("programs_", index))
			s.checkDifferencesAreDetected()
			for number := index; number < *programCaseCount; number += *programSessionCount {
				statements := generateProgramCase(rand.New(rand.NewPCG(*seed, uint64(number))))
				comparison := s.compareProgramCase(statements)
				switch equalCount.Add(int64(comparison.equalCount)); {
				case comparison.isRejected:
					rejectedCount.Add(1)
				case comparison.hasMySQLCrashed:
					crashCount.Add(1)
				case comparison.difference == "":
				case differenceCount.Add(1) > maxReducedCases:
					t.Fatalf("case %d differs too", number)
				default:
					statements, difference := s.reduceProgramCase(statements, comparison)
					t.Errorf("case %d:\n%s\n%s", number, strings.Join(statements, "\n"), difference)
				}
			}
		})
	}
}
