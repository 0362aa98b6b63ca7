// Package admission gives long statements only the processors that other work leaves idle.
//
// Go's scheduler has no priorities: a Raft heartbeat waits behind every runnable goroutine, for up to 10 ms each. So a
// statement that has used its allowance continues only while it holds a slot, for one time slice at a time. The
// number of slots follows the processors that other goroutines leave idle. See journal/admission-control.md.
package admission

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

const (
	// Other work keeps reserveFactor times the processors that it occupies on average, because it arrives in bursts.
	reserveFactor = 1.125
	// The slot limit is a moving average over about smoothingSliceCount time slices.
	smoothingSliceCount = 32
	maxRunnableCount    = 1
	// minProcessorShare of the processors always serves long statements, so that they finish under any load. They get about an eighth,
	// because a slot's next holder then waits in the run queue for a third of the time.
	minProcessorShare = 0.1875

	runnableMetric   = "/sched/goroutines/runnable:goroutines"
	runningMetric    = "/sched/goroutines/running:goroutines"
	systemCallMetric = "/sched/goroutines/not-in-go:goroutines"
)

// Scheduler holds the slots of one process. It is safe for concurrent use.
type Scheduler struct {
	processorCount int

	mutex     sync.Mutex
	slotLimit float64
	usedCount int
	// waiters is sorted by dueTime.
	waiters []*waiter
	samples [2]metrics.Sample
}

type waiter struct {
	dueTime time.Time
	granted chan struct{}
}

// NewScheduler returns a scheduler for processorCount processors.
func NewScheduler(processorCount int) *Scheduler {
	return &Scheduler{processorCount: processorCount, slotLimit: 1, samples: [2]metrics.Sample{{Name: runningMetric}, {Name: systemCallMetric}}}
}

// GetWaiterCount returns the number of statements that wait for a slot.
func (s *Scheduler) GetWaiterCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters)
}

// HasIdleProcessor reports whether optional work would delay no other goroutine.
func HasIdleProcessor() bool {
	samples := []metrics.Sample{{Name: runnableMetric}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() <= maxRunnableCount
}

// countBusyProcessors returns the running goroutines other than the caller and the holders of slots. A holder that sends rows
// is often in a system call, and then not among the running ones.
func countBusyProcessors(runningCount, systemCallCount, holderCount int) int {
	return max(runningCount-1-max(holderCount-systemCallCount, 0), 0)
}

// computeSlotLimit returns limit after a sample in which busyCount processors ran other work. It leaves one more without a slot, because
// only an idle processor polls the network promptly. So the limit falls for as long as no processor is idle.
func computeSlotLimit(limit float64, busyCount, processorCount int) float64 {
	limit += (float64(processorCount-1) - reserveFactor*float64(busyCount) - limit) / smoothingSliceCount
	return max(limit, minProcessorShare*float64(processorCount), 1)
}

// requestSlot queues a waiter in the order of dueTime. With holdsSlot it releases the caller's slot in the same step, so a
// caller with the earliest dueTime keeps it.
func (s *Scheduler) requestSlot(dueTime time.Time, holdsSlot bool) *waiter {
	w := &waiter{dueTime: dueTime, granted: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if holdsSlot {
		s.usedCount--
	}
	metrics.Read(s.samples[:])
	busyCount := countBusyProcessors(int(s.samples[0].Value.Uint64()), int(s.samples[1].Value.Uint64()), s.usedCount)
	s.slotLimit = computeSlotLimit(s.slotLimit, busyCount, s.processorCount)
	index, _ := slices.BinarySearchFunc(s.waiters, w, func(a, b *waiter) int { return a.dueTime.Compare(b.dueTime) })
	s.waiters = slices.Insert(s.waiters, index, w)
	s.grantSlots()
	return w
}

// waitForGrant returns nil if and only if the caller holds a slot.
func (s *Scheduler) waitForGrant(ctx context.Context, w *waiter) error {
	select {
	case <-w.granted:
		// A woken goroutine runs next on the processor that woke it, ahead of the goroutines that are queued there.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.waiters, w); index >= 0 {
		s.waiters = slices.Delete(s.waiters, index, index+1)
	} else {
		s.usedCount--
		s.grantSlots()
	}
	return ctx.Err()
}

func (s *Scheduler) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.usedCount--
	s.grantSlots()
}

func (s *Scheduler) countSlots() int { return int(math.Round(s.slotLimit)) }

func (s *Scheduler) grantSlots() {
	for ; len(s.waiters) > 0 && s.usedCount < s.countSlots(); s.usedCount++ {
		close(s.waiters[0].granted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}
