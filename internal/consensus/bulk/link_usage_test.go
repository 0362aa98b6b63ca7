package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkHasSpareCapacityOnlyFarBelowItsPeakRate(t *testing.T) {
	const fileBytes = 10 << 20
	var usage linkUsage
	now := time.Now()
	storeFiles := func(interval, downloadDuration time.Duration) {
		for endTime := now.Add(2*usageWindowDuration + time.Second); now.Before(endTime); now = now.Add(interval) {
			usage.recordFile(fileBytes, downloadDuration, now)
			usage.recordFile(fileBytes, 0, now)
		}
	}
	require.False(t, usage.hasSpareCapacity(now), "without a download")
	usage.recordFile(minimumMeasuredBytes-1, time.Microsecond, now)
	require.False(t, usage.hasSpareCapacity(now.Add(time.Second)), "after a small download")
	storeFiles(time.Second, 10*time.Millisecond)
	require.True(t, usage.hasSpareCapacity(now), "at a fiftieth of the peak rate")
	storeFiles(time.Second, 200*time.Millisecond)
	require.False(t, usage.hasSpareCapacity(now), "at two fifths of a slower link, half of that derived")
	storeFiles(2*time.Second, 200*time.Millisecond)
	require.True(t, usage.hasSpareCapacity(now), "at a fifth of that link")
	require.False(t, usage.hasSpareCapacity(now.Add(2*usageWindowDuration)), "after the measurements have expired")
}
