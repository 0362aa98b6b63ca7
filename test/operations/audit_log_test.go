package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

// readAuditLog returns one line of text for each record.
func readAuditLog(t *testing.T, path string) (lines []string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "secret")
	for line := range strings.Lines(string(content)) {
		var record struct {
			Msg, User, Address, Statement, Operation string
			ErrorNumber                              int `json:"error_number"`
			Targets                                  []string
		}
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		require.Contains(t, record.Address, "127.0.0.1", line)
		lines = append(lines, fmt.Sprintf("%s|%s|%d|%s%s|%s", record.Msg, record.User, record.ErrorNumber, record.Statement, record.Operation, strings.Join(record.Targets, ",")))
	}
	return lines
}

func TestAuditLogRecordsChangesWithoutSecrets(t *testing.T) {
	t.Parallel()
	// The nodes append to one file, so the records are found whichever of them leads.
	path := filepath.Join(t.TempDir(), "audit.log")
	cluster := clustertest.Start(t, 3, "--audit-log", path)
	endpoint := cluster.Followers()[0].Endpoint
	clustertest.Execute(t, clustertest.Connect(t, endpoint, ""), "CREATE DATABASE d", "CREATE TABLE d.t (a CHAR(9) DEFAULT 'secret') /* secret */",
		"CREATE PROCEDURE d.p() BEGIN CREATE TEMPORARY TABLE d.scratch (a INT); PREPARE s FROM 'TRUNCATE d.t'; EXECUTE s; DROP TABLE d.t; END", "CALL d.p()",
		"CREATE USER 'clerk'@'%' /*!50700 IDENTIFIED BY 'secret' */", "GRANT SELECT ON d.* TO clerk")
	connection, err := clustertest.Connect(t, endpoint, "").Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	for _, statement := range []string{"SET sql_mode = 'NO_BACKSLASH_ESCAPES'", `PREPARE s FROM "CREATE TABLE d.u (a INT COMMENT '\', b INT COMMENT 'secret')"`, "SET sql_mode = ''"} {
		_, err = connection.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
	_, _ = connection.ExecContext(t.Context(), "EXECUTE s") // With either outcome, the log must not have the literal.
	clerk := endpoint
	clerk.User, clerk.Password = "clerk", "secret"
	pool := clustertest.Connect(t, clerk, "")
	for _, statement := range []string{"DROP DATABASE d", "ALTER USER root IDENTIFIED BY 'secret'", "TRANSLOAD ADMIN status 00"} {
		_, err := pool.ExecContext(t.Context(), statement)
		require.Error(t, err, statement)
	}
	clerk.Password = "wrong secret"
	require.Error(t, clustertest.Connect(t, clerk, "").PingContext(t.Context()))
	_, err = cluster.TryCLI("migrate", "pause")
	require.Error(t, err)

	lines := readAuditLog(t, path)
	require.Subset(t, lines, []string{
		"login|root|0||", "login|clerk|0||", "login|clerk|1045||",
		"schema change|root|0|CREATE TABLE d.t (a CHAR(?) DEFAULT ?)|", "schema change|root|0|TRUNCATE d.t|", "schema change|root|0|DROP TABLE d.t|",
		"schema change|clerk|1044|DROP DATABASE d|",
		"account change|root|0|CREATE USER ?@? IDENTIFIED BY ?|'clerk'@'%'", "account change|root|0|GRANT SELECT ON d.* TO clerk|'clerk'@'%'",
		"account change|clerk|1227|ALTER USER root IDENTIFIED BY ?|'root'@'%'",
		"operator command|clerk|1227|status|", "operator command|root|0|migrate_pause|",
	})
	require.NotContains(t, lines, "operator command|root|0|status|")
	require.NotContains(t, lines, "schema change|root|0|CREATE TEMPORARY TABLE d.scratch (a INT)|")
}
