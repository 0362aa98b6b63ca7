//go:build mysql

package migration_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

var updatesRecording = flag.Bool("update", false, "write the binlog and the results of "+recordedScriptPath)

func TestRecordingMatchesMySQL(t *testing.T) {
	t.Parallel()
	script, err := os.ReadFile(recordedScriptPath)
	require.NoError(t, err)
	mysql := mysqltest.Start(t)
	mysql.LoadTimeZone(t, "Asia/Karachi")
	session, err := mysql.Connect(t, "").Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	clustertest.Execute(t, session, "RESET BINARY LOGS AND GTIDS")
	actual := recordedResult{Values: map[string]string{}}
	for line := range strings.Lines(string(script)) {
		if statement, isStatement := strings.CutSuffix(line, ";\n"); isStatement && strings.HasPrefix(statement, "SELECT") {
			actual.Values[statement] = queryValue(t, session, statement)
		} else if isStatement {
			clustertest.Execute(t, session, statement)
		}
	}
	if *updatesRecording {
		actual.GTIDSet, err = gtid.Parse(queryValue(t, session, "SELECT @@global.gtid_executed"))
		require.NoError(t, err)
		encoded, err := json.MarshalIndent(actual, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(recordedResultPath, append(encoded, '\n'), 0o600))
		events, err := os.ReadFile(filepath.Join(mysql.DataDirectory(), queryValue(t, session, "SHOW BINARY LOGS")))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(recordedBinlogPath, events, 0o600))
	}
	require.Equal(t, readRecordedResult(t).Values, actual.Values, "run this test with -update after a change of %s", recordedScriptPath)
}
