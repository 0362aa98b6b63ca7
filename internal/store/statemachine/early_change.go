package statemachine

import (
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// An early change is a discard or a recopy before the cluster's first own GTID. It logs no gap marker, because
// gtid_executed must stay equal to the source's. The first own GTID, whatever it is, takes the marker's role.

// earlyChangeRecordName holds the executed set at the last early change.
const earlyChangeRecordName = "binlog_early_change"

// NewEarlyChangeRecord returns the record for the transaction that makes an early change.
func (s *State) NewEarlyChangeRecord() logentry.RecordWrite {
	return logentry.RecordWrite{Name: earlyChangeRecordName, Value: s.ExecutedGTIDSet().AppendBinary(nil)}
}

// NewEarlyChangeDeletion removes the record of NewEarlyChangeRecord.
func NewEarlyChangeDeletion() logentry.RecordWrite {
	return logentry.RecordWrite{Name: earlyChangeRecordName}
}

// MayLackEarlyChange reports whether a copy of the cluster with knownSet may be older than an early change.
func (s *State) MayLackEarlyChange(knownSet gtid.Set) bool {
	encoded := s.Record(earlyChangeRecordName)
	if encoded == nil {
		return false
	}
	earlier, err := gtid.DecodeBinary(encoded)
	return err != nil || mayPrecedeChange(knownSet, earlier, s.ExecutedGTIDSet().Subtract(earlier))
}
