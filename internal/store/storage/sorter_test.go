package storage_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/storage"
)

const deleted = "<deleted>"

// recorder is a storage.Writer that lists its calls.
type recorder struct{ lines []string }

func (r *recorder) Set(key, value []byte) error {
	r.lines = append(r.lines, fmt.Sprintf("%s=%s", key, value))
	return nil
}

func (r *recorder) Delete(key []byte) error { return r.Set(key, []byte(deleted)) }

func TestSortersYieldTheLastChangeOfEachKeyInOrder(t *testing.T) {
	for name, c := range map[string]struct{ sorterCount, memoryBudget int }{
		"in memory": {1, 1 << 20}, "few runs": {1, 32 << 10}, "merged runs": {1, 700}, "several sorters": {3, 16 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			random, directory, model := rand.New(rand.NewPCG(1, 2)), t.TempDir(), map[string]string{}
			var sorters []*storage.Sorter
			for range c.sorterCount {
				sorter := storage.NewSorter(directory, c.memoryBudget)
				sorters = append(sorters, sorter)
				for i := range 3000 {
					key := "prefix" + fmt.Sprintf("%012d", random.IntN(900))[:random.IntN(3)+10]
					if model[key] = fmt.Sprint(i)[1:]; random.IntN(4) > 0 {
						require.NoError(t, sorter.Set([]byte(key), []byte(model[key])))
					} else {
						model[key] = deleted
						require.NoError(t, sorter.Delete([]byte(key)))
					}
				}
			}
			var expected, actual recorder
			for _, key := range slices.Sorted(maps.Keys(model)) {
				require.NoError(t, expected.Set([]byte(key), []byte(model[key])))
			}
			require.NoError(t, storage.MergeSorters(context.Background(), &actual, sorters...))
			require.Equal(t, expected, actual)

			for _, sorter := range sorters {
				require.NoError(t, sorter.Close())
			}
			remaining, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Empty(t, remaining)
		})
	}
}

func TestSplitWriterMakesOneIngestibleFilePerIndex(t *testing.T) {
	directory, fileCount := t.TempDir(), 0
	db, err := storage.Open(filepath.Join(directory, "db"), storage.Options{
		FS: vfs.Default, MemoryBudget: 8 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	defer db.Close()
	batch := db.NewBatch(0)
	require.NoError(t, batch.Set([]byte("AAAAA2"), []byte("old")))
	require.NoError(t, db.Commit(batch))

	writer := storage.NewSplitWriter(func() (string, error) {
		fileCount++
		return filepath.Join(directory, fmt.Sprint(fileCount)), nil
	})
	require.NoError(t, writer.Set([]byte("AAAAA1"), []byte("a")))
	require.NoError(t, writer.Delete([]byte("AAAAA2")))
	require.NoError(t, writer.Set([]byte("AAAAB1"), []byte("b")))
	files, err := writer.Finish()
	require.NoError(t, err)
	require.Len(t, files, 2)
	start, end, err := storage.ReadTableBounds(files[0].Path)
	require.NoError(t, err)
	require.Equal(t, []string{"AAAAA1", "AAAAA2\x00"}, []string{string(start), string(end)})

	require.NoError(t, db.Ingest([]string{files[0].Path, files[1].Path}))
	iterator, err := db.NewReverseIterator(nil, nil)
	require.NoError(t, err)
	var actual recorder
	for iterator.Next() {
		require.NoError(t, actual.Set(iterator.Key(), iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	require.Equal(t, []string{"AAAAB1=b", "AAAAA1=a"}, actual.lines)

	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	keys := [][]byte{[]byte("AAAAA"), []byte("AAAAA1"), []byte("AAAAA2"), []byte("AAAAB1"), []byte("AAAAA1")}
	for _, reader := range []storage.Reader{db, &snapshot} {
		var lookups []string
		require.NoError(t, storage.VisitKeys(reader, slices.All(keys), func(index int, value []byte, found bool) bool {
			lookups = append(lookups, fmt.Sprintf("%d %t %s", index, found, value))
			return true
		}))
		require.Equal(t, []string{"0 false ", "1 true a", "2 false ", "3 true b", "4 true a"}, lookups)
	}
}

func TestTableWriterRefusesUnsortedKeysAndRemovesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	writer, err := storage.NewTableWriter(path)
	require.NoError(t, err)
	require.NoError(t, writer.Set([]byte("b"), nil))
	require.Error(t, writer.Set([]byte("a"), nil))
	require.Error(t, writer.Close(), "a file that lacks a refused key must not be completed")
	require.NoFileExists(t, path)
}

func TestSplitWriterBoundsItsFileCount(t *testing.T) {
	const indexCount, maximumFileCount = 15100, 15000
	directory, fileCount := t.TempDir(), 0
	writer := storage.NewSplitWriter(func() (string, error) {
		fileCount++
		return filepath.Join(directory, fmt.Sprint(fileCount)), nil
	})
	for index := range indexCount {
		require.NoError(t, writer.Set(fmt.Appendf(nil, "%05d1", index), nil))
	}
	files, err := writer.Finish()
	require.NoError(t, err)
	require.Less(t, len(files), maximumFileCount)
	_, end, err := storage.ReadTableBounds(files[len(files)-1].Path)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%05d1\x00", indexCount-1), string(end))
}
