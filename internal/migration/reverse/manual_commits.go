package reverse

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/unstreamed"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// An administrator can commit a GTID of the cluster on the old source, and the applier then skips that transaction without an error.
// Only the source's binlog shows it: such a commit has the source's own server_id, and is logged even without log_replica_updates.
// So the leader reads the event headers of that binlog. Such a commit, one without a GTID, or a part that it cannot read, makes every table pending.
// So does an assignment to gtid_purged, which adds GTIDs without a binlog event.
// MariaDB skips nothing for such a commit, which detectSourceWrites finds by its server ID.

const (
	errorUnreadableBinlog = 1220
	eventsPerQuery        = 5000
	// maxUnrecordedBinlogBytes bounds what the next leader reads again.
	maxUnrecordedBinlogBytes = 16 << 20
)

var (
	errBinlogScanIncomplete = errors.New("the leader is still checking the source's binlog for skipped transactions")
	errUnreadableBinlog     = errors.New("a part of the old source's binlog could not be checked for skipped transactions")
)

// binlogScan has the position that this leader has reached from the recorded one.
type binlogScan struct{ recorded, reached binlog.Position }

// detectManualCommits returns errBinlogScanIncomplete if it has not reached the binlog's end after timeout.
func (s *Stream) detectManualCommits(ctx context.Context, conn *source.Conn, timeout time.Duration) error {
	current, err := s.store.Read()
	if err != nil || current.Reverse == nil || !conn.Profile().HasReplication || conn.Profile().HasGTIDDomains {
		return err
	}
	if err := s.detectPurgedGTIDs(ctx, conn, current); err != nil {
		return err
	}
	fileEnds, err := conn.ListBinlogFileEnds(ctx)
	if err != nil || len(fileEnds) == 0 {
		return err
	}
	recorded, end := current.Reverse.CheckedPosition, fileEnds[len(fileEnds)-1]
	if recorded.File == "" {
		return s.recordFirstPosition(ctx, conn, current, end)
	}
	position := recorded
	if scan := s.binlogScan.Load(); scan != nil && scan.recorded == recorded {
		position = scan.reached
	}
	var cause string
	for deadline := time.Now().Add(timeout); cause == "" && position != end; {
		index := slices.IndexFunc(fileEnds, func(fileEnd binlog.Position) bool { return fileEnd.File == position.File })
		if index < 0 || position.Offset > fileEnds[index].Offset {
			position, cause = end, errUnreadableBinlog.Error()
			break
		} else if position == fileEnds[index] {
			position = binlog.Position{File: fileEnds[index+1].File}
			continue
		} else if time.Now().After(deadline) {
			err = errBinlogScanIncomplete
			break
		}
		nextOffset, manual, err := readManualCommits(ctx, conn, current.Source, position, fileEnds[index].Offset)
		manual = manual.FilterByUUID(s.store.Machine.State().ServerUUID).Subtract(current.Reverse.Skipped)
		switch {
		case errors.Is(err, errUnreadableBinlog):
			position, cause = end, errUnreadableBinlog.Error()
		case err != nil:
			return err
		case !s.store.Machine.State().ExecutedGTIDSet().ContainsSet(manual):
			if err := s.postponeCheck(current, manual); err != nil {
				return err
			}
			end = position
		case !manual.IsEmpty():
			position.Offset, cause = nextOffset, "a session on the old source has committed the cluster's GTIDs "+manual.String()
		default:
			position.Offset = nextOffset
		}
	}
	if cause == "" && position.File == recorded.File && position.Offset < recorded.Offset+maxUnrecordedBinlogBytes {
		s.binlogScan.Store(&binlogScan{recorded: recorded, reached: position})
		return err
	}
	if cause != "" && position != end {
		err = errBinlogScanIncomplete
	}
	if commitError := s.store.CommitEvent(nil, state.SourceBinlogChecked{Position: position, ComparisonCause: cause},
		unstreamed.ListPositionWrites(s.store.Machine.State(), position)...); commitError != nil {
		return commitError
	}
	return err
}

// detectPurgedGTIDs records a new assignment to gtid_purged. MySQL 5.7 accepts none while it has a GTID.
func (s *Stream) detectPurgedGTIDs(ctx context.Context, conn *source.Conn, current state.Record) error {
	if !conn.Profile().CanExtendPurgedSet {
		return nil
	}
	row, err := conn.QueryRow(ctx, "SELECT (SELECT SET_TIME FROM performance_schema.variables_info WHERE VARIABLE_NAME = 'gtid_purged')", 1)
	if err != nil || row[0] == current.Reverse.PurgeAssignmentTime {
		return err
	}
	text, err := conn.ReadVariable(ctx, "gtid_purged")
	if err != nil {
		return err
	}
	purged, err := gtid.Parse(text)
	if err != nil {
		return err
	}
	// The leader itself assigns only Skipped, and a restart resets the time.
	unchecked, err := s.filterReverseGTIDs(purged, current)
	event := state.PurgeAssignmentDetected{Time: row[0]}
	if err != nil {
		return err
	} else if !s.store.Machine.State().ExecutedGTIDSet().ContainsSet(unchecked) {
		return s.postponeCheck(current, unchecked)
	} else if !unchecked.IsEmpty() && row[0] != "" {
		event.ComparisonCause = "a session on the old source has set gtid_purged"
	}
	return s.store.CommitEvent(nil, event)
}

