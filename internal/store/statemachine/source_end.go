package statemachine

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// sourceEndRecordName holds the server UUID and the upstream GTID set at the time when the cluster last stopped following a source.
const sourceEndRecordName = "binlog_upstream_end"

// NewSourceEndRecord returns the record for the transaction that stops following a source.
func (s *State) NewSourceEndRecord() logentry.RecordWrite {
	return logentry.RecordWrite{Name: sourceEndRecordName, Value: s.sourceGTIDSet.AppendBinary(slices.Clone(s.ServerUUID[:]))}
}

// GetLastSourceEnd returns the upstream set of the last NewSourceEndRecord under the current identity.
func (s *State) GetLastSourceEnd() (_ gtid.Set, isRecorded bool) {
	encoded, hasIdentity := bytes.CutPrefix(s.Record(sourceEndRecordName), s.ServerUUID[:])
	if !hasIdentity {
		return gtid.Set{}, false
	}
	set, err := gtid.DecodeBinary(encoded)
	return set, err == nil
}

// getRollbackRecordPrefix starts the name of a record for each rollback and each unlogged change under the current identity. The name
// ends with the last own GTID number, and the value is the upstream set at that time.
func (s *State) getRollbackRecordPrefix() string {
	return fmt.Sprintf("binlog_rollback/%x/", s.ServerUUID)
}

// NewRollbackRecords returns the records for the transaction that starts to follow a source again. An earlier record for the same
// GTID number stays, because its set is the one that preceded that transaction.
func (s *State) NewRollbackRecords() []logentry.RecordWrite {
	record := s.NewGapRecord(s.ClientTransactionCount)
	if s.ClientTransactionCount == 0 || s.Record(record.Name) != nil {
		return nil
	}
	return []logentry.RecordWrite{record, {Name: s.getRollbackTimeRecordName(s.ClientTransactionCount), Value: time.Now().UTC().AppendFormat(nil, time.RFC3339Nano)}}
}

func (s *State) getRollbackTimeRecordName(lastNumber uint64) string {
	return fmt.Sprintf("binlog_rollback_time/%x/%d", s.ServerUUID, lastNumber)
}

// GetRollbackTime returns a time before the first rollback after the own GTID lastNumber.
func (s *State) GetRollbackTime(lastNumber uint64) (_ time.Time, isRecorded bool) {
	rollbackTime, err := time.Parse(time.RFC3339Nano, string(s.Record(s.getRollbackTimeRecordName(lastNumber))))
	return rollbackTime, err == nil
}

// NewGapRecord returns the record which says that the binlog may lack changes after the own GTID lastNumber.
func (s *State) NewGapRecord(lastNumber uint64) logentry.RecordWrite {
	return logentry.RecordWrite{Name: fmt.Sprintf("%s%020d", s.getRollbackRecordPrefix(), lastNumber), Value: s.sourceGTIDSet.AppendBinary(nil)}
}

// scanGapRecords yields the own GTID number and the encoded upstream set of each NewGapRecord, in ascending order.
func (s *State) scanGapRecords(yield func(lastNumber uint64, encodedSource []byte) bool) {
	prefix := s.getRollbackRecordPrefix()
	for name, value := range s.ScanRecords(prefix) {
		lastNumber, _ := strconv.ParseUint(name[len(prefix):], 10, 64) // NewGapRecord has formatted it.
		if !yield(lastNumber, value) {
			return
		}
	}
}

// HasGapRecordUpTo reports whether a rollback or an unlogged change precedes the own GTID number, or is its transaction.
func (s *State) HasGapRecordUpTo(number uint64) bool {
	for firstNumber := range s.scanGapRecords {
		return firstNumber <= number
	}
	return false
}

// MayLackUnloggedChange reports whether a reader that connected with knownSet may hold rows that the cluster replaced at the gap marker
// markerNumber. A reader with a later upstream transaction has its rows from the source, and one with none never had migrated rows.
// missing has the upstream transactions before the marker that the reader lacks too.
func (s *State) MayLackUnloggedChange(knownSet gtid.Set, markerNumber uint64) (missing gtid.Set, mayLack bool) {
	// A concurrent commit can give the marker a larger number than its record has.
	var encoded []byte
	for number, value := range s.scanGapRecords {
		if number <= markerNumber && !knownSet.Contains(gtid.GTID{Source: gtid.Source{UUID: s.ServerUUID}, Number: number}) {
			encoded = value
		}
	}
	sourceGTIDSet, err := gtid.DecodeBinary(encoded)
	if err != nil {
		return missing, encoded != nil
	}
	own := s.OwnGTIDSet()
	earlier, later := sourceGTIDSet.Subtract(own), s.sourceGTIDSet.Subtract(sourceGTIDSet).Subtract(own)
	return earlier.Subtract(knownSet), mayPrecedeChange(knownSet, earlier, later)
}

// mayPrecedeChange reports whether knownSet may be that of a copy with migrated rows from before a change, which lies between earlier and later.
func mayPrecedeChange(knownSet, earlier, later gtid.Set) bool {
	return (earlier.IsEmpty() || knownSet.Intersects(earlier)) && !knownSet.Intersects(later)
}

// FindLastNumberBeforeGap returns the own GTID number of the last rollback up to which knownSet has every upstream transaction, or 0.
func (s *State) FindLastNumberBeforeGap(knownSet gtid.Set) (lastNumber uint64) {
	knownOrOwn := knownSet.Union(s.OwnGTIDSet())
	for number, value := range s.scanGapRecords {
		if sourceGTIDSet, err := gtid.DecodeBinary(value); err != nil || !knownOrOwn.ContainsSet(sourceGTIDSet) {
			break
		}
		lastNumber = number
	}
	return lastNumber
}
