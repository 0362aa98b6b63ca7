package commit

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A change log has the key and the before image of each RowChange of some tables. Its entries are stored under a reserved index ID,
// by the transaction that changes the row, so every leader continues it. It starts with the transaction that reserves its ID and
// writes its record, and ends with the release of the ID.
//
// An entry's key is the index prefix, the applied index at the start of the epoch, a sequence number and the row's key.
// Sequence numbers are unique, but not in commit order.
const (
	changeLogRecordPrefix = "change_log/"
	changeKeyOffset       = rowcodec.IndexPrefixSize + 16
	// absentRowMarker is the value of an insert's entry. An encoded row starts with a version above 0.
	absentRowMarker = "\x00"
	// A WriterThrottle delays a transaction by at most maxWriterDelay, or maxDelayPerRow for each row if that is more.
	maxWriterDelay = 250 * time.Millisecond
	maxDelayPerRow = time.Millisecond
)

// NewChangeLogRecord returns the record of the change log logID for the rows of primaryIndexIDs. Without those, it deletes the record.
func NewChangeLogRecord(logID uint32, primaryIndexIDs ...uint32) logentry.RecordWrite {
	record := logentry.RecordWrite{Name: changeLogRecordPrefix + strconv.FormatUint(uint64(logID), 10)}
	for _, indexID := range primaryIndexIDs {
		record.Value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(record.Value, logID), indexID)
	}
	return record
}

// DecodeChange returns the row key and the before image in an entry of a change log. before is nil for an insert.
func DecodeChange(key, value []byte) (rowKey, before []byte) {
	if string(value) == absentRowMarker {
		value = nil
	}
	return key[changeKeyOffset:], value
}

// loggedIndex is a primary index whose changes go to the change log logID.
type loggedIndex struct{ logID, indexID uint32 }

func (l loggedIndex) contains(row *logentry.RowChange) bool {
	indexID, _ := rowcodec.DecodeIndexID(row.Key)
	return indexID == l.indexID
}

func listLoggedIndexes(state *statemachine.State) []loggedIndex {
	if len(state.Catalog.ReservedIDs) == 0 {
		return nil
	}
	var indexes []loggedIndex
	for _, value := range state.ScanRecords(changeLogRecordPrefix) {
		for pair := range slices.Chunk(value, 8) {
			// A leader of an earlier release releases the ID and keeps the record.
			if logID := binary.BigEndian.Uint32(pair); slices.Contains(state.Catalog.ReservedIDs, logID) {
				indexes = append(indexes, loggedIndex{logID, binary.BigEndian.Uint32(pair[4:])})
			}
		}
	}
	return indexes
}

// selectLoggedIndexes returns the logged indexes of state that contain one of rows.
func selectLoggedIndexes(state *statemachine.State, rows []logentry.RowChange) []loggedIndex {
	return slices.DeleteFunc(listLoggedIndexes(state), func(index loggedIndex) bool {
		return !slices.ContainsFunc(rows, func(row logentry.RowChange) bool { return index.contains(&row) })
	})
}

// changeSequencer numbers the entries of an epoch's change logs.
type changeSequencer struct {
	mutex        sync.Mutex
	nextSequence uint64
	// openSequences has the first sequence number of each changeWriter that is not closed, in ascending order.
	openSequences []uint64
	throttles     map[uint32]*WriterThrottle
}

// changeWriter produces the change log entries of one submission. It is closed once that is ordered or has failed.
type changeWriter struct {
	epoch         *Epoch
	firstSequence uint64
	entryCount    int
	delay         time.Duration
}

// writeRows passes the entries for rows to output, in ascending order.
func (w *changeWriter) writeRows(output storage.Writer, index loggedIndex, rows []logentry.RowChange) error {
	for i := range rows {
		if !index.contains(&rows[i]) {
			continue
		}
		value := rows[i].Before
		if value == nil {
			value = []byte(absentRowMarker)
		}
		if err := output.Set(append(w.epoch.newChangeKey(index.logID, w.allocateSequence(index.logID)), rows[i].Key...), value); err != nil {
			return err
		}
	}
	return nil
}

// listWrites returns the entries for rows, sorted.
func (w *changeWriter) listWrites(indexes []loggedIndex, rows []logentry.RowChange) []logentry.Write {
	if len(indexes) == 0 {
		return nil
	}
	var list logentry.WriteList
	for _, index := range indexes {
		_ = w.writeRows(&list, index, rows) // A WriteList cannot fail.
	}
	slices.SortFunc(list.Writes, func(a, b logentry.Write) int { return bytes.Compare(a.Key, b.Key) })
	return list.Writes
}

func (w *changeWriter) allocateSequence(logID uint32) uint64 {
	s := &w.epoch.changes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.entryCount++; w.entryCount == 1 {
		w.firstSequence, s.openSequences = s.nextSequence, append(s.openSequences, s.nextSequence)
	}
	if throttle := s.throttles[logID]; throttle != nil {
		throttle.entryCount.Add(1)
		w.delay += time.Duration(throttle.delayPerRow.Load())
	}
	s.nextSequence++
	return s.nextSequence - 1
}

// waitForDelay applies the throttles of the entries since the last call.
func (w *changeWriter) waitForDelay(ctx context.Context) error {
	delay := min(w.delay, max(maxWriterDelay, time.Duration(w.entryCount)*maxDelayPerRow))
	if w.delay = 0; delay == 0 {
		return nil
	}
	return poll.Sleep(ctx, delay)
}

func (w *changeWriter) close() {
	if w.entryCount == 0 {
		return
	}
	s := &w.epoch.changes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	i, _ := slices.BinarySearch(s.openSequences, w.firstSequence)
	s.openSequences = slices.Delete(s.openSequences, i, i+1)
}

func (e *Epoch) newChangeKey(logID uint32, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(rowcodec.IndexPrefix(logID), e.State().AppliedIndex), sequence)
}

// GetChangeLogBound returns a key of the change log logID below which no later submission adds an entry.
func (e *Epoch) GetChangeLogBound(logID uint32) []byte {
	e.changes.mutex.Lock()
	defer e.changes.mutex.Unlock()
	if len(e.changes.openSequences) > 0 {
		return e.newChangeKey(logID, e.changes.openSequences[0])
	}
	return e.newChangeKey(logID, e.changes.nextSequence)
}

// WriterThrottle counts and delays the submissions that add entries to one change log.
type WriterThrottle struct {
	entryCount, delayPerRow atomic.Int64
}

// ThrottleWriters returns the throttle of the change log logID, which applies until stop.
func (e *Epoch) ThrottleWriters(logID uint32) (throttle *WriterThrottle, stop func()) {
	s := &e.changes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.throttles[logID] = new(WriterThrottle)
	return s.throttles[logID], func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.throttles, logID)
	}
}

// GetWriterDelay returns the longest delay for each row of any WriterThrottle.
func (e *Epoch) GetWriterDelay() (delayPerRow time.Duration) {
	e.changes.mutex.Lock()
	defer e.changes.mutex.Unlock()
	for _, throttle := range e.changes.throttles {
		delayPerRow = max(delayPerRow, time.Duration(throttle.delayPerRow.Load()))
	}
	return delayPerRow
}

// TakeEntryCount returns the number of entries since its last call.
func (t *WriterThrottle) TakeEntryCount() int { return int(t.entryCount.Swap(0)) }

// SetDelay makes each submission wait for delayPerRow times the number of its entries.
func (t *WriterThrottle) SetDelay(delayPerRow time.Duration) { t.delayPerRow.Store(int64(delayPerRow)) }
