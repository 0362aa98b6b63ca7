package copier

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// IsRecopying reports whether tables or programs are due to be copied again without an operator.
func IsRecopying(applied *statemachine.State) bool {
	return applied.AccessPolicy.Mode != logentry.AccessLoading && load.IsPending(applied)
}

// getRecopyDelay returns the time after a recopy in which no other starts by itself. A table that
// is invalidated continually thus costs the source and the stream a bounded share of their time.
func getRecopyDelay(recopyDuration time.Duration) time.Duration {
	return min(max(4*recopyDuration, time.Second), time.Minute)
}

// followUntilRecopy runs follower. It returns nil when tables must be copied again, but not before earliestTime
// unless writes are frozen or a command waits. It also returns nil when keys of an earlier release must be rewritten.
func (c *Copier) followUntilRecopy(ctx context.Context, follower *stream.Follower, earliestTime time.Time) error {
	errRecopyDue := errors.New("tables must be copied again")
	ctx, cancel := poll.CancelWhen(ctx, errRecopyDue, func() bool {
		applied := c.store.Machine.State()
		return c.config.Engine.ListDeferredWeights(applied) != nil || load.IsPending(applied) && (applied.AccessPolicy.Mode == logentry.AccessFrozen || c.recopyWaiterCount.Load() > 0 || time.Now().After(earliestTime))
	})
	defer cancel()
	// A follower that waits to reconnect returns context.Canceled instead of the cause.
	if err := follower.Run(ctx); !errors.Is(context.Cause(ctx), errRecopyDue) {
		return err
	}
	return nil
}

// ErrRecopying is the reason of a wait for a recopy.
var ErrRecopying = errors.New("tables are being copied again; run `transload migrate wait` first")

// WaitForConfirmations returns when the rows that are unconfirmed at the call are confirmed, or their tables are invalid.
func (c *Copier) WaitForConfirmations(ctx context.Context) error {
	initial := confirm.ReadBacklog(c.store.Machine.State())
	var stopCause error
	err := poll.WaitUntil(ctx, func() error {
		latest := confirm.ReadBacklog(c.store.Machine.State())
		if !latest.Overlaps(initial) {
			return nil
		}
		if stopCause = c.checkCopyIsRunning(); stopCause != nil {
			return nil
		}
		return fmt.Errorf("the source has not confirmed the rows that the stream has computed in %s", strings.Join(latest.Tables, ", "))
	})
	return errors.Join(stopCause, err)
}

// WaitForRecopy returns when what the source had invalidated before the call is copied or blocked.
func (c *Copier) WaitForRecopy(ctx context.Context, current state.Record) error {
	if err := c.Comparer.ApplyLatestDDL(ctx, current); err != nil {
		return err
	}
	// This precedes the count of waiters, with which continual recopies would leave no time for confirmations.
	if err := c.WaitForConfirmations(ctx); err != nil {
		return err
	}
	c.recopyWaiterCount.Add(1)
	defer c.recopyWaiterCount.Add(-1)
	initialCount := c.recopyCount.Load()
	var stopCause error
	err := poll.WaitUntil(ctx, func() error {
		latest, _ := c.store.Read() // checkCopyIsRunning reports this error.
		// The snapshot of the first recopy to complete may precede the call.
		if stopCause = c.checkCopyIsRunning(); stopCause != nil || !latest.IsMigrating() || !IsRecopying(c.store.Machine.State()) || c.recopyCount.Load() > initialCount+1 {
			return nil
		}
		return ErrRecopying
	})
	return errors.Join(stopCause, err)
}

func (c *Copier) checkCopyIsRunning() error {
	current, err := c.store.Read()
	if err != nil || current.IsCuttingOver() || current.Phase == state.PhaseCompleted {
		return err // A concurrent request has begun the cutover.
	}
	return state.CheckStreamIsRunning("continue", &current)
}
