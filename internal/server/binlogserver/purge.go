package binlogserver

import (
	"time"

	"github.com/transload/transload/internal/mysql/binlog"
)

// maxPurgeInterval bounds the bytes that are written between two checks of the size limit.
const maxPurgeInterval = time.Second

func (l *Log) purgePeriodically() {
	ticker := time.NewTicker(min(l.rotationInterval, maxPurgeInterval))
	defer ticker.Stop()
	for {
		select {
		case <-l.stopPurge:
			return
		case now := <-ticker.C:
			err := l.PurgeBefore(now.Add(-l.options.Retention))
			if err == nil {
				err = l.enforceSizeLimit()
			}
			if err != nil {
				// The error is permanent, so the next Observe stops the state machine.
				l.options.Logger.Error("failed to purge the binlog", "cause", err)
				return
			}
		}
	}
}

// PurgeBefore removes the leading files whose transactions were all committed, and written by this node, before cutoff. A stream
// may finish the file that it is reading.
func (l *Log) PurgeBefore(cutoff time.Time) error {
	if count, err := l.dropExpiredFiles(cutoff); err != nil || count == 0 {
		return err
	}
	return l.Sync()
}

func (f *file) isOlderThan(cutoff time.Time) bool {
	return f.LastCommitTime < cutoff.UnixMicro() && f.writeTime.Before(cutoff)
}

func (l *Log) dropExpiredFiles(cutoff time.Time) (count int, err error) {
	requiredNumber := l.options.GetFirstRequiredNumber()
	l.lockWriter()
	defer l.unlockWriter()
	// isRequiredBefore reports whether a required transaction precedes the file at index, or the end of the log.
	isRequiredBefore := func(index int) bool {
		return requiredNumber < l.nextNumber && (index >= len(l.files) || requiredNumber < l.files[index].FirstNumber)
	}
	l.removeDetachedFiles(func(detached *file) bool { return detached.isOlderThan(cutoff) && !isRequiredBefore(0) })
	for count < len(l.files) && l.files[count].FirstNumber < l.nextNumber && l.files[count].isOlderThan(cutoff) && !isRequiredBefore(count+1) {
		count++
	}
	if l.err != nil || count == 0 {
		return 0, l.err
	}
	// An idle log expires too. It keeps an empty file, at which streams can start.
	if count == len(l.files) {
		if err := l.rotateIdleFile(); err != nil {
			return 0, err
		}
	}
	l.dropFiles(count)
	return count, nil
}

// rotateIdleFile ends the active file where the next transaction would. It requires l.mutex.
func (l *Log) rotateIdleFile() error {
	l.idleEnd = FileInfo{l.getActiveFile().getName(), l.getActiveFile().Size}
	err := l.rotate()
	l.idleSuccessor = l.getActiveFile()
	return err
}

// resolveIdlePosition returns this node's coordinates for those that another node gives the end of an idle log. Each node
// expires the last file by its own timer. It requires l.mutex.
func (l *Log) resolveIdlePosition(requested FileInfo) (FileInfo, error) {
	if successor := l.idleSuccessor; requested == l.idleEnd && successor != nil {
		return FileInfo{successor.getName(), int64(len(binlog.FileMagic))}, nil
	}
	active := l.getActiveFile()
	if active.FirstNumber < l.nextNumber && time.Since(time.UnixMicro(active.LastCommitTime)) > l.options.Retention/2 &&
		requested.Name == newFile(l.serverUUID, fileRecord{FirstNumber: l.nextNumber}).getName() {
		return requested, l.rotateIdleFile()
	}
	return requested, nil
}
