package storage

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// delayingFS blocks compactions until released is closed.
type delayingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (fs delayingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotWaitForADueCompaction(t *testing.T) {
	const runCount = 20
	filesystem := vfs.NewMem()
	db, err := Open("db", Options{FS: filesystem, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), disableBackgroundWork: true, OnFailure: func(error) {}})
	require.NoError(t, err)
	for range runCount {
		batch := db.NewBatch(0)
		require.NoError(t, batch.Set([]byte{FirstDataByte}, nil))
		require.NoError(t, db.Commit(batch))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())

	opening, endOpening := context.WithTimeout(t.Context(), 10*time.Second)
	defer endOpening()
	db, err = Open("db", Options{FS: delayingFS{filesystem, opening.Done()}, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, opening.Err())
	endOpening()
	require.Eventually(t, func() bool { return db.GetStatistics().ReadAmplification < runCount }, time.Minute, time.Millisecond)
}

func TestChainOfOverlappingFilesIsCompacted(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	for fileIndex := range byte(MaxReadAmplification + 20) {
		batch := db.NewBatch(0)
		require.NoError(t, batch.Set([]byte{FirstDataByte, fileIndex}, nil))
		require.NoError(t, batch.Set([]byte{FirstDataByte, fileIndex + 1}, nil))
		require.NoError(t, db.Commit(batch))
		require.NoError(t, db.Flush())
	}
	require.Eventually(t, func() bool { return db.GetStatistics().ReadAmplification <= MaxReadAmplification }, 30*time.Second, time.Millisecond)
}
