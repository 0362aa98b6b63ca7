package source

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
)

// simulation has one endless read and 15 series of short ones. Each reads simulatedReadRate while it runs.
type simulation struct {
	throttle            *healthThrottle
	longTime, shortTime atomic.Int64
	// maximumGrowth is the highest factor by which an unhealthy interval has raised the limit.
	maximumGrowth float64
	status        *ThrottleStatus
}

const (
	simulatedReadRate  = 40e6
	simulationStep     = 10 * time.Millisecond
	simulationDuration = 2 * time.Minute
)

// run returns how many reads of each kind ran on average. getActivity is the application's activity while readCount reads run.
func (s *simulation) run(t *testing.T, getActivity func(readCount float64) activity) (longCount, shortCount float64) {
	ctx, cancel := context.WithTimeout(t.Context(), simulationDuration)
	defer cancel()
	var readers sync.WaitGroup
	runStep := func(granted *permit, total *atomic.Int64) {
		time.Sleep(simulationStep)
		total.Add(int64(simulationStep))
		granted.addBytes(int64(simulatedReadRate * simulationStep.Seconds()))
	}
	endless, err := s.throttle.acquirePermit(ctx, false)
	require.NoError(t, err)
	readers.Go(func() {
		for endless.pauseIfDue(ctx) == nil && ctx.Err() == nil {
			runStep(endless, &s.longTime)
		}
	})
	for range 15 {
		readers.Go(func() {
			for granted, err := s.throttle.acquirePermit(ctx, true); err == nil; granted, err = s.throttle.acquirePermit(ctx, true) {
				runStep(granted, &s.shortTime)
				runStep(granted, &s.shortTime)
				granted.release()
			}
		})
	}
	unhealthyLimit := math.Inf(1)
	require.Error(t, s.throttle.control(ctx, func(ctx context.Context, duration time.Duration) (activity, error) {
		before := s.longTime.Load() + s.shortTime.Load()
		s.maximumGrowth, s.status = max(s.maximumGrowth, s.throttle.getLimit()/unhealthyLimit), s.throttle.getStatus()
		err := poll.Sleep(ctx, duration)
		measured := getActivity(float64(s.longTime.Load()+s.shortTime.Load()-before) / float64(duration))
		if unhealthyLimit = math.Inf(1); !measured.hasLatencyWithin(getToleratedLatencyRatio(s.throttle.getLimit()), s.throttle.baseline) {
			unhealthyLimit = s.throttle.getLimit()
		}
		return measured, err
	}))
	readers.Wait()
	return float64(s.longTime.Load()) / float64(simulationDuration), float64(s.shortTime.Load()) / float64(simulationDuration)
}

func newSteadyActivity(runningCount, statementsPerSecond float64) activity {
	return activity{meanCount: runningCount, tailCount: runningCount, highestTailCount: runningCount, statementsPerSecond: statementsPerSecond}
}

// newBacklogModel returns an application with one spare core, whose backlog drains at that core's speed.
func newBacklogModel() func(readCount float64) activity {
	backlogSeconds, lastTime := 0.0, time.Time{}
	return func(readCount float64) activity {
		if !lastTime.IsZero() {
			backlogSeconds = max(0, backlogSeconds+(readCount-1)*time.Since(lastTime).Seconds())
		}
		lastTime = time.Now()
		return newSteadyActivity(min(64, 2+200*backlogSeconds), 10_000)
	}
}

// newStallModel returns an application with three spare cores, whose source stalls briefly in half of all intervals.
func newStallModel() func(readCount float64) activity {
	random := rand.New(rand.NewPCG(1, 2))
	return func(readCount float64) activity {
		samples := slices.Repeat([]int{int(10 * max(1, readCount-2))}, 40)
		for i := range 8 * random.IntN(2) {
			samples[i] = 200
		}
		return newActivity(samples, 10_000, time.Second)
	}
}

// newNoiseModel returns an application that any read slows by about half, and whose samples are wrong by up to a quarter.
func newNoiseModel() func(readCount float64) activity {
	random := rand.New(rand.NewPCG(1, 2))
	return func(readCount float64) activity {
		if readCount < 0.05 {
			return newSteadyActivity(1, 6000)
		}
		return newSteadyActivity((1.4+0.3*readCount)*(0.75+random.Float64()/2), 6000)
	}
}

// newPeakModel returns an application with three spare cores, which is ten times as slow in its first 6 s.
func newPeakModel() func(readCount float64) activity {
	getStartTime := sync.OnceValue(time.Now)
	return func(readCount float64) activity {
		if time.Since(getStartTime()) < 6*time.Second {
			return newSteadyActivity(40*max(1, readCount), 10_000)
		}
		return newSteadyActivity(4*max(1, readCount-2), 10_000)
	}
}

