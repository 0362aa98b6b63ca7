package source

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
)

// simulateReads runs one endless read and 15 series of short ones for a minute, and returns how many of each kind ran on average.
// getActivity is the application's activity while readCount reads run.
func simulateReads(t *testing.T, coresPerRead float64, getActivity func(readCount float64) activity) (longCount, shortCount float64) {
	const step, stepsPerShortRead = 10 * time.Millisecond, 10
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	throttle, stepCost := newHealthThrottle(), time.Duration(coresPerRead*float64(step))
	var longTime, shortTime atomic.Int64
	var readers sync.WaitGroup
	endless, err := throttle.acquirePermit(ctx, false)
	require.NoError(t, err)
	readers.Go(func() {
		for endless.pauseIfDue(ctx) == nil && poll.Sleep(ctx, step) == nil {
			longTime.Add(int64(step))
			endless.addCost(stepCost)
		}
	})
	for range 15 {
		readers.Go(func() {
			for granted, err := throttle.acquirePermit(ctx, true); err == nil; granted, err = throttle.acquirePermit(ctx, true) {
				for range stepsPerShortRead {
					time.Sleep(step)
					shortTime.Add(int64(step))
					granted.addCost(stepCost)
				}
				granted.release()
			}
		})
	}
	require.Error(t, throttle.control(ctx, func(ctx context.Context, duration time.Duration) (activity, error) {
		before := longTime.Load() + shortTime.Load()
		err := poll.Sleep(ctx, duration)
		return getActivity(float64(longTime.Load()+shortTime.Load()-before) / float64(duration)), err
	}))
	readers.Wait()
	return time.Duration(longTime.Load()).Minutes(), time.Duration(shortTime.Load()).Minutes()
}

func TestReadsAdaptToTheApplication(t *testing.T) {
	// With several threads, Go 1.26's race detector crashes on this many synctest timers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, test := range map[string]struct {
		getActivity                    func(readCount float64) activity
		coresPerRead, minimum, maximum float64
	}{
		"idle":                     {func(float64) activity { return activity{} }, 1, 15.5, 16},
		"busy with spare cores":    {func(float64) activity { return activity{20, 10_000} }, 1, 14, 16},
		"three spare cores":        {func(readCount float64) activity { return activity{4 * max(1, readCount-2), 10_000} }, 1, 2.5, 4},
		"saturated":                {func(readCount float64) activity { return activity{64, 10_000 / (1 + readCount)} }, 1, 1.8, 2.2},
		"saturated on a slow link": {func(readCount float64) activity { return activity{64, 10_000 / (1 + readCount)} }, 0.1, 6, 9},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				longCount, shortCount := simulateReads(t, test.coresPerRead, test.getActivity)
				assert.GreaterOrEqual(t, longCount+shortCount, test.minimum)
				assert.LessOrEqual(t, longCount+shortCount, test.maximum+0.1)
				assert.Greater(t, min(longCount, shortCount), 0.2, "neither kind of read starves")
			})
		})
	}
}

func TestOnlyShortStatementsOfTheApplicationCount(t *testing.T) {
	var u usage
	u.sessionIDs.Store("1", nil)
	var sessions [][]string
	for _, session := range [][3]string{
		{"1", "Query", "0"}, {"2", "Query", "0"}, {"3", "Execute", "1"}, {"4", "Query", "60"}, {"5", "Sleep", "0"}, {"6", "Binlog Dump GTID", "0"},
	} {
		sessions = append(sessions, []string{idColumn: session[0], commandColumn: session[1], timeColumn: session[2]})
	}
	require.Equal(t, 2, u.countRunningStatements(sessions))
}

func TestCompressedShareFollowsTheWaitForTheLink(t *testing.T) {
	for _, test := range []struct {
		initial                 float64
		waitingCount, readCount int
		expected                float64
	}{{0, 8, 8, 1}, {1, 0, 8, 0}, {0.25, 2, 8, 0.25}, {0.25, 0, 0, 0.25}} {
		share := test.initial
		for range 4 * shareAdaptationTime / linkSampleInterval {
			share = adjustCompressedShare(share, test.waitingCount, test.readCount, linkSampleInterval)
		}
		assert.Equal(t, test.expected, share, "%+v", test)
	}
}

func TestReadsAreNotSuspendedAfterAnEarlyBaseline(t *testing.T) {
	for duration, expectsSuspension := range map[time.Duration]bool{minimumBaselineDuration: false, minimumBaselineDuration / 2: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), maximumBaselineAge/2)
			defer cancel()
			throttle, wasSuspended := newHealthThrottle(), false
			measure := func(ctx context.Context, duration time.Duration) (activity, error) {
				wasSuspended = wasSuspended || throttle.isSuspended
				return activity{4, 1000}, poll.Sleep(ctx, duration)
			}
			throttle.measureBaselineIfIdle(func() (activity, error) { return measure(ctx, duration) })
			require.Error(t, throttle.control(ctx, measure))
			assert.Equal(t, expectsSuspension, wasSuspended)
			assert.EqualValues(t, initialReadLimit, throttle.getLimit(), "a limit that no read reaches does not grow")
		})
	}
}
