package binlogserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
)

// A snapshot installation, a corrupt manifest or a missing file leaves a gap. The files before it may be the last copy of their
// transactions, so they are detached: unlisted and not served, but kept until they expire. Backfill extends the log backward,
// one file at a time, from them and from the peers.

const (
	backfillName = "backfill.tmp"
	// incompleteName is an empty file that stores Log.isIncomplete.
	incompleteName = "incomplete"
	// maxFailedCopyCount ends the wait for a peer that responds and whose copy is never complete, as with a corrupt event size.
	maxFailedCopyCount = 20
)

var (
	errIncompleteCopy = errors.New("the copy lacks a transaction")
	// errBackfillPending means that a later attempt may restore a file, so its transactions must not be reported as purged.
	errBackfillPending = errors.New("this node has yet to restore earlier binlog files from the other members")
)

// markIncomplete requires l.mutex, and sets l.err if it fails.
func (l *Log) markIncomplete() {
	l.isIncomplete = true
	l.createMarker(l.getPath(incompleteName))
}

// markComplete requires l.mutex.
func (l *Log) markComplete() {
	if l.isIncomplete {
		_ = l.options.FS.Remove(l.getPath(incompleteName)) // If it remains, the next start asks the peers again.
	}
	l.isIncomplete = false
}

// detachFiles detaches the first count files. It requires l.mutex.
func (l *Log) detachFiles(count int) {
	l.detachedFiles, l.hasTriedDetachedFile = append(l.detachedFiles, l.unlistFiles(count)...), false
}

// removeDetachedFiles requires l.mutex.
func (l *Log) removeDetachedFiles(isObsolete func(*file) bool) {
	l.detachedFiles = slices.DeleteFunc(l.detachedFiles, func(detached *file) bool {
		if !isObsolete(detached) {
			return false
		}
		_ = l.options.FS.Remove(l.getPath(detached.getName())) // The next start detaches a file that remains.
		return true
	})
}

// Extent tells how far back a Log reaches.
type Extent struct {
	// FirstNumber is the first GTID number, or the largest integer in a log without files.
	FirstNumber uint64 `json:"first_number"`
	// IsComplete is true if Backfill has nothing to restore.
	IsComplete bool `json:"is_complete"`
	// IsRestoring is true if the log has lost or skipped files, and a member may still supply them.
	IsRestoring bool `json:"is_restoring,omitempty"`
	// IsUnaligned is true if the log serves no RangeRequest with RequiresAlignment.
	IsUnaligned bool `json:"is_unaligned,omitempty"`
	// HasUntriedFile is true if a detached file may extend the log.
	HasUntriedFile bool `json:"has_untried_file,omitempty"`
}

// GetExtent returns the current Extent.
func (l *Log) GetExtent() Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checkReadable() != nil {
		return Extent{FirstNumber: math.MaxUint64}
	}
	return Extent{
		FirstNumber: l.files[0].FirstNumber, IsComplete: l.files[0].FirstNumber-1 <= l.lastExpiredNumber, IsRestoring: l.isIncomplete, IsUnaligned: l.needsRotation,
		HasUntriedFile: l.isIncomplete && len(l.detachedFiles) > 0 && !l.hasTriedDetachedFile,
	}
}

// Backfill restores the transactions before the first file, as far as a copy exists and the retention and the size limit
// allow.
func (l *Log) Backfill(ctx context.Context) error {
	if err := l.alignActiveFile(ctx); err != nil {
		l.options.Logger.Debug("earlier binlog files are restored later", "cause", err)
		return nil
	}
	return l.backfillUntil(ctx, func() bool { return false })
}

// backfillUntil is Backfill, but ends early once isSufficient is true.
func (l *Log) backfillUntil(ctx context.Context, isSufficient func() bool) (err error) {
	for isRestored := true; isRestored && err == nil && ctx.Err() == nil && !isSufficient(); {
		l.backfillMutex.Lock()
		if isRestored, err = l.restorePredecessor(ctx); isRestored {
			err = l.Sync()
		} else {
			err = errors.Join(err, l.options.FS.RemoveAll(l.getPath(backfillName)))
		}
		l.backfillMutex.Unlock()
	}
	return err
}

