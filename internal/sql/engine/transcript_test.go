package engine_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
	"github.com/transload/transload/internal/store/logentry"
)

// Each file in testdata has one statement per line, followed by a line with outcomePrefix and what MySQL 8.4 answered.
const outcomePrefix = "  -> "

type exchange struct{ statement, outcome string }

func listTranscripts(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func readTranscript(t *testing.T, path string) (exchanges []exchange) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n") {
		if outcome, ok := strings.CutPrefix(line, outcomePrefix); ok {
			exchanges[len(exchanges)-1].outcome = outcome
		} else {
			exchanges = append(exchanges, exchange{statement: line})
		}
	}
	return exchanges
}

func describeRows(names []string, rows string) string {
	return fmt.Sprintf("%s: %q", strings.Join(names, ","), rows)
}

func describeWrite(affectedRows, insertID uint64) string {
	return fmt.Sprintf("affected %d, id %d", affectedRows, insertID)
}

func describeError(number uint16, state string) string {
	return fmt.Sprintf("error %d (%s)", number, state)
}

func executeOnEngine(t *testing.T, client *enginetest.Client, statement string) (outcome string, _ error) {
	result, err := client.Run(t.Context(), statement)
	if rejection, ok := sqlerror.As(err); ok {
		return describeError(rejection.Number, rejection.SQLState), err
	} else if result.Fields == nil {
		return describeWrite(result.AffectedRows, result.LastInsertID), err
	}
	var names []string
	for _, field := range result.Fields {
		names = append(names, field.Name)
	}
	return describeRows(names, result.String()), err
}

// getTranscriptNameCase returns the lower_case_table_names under which the file at path was recorded.
func getTranscriptNameCase(path string) catalog.NameCase {
	if strings.HasPrefix(filepath.Base(path), "lowercase_") {
		return catalog.NameCaseLower
	}
	return catalog.NameCaseSensitive
}

func setNameCase(t *testing.T, engine *enginetest.Engine, nameCase catalog.NameCase) error {
	epoch, err := engine.Pipeline.Epoch()
	require.NoError(t, err)
	schema := epoch.State().Catalog
	if schema.NameCase == nameCase {
		return nil
	}
	return epoch.Commit(t.Context(), &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: schema.Version, NameCase: &nameCase}})
}

// connectWithNameCase returns a session that was opened before the engine got nameCase.
func connectWithNameCase(t *testing.T, nameCase catalog.NameCase) *enginetest.Client {
	engine := enginetest.Start(t)
	client := engine.Connect(t)
	require.NoError(t, setNameCase(t, engine, nameCase))
	return client
}

func TestAnswersMatchMySQL(t *testing.T) {
	t.Parallel()
	for _, path := range listTranscripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			client := connectWithNameCase(t, getTranscriptNameCase(path))
			for _, expected := range readTranscript(t, path) {
				actual, err := executeOnEngine(t, client, expected.statement)
				assert.Equal(t, expected.outcome, actual, "%s: %v", expected.statement, err)
			}
		})
	}
}

// A follower and the leader exchange the session around each forwarded statement.
func TestVariablesSurviveSessionMoves(t *testing.T) {
	for _, path := range listTranscripts(t) {
		if !strings.Contains(filepath.Base(path), "variable") {
			continue
		}
		t.Run(filepath.Base(path), func(t *testing.T) {
			engine := enginetest.Start(t)
			client := engine.Connect(t)
			require.NoError(t, setNameCase(t, engine, getTranscriptNameCase(path)))
			for _, expected := range readTranscript(t, path) {
				if !client.IsPinned() {
					state, err := client.ExportState()
					require.NoError(t, err)
					next := engine.Connect(t)
					require.NoError(t, next.ImportState(state))
					next.SetCounters(client.Counters())
					client = next
				}
				actual, err := executeOnEngine(t, client, expected.statement)
				assert.Equal(t, expected.outcome, actual, "%s: %v", expected.statement, err)
			}
		})
	}
}
