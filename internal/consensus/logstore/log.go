// Package logstore stores a Raft log in checksummed, preallocated segments.
//
// At most one batch is unsynced at any time. An invalid batch is therefore a
// torn write only if no later batch exists; otherwise it is corruption.
package logstore

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// MaximumDataSize bounds the data of one entry.
	MaximumDataSize = 65 << 20
	// MaximumAppendSize bounds the data of one Append, and maximumSegmentSize the
	// offset at which it starts, so that every offset fits in 32 bits.
	MaximumAppendSize  = 2 << 30
	maximumSegmentSize = 1 << 30
	// maximumRetainedBufferSize bounds the write buffer that is kept for reuse.
	maximumRetainedBufferSize = 8 << 20
	pageSize                  = 4 << 10
	// cachedEntryOverhead approximates the memory of an entry apart from its data.
	cachedEntryOverhead = 160
)

// AnnotateFunc returns the Annotation fields of an entry; data is nil if it has
// none. Every entry whose type is not EntryNormal needs an annotation.
type AnnotateFunc func(entry *raftpb.Entry) (data []byte, externalBytes int64)

// Options configures a Log. Every field is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentSize is the size that segments grow to; the first ones are smaller.
	SegmentSize int64
	// CacheSize bounds the memory of the most recent entries.
	CacheSize int64
	Annotate  AnnotateFunc
	// MeasureSavedBytes, if set, returns by how much the data of an entry is smaller than its content.
	MeasureSavedBytes func(entry *raftpb.Entry) int
	// ObserveSync, unless nil, receives the duration of each batch's sync.
	ObserveSync func(time.Duration)
}

// HardState is Raft's persistent state.
type HardState struct{ Term, Vote, Commit uint64 }

// Log is a Raft log. Its methods are safe for concurrent use, and readers never
// wait for a write. After a failed write every later write fails.
type Log struct {
	options   Options
	allocator *allocator

	// writeMutex serializes writers and guards the fields below it.
	writeMutex sync.Mutex
	active     *segment
	summary    summary // of active
	buffer     []byte
	failure    error

	// mutex guards the fields below it, which describe synced data only.
	mutex     sync.RWMutex
	state     State
	index     entryIndex
	cache     []*raftpb.Entry // a suffix of the log
	cacheSize int64
}

// Append durably stores hardState and entries. An entry replaces the entries at
// and after its index. The log retains the entries, which must not be modified.
func (l *Log) Append(hardState HardState, entries []*raftpb.Entry) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state := l.State()
	lastIndex, _ := l.LastEntry()
	size := 0
	for _, entry := range entries {
		size += recordHeaderSize + len(entry.Data)
		if index := entry.GetIndex(); index <= state.CompactedIndex || index > lastIndex+1 {
			return fmt.Errorf("append entry %d to a log with entries %d to %d", index, state.CompactedIndex+1, lastIndex)
		}
		if len(entry.Data) > MaximumDataSize || size > MaximumAppendSize {
			return fmt.Errorf("append entry %d: %d bytes exceed the size limit", entry.GetIndex(), size)
		}
		lastIndex = entry.GetIndex()
	}
	state.Term, state.Vote, state.Commit = hardState.Term, hardState.Vote, max(hardState.Commit, state.Commit)
	return l.writeBatch(batchHeader{state: state}, entries)
}

// Compact durably discards the entries up to and including index, which must be
// committed.
func (l *Log) Compact(index uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state := l.State()
	if index <= state.CompactedIndex {
		return nil
	}
	term, err := l.Term(index)
	if err != nil {
		return fmt.Errorf("compact the log through index %d: %w", index, err)
	}
	state.CompactedIndex, state.CompactedTerm, state.Commit = index, term, max(state.Commit, index)
	state.firstSegment = l.active.number
	if remaining := l.index.listRunsFrom(index + 1); len(remaining) > 0 {
		state.firstSegment = remaining[0].Segment
	}
	return l.writeBatch(batchHeader{state: state}, nil)
}

