package storage

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func encodeCells(cells ...rowcodec.Value) []byte {
	return rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, len(cells))}, cells)
}

func encodeRowKey(indexID uint32, numbers ...uint64) []byte {
	key := rowcodec.IndexPrefix(indexID)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// separationModel applies random changes to a DB and to a map.
type separationModel struct {
	*testing.T
	random    *rand.Rand
	directory string
	db        *DB
	rows      map[string][]byte
	// lastIndexID grows, so that some indexes are above the inline limit.
	lastIndexID uint32
	fileCount   int
}

func (m *separationModel) openDatabase() {
	var err error
	m.db, err = Open(filepath.Join(m.directory, "db"), Options{
		FS: unsyncedFiles{vfs.Default}, MemoryBudget: 8 << 20, CachesRows: true, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { m.Error(err) },
	})
	require.NoError(m, err)
}

// unsyncedFiles keeps the test fast.
type unsyncedFiles struct{ vfs.FS }

func (fs unsyncedFiles) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return disableSyncs(fs.FS.Create(name, category))
}

func (fs unsyncedFiles) OpenDir(name string) (vfs.File, error) {
	return disableSyncs(fs.FS.OpenDir(name))
}

func (m *separationModel) drawKey() []byte {
	return encodeRowKey(m.lastIndexID-uint32(m.random.IntN(3)), uint64(m.random.IntN(2)), uint64(m.random.IntN(15)))
}

// drawRow returns nil for a deletion. Large cells often repeat.
func (m *separationModel) drawRow() []byte {
	small := []byte{byte(m.random.Uint32())}
	large := bytes.Repeat([]byte{byte(m.random.IntN(2))}, 2000)
	return [][]byte{
		nil, encodeCells(small), encodeCells(small, large), encodeCells(small, large), encodeCells(small, large),
		encodeCells(large, small, large), encodeCells(small, large, make([]byte, 900)),
	}[m.random.IntN(7)]
}

func (m *separationModel) writeRow(output Writer, key, row []byte) {
	if m.rows[string(key)] = row; row == nil {
		delete(m.rows, string(key))
		require.NoError(m, output.Delete(key))
	} else {
		require.NoError(m, output.Set(key, row))
	}
}

func (m *separationModel) commitBatch() {
	batch := m.db.NewBatch(0)
	output := m.db.NewRowWriter(batch)
	output.Compresses = m.random.IntN(2) == 0
	for range 8 {
		switch key, row, percentile := m.drawKey(), m.drawRow(), m.random.IntN(100); {
		case percentile < 1:
			end := rowcodec.AppendPrefixEnd(nil, key[:indexPrefixLength+8])
			maps.DeleteFunc(m.rows, func(other string, _ []byte) bool { return other >= string(key) && other < string(end) })
			for _, span := range AppendLargeCellSpans([]logentry.Span{{Start: key, End: end}}) {
				require.NoError(m, batch.DeleteRange(span.Start, span.End))
			}
		case percentile < 30:
			m.writeRow(output, key, row)
		default:
			require.NoError(m, output.Replace(key, m.rows[string(key)], row))
			m.writeRow(&logentry.WriteList{}, key, row)
		}
	}
	require.NoError(m, m.db.Commit(batch))
}

// ingestFiles writes inline rows, if isInline, only under absent keys. They would leave the large cells of others behind.
func (m *separationModel) ingestFiles(isInline bool) {
	files := NewSplitWriter(func() (string, error) {
		m.fileCount++
		return filepath.Join(m.directory, strconv.Itoa(m.fileCount)), nil
	})
	output := m.db.NewRowWriter(files)
	output.Compresses, output.Separates = m.random.IntN(2) == 0, output.Separates && !isInline
	keys := map[string]bool{}
	for range 10 {
		keys[string(m.drawKey())] = true
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if !isInline || m.rows[key] == nil {
			m.writeRow(output, []byte(key), m.drawRow())
		}
	}
	written, err := files.Finish()
	require.NoError(m, err)
	var paths []string
	for _, file := range written {
		paths = append(paths, file.Path)
	}
	require.NoError(m, m.db.Ingest(paths))
}

func listRows(t *testing.T, reader Reader, lower, upper []byte, reverse bool) map[string][]byte {
	iterator, err := OpenIterator(reader, lower, upper, reverse)
	require.NoError(t, err)
	rows := map[string][]byte{}
	for iterator.Next() {
		row, err := AppendRow(nil, reader, iterator.Key(), iterator.StoredValue())
		if rows[string(iterator.Key())] = row; err != nil || !bytes.Equal(row, iterator.Value()) {
			t.Fatalf("key %x: AppendRow differs from Value; errors %v and %v", iterator.Key(), err, iterator.Err())
		}
	}
	require.NoError(t, iterator.Close())
	return rows
}

