//go:build mysql

package differential

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// observeResults describes every result of statement. The texts of the server's own messages are not compared.
func observeResults(connection *client.Conn, statement string) (lines []string, err error) {
	var readErr error
	_, err = connection.ExecuteMultiple(statement, func(result *mysql.Result, err error) {
		switch failure, isResponse := errors.AsType[*mysql.MyError](err); {
		case isResponse:
			if lines = append(lines, fmt.Sprintf("error %d (%s)", failure.Code, failure.State)); strings.HasPrefix(failure.Message, "signaled") {
				lines = append(lines, failure.Message)
			}
		case err != nil:
			readErr = err
		case !result.HasResultset():
			lines = append(lines, fmt.Sprintf("affected %d, id %d, in transaction %t", result.AffectedRows, result.InsertId, result.Status&mysql.SERVER_STATUS_IN_TRANS != 0))
		default:
			var line strings.Builder
			for _, field := range result.Fields {
				fmt.Fprintf(&line, "%s %s, ", field.Name, describeType(field))
			}
			for _, data := range result.RowDatas {
				cells, err := decodeTextRow(data)
				readErr = cmp.Or(readErr, err)
				fmt.Fprint(&line, cells)
			}
			lines = append(lines, line.String())
		}
	})
	return lines, cmp.Or(err, readErr)
}

// omittedWarnings are about a deprecated sql_mode, and about temporary tables at ROLLBACK. Transload lacks them.
var omittedWarnings = []uint64{3135, 1751, 1752}

var stateQueries = []string{
	"SELECT CAST(@trace AS CHAR) AS trace", "SELECT CAST(@a AS BINARY) a, CAST(@b AS BINARY) b, CAST(@c AS BINARY) c, CAST(@e AS BINARY) e, CAST(@f AS BINARY) f",
	"SELECT LAST_INSERT_ID(), @@sql_mode", "SET @trace = ''", "TABLE t ORDER BY id", "TABLE r ORDER BY id", "TABLE log ORDER BY id",
}

// observeStatement describes the results of statement, its distinct conditions, and the session and tables after it.
// It returns an error only if the connection failed.
func observeStatement(connection *client.Conn, statement string) ([]string, error) {
	lines, err := observeResults(connection, statement)
	if err != nil || strings.HasPrefix(statement, "CREATE") || strings.HasPrefix(statement, "SET sql_mode") {
		return lines, err
	}
	warnings, err := connection.Execute("SHOW WARNINGS")
	if err != nil {
		return nil, err
	}
	conditions, hasFailed := map[string]bool{}, false
	for _, row := range warnings.Values {
		level, code := string(row[0].AsString()), row[1].AsUint64()
		if !slices.Contains(omittedWarnings, code) && (!hasFailed || code != sqlerror.ColumnCannotBeNull) {
			conditions[fmt.Sprint(level, " ", code)] = true
		}
		// MySQL may continue with NULL after an error, and then adds conditions about that NULL.
		if hasFailed = hasFailed || level == "Error"; level == "Error" && slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, fmt.Sprintf("error %d ", code)) }) {
			break
		}
	}
	for _, query := range stateQueries {
		state, err := observeResults(connection, query)
		if lines = append(lines, state...); err != nil {
			return nil, err
		}
	}
	return append(lines, fmt.Sprint("conditions ", slices.Sorted(maps.Keys(conditions)))), nil
}

func findObservedDifference(expected, actual []string) string {
	for i := range max(len(expected), len(actual)) {
		if expectedLine, actualLine := expected[min(i, len(expected)-1)], actual[min(i, len(actual)-1)]; expectedLine != actualLine {
			return fmt.Sprintf("    MySQL: %s\nTransload: %s", shortenRow(expectedLine, actualLine), shortenRow(actualLine, expectedLine))
		}
	}
	return ""
}

// programSession has a MySQL of its own, which it restarts because some generated programs crash it.
type programSession struct {
	session
	server   *mysqltest.Server
	node     sqlclient.Endpoint
	database string
	// flusher closes the table with triggers in MySQL, which after a failed write may take a column of a later row for NULL.
	flusher *client.Conn
}

func startProgramSession(t *testing.T, node sqlclient.Endpoint, database string) *programSession {
	server := mysqltest.Start(t, "--innodb-flush-log-at-trx-commit=0", "--sync-binlog=0", "--innodb-file-per-table=0", "--log-bin-trust-function-creators")
	s := &programSession{session: session{T: t}, server: server, node: node, database: database}
	s.openConnections()
	return s
}

func (s *programSession) openConnections() {
	both := servers{s.server.Endpoint, s.node}
	s.flusher, s.session = both.openSession(s.T, s.database).mysql, both.openSession(s.T, s.database)
}

// programComparison is the result of a case, which ends at its first refusal or difference.
type programComparison struct {
	equalCount                  int
	isRejected, hasMySQLCrashed bool
	difference                  string
}

// compareStatements sends one statement to each server. Only the test of the checker gives them different ones.
func (s *programSession) compareStatements(mysqlStatement, transloadStatement string) programComparison {
	expected, err := observeStatement(s.mysql, mysqlStatement)
	if err == nil {
		_, err = s.flusher.Execute("FLUSH LOCAL TABLES t")
	}
	if err != nil {
		require.NoError(s, errors.Join(s.transload.Close(), s.server.Restart(s.Context())))
		s.openConnections()
		return programComparison{hasMySQLCrashed: true}
	}
	actual, err := observeStatement(s.transload, transloadStatement)
	if require.NoError(s, err, transloadStatement); slices.Contains(actual, fmt.Sprintf("error %d (42000)", errorNotSupported)) {
		return programComparison{isRejected: true}
	}
	return programComparison{difference: findObservedDifference(expected, actual)}
}

func (s *programSession) compareProgramCase(statements []string) programComparison {
	s.prepare(programCaseSetup...)
	for index, statement := range statements {
		if comparison := s.compareStatements(statement, statement); comparison != (programComparison{}) {
			comparison.equalCount = index
			return comparison
		}
	}
	return programComparison{equalCount: len(statements)}
}

func (s *programSession) checkDifferencesAreDetected() {
	for _, statement := range []string{"SELECT 1", "DO missing", "DO 1 / 0", "SET @trace = 'a'", "SET @a = 1", "DO LAST_INSERT_ID(1)", "BEGIN", "DO f1()"} {
		s.prepare(programCaseSetup...)
		s.prepare("CREATE FUNCTION f1() RETURNS INT BEGIN DELETE FROM r; RETURN 1; END")
		require.NotEmpty(s, s.compareStatements("DO 1", statement).difference, statement)
	}
}
