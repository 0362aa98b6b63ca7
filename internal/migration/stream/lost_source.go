package stream

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
)

// waitForSourceOrPromotion keeps the connection's received transactions while the source is unreachable, because a promotion needs them.
// cause is the transient failure of a repeatable step, and hasSkippedChecks was Progress.skipsSourceChecks before that step.
// It returns nil if the step must be repeated without the source, and cause once a new connection can receive the transactions again.
func (r *resolver) waitForSourceOrPromotion(ctx context.Context, cause error, hasSkippedChecks bool) error {
	if r.options.Until != nil {
		return cause
	}
	progress := r.options.Progress
	defer progress.isWaitingForSource.Store(false)
	for backoff := (poll.Backoff{Minimum: minimumRetryDelay, Maximum: maximumRetryDelay}); hasSkippedChecks || !progress.skipsSourceChecks(); {
		conn, err := source.Connect(ctx, r.options.Source)
		if err == nil {
			conn.Close()
		}
		if !source.IsTransient(err) {
			return cause
		}
		progress.setRetryError(err)
		progress.isWaitingForSource.Store(true)
		if err := errors.Join(r.drain(ctx), backoff.Wait(ctx)); err != nil {
			return err
		}
	}
	r.discardLargeTransaction()
	return r.resetPending(ctx)
}
