package storage

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestShapeIsComputedOnceForEachSetOfFiles(t *testing.T) {
	filesystem := vfs.NewMem()
	db, err := Open("db", Options{FS: filesystem, MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler), disableBackgroundWork: true, OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	requireRunCount := func(expected int) {
		require.Equal(t, Shape{db.GetStatistics().TableBytes, expected}, db.GetShape())
		require.Zero(t, testing.AllocsPerRun(10, func() { db.GetShape() }))
	}
	requireRunCount(0)
	batch := db.NewBatch(0)
	require.NoError(t, batch.Set([]byte("key"), nil))
	require.NoError(t, db.Commit(batch))
	require.NoError(t, db.Flush())
	requireRunCount(1)
	writer, err := NewTableWriterOn(filesystem, "run.sst")
	require.NoError(t, err)
	require.NoError(t, writer.Set([]byte("key"), nil))
	require.NoError(t, writer.Close())
	require.NoError(t, db.Ingest([]string{"run.sst"}))
	requireRunCount(2)
	require.NoError(t, db.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	requireRunCount(1)
}
