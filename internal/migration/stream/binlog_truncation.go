package stream

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// A server that returns from an older copy of its disk or memory gives other transactions the numbers of applied ones, which neither
// a GTID set nor binlogStart shows. So each batch records its last transaction, and each new connection reads that one again.

// binlogEndRecordName has a binlogEnd.
const binlogEndRecordName = "migration/binlog_end"

// transactionIdentity tells apart two transactions with the same GTID.
type transactionIdentity struct {
	// Description is the result of describeTransaction. It is empty if the server cannot send the transaction.
	Description string `json:"transaction"`
	// Digest is binlog.Transaction.Digest, or 0 if it is unknown.
	Digest uint64 `json:"digest,omitempty"`
}

// binlogEnd identifies the last applied transaction in the binlog of one server.
type binlogEnd struct {
	ServerUUID string `json:"server_uuid"`
	// ServerStartTime is serverProcess.startTime of the last process that had the transaction.
	ServerStartTime int64 `json:"server_start_time"`
	// GTID has one member if Description is not empty.
	GTID gtid.Set `json:"gtid"`
	transactionIdentity
	// FileDigest is the result of readFileDigest if Description is empty. A resumed memory image that has purged other
	// transactions under the same GTIDs has the same start time, but has created its files at other times.
	FileDigest uint64 `json:"file_digest,omitempty"`
}

func (s serverProcess) newBinlogEnd(event binlog.GTIDEvent, digest uint64) binlogEnd {
	end := binlogEnd{ServerUUID: s.uuid, ServerStartTime: s.startTime}
	end.GTID.Add(event.GTID)
	// The nodes of a cluster share a UUID, but may have a transaction at different file offsets.
	if end.Description = describeTransaction(event); s.isMySQL {
		end.Digest = digest
	}
	return end
}

func (e binlogEnd) encode() logentry.RecordWrite {
	encoded, _ := json.Marshal(e) // Strings, integers and GTID sets always encode.
	return logentry.RecordWrite{Name: binlogEndRecordName, Value: encoded}
}

// validateAgainst fails if current, the result of readBinlogEnd for e.GTID, is another transaction.
func (e binlogEnd) validateAgainst(current binlogEnd) error {
	if e.Description == "" || current.Description == "" || (e.Description == current.Description && (e.Digest == 0 || e.Digest == current.Digest)) {
		return nil
	}
	return fmt.Errorf("%w: it was restored, or has restarted without the end of its binlog, and another transaction now has the applied GTID %s; %s",
		ErrDiverged, e.GTID, statement.RestartHint)
}

// CheckBinlogEnd fails if the source has another transaction under the last applied GTID. It may be called while f runs.
func (f *Follower) CheckBinlogEnd(ctx context.Context) error {
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	server, err := readServerProcess(ctx, conn)
	if err != nil {
		return err
	}
	return f.checkBinlogEnd(ctx, server)
}

