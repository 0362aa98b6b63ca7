package statemachine

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// upstreamEndRecordName holds the server UUID and the upstream GTID set at the time when the cluster last stopped following a source.
const upstreamEndRecordName = "binlog_upstream_end"

// NewUpstreamEndRecord returns the record for the transaction that stops following a source.
func (s *State) NewUpstreamEndRecord() logentry.RecordWrite {
	return logentry.RecordWrite{Name: upstreamEndRecordName, Value: s.upstream.AppendBinary(slices.Clone(s.ServerUUID[:]))}
}

// GetLastUpstreamEnd returns the upstream set of the last NewUpstreamEndRecord under the current identity.
func (s *State) GetLastUpstreamEnd() (_ gtid.Set, isRecorded bool) {
	encoded, hasIdentity := bytes.CutPrefix(s.Record(upstreamEndRecordName), s.ServerUUID[:])
	if !hasIdentity {
		return gtid.Set{}, false
	}
	set, err := gtid.DecodeBinary(encoded)
	return set, err == nil
}

// getRollbackRecordPrefix starts the name of a record for each rollback under the current identity. The name ends with the last own
// GTID number, and the value is the upstream set at that time.
func (s *State) getRollbackRecordPrefix() string {
	return fmt.Sprintf("binlog_rollback/%x/", s.ServerUUID)
}

// NewRollbackRecords returns the records for the transaction that starts to follow a source again. An earlier record for the same
// GTID number stays, because its set is the one that preceded that transaction.
func (s *State) NewRollbackRecords() []logentry.RecordWrite {
	name := fmt.Sprintf("%s%020d", s.getRollbackRecordPrefix(), s.ClientTransactionCount)
	if s.ClientTransactionCount == 0 || s.Record(name) != nil {
		return nil
	}
	return []logentry.RecordWrite{{Name: name, Value: s.upstream.AppendBinary(nil)}}
}

// FindLastNumberBeforeGap returns the own GTID number of the last rollback up to which knownSet has every upstream transaction, or 0.
func (s *State) FindLastNumberBeforeGap(knownSet gtid.Set) (lastNumber uint64) {
	prefix, knownOrOwn := s.getRollbackRecordPrefix(), knownSet.Union(s.OwnGTIDSet())
	for name, value := range s.ScanRecords(prefix) {
		if upstream, err := gtid.DecodeBinary(value); err != nil || !knownOrOwn.ContainsSet(upstream) {
			break
		}
		lastNumber, _ = strconv.ParseUint(name[len(prefix):], 10, 64) // NewRollbackRecords has formatted it.
	}
	return lastNumber
}
