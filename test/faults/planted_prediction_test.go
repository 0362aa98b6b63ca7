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
		"a COMMIT of changes is predicted":     {"internal/txn/locked_rows.go", "t.scope == nil && t.remoteLocks == nil && !t.HasChanges()", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			require.ErrorContains(t, checkForwardedReads(t, 3), "XXX")
		})
	}
}

func TestPlantedPredictionDiffersFromTheLeader(t *testing.T) {
	for name, planted := range map[string]mutation{
		"the leader does not compare":   {predictedStatementPath, "actual == predicted", "true"},
		"a changed row stays shared":    {"internal/txn/write.go", "t.lockedRows.withdrawRow(w.oldKey)", ""},
		"a plain read omits the UPDATE": {predictedStatementPath, "shared != nil && !slices", "false && !slices"},
	} {
		t.Run(name, func(t *testing.T) {
			useMutatedBinary(t, planted)
			requireTestFails(t, "test/isolation", "TestFollowerPredictsOutcomes")
		})
	}
}
