package binlogserver

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	readBufferSize = 256 << 10
	// idleCheckPeriod replaces the heartbeat period of a replica that wants no heartbeats.
	idleCheckPeriod = 5 * time.Second
)

// stream sends the binlog to one replica. It reads files at the replica's pace, so a slow replica
// holds no memory and never delays a commit.
type stream struct {
	server          *Server
	replica         Replica
	request         binlog.DumpRequest
	heartbeatPeriod time.Duration
	source          gtid.Source
	// knownSet has the upstream transactions that the replica has, or that precede its request by position.
	knownSet gtid.Set
	// trailingSet is the part of getTrailingSourceSet that the replica lacks.
	trailingSet gtid.Set
	// gapSet has other upstream transactions that the replica lacked at the start. They follow the own GTID lastNumberBeforeGap.
	gapSet              gtid.Set
	lastNumberBeforeGap uint64
	// lastSentNumber is the own GTID number of the last transaction that the stream has started to send.
	lastSentNumber uint64
	// startsAtFirstEvent says that the stream began at the start of the oldest file.
	startsAtFirstEvent bool
	// hasChecksum says whether the replica expects a checksum on the next artificial event.
	hasChecksum bool

	file     *file
	fileName string
	handle   *fileHandle
	// position is the end of the last event that was sent or skipped.
	position int64
	eventReader
	// hasReadFailed says that the stream ended at bytes that are no valid event.
	hasReadFailed bool
	// hasLostFile says that the stream ended at a file that counts as purged.
	hasLostFile bool
	// hasSkipped says that the replica has not been told of the position after omitted transactions.
	hasSkipped bool
	// expiredLimit is a value of ReverseLimitRecordName for which the stream no longer waits.
	expiredLimit []byte
}

// fileStatus is what a stream knows about its file at one moment.
type fileStatus struct {
	size int64
	// hasEnded says that the file will not grow. changed is closed when the status may have changed.
	hasEnded bool
	changed  <-chan struct{}
}

// openFile requires the log's mutex, so that the file is not removed meanwhile.
func (s *stream) openFile(next *file, position int64) error {
	log := s.server.log
	if log.err != nil {
		return log.err
	}
	handle, err := log.openHandle(next)
	if err != nil {
		return err
	}
	if s.handle != nil {
		_ = s.handle.Close() // it was only read
	}
	s.file, s.fileName, s.handle, s.position, s.hasSkipped = next, next.getName(), handle, position, false
	return nil
}

func (s *stream) run(ctx context.Context) error {
	s.eventReader = newEventReader(nil)
	err := s.sendFileStart()
	for err == nil {
		var status fileStatus
		if status, err = s.getFileStatus(); err != nil {
			break
		}
		switch {
		case s.position < status.size:
			if err = s.checkSourceSet(false); err == nil {
				err = s.sendEvents(ctx, status.size)
			}
		case status.hasEnded:
			if err = s.openSuccessor(); err == nil {
				err = s.sendFileStart()
			}
		case s.request.IsNonBlocking:
			return s.checkSourceSet(true)
		default:
			err = s.waitForChange(ctx, status.changed)
		}
	}
	return err
}

func (s *stream) getFileStatus() (fileStatus, error) {
	log := s.server.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	status := fileStatus{size: s.file.Size, hasEnded: s.file.successor != nil || s.file.isPurged}
	if s.file.isPurged && s.file.successor == nil {
		s.hasLostFile = true
		return status, newFatalError("Cannot replicate because the source purged required binary logs: " +
			"the binlog of this node has a gap, because it installed a snapshot. Follow another node")
	}
	if s.position >= status.size {
		if log.changed == nil {
			log.changed = make(chan struct{})
		}
		status.changed = log.changed
	}
	return status, log.err
}

// checkSourceSet ends a stream that would silently lack transactions applied from upstream since it began.
func (s *stream) checkSourceSet(isAtEnd bool) error {
	if !s.isAutoPositioned() && s.request.IsNonBlocking || !s.gapSet.IsEmpty() && !isAtEnd {
		return nil
	}
	state := s.server.getState()
	missing := state.AppliedGTIDSet().Subtract(s.knownSet)
	if missing.IsEmpty() {
		return nil
	}
	// After a rollback, the upstream set also has the transactions of this binlog.
	if missing = missing.Subtract(missing.FilterByUUID(s.source.UUID)); !isAtEnd {
		s.trailingSet = missing.Intersect(getTrailingSourceSet(state))
		missing = missing.Subtract(s.trailingSet)
	}
	if !missing.IsEmpty() {
		return s.newPurgedError(missing)
	}
	return nil
}

