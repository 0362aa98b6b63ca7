package storage

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/admission"
)

// A goroutine in a system call keeps its Go processor, so a few reads from the disk would leave all processors idle. Instead a
// reader asks the kernel to fetch its block, and parks. The disk serves all those requests at once, while a few workers wait for
// them in order. See journal/beyond-memory.md.

const (
	// processorsPerReadWorker bounds the share of the processors that wait in the workers.
	processorsPerReadWorker = 8
	// diskActivityPeriod is the time after a read from the disk during which more are expected.
	diskActivityPeriod = 10 * time.Millisecond
	// diskReadCost is about the processor time of a lookup that reads from the disk.
	diskReadCost = 30 * time.Microsecond
)

// diskReads serves all databases, because they share the processors.
var diskReads = readQueue{creationTime: time.Now()}

// readQueue completes the reads that miss the page cache. It holds at most one read for each goroutine.
type readQueue struct {
	creationTime time.Time
	// activityEnd is the end of the last diskActivityPeriod, as a time.Duration since creationTime.
	activityEnd atomic.Int64
	readerCount atomic.Int32
	// missCount is the number of reads that have missed the page cache.
	missCount atomic.Uint64

	mutex       sync.Mutex
	pending     []*pendingRead
	workerCount int
}

type pendingRead struct {
	file   vfs.File
	buffer []byte
	offset int64

	// done guards byteCount and err.
	done      sync.WaitGroup
	byteCount int
	err       error
}

// isDiskActive reports whether a lookup or scan has just missed the page cache.
func isDiskActive() bool {
	activityEnd := diskReads.activityEnd.Load()
	if activityEnd != 0 && time.Since(diskReads.creationTime) > time.Duration(activityEnd) {
		diskReads.activityEnd.CompareAndSwap(activityEnd, 0) // Later calls need not read the clock.
		return false
	}
	return activityEnd != 0
}

// IsPrefetchUseful reports whether statements wait for the disk rather than for a processor.
func IsPrefetchUseful() bool { return isDiskActive() && admission.HasIdleProcessor() }

// excludeDiskWait follows a read that took duration. statement may be nil.
func excludeDiskWait(statement context.Context, duration time.Duration) {
	if statement != nil && duration > 2*diskReadCost && isDiskActive() {
		admission.ExcludeWait(statement, duration-diskReadCost)
	}
}

// readAt is file.ReadAt.
func (q *readQueue) readAt(file vfs.File, buffer []byte, offset int64) (int, error) {
	switch isComplete, wouldBlock := readFromPageCache(file.Fd(), buffer, offset); {
	case isComplete:
		return len(buffer), nil
	case !wouldBlock:
		return file.ReadAt(buffer, offset)
	}
	q.missCount.Add(1)
	defer func() {
		q.readerCount.Add(-1)
		q.activityEnd.Store(int64(time.Since(q.creationTime) + diskActivityPeriod))
	}()
	if q.readerCount.Add(1) == 1 { // A single reader saves the two switches between goroutines.
		return file.ReadAt(buffer, offset)
	}
	return q.readInWorker(file, buffer, offset)
}

func (q *readQueue) readInWorker(file vfs.File, buffer []byte, offset int64) (int, error) {
	_ = file.Prefetch(offset, int64(len(buffer))) // The read reports any failure.
	read := &pendingRead{file: file, buffer: buffer, offset: offset}
	read.done.Add(1)
	q.mutex.Lock()
	if q.pending = append(q.pending, read); q.workerCount*processorsPerReadWorker < runtime.GOMAXPROCS(0) {
		q.workerCount++
		go q.completeReads()
	}
	q.mutex.Unlock()
	read.done.Wait()
	return read.byteCount, read.err
}

func (q *readQueue) completeReads() {
	for read := q.takeRead(); read != nil; read = q.takeRead() {
		read.byteCount, read.err = read.file.ReadAt(read.buffer, read.offset)
		read.done.Done()
	}
}

// takeRead returns nil if the calling worker must end.
func (q *readQueue) takeRead() (read *pendingRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		q.workerCount--
		return nil
	}
	read, q.pending[0], q.pending = q.pending[0], nil, q.pending[1:]
	return read
}
