// Package binlogserver keeps the cluster's own transactions in MySQL binlog
// files, and streams them to replicas.
//
// Every node derives the files from the transactions that it applies, so they
// are never on the commit path and need no fsync of their own per commit.
// Three invariants hold:
//
//   - The files hold consecutive GTID numbers. Whatever precedes the first file
//     counts as purged, so a reader gets error 1236 and never a hole.
//   - A file is named after its first GTID number, and its bytes depend only on
//     the transactions from that number on. A name and a position therefore mean
//     the same on every node that has the file.
//   - The manifest describes only synced bytes, and is synced before the state
//     machine's resume point passes their transactions. Recovery returns to the
//     manifest, and replay appends the rest again.
package binlogserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// DefaultRetention is the default of Options.Retention.
	DefaultRetention = 24 * time.Hour

	// A file ends once it has maxFileSize bytes, and at each multiple of the rotation interval.
	maxFileSize         = 128 << 20
	minRotationInterval = 100 * time.Millisecond
	maxRotationInterval = time.Hour
	// maxRetiredWriterCount bounds the files that rotations leave open until the next Sync.
	maxRetiredWriterCount = 16
)

// ErrClosed means that the Log was closed.
var ErrClosed = errors.New("the binlog is closed")

// Options configure a Log. Every field is optional.
type Options struct {
	// Retention is the age of a commit after which it is purged, within a further quarter of that age.
	Retention time.Duration
	// MaxSize is the total size above which the oldest files are purged whatever their age. Zero selects half of the sum of
	// that size and the free disk space.
	MaxSize int64
	// GetFirstRequiredNumber returns the GTID number from which transactions are kept beyond Retention, within MaxSize.
	GetFirstRequiredNumber func() uint64
	// PeerRanges supplies the replacements of corrupt events.
	PeerRanges PeerRanges
	// ListPeerExtents returns the Extent of every other member, or an error if one does not respond.
	ListPeerExtents func(context.Context) ([]Extent, error)
	// RotateCluster commits a rotation, and returns once this node has applied it. It may return errors.ErrUnsupported.
	RotateCluster func(context.Context) error
	// IsFollowedByMySQL57 may be nil. Its calls are serial.
	IsFollowedByMySQL57 func(*statemachine.State) bool
	FS                  vfs.FS
	Logger              *slog.Logger
}

// file is one binlog file. Its fields are protected by Log.mutex.
type file struct {
	fileRecord
	baseName string
	// isCompressed does not affect Size and the positions, which are those of the plain file. storedSize is the size of its frames.
	isCompressed bool
	storedSize   int64
	// content is nil before the first openHandle.
	content *sharedContent
	// successor is the next file, and nil in the last one.
	successor *file
	isPurged  bool
	// isUnreadable is true from the failure of a stream at a corrupt event until the repair of the file.
	isUnreadable bool
	// failedCopyCount counts the failures to copy the predecessor from a peer that reported it.
	failedCopyCount int
	// writeTime is when this node wrote the last transaction. Unlike LastCommitTime it does not depend on the leader's clock,
	// and it has a monotonic reading. The time from the last write before a restart to that restart does not count.
	writeTime time.Time
}

