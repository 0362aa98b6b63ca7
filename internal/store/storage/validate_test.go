package storage_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/storage"
)

// visitFlippedBytes calls visit once for each byte of the file at path, while that byte is inverted.
func visitFlippedBytes(t *testing.T, path string, visit func(offset int)) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset, original := range content {
		_, err := file.WriteAt([]byte{^original}, int64(offset))
		require.NoError(t, err)
		visit(offset)
		_, err = file.WriteAt([]byte{original}, int64(offset))
		require.NoError(t, err)
	}
}

func TestEveryFlippedByteOfATableIsDetected(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	path := filepath.Join(t.TempDir(), "table")
	writer, err := storage.NewTableWriter(path)
	require.NoError(t, err)
	for number := range keyCount {
		require.NoError(t, writer.Set(fmt.Appendf(nil, "key%02d", number), bytes.Repeat([]byte("v"), 1000)))
	}
	require.NoError(t, writer.DeleteRange([]byte("x"), []byte("y")))
	require.NoError(t, writer.Close())
	require.NoError(t, storage.ValidateTable(vfs.Default, path))
	require.NoError(t, writer.DescribeFile().Verify(vfs.Default, diskfile.SkipThrottling))
	visitFlippedBytes(t, path, func(offset int) {
		require.ErrorIs(t, storage.ValidateTable(vfs.Default, path), diskfile.ErrCorrupt, "offset %d", offset)
		require.ErrorIs(t, writer.DescribeFile().Verify(vfs.Default, diskfile.SkipThrottling), diskfile.ErrCorrupt, "offset %d", offset)
		visitedCount := 0
		err := storage.VisitTables(vfs.Default, []string{path}, nil, nil, func(_, _ []byte) error { visitedCount++; return nil })
		require.True(t, storage.IsCorruption(err) || err == nil && visitedCount == keyCount, "offset %d: %d keys, error %v", offset, visitedCount, err)
	})
}

func openDatabaseIn(directory string) (*storage.DB, error) {
	return storage.Open(directory, storage.Options{FS: vfs.Default, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
}

func flushKey(t *testing.T, db *storage.DB, key, value string) {
	batch := db.NewBatch(0)
	require.NoError(t, batch.Set([]byte(key), []byte(value)))
	require.NoError(t, db.Commit(batch))
	require.NoError(t, db.Flush())
}

func findFile(t *testing.T, directory, pattern string) (path string, size int) {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	info, err := os.Stat(paths[len(paths)-1])
	require.NoError(t, err)
	return paths[len(paths)-1], int(info.Size())
}

func TestCorruptManifestIsRefusedAndATornOneOpens(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	db, err := openDatabaseIn(directory)
	require.NoError(t, err)
	flushKey(t, db, "a", "1")
	path, lastRecordOffset := findFile(t, directory, "MANIFEST-*")
	flushKey(t, db, "b", "2")
	temporaryDirectory := filepath.Join(t.TempDir(), "scrub")
	require.NoError(t, db.ScrubManifest(temporaryDirectory))
	visitFlippedBytes(t, path, func(offset int) {
		require.ErrorIs(t, db.ScrubManifest(temporaryDirectory), diskfile.ErrCorrupt, "offset %d", offset)
	})
	require.NoError(t, db.Close())
	visitFlippedBytes(t, path, func(offset int) {
		_, err := openDatabaseIn(directory)
		require.ErrorIs(t, err, diskfile.ErrCorrupt, "offset %d", offset)
	})
	require.NoError(t, os.Truncate(path, int64(lastRecordOffset+20)))
	db, err = openDatabaseIn(directory)
	require.NoError(t, err)
	require.NoError(t, db.Close())
}

func TestMissingOrTruncatedTableIsCorruption(t *testing.T) {
	t.Parallel()
	for _, corrupt := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 100) }} {
		directory := t.TempDir()
		db, err := openDatabaseIn(directory)
		require.NoError(t, err)
		flushKey(t, db, "a", "1")
		path, _ := findFile(t, directory, "*.sst")
		require.NoError(t, db.ScrubTable(path, nil, diskfile.SkipThrottling))
		require.NoError(t, corrupt(path))
		require.ErrorIs(t, db.ScrubTable(path, nil, diskfile.SkipThrottling), diskfile.ErrCorrupt)
		require.NoError(t, db.Close())
		_, err = openDatabaseIn(directory)
		require.True(t, storage.IsCorruption(err), "%v", err)
	}
}

func TestCorruptOptionsFileIsIgnored(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for range 2 {
		db, err := openDatabaseIn(directory)
		require.NoError(t, err)
		require.NoError(t, db.Close())
		path, _ := findFile(t, directory, "OPTIONS-*")
		require.NoError(t, os.WriteFile(path, []byte("[Options]\n  comparer=corrupt\n"), 0o600))
	}
}
