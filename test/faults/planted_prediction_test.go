//go:build plantedbugs

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const predictedStatementPath = "internal/server/predicted_statement.go"

func TestPlantedPredictionViolatesAHistory(t *testing.T) {
	for name, planted := range map[string]mutation{
		"the UPDATE does not reach the leader": {predictedStatementPath, "if isPredicted {", "if isPredicted && endsTransaction {"},
		"a COMMIT of changes is predicted":     {predictedStatementPath, "session.HasOnlyRead()", "session.InTransaction()"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			require.Regexp(t, "lost the append|dependency cycle|never had the value", checkForwardedReads(t, 3))
		})
	}
}

func TestPlantedPredictionDiffersFromTheLeader(t *testing.T) {
	for name, planted := range map[string]mutation{
		"the leader does not compare":   {predictedStatementPath, "actual == predicted", "true"},
		"a changed row stays shared":    {predictedStatementPath, "for _, update := range basis.rowUpdates {", "for _, update := range basis.rowUpdates { if len(update.Row) == 0 { continue }"},
		"a plain read omits the UPDATE": {predictedStatementPath, "shared != nil && !slices", "false && !slices"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			requireTestFails(t, "test/isolation", "TestFollowerPredictsOutcomes")
		})
	}
}
