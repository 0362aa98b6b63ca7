package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTemporaryDatabasesShareTheMemoryBudget(t *testing.T) {
	memory := changeMemory{budget: 2 * preferredSpillMemory}
	changes := make([]changeSet, 4)
	var actual []int64
	for index := range changes {
		changes[index].size = 4 * preferredSpillMemory
		require.False(t, memory.reserve(&changes[index]))
		actual = append(actual, memory.reserveForSpill(&changes[index]))
	}
	require.Equal(t, []int64{preferredSpillMemory, preferredSpillMemory, minimumSpillMemory, minimumSpillMemory}, actual)
	for index := range changes {
		memory.release(&changes[index])
	}
	require.Zero(t, memory.shared.Used())
}