// getTrailingSourceSet returns the upstream transactions since a rollback. They follow the logged transactions that are in the upstream set,
// and have no known order with the later ones.
func getTrailingSourceSet(state *statemachine.State) gtid.Set {
	previous, isRecorded := state.GetLastSourceEnd()
	if !isRecorded || !state.AccessPolicy.Mode.AcceptsSource() {
		return gtid.Set{}
	}
	return state.AppliedGTIDSet().Subtract(previous).Subtract(state.OwnGTIDSet())
}

func (s *stream) openSuccessor() error {
	log := s.server.log
	log.mutex.Lock()
	defer log.mutex.Unlock()
	next := s.file.successor
	if next.isPurged {
		s.hasLostFile = true
		missing := s.server.getPurgedGTIDSet(s.server.getState()).FilterByUUID(s.source.UUID)
		return s.newPurgedError(missing.Subtract(buildOwnGTIDSet(s.source.UUID, next.FirstNumber-1)))
	}
	return s.openFile(next, int64(len(binlog.FileMagic)))
}

// sendFileStart names the file, and sends its format description if the stream starts after it.
func (s *stream) sendFileStart() error {
	rotate := binlog.EncodeArtificialRotate(GetServerID(s.source.UUID), s.fileName, s.position, s.hasChecksum)
	s.hasChecksum = true
	start := int64(len(binlog.FileMagic))
	if err := s.replica.WriteEvent(rotate); err != nil || s.position == start {
		return err
	}
	s.input.Reset(io.NewSectionReader(s.handle, start, readBufferSize))
	if _, _, err := s.readEvent(readBufferSize); err != nil {
		return err
	}
	binlog.ClearPosition(s.event)
	return s.replica.WriteEvent(s.event)
}

// sendEvents sends the events up to end, which lies between transactions.
func (s *stream) sendEvents(ctx context.Context, end int64) error {
	s.input.Reset(io.NewSectionReader(s.handle, s.position, end-s.position))
	for s.position < end {
		header, body, err := s.readEvent(end - s.position)
		if err != nil {
			return err
		}
		if header.Type == binlog.EventGTID {
			if isSkipped, err := s.skipKnownTransaction(ctx, header, body); err != nil || ctx.Err() != nil {
				return cmp.Or(err, context.Cause(ctx))
			} else if isSkipped {
				continue
			}
		}
		if err := s.reportSkippedPosition(); err != nil {
			return err
		}
		if err := s.replica.WriteEvent(s.event); err != nil {
			return err
		}
		s.position += int64(header.Size)
	}
	if cap(s.event) > readBufferSize {
		s.event = nil
	}
	return s.reportSkippedPosition()
}

func (s *stream) skipKnownTransaction(ctx context.Context, header binlog.Header, body []byte) (isSkipped bool, err error) {
	event, err := binlog.ParseGTIDEvent(header, body)
	if err != nil {
		return false, s.recordReadError(err)
	}
	if !s.gapSet.IsEmpty() && event.GTID.Number > s.lastNumberBeforeGap {
		return false, s.newPurgedError(s.gapSet)
	}
	if !s.trailingSet.IsEmpty() && !s.server.getState().SourceGTIDSet().Contains(event.GTID) {
		return false, s.newPurgedError(s.trailingSet)
	}
	if event.FollowsSource && !s.isAutoPositioned() {
		if err := s.checkGapMarker(&event); err != nil {
			return false, err
		}
	}
	if s.request.GTIDSet == nil || !s.request.GTIDSet.Contains(event.GTID) {
		if err = s.checkUnloggedChange(&event); err == nil {
			err = s.waitForReverseLimit(ctx, event.GTID)
		}
		if err == nil {
			s.lastSentNumber = event.GTID.Number
		}
		return false, err
	}
	if _, err := s.input.Discard(int(event.Length) - int(header.Size)); err != nil {
		return false, s.recordReadError(err)
	}
	s.position, s.hasSkipped = s.position+int64(event.Length), true
	return true, nil
}