func TestReadsAdaptToTheApplication(t *testing.T) {
	// With several threads, Go 1.26's race detector crashes on this many synctest timers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	hasNoSpareCapacity := func(readCount float64) activity { return newSteadyActivity(64, 10_000/(1+10*readCount)) }
	for name, test := range map[string]struct {
		getActivity                   func(readCount float64) activity
		minimumRate, minimum, maximum float64
		isAtMinimumRate               bool
	}{
		"idle":                  {getActivity: func(float64) activity { return activity{} }, minimum: 15.5, maximum: 16},
		"busy with spare cores": {getActivity: func(float64) activity { return newSteadyActivity(20, 10_000) }, minimum: 14, maximum: 16},
		"three spare cores":     {getActivity: func(readCount float64) activity { return newSteadyActivity(4*max(1, readCount-2), 10_000) }, minimum: 2.5, maximum: 4},
		"only the tail grows": {getActivity: func(readCount float64) activity {
			return activity{meanCount: 4, tailCount: 8 * max(1, readCount), statementsPerSecond: 10_000}
		}, minimum: 1, maximum: 2},
		"stalls by itself": {getActivity: newStallModel(), minimum: 2.5, maximum: 4},
		"noisy samples":    {getActivity: newNoiseModel(), minimum: 1.2, maximum: 2},
		"starts at a peak": {getActivity: newPeakModel(), minimum: 2.5, maximum: 4},
		"builds a backlog": {getActivity: newBacklogModel(), minimum: 0.6, maximum: 1.02},
		// 90% of the rate allows 0.55 reads.
		"saturated":             {getActivity: func(readCount float64) activity { return newSteadyActivity(64, 10_000/(1+readCount/5)) }, minimum: 0.15, maximum: 0.55},
		"at the minimum rate":   {getActivity: hasNoSpareCapacity, minimum: 0.08, maximum: 0.2, isAtMinimumRate: true},
		"at a rate that is set": {getActivity: hasNoSpareCapacity, minimumRate: 5 * simulatedReadRate, minimum: 4.5, maximum: 6, isAtMinimumRate: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &simulation{throttle: newHealthThrottle()}
				s.throttle.minimumRate.bytesPerSecond = cmp.Or(test.minimumRate, DefaultMinimumRate)
				longCount, shortCount := s.run(t, test.getActivity)
				assert.GreaterOrEqual(t, longCount+shortCount, test.minimum)
				assert.LessOrEqual(t, longCount+shortCount, test.maximum+0.01)
				assert.Greater(t, min(longCount, shortCount), (longCount+shortCount)/20, "neither kind of read starves")
				assert.Equal(t, test.isAtMinimumRate, s.status != nil && s.status.IsAtMinimumRate, "%+v", s.status)
				if !test.isAtMinimumRate {
					assert.LessOrEqual(t, s.maximumGrowth, 1.0, "growth of the limit in an unhealthy interval")
				}
			})
		})
	}
}

func TestClosedGateAdmitsOnlyTheMinimumRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newHealthThrottle()
		throttle.gateCount = 4
		readFor := func(duration time.Duration) (byteCount float64) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			for granted, err := throttle.acquirePermit(ctx, true); err == nil; granted, err = throttle.acquirePermit(ctx, true) {
				time.Sleep(simulationStep)
				granted.addBytes(1e6)
				granted.release()
				byteCount += 1e6
			}
			return byteCount
		}
		ctx, stopSampling := context.WithCancel(t.Context())
		var runningCount atomic.Int64
		go func() {
			for poll.Sleep(ctx, minimumSampleInterval) == nil {
				throttle.observeSample(int(runningCount.Load()))
			}
		}()
		assert.InDelta(t, 100e6, readFor(time.Second), 2e6)
		runningCount.Store(5)
		assert.InDelta(t, 10*DefaultMinimumRate, readFor(10*time.Second), 2*DefaultMinimumRate)
		stopSampling()
		time.Sleep(time.Second)
	})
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
			ctx, cancel := context.WithTimeout(t.Context(), minimumBaselineInterval/2)
			defer cancel()
			throttle, wasSuspended := newHealthThrottle(), false
			measure := func(ctx context.Context, duration time.Duration) (activity, error) {
				wasSuspended = wasSuspended || throttle.isSuspended
				return newSteadyActivity(4, 1000), poll.Sleep(ctx, duration)
			}
			throttle.measureBaselineIfIdle(func() (activity, error) { return measure(ctx, duration) })
			require.Error(t, throttle.control(ctx, measure))
			assert.Equal(t, expectsSuspension, wasSuspended)
			assert.EqualValues(t, initialReadLimit, throttle.getLimit(), "a limit that no read reaches does not grow")
		})
	}
}
