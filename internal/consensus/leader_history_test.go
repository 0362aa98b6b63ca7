package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadinessPeriodDoublesWithEachLossOfLeadership(t *testing.T) {
	t.Parallel()
	const preferredID, otherID = 1, 2
	history, now := newLeaderHistory(defaultElectionTimeout), time.Now()
	measureSeconds := func() (seconds int) {
		for ; len(history.recordHealth([]uint64{preferredID}, now)) == 0; seconds++ {
			now = now.Add(time.Second)
			history.recordLeader(otherID, now)
		}
		return seconds
	}
	for _, expected := range []int{5, 10, 20, 40, 80, 160, 320, 640, 640} {
		require.Equal(t, expected, measureSeconds())
		history.recordLeader(preferredID, now)
		history.recordLeader(0, now)
		history.recordLeader(otherID, now)
	}
	now = now.Add(22 * time.Minute)
	require.Equal(t, 5, measureSeconds(), "after the losses have expired")
	history.recordHealth(nil, now)
	require.Equal(t, 5, measureSeconds(), "after one unhealthy report")
}
