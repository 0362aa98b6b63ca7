//go:build mysql

package engine_test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/client"
	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var updatesTranscripts = flag.Bool("update", false, "write MySQL's answers to the files in testdata")

func describeMySQLResult(result *mysql.Result) string {
	if result.Resultset == nil || len(result.Fields) == 0 {
		return describeWrite(result.AffectedRows, result.InsertId)
	}
	var names, rows []string
	for _, field := range result.Fields {
		names = append(names, string(field.Name))
	}
	for _, row := range result.RowDatas {
		var values []string
		for len(row) > 0 {
			text, isNull, size, _ := mysql.LengthEncodedString(row)
			if row = row[size:]; isNull {
				text = []byte("NULL")
			}
			values = append(values, string(text))
		}
		rows = append(rows, strings.Join(values, ","))
	}
	return describeRows(names, strings.Join(rows, "; "))
}

// executeOnMySQL describes the error, else the last result set, else the OK packet.
func executeOnMySQL(t *testing.T, connection *client.Conn, statement string) (outcome string) {
	_, err := connection.ExecuteMultiple(statement, func(result *mysql.Result, err error) {
		if rejection, ok := errors.AsType[*mysql.MyError](err); ok {
			outcome = describeError(rejection.Code, rejection.State)
		} else if assert.NoError(t, err) && outcome == "" {
			outcome = describeMySQLResult(result)
		}
	})
	require.NoError(t, err)
	return outcome
}

func connectToEmptyDatabase(t *testing.T, server *mysqltest.Server) *client.Conn {
	connection, err := client.Connect(server.Address, server.User, server.Password, "", func(c *client.Conn) error {
		return c.SetCapability(mysql.CLIENT_MULTI_RESULTS)
	})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	for _, statement := range []string{"SET NAMES utf8mb4", "DROP DATABASE IF EXISTS test", "CREATE DATABASE test", "USE test"} {
		require.NotContains(t, executeOnMySQL(t, connection, statement), "error")
	}
	return connection
}

// TestTranscriptsAreThoseOfMySQL shows that the recorded answers are current.
func TestTranscriptsAreThoseOfMySQL(t *testing.T) {
	server := mysqltest.Start(t, "--log-bin-trust-function-creators")
	server.LoadTimeZone(t, "America/New_York")
	checkTranscripts(t, server, catalog.NameCaseSensitive)
}

func checkTranscripts(t *testing.T, server *mysqltest.Server, nameCase catalog.NameCase) {
	for _, path := range listTranscripts(t) {
		if getTranscriptNameCase(path) != nameCase {
			continue
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			connection := connectToEmptyDatabase(t, server)
			var recorded strings.Builder
			for _, expected := range readTranscript(t, path) {
				actual := executeOnMySQL(t, connection, expected.statement)
				if recorded.WriteString(expected.statement + "\n" + outcomePrefix + actual + "\n"); !*updatesTranscripts {
					assert.Equal(t, expected.outcome, actual, expected.statement)
				}
			}
			if *updatesTranscripts {
				require.NoError(t, os.WriteFile(path, []byte(recorded.String()), 0o600))
			}
		})
	}
}
