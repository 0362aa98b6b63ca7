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
)

// A snapshot installation, a corrupt manifest or a missing file leaves a gap. The files before it may be the last copy of their
// transactions, so they are detached: unlisted and not served, but kept until they expire. Backfill extends the log backward,
// one file at a time, from them and from the peers.

const backfillName = "backfill.tmp"

var errIncompleteCopy = errors.New("the copy lacks a transaction")

// detachFiles detaches the first count files. It requires l.mutex.
func (l *Log) detachFiles(count int) {
	l.detachedFiles = append(l.detachedFiles, l.unlistFiles(count)...)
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
}

// GetExtent returns the current Extent.
func (l *Log) GetExtent() Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checkReadable() != nil {
		return Extent{FirstNumber: math.MaxUint64}
	}
	return Extent{FirstNumber: l.files[0].FirstNumber, IsComplete: l.files[0].FirstNumber-1 <= l.lastExpiredNumber}
}

// Backfill restores the transactions before the first file, as far as a copy exists and the retention and the size limit
// allow.
func (l *Log) Backfill(ctx context.Context) error {
	if err := l.alignActiveFile(ctx); err != nil {
		l.options.Logger.Info("earlier binlog files are restored later", "cause", err)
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
	successor := l.files[0]
	isComplete := successor.FirstNumber-1 <= l.lastExpiredNumber
	if isComplete || successor.FirstNumber <= l.firstUnalignedNumber {
		l.markAligned()
	}
	if isComplete {
		l.mutex.Unlock()
		return false, nil
	}
	request := RangeRequest{ServerUUID: l.serverUUID, ContainedNumber: successor.FirstNumber - 1, RequiresAlignment: l.firstUnalignedNumber != 0}
	var detached vfs.File
	if count := len(l.detachedFiles); count > 0 {
		detached, _ = l.options.FS.Open(l.getPath(l.detachedFiles[count-1].getName())) // A peer replaces an unreadable file.
	}
	l.mutex.Unlock()

	var sources []iter.Seq[io.Reader]
	if request.RequiresAlignment {
		sources = append(sources, l.options.PeerRanges(ctx, request))
		request.RequiresAlignment = false
	}
	if detached != nil {
		defer detached.Close()
		sources = append(sources, slices.Values([]io.Reader{detached}))
	}
	for _, copies := range append(sources, l.options.PeerRanges(ctx, request)) {
		for content := range copies {
			if restored, err := l.writeBackfillFile(content, request.ServerUUID, successor); err == nil {
				return l.prependFile(restored)
			} else if !errors.Is(err, errIncompleteCopy) {
				return false, err
			}
		}
	}
	return false, nil
}

// writeBackfillFile writes the transactions of content that precede successor to backfillName, as a complete file.
func (l *Log) writeBackfillFile(content io.Reader, serverUUID [16]byte, successor *file) (_ *file, err error) {
	handle, err := l.options.FS.Create(l.getPath(backfillName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	output := bufio.NewWriterSize(handle, writeBufferSize)
	record, err := copyTransactions(output, content, serverUUID, successor.FirstNumber)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errIncompleteCopy, err)
	}
	restored := newFile(serverUUID, record)
	restored.successor, restored.writeTime = successor, time.Now()
	return restored, errors.Join(output.Flush(), handle.SyncData())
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
	if isExpired || sumFileSizes(l.files)+restored.Size > limit {
		l.lastExpiredNumber = restored.successor.FirstNumber - 1
		return false, nil
	}
	if err := l.options.FS.Rename(l.getPath(backfillName), l.getPath(restored.getName())); err != nil {
		return false, err
	}
	// The rename has replaced a detached file of the same name.
	l.detachedFiles = slices.DeleteFunc(l.detachedFiles, func(detached *file) bool { return detached.getName() == restored.getName() })
	l.removeDetachedFiles(func(detached *file) bool { return detached.FirstNumber >= restored.FirstNumber })
	l.files, l.isDirty = slices.Insert(l.files, 0, restored), true
	l.options.Logger.Info("restored a binlog file", "file", restored.getName())
	return true, nil
}
