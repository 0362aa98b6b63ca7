package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/lag"
	"github.com/transload/transload/internal/migration/state"
)

func TestCutoverWaitsForALowLag(t *testing.T) {
	newStatus := func(lagSeconds float64) Status {
		return Status{IsFollowing: true, Stream: &lag.Status{Connected: true, LagSeconds: lagSeconds}}
	}
	for index, test := range []struct {
		status        Status
		waitTime      time.Duration
		expectedError string
	}{
		{newStatus(0.1), 0, ""},
		{newStatus(0.5), 0, "the lag is 0.5 s"},
		{newStatus(0.5), time.Minute, ""},
		{newStatus(3), time.Minute, "the lag is 3.0 s"},
		{Status{IsFollowing: true, RetryError: "refused"}, 0, "not connected. refused"},
		{Status{IsFollowing: true, IsRecopying: true}, 0, "being copied again"},
		{Status{IsFollowing: true, Failure: "purged"}, 0, ""},
		{Status{Phase: PhaseCuttingOver}, 0, ""},
	} {
		actual := state.DescribeError(checkLag(test.status, test.waitTime))
		require.Contains(t, actual, test.expectedError, "case %d", index)
		require.Equal(t, test.expectedError == "", actual == "", "case %d", index)
	}
}
