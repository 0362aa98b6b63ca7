package binlogserver

import (
	"math"

	"github.com/transload/transload/internal/mysql/gtid"
)

// Usage describes the disk space of a Log.
type Usage struct {
	Bytes int64
	// LimitBytes is math.MaxInt64 if Options.MaxSize is zero and the file system does not report its free space.
	LimitBytes int64
	// LastEvictedNumber is the last GTID number that the size limit has purged since the Log was opened, or zero.
	LastEvictedNumber uint64
}

// MeasureUsage returns the current size and size limit.
func (l *Log) MeasureUsage() Usage {
	disk, err := l.options.FS.GetDiskUsage(l.directory)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := Usage{Bytes: sumFileSizes(l.files) + sumFileSizes(l.detachedFiles), LimitBytes: math.MaxInt64, LastEvictedNumber: l.lastEvictedNumber}
	if l.options.MaxSize > 0 {
		usage.LimitBytes = l.options.MaxSize
	} else if err == nil {
		// The limit falls as the database grows, so the binlog never takes more space than it leaves free.
		usage.LimitBytes = (usage.Bytes + int64(disk.AvailBytes)) / 2
	}
	return usage
}

// MeasureBytesFrom returns the size of the files that have the transaction with the GTID number firstNumber or a later one.
func (l *Log) MeasureBytesFrom(firstNumber uint64) (size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, endNumber := len(l.files)-1, l.nextNumber; index >= 0 && endNumber > firstNumber; index-- {
		size, endNumber = size+l.files[index].getDiskSize(), l.files[index].FirstNumber
	}
	return size
}

func sumFileSizes(files []*file) (size int64) {
	for _, listed := range files {
		size += listed.getDiskSize()
	}
	return size
}

// enforceSizeLimit purges the oldest files, but never the active one, until the rest fit the limit. Their commits are within the
// retention, so a replica may still need them, and every such purge is logged.
func (l *Log) enforceSizeLimit() error {
	limit := l.MeasureUsage().LimitBytes
	evicted := l.evictFiles(limit)
	if evicted.IsEmpty() {
		return nil
	}
	l.options.Logger.Warn("the binlog exceeded its size limit, so transactions were purged before the end of their retention; "+
		"a replica that lacks them cannot follow this node, and if that is the old source, a rollback needs `transload migrate resend --all`",
		"limit_bytes", limit, "purged", evicted.String())
	return l.Sync()
}

func (l *Log) evictFiles(limit int64) (evicted gtid.Set) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, size := 0, sumFileSizes(l.files)+sumFileSizes(l.detachedFiles)
	l.removeDetachedFiles(func(detached *file) bool {
		if size <= limit {
			return false
		}
		size -= detached.getDiskSize()
		l.options.Logger.Warn("the binlog exceeded its size limit, so a file before a gap was removed", "file", detached.getName())
		return true
	})
	for ; size > limit && count < len(l.files)-1; count++ {
		size -= l.files[count].getDiskSize()
	}
	if l.err != nil || count == 0 {
		return evicted
	}
	l.lastEvictedNumber = l.files[count].FirstNumber - 1
	evicted.AddInterval(gtid.Source{UUID: l.serverUUID}, gtid.Interval{First: l.files[0].FirstNumber, Last: l.lastEvictedNumber})
	l.dropFiles(count)
	return evicted
}
