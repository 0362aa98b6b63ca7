//go:build mysql

package enginetest

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

const statementTimeout = 20 * time.Second

var (
	readPattern = regexp.MustCompile(`(?is)^[\s(]*(select|with|show|table|values|desc|describe|call|execute|analyze)\b`)
	// writingReadPattern matches those statements of readPattern that may change a table or variable.
	writingReadPattern = regexp.MustCompile(`(?is)^\s*(call|execute)\b|\b(into|update|delete)\b`)
	changePattern      = regexp.MustCompile(`(?is)^\s*(insert|replace|update|delete)\b`)
	orderedPattern     = regexp.MustCompile(`(?is)order\s+by[^)]*$`)
)

// response is what a server returned for a statement.
type response struct {
	errorNumber  uint16
	message      string
	rows         []string
	affectedRows int64
}

func (a response) String() string {
	if a.errorNumber != 0 {
		return fmt.Sprintf("error %d: %.150s", a.errorNumber, a.message)
	}
	return fmt.Sprintf("affected %d, rows %.300q", a.affectedRows, strings.Join(a.rows, "; "))
}

// verdict classifies a pair of answers.
type verdict string

const (
	verdictEqual verdict = "equal"
	// verdictRejected is error 1235 where MySQL answers.
	verdictRejected verdict = "refused with 1235"
	// verdictOtherNumber is an error on both sides.
	verdictOtherNumber verdict = "another error number"
	// verdictInvalid is an answer to a statement that MySQL rejects. The suites use many extensions of go-mysql-server.
	verdictInvalid   verdict = "rejected only by MySQL"
	verdictTies      verdict = "same rows in another order"
	verdictDifferent verdict = "different"
)

func compareResponses(statement string, expected, actual response) verdict {
	switch {
	case expected.errorNumber != 0 && actual.errorNumber == expected.errorNumber:
		return verdictEqual
	case expected.errorNumber != 0 && actual.errorNumber != 0:
		return verdictOtherNumber
	case expected.errorNumber != 0:
		return verdictInvalid
	case actual.errorNumber == sqlerror.NotSupportedYet:
		return verdictRejected
	case actual.errorNumber != 0, changePattern.MatchString(statement) && expected.affectedRows != actual.affectedRows,
		!slices.Equal(slices.Sorted(slices.Values(expected.rows)), slices.Sorted(slices.Values(actual.rows))):
		return verdictDifferent
	case orderedPattern.MatchString(statement) && !changePattern.MatchString(statement) && !slices.Equal(expected.rows, actual.rows):
		return verdictTies
	}
	return verdictEqual
}

func executeOnMySQL(t *testing.T, connection *sql.Conn, statement string) (result response) {
	ctx, cancel := context.WithTimeout(t.Context(), statementTimeout)
	defer cancel()
	var err error
	if readPattern.MatchString(statement) {
		result.rows, err = readRows(ctx, connection, statement)
	} else if outcome, execErr := connection.ExecContext(ctx, statement); execErr == nil {
		result.affectedRows, err = outcome.RowsAffected()
	} else {
		err = execErr
	}
	if rejection, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return response{errorNumber: rejection.Number, message: rejection.Message}
	}
	require.NoError(t, err, statement)
	return result
}

// readRows returns the last result set.
func readRows(ctx context.Context, connection *sql.Conn, statement string) (result []string, err error) {
	rows, err := connection.QueryContext(ctx, statement)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for hasResult := true; hasResult; hasResult = rows.NextResultSet() {
		columns, _ := rows.Columns()
		values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for i := range values {
			targets[i] = &values[i]
		}
		for result = nil; rows.Next(); {
			if err := rows.Scan(targets...); err != nil {
				return nil, err
			}
			texts := make([]string, len(values))
			for i, value := range values {
				if texts[i] = normalizeValue(value.String); !value.Valid {
					texts[i] = "NULL"
				}
			}
			result = append(result, strings.Join(texts, ","))
		}
	}
	return result, rows.Err()
}

var exponentPattern = regexp.MustCompile(`^-?[\d.]+e[-+]?\d+$`)

