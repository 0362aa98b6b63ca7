package binlogserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/statemachine"
)

const minHeartbeatPeriod = time.Millisecond

// ReverseUser is the account with which the old source follows the cluster after a cutover.
const ReverseUser = "transload_reverse"

// Replica is the connection that asked for the binlog.
type Replica interface {
	// GetUser returns the user name of the login.
	GetUser() string
	// GetUserVariable returns the text of a user variable of the session, whose name is given in
	// lowercase without "@". It reports false for NULL.
	GetUserVariable(name string) (value string, found bool)
	// WriteEvent writes one packet that holds a zero byte and event. It may buffer, and must not retain event.
	WriteEvent(event []byte) error
	// Flush sends the buffered packets.
	Flush() error
}

// Dump answers command, the payload of a COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID packet with its
// command byte. The caller checks the REPLICATION SLAVE privilege first.
//
// Dump returns nil only at the end of a non-blocking dump; the caller then sends an EOF packet. The
// caller sends a *sqlerror.Error as it is: error 1236 tells a replica not to retry. After any other
// error the caller closes the connection, and the replica connects again.
func (s *Server) Dump(ctx context.Context, command []byte, replica Replica) error {
	request, err := binlog.ParseDumpRequest(command)
	if err != nil {
		return newFatalError("Malformed binlog dump command: %v", err)
	}
	algorithm, found := getReplicaSetting(replica, "binlog_checksum")
	if !found {
		return newFatalError("The binlog has checksums, but the replica did not set @source_binlog_checksum")
	}
	current := &stream{server: s, replica: replica, request: request, hasChecksum: strings.EqualFold(algorithm, "CRC32")}
	if text, found := getReplicaSetting(replica, "heartbeat_period"); found {
		if nanoseconds, err := strconv.ParseFloat(text, 64); err == nil && nanoseconds > 0 {
			current.heartbeatPeriod = max(time.Duration(min(nanoseconds, 1<<62)), minHeartbeatPeriod)
		}
	}
	// After a failover the replica may be ahead of what this node has applied.
	if err := s.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	if err := current.resolveSourcePosition(ctx); err != nil {
		return err
	}
	if request.FileName == "" && !current.isAutoPositioned() {
		if err := s.RestoreEarlierFiles(ctx); err != nil {
			return err
		}
	}
	_, pendingErr := s.retryDuringBackfill(ctx, func() bool {
		err = current.openFirstFile(s.getState())
		return err == nil
	})
	if err != nil {
		return cmp.Or(ctx.Err(), pendingErr, err)
	}
	defer func() { _ = current.handle.Close() }() // it was only read
	if err := current.expandFirstPosition(); err != nil {
		return err
	}
	if err = current.run(ctx); current.hasReadFailed {
		return current.repairAfterFailure(ctx, err)
	}
	if !current.hasLostFile {
		return err
	}
	// The log has no file to extend until the snapshot installation is complete.
	if err := s.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	isReplaced, pendingErr := s.retryDuringBackfill(ctx, func() bool { return s.log.GetExtent().FirstNumber <= current.file.FirstNumber })
	if isReplaced {
		return fmt.Errorf("%s was replaced with a complete copy", current.fileName)
	}
	return cmp.Or(pendingErr, err)
}

// retryDuringBackfill restores earlier files until attempt first succeeds, and reports whether it did. A replica does not retry after
// error 1236, so it must not get that for transactions which this node may yet restore. The error is then errBackfillPending.
func (s *Server) retryDuringBackfill(ctx context.Context, attempt func() bool) (hasSucceeded bool, err error) {
	// The periodic Backfill reports a failure.
	_ = s.log.backfillUntil(ctx, func() bool {
		hasSucceeded = attempt()
		return hasSucceeded
	})
	// This precedes the last attempt, because a concurrent Backfill may complete.
	isRestoring := s.log.GetExtent().IsRestoring
	if hasSucceeded = hasSucceeded || attempt(); !hasSucceeded && isRestoring {
		return false, errBackfillPending
	}
	return hasSucceeded, nil
}

// RestoreEarlierFiles returns nil once the first file is the oldest that the node will have. It follows WaitUntilCurrent.
func (s *Server) RestoreEarlierFiles(ctx context.Context) error {
	_, err := s.retryDuringBackfill(ctx, func() bool { return !s.log.GetExtent().IsRestoring })
	return err
}

// repairAfterFailure returns failure, unless a repair lets the replica continue on a new connection.
func (s *stream) repairAfterFailure(ctx context.Context, failure error) error {
	wasCorrupt, err := s.server.log.repairFile(ctx, s.file, diskfile.SkipThrottling)
	switch {
	case err != nil:
		s.server.log.options.Logger.Error("failed to repair the binlog", "cause", err)
		s.server.log.setUnreadable(s.file, true)
	case wasCorrupt || s.isAutoPositioned():
		// Otherwise the replica has asked for a position inside an event.
		return fmt.Errorf("the event at position %d of %s was corrupt and is repaired", s.position, s.fileName)
	}
	return failure
}

