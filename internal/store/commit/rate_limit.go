package commit

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/store/logentry"
)

// maxLimiterDelay keeps a long queue of clients from reaching their timeouts.
const maxLimiterDelay = 3 * time.Second

// SetClientLimiter makes each transaction of OriginClient wait up to maxLimiterDelay for a token of limiter. Nil ends the waits.
func (e *Epoch) SetClientLimiter(limiter *rate.Limiter) { e.clientLimiter.Store(limiter) }

// waitForClientLimiter polls, because a reservation would outlast a change of the limiter.
func (e *Epoch) waitForClientLimiter(ctx context.Context, t *logentry.Transaction) error {
	if t.Origin != logentry.OriginClient || e.clientLimiter.Load() == nil {
		return nil
	}
	startTime := time.Now()
	return e.waitUntil(ctx, func() bool {
		limiter := e.clientLimiter.Load()
		return limiter == nil || limiter.Allow() || time.Since(startTime) > maxLimiterDelay
	})
}

// GetClientLimit returns the clients' commits per second, or rate.Inf.
func (e *Epoch) GetClientLimit() rate.Limit {
	if limiter := e.clientLimiter.Load(); limiter != nil {
		return limiter.Limit()
	}
	return rate.Inf
}
