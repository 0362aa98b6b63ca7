package txn

import (
	"bytes"
	"cmp"
	"maps"
	"path/filepath"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// spilledChanges is the changeStore of a large transaction. Its map is a temporary database, in which an empty value is a deleted
// row, because no row or index entry has one. The map gets its rows from the log, and only when a read needs them, so a statement
// that changes rows in the order of their keys never writes it.
type spilledChanges struct {
	scratch *storage.Scratch
	log     spilledLog
	// appliedOffset is the end of the records of log whose rows are in scratch.
	appliedOffset int64
	// lastKeys has the largest key ever set in each index. It spares ascending changes their lookups.
	lastKeys map[uint32][]byte
	// filter has every key that was ever set, so it also serves the frozen copies.
	filter keyFilter
	// referenceCount includes the frozen copies, whose cursors may outlive the transaction.
	referenceCount int
	err            error
}

// spillChanges copies source into a new temporary database in directory.
func spillChanges(source *memoryChanges, directory string, memoryBudget int64) (*spilledChanges, error) {
	filterSize := memoryBudget / filterMemoryDivisor
	scratch, err := storage.OpenScratch(directory, memoryBudget-filterSize)
	s := &spilledChanges{scratch: scratch, filter: newKeyFilter(filterSize), referenceCount: 1, lastKeys: map[uint32][]byte{}}
	if s.recordError(err) {
		return nil, s.err
	}
	s.log = newSpilledLog(filepath.Join(directory, "changes"))
	for i := range source.log {
		s.appendRecord(changeRecord{source.log[i], source.undo[i]})
	}
	lastRowKeys := maps.Clone(s.lastKeys)
	source.tree.Scan(func(item change) bool {
		if indexID, _ := rowcodec.DecodeIndexID(item.key); lastRowKeys[indexID] == nil {
			s.setChange(item.key, item.value)
		}
		return s.err == nil
	})
	if s.err != nil {
		s.close()
		return nil, s.err
	}
	return s, nil
}

// recordError keeps the first error, and reports whether there has been one.
func (s *spilledChanges) recordError(err error) bool {
	if s.err == nil {
		s.err = wrapSpillError(err)
	}
	return s.err != nil
}

func (s *spilledChanges) getError() error { return s.err }

func (s *spilledChanges) close() {
	if s.referenceCount--; s.referenceCount == 0 {
		s.log.clear()
		_ = s.scratch.Close() // A restart removes what is left.
	}
}

func (s *spilledChanges) readChange(reader storage.Reader, key []byte) (value []byte, isChanged bool) {
	// Get appends to nil, so the empty value of a deleted row is nil.
	value, isChanged, err := reader.Get(nil, key)
	if s.recordError(err) {
		return nil, false
	}
	return value, isChanged
}

func (s *spilledChanges) mayContainKey(key []byte) bool {
	indexID, _ := rowcodec.DecodeIndexID(key)
	return bytes.Compare(key, s.lastKeys[indexID]) <= 0 && s.filter.mayContainKey(key)
}

func (s *spilledChanges) findChange(key []byte) ([]byte, bool) {
	if !s.mayContainKey(key) {
		return nil, false
	}
	s.applyLog()
	return s.readChange(s.scratch, key)
}

// applyLog brings the rows of the map up to date.
func (s *spilledChanges) applyLog() {
	if s.err != nil {
		return
	}
	s.recordError(s.log.visitRows(s.appliedOffset, func(rows []logentry.RowChange) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = s.scratch.Set(rows[i].Key, rows[i].After)
		}
		return err
	}))
	s.appliedOffset = s.log.getSize()
}

func (s *spilledChanges) recordKey(key []byte) {
	s.filter.addKey(key)
	if indexID, _ := rowcodec.DecodeIndexID(key); bytes.Compare(key, s.lastKeys[indexID]) > 0 {
		s.lastKeys[indexID] = key
	}
}

func (s *spilledChanges) setChange(key, value []byte) {
	s.recordKey(key)
	if s.err == nil {
		s.recordError(s.scratch.Set(key, value))
	}
}

// swapChange leaves the new value to the record that follows.
func (s *spilledChanges) swapChange(key, _ []byte) (previous []byte, wasChanged bool) {
	return s.findChange(key)
}

func (s *spilledChanges) removeChange(key []byte) {
	if s.err == nil {
		s.recordError(s.scratch.Delete(key))
	}
}

func (s *spilledChanges) appendRecord(record changeRecord) {
	if s.recordKey(record.Key); s.err == nil {
		s.recordError(s.log.appendRecord(record))
	}
}

func (s *spilledChanges) removeLastRecord() changeRecord {
	record, err := s.log.removeLastRecord()
	s.recordError(err)
	s.appliedOffset = min(s.appliedOffset, s.log.getSize())
	return record
}

// visitRows is the logentry.RowSource of the log. The keys and images of its rows stay valid.
func (s *spilledChanges) visitRows(visit func([]logentry.RowChange) error) (visitErr error) {
	if s.err != nil {
		return s.err
	}
	err := s.log.visitRows(0, func(rows []logentry.RowChange) error {
		visitErr = visit(rows)
		return visitErr
	})
	return cmp.Or(visitErr, wrapSpillError(err))
}

func (s *spilledChanges) freeze() frozenChanges {
	s.applyLog()
	s.referenceCount++
	return &spilledSnapshot{store: s, snapshot: s.scratch.NewSnapshot()}
}

// spilledSnapshot is the frozenChanges of a spilledChanges, and its own storage.Changes.
type spilledSnapshot struct {
	store    *spilledChanges
	snapshot storage.Snapshot
	// iterator is nil before openCursor and after a failure.
	iterator storage.Iterator
	// start is the bound at which the cursor begins.
	start []byte
}

func (s *spilledSnapshot) findChange(key []byte) ([]byte, bool) {
	if !s.store.mayContainKey(key) {
		return nil, false
	}
	return s.store.readChange(s.snapshot, key)
}

func (s *spilledSnapshot) getError() error { return s.store.err }

func (s *spilledSnapshot) closeIterator() {
	if s.iterator != nil {
		s.store.recordError(s.iterator.Close())
		s.iterator = nil
	}
}

func (s *spilledSnapshot) close() {
	s.closeIterator()
	s.store.recordError(s.snapshot.Close())
	s.store.close()
}

func (s *spilledSnapshot) openCursor(lower, upper []byte, reverse bool) storage.Changes {
	s.closeIterator()
	var err error
	s.iterator, err = storage.OpenIterator(s.snapshot, lower, upper, reverse)
	s.store.recordError(err)
	if s.start = lower; reverse {
		s.start = upper
	}
	return s
}

func (s *spilledSnapshot) Seek(key []byte) ([]byte, bool) {
	if key == nil {
		key = s.start
	}
	return s.checkMove(s.iterator != nil && s.iterator.Seek(key))
}

func (s *spilledSnapshot) Next() ([]byte, bool) {
	return s.checkMove(s.iterator != nil && s.iterator.Next())
}

func (s *spilledSnapshot) checkMove(isValid bool) ([]byte, bool) {
	if s.iterator == nil || s.store.recordError(s.iterator.Err()) || !isValid {
		return nil, false
	}
	return bytes.Clone(s.iterator.Key()), true
}

func (s *spilledSnapshot) Read() (value []byte, isDeleted bool) {
	value = append(value, s.iterator.Value()...)
	s.store.recordError(s.iterator.Err())
	return value, value == nil
}
