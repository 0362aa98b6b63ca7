package stream

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// binlogStartRecordName has the binlogStart of the last connection.
const binlogStartRecordName = "migration/binlog_start"

// binlogStart identifies the oldest part of a server's binlog. After RESET BINARY LOGS AND GTIDS, the server
// gives other transactions the numbers of applied ones, which no GTID set shows.
type binlogStart struct {
	ServerUUID string   `json:"server_uuid"`
	FileNumber int      `json:"file_number"`
	Purged     gtid.Set `json:"purged"`
	// FirstTransaction has the GTID and commit time of the oldest one. It is empty if there is none, or it cannot be read.
	FirstTransaction string `json:"first_transaction"`
}

// isResetOf reports whether no purge can have changed previous to s. A purge that removes a transaction advances both FileNumber and Purged.
func (s binlogStart) isResetOf(previous binlogStart) bool {
	if s.ServerUUID != previous.ServerUUID || s.FirstTransaction == previous.FirstTransaction {
		return false
	}
	return !s.Purged.ContainsSet(previous.Purged) || s.FileNumber < previous.FileNumber ||
		(s.FirstTransaction != "" && previous.FirstTransaction != "" && (s.FileNumber == previous.FileNumber || s.Purged.Equal(previous.Purged)))
}

// CheckSource fails if the source has reused GTIDs of the committed position. No Follower may be running.
func (f *Follower) CheckSource(ctx context.Context) error {
	server, err := f.inspectServer(ctx, f.epoch.State().SourceGTIDSet())
	if err != nil {
		return err
	}
	return f.checkBinlogEnd(ctx, server)
}

// checkBinlogReset fails if the source has reused GTIDs of position, and otherwise updates the record. It precedes the connection's first transaction.
func (f *Follower) checkBinlogReset(ctx context.Context, conn *source.Conn, serverUUID string, gtidSet gtid.Set) (err error) {
	var previous binlogStart
	if err := decodeRecord(f.epoch.State(), binlogStartRecordName, &previous); err != nil {
		return err
	}
	current := binlogStart{ServerUUID: serverUUID}
	if current.Purged, err = conn.ReadPurgedGTIDSet(ctx); err != nil {
		return err
	}
	// The many short connections of a copy leave the rest to CheckSource, once the record has a transaction that a reset would change.
	if f.options.Until != nil && (previous.ServerUUID == "" || current.Purged.Equal(previous.Purged) && previous.FirstTransaction != "") {
		return nil
	}
	// A purge may be concurrent, so the check takes an upper bound of the file number, and the record a lower one.
	lowerFileNumber, err := readOldestFileNumber(ctx, conn)
	if err != nil {
		return err
	}
	if current.FirstTransaction, err = f.describeFirstTransaction(ctx, conn, current.Purged); err != nil {
		return err
	}
	failpoint.Trigger("follow-after-first-transaction")
	if current.FileNumber, err = readOldestFileNumber(ctx, conn); err != nil {
		return err
	}
	if current.isResetOf(previous) {
		for origin := range gtidSet.Subtract(current.Purged).Intervals() {
			if mayOriginateAt(origin, serverUUID) {
				return fmt.Errorf("%w: its binlog was reset, and other transactions now have the applied GTIDs %s; %s",
					ErrDiverged, gtidSet.Subtract(current.Purged).FilterByUUID(origin.UUID), statement.RestartHint)
			}
		}
	}
	current.FileNumber = lowerFileNumber
	return f.updateRecord(ctx, binlogStartRecordName, current)
}

func readOldestFileNumber(ctx context.Context, conn *source.Conn) (int, error) {
	files, err := conn.Query(ctx, "SHOW BINARY LOGS")
	if err != nil || len(files) == 0 {
		return 0, err
	}
	return strconv.Atoi(strings.TrimPrefix(path.Ext(files[0][0]), "."))
}

// completeBinlogStart updates the record once, after the connection's first transaction, if the binlog may have been empty before that.
func (r *resolver) completeBinlogStart(ctx context.Context) error {
	if r.isBinlogStartComplete || r.options.Until != nil || r.submitted.Equal(r.initialGTIDSet) {
		return nil
	}
	r.isBinlogStartComplete = true
	var recorded binlogStart
	if json.Unmarshal(r.epoch.State().Record(binlogStartRecordName), &recorded) == nil && recorded.FirstTransaction == "" {
		if _, err := r.inspectServer(ctx, r.initialGTIDSet); !source.IsTransient(err) {
			return err
		}
		// The end of the connection would discard received transactions, which a lost source cannot send again.
		r.isBinlogStartComplete = false
	}
	return nil
}

// describeFirstTransaction returns binlogStart.FirstTransaction.
func (f *Follower) describeFirstTransaction(ctx context.Context, conn *source.Conn, purged gtid.Set) (string, error) {
	if executed, err := conn.ReadExecutedGTIDSet(ctx); err != nil || purged.ContainsSet(executed) {
		return "", err
	}
	// Files that were deleted by hand can leave a source with nothing to send.
	const maxHeartbeatCount = 4
	transaction, err := f.readFirstTransaction(ctx, purged, maxHeartbeatCount)
	if transaction == nil {
		return "", err
	}
	return describeTransaction(transaction.GTIDEvent), nil
}

func describeTransaction(event binlog.GTIDEvent) string {
	return fmt.Sprint(event.GTID, " ", event.CommitTime.UnixMicro())
}

// readFirstTransaction returns the oldest transaction that position lacks, or nil if the source refuses or sends none.
func (f *Follower) readFirstTransaction(ctx context.Context, gtidSet gtid.Set, maxHeartbeatCount int) (*binlog.Transaction, error) {
	stream, err := source.OpenBinlogStream(ctx, f.options.Source, gtidSet)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for range maxHeartbeatCount {
		if transaction, err := stream.Next(); source.IsTransient(err) {
			return nil, err
		} else if transaction == nil || transaction.Kind != binlog.KindHeartbeat {
			return transaction, context.Cause(ctx)
		}
	}
	return nil, nil
}
