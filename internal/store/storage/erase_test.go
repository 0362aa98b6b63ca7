package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/storage"
)

func TestOverwrittenMetadataIsErasedFromACheckpoint(t *testing.T) {
	t.Parallel()
	const key, password = "\x02record", "q8Zr1-xT0bVw"
	db, err := openDatabaseIn(t.TempDir())
	require.NoError(t, err)
	flushKey(t, db, key, password)
	// A snapshot makes one flush write both versions, together with a row.
	batch := db.NewBatch(0)
	require.NoError(t, batch.Set([]byte(key), []byte(password)))
	require.NoError(t, batch.Set([]byte("row"), []byte("value")))
	require.NoError(t, db.Commit(batch))
	snapshot := db.NewSnapshot()
	flushKey(t, db, key, "value")
	directory := filepath.Join(t.TempDir(), "checkpoint")
	require.NoError(t, db.Checkpoint(directory))
	require.NoError(t, snapshot.Close())
	require.NoError(t, db.Close())
	readAllFiles := func() (concatenated string) {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		for _, entry := range entries {
			content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
			require.NoError(t, err)
			concatenated += string(content)
		}
		return concatenated
	}
	require.Contains(t, readAllFiles(), password)
	require.NoError(t, storage.RewriteMetadata(vfs.Default, directory, func(_, value []byte) ([]byte, error) { return value, nil }))
	require.NotContains(t, readAllFiles(), password)
	db, err = openDatabaseIn(directory)
	require.NoError(t, err)
	for _, key := range []string{key, "row"} {
		value, _, err := db.Get(nil, []byte(key))
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
	}
	require.NoError(t, db.Close())
}
