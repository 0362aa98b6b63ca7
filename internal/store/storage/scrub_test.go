package storage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
)

func TestScrubSkipsAllObsoleteTablesAfterOneListing(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}, disableBackgroundWork: true})
	require.NoError(t, err)
	defer db.Close()
	for _, key := range []string{"a", "a", "a", "z"} {
		batch := db.NewBatch(0)
		require.NoError(t, batch.Set([]byte(key), nil))
		require.NoError(t, db.Commit(batch))
		require.NoError(t, db.Flush())
	}
	pendingPaths, err := db.ListTablePaths()
	require.NoError(t, err)
	require.Len(t, pendingPaths, 4)
	require.NoError(t, db.db.Compact(t.Context(), []byte("a"), []byte("b"), false))
	var deletedPath string
	require.Eventually(t, func() bool {
		for deletedPath = range pendingPaths {
			if _, err := db.filesystem.Stat(deletedPath); err != nil {
				return true
			}
		}
		return false
	}, time.Minute, time.Millisecond)
	require.NoError(t, db.ScrubTable(deletedPath, pendingPaths, diskfile.SkipThrottling))
	require.Len(t, pendingPaths, 1)
}
