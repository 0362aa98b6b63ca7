package source

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/poll"
)

const (
	// permitDuration is how long a long read runs before it observes a lower limit.
	permitDuration = 20 * time.Millisecond
	// maximumPause bounds the time that one slow read can hold back the others.
	maximumPause = 500 * time.Millisecond
)

// healthThrottle admits the reads of a source so that its application stays healthy. See journal/health-throttle.md.
//
// The limit, which control adjusts, bounds the mean number of reads. The gate also stops them during each burst
// or stall of the application, which makes its tail latency. Neither takes the reads below a minimum rate.
type healthThrottle struct {
	// controller is held by the one call of control that adjusts the limit, and protects controlState.
	controller *semaphore.Weighted
	controlState

	// queue makes reads wait for a permit in order of arrival.
	queue *semaphore.Weighted
	// changed wakes the first read in queue.
	changed chan struct{}

	mutex       sync.Mutex
	limit       float64
	isSuspended bool
	// The gate is closed while the last sample has more than gateCount running statements.
	gateCount    float64
	isGateClosed bool
	minimumRate  minimumRate
	// status is that of the last interval.
	status      *ThrottleStatus
	permitCount int
	// shortCount is the number of permits whose reads have a time limit.
	shortCount int
	// pausedCount is the number of permits whose reads are not running.
	pausedCount int
	// hasWaited is set if a read has waited for the limit or the gate since the last adjustment.
	hasWaited bool
	// queryDuration is the result of Snapshot.GetQueryDuration.
	queryDuration time.Duration
}

func newHealthThrottle() *healthThrottle {
	return &healthThrottle{
		controller: semaphore.NewWeighted(1), queue: semaphore.NewWeighted(1), changed: make(chan struct{}, 1),
		limit: initialReadLimit, gateCount: math.Inf(1), minimumRate: minimumRate{bytesPerSecond: DefaultMinimumRate},
	}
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

// observeSample opens or closes the gate.
func (t *healthThrottle) observeSample(runningCount int) {
	t.update(func() { t.isGateClosed = float64(runningCount) > t.gateCount })
}

// isStopped reports whether no read may run. It needs the mutex.
func (t *healthThrottle) isStopped() bool {
	return t.isSuspended || (t.isGateClosed && !t.minimumRate.isMissed())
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
		isAvailable := !t.isStopped() && (float64(t.permitCount) < t.limit || (isShort && t.shortCount == 0))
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

// addBytes counts bytes of rows toward the minimum rate.
func (p *permit) addBytes(byteCount int64) {
	if p != nil {
		p.throttle.update(func() { p.throttle.minimumRate.addBytes(byteCount) })
	}
}

// computePause returns the pause after which the reads have run, on average, at the limit. It needs the mutex.
// The read of a whole table cannot be divided or resumed, so it does not pause for short reads.
func (p *permit) computePause() time.Duration {
	competingCount := p.throttle.permitCount
	if !p.isShort {
		competingCount -= p.throttle.shortCount
	}
	return min(time.Duration(float64(time.Since(p.startTime))*max(0, float64(competingCount)/p.throttle.limit-1)), maximumPause)
}

// pauseIfDue is called between rows. The source stops once the socket's buffers are full.
func (p *permit) pauseIfDue(ctx context.Context) error {
	if p == nil || p.isShort || time.Since(p.startTime) < permitDuration {
		return nil
	}
	t := p.throttle
	var pause time.Duration
	t.update(func() {
		t.pausedCount, pause = t.pausedCount+1, p.computePause()
		t.hasWaited = t.hasWaited || pause > 0 || t.isStopped()
	})
	defer t.update(func() { t.pausedCount, p.startTime = t.pausedCount-1, time.Now() })
	for ; ; pause = minimumSampleInterval {
		if poll.Sleep(ctx, pause) != nil || t.testCondition(func() bool { return !t.isStopped() }) {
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
