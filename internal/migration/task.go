package migration

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/state"
)

const (
	minimumRetryDelay = 20 * time.Millisecond
	maximumRetryDelay = time.Second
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
	ctx, cancel := context.WithCancel(c.ctx)
	done := make(chan struct{})
	k.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		_ = retry(ctx, func(err error) bool {
			if errors.Is(err, state.ErrSuperseded) {
				return false
			}
			if describeError(err) != k.getRetryError() {
				c.logger.Warn("migration step failed; retrying", "error", err)
				k.setRetryError(err)
			}
			return true
		}, run)
	}()
}

func (k *task) setRetryError(err error) {
	if err == nil {
		k.retryError.Store(nil)
	} else {
		k.retryError.Store(new(describeError(err)))
	}
}

func (k *task) getRetryError() string {
	if text := k.retryError.Load(); text != nil {
		return *text
	}
	return ""
}

// retry repeats run while shouldRetry accepts its error. When ctx ends, the result also has the last such error.
func retry(ctx context.Context, shouldRetry func(error) bool, run func(context.Context) error) error {
	var previous error
	backoff := poll.Backoff{Minimum: minimumRetryDelay, Maximum: maximumRetryDelay}
	for {
		err := run(ctx)
		if err != nil && ctx.Err() != nil {
			return errors.Join(err, previous)
		}
		if err == nil || !shouldRetry(err) {
			return err
		}
		if previous = err; backoff.Wait(ctx) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// cancelWhen returns a context that ends with cause shortly after isMet reports true.
func cancelWhen(ctx context.Context, cause error, isMet func() bool) (context.Context, context.CancelFunc) {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for poll.Sleep(ctx, pollInterval) == nil {
			if isMet() {
				cancel(cause)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