// normalizeValue undoes the driver's own formatting of FLOAT, DOUBLE and YEAR values.
func normalizeValue(text string) string {
	if number, err := strconv.ParseFloat(text, 64); err == nil && exponentPattern.MatchString(text) {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	if text == "0000" {
		return "0"
	}
	return text
}

func executeOnTransload(t *testing.T, client *enginetest.Client, statement string) response {
	ctx, cancel := context.WithTimeout(t.Context(), statementTimeout)
	defer cancel()
	result, err := client.Run(ctx, statement)
	if err != nil {
		rejection, ok := sqlerror.As(err)
		require.True(t, ok, "%s: %v has no MySQL number", statement, err)
		return response{errorNumber: rejection.Number, message: rejection.Message}
	}
	converted := response{affectedRows: int64(result.AffectedRows)}
	for _, row := range result.Rows {
		texts := make([]string, len(row))
		for i, value := range row {
			if texts[i] = normalizeValue(string(value.Text)); value.IsNull() {
				texts[i] = "NULL"
			}
		}
		converted.rows = append(converted.rows, strings.Join(texts, ","))
	}
	return converted
}

func resetMySQL(t *testing.T, server *mysqltest.Server) *sql.Conn {
	connection, err := server.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	statements := []string{"SET foreign_key_checks = 0"}
	for _, name := range executeOnMySQL(t, connection, "SHOW DATABASES").rows {
		if !slices.Contains([]string{"mysql", "sys", "information_schema", "performance_schema"}, name) {
			statements = append(statements, "DROP DATABASE "+catalog.QuoteIdentifier(name))
		}
	}
	for _, statement := range append(statements, "SET NAMES utf8mb4, foreign_key_checks = 1, time_zone = '+00:00', information_schema_stats_expiry = 0",
		"CREATE DATABASE mydb", "USE mydb") {
		require.Zero(t, executeOnMySQL(t, connection, statement).errorNumber, statement)
	}
	return connection
}

// startMySQL returns a server that knows the time zone UTC, and has no triggers of its own.
func startMySQL(t *testing.T) *mysqltest.Server {
	server := mysqltest.Start(t, "--skip-log-bin", "--gtid-mode=OFF", "--innodb-flush-log-at-trx-commit=0", "--performance-schema=OFF", "--secure-file-priv=NULL")
	database := server.Connect(t, "")
	for _, statement := range []string{"DROP DATABASE sys", "INSERT INTO mysql.time_zone VALUES (1, 'N')", "INSERT INTO mysql.time_zone_name VALUES ('UTC', 1)",
		"INSERT INTO mysql.time_zone_transition_type VALUES (1, 0, 0, 0, 'UTC')"} {
		_, err := database.ExecContext(t.Context(), statement)
		require.NoError(t, err)
	}
	return server
}

// runScript keeps a refused write from MySQL, so that the two databases stay equal. It stops when they may have diverged.
func runScript(t *testing.T, server *mysqltest.Server, current script, counts map[string]int) {
	connection, client := resetMySQL(t, server), enginetest.Start(t).Connect(t)
	client.MustExecute("DROP DATABASE test; CREATE DATABASE mydb; USE mydb; SET time_zone = '+00:00'")
	for _, statement := range current.setup {
		if executeOnMySQL(t, connection, statement).errorNumber == 0 {
			if actual := executeOnTransload(t, client, statement); actual.errorNumber != 0 {
				t.Errorf("setup %s: %s", statement, actual)
			}
		}
	}
	hasSkippedWrite := false
	for i, statement := range current.statements {
		isRead := readPattern.MatchString(statement) && !writingReadPattern.MatchString(statement)
		if reason := findReason(notComparable, statement); reason != "" {
			counts["not comparable"]++
			hasSkippedWrite = hasSkippedWrite || !isRead
			continue
		}
		actual := executeOnTransload(t, client, statement)
		result, expected := verdictRejected, response{}
		if isRead || actual.errorNumber != sqlerror.NotSupportedYet {
			expected = executeOnMySQL(t, connection, statement)
			result = compareResponses(statement, expected, actual)
		} else {
			hasSkippedWrite = true
		}
		if result == verdictEqual && hasSkippedWrite && expected.errorNumber != 0 {
			counts["equal error after a skipped write"]++
			continue
		}
		if counts[string(result)]++; result == verdictEqual {
			continue
		}
		reason := findReason(knownDifferences[result], statement)
		if reason == "" && result != verdictRejected {
			t.Errorf("%s without a reason: %s\nexpected %s\nactual   %s", result, statement, expected, actual)
		}
		t.Logf("%s | %s | %.400s | %s | %s", result, reason, strings.Join(strings.Fields(statement), " "), expected, actual)
		if !isRead && (result == verdictInvalid || result == verdictDifferent) {
			counts["not run after a different write"] += len(current.statements) - i - 1
			return
		}
	}
}

func TestSuitesAgreeWithMySQL(t *testing.T) {
	for name, scripts := range listSuites() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startMySQL(t)
			counts := map[string]int{}
			for _, current := range scripts {
				t.Run(fmt.Sprintf("%.60s", current.name), func(t *testing.T) { runScript(t, server, current, counts) })
			}
			for outcome, count := range counts {
				t.Logf("count %d %s", count, outcome)
			}
			require.NotZero(t, counts[string(verdictEqual)])
		})
	}
}

func TestComparisonDetectsDifferences(t *testing.T) {
	rows := response{rows: []string{"1", "2"}}
	require.Equal(t, verdictDifferent, compareResponses("SELECT a FROM t", rows, response{rows: []string{"1", "3"}}))
	require.Equal(t, verdictDifferent, compareResponses("SELECT a FROM t", rows, response{errorNumber: sqlerror.UnknownError}))
	require.Equal(t, verdictDifferent, compareResponses("DELETE FROM t", response{affectedRows: 1}, response{}))
	require.Equal(t, verdictTies, compareResponses("SELECT a FROM t ORDER BY a", rows, response{rows: []string{"2", "1"}}))
}
