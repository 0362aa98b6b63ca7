package storage_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/storage"
)

// Keys that are prefixes of each other, in several sstables and the memtable, with point and range deletes.
func TestVisitKeysAgreesWithGet(t *testing.T) {
	db, err := storage.Open("db", storage.Options{
		FS: vfs.NewMem(), MemoryBudget: 8 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	defer db.Close()
	random := rand.New(rand.NewPCG(1, 1))
	var keys [][]byte
	for number := range 500 {
		keys = append(keys, fmt.Appendf(nil, "k%d", number))
	}
	for round := range 6 {
		require.NoError(t, db.Flush())
		batch := db.NewBatch(0)
		require.NoError(t, batch.DeleteRange(keys[10+round], keys[11+round]))
		for range 100 {
			require.NoError(t, batch.Set(keys[random.IntN(len(keys))], fmt.Append(nil, round)))
			require.NoError(t, batch.Delete(keys[random.IntN(len(keys))]))
		}
		require.NoError(t, db.Commit(batch))
	}
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	for _, order := range [][][]byte{keys, slices.SortedFunc(slices.Values(keys), slices.Compare)} {
		foundCount := 0
		require.NoError(t, storage.VisitKeys(&snapshot, slices.All(order), func(index int, value []byte, found bool) bool {
			expected, expectedFound, err := db.Get(nil, order[index])
			require.NoError(t, err)
			require.Equal(t, expectedFound, found, "%s", order[index])
			require.Equal(t, string(expected), string(value))
			if found {
				foundCount++
			}
			return true
		}))
		require.Greater(t, foundCount, 100)
	}
}
