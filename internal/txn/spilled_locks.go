package txn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/store/storage"
)

// The first byte of a key of spilledLocks. A lock key follows the first two, an index entry the third, whose value is its
// primary key, and the end of a gap the last, whose value is its start. The gaps are disjoint.
const (
	sharedRowKind    = "s"
	exclusiveRowKind = "x"
	intentKind       = "i"
	gapKind          = "g"
	// gapPointKind precedes an argument of addGapPoint.
	gapPointKind = "p"
	// boundsPrefixSize covers the kind and the index prefix.
	boundsPrefixSize = 6
)

// spilledLocks is a temporary database with the row locks, intents and gaps of a scope that has too many for memory. Only that
// scope writes it. Its locks are held until the scope is released.
type spilledLocks struct {
	// completion is that of scope. It is set before the first gap is stored.
	completion *lock
	scope      *lockScope
	// historyModes are the modes of the row locks by release history. Only the scope uses them.
	historyModes [releaseHistoryCount]modeSet
	run          lockRun
	// valueLocks has the locks of unique values, and is nil without any. Only the scope uses it.
	valueLocks keyFilter

	mutex sync.RWMutex
	// scratch is nil after close.
	scratch *storage.Scratch
	// bounds spare a lookup outside the stored keys of one kind and index.
	bounds map[string]keyBounds
}

// keyBounds are inclusive.
type keyBounds struct{ first, last string }

type spilledEntry struct{ key, value string }

func getBoundsPrefix(key string) string {
	// Adjacent gaps of two indexes merge.
	if strings.HasPrefix(key, gapKind) {
		return gapKind
	}
	return key[:min(len(key), boundsPrefixSize)]
}

func wrapSpillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", newSpillError(err), errSpillFailed)
}

// extendBounds requires s.mutex.
func (s *spilledLocks) extendBounds(first, last string) {
	prefix := getBoundsPrefix(first)
	if bounds, found := s.bounds[prefix]; found {
		first, last = min(first, bounds.first), max(last, bounds.last)
	}
	s.bounds[prefix] = keyBounds{first, last}
}

// addEntries stores row locks and intents, whose keys are distinct. It sorts entries.
func (s *spilledLocks) addEntries(entries []spilledEntry) (err error) {
	// A file for each kind and index overlaps no earlier one if the keys ascend, and then needs no compaction.
	const minFileEntryCount = 1000
	slices.SortFunc(entries, func(a, b spilledEntry) int { return strings.Compare(a.key, b.key) })
	for len(entries) > 0 && err == nil {
		count, size, prefix := 0, 0, getBoundsPrefix(entries[0].key)
		for ; count < len(entries) && getBoundsPrefix(entries[count].key) == prefix; count++ {
			size += len(entries[count].key) + len(entries[count].value) + changeOverhead
		}
		s.mutex.Lock()
		s.extendBounds(entries[0].key, entries[count-1].key)
		s.mutex.Unlock()
		if count >= minFileEntryCount {
			err = s.scratch.WriteAscending(func(output storage.Writer) error { return writeEntries(output, entries[:count]) })
		} else {
			err = s.scratch.WriteBatch(size, func(batch storage.Batch) error { return writeEntries(batch, entries[:count]) })
		}
		entries = entries[count:]
	}
	return err
}

func writeEntries(output storage.Writer, entries []spilledEntry) (err error) {
	var buffer []byte
	for _, entry := range entries {
		buffer = append(append(buffer[:0], entry.key...), entry.value...)
		err = cmp.Or(err, output.Set(buffer[:len(entry.key)], buffer[len(entry.key):]))
	}
	return err
}

// addGaps stores gaps atomically, and modifies them.
func (s *spilledLocks) addGaps(gaps *gapSet) error {
	replaced, err := s.listAdjacentGaps(gaps)
	if err != nil {
		return err
	}
	for _, gap := range replaced {
		gaps.addRange(gap.value, gap.key[len(gapKind):])
	}
	var entries []spilledEntry
	s.mutex.Lock()
	for start, end := range gaps.ends.Scan {
		s.extendBounds(gapKind+start, gapKind+end)
		entries = append(entries, spilledEntry{gapKind + end, start})
	}
	s.mutex.Unlock()
	size := 0
	for _, entry := range entries {
		size += len(entry.key) + len(entry.value) + changeOverhead
	}
	return s.scratch.WriteBatch(size, func(batch storage.Batch) (err error) {
		for _, gap := range replaced {
			err = errors.Join(err, batch.Delete([]byte(gap.key)))
		}
		return errors.Join(err, writeEntries(batch, entries))
	})
}

