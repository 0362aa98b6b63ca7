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
