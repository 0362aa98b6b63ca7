package storage

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/store/logentry"
)

// wideTable has rows whose large cells do not compress, and so fill blob files.
type wideTable struct {
	*testing.T
	*DB
	options Options
	failure atomic.Pointer[error]
	random  *rand.ChaCha8
	rows    map[string][]byte
}

func openWideTable(t *testing.T, filesystem vfs.FS, directory string, hasSpace func() bool) *wideTable {
	table := &wideTable{T: t, random: rand.NewChaCha8([32]byte{}), rows: map[string][]byte{}}
	table.options = Options{
		FS: filesystem, MemoryBudget: 64 << 20, Logger: slog.New(slog.DiscardHandler), HasCompactionSpace: hasSpace,
		OnFailure: func(err error) { table.failure.CompareAndSwap(nil, &err) },
	}
	var err error
	table.DB, err = Open(directory, table.options)
	require.NoError(t, err)
	require.NoError(t, table.EnableSeparation(0))
	return table
}

// writeRows sets or deletes every step-th of the first rowCount rows of an index, and flushes.
func (w *wideTable) writeRows(indexID uint32, rowCount, step int, isDeletion bool) {
	batch := w.NewBatch(0)
	output := w.NewRowWriter(batch)
	for number := 0; number < rowCount; number += step {
		key, cell := encodeRowKey(indexID, uint64(number)), make([]byte, 1500)
		_, _ = w.random.Read(cell)
		before := w.rows[string(key)]
		if w.rows[string(key)] = encodeCells(cell); isDeletion {
			delete(w.rows, string(key))
		}
		require.NoError(w, output.Replace(key, before, w.rows[string(key)]))
	}
	require.NoError(w, w.Commit(batch))
	require.NoError(w, w.Flush())
}

func (w *wideTable) listBlobPaths() (paths []string) {
	names, err := w.filesystem.List(w.directory)
	require.NoError(w, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isBlobFile(name) {
			paths = append(paths, w.getPath(name))
		}
	}
	return paths
}

// reclaimUntil calls ReclaimSpace as a node with a nearly full disk does.
func (w *wideTable) reclaimUntil(condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(w, time.Now().Before(deadline), "the condition does not hold after a minute")
		if err := w.ReclaimSpace(w.Context()); w.failure.Load() == nil {
			require.NoError(w, err)
		}
	}
}

func requireRows(t *testing.T, reader Reader, expected map[string][]byte) {
	t.Helper()
	require.True(t, maps.EqualFunc(expected, listRows(t, reader, []byte{FirstDataByte}, []byte{LargeCellByte}, false), bytes.Equal))
}

func invertByteAt(path string, offset int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[(offset+len(content))%len(content)] ^= 0xff
	return os.WriteFile(path, content, 0o600)
}

var blobFaults = map[string]func(path string) error{
	"missing":   os.Remove,
	"empty":     func(path string) error { return os.Truncate(path, 0) },
	"truncated": func(path string) error { return os.Truncate(path, 5000) },
	"footer":    func(path string) error { return invertByteAt(path, -20) },
	"index":     func(path string) error { return invertByteAt(path, -50) },
	"block":     func(path string) error { return invertByteAt(path, 2000) },
}

func TestEveryOperationReportsEveryFaultOfABlobFile(t *testing.T) {
	t.Parallel()
	operations := map[string]func(table *wideTable, path string) error{
		"lookup": func(table *wideTable, _ string) error {
			_, _, err := table.Get(nil, encodeRowKey(1, 1))
			require.NotNil(table, table.failure.Load())
			return err
		},
		"scrub": func(table *wideTable, path string) error { return table.ScrubTable(path, nil, diskfile.SkipThrottling) },
		"rewrite": func(table *wideTable, _ string) error {
			table.writeRows(1, 20, 2, true)
			table.reclaimUntil(func() bool { return table.failure.Load() != nil })
			return *table.failure.Load()
		},
		"restart": func(table *wideTable, _ string) error {
			require.NoError(table, table.Close())
			var err error
			if table.DB, err = Open(table.directory, table.options); err == nil {
				_, _, err = table.Get(nil, encodeRowKey(1, 1))
			}
			return err
		},
	}
	var group sync.WaitGroup // A rewrite waits for minBlobRewriteAge, which the limit on parallel tests would multiply.
	for faultName, injectFault := range blobFaults {
		for operationName, runOperation := range operations {
			group.Go(func() {
				t.Run(faultName+"/"+operationName, func(t *testing.T) {
					table := openWideTable(t, unsyncedFiles{vfs.Default}, t.TempDir(), nil)
					table.writeRows(1, 20, 1, false)
					path := table.listBlobPaths()[0]
					require.NoError(t, injectFault(path))
					err := runOperation(table, path)
					require.True(t, IsCorruption(err), "error: %v", err)
					if table.DB != nil {
						require.NoError(t, table.Close())
					}
				})
			})
		}
	}
	group.Wait()
}

