package storage

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSalvageKeepsIntactTablesInTheRangeOfACorruptOne(t *testing.T) {
	for _, isVirtual := range []bool{false, true} {
		filesystem := vfs.NewMem()
		db, err := Open("db", Options{FS: filesystem, MemoryBudget: 1 << 20, Logger: slog.New(slog.DiscardHandler), disableBackgroundWork: true, OnFailure: func(error) {}})
		require.NoError(t, err)
		for _, suffixes := range []string{"m", "acz"} {
			batch := db.NewBatch(0)
			for _, suffix := range []byte(suffixes) {
				require.NoError(t, batch.Set([]byte{FirstDataByte, suffix}, nil))
			}
			require.NoError(t, db.Commit(batch))
			require.NoError(t, db.Flush())
		}
		if isVirtual {
			require.NoError(t, db.db.Excise(t.Context(), pebble.KeyRange{Start: []byte{FirstDataByte, 'b'}, End: []byte{FirstDataByte, 'd'}}))
		}
		paths, err := db.ListTablePaths()
		require.NoError(t, errors.Join(err, db.Close()))
		file, err := filesystem.OpenReadWrite(slices.Max(slices.Collect(maps.Keys(paths))), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), 0)
		require.NoError(t, errors.Join(err, file.Close()))

		_, err = ExciseCorruptTables(t.Context(), filesystem, "db")
		require.NoError(t, err)
		db, err = openForOneChange(filesystem, "db")
		require.NoError(t, err)
		for suffix, expected := range map[byte]bool{'a': false, 'm': true, 'z': false} {
			_, found, err := db.Get(nil, []byte{FirstDataByte, suffix})
			require.NoError(t, err)
			require.Equal(t, expected, found, "key %c", suffix)
		}
		require.NoError(t, errors.Join(db.Checkpoint("checkpoint"), db.Close()))
		names, err := filesystem.List("checkpoint")
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, ValidateFile(filesystem, filesystem.PathJoin("checkpoint", name), name))
		}
	}
}