// checkGapMarker ends a stream by position, except at the first cutover for a client that copies the binlog from its start.
// Such a request names no state of the rows. That of a replica may, after it has discarded its relay log.
func (s *stream) checkGapMarker(event *binlog.GTIDEvent) error {
	_, hasUUID := s.replica.GetUserVariable("replica_uuid")
	if _, hasEarlierUUID := s.replica.GetUserVariable("slave_uuid"); s.startsAtFirstEvent && !hasUUID && !hasEarlierUUID && event.GTID.Number > 1 {
		if state, err := s.server.waitForState(event.GTID); err != nil || !state.HasGapRecordUpTo(event.GTID.Number) {
			return err
		}
	}
	return newFatalError("Cannot replicate because the source purged required binary logs: the binlog lacks the transactions "+
		"that the cluster applied from its own source before position %d of '%s'. Copy the data again, or start at position %d",
		s.position, s.fileName, s.position+int64(event.Length))
}

// checkUnloggedChange ends the stream at the marker of a discard or a recopy. The old source passes, because the new rows are its own.
func (s *stream) checkUnloggedChange(event *binlog.GTIDEvent) error {
	isFirst := event.GTID.Number == 1
	if !event.FollowsSource && !isFirst || s.replica.GetUser() == ReverseUser {
		return nil
	}
	state, err := s.server.waitForState(event.GTID)
	if err != nil {
		return err
	}
	lacksEarlyChange := isFirst && s.isAutoPositioned() && state.MayLackEarlyChange(s.knownSet)
	missing, mayLack := state.MayLackUnloggedChange(s.knownSet, event.GTID.Number)
	const message = "Cannot replicate because the source purged required binary logs. %sThe cluster then discarded or recopied migrated tables. Copy the data again"
	switch {
	case !event.FollowsSource && lacksEarlyChange:
		return newFatalError(message, "The data is from before the cluster's first transaction. ")
	case !event.FollowsSource || !mayLack && !lacksEarlyChange:
		return nil
	case !missing.IsEmpty():
		return s.newPurgedError(missing)
	default:
		return newFatalError(message+". If the data came from the cluster's own source, add '%s' to gtid_purged instead", binlog.FormatGapTime(event.CommitTime), event.GTID)
	}
}

// reportSkippedPosition keeps the replica's position equal to the stream's.
func (s *stream) reportSkippedPosition() error {
	if !s.hasSkipped {
		return nil
	}
	s.hasSkipped = false
	return s.sendHeartbeat()
}

func (s *stream) sendHeartbeat() error {
	return s.replica.WriteEvent(binlog.EncodeHeartbeat(GetServerID(s.source.UUID), s.fileName, s.position))
}

// readEvent reads and verifies an event of at most maxSize bytes into s.event.
func (s *stream) readEvent(maxSize int64) (header binlog.Header, body []byte, err error) {
	// At a position inside an event, arbitrary bytes would give the size of the buffer.
	if prefix, err := s.input.Peek(binlog.HeaderSize); err == nil {
		if header = binlog.ParseHeader(prefix); header.NextPosition != uint32(s.position)+header.Size {
			maxSize = min(maxSize, readBufferSize)
		}
	}
	if header, body, err = s.readVerifiedEvent(maxSize); err != nil {
		return header, nil, s.recordReadError(err)
	}
	return header, body, nil
}

func (s *stream) recordReadError(err error) error {
	s.hasReadFailed = true
	return newFatalError("No valid event at position %d of '%s': %v", s.position, s.fileName, err)
}

// waitForChange sends heartbeats only while the node confirms that it is current. A node that is cut
// off ends the stream, so that its replica does not take an old position for the newest.
func (s *stream) waitForChange(ctx context.Context, changed <-chan struct{}) error {
	if err := s.replica.Flush(); err != nil {
		return err
	}
	timer := time.NewTimer(cmp.Or(s.heartbeatPeriod, idleCheckPeriod))
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-changed:
		return nil
	case <-timer.C:
	}
	if err := s.server.readIndex(ctx); err != nil {
		return err
	}
	if err := s.checkSourceSet(true); err != nil || s.heartbeatPeriod == 0 {
		return err
	}
	return s.sendHeartbeat()
}
