package statemachine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/store/logentry"
)

// The observerFeed is a second consumer of the log. It decodes applied entries again, advances a State of its own, and calls the
// Observer, so that neither a large transaction nor the Observer's disk delays an apply. See journal/binlog-consumer.md.
//
//   - The feed never passes the applied state, and it publishes a state only after the Observer has its transactions.
//   - Apply hands over its entries in memory, up to a limit. Beyond that, and after a restart, the feed reads them from the log.
//   - The log is kept from the resumePoint on. If the entries are lost all the same, Observer.Restore skips them.

const (
	// maxBacklogBytes bounds the log that the Observer holds back. Apply waits while so much follows the batch that is being observed.
	maxBacklogBytes = 8 << 30
	// The batches in memory take at most the memory budget divided by feedMemoryDivisor, and at most maxFeedMemory.
	feedMemoryDivisor = 16
	maxFeedMemory     = 64 << 20
	batchOverhead     = 1 << 10
)

type batchKind int

const (
	// batchInMemory has its entries, or none if they do not concern the Observer.
	batchInMemory batchKind = iota
	batchInLog
	batchSnapshot
)

// appliedBatch leads from the state after the previous one to after.
type appliedBatch struct {
	kind    batchKind
	entries []logentry.Entry
	after   *State
	// byteCount includes the files of the entries.
	byteCount, memorySize int64
}

type observerFeed struct {
	machine     *Machine
	resumePoint *resumePoint
	observed    atomic.Pointer[State]
	// ctx ends with the Machine, or when Close begins. The feed then completes only the batches in memory.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	wake    chan struct{}

	mutex sync.Mutex
	queue []appliedBatch
	// queuedBytes and memorySize are the sums over queue. activeBytes is the size of the batch that is being observed.
	queuedBytes, memorySize, activeBytes int64
	// progress is closed by the next change of observed or of queue. It is nil while no caller waits.
	progress chan struct{}
}

// startFeed continues the Observer from its resume point, or else from the applied state.
func (m *Machine) startFeed() error {
	feed, applied := m.feed, m.State()
	start, isStored := feed.resumePoint.loadState(applied)
	if feed.observed.Store(start); start != applied {
		feed.queue = []appliedBatch{{kind: batchInLog, after: applied}}
	}
	if err := m.options.Observer.Restore(start); err != nil {
		return err
	}
	if !isStored {
		if err := feed.resumePoint.update(feed.ctx); err != nil {
			return err
		}
	}
	for _, run := range []func() error{feed.observeBatches, feed.resumePoint.updateOnRequest} {
		feed.workers.Go(func() {
			if err := run(); err != nil && !errors.Is(err, ErrClosed) {
				_ = m.reportFailure(err)
			}
		})
	}
	return nil
}

func newObserverFeed(machine *Machine) *observerFeed {
	feed := &observerFeed{machine: machine, wake: make(chan struct{}, 1)}
	feed.ctx, feed.cancel = context.WithCancelCause(machine.lifetime)
	feed.resumePoint = &resumePoint{feed: feed, requests: make(chan struct{}, 1)}
	return feed
}

// close leaves the resume point at the applied state, unless the Observer lacks entries that only the log has.
func (f *observerFeed) close() error {
	f.cancel(ErrClosed)
	f.workers.Wait()
	if f.machine.Err() != nil || f.observed.Load().AppliedIndex < f.machine.State().AppliedIndex {
		return nil
	}
	return f.resumePoint.update(context.Background())
}

// addEntries follows the publication of after. isObserved is false if no transaction of entries concerns the Observer.
func (f *observerFeed) addEntries(entries []logentry.Entry, fileBytes int64, isObserved bool, after *State) error {
	batch := appliedBatch{after: after, byteCount: fileBytes, memorySize: batchOverhead}
	for _, entry := range entries {
		batch.byteCount += int64(len(entry.Data))
	}
	if isObserved {
		batch.entries, batch.memorySize = slices.Clone(entries), batchOverhead+batch.byteCount-fileBytes
		for i := range batch.entries {
			batch.entries[i].StoredWrites = nil // memorySize does not count them.
		}
	}
	if f.enqueue(batch); f.machine.options.ReadLog == nil {
		return f.waitForIndex(f.ctx, after.AppliedIndex)
	}
	return f.waitUntil(f.ctx, func() bool { return f.queuedBytes <= maxBacklogBytes })
}

// addSnapshot follows the publication of installed, and returns once the Observer continues from it.
func (f *observerFeed) addSnapshot(installed *State) error {
	f.enqueue(appliedBatch{kind: batchSnapshot, after: installed})
	if err := f.waitUntil(f.ctx, func() bool { return f.observed.Load() == installed }); err != nil {
		return err
	}
	return f.resumePoint.update(f.ctx)
}