func TestValidationFindsEveryWrongByteOfABlobFileAndItsTable(t *testing.T) {
	t.Parallel()
	filesystem := vfs.NewMem()
	table := openWideTable(t, filesystem, "db", nil)
	table.writeRows(1, 4, 1, false)
	paths, err := table.ListTablePaths()
	require.NoError(t, errors.Join(err, table.Close()))
	require.Len(t, table.listBlobPaths(), 1)
	for path := range paths {
		content, err := diskfile.ReadAll(filesystem, path)
		require.NoError(t, err)
		file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		// Pebble's search for a flipped bit makes each failure slow, and the bytes of a value are all alike.
		for offset := 0; offset < len(content); offset += 1 + 96*min(max(len(content)-offset-1000, 0), 1) {
			_, _ = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.True(t, IsCorruption(ValidateFile(filesystem, path, path)), "%s, offset %d of %d", path, offset, len(content))
			_, _ = file.WriteAt(content[offset:][:1], int64(offset))
		}
		require.NoError(t, errors.Join(file.Close(), ValidateFile(filesystem, path, path)))
	}
}

func TestSalvageAndPartialCopiesKeepOnlyTablesWithIntactBlobFiles(t *testing.T) {
	t.Parallel()
	removals := map[string]func(directory, blobPath string) error{
		"unreceived": func(directory, blobPath string) error {
			require.NoError(t, os.Remove(blobPath))
			_, err := ExciseMissingTables(t.Context(), vfs.Default, directory, []string{filepath.Base(blobPath)})
			return err
		},
		"omitted": func(directory, blobPath string) error {
			omitted := AppendLargeCellSpans([]logentry.Span{{Start: encodeRowKey(2), End: encodeRowKey(3)}})
			isNeeded, err := FindTablesOutside(vfs.Default, directory, omitted)
			require.NoError(t, err)
			require.False(t, isNeeded[filepath.Base(blobPath)])
			require.Len(t, slices.DeleteFunc(slices.Collect(maps.Keys(isNeeded)), func(name string) bool { return !isBlobFile(name) }), 1)
			return ExciseSpans(t.Context(), vfs.Default, directory, omitted)
		},
	}
	for name, injectFault := range blobFaults {
		removals[name] = func(directory, blobPath string) error {
			require.NoError(t, injectFault(blobPath))
			_, err := ExciseCorruptTables(t.Context(), vfs.Default, directory)
			return err
		}
	}
	for name, removeBlobFile := range removals {
		table := openWideTable(t, unsyncedFiles{vfs.Default}, t.TempDir(), nil)
		table.writeRows(1, 20, 1, false)
		expected := maps.Clone(table.rows)
		table.writeRows(2, 20, 1, false)
		require.NoError(t, table.Close())
		require.NoError(t, removeBlobFile(table.directory, table.listBlobPaths()[1]), name)

		db, err := Open(table.directory, table.options)
		require.NoError(t, err, name)
		require.True(t, maps.EqualFunc(expected, listRows(t, db, encodeRowKey(1), encodeRowKey(2), false), bytes.Equal), name)
		require.Len(t, listRows(t, db, GetLargeCellBound(nil), nil, false), 20, name)
		_, blobs, err := db.listLiveFiles()
		require.NoError(t, errors.Join(err, db.Checkpoint(filepath.Join(t.TempDir(), "checkpoint")), db.Close()), name)
		require.Len(t, blobs, 1, name)
	}
}

