package tempfile

import (
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Quota stops a group of files at the size of the remaining free space, so they never take more than half of it from the database.
type Quota struct{ reservedBytes atomic.Int64 }

// Add changes and returns the reserved size.
func (q *Quota) Add(byteCount int64) int64 { return q.reservedBytes.Add(byteCount) }

// QuotaError is the syscall.ENOSPC of an exhausted Quota.
type QuotaError struct{ AvailableBytes uint64 }

func (e QuotaError) Error() string {
	return fmt.Sprintf("temporary files may use half of the free disk space, and %d bytes remain", e.AvailableBytes)
}

func (QuotaError) Unwrap() error { return syscall.ENOSPC }

// Reservation is one user's part of a Quota.
type Reservation struct{ byteCount int64 }

// Size returns the reserved bytes.
func (r *Reservation) Size() int64 { return r.byteCount }

// GrowTo reserves byteCount bytes in all, on the file system of directory. After an error it has reserved no more.
func (r *Reservation) GrowTo(quota *Quota, directory string, byteCount int64) error {
	usage, err := vfs.Default.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	if uint64(quota.Add(byteCount-r.byteCount)) > usage.AvailBytes {
		quota.Add(r.byteCount - byteCount)
		return QuotaError{usage.AvailBytes}
	}
	r.byteCount = byteCount
	return nil
}

// Release returns all bytes to quota.
func (r *Reservation) Release(quota *Quota) {
	quota.Add(-r.byteCount)
	r.byteCount = 0
}
