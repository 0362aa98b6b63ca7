package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/unstreamed"
	"github.com/transload/transload/internal/mysql/gtid"
)

// The old source's applier finds a row by its key, and overwrites values that only the source has. Its binlog keeps them as the
// before image. So the leader compares the before images in both binlogs, and saves each of the source's that differs.
// That reads every transaction twice more, so it begins only once the source may have rows of its own, and then goes back to
// the last time at which it had none. See journal/bug-reverse-stream-overwrites-differing-row.md.

const (
	// suspicionInterval separates the searches for a sign of such rows, and overwriteRecordInterval the commits of the progress.
	suspicionInterval       = 2 * time.Second
	overwriteRecordInterval = time.Minute
	// imageStreamTimeout closes streams that are not read, and ends the attempts to get a transaction from them.
	imageStreamTimeout = 15 * time.Second
	// maxFinalSessionWait exceeds the start of a session, which has two steps.
	maxFinalSessionWait = 3 * fence.StepTimeout
	// maxSavedBatchSize bounds the statements of one save, unless a single row is larger.
	maxSavedBatchSize = 256 << 10
)

var errOverwriteCheckIncomplete = errors.New("the leader is still checking the source's binlog for overwritten rows")

// overwriteCheck is the progress of one term beyond state.OverwriteCheck.
type overwriteCheck struct {
	mutex sync.Mutex
	// password identifies the reverse stream that the other fields describe.
	password             string
	checked              gtid.Set
	pollTime, recordTime time.Time
	// stallTime is the time spent in vain since checked last advanced, in attempts that failed or found a stream idle.
	stallTime time.Duration
	// The readers are nil while their streams are closed. They are in the transaction currentGTID, unless that is zero.
	onSource, inCluster *imageReader
	currentGTID         gtid.GTID
	closeTimer          *time.Timer
	// savedTables has the destination of the rows of each table definition.
	savedTables map[*catalog.Table]*savedRows
}

// savedRows is a table of state.Record.SavedTables that has single rows.
type savedRows struct {
	state.SavedTable
	rowCount int
	// insertions are not executed yet.
	insertions []string
}

func (c *overwriteCheck) closeStreams() {
	for _, reader := range []*imageReader{c.onSource, c.inCluster} {
		if reader != nil {
			reader.stream.Close()
		}
	}
	c.onSource, c.inCluster, c.currentGTID = nil, nil, gtid.GTID{}
}

// saveOverwrittenRows works for about reverseStatusInterval, and returns errOverwriteCheckIncomplete if transactions remain.
// Unless isFinal, it may leave the last suspicionInterval to a later call.
func (s *Stream) saveOverwrittenRows(ctx context.Context, session fence.Session, isFinal bool) error {
	c := &s.overwrites
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, err := s.store.Read()
	if err != nil || current.Reverse == nil || current.Reverse.IsUnlogged || !session.Profile().HasReplication {
		return err
	}
	if c.password != current.Reverse.Password {
		c.closeStreams()
		c.password, c.checked, c.savedTables = current.Reverse.Password, current.Reverse.Overwrites.Checked.Clone(), map[*catalog.Table]*savedRows{}
		c.recordTime, c.stallTime = time.Now(), 0
	}
	recorded := current.Reverse.Overwrites
	if !recorded.IsActive && !isFinal && time.Since(c.pollTime) < suspicionInterval {
		return nil
	}
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	applied, err := s.filterReverseGTIDs(executed, current)
	isActive := recorded.IsActive
	if err == nil && !isActive {
		c.pollTime = time.Now()
		isActive, err = s.mayHaveOwnRows(ctx, session.Conn, current)
	}
	if err != nil {
		return err
	} else if isActive && !current.Reverse.HasGap { // The rows that a gap has left stale are not the source's own.
		err = s.checkOverwrites(ctx, session, current, executed, applied)
	} else {
		c.checked = applied
	}
	if isActive != recorded.IsActive || time.Since(c.recordTime) > overwriteRecordInterval && !c.checked.Equal(recorded.Checked) && (err == nil || errors.Is(err, errOverwriteCheckIncomplete)) {
		c.recordTime = time.Now()
		return cmp.Or(s.store.CommitEvent(nil, state.OverwritesChecked{IsActive: isActive, Checked: c.checked.Clone()}), err)
	}
	return err
}

