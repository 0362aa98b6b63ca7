package eventloop

import (
	"runtime/metrics"
	"time"
)

// worker is the state of one goroutine of a Loop.
type worker struct {
	loop *Loop
	// generation is the one in whose activeCount this worker is included.
	generation uint64
	// taskCount counts the tasks since the worker last parked.
	taskCount int
	// spinDeadline is not zero while this worker is included in spinningCount.
	spinDeadline   time.Time
	events         eventBuffer
	runnableSample [1]metrics.Sample
}

// activateWorker requires l.mutex.
func (l *Loop) activateWorker() {
	if l.referenceCount == 0 {
		return
	}
	generation := l.addActiveWorker()
	if l.idleCount == 0 {
		go (&worker{loop: l, generation: generation}).run()
		return
	}
	l.idleCount--
	l.wake <- generation
}

// startGeneration replaces the active workers, each of which parks after its current task. It requires l.mutex.
func (l *Loop) startGeneration() {
	l.generation.Add(1)
	l.activeCount.Store(0)
	l.activateWorker()
}

// addActiveWorker requires l.mutex.
func (l *Loop) addActiveWorker() (generation uint64) {
	l.activeCount.Add(1)
	l.hasPolled.Store(true)
	if !l.hasMonitor {
		l.hasMonitor = true
		go l.monitorWorkers()
	}
	return l.generation.Load()
}

func (w *worker) run() {
	for l := w.loop; ; {
		hasWork := w.dispatchEvents()
		if l.queuedCount.Load() <= flushBacklog*l.activeCount.Load() {
			l.flush()
		}
		if hasWork || l.queuedCount.Load() > 0 {
			w.stopSpinning(true)
		}
		if task := l.takeTask(); task != nil {
			w.stopSpinning(true)
			task()
			hasWork = true
			w.taskCount++
		}
		if (w.isSurplus() || !hasWork && !w.spin()) && !w.park() {
			return
		}
	}
}

func (w *worker) isSurplus() bool {
	l := w.loop
	return w.generation != l.generation.Load() || w.taskCount >= tasksPerTurn && l.activeCount.Load() > l.maxSteadyCount
}

// dispatchEvents runs the handlers of the readable sockets, and reports whether there were any.
func (w *worker) dispatchEvents() bool {
	l := w.loop
	if !l.hasPolled.Load() {
		l.hasPolled.Store(true)
	}
	count := l.events.poll(&w.events)
	for index := range count {
		descriptor, isHungUp := w.events.get(index)
		if socket, isAttached := l.sockets.Load(descriptor); isAttached {
			socket.(*Socket).notify(isHungUp)
		}
	}
	return count > 0
}

// park waits until the worker is needed, and returns false if it should end. The last one to park watches for events.
func (w *worker) park() (isNeeded bool) {
	l := w.loop
	w.stopSpinning(false)
	w.taskCount = 0
	l.flush()
	l.mutex.Lock()
	if w.generation == l.generation.Load() {
		l.activeCount.Add(-1)
	}
	switch activeCount := l.activeCount.Load(); {
	case l.referenceCount == 0:
		l.mutex.Unlock()
		return false
	case len(l.tasks) > 0 && activeCount < l.maxSteadyCount:
	case activeCount == 0 && !l.hasWatcher:
		l.hasWatcher = true
		l.mutex.Unlock()
		l.events.wait()
		l.mutex.Lock()
		l.hasWatcher = false
	case l.idleCount >= cap(l.wake)-len(l.wake):
		l.mutex.Unlock()
		return false
	default:
		l.idleCount++
		l.mutex.Unlock()
		w.generation, isNeeded = <-l.wake
		return isNeeded
	}
	w.generation = l.addActiveWorker()
	l.mutex.Unlock()
	return true
}

// monitorWorkers starts a new generation when no worker has polled for stallTimeout.
func (l *Loop) monitorWorkers() {
	for idleCount := 0; ; idleCount++ {
		time.Sleep(l.stallTimeout)
		l.mutex.Lock()
		if l.activeCount.Load() > 0 {
			if idleCount = 0; !l.hasPolled.Swap(false) {
				l.startGeneration()
			}
		}
		isDone := idleCount == monitorIdleCount || l.referenceCount == 0
		l.hasMonitor = !isDone
		l.mutex.Unlock()
		if isDone {
			return
		}
	}
}