// Log is the binlog of one node. It implements statemachine.Observer.
type Log struct {
	directory        string
	options          Options
	rotationInterval time.Duration
	stopPurge        chan struct{}
	purgeGroup       sync.WaitGroup

	// backfillMutex serializes the users of backfillName, and is taken before syncMutex.
	backfillMutex sync.Mutex
	// syncMutex serializes Sync, and is taken before mutex.
	syncMutex sync.Mutex
	// writerMutex is held while a transaction is written, which can take long, and for every change of the active file. It is taken
	// after syncMutex and before mutex. Its holder may read writer, encoder, dependencies and scratch without mutex.
	writerMutex sync.Mutex

	mutex sync.Mutex
	// err is the first failure, after which nothing is written or served.
	err               error
	serverUUID        [16]byte
	nextNumber        uint64
	lastEvictedNumber uint64
	// lastExpiredNumber is the last transaction known to be outside the retention or the size limit.
	lastExpiredNumber uint64
	// firstUnalignedNumber is zero in an aligned log. needsRotation is true until the files before commonBoundary are detached.
	firstUnalignedNumber uint64
	needsRotation        bool
	// commonBoundary, unless it is zero, starts a file on every node.
	commonBoundary uint64
	// compressesFiles selects the format of new files. It is false while a member may return to release 89daf07a.
	compressesFiles bool
	// isRestored is true after the first Restore, which has the state at the node's start.
	isRestored bool
	// detachedFiles precede a gap before files, in ascending order.
	detachedFiles []*file
	// isIncomplete is true from the loss of a file until Backfill has restored all that any member has. incompleteName stores it.
	isIncomplete bool
	// hasTriedDetachedFile is true if the last detached file lacks the transaction before files.
	hasTriedDetachedFile bool
	// idleEnd is the end of the last transaction before the last rotation of an idle log, which created idleSuccessor.
	idleEnd       FileInfo
	idleSuccessor *file
	// files is empty until Restore gives the cluster's UUID. Its last element is open in writer.
	files        []*file
	writer       *fileHandle
	encoder      *binlog.Encoder
	dependencies dependencyTracker
	scratch      rowScratch
	// changed is closed by the next change. It is nil while no stream waits.
	changed chan struct{}

	// Sync closes retiredWriters, and removes obsoleteFiles once the manifest no longer lists them.
	retiredWriters []*fileHandle
	obsoleteFiles  []*file
	isDirty        bool
}

// Open opens or creates the binlog in directory, and starts to purge it.
func Open(directory string, options Options) (*Log, error) {
	if options.Retention < 0 {
		return nil, fmt.Errorf("open binlog: retention %s is negative", options.Retention)
	}
	options.Retention = cmp.Or(options.Retention, DefaultRetention)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.FS = cmp.Or(options.FS, vfs.Default)
	if options.PeerRanges == nil {
		options.PeerRanges = func(context.Context, RangeRequest) iter.Seq[io.Reader] { return slices.Values([]io.Reader{}) }
	}
	if options.ListPeerExtents == nil {
		options.ListPeerExtents = func(context.Context) ([]Extent, error) { return nil, nil }
	}
	if options.RotateCluster == nil {
		options.RotateCluster = func(context.Context) error { return errors.ErrUnsupported }
	}
	if options.GetFirstRequiredNumber == nil {
		options.GetFirstRequiredNumber = func() uint64 { return gtid.MaxNumber }
	}
	log := &Log{
		directory: directory, options: options, stopPurge: make(chan struct{}),
		rotationInterval: min(max(options.Retention/8, minRotationInterval), maxRotationInterval),
	}
	if err := log.recoverFiles(); err != nil {
		return nil, fmt.Errorf("open binlog in %s: %w", directory, err)
	}
	log.purgeGroup.Go(log.purgePeriodically)
	return log, nil
}

// Close syncs the log and ends its streams. Close the state machine first.
func (l *Log) Close() error {
	close(l.stopPurge)
	l.purgeGroup.Wait()
	err := l.Sync()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.lockWriter()
	defer l.unlockWriter()
	l.retireWriter()
	for _, writer := range l.retiredWriters {
		err = errors.Join(err, writer.Close())
	}
	l.retiredWriters, l.err = nil, ErrClosed
	l.notifyStreams()
	return err
}

// GetServerID returns the value of @@server_id, which every node of a cluster shares. It is at least
// 2^30, above the ids that operators choose, because a replica ignores events that have its own id.
func GetServerID(serverUUID [16]byte) uint32 { return binlog.GetServerID(serverUUID) }

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.directory, name) }

// lockWriter takes l.writerMutex and l.mutex.
func (l *Log) lockWriter() {
	l.writerMutex.Lock()
	l.mutex.Lock()
}

