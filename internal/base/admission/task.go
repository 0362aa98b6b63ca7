package admission

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// allowance is how long a statement runs without a slot, from its first Yield.
	allowance = 500 * time.Microsecond
	timeSlice = time.Millisecond
	// slotTimeout frees the slot of a statement that blocks without ReleaseSlot, as on a slow client or disk.
	slotTimeout = 10 * time.Millisecond
	// A statement queues as if it had arrived later by delayPerSlice for each of its time slices, and by at most maxDelay.
	// Shorter statements therefore go first, and none starves.
	delayPerSlice = 20 * time.Millisecond
	maxDelay      = 5 * time.Second
)

// task is the scheduling state of one session's current statement. It is safe for concurrent use.
type task struct {
	scheduler *Scheduler

	mutex sync.Mutex
	// sliceEnd is zero until the statement's first Yield.
	sliceEnd   time.Time
	sliceCount int
	// slotTimer is active while the task holds a slot. Whoever stops it, or its expiry, releases the slot.
	slotTimer *time.Timer
}

type taskKey struct{}

// WithTask returns the context of one session, whose statements the functions of this package then schedule.
func (s *Scheduler) WithTask(ctx context.Context) context.Context {
	return context.WithValue(ctx, taskKey{}, &task{scheduler: s})
}

// WithSiblingTask returns the context for one more goroutine of a statement, which then needs a slot of its own.
func WithSiblingTask(ctx context.Context) context.Context {
	if t, hasTask := ctx.Value(taskKey{}).(*task); hasTask {
		return t.scheduler.WithTask(ctx)
	}
	return ctx
}

// Yield returns ctx.Err(), and first waits for a slot if the statement's time slice has ended. A loop over rows calls it
// at least once a millisecond, without holding a mutex that another session needs.
func Yield(ctx context.Context) error {
	if t, hasTask := ctx.Value(taskKey{}).(*task); hasTask {
		t.waitForTimeSlice(ctx)
	}
	return ctx.Err()
}

// ReleaseSlot precedes a wait, so that another statement can use the processor.
func ReleaseSlot(ctx context.Context) {
	if t, hasTask := ctx.Value(taskKey{}).(*task); hasTask {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.releaseSlot()
	}
}

// ExcludeWait follows a wait that could not be foreseen, as for the disk. The statement gets that time back, and runs the rest of its
// time slice without a slot, since it will probably wait again.
func ExcludeWait(ctx context.Context, duration time.Duration) {
	if t, hasTask := ctx.Value(taskKey{}).(*task); hasTask {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.releaseSlot(); !t.sliceEnd.IsZero() {
			t.sliceEnd = t.sliceEnd.Add(duration)
		}
	}
}

// CountSpareSlots returns the number of processors that no statement holds and other work does not need.
func CountSpareSlots(ctx context.Context) int {
	t, hasTask := ctx.Value(taskKey{}).(*task)
	if !hasTask {
		return runtime.GOMAXPROCS(0)
	}
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	return max(t.scheduler.countSlots()-t.scheduler.usedCount, 0)
}

// EndStatement releases the slot, and gives the next statement a new allowance.
func EndStatement(ctx context.Context) {
	if t, hasTask := ctx.Value(taskKey{}).(*task); hasTask {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.releaseSlot()
		t.sliceEnd, t.sliceCount = time.Time{}, 0
	}
}

func (t *task) stopSlotTimer() (holdsSlot bool) {
	holdsSlot, t.slotTimer = t.slotTimer != nil && t.slotTimer.Stop(), nil
	return holdsSlot
}

func (t *task) releaseSlot() {
	if t.stopSlotTimer() {
		t.scheduler.releaseSlot()
	}
}

func (t *task) waitForTimeSlice(ctx context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sliceEnd.IsZero() {
		t.sliceEnd = time.Now().Add(allowance)
	}
	if time.Until(t.sliceEnd) > 0 {
		return
	}
	dueTime := time.Now().Add(min(time.Duration(t.sliceCount)*delayPerSlice, maxDelay))
	if t.scheduler.waitForGrant(ctx, t.scheduler.requestSlot(dueTime, t.stopSlotTimer())) == nil {
		t.sliceCount++
		t.sliceEnd, t.slotTimer = time.Now().Add(timeSlice), time.AfterFunc(slotTimeout, t.scheduler.releaseSlot)
	}
}
