package diskspace

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// limitedFS is a file system of 64 GiB whose free space a test sets. Removing the reserve returns its space.
type limitedFS struct {
	vfs.FS
	freeBytes, reservedBytes atomic.Int64
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: uint64(fs.freeBytes.Load())}, nil
}

func (fs *limitedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category)
	return limitedFile{file, fs}, err
}

func (fs *limitedFS) Remove(name string) error {
	fs.freeBytes.Add(fs.reservedBytes.Swap(0))
	return fs.FS.Remove(name)
}

type limitedFile struct {
	vfs.File
	fs *limitedFS
}

func (f limitedFile) Preallocate(_, size int64) error {
	f.fs.freeBytes.Add(f.fs.reservedBytes.Swap(size) - size)
	return nil
}

func (f limitedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data[:min(len(data), int(f.fs.freeBytes.Load()))])
	if f.fs.freeBytes.Add(-int64(count)); count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func newTestGuard(ctx context.Context, t *testing.T) (*Guard, *limitedFS) {
	fs := &limitedFS{FS: vfs.NewMem()}
	fs.freeBytes.Store(8 << 30)
	guard := NewGuard(ctx, fs, "", slog.New(slog.DiscardHandler))
	require.NoError(t, guard.Refresh(0))
	return guard, fs
}

func TestLevelAndReserveFollowFreeSpace(t *testing.T) {
	guard, fs := newTestGuard(t.Context(), t)
	for _, step := range []struct {
		freeMiB, expectedReserveMiB int64
		expectedLevel               Level
	}{
		{4096, 16, LevelUnconstrained}, {520, 16, LevelSufficient}, {500, 16, LevelLow}, {520, 16, LevelLow}, {0, 0, LevelLow},
		{7, 0, LevelExhausted}, {20, 0, LevelLow}, {100, 16, LevelLow}, {600, 16, LevelSufficient},
	} {
		fs.freeBytes.Store(step.freeMiB << 20)
		require.NoError(t, guard.Refresh(0))
		require.Equal(t, step.expectedLevel, guard.GetStatus().Level, step)
		require.Equal(t, step.expectedReserveMiB<<20, fs.reservedBytes.Load(), step)
		require.Equal(t, step.expectedLevel != LevelExhausted, guard.HasUsableSpace(), step)
	}
}

func TestWriteUsesTheReserveAndThenWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		guard, fs := newTestGuard(ctx, t)
		file, err := guard.GetFS().OpenReadWrite("log", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		fs.freeBytes.Store(2)
		_, err = file.Write([]byte("abcd"))
		require.NoError(t, err)
		fs.freeBytes.Store(1)
		time.AfterFunc(time.Minute, func() { fs.freeBytes.Store(3) })
		_, err = file.Write([]byte("efgh"))
		require.NoError(t, err)
		content := make([]byte, 8)
		_, err = file.ReadAt(content, 0)
		require.NoError(t, err)
		require.Equal(t, "abcdefgh", string(content))
		time.AfterFunc(time.Minute, cancel)
		_, err = file.Write([]byte("i"))
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}

func TestUnsharedBytesOmitFilesThatAreLinkedElsewhere(t *testing.T) {
	inside, outside := t.TempDir(), t.TempDir()
	for directory, size := range map[string]int{inside: 3, outside: 50} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), make([]byte, size), 0o600))
		require.NoError(t, os.Link(filepath.Join(directory, "file"), filepath.Join(inside, filepath.Base(directory))))
	}
	require.EqualValues(t, 3, MeasureUnsharedBytes(inside))
}
