// Package statemachine applies committed log entries to storage, identically on every member.
//
// Invariant: after any crash, the stored state is the result of applying a prefix of the log, and
// its stored applied index names that prefix. Rows, index entries, GTID set, catalog, records,
// counters and applied index are therefore written by one batch or one ingestion.
package statemachine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine/synthetic"
	"github.com/transload/transload/internal/store/storage"
)

// DefaultMemoryBudget is the default of Options.MemoryBudget.
const DefaultMemoryBudget = 512 << 20

// ErrClosed means that the Machine was closed.
var ErrClosed = errors.New("the state machine is closed")

// Options configure a Machine. Every field is optional.
type Options struct {
	// MemoryBudget bounds the block cache and the memtables together, in bytes.
	MemoryBudget int64
	FS           vfs.FS
	Observer     Observer
	// ReadLog lets the Observer fall behind. Without it Apply waits for the Observer, which misses what it has not synced at a crash.
	ReadLog LogReader
	Logger  *slog.Logger
	// HasCompactionSpace is storage.Options.HasCompactionSpace.
	HasCompactionSpace func() bool
	// OnFailure is called once, after the first failed write or detected corruption has stopped
	// the Machine. The default exits the process, because Pebble may block its writers forever.
	OnFailure func(error)
	// OnCorruption is called before corruption stops the Machine, and returns the error to report. Every operation
	// that meets the corruption blocks meanwhile, so none fails if the call restarts the process.
	OnCorruption func(error) error
}

// Machine is the replicated state of one member. It implements consensus.StateMachine.
type Machine struct {
	directory     string
	options       Options
	directoryLock io.Closer
	// lifetime ends with Close or with the first failure, which is its cause.
	lifetime    context.Context
	stop        context.CancelCauseFunc
	failureOnce sync.Once

	current       atomic.Pointer[version]
	rejectedCount atomic.Uint64
	hashes        hashResults
	prefetches    *semaphore.Weighted

	// feed is nil without an Observer.
	feed *observerFeed

	// writeMutex serializes Apply, Install and Close, and protects the fields below.
	writeMutex sync.Mutex
	// generation is nil after Close.
	generation *generation
	applier    applier
	watcher    *Watcher
}

// Watcher gets each transaction with a GTID before the state after it is published. t is valid only during the call.
type Watcher func(t *logentry.Transaction, after *State)

// Watch replaces the Watcher until ctx ends. It returns the state that precedes the first call of watcher.
func (m *Machine) Watch(ctx context.Context, watcher Watcher) *State {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	m.watcher = &watcher
	context.AfterFunc(ctx, func() {
		m.writeMutex.Lock()
		defer m.writeMutex.Unlock()
		if m.watcher == &watcher {
			m.watcher = nil
		}
	})
	return m.State()
}