// mayHaveOwnRows reports whether anything indicates that the source has values that the cluster lacks.
func (s *Stream) mayHaveOwnRows(ctx context.Context, conn *source.Conn, current state.Record) (bool, error) {
	if differing, err := s.config.ListDifferingTables(&current); err != nil || len(differing) > 0 || current.SourceOnlyGTIDSet != "" {
		return err == nil, err
	}
	return unstreamed.MayHaveUnloggedWrites(ctx, conn, s.store.Machine.State())
}

// checkOverwrites advances checked toward applied, the cluster's part of executed.
func (s *Stream) checkOverwrites(ctx context.Context, session fence.Session, current state.Record, executed, applied gtid.Set) error {
	c := &s.overwrites
	unchecked := applied.Subtract(c.checked)
	if unchecked.IsEmpty() {
		return nil
	}
	purged, err := session.ReadPurgedGTIDSet(ctx)
	if err != nil {
		return err
	} else if c.onSource == nil && unchecked.Intersects(purged) {
		s.skipOverwriteCheck(unchecked.Intersect(purged), errors.New("the source has purged them"))
		return errOverwriteCheckIncomplete
	}
	startTime := time.Now()
	readError := s.compareImages(ctx, current, executed.Subtract(unchecked), unchecked)
	if readError != nil {
		c.closeStreams()
		_ = poll.Sleep(ctx, reverseStatusInterval) // The end of ctx is reported below.
	}
	if c.checked.Intersects(unchecked) {
		c.stallTime = 0
	} else if readError != nil || c.onSource.isIdle {
		c.stallTime += time.Since(startTime)
	}
	if err := cmp.Or(context.Cause(ctx), s.writeSavedRows(ctx, session, current)); err != nil {
		return err
	}
	if unchecked = unchecked.Subtract(c.checked); unchecked.IsEmpty() {
		return nil
	} else if c.stallTime > imageStreamTimeout {
		s.skipOverwriteCheck(unchecked, cmp.Or(readError, errors.New("a binlog lacks them")))
	}
	return errOverwriteCheckIncomplete
}

// skipOverwriteCheck keeps a binlog that cannot be read from blocking the rollback.
func (s *Stream) skipOverwriteCheck(skipped gtid.Set, cause error) {
	s.store.Logger.Error("transactions of the reverse stream cannot be checked for overwritten rows", "gtid_set", skipped.String(), "error", state.DescribeError(cause))
	s.overwrites.closeStreams()
	s.overwrites.checked, s.overwrites.stallTime = s.overwrites.checked.Union(skipped), 0
}

// compareImages reads the transactions of unchecked until reverseStatusInterval has passed, or a batch of rows is full.
// A new stream of the source starts after position.
func (s *Stream) compareImages(ctx context.Context, current state.Record, position, unchecked gtid.Set) error {
	c := &s.overwrites
	if c.onSource == nil {
		stream, err := source.OpenBinlogStream(context.WithoutCancel(ctx), current.Source, position)
		if err != nil {
			return err
		}
		c.onSource = &imageReader{stream: stream}
	}
	defer c.scheduleClose()
	defer context.AfterFunc(ctx, c.onSource.stream.Close)()
	applied := s.store.Machine.State()
	for deadline, batchSize := time.Now().Add(reverseStatusInterval), 0; time.Now().Before(deadline) && batchSize < maxSavedBatchSize; {
		if c.currentGTID.Number == 0 {
			if c.checked.ContainsSet(unchecked) {
				return nil
			} else if err := s.startImageTransaction(ctx, current, applied.ServerUUID, unchecked); err != nil {
				return err
			}
			continue
		}
		hasImage, err := c.onSource.readImage(applied.Catalog)
		isEqual := true
		if hasImage {
			isEqual, err = c.inCluster.containsImage(applied.Catalog, c.onSource)
		}
		if err == nil && !isEqual {
			var size int
			size, err = c.addSavedRow()
			batchSize += size
		}
		if err != nil {
			return err
		} else if !hasImage {
			c.checked.AddInterval(c.currentGTID.Source, gtid.Interval{First: c.currentGTID.Number, Last: c.inCluster.lastNumber})
			c.currentGTID = gtid.GTID{}
		}
	}
	return nil
}

// scheduleClose ends the streams of a term or a reverse stream that has ended.
func (c *overwriteCheck) scheduleClose() {
	if c.closeTimer != nil {
		c.closeTimer.Stop()
	}
	c.closeTimer = time.AfterFunc(imageStreamTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.closeStreams()
	})
}

