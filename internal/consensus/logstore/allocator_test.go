package logstore

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
)

// sizedFS reports a given amount of free space.
type sizedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load()}, nil
}

func TestSegmentsOfOneFlushAreRecycledWhileSpaceIsFree(t *testing.T) {
	const releasedCount = 16
	disk := &sizedFS{FS: vfs.NewMem()}
	disk.freeBytes.Store(1 << 30)
	options := buildOptions(disk)
	require.NoError(t, disk.MkdirAll(options.Directory, 0o700))
	for number := range uint64(releasedCount + 1) {
		created, err := createSegment(options, number+1, "")
		require.NoError(t, err)
		require.NoError(t, created.file.Close())
	}
	started := startAllocator(options, 1, releasedCount+2)
	defer started.stop()
	started.scheduleCleanup(nil, releasedCount+1)
	waitForRecycledCount := func(isExpected func(count int) bool) {
		require.NoError(t, poll.WaitUntil(t.Context(), func() error {
			names, err := disk.List(options.Directory)
			if !isExpected(len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, recycledSuffix) }))) {
				return errors.New("another number of files awaits reuse")
			}
			return err
		}))
	}
	waitForRecycledCount(func(count int) bool { return count >= releasedCount-1 }) // One may be the next segment.
	disk.freeBytes.Store(0)
	waitForRecycledCount(func(count int) bool { return count == minimumRecycledCount })
}
