package isolation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

type transloadServer struct{ *enginetest.Engine }

func (s transloadServer) connect(t *testing.T) func(ctx context.Context, statement string) string {
	client := s.Connect(t)
	return func(ctx context.Context, statement string) string {
		result, err := client.Run(ctx, statement)
		if rejection, ok := sqlerror.As(err); ok {
			return describeOutcome(rejection.Number, "", false, 0)
		}
		return describeOutcome(0, result.String(), result.Fields != nil, int64(result.AffectedRows))
	}
}

func (s transloadServer) countWaitingSessions(*testing.T) int { return s.Transactions.GetWaiterCount() }

func TestInterleavingsMatchMySQL(t *testing.T) {
	expected := readTranscripts(t)
	for _, current := range readScenarios(t) {
		for _, level := range levels {
			name := current.name + ", " + level
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				require.Equal(t, expected[name], runScenario(t, transloadServer{enginetest.Start(t)}, current, level))
			})
		}
	}
}

func TestTranscriptsTellLevelsApart(t *testing.T) {
	expected, scenarios := readTranscripts(t), readScenarios(t)
	current := scenarios[2]
	actual := runScenario(t, transloadServer{enginetest.Start(t)}, current, "READ COMMITTED")
	require.NotEqual(t, expected[current.name+", REPEATABLE READ"], actual)
	require.NotEqual(t, expected[current.name+", SERIALIZABLE"], actual)
}

// InnoDB does not wait here at all, so the scenario has no transcript.
func TestWaitForADuplicateHoldsNoParent(t *testing.T) {
	transcript := runScenario(t, transloadServer{enginetest.Start(t)}, scenario{steps: []step{
		{session: "setup", statement: "CREATE TABLE u (id INT PRIMARY KEY, parent_id INT UNIQUE, n INT, FOREIGN KEY (parent_id) REFERENCES t (id))"},
		{session: "setup", statement: "INSERT INTO u VALUES (1, 1, 0)"},
		{session: "A", statement: "UPDATE u SET n = 1 WHERE id = 1"},
		{session: "b", statement: "INSERT IGNORE INTO u VALUES (5, 1, 0)"},
		{session: "A", statement: "UPDATE t SET v = 11 WHERE id = 1"},
		{session: "A", statement: "COMMIT"},
	}}, "REPEATABLE READ")
	require.Contains(t, transcript, "A: UPDATE t SET v = 11 WHERE id = 1 -> ok 1")
	require.Contains(t, transcript, "b: INSERT IGNORE INTO u VALUES (5, 1, 0) -> ok 0")
}
