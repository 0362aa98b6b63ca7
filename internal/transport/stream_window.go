package transport

import (
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A stream's receive window bounds its unread bytes. It doubles while the round trip limits the stream, and never shrinks.
const (
	// initialWindowSize is fixed by the yamux protocol.
	initialWindowSize = 256 << 10
	maximumWindowSize = 4 << 20
	// windowGrowthBudget bounds the growth of all windows of one Multiplexer.
	windowGrowthBudget = 64 << 20
)

var errWindowCannotGrow = errors.New("the stream is closed, or windowGrowthBudget is exhausted")

// windowReservation is the yamux.MemoryManager of one stream. Only bytes above initialWindowSize count against budget,
// so a stream can always open.
type windowReservation struct {
	budget *semaphore.Weighted

	mutex  sync.Mutex
	size   int
	isDone bool
}

func computeWindowGrowth(size int) int64 { return int64(max(size-initialWindowSize, 0)) }

func (r *windowReservation) ReserveMemory(size int, _ uint8) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDone || !r.budget.TryAcquire(computeWindowGrowth(r.size+size)-computeWindowGrowth(r.size)) {
		return errWindowCannotGrow
	}
	r.size += size
	return nil
}

func (r *windowReservation) ReleaseMemory(size int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.budget.Release(computeWindowGrowth(r.size) - computeWindowGrowth(r.size-size))
	r.size -= size
}

// Done may be called twice, and concurrently with ReserveMemory.
func (r *windowReservation) Done() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.budget.Release(computeWindowGrowth(r.size))
	r.size, r.isDone = 0, true
}