// listAdjacentGaps returns the stored gaps that overlap or adjoin one of gaps.
func (s *spilledLocks) listAdjacentGaps(gaps *gapSet) (adjacent []spilledEntry, err error) {
	iterator, err := s.scratch.NewIterator([]byte(gapKind), []byte(gapKind+"\xff"))
	if err != nil {
		return nil, err
	}
	for start, end := range gaps.ends.Scan {
		for isValid := iterator.Seek([]byte(gapKind + start)); isValid && string(iterator.Value()) <= end; isValid = iterator.Next() {
			adjacent = append(adjacent, spilledEntry{string(iterator.Key()), string(iterator.Value())})
		}
	}
	return adjacent, iterator.Close()
}

// readWithinBounds calls read, unless no stored key or gap can be in [lower, upper].
func (s *spilledLocks) readWithinBounds(lower, upper string, read func() error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if bounds := s.bounds[getBoundsPrefix(lower)]; s.scratch == nil || lower > bounds.last || upper < bounds.first {
		return nil
	}
	return wrapSpillError(read())
}

// readFirstEntry returns the zero value if [lower, upper) is empty.
func (s *spilledLocks) readFirstEntry(lower, upper string, reverse bool) (entry spilledEntry, err error) {
	iterator, err := storage.OpenIterator(s.scratch, []byte(lower), []byte(upper), reverse)
	if err != nil {
		return entry, err
	}
	if iterator.Next() {
		entry = spilledEntry{string(iterator.Key()), string(iterator.Value())}
	}
	return entry, iterator.Close()
}

func getRowKind(modes modeSet) string {
	if modes&modeExclusive != 0 {
		return exclusiveRowKind
	}
	return sharedRowKind
}

// findConflictingMode returns the strongest stored mode on key that conflicts with requested, or 0.
func (s *spilledLocks) findConflictingMode(key []byte, requested modeSet) (modeSet, error) {
	for _, mode := range [...]modeSet{modeExclusive, modeShared} {
		if requested.getConflicts()&mode == 0 {
			continue
		}
		storedKey, found := getRowKind(mode)+string(key), false
		err := s.readWithinBounds(storedKey, storedKey, func() (err error) {
			_, found, err = s.scratch.Get(nil, []byte(storedKey))
			return err
		})
		if found || err != nil {
			return mode, err
		}
	}
	return 0, nil
}

// findIntent returns the first intent of [start, end) in the direction of a scan, or the zero intent.
func (s *spilledLocks) findIntent(start, end string, reverse bool) (key string, found intent, err error) {
	entry, err := s.findEntry(intentKind, start, end, reverse)
	if entry.key != "" {
		found = intent{s.scope, []byte(entry.value)}
	}
	return entry.key, found, err
}

// findEntry returns the first entry of kind in [start, end) without that prefix, or the zero value.
func (s *spilledLocks) findEntry(kind, start, end string, reverse bool) (entry spilledEntry, err error) {
	lower, upper := kind+start, kind+end
	err = s.readWithinBounds(lower, upper, func() (err error) {
		entry, err = s.readFirstEntry(lower, upper, reverse)
		return err
	})
	entry.key = strings.TrimPrefix(entry.key, kind)
	return entry, err
}

func (s *spilledLocks) hasGapAt(key string) (found bool, err error) {
	lower := gapKind + key + "\x00"
	err = s.readWithinBounds(lower, lower, func() error {
		entry, err := s.readFirstEntry(lower, gapKind+"\xff", false)
		found = entry.key != "" && entry.value <= key
		return err
	})
	return found, err
}

func (s *spilledLocks) close() {
	s.mutex.Lock()
	scratch := s.scratch
	s.scratch = nil
	s.mutex.Unlock()
	_ = scratch.Close() // A restart removes what is left.
}
