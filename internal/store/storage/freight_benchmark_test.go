package storage

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/scale"
)

// The index IDs are in the order of the freight schema.
const (
	customers uint32 = iota + 1
	customersByEmail
	orders
	ordersByCustomer
	orderLines
	shipments
	shipmentsByTrackingNumber
	shipmentsByOrder
	trackingEvents
	trackingEventsByOrder
)

var tableIDs = []uint32{customers, orders, orderLines, shipments, trackingEvents}

const fullOrderCount, transactionsPerHour = 78_400_000, 6000 * 3600

var simulatedHourCount = flag.Int64("freight-hours", 6, "hours of traffic that BenchmarkFreightWrites simulates")

// freightReplay writes the keys and rows of the freight workload.
type freightReplay struct {
	*testing.B
	workload string
	db       *DB
	output   *RowWriter
	random   *rand.Rand
	corpus   []byte
	// versions counts the updates of each row, and is -1 for a deleted one.
	versions         map[string]int64
	shapeChangeCount uint64
	readBytes        atomic.Uint64
}

// BenchmarkFreightWrites loads the scale model of 1.5 TB, and reports the bytes that flushes and compactions then write and read for each
// transaction, in the second half of its hours at 6,000 tx/s. It needs -tags failpoints, -benchtime 1x and a scale.DivisorVariable of about 512.
// See journal/large-cell-keys.md.
func BenchmarkFreightWrites(b *testing.B) {
	if scale.Divide(fullOrderCount) == fullOrderCount {
		b.Skipf("%s is not in effect", scale.DivisorVariable)
	}
	for _, workload := range []string{"skewed", "uniform", "small-updates", "large-updates"} {
		for _, form := range []string{"inline", "separated"} {
			b.Run(workload+"/"+form, func(b *testing.B) {
				r := &freightReplay{B: b, workload: workload, random: rand.New(rand.NewPCG(1, 2)), versions: map[string]int64{}}
				r.loadRows(form == "separated")
				r.measureTraffic()
				r.checkRows()
				require.NoError(b, r.db.Close())
			})
		}
	}
}

func hashID(id uint64) uint64             { return rand.NewPCG(3, id).Uint64() >> 32 }
func scatterID(rank, count uint64) uint64 { return rank*2_654_435_761%count + 1 }
func scaleCount(count int64) uint64       { return uint64(scale.Divide(count)) }

func (r *freightReplay) buildRow(key []byte) []byte {
	version := r.versions[string(key)]
	if version < 0 {
		return nil
	}
	id := binary.BigEndian.Uint64(key[indexPrefixLength:])
	if r.workload == "large-updates" {
		id += uint64(version) << 40
	}
	source := rand.NewPCG(uint64(getIndexID(key))<<8+uint64(key[len(key)-1]), id)
	length := 1850 + source.Uint64()%3700
	return encodeCells(
		binary.LittleEndian.AppendUint64(nil, id), binary.LittleEndian.AppendUint64(nil, uint64(version)), binary.LittleEndian.AppendUint64(nil, hashID(id)%fullOrderCount),
		fmt.Appendf(nil, "%08X%04d", hashID(id), id%1e4), r.corpus[source.Uint64()%(uint64(len(r.corpus))-length):][:length])
}

func (r *freightReplay) loadRows(separatesRows bool) {
	phrases := []string{
		"container loaded at terminal ", "customs declaration ", "gross weight in kg ", "pallet scanned at dock ",
		"consignee reference ", "bill of lading ", "temperature log ", "seal number ", "handed to carrier ", "route segment ",
	}
	for len(r.corpus) < 16<<20 {
		r.corpus = fmt.Appendf(r.corpus, "%s%x; ", phrases[r.random.IntN(len(phrases))], r.random.Uint64())
	}
	directory, fileCount := r.TempDir(), 0
	var err error
	r.db, err = Open(filepath.Join(directory, "db"), Options{
		FS: readCountingFS{vfs.Default, &r.readBytes}, MemoryBudget: scale.Divide[int64](16 << 30), Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { r.Error(err) },
	})
	require.NoError(r, err)
	writer := NewSplitWriter(func() (string, error) {
		fileCount++
		return filepath.Join(directory, strconv.Itoa(fileCount)), nil
	})
	if writer.SeparatesRows = separatesRows; separatesRows {
		require.NoError(r, r.db.EnableSeparation(0))
	}
	for indexID := customers; indexID <= trackingEventsByOrder; indexID++ {
		for _, key := range listInitialKeys(indexID) {
			var row []byte
			if slices.Contains(tableIDs, indexID) {
				row = r.buildRow(key)
			}
			require.NoError(r, writer.Set(key, row))
		}
	}
	files, err := writer.Finish()
	require.NoError(r, err)
	var paths []string
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	require.NoError(r, r.db.Ingest(paths))
}

