package scan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

func TestThrottledReadsFollowTheCurrentLimit(t *testing.T) {
	const readerCount, changeDelay = 16, 2 * time.Second
	for newLimit, expected := range map[rate.Limit]time.Duration{1: (2*readerCount - 1) * time.Second, 1000: changeDelay, rate.Inf: changeDelay} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := rate.NewLimiter(1, 1), time.Now()
			var readers errgroup.Group
			for range readerCount {
				readers.Go(func() error { return (&RangeQuery{limiter: limiter, byteCount: 2}).throttle(t.Context()) })
			}
			time.Sleep(changeDelay)
			limiter.SetLimit(newLimit)
			require.NoError(t, readers.Wait())
			require.WithinDuration(t, startTime.Add(expected), time.Now(), 2*limitCheckInterval, "newLimit %v", newLimit)
		})
	}
}
