// Package eventloop serves sockets and short tasks on a few workers that poll for events between tasks.
//
// Go's scheduler parks a goroutine for each wait and wakes a thread for each event, which costs several times the
// work of a point read. A worker goes from one event or task to the next without either; see journal/point-reads.md.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Another worker starts from activationBacklog queued tasks for each worker, and flush is called up to flushBacklog.
	activationBacklog = 4
	flushBacklog      = 2
	// tasksPerTurn is the number of tasks after which a worker parks while more than Loop.maxSteadyCount are active.
	tasksPerTurn = 16
	// defaultStallTimeout is how long all workers may be inside tasks before another one takes over.
	defaultStallTimeout = time.Millisecond
	// monitorIdleCount is the number of stallTimeouts without an active worker after which the monitor ends.
	monitorIdleCount = 100
)

// Loop is a pool of workers. A task should be short; one that blocks without ReplaceWorkers delays the others by
// about stallTimeout.
type Loop struct {
	events *eventSet
	// sockets maps a descriptor to its attached *Socket.
	sockets      sync.Map
	flush        func()
	stallTimeout time.Duration
	// Up to processorCount workers are active. Beyond maxSteadyCount they park in turn, because Go runs the other goroutines and
	// polls their sockets only on a processor that becomes free.
	processorCount, maxSteadyCount int32
	// wake passes the current generation to an idle worker. It is closed with the loop.
	wake chan uint64

	// hasPolled is set by the workers and cleared by the monitor.
	hasPolled        atomic.Bool
	spinningCount    atomic.Int32
	hasLongRoundTrip atomic.Bool
	spinBudget       spinBudget

	// mutex guards the remaining fields. Those that are atomic may be read without it.
	mutex       sync.Mutex
	tasks       []func()
	queuedCount atomic.Int32
	// activeCount counts the workers of generation that are not parked. Workers of earlier generations are not counted.
	activeCount atomic.Int32
	generation  atomic.Uint64
	idleCount   int
	// hasWatcher is true while a parked worker waits for an event.
	hasWatcher, hasMonitor bool
	referenceCount         int
}

// New returns a loop with one reference, or nil if the system lacks epoll or the process has one processor.
// A worker calls flush whenever few tasks are queued, so that handlers can collect output until then.
func New(flush func()) (*Loop, error) { return newLoop(flush, defaultStallTimeout) }

func newLoop(flush func(), stallTimeout time.Duration) (*Loop, error) {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount == 1 {
		return nil, nil
	}
	events, err := newEventSet()
	if events == nil {
		return nil, err
	}
	l := &Loop{
		events: events, flush: flush, stallTimeout: stallTimeout,
		processorCount: int32(processorCount), maxSteadyCount: int32(processorCount * 3 / 4), wake: make(chan uint64, processorCount), referenceCount: 1,
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activateWorker()
	return l, nil
}

// Retain adds a reference. It returns nil if l is nil or closed.
func (l *Loop) Retain() *Loop {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.referenceCount == 0 {
		return nil
	}
	l.referenceCount++
	return l
}

// Release drops a reference, whose sockets and tasks must have ended. The last one closes the loop. l may be nil.
func (l *Loop) Release() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.referenceCount--; l.referenceCount == 0 {
		close(l.wake)
		l.events.close()
	}
}

// SetRoundTripTime states how long the answer to a flush takes. l may be nil.
func (l *Loop) SetRoundTripTime(duration time.Duration) {
	if isLong := duration > maxSpinningRoundTrip; l != nil && l.hasLongRoundTrip.Load() != isLong {
		l.hasLongRoundTrip.Store(isLong)
	}
}

// Submit queues tasks. The callers bound the queue: each socket has at most one task.
func (l *Loop) Submit(tasks ...func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, tasks...)
	if l.queuedCount.Store(int32(len(l.tasks))); l.activeCount.Load() == 0 {
		l.activateWorker()
	}
}

// ReplaceWorkers is called by a task that is about to block, so that the other tasks and sockets need not wait for it.
func (l *Loop) ReplaceWorkers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startGeneration()
}

// takeTask returns nil if no task is queued.
func (l *Loop) takeTask() (task func()) {
	if l.queuedCount.Load() == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.tasks) == 0 {
		return nil
	}
	task, l.tasks[0], l.tasks = l.tasks[0], nil, l.tasks[1:]
	activeCount := l.activeCount.Load()
	if l.queuedCount.Add(-1) >= activationBacklog*activeCount && activeCount < l.processorCount && l.spinningCount.Load() == 0 {
		l.activateWorker()
	}
	return task
}
