package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
)

func TestSourcePathHandoverNeedsAFastQuorum(t *testing.T) {
	const fast, slow, never = time.Millisecond, 600 * time.Millisecond, time.Hour
	members := []consensus.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Learner: true}}
	for name, test := range map[string]struct {
		loginDurations [4]time.Duration
		expectedID     uint64
	}{
		"only the leader is cut off": {[...]time.Duration{never, 2 * fast, fast, 0}, 3},
		"the leader is slow":         {[...]time.Duration{slow, fast, fast, fast}, 0},
		"the source is down":         {[...]time.Duration{never, never, never, never}, 0},
		"the source is overloaded":   {[...]time.Duration{2 * slow, slow / 2, slow / 2, fast}, 0},
		"a minority reaches it":      {[...]time.Duration{never, never, fast, fast}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			successor, isFound := compareSourcePaths(t.Context(), members[0], members, func(ctx context.Context, member consensus.Member) error {
				return poll.Sleep(ctx, test.loginDurations[member.ID-1])
			})
			require.Equal(t, test.expectedID != 0, isFound, name)
			require.Equal(t, test.expectedID, successor.ID, name)
		})
	}
}