// startImageTransaction reads one result of the source's stream. If that begins a transaction of the cluster, it sets currentGTID
// and advances the cluster's stream to it.
func (s *Stream) startImageTransaction(ctx context.Context, current state.Record, clusterUUID [16]byte, unchecked gtid.Set) error {
	c := &s.overwrites
	id, err := c.onSource.startTransaction()
	if err != nil || id.UUID != clusterUUID {
		return err
	}
	lastNumber := id.Number
	if current.Fence.IsMariaDB { // One commit there has all transactions since the previous one, which the stream shows as empty.
		if part := c.onSource.part; len(part.RowsEvents) == 0 && part.Statement == nil {
			return nil
		}
		for _, interval := range unchecked.Subtract(c.checked).Intervals() {
			id.Number = min(id.Number, interval.First)
		}
	}
	for isReopened, startTime := false, time.Now(); ; {
		if c.inCluster == nil {
			stream, err := s.openOwnBinlog(context.WithoutCancel(ctx), current, id.Number, id.Number)
			if err != nil {
				return err
			}
			c.inCluster, isReopened = &imageReader{stream: stream}, true
		}
		switch own, err := c.inCluster.startTransaction(); {
		case err != nil || ctx.Err() != nil:
			return cmp.Or(context.Cause(ctx), err)
		case own == id:
			c.currentGTID, c.inCluster.lastNumber = id, lastNumber
			return nil
		case own.Number > id.Number && !isReopened: // Parallel appliers have committed in another order.
			c.inCluster.stream.Close()
			c.inCluster = nil
		case own.Number > id.Number || c.inCluster.isIdle && time.Since(startTime) > imageStreamTimeout:
			return fmt.Errorf("the cluster's binlog lacks transaction %s", id)
		}
	}
}

// addSavedRow queues the source's current image, and returns the size of its statement.
func (c *overwriteCheck) addSavedRow() (size int, err error) {
	table, image := c.onSource.table, &c.onSource.decoder.Before
	saved := c.savedTables[table]
	if saved == nil {
		saved = &savedRows{SavedTable: state.SavedTable{OriginalName: table.QualifiedName(), SavedName: newSavedTableName(), HasOnlyOverwrittenRows: true}}
		c.savedTables[table] = saved
	}
	var assignments []string
	for index, value := range image.Row {
		if column := &table.Columns[index]; !column.IsVirtual() && image.IsPresent(index) {
			literal, err := scan.FormatLiteral(&column.Type, value)
			if err != nil {
				return 0, err
			}
			assignments = append(assignments, catalog.QuoteIdentifier(column.Name)+" = "+literal)
		}
	}
	insertion := "INSERT INTO " + saved.SavedName + " SET " + strings.Join(assignments, ", ")
	saved.insertions = append(saved.insertions, insertion)
	return len(insertion), nil
}

// writeSavedRows executes the queued insertions. It keeps them if the session is lost, and logs a rejection.
func (s *Stream) writeSavedRows(ctx context.Context, session fence.Session, current state.Record) error {
	for table, saved := range s.overwrites.savedTables {
		if len(saved.insertions) == 0 {
			continue
		}
		err := s.insertSavedRows(ctx, recreation{session: session, current: current}, table, saved)
		if err != nil && (ctx.Err() != nil || source.IsTransient(err)) {
			return err
		} else if err != nil {
			s.store.Logger.Error("the reverse stream has overwritten rows that only the old source's binlog still has", "table", saved.OriginalName,
				"row_count", len(saved.insertions), "checked_gtid_set", s.overwrites.checked.String(), "error", state.DescribeError(err))
			delete(s.overwrites.savedTables, table)
		}
		saved.insertions = nil
	}
	return nil
}