func listInitialKeys(indexID uint32) (keys [][]byte) {
	orderCount := scaleCount(fullOrderCount)
	for id := uint64(1); id <= orderCount && (indexID > customersByEmail || id <= orderCount/10); id++ {
		switch indexID {
		case orderLines:
			keys = append(keys, encodeRowKey(indexID, id, 1), encodeRowKey(indexID, id, 2))
		case customersByEmail, shipmentsByTrackingNumber:
			keys = append(keys, encodeRowKey(indexID, hashID(id), id, id))
		case ordersByCustomer:
			keys = append(keys, encodeRowKey(indexID, scatterID(id, orderCount/10), hashID(id), id))
		case shipmentsByOrder, trackingEventsByOrder:
			keys = append(keys, encodeRowKey(indexID, id, id))
		default:
			keys = append(keys, encodeRowKey(indexID, id))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// drawID draws a rank of the full-size database and scales it, so that a memtable absorbs the same share of the updates.
func (r *freightReplay) drawID(fullCount int64) uint64 {
	if r.workload != "skewed" {
		return 1 + r.random.Uint64N(scaleCount(fullCount))
	}
	return scatterID(scaleCount(int64(rand.NewZipf(r.random, 1.1, 50, uint64(fullCount-1)).Uint64())), scaleCount(fullCount))
}

func (r *freightReplay) changeRow(key []byte, version int64) {
	before := r.buildRow(key)
	r.versions[string(key)] = version
	require.NoError(r, r.output.Replace(key, before, r.buildRow(key)))
}

func (r *freightReplay) updateRow(key []byte) { r.changeRow(key, r.versions[string(key)]+1) }

func (r *freightReplay) insertRow(key []byte, indexKeys ...[]byte) {
	require.NoError(r, r.output.Replace(key, nil, r.buildRow(key)))
	for _, indexKey := range indexKeys {
		require.NoError(r, r.output.Set(indexKey, nil))
	}
}

func (r *freightReplay) writeTransaction(id uint64) {
	orderID := r.drawID(fullOrderCount)
	switch percentile := r.random.IntN(100); {
	case r.workload == "small-updates" || r.workload == "large-updates":
		r.updateRow(encodeRowKey([]uint32{orders, shipments, trackingEvents}[percentile%3], orderID))
		return
	case percentile < 15:
		customerID := r.drawID(fullOrderCount / 10)
		orderID = id
		r.updateRow(encodeRowKey(customers, customerID))
		r.insertRow(encodeRowKey(orders, id), encodeRowKey(ordersByCustomer, customerID, hashID(id), id))
		for line := range 1 + r.random.Uint64N(3) {
			r.insertRow(encodeRowKey(orderLines, id, line+1))
		}
	case percentile < 30:
		r.updateRow(encodeRowKey(orders, orderID))
		r.insertRow(encodeRowKey(shipments, id), encodeRowKey(shipmentsByTrackingNumber, hashID(id), id, id), encodeRowKey(shipmentsByOrder, orderID, id))
	case percentile < 35:
		r.updateRow(encodeRowKey(orders, orderID))
		r.changeRow(encodeRowKey(orderLines, orderID, 2), -1)
	default:
		r.updateRow(encodeRowKey(shipments, orderID))
	}
	r.insertRow(encodeRowKey(trackingEvents, id), encodeRowKey(trackingEventsByOrder, orderID, id))
}

// waitForCompactions models a disk that keeps up.
func (r *freightReplay) waitForCompactions() {
	if r.db.shapes.changeCount.Load() == r.shapeChangeCount { // The statistics are too slow for each transaction.
		return
	}
	for r.shapeChangeCount = r.db.shapes.changeCount.Load(); r.db.GetStatistics().RunningCompactionCount > 0; {
		time.Sleep(time.Millisecond)
	}
}

func (r *freightReplay) measureTraffic() {
	halfCount := scaleCount(transactionsPerHour * *simulatedHourCount / 2)
	var writtenBytes uint64
	for number := range 2 * halfCount {
		if number == halfCount {
			writtenBytes = r.db.GetStatistics().WrittenBytes
			r.readBytes.Store(0)
		}
		batch := r.db.NewBatch(16 << 10)
		r.output = r.db.NewRowWriter(batch)
		r.output.Compresses = true
		if r.writeTransaction(scaleCount(fullOrderCount) + 1 + number); number%10 == 0 {
			require.NoError(r, batch.Set([]byte("\x01position"), binary.BigEndian.AppendUint64(nil, number)))
		}
		require.NoError(r, r.db.Commit(batch))
		r.waitForCompactions()
	}
	after, divisor := r.db.GetStatistics(), float64(fullOrderCount)/float64(scaleCount(fullOrderCount))
	paths, err := r.db.ListTablePaths()
	require.NoError(r, err)
	r.ReportMetric(float64((after.WrittenBytes-writtenBytes)/halfCount), "written-B/tx")
	r.ReportMetric(float64(r.readBytes.Load()/halfCount), "read-B/tx")
	r.ReportMetric(float64(after.TableBytes)*divisor/1e9, "stored-GB")
	r.ReportMetric(float64(len(paths)), "files")
	r.ReportMetric(float64(after.ReadAmplification), "sorted-runs")
}

func (r *freightReplay) checkRows() {
	for _, indexID := range tableIDs {
		iterator, err := r.db.NewIterator(encodeRowKey(indexID), encodeRowKey(indexID+1))
		require.NoError(r, err)
		for iterator.Next() {
			if !bytes.Equal(iterator.Value(), r.buildRow(iterator.Key())) {
				r.Fatalf("key %x has another row than was written; error: %v", iterator.Key(), iterator.Err())
			}
		}
		require.NoError(r, iterator.Close())
	}
}

// readCountingFS adds the bytes that are read to byteCount.
type readCountingFS struct {
	vfs.FS
	byteCount *atomic.Uint64
}

type readCountingFile struct {
	vfs.File
	byteCount *atomic.Uint64
}

func (fs readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return readCountingFile{file, fs.byteCount}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.byteCount.Add(uint64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}
