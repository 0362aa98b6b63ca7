package poll

import (
	"context"
	"errors"
	"sync"
	"time"
)

// The delays between the calls of Retry.
const (
	MinimumRetryDelay = 20 * time.Millisecond
	maximumRetryDelay = time.Second
)

// Retry repeats run while shouldRetry accepts its error. When ctx ends, the result also has the last such error.
func Retry(ctx context.Context, shouldRetry func(error) bool, run func(context.Context) error) error {
	var previous error
	backoff := Backoff{Minimum: MinimumRetryDelay, Maximum: maximumRetryDelay}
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

// CancelWhen returns a context that ends with cause shortly after isMet reports true.
func CancelWhen(ctx context.Context, cause error, isMet func() bool) (context.Context, context.CancelFunc) {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for Sleep(ctx, pollInterval) == nil {
			if isMet() {
				cancel(cause)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// StartGoroutine calls run in the background. stop cancels its context, and waits for it.
func StartGoroutine(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutine sync.WaitGroup
	goroutine.Go(func() { run(ctx) })
	return func() {
		cancel()
		goroutine.Wait()
	}
}