// checkBinlogEnd is CheckBinlogEnd for server. If that cannot send or identify the transaction, it has all rows compared before a cutover.
func (f *Follower) checkBinlogEnd(ctx context.Context, server serverProcess) error {
	state := f.epoch.Machine().State()
	gtidSet := state.SourceGTIDSet()
	var recorded binlogEnd
	if err := decodeRecord(state, binlogEndRecordName, &recorded); err != nil || f.options.replay != nil {
		return err
	}
	// The many short connections of a copy leave an unchanged process to CheckSource, which precedes each attempt.
	isRecorded := recorded.ServerUUID == server.uuid && gtidSet.ContainsSet(recorded.GTID)
	if f.options.Until != nil && (!isRecorded || recorded.ServerStartTime == server.startTime) {
		return nil
	}
	if !isRecorded { // The position is that of a load, or of another server. A comparison follows either.
		if recorded = (binlogEnd{ServerStartTime: server.startTime, GTID: selectLastGTIDs(gtidSet, server.uuid)}); recorded.GTID.IsEmpty() {
			return nil
		}
	}
	// A source that lacks the GTID could reuse it at any later time.
	current, err := readBinlogEnd(ctx, f.options.Source, server, recorded.GTID)
	if err != nil {
		return err
	}
	if err := recorded.validateAgainst(current); err != nil {
		return err
	}
	if current.Description == "" && server.isMySQL {
		if current.FileDigest, err = readFileDigest(ctx, f.options.Source, gtidSet); err != nil {
			return err
		}
	}
	if isRecorded && current.transactionIdentity == recorded.transactionIdentity && current.ServerStartTime == recorded.ServerStartTime &&
		current.FileDigest == recorded.FileDigest {
		return nil
	}
	transaction := &logentry.Transaction{Records: []logentry.RecordWrite{current.encode()}}
	transaction.Conditions.Records = []logentry.RecordWrite{{Name: binlogEndRecordName, Value: state.Record(binlogEndRecordName)}}
	var cause string
	switch {
	case !isRecorded:
	case current.Description == "" || recorded.Description == "":
		cause = "the source has purged the last applied transaction"
	case server.lacksCommitTimes && current.ServerStartTime != recorded.ServerStartTime:
		// Two histories can end with equal transactions, because that version logs no commit time.
		cause = "the source has restarted, and may have returned from an old disk"
	}
	if cause != "" {
		f.options.Logger.Warn("all tables must be compared before a cutover", "cause", cause, "gtid", recorded.GTID.String())
		transaction.Records = append(transaction.Records, comparisonstate.RequestFullComparison(cause))
	}
	return f.epoch.Commit(ctx, transaction)
}

// readFileDigest identifies the binlog file in which the source continues after position. It returns 0 if the source cannot send that.
func readFileDigest(ctx context.Context, config source.Config, gtidSet gtid.Set) (uint64, error) {
	stream, err := source.OpenBinlogStream(ctx, config, gtidSet)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	if _, err := stream.Next(); source.IsTransient(err) {
		return 0, err
	}
	return stream.FileDigest(), context.Cause(ctx)
}

// mayOriginateAt reports whether the server with serverUUID gives out the GTIDs of origin. A domain of MariaDB belongs to no one server.
func mayOriginateAt(origin gtid.Source, serverUUID string) bool {
	return gtid.FormatUUID(origin.UUID) == serverUUID || binlog.IsMariaDBDomain(origin.UUID)
}

// selectLastGTIDs returns the largest GTID of serverUUID in position, for each tag.
func selectLastGTIDs(gtidSet gtid.Set, serverUUID string) (last gtid.Set) {
	lastNumbers := map[gtid.Source]uint64{}
	for origin, interval := range gtidSet.Intervals() {
		if mayOriginateAt(origin, serverUUID) {
			lastNumbers[origin] = interval.Last
		}
	}
	for origin, number := range lastNumbers {
		last.Add(gtid.GTID{Source: origin, Number: number})
	}
	return last
}

// readBinlogEnd returns the latest transaction of ids in the binlog of server, or a binlogEnd without a description if it sends none.
// It fails if server has not executed ids.
func readBinlogEnd(ctx context.Context, config source.Config, server serverProcess, ids gtid.Set) (end binlogEnd, err error) {
	end = binlogEnd{ServerUUID: server.uuid, ServerStartTime: server.startTime, GTID: ids}
	executed, purged, err := readGTIDSetsAfter(ctx, config, ids)
	unread := ids.Subtract(purged)
	if err != nil || unread.IsEmpty() {
		return end, err
	}
	stream, err := source.OpenBinlogStream(ctx, config, executed.Subtract(unread))
	if err != nil {
		return end, err
	}
	defer stream.Close()
	// The source sends heartbeats while it searches a file. MySQL 5.7 sends one for each event that it skips.
	const searchTimeout = 2 * time.Minute
	for remainingCount, deadline := unread.Count(), time.Now().Add(searchTimeout); remainingCount > 0 && time.Now().Before(deadline); {
		switch transaction, err := stream.Next(); {
		case source.IsTransient(err):
			return end, err
		case err != nil:
			return end, context.Cause(ctx)
		case transaction.Kind == binlog.KindHeartbeat:
		case !unread.Contains(transaction.GTID):
			return end, nil
		case !transaction.IsContinuation:
			end, remainingCount = server.newBinlogEnd(transaction.GTIDEvent, transaction.Digest), remainingCount-1
		}
	}
	return end, nil
}