// getReplicaSetting reads a user variable under its name since MySQL 8.0.26, or under the earlier one.
func getReplicaSetting(replica Replica, name string) (value string, found bool) {
	if value, found = replica.GetUserVariable("source_" + name); found {
		return value, true
	}
	return replica.GetUserVariable("master_" + name)
}

func newFatalError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.BinlogReadFailed, format, arguments...)
}

// newPurgedError has the words by which clients recognize MySQL's.
func (s *stream) newPurgedError(missing gtid.Set) error {
	return newFatalError("Cannot replicate because the source purged required binary logs. %s"+
		"Follow a node that still has them, or copy the data again. The missing transactions are '%.300s'", s.describeRollback(), missing)
}

// describeRollback returns binlog.FormatGapTime of the last rollback if the replica has every change before that, and otherwise "".
func (s *stream) describeRollback() string {
	state := s.server.getState()
	lastNumber := state.FindLastNumberBeforeGap(s.knownSet)
	rollbackTime, isRecorded := state.GetRollbackTime(lastNumber)
	received := s.knownSet.Union(buildOwnGTIDSet(s.source.UUID, s.lastSentNumber))
	if !isRecorded || !s.isAutoPositioned() || !received.ContainsSet(buildOwnGTIDSet(s.source.UUID, lastNumber)) {
		return ""
	}
	return binlog.FormatGapTime(rollbackTime)
}

// isAutoPositioned reports whether the replica's GTID set alone says where to start.
func (s *stream) isAutoPositioned() bool { return s.request.GTIDSet != nil && s.request.FileName == "" }

func (s *stream) openFirstFile(state *statemachine.State) error {
	log := s.server.log
	log.lockWriter() // findFileByName may end an idle file.
	defer log.unlockWriter()
	if err := log.checkReadable(); err != nil {
		return err
	}
	s.source, s.gapSet = gtid.Source{UUID: log.serverUUID}, gtid.Set{}
	position := int64(len(binlog.FileMagic))
	var index int
	var err error
	if s.isAutoPositioned() {
		index, err = s.findFileByGTIDSet(state)
		s.knownSet = *s.request.GTIDSet
	} else {
		index, position, err = s.findFileByName()
		s.knownSet = state.AppliedGTIDSet()
	}
	if err != nil {
		return err
	}
	s.startsAtFirstEvent = index == 0 && position == int64(len(binlog.FileMagic))
	return s.openFile(log.files[index], position)
}

func (s *stream) findFileByGTIDSet(state *statemachine.State) (index int, err error) {
	log, replicaSet := s.server.log, *s.request.GTIDSet
	own := buildOwnGTIDSet(log.serverUUID, log.nextNumber-1)
	if extra := replicaSet.FilterByUUID(log.serverUUID).Subtract(own); !extra.IsEmpty() {
		return 0, newFatalError("Replica has more GTIDs than the source has, using the source's SERVER_UUID: '%.300s'", extra)
	}
	if missing := s.server.getPurgedGTIDSet(state).Subtract(replicaSet).Subtract(getTrailingSourceSet(state)); !missing.IsEmpty() {
		s.gapSet, s.lastNumberBeforeGap = missing, state.FindLastNumberBeforeGap(replicaSet)
		if missing.Intersects(state.OwnGTIDSet()) || replicaSet.ContainsSet(buildOwnGTIDSet(log.serverUUID, s.lastNumberBeforeGap)) {
			return 0, s.newPurgedError(missing)
		}
	} else if number := state.FindLastNumberBeforeGap(replicaSet); number > 0 && !replicaSet.Contains(gtid.GTID{Source: s.source, Number: number + 1}) {
		// After a discard, only this record has the source's transactions since the rollback.
		discarded, _ := state.GetLastSourceEnd()
		s.gapSet, s.lastNumberBeforeGap = discarded.Subtract(replicaSet).Subtract(state.OwnGTIDSet()), number
	}
	for i, candidate := range slices.Backward(log.files) {
		if replicaSet.ContainsSet(buildOwnGTIDSet(log.serverUUID, candidate.FirstNumber-1)) {
			return i, nil
		}
	}
	return 0, s.newPurgedError(buildOwnGTIDSet(log.serverUUID, log.files[0].FirstNumber-1).Subtract(replicaSet))
}

func (s *stream) findFileByName() (index int, position int64, err error) {
	start, err := s.server.log.resolveIdlePosition(FileInfo{s.request.FileName, int64(s.request.Position)})
	if err != nil {
		return 0, 0, err
	}
	files, name, position := s.server.log.files, start.Name, start.Size
	if index = slices.IndexFunc(files, func(candidate *file) bool { return name == "" || candidate.getName() == name }); index < 0 {
		return 0, 0, newFatalError("Could not find first log file name in binary log index file: '%.100s'", name)
	}
	if position < int64(len(binlog.FileMagic)) || position > files[index].Size {
		return 0, 0, newFatalError("Client requested source to start replication from position %d, but file '%s' has positions 4 to %d",
			s.request.Position, files[index].getName(), files[index].Size)
	}
	return index, position, nil
}
