package migration

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/state"
)

// task is a function that is repeated until it succeeds or its key changes.
type task struct {
	key        state.TaskKey
	stop       func()
	retryError atomic.Pointer[string]
}

func (k *task) ensure(c *leaderController, key state.TaskKey, run func(context.Context) error) {
	if key == k.key {
		return
	}
	if k.stop != nil {
		k.stop()
	}
	k.key, k.stop = key, nil
	k.setRetryError(nil)
	if key == (state.TaskKey{}) {
		return
	}
	k.stop = poll.StartGoroutine(c.ctx, func(ctx context.Context) {
		_ = poll.Retry(ctx, func(err error) bool {
			if errors.Is(err, state.ErrSuperseded) {
				return false
			}
			if state.DescribeError(err) != k.getRetryError() {
				c.logger.Warn("migration step failed; retrying", "error", err)
				k.setRetryError(err)
			}
			return true
		}, run)
	})
}

func (k *task) setRetryError(err error) {
	if err == nil {
		k.retryError.Store(nil)
	} else {
		k.retryError.Store(new(state.DescribeError(err)))
	}
}

func (k *task) getRetryError() string {
	if text := k.retryError.Load(); text != nil {
		return *text
	}
	return ""
}
