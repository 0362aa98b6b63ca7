package binlogserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/mysql/binlog"
)

// A file has the same bytes on every node that has it, so a corrupt event is overwritten with a peer's.

// maxPatchSize bounds the memory of a repair. A longer corrupt range takes several patches.
const maxPatchSize = 16 << 20

// RangeRequest names the bytes of a binlog file from Offset to its end.
type RangeRequest struct {
	ServerUUID  [16]byte `json:"server_uuid"`
	FirstNumber uint64   `json:"first_number"`
	Offset      int64    `json:"offset"`
	// ContainedNumber, unless zero, selects the file with that transaction instead of the one that starts at FirstNumber.
	ContainedNumber uint64 `json:"contained_number,omitempty"`
	// RequiresAlignment excludes a file whose boundaries only this peer has.
	RequiresAlignment bool `json:"requires_alignment,omitempty"`
	// RequiresRotation excludes the active file, which a peer has yet to end with a Rotate event that the requester has applied.
	RequiresRotation bool `json:"requires_rotation,omitempty"`
}

// PeerRanges yields the output of Log.CopyRange on each peer in turn.
type PeerRanges func(context.Context, RangeRequest) iter.Seq[io.Reader]

// CopyRange writes the requested bytes to output, without verifying them.
func (l *Log) CopyRange(output io.Writer, request RangeRequest) error {
	handle, size, err := l.openListedFile(request)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, io.NewSectionReader(handle, request.Offset, max(size-request.Offset, 0)))
	return errors.Join(err, handle.Close())
}

// openListedFile also returns the size of the complete transactions. A purged file is an fs.ErrNotExist.
func (l *Log) openListedFile(request RangeRequest) (handle *fileHandle, size int64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.files, func(listed *file) bool {
		if number := request.ContainedNumber; number != 0 {
			return listed.FirstNumber <= number && number < l.nextNumber && (listed.successor == nil || number < listed.successor.FirstNumber)
		}
		return listed.FirstNumber == request.FirstNumber
	})
	if index < 0 || request.ServerUUID != l.serverUUID || request.RequiresAlignment && l.needsRotation || request.RequiresRotation && l.files[index].successor == nil {
		return nil, 0, fs.ErrNotExist
	}
	if err = l.err; err == nil {
		handle, err = l.openHandle(l.files[index])
	}
	return handle, l.files[index].Size, err
}

// Scrub verifies every event, and repairs the corrupt ones from the peers.
func (l *Log) Scrub(ctx context.Context, throttle diskfile.Throttle) (err error) {
	l.mutex.Lock()
	files := slices.Clone(l.files)
	l.mutex.Unlock()
	for _, listed := range files {
		_, failure := l.repairFile(ctx, listed, throttle)
		if errors.Is(failure, diskfile.ErrCorrupt) && l.needsBackfill(ctx, listed) {
			l.options.Logger.Error("replacing a corrupt binlog file that no other member has", "cause", failure)
			failure = errors.Join(l.detachThrough(listed), l.Sync())
		}
		err = errors.Join(err, failure)
	}
	return err
}

// needsBackfill reports whether the peers have the transactions of target only in files with other boundaries, as they do
// for the files before and after a snapshot installation on either side. Its events then cannot be overwritten by position.
func (l *Log) needsBackfill(ctx context.Context, target *file) bool {
	l.mutex.Lock()
	serverUUID, firstNumber, isEmpty := l.serverUUID, target.FirstNumber, target.FirstNumber == l.nextNumber
	size, isActive := target.Size, target.successor == nil
	l.mutex.Unlock()
	return !isEmpty && l.hasPeerFile(ctx, RangeRequest{ServerUUID: serverUUID, ContainedNumber: firstNumber}) &&
		!l.hasPeerFileEndingAt(ctx, RangeRequest{ServerUUID: serverUUID, FirstNumber: firstNumber, Offset: size - 1}, isActive)
}

// hasPeerFileEndingAt reports whether request.Offset is the last byte of a peer's file, or any byte of it if mayBeLonger.
func (l *Log) hasPeerFileEndingAt(ctx context.Context, request RangeRequest, mayBeLonger bool) bool {
	for content := range l.options.PeerRanges(ctx, request) {
		if byteCount, _ := io.CopyN(io.Discard, content, 2); byteCount == 1 || byteCount > 1 && mayBeLonger {
			return true
		}
	}
	return false
}

func (l *Log) hasPeerFile(ctx context.Context, request RangeRequest) bool {
	magic := make([]byte, len(binlog.FileMagic))
	for content := range l.options.PeerRanges(ctx, request) {
		if _, err := io.ReadFull(content, magic); err == nil && string(magic) == binlog.FileMagic {
			return true
		}
	}
	return false
}