func (l *Log) unlockWriter() {
	l.mutex.Unlock()
	l.writerMutex.Unlock()
}

// The remaining methods of this file require l.mutex, and those that change the active file also l.writerMutex.

func (l *Log) getActiveFile() *file { return l.files[len(l.files)-1] }

// recordError makes the first error permanent, and returns it.
func (l *Log) recordError(err error) error {
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("write binlog in %s: %w", l.directory, err)
		l.notifyStreams()
	}
	return l.err
}

func (l *Log) notifyStreams() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func (l *Log) createFile() error {
	l.removeDetachedFiles(func(detached *file) bool { return detached.FirstNumber >= l.nextNumber })
	created := newFile(l.serverUUID, fileRecord{FirstNumber: l.nextNumber})
	writer, err := l.options.FS.Create(l.getPath(created.getName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return l.recordError(err)
	}
	if len(l.files) > 0 {
		l.getActiveFile().successor = created
	}
	created.isCompressed = l.compressesFiles
	l.files, l.writer, l.dependencies = append(l.files, created), created.attachContent(writer), dependencyTracker{}
	return l.appendBytes(l.encoder.EncodeFileHeader(buildOwnGTIDSet(l.serverUUID, l.nextNumber-1)))
}

// rotate ends the active file, which must have a transaction, and creates the next one.
func (l *Log) rotate() error {
	active, next := l.getActiveFile(), newFile(l.serverUUID, fileRecord{FirstNumber: l.nextNumber})
	if err := l.appendBytes(l.encoder.EncodeRotate(active.Size, time.UnixMicro(active.LastCommitTime), next.getName())); err != nil {
		return err
	}
	if err := l.flushBuffer(); err != nil {
		return err
	}
	l.retireWriter()
	return l.createFile()
}

func (l *Log) retireWriter() {
	if l.writer != nil {
		l.retiredWriters, l.writer = append(l.retiredWriters, l.writer), nil
	}
}

func (l *Log) appendBytes(events []byte) error {
	if _, err := l.writer.WriteAt(events, l.getActiveFile().Size); err != nil {
		return l.recordError(err)
	}
	l.extendActiveFile(int64(len(events)))
	return nil
}

// extendActiveFile makes the next byteCount bytes in l.writer part of the file.
func (l *Log) extendActiveFile(byteCount int64) {
	active := l.getActiveFile()
	active.Size, active.storedSize, l.isDirty = active.Size+byteCount, l.writer.StoredSize(), true
	l.notifyStreams()
}

// flushBuffer precedes a sync and the end of a file. No timer is required, because streams read the buffer, and
// a crash discards everything after the last Sync anyway.
func (l *Log) flushBuffer() error {
	if l.err != nil || l.writer == nil {
		return l.err
	}
	err := l.writer.Flush()
	l.getActiveFile().storedSize = l.writer.StoredSize()
	return l.recordError(err)
}

// dropFiles purges the first count files, which exclude the active one.
func (l *Log) dropFiles(count int) {
	l.obsoleteFiles = append(l.obsoleteFiles, l.unlistFiles(count)...)
	l.lastExpiredNumber = l.files[0].FirstNumber - 1
}

// unlistFiles returns the first count files, which then count as purged.
func (l *Log) unlistFiles(count int) (unlisted []*file) {
	unlisted, l.files, l.isDirty = l.files[:count], l.files[count:], true
	for _, purged := range unlisted {
		purged.isPurged = true
	}
	l.notifyStreams()
	return unlisted
}

// buildOwnGTIDSet returns the cluster's GTIDs up to lastNumber.
func buildOwnGTIDSet(serverUUID [16]byte, lastNumber uint64) gtid.Set {
	var set gtid.Set
	if lastNumber > 0 {
		set.AddInterval(gtid.Source{UUID: serverUUID}, gtid.Interval{First: 1, Last: lastNumber})
	}
	return set
}