func (s *Stream) insertSavedRows(ctx context.Context, rebuild recreation, table *catalog.Table, saved *savedRows) error {
	script := []string{copySettings}
	if saved.rowCount == 0 {
		creation, err := rebuild.formatCopyCreation(ctx, catalog.ObjectKey{Database: table.Database, Name: table.Name}, "IF NOT EXISTS "+saved.SavedName)
		if err := cmp.Or(err, s.store.CommitEvent(nil, state.TableSavePlanned(saved.SavedTable))); err != nil {
			return err
		}
		script = append(script, creation+" LIMIT 0")
	}
	script = append(append(append(script, "BEGIN"), saved.insertions...), "COMMIT")
	if err := rebuild.session.ExecuteScriptUnderFence(ctx, script); err != nil {
		return err
	}
	var rowCount int
	row, err := rebuild.session.QueryRow(ctx, "SELECT COUNT(*) FROM "+saved.SavedName, 1)
	if err == nil {
		_, err = fmt.Sscan(row[0], &rowCount)
	}
	if err != nil || rowCount < saved.rowCount+len(saved.insertions) {
		return cmp.Or(err, fmt.Errorf("%w the insertions into %s, as its error log says", errStatementRejected, saved.SavedName))
	}
	s.store.Logger.Warn("rows that the reverse stream has overwritten were saved on the old source", "table", saved.OriginalName, "saved_table", saved.SavedName, "row_count", rowCount)
	saved.rowCount = rowCount
	return nil
}

// advanceOverwriteCheck is the periodic task of saveOverwrittenRows.
func (s *Stream) advanceOverwriteCheck(ctx context.Context, session fence.Session) error {
	if err := s.saveOverwrittenRows(ctx, session, false); !errors.Is(err, errOverwriteCheckIncomplete) {
		return err
	}
	return nil
}

// completeOverwriteCheck returns once every transaction that the source has applied is checked.
func (s *Stream) completeOverwriteCheck(ctx context.Context, session fence.Session) error {
	for {
		if err := s.saveOverwrittenRows(ctx, session, true); !errors.Is(err, errOverwriteCheckIncomplete) {
			return err
		} else if err := poll.Sleep(ctx, poll.MinimumRetryDelay); err != nil {
			return err
		}
	}
}

// RunAfterOverwriteCheck calls commit, which ends the reverse stream, once every overwritten row is saved and the applier can overwrite
// no other. The source may be gone for good, so a check that is impossible only gives a warning.
func (s *Stream) RunAfterOverwriteCheck(ctx context.Context, checked state.Record, commit func() error) (warnings []string, err error) {
	if checked.Phase != state.PhaseCompleted || checked.Reverse == nil || checked.Reverse.IsUnlogged || checked.IsDetached || checked.Attempt != nil {
		return nil, commit()
	}
	// Only a session that has failed ends the wait early. That of a new leader may still be starting, and has not looked for such rows yet.
	earliestEndTime := time.Now().Add(generic.IfElse(checked.Reverse.Overwrites.IsActive, fence.StepTimeout, suspicionInterval))
	sessionWait, cancel := context.WithTimeout(ctx, maxFinalSessionWait)
	defer cancel()
	sessionWait, cancelOnFailure := poll.CancelWhen(sessionWait, ErrApplierFailed, func() bool { return !s.isFollowing() && time.Now().After(earliestEndTime) })
	defer cancelOnFailure()
	var checkError, commitError error
	waitError := s.runOnReverseSession(sessionWait, func(sessionContext context.Context, session fence.Session) error {
		stepContext, cancel := context.WithCancel(sessionContext)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if checkError = s.stopApplierAndCheckOverwrites(stepContext, session); checkError == nil {
			commitError = commit()
		}
		return cmp.Or(checkError, commitError) // The next session starts the applier again.
	})
	switch cause := cmp.Or(waitError, checkError); {
	case cause == nil:
		return nil, commitError
	case ctx.Err() != nil || checkError != nil && !source.IsRejection(checkError):
		return nil, fmt.Errorf("cannot finish: the check for rows that the reverse stream has overwritten was interrupted; repeat the command: %w", cause)
	default:
		warnings = []string{"warning: the reverse stream may have overwritten rows that only the old source had; they remain in its binlog, " +
			"which cannot be read: " + state.DescribeError(cause)}
	}
	return warnings, commit()
}

// stopApplierAndCheckOverwrites leaves the applier running unless the source may have rows of its own.
func (s *Stream) stopApplierAndCheckOverwrites(ctx context.Context, session fence.Session) error {
	if err := s.saveOverwrittenRows(ctx, session, true); err != nil && !errors.Is(err, errOverwriteCheckIncomplete) {
		return err
	}
	current, err := s.store.Read()
	if err != nil || current.Reverse == nil || !current.Reverse.Overwrites.IsActive {
		return err
	}
	if channel := session.GetReverseChannel(); channel.RejectManaged() == nil { // A managed source's applier keeps running.
		if err := s.stopApplier(ctx, channel); err != nil {
			return err
		}
	}
	return s.completeOverwriteCheck(ctx, session)
}
