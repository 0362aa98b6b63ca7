package archive

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestCutoverCancelsOnlyABackupFromBeforeIt(t *testing.T) {
	var readCount atomic.Int32
	w := &writer{Config: Config{GetState: func() *statemachine.State {
		if readCount.Add(1) == 1 {
			return &statemachine.State{AccessPolicy: logentry.AccessPolicy{Mode: logentry.AccessFrozen}}
		}
		return &statemachine.State{}
	}}}
	later, releaseLater := w.cancelAfterFollowing(t.Context(), progressRecord{Timeline: 7})
	defer releaseLater()
	earlier, releaseEarlier := w.cancelAfterFollowing(t.Context(), progressRecord{Fingerprint: followingFingerprint})
	defer releaseEarlier()
	<-earlier.Done()
	require.ErrorIs(t, context.Cause(earlier), errFollowingEnded)
	require.EqualValues(t, 2, readCount.Load(), "a freeze may still be aborted")
	require.NoError(t, later.Err())
}
