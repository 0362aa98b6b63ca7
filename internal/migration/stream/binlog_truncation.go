package stream

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// binlogEndRecordName has a binlogEnd.
const binlogEndRecordName = "migration/binlog_end"

// binlogEnd identifies a recently applied transaction. A server that restarts without the end of its binlog, as from a copy
// of its disk, gives other transactions the numbers of applied ones, which neither a GTID set nor binlogStart shows.
type binlogEnd struct {
	ServerUUID string `json:"server_uuid"`
	// ServerStartTime is serverProcess.startTime of the last process that had the transaction.
	ServerStartTime int64 `json:"server_start_time"`
	// GTID has one member, and Transaction is the result of describeTransaction for it.
	GTID        gtid.Set `json:"gtid"`
	Transaction string   `json:"transaction"`
}

// decodeRecord leaves value unchanged if the record does not exist.
func (f *Follower) decodeRecord(name string, value any) error {
	if recorded := f.epoch.State().Record(name); recorded != nil {
		if err := json.Unmarshal(recorded, value); err != nil {
			return fmt.Errorf("decode record %s: %w", name, err)
		}
	}
	return nil
}

// updateRecord commits value unless the record has it.
func (f *Follower) updateRecord(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil || bytes.Equal(encoded, f.epoch.State().Record(name)) {
		return err
	}
	return f.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: name, Value: encoded}}})
}

// checkBinlogTruncation fails if server has restarted and now has another transaction under the recorded GTID.
func (f *Follower) checkBinlogTruncation(ctx context.Context, conn *source.Conn, server serverProcess, position gtid.Set) error {
	var end binlogEnd
	if err := f.decodeRecord(binlogEndRecordName, &end); err != nil {
		return err
	}
	if !position.ContainsSet(end.GTID) { // Its load was discarded.
		return f.updateRecord(ctx, binlogEndRecordName, binlogEnd{})
	}
	if end.ServerUUID != server.uuid || (end.ServerStartTime == server.startTime && server.startTime != 0) {
		return nil
	}
	// A source that lacks the GTID could reuse it at any later time.
	if err := CheckPosition(ctx, f.options.Source, position); err != nil {
		return err
	}
	current, err := f.readTransactionDescription(ctx, conn, end.GTID)
	if err != nil {
		return err
	}
	if current != "" && current != end.Transaction {
		return fmt.Errorf("%w: it has restarted without the end of its binlog, and another transaction now has the applied GTID %s; %s",
			ErrDiverged, end.GTID, restartRemedy)
	}
	end.ServerStartTime = server.startTime
	return f.updateRecord(ctx, binlogEndRecordName, end)
}

// readTransactionDescription returns describeTransaction of the only member of id, or "" if the source cannot send it.
func (f *Follower) readTransactionDescription(ctx context.Context, conn *source.Conn, id gtid.Set) (string, error) {
	if purged, err := conn.ReadPurgedGTIDSet(ctx); err != nil || purged.ContainsSet(id) {
		return "", err
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return "", err
	}
	// The source also sends heartbeats while it searches a file.
	const maxHeartbeatCount = 240
	transaction, err := f.readFirstTransaction(ctx, executed.Subtract(id), maxHeartbeatCount)
	if transaction == nil || !id.Contains(transaction.GTID) {
		return "", err
	}
	return describeTransaction(transaction.GTID, transaction.CommitTime), nil
}

// recordBinlogEnd records the last transaction that the connection has committed, if any.
func (r *resolver) recordBinlogEnd(ctx context.Context) error {
	if r.lastCommittedGTID == (gtid.GTID{}) || !r.server.hasCheckedBinlog {
		return nil
	}
	end := binlogEnd{ServerUUID: r.server.uuid, ServerStartTime: r.server.startTime, Transaction: describeTransaction(r.lastCommittedGTID, r.lastCommitTime)}
	end.GTID.Add(r.lastCommittedGTID)
	return r.updateRecord(ctx, binlogEndRecordName, end)
}

// recordLoadedBinlogEnd records the server's last transaction in the position of a load, if the stream has applied nothing since.
func (r *resolver) recordLoadedBinlogEnd(ctx context.Context) error {
	if r.hasSearchedBinlogEnd || !r.server.hasCheckedBinlog || r.options.Until != nil || !r.submitted.Equal(r.initialPosition) {
		return nil
	}
	r.hasSearchedBinlogEnd = true
	var recorded binlogEnd
	if err := r.decodeRecord(binlogEndRecordName, &recorded); err != nil || recorded.ServerUUID == r.server.uuid {
		return err
	}
	end := binlogEnd{ServerUUID: r.server.uuid, ServerStartTime: r.server.startTime}
	for origin, interval := range r.submitted.Intervals() {
		if gtid.FormatUUID(origin.UUID) == r.server.uuid {
			end.GTID = gtid.Set{}
			end.GTID.Add(gtid.GTID{Source: origin, Number: interval.Last})
		}
	}
	// A failure of the source only leaves the record to the next transaction or connection.
	if conn, err := source.Connect(ctx, r.options.Source); err == nil {
		defer conn.Close()
		if uuid, _ := conn.ReadVariable(ctx, "server_uuid"); uuid == r.server.uuid {
			end.Transaction, _ = r.readTransactionDescription(ctx, conn, end.GTID)
		}
	}
	if end.Transaction == "" {
		return nil
	}
	return r.updateRecord(ctx, binlogEndRecordName, end)
}
