package reverse

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
)

// The old source may apply more slowly than the clients commit. While a rollback waits for it, the leader therefore limits
// the clients' commits to a share of the rate at which it applies. The limit ends with the request or the term.

const (
	throttleInterval = 250 * time.Millisecond
	// A rate covers from minThrottleSampleCount to maxThrottleSampleCount samples.
	minThrottleSampleCount, maxThrottleSampleCount = 3, 9
	throttledShare                                 = 0.2
	// maxReverseLagSeconds is the apply time of a lag above which the clients are throttled, even below maxReverseLag.
	maxReverseLagSeconds = 2
	// maxTimeoutCount is the number of repeated requests within which the source must be able to apply its lag.
	maxTimeoutCount = 10
	// minCommitRate bounds the wait of clients that queue for one row.
	minCommitRate = 5
)

// reverseSample counts the cluster's transactions that the source had applied at one time, and those that it lacked.
type reverseSample struct {
	time                   time.Time
	appliedCount, lagCount float64
}

// computeCommitLimit returns the clients' commits per second for the rates between two samples, or rate.Inf.
// A source that a limit would not help in time, or that catches up by itself within half of timeout, causes no limit.
func computeCommitLimit(first, last reverseSample, timeout time.Duration, isThrottled bool) rate.Limit {
	seconds := last.time.Sub(first.time).Seconds()
	applyRate, gainRate := (last.appliedCount-first.appliedCount)/seconds, (first.lagCount-last.lagCount)/seconds
	maxLag := min(maxReverseLag, applyRate*maxReverseLagSeconds)
	if isThrottled {
		maxLag /= 2
	} else {
		maxLag += max(0, gainRate) * timeout.Seconds() / 2
	}
	if last.lagCount > applyRate*timeout.Seconds()*maxTimeoutCount || last.lagCount <= maxLag {
		return rate.Inf
	}
	return rate.Limit(max(applyRate*throttledShare, minCommitRate))
}

// commitThrottle belongs to one rollback request.
type commitThrottle struct {
	stream   *Stream
	isActive atomic.Bool
	// stop returns once the limit has ended. It is idempotent.
	Stop func()
}

// StartCommitThrottle limits the clients' commits whenever the source could not otherwise catch up within timeout.
func (s *Stream) StartCommitThrottle(ctx context.Context, config source.Config, timeout time.Duration) *commitThrottle {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	throttle := &commitThrottle{stream: s, Stop: func() {
		cancel()
		running.Wait()
	}}
	running.Go(func() {
		// The request itself reports a source that fails.
		_ = poll.Retry(ctx, func(error) bool { return true }, func(ctx context.Context) error { return throttle.adaptLimit(ctx, config, timeout) })
	})
	return throttle
}

// adaptLimit returns only with an error, and leaves no limit.
func (c *commitThrottle) adaptLimit(ctx context.Context, config source.Config, timeout time.Duration) error {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer c.setLimiter(nil)
	limiter := rate.NewLimiter(0, 1)
	var samples []reverseSample
	for {
		latest, err := c.readSample(ctx, conn)
		if err != nil {
			return err
		}
		limit := rate.Inf
		if samples = append(samples[max(0, len(samples)+1-maxThrottleSampleCount):], latest); len(samples) >= minThrottleSampleCount {
			limit = computeCommitLimit(samples[0], latest, timeout, c.isActive.Load())
		}
		if limit == rate.Inf {
			c.setLimiter(nil)
		} else {
			limiter.SetLimit(limit)
			limiter.SetBurst(1 + int(float64(limit)*throttleInterval.Seconds()))
			c.setLimiter(limiter)
		}
		if err := poll.Sleep(ctx, throttleInterval); err != nil {
			return err
		}
	}
}

func (c *commitThrottle) readSample(ctx context.Context, conn *source.Conn) (reverseSample, error) {
	ctx, cancel := context.WithTimeout(ctx, maxThrottleSampleCount*throttleInterval)
	defer cancel()
	required := c.stream.store.Machine.State().ExecutedGTIDSet()
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	lagCount := required.Subtract(executed).Count()
	return reverseSample{time.Now(), float64(required.Count() - lagCount), float64(lagCount)}, err
}

func (c *commitThrottle) setLimiter(limiter *rate.Limiter) {
	isActive := limiter != nil
	wasActive := c.isActive.Swap(isActive)
	if isActive || wasActive { // A concurrent request may have set a limiter.
		c.stream.store.Epoch.SetClientLimiter(limiter)
	}
	if isActive != wasActive {
		c.stream.store.Logger.Info("a rollback has changed the limit on commits", "is_throttled", isActive)
	}
}
