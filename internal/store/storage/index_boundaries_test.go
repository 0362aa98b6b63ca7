package storage

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFlushSeparatesTheLargestIndexesOfABulkLoad(t *testing.T) {
	const indexCount = 2 * maximumSeparatedIndexCount
	getKey := func(indexID, row int) []byte {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{FirstDataByte}, uint32(indexID)), uint32(row))
	}
	// The larger half of the indexes get a file each, and the others share one.
	for isLoading, expectedCount := range map[bool]int{false: 1, true: maximumSeparatedIndexCount + 1} {
		filesystem := vfs.NewMem()
		db, err := Open("db", Options{FS: filesystem, MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
		require.NoError(t, err)
		batch := db.NewBatch(0)
		for indexID := range indexCount {
			writer, err := NewTableWriterOn(filesystem, "run.sst")
			require.NoError(t, err)
			for row := range 1 + 1000*(indexID/maximumSeparatedIndexCount) {
				require.NoError(t, writer.Set(getKey(indexID, row), nil))
			}
			require.NoError(t, writer.Close())
			if isLoading {
				db.ContinueBulkLoad()
			}
			require.NoError(t, db.Ingest([]string{"run.sst"}))
			require.NoError(t, batch.Set(getKey(indexID, 0), []byte("changed")))
		}
		require.NoError(t, db.Commit(batch))
		require.NoError(t, db.Flush())
		require.EqualValues(t, expectedCount, db.db.Metrics().Total().TablesFlushed, "isLoading is %t", isLoading)
		require.NoError(t, db.Close())
	}
}

func TestFlushedLargeCellsOfTwoTablesOverlapNoLoadedFile(t *testing.T) {
	filesystem := vfs.NewMem()
	db, err := Open("db", Options{FS: filesystem, MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	batch := db.NewBatch(0)
	for indexID := range byte(2) {
		writer, err := NewTableWriterOn(filesystem, "cells.sst")
		require.NoError(t, err)
		require.NoError(t, writer.Set([]byte{LargeCellByte, 0, 0, 0, 2 * indexID, 1}, nil))
		require.NoError(t, writer.Close())
		db.ContinueBulkLoad()
		require.NoError(t, db.Ingest([]string{"cells.sst"}))
		require.NoError(t, batch.Set([]byte{LargeCellByte, 0, 0, 0, 2 * indexID, 2}, nil))
	}
	require.NoError(t, db.Commit(batch))
	require.NoError(t, db.Flush())
	require.EqualValues(t, 2, db.db.Metrics().Total().TablesFlushed)
}