// postponeCheck is called while the cluster lacks a GTID of added, because a comparison would precede that skipped transaction.
// detectSourceWrites reports it meanwhile. In the freeze of a rollback the cluster commits no more, so all tables are compared then.
func (s *Stream) postponeCheck(current state.Record, added gtid.Set) error {
	if current.Phase != state.PhaseRollingBack {
		return nil
	}
	return s.store.CommitEvent(&current, state.SourceBinlogChecked{
		Position: current.Reverse.CheckedPosition, ComparisonCause: "the old source has GTIDs that the cluster has not reached, in " + added.String(),
	})
}

// filterReverseGTIDs returns the part of set that only the reverse stream of current may give the source.
func (s *Stream) filterReverseGTIDs(set gtid.Set, current state.Record) (gtid.Set, error) {
	set = set.FilterByUUID(s.store.Machine.State().ServerUUID).Subtract(current.Reverse.Skipped)
	if current.Cutover == nil {
		return set, nil
	}
	final, err := gtid.Parse(current.Cutover.FinalGTIDSet)
	return set.Subtract(final), err
}

// recordFirstPosition starts the scan at end. What the source has of the cluster's later transactions by then is unchecked.
func (s *Stream) recordFirstPosition(ctx context.Context, conn *source.Conn, current state.Record, end binlog.Position) error {
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	unchecked, err := s.filterReverseGTIDs(executed, current)
	if err != nil {
		return err
	}
	event := state.SourceBinlogChecked{Position: end}
	if !unchecked.IsEmpty() {
		event.ComparisonCause = errUnreadableBinlog.Error()
	}
	return s.store.CommitEvent(nil, event)
}

// readManualCommits reads some events from start, and none from endOffset on. It returns the GTIDs that no applier has committed.
func readManualCommits(ctx context.Context, conn *source.Conn, config source.Config, start binlog.Position, endOffset uint64) (nextOffset uint64, manual gtid.Set, err error) {
	const offsetColumn, typeColumn, serverIDColumn, endColumn, infoColumn = 1, 2, 3, 4, 5
	serverID, err := conn.ReadVariable(ctx, "server_id")
	if err != nil {
		return 0, manual, err
	}
	rows, err := conn.Query(ctx, fmt.Sprintf("SHOW BINLOG EVENTS IN %s FROM %d LIMIT %d", catalog.QuoteString(start.File), start.Offset, eventsPerQuery))
	if source.GetErrorNumber(err) == errorUnreadableBinlog {
		return streamManualCommits(ctx, config, serverID, start, endOffset)
	} else if err != nil {
		return 0, manual, err
	}
	for _, row := range rows {
		offset, offsetError := strconv.ParseUint(row[offsetColumn], 10, 64)
		eventEnd, endError := strconv.ParseUint(row[endColumn], 10, 64)
		if offsetError != nil || endError != nil {
			return 0, manual, errUnreadableBinlog
		} else if offset >= endOffset {
			break
		}
		// End_log_pos has only 32 bits.
		nextOffset = max(nextOffset, offset+uint64(uint32(eventEnd-offset)))
		if row[typeColumn] == "Anonymous_Gtid" {
			return 0, manual, errUnreadableBinlog
		} else if row[typeColumn] == "Gtid" && row[serverIDColumn] == serverID {
			_, quoted, _ := strings.Cut(row[infoColumn], "'")
			id, err := gtid.Parse(strings.TrimSuffix(quoted, "'"))
			if err != nil {
				return 0, manual, errUnreadableBinlog
			}
			manual.AddSet(id)
		}
	}
	if nextOffset <= start.Offset {
		err = errUnreadableBinlog
	}
	return nextOffset, manual, err
}

// streamManualCommits is readManualCommits as a replica, which gets the events above max_allowed_packet that SHOW BINLOG EVENTS rejects.
func streamManualCommits(ctx context.Context, config source.Config, serverID string, start binlog.Position, endOffset uint64) (nextOffset uint64, manual gtid.Set, err error) {
	eventCount, isAnonymous := 0, false
	err = source.VisitEventHeaders(ctx, config, start.File, start.Offset, func(header binlog.Header, id gtid.GTID, eventEnd uint64) bool {
		if header.Type == binlog.EventGTID && fmt.Sprint(header.ServerID) == serverID {
			manual.Add(id)
		}
		nextOffset, eventCount, isAnonymous = eventEnd, eventCount+1, header.Type == binlog.EventAnonymousGTID
		return !isAnonymous && nextOffset < endOffset && eventCount < eventsPerQuery
	})
	if isAnonymous || err != nil && ctx.Err() == nil {
		err = errUnreadableBinlog
	}
	return nextOffset, manual, err
}

// advanceBinlogScan is the periodic task of detectManualCommits.
func (s *Stream) advanceBinlogScan(ctx context.Context, conn *source.Conn) error {
	if err := s.detectManualCommits(ctx, conn, reverseStatusInterval); !errors.Is(err, errBinlogScanIncomplete) {
		return err
	}
	return nil
}

// completeBinlogScan returns once detectManualCommits has reached the binlog's end.
func (s *Stream) completeBinlogScan(ctx context.Context, conn *source.Conn) error {
	for {
		if err := s.detectManualCommits(ctx, conn, reverseStatusInterval); !errors.Is(err, errBinlogScanIncomplete) {
			return err
		}
	}
}
