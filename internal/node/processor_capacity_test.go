package node

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
)

func TestLeadershipMovesOnlyToAMemberThatIsAlwaysFarFaster(t *testing.T) {
	// The leader has the ID 0.
	for name, test := range map[string]struct {
		capacities  [3][capacityProbeCount]float64
		expectedIDs []uint64
	}{
		"equal":                 {capacities: [3][capacityProbeCount]float64{{4, 4, 4}, {5, 5, 5}, {4, 4, 4}}},
		"slow leader":           {capacities: [3][capacityProbeCount]float64{{1, 1, 1}, {3, 3, 3}, {4, 4, 4}}, expectedIDs: []uint64{1, 2}},
		"briefly slow leader":   {capacities: [3][capacityProbeCount]float64{{1, 1, 4}, {4, 4, 4}, {4, 4, 4}}},
		"unreliable follower":   {capacities: [3][capacityProbeCount]float64{{1, 1, 1}, {3, 3, 3}, {9, 0, 9}}, expectedIDs: []uint64{1}},
		"briefly fast follower": {capacities: [3][capacityProbeCount]float64{{2, 2, 2}, {8, 3, 8}, {2, 2, 2}}},
	} {
		var probeCounts [3]atomic.Int64
		actual := listFasterMemberIDs(t.Context(), consensus.Member{}, []consensus.Member{{ID: 1}, {ID: 2}}, func(_ context.Context, member consensus.Member) float64 {
			return test.capacities[member.ID][probeCounts[member.ID].Add(1)-1]
		})
		require.Equal(t, test.expectedIDs, actual, name)
	}
}