func TestBlobGarbageIsReclaimedAndAnAbandonedRewriteLeavesNoFile(t *testing.T) {
	t.Parallel()
	var isFull, fillsAtRewrite atomic.Bool
	var rewriteCount atomic.Int64
	filesystem := categoryWatchingFS{vfs.NewMem(), func(category vfs.DiskWriteCategory) {
		if category == blobRewriteCategory {
			rewriteCount.Add(1)
			isFull.Store(fillsAtRewrite.Load())
		}
	}}
	table := openWideTable(t, filesystem, "db", func() bool { return !isFull.Load() })
	defer table.Close()
	fillsAtRewrite.Store(true)
	table.writeRows(1, 2400, 1, false)
	table.writeRows(1, 2400, 10, true)
	blobCount := len(table.listBlobPaths())
	table.reclaimUntil(func() bool { return rewriteCount.Load() > 0 && table.GetStatistics().RunningCompactionCount == 0 })
	require.Len(t, table.listBlobPaths(), blobCount)
	require.Greater(t, table.GetStatistics().TableBytes, int64(3.6e6))

	fillsAtRewrite.Store(false)
	isFull.Store(false)
	table.reclaimUntil(func() bool { return table.GetStatistics().TableBytes < 3.5e6 })
	require.Nil(t, table.failure.Load())
	requireRows(t, table, table.rows)
}

type categoryWatchingFS struct {
	vfs.FS
	onCreate func(vfs.DiskWriteCategory)
}

func (fs categoryWatchingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.onCreate(category)
	return fs.FS.Create(name, category)
}

func TestPowerLossAtEveryWriteOfBlobFilesLeavesAFlushedState(t *testing.T) {
	t.Parallel()
	type crashImage struct {
		disk       *vfs.MemFS
		stateCount int
	}
	var mutex sync.Mutex
	var images []crashImage
	var states []map[string][]byte
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	table := openWideTable(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50} {
			if len(states) > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
				images = append(images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), len(states)})
			}
		}
		return nil
	})), "db", nil)
	for step := 1; step <= 4; step++ {
		table.writeRows(1, 30, step, step == 3)
		mutex.Lock()
		states = append(states, maps.Clone(table.rows))
		mutex.Unlock()
	}
	table.reclaimUntil(func() bool { return table.db.Metrics().Compact.BlobFileRewriteCount > 0 })
	require.NoError(t, table.Close())
	require.Greater(t, len(images), 100)
	for _, image := range images {
		db, err := openForOneChange(image.disk, "db")
		require.NoError(t, err)
		rows := listRows(t, db, []byte{FirstDataByte}, []byte{LargeCellByte}, false)
		require.True(t, slices.ContainsFunc(states[image.stateCount-1:], func(state map[string][]byte) bool { return maps.EqualFunc(state, rows, bytes.Equal) }))
		require.NoError(t, db.Close())
	}
}

func TestAlternatingScansOfBlobFilesAreReadAhead(t *testing.T) {
	t.Parallel()
	var prefetchedBytes atomic.Int64
	table := openWideTable(t, prefetchCountingFS{vfs.NewMem(), &prefetchedBytes}, "db", nil)
	defer table.Close()
	table.writeRows(1, 2000, 1, false)
	for number := range uint64(200) {
		_, _, err := table.Get(nil, encodeRowKey(1, number*787%2000))
		require.NoError(t, err)
	}
	require.Zero(t, prefetchedBytes.Load(), "lookups")
	for _, step := range []int{2, 3, 5, 7, 11, 13} {
		table.writeRows(1, 2000, step, false)
	}
	requireRows(t, table, table.rows)
	require.Greater(t, prefetchedBytes.Load(), table.GetStatistics().TableBytes)
}

// prefetchCountingFS counts only the prefetches of blobFile.
type prefetchCountingFS struct {
	vfs.FS
	byteCount *atomic.Int64
}

type prefetchCountingFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (fs prefetchCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if isBlobFile(name) {
		file = prefetchCountingFile{file, fs.byteCount}
	}
	return file, err
}

func (f prefetchCountingFile) Prefetch(_, length int64) error {
	if length == blobReadAheadSize {
		f.byteCount.Add(length)
	}
	return nil
}

func TestBlobFilesThatASnapshotKeepsCountAsObsoleteData(t *testing.T) {
	t.Parallel()
	table := openWideTable(t, vfs.NewMem(), "db", nil)
	defer table.Close()
	table.writeRows(1, 2000, 1, false)
	snapshot, drop := table.NewSnapshot(), table.NewBatch(0)
	for _, span := range AppendLargeCellSpans([]logentry.Span{{Start: encodeRowKey(1), End: encodeRowKey(2)}}) {
		require.NoError(t, drop.DeleteRange(span.Start, span.End))
	}
	require.NoError(t, errors.Join(table.Commit(drop), table.ReclaimSpace(t.Context())))
	pinnedBytes := table.GetStatistics().ObsoleteBytes
	require.NoError(t, snapshot.Close())
	require.Greater(t, pinnedBytes, int64(3e6))
	table.reclaimUntil(func() bool { return len(table.listBlobPaths()) == 0 })
}