func (l *Log) restorePredecessor(ctx context.Context) (isRestored bool, err error) {
	l.mutex.Lock()
	if l.checkReadable() != nil || l.needsRotation {
		l.mutex.Unlock()
		return false, nil
	}
	attempt := backfillAttempt{log: l, successor: l.files[0]}
	isComplete := attempt.successor.FirstNumber-1 <= l.lastExpiredNumber
	if isComplete || attempt.successor.FirstNumber <= l.firstUnalignedNumber {
		l.markAligned()
	}
	if isComplete {
		l.markComplete()
		l.mutex.Unlock()
		return false, nil
	}
	isUnaligned, isIncomplete := l.firstUnalignedNumber != 0, l.isIncomplete
	attempt.request = RangeRequest{ServerUUID: l.serverUUID, ContainedNumber: attempt.successor.FirstNumber - 1}
	attempt.request.RequiresRotation = attempt.successor.FirstNumber == l.commonBoundary
	var detached *binlogfile.Content
	if count := len(l.detachedFiles); count > 0 {
		detached, _ = binlogfile.OpenContent(l.options.FS, l.getPath(l.detachedFiles[count-1].getName())) // A peer replaces an unreadable file.
	}
	l.mutex.Unlock()
	if detached != nil {
		defer detached.Close()
	}

	// A file that was active at a snapshot installation lacks the Rotate event that the peers may have.
	if attempt.request.RequiresAlignment = isUnaligned || detached != nil && !endsWithRotation(detached, attempt.successor); attempt.request.RequiresAlignment {
		// Boundaries of its own would stay until they expire, so the node uses them only if no member has others.
		if attempt.tryCopies(l.options.PeerRanges(ctx, attempt.request)) || isUnaligned && attempt.mayExistOnPeer(ctx) {
			return attempt.isRestored, attempt.err
		}
		attempt.request.RequiresAlignment = false
	}
	if detached != nil && attempt.tryCopies(slices.Values([]io.Reader{io.NewSectionReader(detached.NewReader(), 0, math.MaxInt64)})) {
		return attempt.isRestored, attempt.err
	}
	attempt.updateLog(func() { l.hasTriedDetachedFile = true })
	if !attempt.tryCopies(l.options.PeerRanges(ctx, attempt.request)) && isIncomplete && !attempt.mayExistOnPeer(ctx) {
		attempt.updateLog(l.markComplete)
	}
	return attempt.isRestored, attempt.err
}

// backfillAttempt is the search for the file before successor.
type backfillAttempt struct {
	log       *Log
	successor *file
	request   RangeRequest
	// corruptCount counts the copies of the last tryCopies that failed a checksum.
	corruptCount int
	isRestored   bool
	err          error
}

// tryCopies lists the first intact copy. It returns false if the search must continue.
func (a *backfillAttempt) tryCopies(copies iter.Seq[io.Reader]) (isDone bool) {
	a.corruptCount = 0
	for content := range copies {
		restored, err := a.log.writeBackfillFile(content, a.request.ServerUUID, a.successor)
		if err == nil {
			a.isRestored, err = a.log.prependFile(restored)
		}
		if !errors.Is(err, errIncompleteCopy) {
			a.err = err
			return true
		}
		if errors.Is(err, binlog.ErrCorrupt) {
			a.corruptCount++
		}
	}
	return false
}

// mayExistOnPeer returns false only if every member responds, and none has an intact copy for a.request.
func (a *backfillAttempt) mayExistOnPeer(ctx context.Context) bool {
	extents, err := a.log.options.ListPeerExtents(ctx)
	holderCount := 0
	for _, extent := range extents {
		if extent.HasUntriedFile && !a.request.RequiresAlignment {
			return true
		}
		if extent.FirstNumber <= a.request.ContainedNumber && (!extent.IsUnaligned || !a.request.RequiresAlignment) {
			holderCount++
		}
	}
	if err != nil || holderCount <= a.corruptCount {
		return err != nil
	}
	mayExist := true
	a.updateLog(func() {
		a.successor.failedCopyCount++
		mayExist = a.successor.failedCopyCount < maxFailedCopyCount
	})
	return mayExist
}

// updateLog calls update with the log's mutex, unless the log has lost more files since the attempt began.
func (a *backfillAttempt) updateLog(update func()) {
	a.log.mutex.Lock()
	defer a.log.mutex.Unlock()
	if !a.successor.isPurged && !a.log.needsRotation {
		update()
	}
}

// endsWithRotation reports whether content has the name of successor where a final Rotate event has it.
func endsWithRotation(content *binlogfile.Content, successor *file) bool {
	name := make([]byte, len(successor.getName()))
	size, err := content.MeasureSize()
	if err == nil {
		_, err = content.NewReader().ReadAt(name, max(size-int64(len(name))-binlog.ChecksumSize, 0))
	}
	return err == nil && string(name) == successor.getName()
}

