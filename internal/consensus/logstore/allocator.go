package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

const (
	// The first segment has initialSegmentSize bytes, and each next one twice
	// as many, so an idle log stays small.
	initialSegmentSize = 1 << 20
	zeroFillChunkSize  = 64 << 10
	// maximumRecycledCount bounds the compacted files that await reuse. One flush releases up to 24 segments,
	// and each one that is removed instead is later filled with zeros again. Files beyond minimumRecycledCount
	// are kept only while the free space is freeSpaceFactor times their size, which is checked every spaceCheckInterval.
	minimumRecycledCount, maximumRecycledCount = 4, 24
	freeSpaceFactor                            = 8
	spaceCheckInterval                         = time.Second

	segmentSuffix  = ".log"
	summarySuffix  = ".summary"
	recycledSuffix = ".recycled"
	preparingName  = "next.tmp"
)

func (o Options) formatPath(number uint64, suffix string) string {
	return o.FS.PathJoin(o.Directory, fmt.Sprintf("%012d%s", number, suffix))
}

func (o Options) segmentPath(number uint64) string { return o.formatPath(number, segmentSuffix) }

// segment is a file that is open for writing.
type segment struct {
	number, salt uint64
	file         vfs.File
	// size is the number of bytes that are already allocated and written.
	size int64
}

// createSegment durably creates a segment without batches, from recycledPath if
// that is not empty. The file is filled, because a sync that only overwrites
// blocks needs no filesystem journal commit and takes half the time.
func createSegment(options Options, number uint64, recycledPath string) (_ *segment, err error) {
	created := &segment{number: number, salt: rand.Uint64() | 1}
	path := options.FS.PathJoin(options.Directory, preparingName)
	if recycledPath != "" {
		created.size = options.SegmentSize
		created.file, err = options.FS.ReuseForWrite(recycledPath, path, vfs.WriteCategoryUnspecified)
	} else {
		created.size = min(options.SegmentSize, initialSegmentSize<<min(number-1, 16))
		created.file, err = options.FS.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = created.file.Close()
		}
	}()
	if err := fillWithZeros(created.file, created.size); err != nil {
		return nil, err
	}
	if _, err := created.file.WriteAt(encodeSegmentHeader(number, created.salt), 0); err != nil {
		return nil, err
	}
	if err := created.file.Sync(); err != nil {
		return nil, err
	}
	if err := diskfile.RenameDurably(options.FS, path, options.segmentPath(number)); err != nil {
		return nil, err
	}
	return created, nil
}

// fillWithZeros extends file to size bytes.
func fillWithZeros(file vfs.File, size int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	zeros := make([]byte, zeroFillChunkSize)
	for offset := info.Size(); offset < size; offset += zeroFillChunkSize {
		if _, err := file.WriteAt(zeros[:min(zeroFillChunkSize, size-offset)], offset); err != nil {
			return err
		}
		if offset%initialSegmentSize == 0 {
			if _, err := file.SyncTo(offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// allocator does the file work that must not delay an append: it prepares the
// next segment, writes summaries, and recycles or removes compacted segments.
type allocator struct {
	options Options
	// prepared hands over the next segment. It is closed when the goroutine ends.
	prepared      chan *segment
	failure       error // readable once prepared is closed
	wake, stopped chan struct{}

	mutex        sync.Mutex
	summaries    []*summary
	firstSegment uint64

	// The goroutine owns these fields.
	oldestSegment uint64
	recycledPaths []string
}

func startAllocator(options Options, firstSegment, nextSegment uint64) *allocator {
	started := &allocator{
		options: options, firstSegment: firstSegment, oldestSegment: firstSegment,
		prepared: make(chan *segment), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	go func() {
		defer close(started.prepared)
		started.failure = started.prepareSegments(nextSegment)
	}()
	return started
}

func (a *allocator) prepareSegments(number uint64) (err error) {
	var spare *segment
	defer func() {
		if spare != nil {
			_ = spare.file.Close()
		}
	}()
	for {
		if err := a.cleanUpSegments(); err != nil {
			return err
		}
		if spare == nil {
			recycledPath := ""
			if count := len(a.recycledPaths); count > 0 {
				recycledPath, a.recycledPaths = a.recycledPaths[count-1], a.recycledPaths[:count-1]
			}
			if spare, err = createSegment(a.options, number, recycledPath); err != nil {
				return fmt.Errorf("prepare segment %d: %w", number, err)
			}
		}
		var spaceCheck <-chan time.Time
		if len(a.recycledPaths) > minimumRecycledCount {
			spaceCheck = time.After(spaceCheckInterval)
		}
		select {
		case <-spaceCheck:
		case a.prepared <- spare:
			spare = nil
			number++
		case <-a.wake:
		case <-a.stopped:
			return nil
		}
	}
}

func (a *allocator) cleanUpSegments() error {
	a.mutex.Lock()
	summaries, firstSegment := a.summaries, a.firstSegment
	a.summaries = nil
	a.mutex.Unlock()
	for _, sealed := range summaries {
		if sealed.Number >= firstSegment {
			if err := writeSummary(a.options, sealed); err != nil {
				return err
			}
		}
	}
	for ; a.oldestSegment < firstSegment; a.oldestSegment++ {
		if err := a.releaseSegment(a.oldestSegment); err != nil {
			return err
		}
	}
	return a.trimRecycledFiles()
}

func (a *allocator) trimRecycledFiles() error {
	for count := len(a.recycledPaths); count > minimumRecycledCount; count-- {
		usage, err := a.options.FS.GetDiskUsage(a.options.Directory)
		if err == nil && int64(usage.AvailBytes) >= freeSpaceFactor*int64(count)*a.options.SegmentSize {
			break
		}
		if err := a.options.FS.Remove(a.recycledPaths[count-1]); err != nil {
			return err
		}
		a.recycledPaths = a.recycledPaths[:count-1]
	}
	return nil
}

func (a *allocator) releaseSegment(number uint64) error {
	filesystem, path := a.options.FS, a.options.segmentPath(number)
	if err := filesystem.Remove(a.options.formatPath(number, summarySuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	info, err := filesystem.Stat(path)
	if err != nil {
		return err
	}
	if size := info.Size(); len(a.recycledPaths) == maximumRecycledCount || size < a.options.SegmentSize || size > 2*a.options.SegmentSize {
		return filesystem.Remove(path)
	}
	recycledPath := a.options.formatPath(number, recycledSuffix)
	a.recycledPaths = append(a.recycledPaths, recycledPath)
	return filesystem.Rename(path, recycledPath)
}

// takeSegment returns the next segment, or nil if it is not ready and wait is false.
func (a *allocator) takeSegment(wait bool) (*segment, error) {
	var next *segment
	if wait {
		next = <-a.prepared
	} else {
		select {
		case next = <-a.prepared:
		default:
			return nil, nil
		}
	}
	if next == nil {
		return nil, a.failure
	}
	return next, nil
}

// scheduleCleanup queues the summary of sealed, which may be nil, and releases
// the segments before firstSegment.
func (a *allocator) scheduleCleanup(sealed *summary, firstSegment uint64) {
	a.mutex.Lock()
	if sealed != nil {
		a.summaries = append(a.summaries, sealed)
	}
	a.firstSegment = firstSegment
	a.mutex.Unlock()
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

func (a *allocator) stop() {
	close(a.stopped)
	for unused := range a.prepared {
		_ = unused.file.Close()
	}
}
