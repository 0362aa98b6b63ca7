package commit_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// nodeMemoryBudget is the default of a node.
const nodeMemoryBudget = 4 << 30

// rowStore is a loaded table (id PRIMARY KEY, k with an index, payload) whose rows are a function of
// their id and version.
type rowStore struct {
	*committest.Node
	epoch    *commit.Epoch
	table    *catalog.Table
	random   *rand.Rand
	rowSize  int
	versions []uint32
	// readTime is the time that the goroutines of readBeforeImages took.
	readTime atomic.Int64
	// text is about 3x compressible.
	text []byte
}

func (s *rowStore) getRow(id int) rowcodec.Row {
	hash := (uint64(id)<<20 + uint64(s.versions[id])) * 0x9e3779b97f4a7c15 >> 24
	start := int(hash % uint64(len(s.text)-s.rowSize))
	return rowcodec.Row{encodeInteger(id), encodeInteger(int(hash % uint64(len(s.versions)))), s.text[start : start+s.rowSize]}
}

// selectRow sends half of the traffic to 1% of the rows, which are spread over the table.
func (s *rowStore) selectRow() int {
	id := s.random.IntN(len(s.versions))
	if s.random.IntN(2) == 0 {
		id -= id % 100
	}
	return id
}

func loadRowStore(b *testing.B, rowSize, rowCount int) *rowStore {
	s := &rowStore{
		Node:    committest.StartWithOptions(b, statemachine.Options{MemoryBudget: nodeMemoryBudget / 2}),
		rowSize: rowSize, versions: make([]uint32, rowCount), random: rand.New(rand.NewPCG(rand.Uint64(), 1)),
		table: &catalog.Table{
			ID: 1, Database: "d", Name: "t",
			Columns: []catalog.Column{{Name: "id", Type: integerType}, {Name: "k", Type: integerType},
				{Name: "payload", Type: catalog.Type{Kind: catalog.KindBlob, Length: catalog.BlobLength, Collation: catalog.CollationBinary}}},
			Primary: &catalog.Index{ID: 2, Unique: true, Parts: []catalog.IndexPart{{Column: 0}}},
			Indexes: []*catalog.Index{{ID: 3, Parts: []catalog.IndexPart{{Column: 1}}}},
		},
	}
	words := strings.Fields("container pallet freight customs consignee warehouse delivered refrigerated manifest terminal hazardous insured")
	for len(s.text) < 4<<20 {
		s.text = strconv.AppendInt(append(s.text, words[s.random.IntN(len(words))]...), s.random.Int64N(10), 10)
	}
	s.epoch = s.WaitForEpoch(b)
	require.NoError(b, s.epoch.Commit(b.Context(), &logentry.Transaction{
		AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing},
		Catalog:      &catalog.Change{PutDatabases: []*catalog.Database{{Name: "d"}}, PutTables: []*catalog.Table{s.table}},
	}))
	// As in a load, each chunk has a file of rows and a file of index entries.
	for first, chunkRowCount := 0, 32<<20/rowSize; first < rowCount; first += chunkRowCount {
		output := s.epoch.NewSplitWriter()
		sorter := storage.NewSorter(b.TempDir(), 64<<20)
		for id := first; id < min(first+chunkRowCount, rowCount); id++ {
			row := s.getRow(id)
			key := rowcodec.AppendPrimaryKey(nil, s.table, row)
			if output.Set(key, rowcodec.AppendRow(nil, s.table, row)) != nil || sorter.Set(rowcodec.AppendIndexEntry(nil, s.table, s.table.Indexes[0], row, key)) != nil {
				b.FailNow()
			}
		}
		require.NoError(b, storage.MergeSorters(b.Context(), output, sorter))
		require.NoError(b, sorter.Close())
		files, err := s.epoch.ReplicateOutput(b.Context(), output)
		require.NoError(b, err)
		require.NoError(b, s.epoch.Commit(b.Context(), &logentry.Transaction{Files: files}))
	}
	return s
}