// writeBackfillFile writes the transactions of content that precede successor to backfillName, as a complete file.
func (l *Log) writeBackfillFile(content io.Reader, serverUUID [16]byte, successor *file) (_ *file, err error) {
	created, err := l.options.FS.Create(l.getPath(backfillName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	restored := newFile(serverUUID, fileRecord{})
	l.mutex.Lock()
	restored.isCompressed = l.compressesFiles
	l.mutex.Unlock()
	stored := restored.newContent(created)
	defer func() { err = errors.Join(err, stored.Close()) }()
	output := bufio.NewWriterSize(io.NewOffsetWriter(stored, 0), readBufferSize)
	if restored.fileRecord, err = copyTransactions(output, content, serverUUID, successor.FirstNumber); err != nil {
		return nil, fmt.Errorf("%w: %w", errIncompleteCopy, err)
	}
	err = errors.Join(output.Flush(), stored.Flush(), stored.SyncData())
	restored.successor, restored.writeTime, restored.storedSize = successor, time.Now(), stored.StoredSize()
	return restored, err
}

// copyTransactions verifies and copies a binlog file up to the transaction endNumber, which it excludes. Write errors stay in output.
func copyTransactions(output *bufio.Writer, content io.Reader, serverUUID [16]byte, endNumber uint64) (record fileRecord, err error) {
	events := newEventReader(content)
	if _, err := events.input.Discard(len(binlog.FileMagic)); err != nil {
		return record, err
	}
	_, _ = output.WriteString(binlog.FileMagic)
	record.Size = int64(len(binlog.FileMagic))
	var nextNumber uint64
	for transactionEnd := record.Size; nextNumber != endNumber || record.Size < transactionEnd; record.Size += int64(len(events.event)) {
		header, body, err := events.readVerifiedEvent(max(transactionEnd-record.Size, readBufferSize))
		if err != nil {
			return record, err
		}
		if header.Type == binlog.EventGTID {
			event, err := binlog.ParseGTIDEvent(header, body)
			if err != nil {
				return record, err
			}
			if nextNumber == 0 {
				record.FirstNumber, nextNumber = event.GTID.Number, event.GTID.Number
			}
			if event.GTID.UUID != serverUUID || event.GTID.Number != nextNumber {
				return record, fmt.Errorf("unexpected transaction %s at position %d", event.GTID, record.Size)
			}
			nextNumber, transactionEnd = nextNumber+1, record.Size+int64(event.Length)
			record.LastCommitTime = max(record.LastCommitTime, event.CommitTime.UnixMicro())
		}
		_, _ = output.Write(events.event)
	}
	// The copy must be a prefix of content, so that each of its positions is valid there. It may thus end without a Rotate event.
	if header, _, err := events.readVerifiedEvent(readBufferSize); err == nil && header.Type == binlog.EventRotate {
		_, _ = output.Write(events.event)
		record.Size += int64(header.Size)
	}
	return record, nil
}

// prependFile lists backfillName as restored, unless the log has changed meanwhile or would purge it again.
func (l *Log) prependFile(restored *file) (isListed bool, err error) {
	limit, requiredNumber := l.MeasureUsage().LimitBytes, l.options.GetFirstRequiredNumber()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || restored.successor.isPurged {
		return false, nil
	}
	isExpired := time.Since(time.UnixMicro(restored.LastCommitTime)) > l.options.Retention && restored.successor.FirstNumber <= requiredNumber
	if isExpired || sumFileSizes(l.files)+restored.getDiskSize() > limit {
		l.lastExpiredNumber = restored.successor.FirstNumber - 1
		if !l.needsRotation {
			l.markComplete()
		}
		return false, nil
	}
	if err := l.options.FS.Rename(l.getPath(backfillName), l.getPath(restored.getName())); err != nil {
		return false, err
	}
	// The rename has replaced a detached file of the same name.
	l.detachedFiles = slices.DeleteFunc(l.detachedFiles, func(detached *file) bool { return detached.getName() == restored.getName() })
	l.removeDetachedFiles(func(detached *file) bool { return detached.FirstNumber >= restored.FirstNumber })
	l.files, l.isDirty, l.hasTriedDetachedFile = slices.Insert(l.files, 0, restored), true, false
	l.options.Logger.Info("restored a binlog file", "file", restored.getName())
	return true, nil
}
