package source

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/poll"
)

// A read limit is the mean number of queries of Snapshot.Read that the source executes at once.
const (
	// minimumReadLimit is the progress that a saturated source still allows.
	minimumReadLimit = 2
	// A read that waits for the link or for this process costs the source little. So whatever the application's health, the limit
	// grows up to maximumWaitingReadLimit while all reads use less than guaranteedCoreCount of the source.
	guaranteedCoreCount     = 0.75
	maximumWaitingReadLimit = 12
	initialReadLimit        = 3
	// maximumReadLimit exceeds the connections of a snapshot.
	maximumReadLimit      = 32
	readLimitIncrease     = 1.12
	fastReadLimitIncrease = 1.4
	readLimitDecrease     = 0.8

	firstHealthInterval = 100 * time.Millisecond
	healthInterval      = 400 * time.Millisecond
	// A baseline is measured again after minimumBaselineAge if the application is slower with the fewest reads, since its
	// own traffic may be the cause, and otherwise after maximumBaselineAge.
	minimumBaselineAge      = 15 * time.Second
	maximumBaselineAge      = time.Minute
	minimumBaselineDuration = 150 * time.Millisecond
	firstBaselineDuration   = 300 * time.Millisecond
	// maximumDrainDuration bounds the wait for running reads before a baseline, and settleDuration lets the application's queues empty.
	maximumDrainDuration = 2 * time.Second
	settleDuration       = 100 * time.Millisecond
	// permitDuration is how long a read runs before it observes a lower limit.
	permitDuration = 50 * time.Millisecond
)

// healthThrottle limits the concurrent reads of a source to what leaves its application healthy. See journal/health-throttle.md.
type healthThrottle struct {
	// controller is held by the one call of control that adjusts the limit, and protects the next three fields.
	controller   *semaphore.Weighted
	baseline     activity
	baselineTime time.Time
	// hasBeenSlow ends the fast growth of the limit from initialReadLimit, which every new leader repeats.
	hasBeenSlow bool

	// estimatedCost is the processor time that all reads have cost the source, as a time.Duration.
	estimatedCost atomic.Int64
	// isOverloaded is set if the application was slow in the last two intervals.
	isOverloaded atomic.Bool

	// queue makes reads wait for a permit in order of arrival.
	queue *semaphore.Weighted
	// changed wakes the first read in queue.
	changed chan struct{}

	mutex       sync.Mutex
	limit       float64
	isSuspended bool
	permitCount int
	// shortCount is the number of permits whose reads have a time limit.
	shortCount int
	// pausedCount is the number of permits whose reads are not running.
	pausedCount int
	// hasWaited is set if a read has waited for a permit since the last adjustment.
	hasWaited bool
}

func newHealthThrottle() *healthThrottle {
	return &healthThrottle{controller: semaphore.NewWeighted(1), queue: semaphore.NewWeighted(1), changed: make(chan struct{}, 1), limit: initialReadLimit}
}

// update runs change under the mutex.
func (t *healthThrottle) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// testCondition evaluates condition under the mutex.
func (t *healthThrottle) testCondition(condition func() bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return condition()
}

func (t *healthThrottle) getLimit() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.limit
}

// control adjusts the limit until ctx ends or measure fails.
func (t *healthThrottle) control(ctx context.Context, measure func(context.Context, time.Duration) (activity, error)) error {
	if err := t.controller.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.controller.Release(1)
	wasHealthy, wasUnaffected := true, false
	for interval := firstHealthInterval; ; {
		startTime, startCost := time.Now(), t.estimatedCost.Load()
		current, err := measure(ctx, interval)
		if err != nil {
			return err
		}
		isHealthy, baselineAge := current.isHealthy(t.baseline), time.Since(t.baselineTime)
		limit, coreCount := t.getLimit(), float64(t.estimatedCost.Load()-startCost)/float64(time.Since(startTime))
		isLimiting := t.testCondition(func() bool { return t.hasWaited || float64(t.permitCount) >= limit })
		isAtMinimum := limit == minimumReadLimit || coreCount < guaranteedCoreCount
		isUnaffected := current.hasLatencyWithin(unaffectedLatencyRatio, t.baseline)
		switch {
		case current.runningCount == 0 && t.baseline.runningCount == 0:
			limit = maximumReadLimit
		case current.isHealthy(activity{}):
			limit *= 2
		case baselineAge > maximumBaselineAge || (!isHealthy && isAtMinimum && baselineAge > minimumBaselineAge):
			if err := t.measureBaseline(ctx, measure); err != nil {
				return err
			}
		case isHealthy && !isLimiting:
			// A limit that grew while something else held the reads back would later admit a burst.
		case isUnaffected && wasUnaffected, isHealthy && !t.hasBeenSlow:
			limit *= fastReadLimitIncrease
		case isHealthy || (coreCount < guaranteedCoreCount && limit < maximumWaitingReadLimit):
			limit *= readLimitIncrease
		case !wasHealthy:
			// One slow interval is as common without reads. A limit far above the source's cores falls faster.
			limit = min(limit*readLimitDecrease, initialReadLimit+limit/2)
		}
		// An interval that was judged by an outdated baseline says nothing.
		t.hasBeenSlow = t.hasBeenSlow || (!isHealthy && baselineAge <= maximumBaselineAge)
		if interval = healthInterval; !t.hasBeenSlow && limit < maximumReadLimit {
			interval /= 2
		}
		t.isOverloaded.Store(!wasHealthy && !isHealthy)
		wasHealthy, wasUnaffected = isHealthy, isUnaffected
		t.update(func() { t.limit, t.hasWaited = min(max(limit, minimumReadLimit), maximumReadLimit), false })
	}
}

