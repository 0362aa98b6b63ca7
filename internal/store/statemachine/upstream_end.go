package statemachine

import (
	"bytes"
	"slices"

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
