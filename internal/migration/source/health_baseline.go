package source

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

const (
	// The baseline is the median of the last baselineCount measurements without reads.
	baselineCount = 5
	// minimumBaselineCount measurements outvote one that a stall has inflated.
	minimumBaselineCount = 3
	// A measurement of over backlogRatio times the baseline is repeated, since the reads may have left a backlog.
	backlogRatio = 3
	// While the application limits the reads, those are from minimumBaselineInterval to maximumBaselineInterval apart.
	minimumBaselineInterval = 2 * time.Second
	shortBaselineInterval   = 5 * time.Second
	maximumBaselineInterval = 15 * time.Second
	// maximumBaselineAge applies otherwise, since the application's traffic may have fallen.
	maximumBaselineAge      = time.Minute
	minimumBaselineDuration = 150 * time.Millisecond
	firstBaselineDuration   = 400 * time.Millisecond
	// maximumDrainDuration bounds the wait for running reads before a baseline, and settleDuration lets the application's queues empty.
	maximumDrainDuration = 2 * time.Second
	settleDuration       = 50 * time.Millisecond
)

// needsBaseline measures more often while there are few measurements, and while a pause costs little because the limit is low.
func (t *healthThrottle) needsBaseline(current controlInterval) bool {
	age := time.Since(t.baselineTime)
	switch {
	case t.isBaselineInflated(current.activity):
		return age > minimumBaselineInterval/2
	case current.isIdle():
		return false
	case len(t.baselines) == 0 || (!current.isHealthy && t.getLimit() < 1 && len(t.baselines) < baselineCount):
		return age > minimumBaselineInterval
	case len(t.baselines) < minimumBaselineCount || (!current.isHealthy && t.getLimit() < 1):
		return age > shortBaselineInterval
	case current.isHealthy:
		return age > maximumBaselineAge
	default:
		return age > maximumBaselineInterval
	}
}

// isBaselineInflated reports whether the baseline is from a backlog or a peak that has ended before measured.
func (t *healthThrottle) isBaselineInflated(measured activity) bool {
	return t.baseline.meanCount > backlogRatio*measured.meanCount+1
}

// measureBaseline suspends the reads for about half a second.
func (t *healthThrottle) measureBaseline(ctx context.Context, measure measureFunc) error {
	t.update(func() { t.isSuspended = true })
	defer t.update(func() { t.isSuspended = false })
	isDrained := func() bool { return t.permitCount == t.pausedCount }
	for deadline := time.Now().Add(maximumDrainDuration); !t.testCondition(isDrained) && time.Now().Before(deadline); {
		if err := poll.Sleep(ctx, minimumSampleInterval); err != nil {
			return err
		}
	}
	if err := poll.Sleep(ctx, settleDuration); err != nil {
		return err
	}
	// A backlog looks like a saturated application. As a baseline, it would let the reads keep it.
	var measurements []activity
	for len(measurements) < baselineCount {
		measured, err := measure(ctx, healthInterval)
		if err != nil {
			return err
		}
		if t.baseline.isIdle() || measured.meanCount <= backlogRatio*t.baseline.meanCount+1 {
			t.addBaseline(measured)
			return nil
		}
		measurements = append(measurements, measured)
	}
	// The application's own traffic has grown.
	t.baselines, t.baseline, t.baselineTime = measurements, computeMedianActivity(measurements), time.Now()
	return nil
}

// addBaseline forgets the earlier measurements if they are from an earlier load or comparison, or from an idle application.
func (t *healthThrottle) addBaseline(measured activity) {
	if time.Since(t.baselineTime) > 2*maximumBaselineAge || t.baseline.isIdle() || t.isBaselineInflated(measured) {
		t.baselines = nil
	}
	t.baselines = appendBounded(t.baselines, measured, baselineCount)
	t.baseline, t.baselineTime = computeMedianActivity(t.baselines), time.Now()
}

// measureBaselineIfIdle adds the result of measure to the baseline, unless reads are being controlled or measure ends too soon.
func (t *healthThrottle) measureBaselineIfIdle(measure func() (activity, error)) {
	if !t.controller.TryAcquire(1) {
		return
	}
	defer t.controller.Release(1)
	startTime := time.Now()
	if measured, err := measure(); err == nil && time.Since(startTime) >= minimumBaselineDuration {
		t.addBaseline(measured)
	}
}
