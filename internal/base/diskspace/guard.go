// Package diskspace keeps a node running on a file system that is nearly or completely full.
package diskspace

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Level classifies free space. Its values are part of the peer protocol.
type Level uint8

const (
	// LevelUnconstrained means at least unconstrainedFactor times the margin.
	LevelUnconstrained Level = iota
	// LevelSufficient means at least the margin.
	LevelSufficient
	// LevelLow means that the data must not grow.
	LevelLow
	// LevelExhausted means that even the log of a deletion does not fit.
	LevelExhausted
)

const (
	reserveFileName     = "reserve"
	unconstrainedFactor = 4
	reserveStep         = 16 << 20
)

// limits are sizes in bytes.
type limits struct {
	// margin is for the writes in transit when growth stops, for compactions, and for the logs of deletions.
	margin int64
	// reserve is allocated to a file, so that no other program can take it. After its release, deletions and compactions may
	// use one half, and the other half is for a restart.
	reserve int64
}

func computeLimits(totalBytes, storedBytes int64) limits {
	reserve := min(2*storedBytes, 128<<20) + min(storedBytes/32, 1<<30)
	return limits{
		margin:  min(totalBytes/4, 512<<20+min(storedBytes/16, 8<<30)),
		reserve: min(totalBytes/8, (reserve/reserveStep+1)*reserveStep),
	}
}

// Status is one measurement.
type Status struct {
	Level     Level
	FreeBytes int64
	// RequiredBytes is the value of FreeBytes below which Level is at least LevelLow.
	RequiredBytes int64
	// UsableBytes is the part of FreeBytes that deletions and compactions may take. It may be negative.
	UsableBytes int64
	// SpareBytes is the part of FreeBytes that large transactions may take. It leaves half of RequiredBytes to the writes in transit.
	SpareBytes int64
}

// classifySpace returns the status of freeBytes, of which missingReserveBytes belong in the reserve file.
func (l limits) classifySpace(previous Level, freeBytes, missingReserveBytes int64) Status {
	status := Status{FreeBytes: freeBytes, RequiredBytes: l.margin + missingReserveBytes, UsableBytes: freeBytes - l.reserve/2}
	if previous >= LevelLow {
		status.RequiredBytes += l.margin / 8 // Hysteresis.
	}
	status.SpareBytes = max(0, freeBytes-status.RequiredBytes/2)
	switch {
	case status.UsableBytes < 0:
		status.Level = LevelExhausted
	case freeBytes < status.RequiredBytes:
		status.Level = LevelLow
	case freeBytes < unconstrainedFactor*l.margin:
		status.Level = LevelSufficient
	}
	return status
}

// Guard measures the file system of a directory, and owns the reserve file in it. It is safe for concurrent use.
type Guard struct {
	// lifetime ends the wait of writes for free space.
	lifetime   context.Context
	filesystem vfs.FS
	directory  string
	logger     *slog.Logger
	status     atomic.Pointer[Status]

	mutex sync.Mutex
	// reservedBytes is 0 for the file of an earlier process until Refresh has allocated it again.
	reservedBytes int64
}

// NewGuard returns a Guard whose level is LevelUnconstrained until the first Refresh.
func NewGuard(lifetime context.Context, filesystem vfs.FS, directory string, logger *slog.Logger) *Guard {
	guard := &Guard{lifetime: lifetime, filesystem: filesystem, directory: directory, logger: logger}
	guard.status.Store(&Status{SpareBytes: math.MaxInt64})
	return guard
}

// GetStatus returns the result of the last Refresh.
func (g *Guard) GetStatus() Status { return *g.status.Load() }

// Refresh measures the free space, and allocates or releases the reserve. storedBytes is the size of the node's data and log.
func (g *Guard) Refresh(storedBytes int64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	usage, err := g.filesystem.GetDiskUsage(g.directory)
	if err != nil {
		return err
	}
	limits := computeLimits(int64(usage.TotalBytes), storedBytes)
	var reserveError error
	if freeBytes, missingBytes := int64(usage.AvailBytes), limits.reserve-g.reservedBytes; freeBytes < limits.reserve/2 {
		reserveError = g.releaseReserve()
	} else if missingBytes > 0 && freeBytes-missingBytes >= limits.reserve {
		reserveError = g.allocateReserve(limits.reserve)
	}
	if usage, err = g.filesystem.GetDiskUsage(g.directory); err != nil {
		return err
	}
	g.status.Store(new(limits.classifySpace(g.GetStatus().Level, int64(usage.AvailBytes), max(0, limits.reserve-g.reservedBytes))))
	return reserveError
}

// HasUsableSpace reports whether Status.UsableBytes would be positive now.
func (g *Guard) HasUsableSpace() bool {
	usage, err := g.filesystem.GetDiskUsage(g.directory)
	status := g.GetStatus()
	return err != nil || int64(usage.AvailBytes) > status.FreeBytes-status.UsableBytes
}

func (g *Guard) allocateReserve(size int64) error {
	file, err := g.filesystem.OpenReadWrite(g.filesystem.PathJoin(g.directory, reserveFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// After a failure the size counts as reserved too, so that a file system without preallocation is not asked at each refresh.
	g.reservedBytes = size
	return errors.Join(file.Preallocate(0, size), file.Close())
}

func (g *Guard) releaseReserve() error {
	g.reservedBytes = 0
	if err := g.filesystem.Remove(g.filesystem.PathJoin(g.directory, reserveFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
