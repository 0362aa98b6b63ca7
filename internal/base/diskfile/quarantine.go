package diskfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	markerFormatVersion = 1
	// maximumQuarantinedCount ends the repairs on a disk that corrupts each replacement before it is complete.
	maximumQuarantinedCount = 5
	firstStartDelay         = 500 * time.Millisecond
)

// ErrCorrupt is wrapped by errors about stored bytes that differ from those that were written.
var ErrCorrupt = errors.New("corrupt")

// IsUnreadable reports whether err, from a read of bytes that were written and synced, means that they are lost: the file
// is shorter than it was, or the device cannot read it.
func IsUnreadable(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EIO)
}

// Throttle blocks until the caller may read byteCount more bytes. Its error ends the read.
type Throttle func(byteCount int) error

// SkipThrottling is the Throttle without a limit.
func SkipThrottling(int) error { return nil }

// Quarantine keeps corrupt versions of the directory at Path until their replacement is complete, since
// their intact parts may be the last copy.
type Quarantine struct {
	FS   vfs.FS
	Path string
}

func (q Quarantine) getMarkerPath() string { return q.Path + ".corrupt" }

// GetDirectory returns the directory that holds the versions.
func (q Quarantine) GetDirectory() string { return q.Path + ".quarantine" }

// GetVersionPath returns the path of a version. They are numbered from 1.
func (q Quarantine) GetVersionPath(number int) string {
	return q.FS.PathJoin(q.GetDirectory(), strconv.Itoa(number))
}

// MarkCorrupt records cause for the next process. A directory cannot move while it is in use.
func (q Quarantine) MarkCorrupt(cause error) error {
	return Write(q.FS, q.getMarkerPath(), markerFormatVersion, []byte(cause.Error()))
}

// TakeMarker removes the record of MarkCorrupt and returns it as an ErrCorrupt, or returns nil if there is none.
// After a crash before MoveDirectory, the corruption is detected again.
func (q Quarantine) TakeMarker() error {
	cause, err := Read(q.FS, q.getMarkerPath(), markerFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err := q.FS.Remove(q.getMarkerPath()); err != nil {
		return err
	}
	return fmt.Errorf("%s is marked as %w: %s", q.Path, ErrCorrupt, cause)
}

// MoveDirectory durably moves Path into the quarantine.
func (q Quarantine) MoveDirectory() error {
	if err := CreateDirectory(q.FS, q.GetDirectory()); err != nil {
		return err
	}
	for number := 1; number <= maximumQuarantinedCount; number++ {
		destination := q.GetVersionPath(number)
		if _, err := q.FS.Stat(destination); errors.Is(err, fs.ErrNotExist) {
			return errors.Join(RenameDurably(q.FS, q.Path, destination), SyncDirectory(q.FS, q.FS.PathDir(q.Path)))
		}
	}
	return fmt.Errorf("%s already holds %d corrupt versions of %s: replace the disk", q.GetDirectory(), maximumQuarantinedCount, q.Path)
}

// IsOccupied reports whether a version is in the quarantine.
func (q Quarantine) IsOccupied() bool {
	names, _ := q.FS.List(q.GetDirectory()) // The directory is normally absent.
	return len(names) > 0
}

// GetStartDelay returns how long a node waits before it opens Path. The delay grows with each version in the quarantine, so that a
// brief fault that corrupts every write does not exhaust maximumQuarantinedCount.
func (q Quarantine) GetStartDelay() time.Duration {
	for number := maximumQuarantinedCount - 1; number >= 1; number-- {
		if _, err := q.FS.Stat(q.GetVersionPath(number)); err == nil {
			return firstStartDelay << (2 * (number - 1))
		}
	}
	return 0
}

// DeleteVersions empties the quarantine.
func (q Quarantine) DeleteVersions() error { return q.FS.RemoveAll(q.GetDirectory()) }
