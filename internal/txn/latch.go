package txn

import "sync/atomic"

// latchSpinCount makes a waiter spin for some tens of microseconds, which is many critical sections and about one wake-up.
const latchSpinCount = 30_000

const (
	latchFree = iota
	latchHeld
	latchHeldWithWaiters
)

// latch is a mutex for very short critical sections. Unlike sync.Mutex it never hands itself to a parked waiter. That
// handoff begins once one waiter has waited a millisecond, and then costs every acquisition a wake-up for as long as the
// load lasts; see journal/commit-latency.md.
type latch struct {
	state atomic.Int32
	// wake has capacity 1.
	wake chan struct{}
}

func newLatch() latch { return latch{wake: make(chan struct{}, 1)} }

func (l *latch) Lock() {
	for range latchSpinCount {
		if l.state.Load() == latchFree && l.state.CompareAndSwap(latchFree, latchHeld) {
			return
		}
	}
	for l.state.Swap(latchHeldWithWaiters) != latchFree {
		<-l.wake
	}
}

func (l *latch) Unlock() {
	if l.state.Swap(latchFree) == latchHeldWithWaiters {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}
