package commit

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/store/logentry"
)

// SetClientLimiter makes each transaction of OriginClient wait for a token of limiter. Nil ends the waits.
func (e *Epoch) SetClientLimiter(limiter *rate.Limiter) { e.clientLimiter.Store(limiter) }

// waitForClientLimiter polls, because a reservation would outlast a change of the limiter.
func (e *Epoch) waitForClientLimiter(ctx context.Context, t *logentry.Transaction) error {
	return e.waitUntil(ctx, func() bool {
		limiter := e.clientLimiter.Load()
		return limiter == nil || t.Origin != logentry.OriginClient || limiter.Allow()
	})
}