// detachThrough detaches target and its predecessors, so that Backfill restores their transactions. target must have a transaction.
func (l *Log) detachThrough(target *file) error {
	l.lockWriter()
	defer l.unlockWriter()
	index := slices.Index(l.files, target)
	if l.err != nil || index < 0 {
		return l.err
	}
	if target == l.getActiveFile() {
		if err := errors.Join(l.rotate(), l.markUnaligned(l.nextNumber)); err != nil {
			return err
		}
	}
	l.detachFiles(index + 1)
	l.markIncomplete()
	return l.err
}

// repairFile returns a diskfile.ErrCorrupt if an event of target stays corrupt.
func (l *Log) repairFile(ctx context.Context, target *file, throttle diskfile.Throttle) (wasCorrupt bool, err error) {
	l.mutex.Lock()
	request := RangeRequest{ServerUUID: l.serverUUID, FirstNumber: target.FirstNumber, Offset: int64(len(binlog.FileMagic))}
	l.mutex.Unlock()
	handle, size, err := l.openListedFile(request)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer handle.Close()
	for events := newEventReader(io.NewSectionReader(handle, request.Offset, size)); request.Offset < size; {
		_, _, err := events.readVerifiedEvent(size - request.Offset)
		byteCount := len(events.event)
		if err != nil {
			wasCorrupt = true
			if byteCount, err = l.overwriteFromPeer(ctx, target, handle, size, request); err != nil {
				return true, fmt.Errorf("%s is %w at position %d: %w", l.getPath(target.getName()), diskfile.ErrCorrupt, request.Offset, err)
			}
			l.options.Logger.Error("repaired the binlog from another member", "file", target.getName(), "position", request.Offset)
			events.input.Reset(io.NewSectionReader(handle, request.Offset+int64(byteCount), size))
		}
		request.Offset += int64(byteCount)
		if err := throttle(byteCount); err != nil {
			return wasCorrupt, err
		}
	}
	if l.setUnreadable(target, false); wasCorrupt {
		err = errors.Join(handle.PadUnusedRanges(), handle.SyncData())
	}
	return wasCorrupt, err
}

func (l *Log) setUnreadable(target *file, isUnreadable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target.isUnreadable = isUnreadable
}

func (l *Log) overwriteFromPeer(ctx context.Context, target *file, handle *fileHandle, size int64, request RangeRequest) (byteCount int, err error) {
	offset := request.Offset
	request.Offset -= crc32.Size
	for content := range l.options.PeerRanges(ctx, request) {
		if patch := readPatch(content, handle, offset, size); patch != nil {
			return len(patch), l.writePatch(target, handle, patch, offset)
		}
	}
	return 0, errors.New("no other member has an intact copy")
}

// writePatch returns once the patch is durable. In a compressed file it is a new frame, which the manifest must cover.
func (l *Log) writePatch(target *file, handle *fileHandle, patch []byte, position int64) error {
	if position == int64(len(binlog.FileMagic)) {
		patch, position = append([]byte(binlog.FileMagic), patch...), 0 // The first frame has both.
	}
	_, err := handle.WriteAt(patch, position)
	err = errors.Join(err, handle.Flush())
	storedSize := handle.StoredSize()
	if err := errors.Join(err, handle.SyncData()); err != nil {
		return err
	}
	l.mutex.Lock()
	target.storedSize, l.isDirty = max(target.storedSize, storedSize), true
	l.mutex.Unlock()
	return l.Sync()
}

// readPatch returns the peer's events from offset to the next valid local event, or nil. Another release may have
// encoded the peer's file differently, so both files must have the same checksum before the patch and the same event after it.
// Of a longer range it returns the first maxPatchSize bytes.
func readPatch(peerContent io.Reader, local io.ReaderAt, offset, size int64) (patch []byte) {
	equalsLocal := func(expected []byte, offset int64) bool {
		actual := make([]byte, len(expected))
		_, err := local.ReadAt(actual, offset)
		return err == nil && bytes.Equal(actual, expected)
	}
	events, previousChecksum := newEventReader(peerContent), make([]byte, crc32.Size)
	if _, err := io.ReadFull(events.input, previousChecksum); err != nil ||
		offset > int64(len(binlog.FileMagic)) && !equalsLocal(previousChecksum, offset-crc32.Size) {
		return nil
	}
	for ; offset < size; offset += int64(len(events.event)) {
		if _, _, err := events.readVerifiedEvent(size - offset); err != nil {
			return nil
		}
		if equalsLocal(events.event, offset) && patch != nil {
			break
		}
		if len(patch) <= maxPatchSize {
			patch = append(patch, events.event...)
		}
	}
	return patch
}

// eventReader reads consecutive events.
type eventReader struct {
	input *bufio.Reader
	event []byte
}

func newEventReader(input io.Reader) eventReader {
	return eventReader{input: bufio.NewReaderSize(input, readBufferSize)}
}

// readVerifiedEvent reads an event of at most maxSize bytes into r.event, and verifies its checksum.
func (r *eventReader) readVerifiedEvent(maxSize int64) (header binlog.Header, body []byte, err error) {
	return binlog.ReadVerifiedEvent(r.input, &r.event, maxSize)
}