func (f *observerFeed) enqueue(batch appliedBatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queuedBytes += batch.byteCount
	memoryLimit := min(f.machine.options.MemoryBudget/feedMemoryDivisor, maxFeedMemory)
	if batch.kind == batchInMemory && len(f.queue) > 0 && f.memorySize+batch.memorySize > memoryLimit {
		batch = appliedBatch{kind: batchInLog, after: batch.after, byteCount: batch.byteCount}
		if last := &f.queue[len(f.queue)-1]; last.kind == batchInLog {
			last.after, last.byteCount = batch.after, last.byteCount+batch.byteCount
			return
		}
	}
	f.queue, f.memorySize = append(f.queue, batch), f.memorySize+batch.memorySize
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// takeBatch returns false once the queue is empty and f.ctx has ended.
func (f *observerFeed) takeBatch() (batch appliedBatch, isTaken bool) {
	for {
		isClosing := f.ctx.Err() != nil
		f.mutex.Lock()
		if isTaken = len(f.queue) > 0; isTaken {
			batch, f.queue[0] = f.queue[0], appliedBatch{}
			f.queue, f.queuedBytes, f.memorySize = f.queue[1:], f.queuedBytes-batch.byteCount, f.memorySize-batch.memorySize
		}
		f.activeBytes = batch.byteCount
		f.notifyWaiters()
		f.mutex.Unlock()
		if isTaken || isClosing {
			return batch, isTaken
		}
		select {
		case <-f.wake:
		case <-f.ctx.Done():
		}
	}
}

// notifyWaiters requires f.mutex.
func (f *observerFeed) notifyWaiters() {
	if f.progress != nil {
		close(f.progress)
		f.progress = nil
	}
}

func (f *observerFeed) publish(observed *State) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.observed.Store(observed)
	f.notifyWaiters()
}

func (f *observerFeed) waitForIndex(ctx context.Context, index uint64) error {
	return f.waitUntil(ctx, func() bool { return f.observed.Load().AppliedIndex >= index })
}

// waitUntil calls condition with f.mutex.
func (f *observerFeed) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		f.mutex.Lock()
		if condition() {
			f.mutex.Unlock()
			return nil
		}
		if f.progress == nil {
			f.progress = make(chan struct{})
		}
		progress := f.progress
		f.mutex.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-f.ctx.Done():
			return context.Cause(f.ctx)
		}
	}
}

func (f *observerFeed) observeBatches() error {
	options := &f.machine.options
	for f.machine.Err() == nil {
		batch, isTaken := f.takeBatch()
		if !isTaken {
			break
		}
		err := f.observeBatch(batch)
		if errors.Is(err, ErrInputLost) {
			options.Logger.Error("the binlog skips applied transactions, and restores them from the other members if it can",
				"first_index", f.observed.Load().AppliedIndex+1, "last_index", batch.after.AppliedIndex, "cause", err)
			err = options.Observer.Restore(batch.after)
		}
		if err != nil {
			return fmt.Errorf("write the binlog from entry %d: %w", f.observed.Load().AppliedIndex+1, err)
		}
		// The feed's own state is equal, but shares less memory with the applied one.
		f.publish(batch.after)
	}
	return nil
}

func (f *observerFeed) observeBatch(batch appliedBatch) error {
	options := &f.machine.options
	switch {
	case batch.kind == batchSnapshot:
		return options.Observer.Restore(batch.after)
	case batch.kind == batchInMemory:
		return f.observeEntries(batch.entries)
	case options.ReadLog == nil:
		return fmt.Errorf("%w: this command does not open the log", ErrInputLost)
	}
	for f.observed.Load().AppliedIndex < batch.after.AppliedIndex {
		if f.ctx.Err() != nil {
			return context.Cause(f.ctx)
		}
		entries, err := options.ReadLog(f.ctx, f.observed.Load().AppliedIndex+1, batch.after.AppliedIndex)
		if err == nil {
			err = f.observeEntries(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *observerFeed) observeEntries(entries []logentry.Entry) error {
	// The buffers end with the call, because they refer to the entries.
	t, decoder, observer := &logentry.Transaction{}, &logentry.Decoder{}, f.machine.options.Observer
	for _, entry := range entries {
		failpoint.Trigger("before-binlog-write")
		state := f.observed.Load().beginEntry(entry)
		for decoder.Reset(entry.Data); decoder.Next(t); {
			if t.RowFiles != nil {
				t.RowFiles.VisitRows = markInputErrors(f.machine.newRowSource(t, entry))
			}
			after, rejection := state.Advance(t)
			if rejection != nil {
				continue
			}
			if call := selectObserverCall(t, state, after); call != nil {
				if err := call(observer, t, state, after); err != nil {
					return err
				}
			}
			state = after
		}
		if err := decoder.Err(); err != nil {
			return err
		}
		f.publish(state)
	}
	return nil
}

type observerCall func(observer Observer, t *logentry.Transaction, before, after *State) error

// selectObserverCall returns nil if the accepted transaction t does not concern the Observer.
func selectObserverCall(t *logentry.Transaction, before, after *State) observerCall {
	switch {
	case after.Identity != before.Identity:
		return func(observer Observer, _ *logentry.Transaction, _, after *State) error {
			return observer.Restore(after)
		}
	case t.CountGTIDs() > 0:
		return Observer.Observe
	case isRotation(t):
		return func(observer Observer, _ *logentry.Transaction, _, after *State) error { return observer.Rotate(after) }
	}
	return nil
}

// markInputErrors wraps the errors of source itself in ErrInputLost, unless a restart can end them.
func markInputErrors(source logentry.RowSource) logentry.RowSource {
	return func(visit func([]logentry.RowChange) error) error {
		var visitError error
		err := source(func(rows []logentry.RowChange) error {
			visitError = visit(rows)
			return visitError
		})
		if err != nil && visitError == nil && !diskfile.IsResourceShortage(err) {
			return fmt.Errorf("%w: %w", ErrInputLost, err)
		}
		return err
	}
}
