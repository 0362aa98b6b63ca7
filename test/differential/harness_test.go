//go:build mysql

package differential

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var (
	statementCount = flag.Int("statements", 6000, "number of generated statements")
	maxDepth       = flag.Int("depth", 2, "greatest nesting depth of generated expressions")
	seed           = flag.Uint64("seed", 1, "seed of the generator")
	scriptPattern  = flag.String("scripts", "testdata/*.sql", "files with one statement on each line")
	usesFollower   = flag.Bool("follower", false, "connect to a follower of three nodes instead of a single node")
	mysqlAddress   = flag.String("mysql", "", "address of a running MySQL with root's test password, instead of starting one")
)

// servers are the two systems under comparison.
type servers struct{ mysql, transload sqlclient.Endpoint }

func startServers(t *testing.T) servers {
	started := servers{mysql: sqlclient.Endpoint{Address: *mysqlAddress, User: "root", Password: mysqltest.Password}}
	if *mysqlAddress == "" {
		started.mysql = mysqltest.Start(t, "--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0").Endpoint
	}
	if *usesFollower {
		started.transload = clustertest.Start(t, 3, "--election-timeout=2s").Followers()[0].Endpoint
	} else {
		started.transload = clustertest.StartUpstream(t).Endpoint
	}
	return started
}

// tally counts the outcomes of a run. It is safe for concurrent use.
type tally struct {
	mutex                                 sync.Mutex
	totalCount, rejectedCount, errorCount int
	differences                           []string
	// toleratesDiagnostics is for generated statements. Whether one warns, or which of its two errors comes first, may
	// depend on MySQL's plan. Such statements are listed in diagnostics, and their share is limited.
	toleratesDiagnostics bool
	diagnostics          []string
	// contradictions lists the statements for which MySQL gave both Transload's outcome and another one.
	contradictions []string
}

func (l *tally) addContradiction(label, statement string, expected, actual outcome) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, details := findDifference(expected, actual)
	l.totalCount, l.contradictions = l.totalCount+1, append(l.contradictions, fmt.Sprintf("contradiction: %s\t%s\t%s", statement, details, label))
}

func (l *tally) add(label, statement string, expected, actual outcome) (isRejected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount++
	switch kind, details := findDifference(expected, actual); {
	case kind == "" && expected.errorNumber != 0:
		l.errorCount++
	case kind == "":
	case actual.errorNumber == errorNotSupported:
		l.rejectedCount++
		if testing.Verbose() {
			fmt.Printf("refused: %s\t%s\n", actual.message, statement)
		}
		return true
	case l.toleratesDiagnostics && (kind == "warnings" || expected.errorNumber != 0 && actual.errorNumber != 0):
		l.diagnostics = append(l.diagnostics, fmt.Sprintf("diagnostics: %s\t%s\t%s", statement, details, label))
	default:
		l.differences = append(l.differences, fmt.Sprintf("%s: %s\t%s\t%s", kind, statement, details, label))
	}
	return false
}

func (l *tally) report(t *testing.T) {
	t.Logf("%d statements: %d equal results, %d equal errors, %d refused, %d with other diagnostics, %d contradictions, %d differences\n%s", l.totalCount,
		l.totalCount-l.errorCount-l.rejectedCount-len(l.diagnostics)-len(l.contradictions)-len(l.differences), l.errorCount, l.rejectedCount,
		len(l.diagnostics), len(l.contradictions), len(l.differences), strings.Join(slices.Concat(l.diagnostics, l.contradictions), "\n"))
	if len(l.differences) > 0 {
		t.Errorf("differences from MySQL:\n%s", strings.Join(l.differences, "\n"))
	}
}

// session is one connection to each server, in a database of its own.
type session struct {
	*testing.T
	mysql, transload *client.Conn
}

func (s servers) openSession(t *testing.T, database string) session {
	connect := func(endpoint sqlclient.Endpoint) *client.Conn {
		connection, err := client.Connect(endpoint.Address, endpoint.User, endpoint.Password, "", func(c *client.Conn) error {
			return c.SetCapability(mysql.CLIENT_MULTI_RESULTS)
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	opened := session{t, connect(s.mysql), connect(s.transload)}
	opened.prepare("SET NAMES utf8mb4", "SET time_zone = '+00:00', timestamp = 1718454896.25",
		"DROP DATABASE IF EXISTS "+database, "CREATE DATABASE "+database+" COLLATE utf8mb4_0900_ai_ci", "USE "+database)
	return opened
}

// prepare runs statements that must succeed on both servers.
func (s session) prepare(statements ...string) {
	for _, statement := range statements {
		for _, connection := range []*client.Conn{s.mysql, s.transload} {
			_, err := connection.Execute(statement)
			require.NoError(s, err, "server %s: %.300s", connection.GetServerVersion(), statement)
		}
	}
}

func (s session) run(statement string) (expected, actual outcome) {
	expected, err := execute(s.mysql, statement)
	require.NoError(s, err, "MySQL: %s", statement)
	actual, err = execute(s.transload, statement)
	require.NoError(s, err, "Transload: %s", statement)
	return expected, actual
}

// TestScripts runs the statements in testdata. One that starts with "refused: " must be refused, and
// no other may be, so that the list of refusals cannot grow unnoticed.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob(*scriptPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	both, counts := startServers(t), &tally{}
	for _, path := range paths {
		script, err := os.ReadFile(path)
		require.NoError(t, err)
		current := both.openSession(t, "script")
		for index, line := range strings.Split(string(script), "\n") {
			if line == "" || strings.HasPrefix(line, "--") {
				continue
			}
			statement, mustBeRejected := strings.CutPrefix(line, "refused: ")
			expected, actual := current.run(statement)
			label := fmt.Sprintf("%s:%d", path, index+1)
			if isRejected := counts.add(label, statement, expected, actual); isRejected != mustBeRejected {
				t.Errorf("%s: %s: expected refused=%t, actual %q", label, statement, mustBeRejected, actual.message)
			}
		}
	}
	counts.report(t)
}

func TestEveryKindOfDifferenceIsDetected(t *testing.T) {
	current := startServers(t).openSession(t, "checker")
	current.prepare("CREATE TABLE t (id INT PRIMARY KEY AUTO_INCREMENT)")
	for kind, statements := range map[string][2]string{
		"error":         {"SELECT missing", "SELECT 1 FROM missing"},
		"types":         {"SELECT 1 AS a", "SELECT '1' AS a"},
		"rows":          {"SELECT 'NULL' AS a", "SELECT NULLIF('', '') AS a"},
		"names":         {"SELECT 1 AS a", "SELECT 1 AS b"},
		"affected rows": {"INSERT t VALUES (1)", "INSERT t VALUES (1), (2)"},
		"insert id":     {"INSERT t VALUES (7)", "INSERT t VALUES (8)"},
		"warnings":      {"SELECT '1' + 0 AS a", "SELECT '1x' + 0 AS a"},
	} {
		expected, err := execute(current.mysql, statements[0])
		require.NoError(t, err)
		actual, err := execute(current.transload, statements[1])
		require.NoError(t, err)
		actualKind, _ := findDifference(expected, actual)
		require.Equal(t, kind, actualKind)
	}
}
