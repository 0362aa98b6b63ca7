package source

import (
	"context"
	"math"
	"time"
)

// A read limit is the mean number of queries of Snapshot.Read that the source executes at once.
const (
	minimumReadLimit = 0.02
	initialReadLimit = 1
	// maximumReadLimit exceeds the connections of a snapshot.
	maximumReadLimit = 32
	// The limit settles where half of the intervals are unhealthy, so their sampling error does not lower it.
	readLimitIncrease     = 1.12
	readLimitDecrease     = 1 / readLimitIncrease
	fastReadLimitIncrease = 1.3
	// A source that tolerates more than relaxedReadLimit reads has capacity to spare, so the gate and the reads grow in proportion.
	relaxedReadLimit = 6
	// Up to unaffectedLatencyRatio, the source has room for many more reads.
	unaffectedLatencyRatio = 1.1
	// fastReadLimitDecrease applies from the second interval in a row above severeLatencyRatio, or below severeRateRatio.
	// One may be a stall of the source.
	severeLatencyRatio    = 3
	severeRateRatio       = 0.87
	fastReadLimitDecrease = 0.6

	firstHealthInterval = 100 * time.Millisecond
	healthInterval      = 400 * time.Millisecond
	statusIntervalCount = 9

	// The gate closes above gateTailShare of the baseline's tail, or above its mean if that is higher.
	gateTailShare = 0.6
	// pacedQueryDuration is how long reads continue after the gate has closed.
	pacedQueryDuration = 20 * time.Millisecond
	// roundTripsPerQuery keeps the round trips of a paced read to a small part of its time.
	roundTripsPerQuery = 8
)

// controlState is what the calls of control pass on to each other.
type controlState struct {
	// baselines are the last measurements without reads, of which the newest ended at baselineTime. baseline is their median.
	baselines    []activity
	baseline     activity
	baselineTime time.Time
	// hasBeenSlow ends the fast growth of the limit from initialReadLimit, which every new leader repeats.
	hasBeenSlow bool
	// recent are the last intervals with reads.
	recent []controlInterval
}

// controlInterval is what happened between two adjustments of the limit.
type controlInterval struct {
	activity
	bytesPerSecond float64
	// minimumRateShare is the minimum rate divided by bytesPerSecond.
	minimumRateShare float64
	// isLimiting means that a read has waited for the limit, and missesMinimumRate that the reads have been slower than that rate.
	isLimiting, missesMinimumRate                     bool
	isHealthy, isUnaffected, isSeverelySlow, hasStall bool
}

// appendBounded drops the first of elements once it has more than limit.
func appendBounded[T any](elements []T, element T, limit int) []T {
	return append(elements[max(0, len(elements)+1-limit):], element)
}

// measureFunc measures the application's activity for a duration.
type measureFunc func(context.Context, time.Duration) (activity, error)

// control adjusts the limit until ctx ends or measure fails.
func (t *healthThrottle) control(ctx context.Context, measure measureFunc) error {
	if err := t.controller.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.controller.Release(1)
	// Without samples, nothing would open the gate.
	defer t.update(func() { t.isGateClosed, t.status = false, nil })
	for duration := firstHealthInterval; ; {
		current, err := t.measureInterval(ctx, duration, measure)
		if err != nil {
			return err
		}
		if t.needsBaseline(current) {
			if err := t.measureBaseline(ctx, measure); err != nil {
				return err
			}
			continue
		}
		limit := min(max(t.selectLimit(current), minimumReadLimit), maximumReadLimit)
		t.hasBeenSlow, t.recent = t.hasBeenSlow || !current.isHealthy, appendBounded(t.recent, current, statusIntervalCount)
		if duration = healthInterval; !t.hasBeenSlow && limit < maximumReadLimit {
			duration /= 2
		}
		t.update(func() {
			t.limit, t.gateCount, t.queryDuration = limit, math.Inf(1), 0
			if t.status = t.describeRecentIntervals(); limit < maximumReadLimit {
				relaxation := max(1, limit/relaxedReadLimit)
				t.gateCount = relaxation * (max(gateTailShare*t.baseline.tailCount, t.baseline.meanCount) + 1)
				t.queryDuration = max(time.Duration(relaxation*float64(pacedQueryDuration)), roundTripsPerQuery*current.roundTripTime)
			}
		})
	}
}

func (t *healthThrottle) measureInterval(ctx context.Context, duration time.Duration, measure measureFunc) (current controlInterval, err error) {
	startTime := time.Now()
	var startBytes int64
	t.update(func() { startBytes, t.hasWaited = t.minimumRate.totalBytes, false })
	current.activity, err = measure(ctx, duration)
	current.isHealthy = current.hasLatencyWithin(getToleratedLatencyRatio(t.getLimit()), t.baseline)
	current.isUnaffected, current.hasStall = current.hasLatencyWithin(unaffectedLatencyRatio, t.baseline), current.tailCount > stallRatio*(t.baseline.tailCount+1)
	rateRatio := current.computeRateRatio(t.baseline)
	current.isSeverelySlow = !current.isHealthy && (current.meanCount > severeLatencyRatio*rateRatio*t.baseline.meanCount+1 || rateRatio < severeRateRatio)
	t.update(func() {
		current.bytesPerSecond = float64(t.minimumRate.totalBytes-startBytes) / time.Since(startTime).Seconds()
		current.isLimiting = t.hasWaited || float64(t.permitCount) >= t.limit
		current.minimumRateShare = t.minimumRate.bytesPerSecond / max(1, current.bytesPerSecond)
		current.missesMinimumRate = t.minimumRate.isMissed() && current.minimumRateShare > 1
	})
	return current, err
}

// selectLimit never raises the limit in an unhealthy interval, except to reach the minimum rate.
func (t *healthThrottle) selectLimit(current controlInterval) float64 {
	limit, previous := t.getLimit(), controlInterval{isHealthy: true}
	if len(t.recent) > 0 {
		previous = t.recent[len(t.recent)-1]
	}
	switch {
	case current.tailCount == 0 && t.baseline.tailCount == 0:
		return maximumReadLimit
	case current.missesMinimumRate && current.isLimiting:
		return limit * fastReadLimitIncrease
	case !current.isHealthy && current.hasStall && previous.isHealthy:
		// Many sources stall by themselves every few seconds, and the gate has stopped the reads meanwhile.
		return limit
	case !current.isHealthy:
		// A limit far above the source's cores falls faster.
		lower := min(limit*readLimitDecrease, 3+limit/2)
		if current.isSeverelySlow && previous.isSeverelySlow {
			lower = limit * fastReadLimitDecrease
		}
		if current.isLimiting {
			return max(lower, limit*min(1, current.minimumRateShare))
		}
		return lower
	case !current.isLimiting:
		// A limit that grew while something else held the reads back would later admit a burst.
		return limit
	case !t.hasBeenSlow || (current.isUnaffected && previous.isUnaffected):
		return limit * fastReadLimitIncrease
	default:
		return limit * readLimitIncrease
	}
}
