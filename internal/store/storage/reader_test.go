package storage_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/storage"
)

func openMemoryDatabase(t testing.TB) *storage.DB {
	db, err := storage.Open("db", storage.Options{
		FS: vfs.NewMem(), MemoryBudget: 256 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// Open snapshots keep many versions of each key in the sstables too. Some keys are the immediate successors of others.
func TestScansOfKeysWithManyVersionsEqualAModel(t *testing.T) {
	db, random, model := openMemoryDatabase(t), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	selectKey := func() string {
		return fmt.Sprint("k", random.IntN(1+random.IntN(60)), strings.Repeat("\x00", random.IntN(3)))
	}
	var snapshots []storage.Snapshot
	var models []map[string]string
	for round := range 120 {
		batch := db.NewBatch(0)
		for range 100 {
			switch key, other, kind := selectKey(), selectKey(), random.IntN(400); {
			case kind == 0 && key < other:
				require.NoError(t, batch.DeleteRange([]byte(key), []byte(other)))
				maps.DeleteFunc(model, func(stored, _ string) bool { return stored >= key && stored < other })
			case kind < 80:
				require.NoError(t, batch.Delete([]byte(key)))
				delete(model, key)
			default:
				model[key] = strings.Repeat(fmt.Sprint(round, kind), 40)
				require.NoError(t, batch.Set([]byte(key), []byte(model[key])))
			}
		}
		require.NoError(t, db.Commit(batch))
		if snapshots, models = append(snapshots, db.NewSnapshot()), append(models, maps.Clone(model)); round%11 == 10 {
			require.NoError(t, db.Flush())
		}
		for range 10 {
			selected, lower, upper := len(models)-1-random.IntN(1+random.IntN(len(models))), selectKey(), selectKey()
			var expected, actual []string
			for _, key := range slices.Sorted(maps.Keys(models[selected])) {
				if key >= lower && key < upper {
					expected = append(expected, key+"="+models[selected][key])
				}
			}
			iterator, err := snapshots[selected].NewIterator([]byte(lower), []byte(upper))
			require.NoError(t, err)
			for iterator.Next() {
				actual = append(actual, string(iterator.Key())+"="+string(iterator.Value()))
			}
			require.False(t, iterator.Next())
			require.NoError(t, iterator.Close())
			require.Equal(t, expected, actual)
		}
	}
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
}

// BenchmarkScanOfHotRows reads 100 flushed rows, after updates of the first ten.
func BenchmarkScanOfHotRows(b *testing.B) {
	for _, updateCount := range []int{0, 20, 5000} {
		b.Run(fmt.Sprint(updateCount, " updates"), func(b *testing.B) {
			db := openMemoryDatabase(b)
			writeRows := func(count, keyCount int) {
				batch := db.NewBatch(0)
				for i := range count {
					require.NoError(b, batch.Set(fmt.Appendf(nil, "k%03d", i%keyCount), make([]byte, 200)))
				}
				require.NoError(b, db.Commit(batch))
			}
			writeRows(100, 100)
			require.NoError(b, db.Flush())
			writeRows(updateCount, 10)
			for b.Loop() {
				iterator, err := db.NewIterator(nil, nil)
				require.NoError(b, err)
				for iterator.Next() {
					iterator.Value()
				}
				require.NoError(b, iterator.Close())
			}
		})
	}
}
