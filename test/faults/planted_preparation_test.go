//go:build plantedbugs

package faults

import "testing"

const preparedWritesPath = "internal/store/statemachine/prepared_writes.go"

func TestPlantedPreparationLosesAWrite(t *testing.T) {
	useMutatedBinary(t, mutation{preparedWritesPath, "logentry.SortWrites(stored.Writes)", "logentry.SortWrites(stored.Writes[min(1, len(stored.Writes)):])"})
	requireViolation(t, ".", "partition two")
}

func TestPlantedPreparationKeepsARefusedTransaction(t *testing.T) {
	requireTestFails(t, "internal/store/statemachine", "TestPreparedWritesGiveTheStateOfAnUnpreparedApply", mutation{preparedWritesPath, "len(rejectedPositions) > 0", "false"})
}
