package unstreamed

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// recordName has a record. A release that does not know it leaves it outdated, which only makes the next check read more.
const recordName = state.RecordPrefix + "unstreamed"

// record says up to where the source is known to have no write that the stream lacks and no comparison covers.
type record struct {
	ServerUUID string `json:"server_uuid"`
	ServerID   uint32 `json:"server_id"`
	// Position follows every transaction without a GTID for which no comparison is needed any more.
	Position binlog.Position `json:"position"`
	// LogBinAssignments is the last result of source.Conn.ReadLogBinAssignments.
	LogBinAssignments string `json:"log_bin_assignments,omitempty"`
	// MayHaveUnloggedWrites means that a session may have had sql_log_bin off since the last request for a comparison.
	MayHaveUnloggedWrites bool `json:"may_have_unlogged_writes,omitempty"`
	// AcceptsUnloggedWrites is the flag of the last cutover request.
	AcceptsUnloggedWrites bool `json:"accepts_unlogged_writes,omitempty"`
}

// readRecord returns the zero value if the record does not exist.
func readRecord(applied *statemachine.State) (decoded record, err error) {
	if encoded := applied.Record(recordName); encoded != nil {
		if err := json.Unmarshal(encoded, &decoded); err != nil {
			return record{}, fmt.Errorf("decode record %s: %w", recordName, err)
		}
	}
	return decoded, nil
}

func (r record) encode() logentry.RecordWrite {
	encoded, _ := json.Marshal(r) // Strings, integers and booleans always encode.
	return logentry.RecordWrite{Name: recordName, Value: encoded}
}

// ListPositionWrites returns the writes that record another reader's check of the source's binlog up to position.
func ListPositionWrites(applied *statemachine.State, position binlog.Position) []logentry.RecordWrite {
	checked, err := readRecord(applied)
	if err != nil || checked.ServerUUID == "" {
		return nil // The Detector reports the error, or starts with a comparison.
	}
	checked.Position = position
	return []logentry.RecordWrite{checked.encode()}
}

// MayHaveUnloggedWrites reports whether a session on the source of conn may have had sql_log_bin off since the cutover's comparisons.
func MayHaveUnloggedWrites(ctx context.Context, conn *source.Conn, applied *statemachine.State) (bool, error) {
	checked, err := readRecord(applied)
	if err != nil || checked.MayHaveUnloggedWrites {
		return err == nil, err
	}
	assignments, err := conn.ReadLogBinAssignments(ctx)
	return checked.hasNewAssignments(assignments), err
}

// hasNewAssignments takes a result of source.Conn.ReadLogBinAssignments. A restart empties the digest table.
func (r record) hasNewAssignments(assignments string) bool {
	return assignments != "" && assignments != r.LogBinAssignments
}
