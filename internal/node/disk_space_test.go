package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/consensus"
)

func TestLowFollowerStopsGrowthUnlessAQuorumHasAmpleSpace(t *testing.T) {
	// Each digit is a level, the first being the leader's. "x" is an unreachable member whose last report was low.
	for levels, expected := range map[string]bool{
		"0": false, "2": true, "111": false, "002": false, "003": false, "200": true, "012": true, "022": true, "01x": false, "02x": true,
	} {
		members := make([]consensus.MemberStatus, len(levels))
		for index, level := range levels {
			members[index] = consensus.MemberStatus{Reachable: level != 'x', DiskLevel: min(diskspace.Level(level-'0'), diskspace.LevelExhausted)}
		}
		members[0].Role = consensus.RoleLeader
		_, found := findLimitingMember(members)
		require.Equal(t, expected, found, levels)
	}
}

func TestRowsMustFitOnEveryVoterUnlessAQuorumHasAmpleSpace(t *testing.T) {
	members := []consensus.MemberStatus{
		{Reachable: true, SpareDiskBytes: 90}, {Reachable: true, SpareDiskBytes: 50}, {Reachable: true, SpareDiskBytes: 10, DiskLevel: diskspace.LevelSufficient},
	}
	require.EqualValues(t, 50, computeSpareBytes(members, 90))
	members[1].DiskLevel = diskspace.LevelSufficient
	require.EqualValues(t, 10, computeSpareBytes(members, 90))
}