func (s *rowStore) updateRows(b *testing.B, updateCount int) {
	var transaction logentry.Transaction
	var buffer []byte
	encode := func(row rowcodec.Row) []byte {
		start := len(buffer)
		buffer = rowcodec.AppendRow(buffer, s.table, row)
		return buffer[start:]
	}
	for number := uint64(1); updateCount > 0; number++ {
		transaction = logentry.Transaction{Origin: logentry.OriginSource, GTIDs: gtid.NewSet(gtid.GTID{Number: number}), Rows: transaction.Rows[:0]}
		for buffer = buffer[:0]; len(buffer) < 4<<20 && updateCount > 0; updateCount-- {
			id := s.selectRow()
			before := s.getRow(id)
			s.versions[id]++
			transaction.Rows = append(transaction.Rows, logentry.RowChange{
				TableID: s.table.ID, Key: rowcodec.AppendPrimaryKey(nil, s.table, before), Before: encode(before), After: encode(s.getRow(id)),
			})
		}
		s.readBeforeImages(b, transaction.Rows)
		_, err := s.epoch.Submit(b.Context(), &transaction)
		require.NoError(b, err)
	}
	require.NoError(b, s.epoch.Barrier(b.Context()))
	require.NoError(b, s.Machine.Flush())
}

// readBeforeImages reads each row in key order, as the stream does to check its before images.
func (s *rowStore) readBeforeImages(b *testing.B, rows []logentry.RowChange) {
	var keys [][]byte
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	view := s.Machine.View()
	defer view.Close()
	var workers sync.WaitGroup
	for part := range slices.Chunk(keys, len(keys)/3+1) {
		workers.Go(func() {
			start := time.Now()
			var row []byte
			for _, key := range part {
				if row, _, _ = view.Get(row[:0], key); len(row) == 0 {
					b.Errorf("row %x is missing", key)
				}
			}
			s.readTime.Add(int64(time.Since(start)))
		})
	}
	workers.Wait()
}

func (s *rowStore) waitForCompactions(b *testing.B) {
	require.NoError(b, poll.WaitUntil(b.Context(), func() error {
		if s.Machine.GetStatistics().RunningCompactionCount > 0 {
			return errors.New("a compaction is running")
		}
		return nil
	}))
}

// readRows reads rows by key and checks them.
func (s *rowStore) readRows(b *testing.B, readCount int) {
	var key, actual, expected []byte
	for range readCount {
		row := s.getRow(s.selectRow())
		key, expected = rowcodec.AppendPrimaryKey(key[:0], s.table, row), rowcodec.AppendRow(expected[:0], s.table, row)
		view := s.Machine.View()
		actual, _, _ = view.Get(actual[:0], key)
		view.Close()
		if !bytes.Equal(expected, actual) {
			b.Fatalf("row %x differs", key)
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUpstreamUpdates loads a table, updates b.N rows and their index entries through Submit and
// Apply, and then reads rows back. Give it a count, such as -benchtime 2000000x.
func BenchmarkUpstreamUpdates(b *testing.B) {
	debug.SetMemoryLimit(nodeMemoryBudget)
	debug.SetGCPercent(400)
	for _, c := range []struct {
		name              string
		rowSize, rowCount int
	}{{"200B", 200, 4_000_000}, {"3750B", 3750, 400_000}} {
		b.Run(c.name, func(b *testing.B) {
			// The first call, with b.N of 1, only calibrates.
			reportCPUTime := func(unit string, count int, work func()) {
				start := getCPUTime(b)
				work()
				b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(count), unit)
			}
			rowCount, start := min(c.rowCount, 1000*b.N), getCPUTime(b)
			s := loadRowStore(b, c.rowSize, rowCount)
			s.waitForCompactions(b)
			loadTime, writtenBytes := getCPUTime(b)-start, s.Machine.GetStatistics().WrittenBytes
			b.ResetTimer()
			reportCPUTime("cpu-µs/update", b.N, func() { s.updateRows(b, b.N) })
			b.StopTimer()
			reportCPUTime("later-cpu-µs/update", b.N, func() { s.waitForCompactions(b) })
			statistics := s.Machine.GetStatistics()
			b.ReportMetric(float64(loadTime.Microseconds())/float64(rowCount), "cpu-µs/loaded-row")
			b.ReportMetric(float64(statistics.WrittenBytes-writtenBytes)/float64(b.N), "written-B/update")
			b.ReportMetric(float64(statistics.TableBytes>>20), "size-MiB")
			b.ReportMetric(float64(s.readTime.Load())/1e3/float64(b.N), "µs/busy-read")
			readCount := min(b.N, 200_000)
			reportCPUTime("cpu-µs/idle-read", readCount, func() { s.readRows(b, readCount) })
		})
	}
}
