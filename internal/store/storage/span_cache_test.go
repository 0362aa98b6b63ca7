package storage

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// drawNestedKey returns one of few keys, many of which are prefixes of each other.
func drawNestedKey(random *rand.Rand) []byte {
	key := []byte{FirstDataByte, 0, 0, 0, byte(1 + random.IntN(2))}
	for range 1 + random.IntN(6) {
		key = append(key, []byte{0, 1, 0xFF}[random.IntN(3)])
	}
	if random.IntN(10) == 0 {
		key = append(key, make([]byte, maxWatchedLength)...)
	}
	return key
}

func writeNestedKey(t *testing.T, db *DB, random *rand.Rand) {
	key, value, batch := drawNestedKey(random), fmt.Append(nil, random.Uint64()), db.NewBatch(0)
	switch permille := random.IntN(1000); {
	case permille < 5:
		writer, err := NewTableWriterOn(db.filesystem, "ingested.sst")
		require.NoError(t, err)
		require.NoError(t, writer.Set(key, value))
		require.NoError(t, writer.Close())
		require.NoError(t, db.Ingest([]string{"ingested.sst"}))
	case permille < 10:
		require.NoError(t, batch.DeleteRange(key, rowcodec.AppendPrefixEnd(nil, key)))
	case permille < 30:
		require.NoError(t, batch.Set(key, make([]byte, random.IntN(2*maxSpanSize))))
	case permille < 50:
		row := rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, 1)}, rowcodec.Row{bytes.Repeat(value, 100)})
		require.NoError(t, (&RowWriter{Output: batch, Compresses: true}).Set(key, row))
	case permille < 300:
		require.NoError(t, batch.Delete(key))
	default:
		require.NoError(t, batch.Set(key, value[:random.IntN(len(value))]))
	}
	require.NoError(t, db.Commit(batch))
}

// compareSpanScan makes the same random moves through reader and without the row cache. It reports whether the cache served all of them.
func compareSpanScan(t *testing.T, random *rand.Rand, snapshot Snapshot, reader Reader) (isHit bool) {
	lower, reverse := drawNestedKey(random), random.IntN(3) == 0
	upper := rowcodec.AppendPrefixEnd(nil, lower)
	if random.IntN(10) == 0 {
		upper = drawNestedKey(random)
	}
	expected, expectedError := snapshot.openIterator(lower, upper, reverse)
	actual, err := OpenIterator(reader, lower, upper, reverse)
	if !assert.NoError(t, expectedError) || !assert.NoError(t, err) {
		return false
	}
	for moveCount, isValid := 1<<random.IntN(9), true; moveCount > 0 && (isValid || random.IntN(2) == 0) && !t.Failed(); moveCount-- {
		move := Iterator.Next
		if random.IntN(12) == 0 {
			key := [][]byte{lower, upper, drawNestedKey(random), append(bytes.Clone(lower), 1)}[random.IntN(4)]
			move = func(iterator Iterator) bool { return iterator.Seek(key) }
		}
		if isValid = move(expected); move(actual) != isValid {
			t.Errorf("span %x, reverse %t: expected validity %t", lower, reverse, isValid)
		} else if isValid && (!bytes.Equal(expected.Key(), actual.Key()) || !bytes.Equal(expected.Value(), actual.Value())) {
			t.Errorf("span %x, reverse %t: expected %x = %.20q, actual %x = %.20q", lower, reverse, expected.Key(), expected.Value(), actual.Key(), actual.Value())
		}
	}
	span, isCacheable := actual.(*spanIterator)
	isHit = isCacheable && span.uncached == nil && len(span.offsets) > 0
	assert.NoError(t, expected.Close())
	assert.NoError(t, actual.Close())
	return isHit
}

func TestCachedSpansEqualUncachedOnesInEverySnapshot(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 8 << 20, CachesRows: true, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	var readers sync.WaitGroup
	var hitCount atomic.Int64
	var snapshots []Snapshot
	random, slots := rand.New(rand.NewPCG(1, 1)), make(chan struct{}, 4)
	for step := range 1500 {
		writeNestedKey(t, db, random)
		snapshots = append(snapshots, db.NewSnapshot())
		snapshot := snapshots[max(0, step-random.IntN(2)*random.IntN(40))]
		slots <- struct{}{}
		readers.Go(func() {
			pool, random := NewIteratorPool(&snapshot), rand.New(rand.NewPCG(2, uint64(step)))
			for range 12 {
				if compareSpanScan(t, random, snapshot, []Reader{snapshot, pool}[step%2]) {
					hitCount.Add(1)
				}
			}
			assert.NoError(t, pool.Close())
			<-slots
		})
	}
	readers.Wait()
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
	require.Greater(t, hitCount.Load(), int64(100))
	require.NoError(t, db.Close())
}
