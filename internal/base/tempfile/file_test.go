package tempfile

import (
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
)

func newFilledFile(t *testing.T, path string) *File {
	file := New(path, blockSize, nil)
	t.Cleanup(file.Close)
	_, err := file.Write(make([]byte, 3*blockSize))
	require.NoError(t, err)
	return file
}

func TestFileBehavesLikeASlice(t *testing.T) {
	source, quota, path := rand.NewChaCha8([32]byte{}), &Quota{}, filepath.Join(t.TempDir(), "file")
	random, file, expected := rand.New(source), New(path, 2*blockSize, quota), []byte{}
	for range 300 {
		data := make([]byte, random.IntN(1<<random.IntN(18)))
		_, _ = source.Read(data)
		_, err := file.Write(data)
		require.NoError(t, err)
		if expected = append(expected, data...); random.IntN(4) == 0 {
			expected = expected[:random.IntN(len(expected)+1)]
			require.NoError(t, file.Truncate(int64(len(expected))))
		}
		offset := random.IntN(len(expected) + 1)
		size, err := file.ReadAt(data, int64(offset))
		require.Equal(t, expected[offset:min(offset+len(data), len(expected))], data[:size])
		require.Equal(t, size < len(data), err != nil)
		require.EqualValues(t, len(expected), file.Size())
	}
	file.Close()
	require.NoFileExists(t, path)
	require.Zero(t, quota.Add(0))
}

func TestCorruptOrShortFileFailsTheRead(t *testing.T) {
	for _, content := range [][]byte{append(make([]byte, 2*blockSize-1), 1), make([]byte, blockSize)} {
		path := filepath.Join(t.TempDir(), "file")
		file := newFilledFile(t, path)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := io.ReadAll(file.NewReader())
		require.ErrorIs(t, err, diskfile.ErrCorrupt)
	}
}

func TestExhaustedQuotaFailsTheWrite(t *testing.T) {
	quota := &Quota{}
	quota.Add(math.MaxInt64 / 2)
	_, err := New(filepath.Join(t.TempDir(), "file"), blockSize, quota).Write(make([]byte, blockSize+1))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.EqualValues(t, math.MaxInt64/2, quota.Add(0))
}

func TestAnyNumberOfFilesHoldsFewDescriptors(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/dev/fd")
		require.NoError(t, err)
		return len(entries)
	}
	directory := t.TempDir()
	newFilledFile(t, filepath.Join(directory, "first")) // It opens the descriptors of the runtime's poller.
	initialCount := countDescriptors()
	for index := range cap(keptSlots) + 100 {
		path := filepath.Join(directory, strconv.Itoa(index))
		content, err := io.ReadAll(newFilledFile(t, path).NewReader())
		require.NoError(t, err)
		require.Len(t, content, 3*blockSize)

		opened, err := LimitDescriptors(vfs.Default).Open(path)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		content, err = io.ReadAll(opened)
		require.NoError(t, err)
		require.Len(t, content, 2*blockSize)
	}
	require.LessOrEqual(t, countDescriptors(), initialCount+cap(keptSlots))
}