// checkSnapshot reads snapshot in every way, and returns the number of its separated rows.
func (m *separationModel) checkSnapshot(snapshot *Snapshot, expected map[string][]byte) (separatedCount int) {
	pool := NewIteratorPool(snapshot)
	for _, reader := range []Reader{snapshot, pool} {
		actual := listRows(m.T, reader, []byte{FirstDataByte}, []byte{LargeCellByte}, m.random.IntN(2) == 0)
		require.True(m, maps.EqualFunc(expected, actual, bytes.Equal), "scan")
		prefix := m.drawKey()[:indexPrefixLength+8]
		for range 3 { // The row cache may serve a repeated span.
			for key, row := range listRows(m.T, reader, prefix, rowcodec.AppendPrefixEnd(nil, prefix), false) {
				require.True(m, bytes.Equal(expected[key], row), "span, key %x", key)
			}
		}
		for range 20 {
			key := m.drawKey()
			row, _, err := reader.Get([]byte("prefix"), key)
			require.NoError(m, err)
			require.True(m, bytes.Equal(append([]byte("prefix"), expected[string(key)]...), row), "lookup of key %x", key)
		}
	}
	require.NoError(m, pool.Close())
	keys := [][]byte{m.drawKey(), m.drawKey(), m.drawKey()}
	require.NoError(m, VisitKeys(snapshot, slices.All(keys), func(index int, row []byte, _ bool) bool {
		require.True(m, bytes.Equal(expected[string(keys[index])], row), "VisitKeys, key %x", keys[index])
		return true
	}))
	for key := range expected {
		if stored, _, _ := snapshot.GetUnjoined(nil, []byte(key)); rowcodec.IsSeparatedRow(stored) {
			separatedCount++
		}
	}
	require.Len(m, listRows(m.T, snapshot, GetLargeCellBound(nil), nil, false), separatedCount, "large cells")
	return separatedCount
}

func TestSeparatedRowsEqualAModelAndLeaveNoLargeCellsBehind(t *testing.T) {
	m := &separationModel{T: t, random: rand.New(rand.NewPCG(9, 9)), directory: t.TempDir(), rows: map[string][]byte{}, lastIndexID: 3}
	m.openDatabase()
	separatedCount := 0
	for step := range 300 {
		if step%50 == 49 {
			require.NoError(t, m.db.Flush())
			require.NoError(t, m.db.Close())
			m.openDatabase()
		}
		snapshot, expected := m.db.NewSnapshot(), maps.Clone(m.rows)
		switch {
		case step == 20:
			require.NoError(t, m.db.EnableSeparation(0))
		case step%30 == 0:
			m.lastIndexID++
		case step%7 == 0:
			m.ingestFiles(step%63 == 0)
		default:
			m.commitBatch()
		}
		count := m.checkSnapshot(&snapshot, expected)
		require.True(t, step > 20 || count == 0, "separated rows before EnableSeparation")
		separatedCount += count
		require.NoError(t, snapshot.Close())
	}
	require.Greater(t, separatedCount, 10000)
	require.NoError(t, m.db.Close())
}

func TestUpdateOmitsLargeCellsUnlessTheIndexMayHaveInlineRows(t *testing.T) {
	m := &separationModel{T: t, directory: t.TempDir()}
	m.openDatabase()
	defer m.db.Close()
	before, after := encodeCells([]byte{1}, make([]byte, 2000)), encodeCells([]byte{2}, make([]byte, 2000))
	countWrites := func(indexID uint32) int {
		var list logentry.WriteList
		require.NoError(t, m.db.NewRowWriter(&list).Replace(encodeRowKey(indexID, 1), before, after))
		return len(list.Writes)
	}
	batch := m.db.NewBatch(0)
	require.NoError(t, m.db.NewRowWriter(batch).Set(encodeRowKey(5, 1), before))
	require.NoError(t, m.db.Commit(batch))
	require.NoError(t, m.db.EnableSeparation(0))
	require.Equal(t, []int{2, 1, 1}, []int{countWrites(5), countWrites(6), countWrites(7)})

	path, version := filepath.Join(m.directory, "inline"), m.db.GetRowFormatVersion()
	writer, err := NewTableWriter(path)
	require.NoError(t, err)
	require.NoError(t, writer.Set(encodeRowKey(6, 1), before))
	require.NoError(t, writer.Set(encodeRowKey(7, 1), encodeCells([]byte{1})))
	require.NoError(t, writer.Close())
	require.NoError(t, m.db.Ingest([]string{path}))
	require.NoFileExists(t, path)
	require.Equal(t, []int{2, 1}, []int{countWrites(6), countWrites(7)})
	require.NotEqual(t, version, m.db.GetRowFormatVersion())
}