// measureBaseline suspends the reads for about half a second.
func (t *healthThrottle) measureBaseline(ctx context.Context, measure func(context.Context, time.Duration) (activity, error)) error {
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
	baseline, err := measure(ctx, healthInterval)
	if err == nil {
		t.baseline, t.baselineTime = baseline, time.Now()
	}
	return err
}

// measureBaselineIfIdle replaces an old baseline with the result of measure, unless reads are being controlled or measure ends too soon.
func (t *healthThrottle) measureBaselineIfIdle(measure func() (activity, error)) {
	if !t.controller.TryAcquire(1) {
		return
	}
	defer t.controller.Release(1)
	startTime := time.Now()
	if startTime.Sub(t.baselineTime) < minimumBaselineAge {
		return
	}
	if baseline, err := measure(); err == nil && time.Since(startTime) >= minimumBaselineDuration {
		t.baseline, t.baselineTime = baseline, time.Now()
	}
}

// permit is the right to run one read. A nil permit is unlimited.
type permit struct {
	throttle *healthThrottle
	isShort  bool
	// startTime is the end of the last pause.
	startTime time.Time
}

// acquirePermit always admits one short read, which would otherwise wait for the end of a whole table. Pauses then keep the limit.
func (t *healthThrottle) acquirePermit(ctx context.Context, isShort bool) (*permit, error) {
	if t.queue.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer t.queue.Release(1)
	granted := &permit{throttle: t, isShort: isShort}
	tryAcquire := func() bool {
		isAvailable := !t.isSuspended && (float64(t.permitCount) < t.limit || (isShort && t.shortCount == 0))
		if isAvailable {
			granted.addToCounts(1)
		}
		t.hasWaited = t.hasWaited || !isAvailable
		return isAvailable
	}
	for !t.testCondition(tryAcquire) {
		select {
		case <-t.changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	granted.startTime = time.Now()
	return granted, nil
}

// addToCounts needs the mutex.
func (p *permit) addToCounts(delta int) {
	if p.throttle.permitCount += delta; p.isShort {
		p.throttle.shortCount += delta
	}
}

func (p *permit) addCost(cost time.Duration) {
	if p != nil {
		p.throttle.estimatedCost.Add(int64(cost))
	}
}

// computePause returns the pause after which the reads have run, on average, at the limit. It needs the mutex.
// The read of a whole table cannot be divided or resumed, so it does not pause for short reads.
func (p *permit) computePause() time.Duration {
	competingCount := p.throttle.permitCount
	if !p.isShort {
		competingCount -= p.throttle.shortCount
	}
	return time.Duration(float64(min(time.Since(p.startTime), queryTimeLimit)) * max(0, float64(competingCount)/p.throttle.limit-1))
}

// pauseIfDue is called between rows. The source stops once the socket's buffers are full.
func (p *permit) pauseIfDue(ctx context.Context) error {
	if p == nil || p.isShort || time.Since(p.startTime) < permitDuration {
		return nil
	}
	t := p.throttle
	var pause time.Duration
	t.update(func() { t.pausedCount, pause = t.pausedCount+1, p.computePause() })
	defer t.update(func() { t.pausedCount, p.startTime = t.pausedCount-1, time.Now() })
	for ; ; pause = permitDuration {
		if poll.Sleep(ctx, pause) != nil || t.testCondition(func() bool { return !t.isSuspended }) {
			return context.Cause(ctx)
		}
	}
}

// release makes the permit available after its pause.
func (p *permit) release() {
	if p == nil {
		return
	}
	t := p.throttle
	t.update(func() {
		t.pausedCount++
		time.AfterFunc(p.computePause(), func() {
			t.update(func() {
				t.pausedCount--
				p.addToCounts(-1)
			})
		})
	})
}
