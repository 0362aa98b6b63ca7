package eventloop

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// spinDuration is how long a worker without work keeps polling. It exceeds a round trip within a host.
	spinDuration = 100 * time.Microsecond
	// With a round trip above maxSpinningRoundTrip, the wake-up that polling saves is a small part of a read, and not worth a processor.
	maxSpinningRoundTrip = 5 * spinDuration
	// maxSpinningCount bounds the workers that poll without work.
	maxSpinningCount = 2
	// Each idle period adds 1 to a spinBudget, and so one in spinTimeoutCost is polled even if none ends in time. All are polled
	// while about four in five do. See journal/commit-path-cpu.md.
	spinTimeoutCost, spinSuccessCredit, maxSpinBudget = 32, 7, 512
)

// spinBudget limits polling while it mostly times out. It is safe for concurrent use, and a lost update is harmless.
type spinBudget struct{ balance atomic.Int32 }

func (b *spinBudget) add(amount int32) { b.balance.Store(min(b.balance.Load()+amount, maxSpinBudget)) }

// admitSpin is called once for each idle period.
func (b *spinBudget) admitSpin() bool {
	b.add(1)
	return b.balance.Load() > 0
}

// spin reports whether a worker without work should poll again.
func (w *worker) spin() bool {
	l := w.loop
	if l.hasLongRoundTrip.Load() {
		return false
	}
	if w.spinDeadline.IsZero() {
		if !l.spinBudget.admitSpin() || w.hasRunnableGoroutines() {
			return false
		}
		w.spinDeadline = time.Now().Add(spinDuration)
		return l.spinningCount.Add(1) <= maxSpinningCount
	}
	yieldProcessor()
	if time.Now().Before(w.spinDeadline) {
		return true
	}
	l.spinBudget.add(-spinTimeoutCost)
	return false
}

// hasRunnableGoroutines reports whether a goroutine, which the worker itself may have woken, waits for a processor.
func (w *worker) hasRunnableGoroutines() bool {
	w.runnableSample[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(w.runnableSample[:])
	return w.runnableSample[0].Value.Uint64() > 0
}

func (w *worker) stopSpinning(hasFoundWork bool) {
	if w.spinDeadline.IsZero() {
		return
	}
	w.spinDeadline = time.Time{}
	if w.loop.spinningCount.Add(-1); hasFoundWork {
		w.loop.spinBudget.add(spinSuccessCredit)
	}
}
