//go:build plantedbugs

package faults

import "testing"

const preparedWritesPath = "internal/store/statemachine/prepared_writes.go"

func TestPlantedPreparationLosesATransaction(t *testing.T) {
	useMutatedBinary(t, mutation{preparedWritesPath, "!slices.Contains(rejectedPositions, position)", "!slices.Contains(rejectedPositions, position) && (position == 0 || len(t.Rows) != 2)"})
	requireViolation(t, `has diverged|table .*freight|transaction \d+`, "partition two")
}

func TestPlantedPreparationKeepsARefusedTransaction(t *testing.T) {
	requireTestFails(t, "internal/store/statemachine", "TestPreparedWritesGiveTheStateOfAnUnpreparedApply", mutation{preparedWritesPath, "len(rejectedPositions) > 0", "false"})
}