// Open opens or creates the state in directory.
func Open(directory string, options Options) (*Machine, error) {
	if options.MemoryBudget <= 0 {
		options.MemoryBudget = DefaultMemoryBudget
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.OnCorruption == nil {
		options.OnCorruption = func(err error) error { return err }
	}
	if options.OnFailure == nil {
		options.OnFailure = func(err error) {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
	m := &Machine{directory: directory, options: options, prefetches: semaphore.NewWeighted(maxPrefetchCount)}
	m.lifetime, m.stop = context.WithCancelCause(context.Background())
	m.applier = applier{machine: m, metadata: metadataChanges{}}
	if options.Observer != nil {
		m.feed = newObserverFeed(m)
	}
	if err := m.recoverDirectory(); err != nil {
		if m.directoryLock != nil {
			_ = m.directoryLock.Close()
		}
		return nil, fmt.Errorf("open state in %s: %w", directory, err)
	}
	if m.feed != nil {
		if err := m.startFeed(); err != nil {
			m.stop(err)
			return nil, errors.Join(fmt.Errorf("open state in %s: %w", directory, err), m.Close())
		}
	}
	return m, nil
}

// Close flushes the state and stops the Machine. The database closes with its last View.
func (m *Machine) Close() error {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if m.generation == nil {
		return nil
	}
	var err error
	if m.Err() == nil {
		err = m.generation.db.Flush()
	}
	if m.feed != nil {
		err = errors.Join(err, m.feed.close())
	}
	m.stop(ErrClosed)
	m.hashes.workers.Wait()
	err = errors.Join(err, m.prefetches.Acquire(context.Background(), maxPrefetchCount))
	m.current.Load().release()
	m.generation.release()
	m.generation = nil
	return errors.Join(err, m.directoryLock.Close())
}

// Err returns why the Machine has stopped, or nil.
func (m *Machine) Err() error { return context.Cause(m.lifetime) }

// ReportDiskFault stops the Machine after a fault of another file on its disk.
func (m *Machine) ReportDiskFault(err error) error { return m.reportFailure(err) }

// reportFailure stops the Machine and returns the cause.
func (m *Machine) reportFailure(err error) error {
	m.failureOnce.Do(func() {
		if m.Err() != nil {
			return
		}
		hint := "check the free disk space, the limit on open files and the disk"
		if storage.IsCorruption(err) {
			hint, err = "its data is corrupt", m.options.OnCorruption(err)
		}
		m.stop(fmt.Errorf("storage in %s failed, so this node stops; %s: %w", m.directory, hint, err))
		m.options.Logger.Error("storage failed", "directory", m.directory, "error", err)
		m.options.OnFailure(m.Err())
	})
	return m.Err()
}

// Applied returns the last applied entry and the last Entry.Configuration.
func (m *Machine) Applied() (index, term uint64, configuration []byte) {
	state := m.State()
	return state.AppliedIndex, state.AppliedTerm, state.Configuration
}

// RejectedCount returns how many transactions Apply has skipped since Open.
func (m *Machine) RejectedCount() uint64 { return m.rejectedCount.Load() }

// useDatabase calls use with the current database, which stays open during the call.
func (m *Machine) useDatabase(use func(*storage.DB) error) error {
	current, err := m.acquireVersion()
	if err != nil {
		return err
	}
	defer current.release()
	return use(current.generation.db)
}

// NewRowWriter is storage.DB.NewRowWriter for the files of a later entry. It must not be used after release.
func (m *Machine) NewRowWriter(output storage.Writer) (_ *storage.RowWriter, release func(), _ error) {
	current, err := m.acquireVersion()
	if err != nil {
		return nil, nil, err
	}
	defer current.release()
	generation := current.generation
	generation.referenceCount.Add(1)
	writer := generation.db.NewRowWriter(output)
	writer.Compresses = current.state.CompressesRows
	return writer, generation.release, nil
}

// DurableIndex returns an applied index that survives a power loss; 0 after the Machine has stopped.
func (m *Machine) DurableIndex() uint64 {
	var durable position
	err := m.useDatabase(func(db *storage.DB) error {
		value, err := db.GetDurable([]byte(positionKey))
		if err == nil {
			durable, err = decodePosition(value)
		}
		return err
	})
	if err != nil {
		return 0
	}
	return durable.Index
}

// Flush advances DurableIndex to the index that was applied before the call.
func (m *Machine) Flush() error { return m.useDatabase((*storage.DB).FlushConcurrently) }

// ReclaimSpace frees the disk space of deleted rows.
func (m *Machine) ReclaimSpace(ctx context.Context) error {
	return m.useDatabase(func(db *storage.DB) error { return db.ReclaimSpace(ctx) })
}

// GetStatistics returns the statistics of the storage engine; zero after the Machine has stopped.
func (m *Machine) GetStatistics() (statistics storage.Statistics) {
	_ = m.useDatabase(func(db *storage.DB) error {
		statistics = db.GetStatistics()
		return nil
	})
	return statistics
}

// Size returns the bytes that the state occupies on disk.
func (m *Machine) Size() int64 { return m.GetShape().TableBytes }

// GetShape is a cheap GetStatistics for the size and the sorted runs.
func (m *Machine) GetShape() (shape storage.Shape) {
	_ = m.useDatabase(func(db *storage.DB) error {
		shape = db.GetShape()
		return nil
	})
	return shape
}

// AvoidsSortedRuns reports whether optional sorted runs, such as early flushes and the files of the stream's batches, are to be omitted.
// The first load needs the runs for itself. See journal/sorted-run-stall.md.
func (m *Machine) AvoidsSortedRuns() bool {
	const maxOptionalRunCount = 32
	return m.State().AccessPolicy.Mode == logentry.AccessLoading || m.GetShape().ReadAmplification > maxOptionalRunCount
}

// EstimateSize returns the approximate compressed bytes of the keys from start to end. It omits
// rows that are not flushed yet.
func (m *Machine) EstimateSize(start, end []byte) (size uint64, err error) {
	err = m.useDatabase(func(db *storage.DB) error {
		size, err = db.EstimateSize(start, end)
		if synthetic.IsEnabled() {
			size += synthetic.NewReader(db, m.State().Catalog).EstimateSize(start, end)
		}
		return err
	})
	return size, err
}
