package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/base/diskfile"
)

// recordOverhead is what an entry counts against a size limit beyond its data.
const recordOverhead = 32

// placeholderData backs the data of every placeholder. It is never read or
// written, so it occupies address space only.
var placeholderData [MaximumDataSize]byte

// State returns the state of the last synced batch.
func (l *Log) State() State {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.state
}

// LastEntry identifies the last synced entry, or the compaction point.
func (l *Log) LastEntry() (index, term uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.lastEntryLocked()
}

func (l *Log) lastEntryLocked() (index, term uint64) {
	if len(l.index.runs) == 0 {
		return l.state.CompactedIndex, l.state.CompactedTerm
	}
	last := &l.index.runs[len(l.index.runs)-1]
	return last.endIndex() - 1, last.Term
}

// Term returns the term of an entry or of the compaction point. Its errors are
// raft.ErrCompacted and raft.ErrUnavailable.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if index < l.state.CompactedIndex {
		return 0, raft.ErrCompacted
	}
	if index == l.state.CompactedIndex {
		return l.state.CompactedTerm, nil
	}
	if runs := l.index.listRunsFrom(index); len(runs) > 0 {
		return runs[0].Term, nil
	}
	return 0, raft.ErrUnavailable
}

// Contains reports whether the log has, or has compacted, the committed entry
// with the given index and term.
func (l *Log) Contains(index, term uint64) bool {
	actual, err := l.Term(index)
	return errors.Is(err, raft.ErrCompacted) || (err == nil && actual == term)
}

// ListAnnotations returns the annotations of the entries in [low, high).
func (l *Log) ListAnnotations(low, high uint64) []Annotation {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var annotations []Annotation
	for _, current := range l.index.listRunsFrom(low) {
		if current.FirstIndex >= high || low >= high {
			break
		}
		annotations = append(annotations, current.Annotations[current.searchAnnotations(low):current.searchAnnotations(high)]...)
	}
	return annotations
}

// MeasureBytesAfter returns the disk space that the entries after index occupy,
// with their external files.
func (l *Log) MeasureBytesAfter(index uint64) int64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	var total int64
	for _, current := range l.index.listRunsFrom(index + 1) {
		positions := current.Positions[max(index+1, current.FirstIndex)-current.FirstIndex:]
		total += positions[len(positions)-1].endOffset() - int64(positions[0].Offset)
		for _, annotation := range current.Annotations[current.searchAnnotations(index+1):] {
			total += annotation.ExternalBytes
		}
	}
	return total
}

// MeasureContentAfter is MeasureBytesAfter without the effect of compression. It stands for the work of applying the entries.
func (l *Log) MeasureContentAfter(index uint64) int64 {
	total := l.MeasureBytesAfter(index)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, current := range l.index.listRunsFrom(index + 1) {
		total += int64(current.SavedKiB-current.Positions[max(index+1, current.FirstIndex)-current.FirstIndex].SavedKiBBefore) << 10
	}
	return total
}

// PeekEntries returns the entries in [low, high), as many as fit in maximumSize
// and at least one, without reading the disk. An entry that is not cached is a
// placeholder: its index, term, type and data size are right, and its data is
// not. Its errors are raft.ErrCompacted and raft.ErrUnavailable.
func (l *Log) PeekEntries(low, high, maximumSize uint64) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if lastIndex, _ := l.lastEntryLocked(); high > lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	if low <= l.state.CompactedIndex {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var size uint64
	runs := l.index.listRunsFrom(low)
	for index := low; index < high; index++ {
		if index == runs[0].endIndex() {
			runs = runs[1:]
		}
		current := &runs[0]
		dataSize := current.Positions[index-current.FirstIndex].DataSize
		if size += uint64(dataSize) + recordOverhead; size > maximumSize && len(entries) > 0 {
			break
		}
		if len(l.cache) > 0 && index >= l.cache[0].GetIndex() {
			entries = append(entries, l.cache[index-l.cache[0].GetIndex()])
			continue
		}
		entryType := raftpb.EntryNormal
		if found := current.searchAnnotations(index); found < len(current.Annotations) && current.Annotations[found].Index == index {
			entryType = current.Annotations[found].Type
		}
		entries = append(entries, NewEntry(index, current.Term, entryType, placeholderData[:dataSize]))
	}
	return entries, nil
}

func isPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderData[0]
}

// LoadEntries returns entries with every placeholder replaced by the entry on
// disk. It returns raft.ErrCompacted if one of them has left the log.
func (l *Log) LoadEntries(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if !slices.ContainsFunc(entries, isPlaceholder) {
		return entries, nil
	}
	entries = slices.Clone(entries)
	for remaining := entries; len(remaining) > 0; {
		if !isPlaceholder(remaining[0]) {
			remaining = remaining[1:]
			continue
		}
		count, err := l.loadRun(remaining)
		if err != nil {
			return nil, err
		}
		remaining = remaining[count:]
	}
	return entries, nil
}

// loadRun replaces the leading entries that share a run, with one disk read.
func (l *Log) loadRun(entries []*raftpb.Entry) (count int, err error) {
	number, positions := l.locateRun(entries)
	if len(positions) == 0 {
		return 0, raft.ErrCompacted
	}
	err = l.readRecords(number, positions, entries)
	if err != nil && number < l.State().firstSegment {
		return 0, raft.ErrCompacted // The segment was removed or recycled meanwhile.
	}
	return len(positions), err
}

func (l *Log) locateRun(entries []*raftpb.Entry) (number uint64, positions []position) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	index := entries[0].GetIndex()
	runs := l.index.listRunsFrom(index)
	if len(runs) == 0 || runs[0].FirstIndex > index {
		return 0, nil
	}
	for offset, entryPosition := range runs[0].Positions[index-runs[0].FirstIndex:] {
		if offset == len(entries) || entries[offset].GetTerm() != runs[0].Term {
			break
		}
		positions = append(positions, entryPosition)
	}
	return runs[0].Segment, positions
}

func (l *Log) readRecords(number uint64, positions []position, entries []*raftpb.Entry) error {
	path := l.options.segmentPath(number)
	file, err := l.options.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return fmt.Errorf("read the Raft log: %w", err)
	}
	defer file.Close()
	start := positions[0].Offset
	content := make([]byte, positions[len(positions)-1].endOffset()-int64(start))
	if _, err := file.ReadAt(content, int64(start)); diskfile.IsUnreadable(err) {
		return fmt.Errorf("%w: read %d bytes at offset %d of %s: %w", ErrCorrupt, len(content), start, path, err)
	} else if err != nil {
		return fmt.Errorf("read the Raft log segment %s: %w", path, err)
	}
	for offset, entryPosition := range positions {
		expected, actual := entries[offset], decodeRecord(content[entryPosition.Offset-start:])
		if actual == nil || actual.GetIndex() != expected.GetIndex() || actual.GetTerm() != expected.GetTerm() {
			return fmt.Errorf("%w: entry %d at offset %d of %s is invalid", ErrCorrupt, expected.GetIndex(), entryPosition.Offset, path)
		}
		entries[offset] = actual
	}
	return nil
}

// ReadEntries is PeekEntries followed by LoadEntries.
func (l *Log) ReadEntries(low, high, maximumSize uint64) ([]*raftpb.Entry, error) {
	entries, err := l.PeekEntries(low, high, maximumSize)
	if err != nil {
		return nil, err
	}
	return l.LoadEntries(entries)
}
