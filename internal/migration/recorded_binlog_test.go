package migration_test

import (
	"encoding/json"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/logentry"
)

// MySQL has written the last two files while it executed the first. TestRecordingMatchesMySQL writes them again.
const (
	recordedScriptPath = "testdata/recording.sql"
	recordedBinlogPath = "testdata/recording.binlog"
	recordedResultPath = "testdata/recording.json"
)

// recordedResult is the state of MySQL after the script.
type recordedResult struct {
	GTIDSet gtid.Set `json:"gtid_set"`
	// Values has the result of each SELECT of the script, which is one value.
	Values map[string]string `json:"values"`
}

func readRecordedResult(t *testing.T) (result recordedResult) {
	encoded, err := os.ReadFile(recordedResultPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &result))
	return result
}

// MySQL's binlog has what that of a Transload server never has: no rows for cascades, XA, partial images and writes in statement format.
func TestStreamOfRecordedBinlogGivesTheRowsOfMySQL(t *testing.T) {
	t.Parallel()
	expected := readRecordedResult(t)
	events, err := os.ReadFile(recordedBinlogPath)
	require.NoError(t, err)
	mysql, url := startServer(t).startFakeMySQL()
	mysql.ServeBinlog(events, expected.GTIDSet)
	config, err := source.ParseURL(url)
	require.NoError(t, err)
	cluster := enginetest.Start(t)
	epoch := cluster.WaitForEpoch(t)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}))
	require.NoError(t, stream.New(epoch, stream.Options{
		Source: config, Until: &expected.GTIDSet, Evaluator: cluster.NewEvaluator(), Progress: &stream.Progress{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}).Run(t.Context()))

	// No source confirms the cascades, so only root can read their tables.
	assert.Contains(t, confirm.ReadBacklog(epoch.State()).AmbiguousTables, "`shop`.`orders`")
	client := cluster.ConnectWithOptions(t, engine.SessionOptions{Account: accounts.Root})
	client.MustExecute("USE shop")
	for query, value := range expected.Values {
		assert.Equal(t, value, client.MustExecute(query).String(), query)
	}
	var invalidTables []string
	for _, table := range epoch.State().Catalog.AllTables() {
		if table.Recopy != nil {
			invalidTables = append(invalidTables, table.Name)
		}
	}
	assert.ElementsMatch(t, []string{"statement_target", "trigger_target"}, invalidTables)
	assert.Len(t, stream.ListPreparedXIDs(epoch.State()), 1)
}
