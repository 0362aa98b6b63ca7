package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/admission"
)

// readBatch is a set of reads that share one read index. No read joins it after
// its first probe, so any answer to its id, or to a later one, is fresh enough.
type readBatch struct {
	id, index uint64
	// term is that of the quorum's responses, or zero if the leader has supplied index. It is readable after confirmation.
	term                           uint64
	startTime, probeTime, deadline time.Time
	// tasks belong to pending reads, and hasWaiters is true if a goroutine waits. The coordinator's mutex guards them and isConfirmed.
	tasks                   []func()
	hasWaiters, isConfirmed bool
	// confirmation is set when the batch has its index, and the embedded result when that is applied. A failure sets both.
	confirmation readResult
	readResult
}

// readResult is set once, and wakes the goroutines that wait for it.
type readResult struct {
	// waiters is a stack, until finishedMarker replaces it and err becomes readable.
	waiters atomic.Pointer[readWaiter]
	err     error
}

// readWaiter gives each read its own channel. Goroutines that select on a shared
// one all take its lock again when they wake, which serializes them.
type readWaiter struct {
	wake chan struct{}
	next *readWaiter
}

var (
	finishedMarker = &readWaiter{}
	waiterPool     = sync.Pool{New: func() any { return &readWaiter{wake: make(chan struct{}, 1)} }}
)

func (b *readResult) wait(ctx context.Context) error {
	if b.waiters.Load() == finishedMarker {
		return b.err
	}
	admission.ReleaseSlot(ctx)
	waiter := waiterPool.Get().(*readWaiter)
	for waiter.next = b.waiters.Load(); waiter.next != finishedMarker; waiter.next = b.waiters.Load() {
		if !b.waiters.CompareAndSwap(waiter.next, waiter) {
			continue
		}
		select {
		case <-waiter.wake:
		case <-ctx.Done():
			return ctx.Err() // The waiter is still on the stack, so it is not reused.
		}
		break
	}
	waiter.next = nil
	waiterPool.Put(waiter)
	return b.err
}

func (b *readResult) wakeWaiters() {
	for waiter := b.waiters.Swap(finishedMarker); waiter != nil; {
		next := waiter.next // The waiter may be reused once it is woken.
		waiter.wake <- struct{}{}
		waiter = next
	}
}