// Reset durably discards every entry. The log continues after the committed
// entry with the given index and term.
func (l *Log) Reset(index, term uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state := l.State()
	state.CompactedIndex, state.CompactedTerm, state.Commit, state.firstSegment = index, term, index, l.active.number
	if term > state.Term {
		state.Term, state.Vote = term, 0
	}
	return l.writeBatch(batchHeader{flags: flagReset, state: state}, nil)
}

func (l *Log) writeBatch(header batchHeader, entries []*raftpb.Entry) error {
	if l.failure == nil {
		if err := l.writeAndPublish(header, entries); err != nil {
			// The kernel may have dropped the dirty pages, so a retry proves nothing.
			l.failure = fmt.Errorf("write the Raft log in %s: %w", l.options.Directory, err)
		}
	}
	return l.failure
}

func (l *Log) writeAndPublish(header batchHeader, entries []*raftpb.Entry) error {
	sealed, err := l.switchSegmentIfFull()
	if err != nil {
		return err
	}
	header.state.Sequence++
	header.salt = l.active.salt
	l.buffer = encodeBatch(l.buffer, header, entries)
	offset, size := l.summary.EndOffset, len(l.buffer)
	// A write that ends inside an uncached page, as in a recycled segment, first reads that page from the disk.
	l.buffer = append(l.buffer, make([]byte, -(offset+int64(size))&(pageSize-1))...)
	if _, err := l.active.file.WriteAt(l.buffer, offset); err != nil {
		return err
	}
	syncStart := time.Now()
	if err := l.active.file.SyncData(); err != nil {
		return err
	}
	if l.options.ObserveSync != nil {
		l.options.ObserveSync(time.Since(syncStart))
	}
	if cap(l.buffer) > maximumRetainedBufferSize {
		l.buffer = nil
	}
	runs := buildRuns(l.active.number, offset, header, entries, &l.options)
	l.summary.addBatch(header.state, size, runs)
	previousFirstSegment := l.state.firstSegment
	l.publishBatch(header, entries, runs)

	// A summary is written only after the next segment has a batch, because
	// until then a restart would append to the summarized segment.
	if sealed != nil || header.state.firstSegment != previousFirstSegment {
		l.allocator.scheduleCleanup(sealed, header.state.firstSegment)
	}
	return nil
}

// switchSegmentIfFull returns the summary of the segment that it sealed, if any.
// While the next segment is not ready, the active one grows instead.
func (l *Log) switchSegmentIfFull() (*summary, error) {
	if l.summary.EndOffset < l.active.size-l.active.size/32 || l.summary.FirstSequence == 0 {
		return nil, nil
	}
	next, err := l.allocator.takeSegment(l.summary.EndOffset >= maximumSegmentSize)
	if next == nil {
		return nil, err
	}
	sealed, previous := l.summary, l.active
	l.active, l.summary = next, newSummary(next.number, next.salt)
	return &sealed, previous.file.Close()
}

func (l *Log) publishBatch(header batchHeader, entries []*raftpb.Entry, runs []run) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, next := range runs {
		l.index.add(next)
	}
	if header.flags&flagReset != 0 {
		l.index, l.cache, l.cacheSize = entryIndex{}, nil, 0
	} else if header.state.CompactedIndex > l.state.CompactedIndex {
		l.index.dropThrough(header.state.CompactedIndex)
	}
	l.state = header.state

	for _, entry := range entries {
		for count := len(l.cache); count > 0 && l.cache[count-1].GetIndex() >= entry.GetIndex(); count-- {
			l.cacheSize -= estimateMemory(l.cache[count-1])
			l.cache = l.cache[:count-1]
		}
		l.cache = append(l.cache, entry)
		l.cacheSize += estimateMemory(entry)
	}
	for l.cacheSize > l.options.CacheSize {
		l.cacheSize -= estimateMemory(l.cache[0])
		l.cache[0] = nil
		l.cache = l.cache[1:]
	}
}

func estimateMemory(entry *raftpb.Entry) int64 { return int64(len(entry.Data)) + cachedEntryOverhead }

// Close releases the files. Everything that was appended is already durable.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.failure = errors.New("the Raft log is closed")
	l.allocator.stop()
	return l.active.file.Close()
}
