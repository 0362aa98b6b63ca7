package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

func encodeNumberedKey(number int) []byte {
	return binary.BigEndian.AppendUint64([]byte{FirstDataByte, 0, 0, 0, 1}, uint64(max(number, 0)))
}

// writeNearKey sets, deletes or ingests keys shortly before lastNumber.
func writeNearKey(t *testing.T, db *DB, random *rand.Rand, lastNumber int) {
	drawNumber := func() int { return lastNumber - random.IntN(12) }
	value := fmt.Append(nil, random.Uint64())
	if random.IntN(50) == 0 {
		writer, err := NewTableWriterOn(db.filesystem, "ingested.sst")
		require.NoError(t, err)
		require.NoError(t, writer.Set(encodeNumberedKey(drawNumber()), value))
		require.NoError(t, writer.Close())
		require.NoError(t, db.Ingest([]string{"ingested.sst"}))
		return
	}
	batch := db.NewBatch(0)
	for range 3 {
		switch number, percentile := drawNumber(), random.IntN(100); {
		case percentile < 1:
			require.NoError(t, batch.DeleteRange(encodeNumberedKey(number), encodeNumberedKey(lastNumber+1)))
		case percentile < 20:
			require.NoError(t, batch.Delete(encodeNumberedKey(number)))
		case percentile < 25:
			require.NoError(t, batch.Set(encodeNumberedKey(number), make([]byte, random.IntN(2*maxCachedValueSize))))
		case percentile < 45:
			row := rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, 1)}, rowcodec.Row{bytes.Repeat(value, 100)})
			require.NoError(t, (&RowWriter{Output: batch, Compresses: true}).Set(encodeNumberedKey(number), row))
		default:
			require.NoError(t, batch.Set(encodeNumberedKey(number), value[:random.IntN(len(value))]))
		}
	}
	require.NoError(t, db.Commit(batch))
}

func TestCachedLookupsEqualUncachedOnesInEverySnapshot(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 8 << 20, CachesRows: true, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	var readers sync.WaitGroup
	random, slots := rand.New(rand.NewPCG(1, 1)), make(chan struct{}, 8)
	for step := range 4000 {
		writeNearKey(t, db, random, step/4)
		snapshot := db.NewSnapshot()
		slots <- struct{}{}
		readers.Go(func() {
			pool := NewIteratorPool(&snapshot)
			reader := []Reader{snapshot, pool}[step%2]
			for i := 0; i < 60 && !t.Failed(); i++ {
				key := encodeNumberedKey(step/4 + 4 - i%20)
				expected, isExpected, expectedError := snapshot.pebbleReader.Get([]byte("prefix"), key)
				actual, found, err := reader.Get([]byte("prefix"), key)
				assert.Equal(t, []any{expected, isExpected, expectedError}, []any{actual, found, err}, "step %d, key %x", step, key)
			}
			assert.NoError(t, pool.Close())
			assert.NoError(t, snapshot.Close())
			<-slots
		})
	}
	readers.Wait()
	require.True(t, slices.ContainsFunc([]int{990, 991, 992, 993}, func(number int) bool { return db.rows.Load().containsKey(encodeNumberedKey(number)) }))
	require.NotEmpty(t, db.rows.Load().gaps.listGaps())
	require.NoError(t, db.Close())
}

func TestMissLoadsAdjacentRowsOnlyIntoFreeSpace(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 1 << 20, CachesRows: true, Logger: slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	const rowCount, groupSize = 1024, adjacentKeyMask + 1
	batch := db.NewBatch(0)
	for number := range rowCount {
		require.NoError(t, batch.Set(encodeNumberedKey(number), make([]byte, 2*minRingShardSize/rowCount)))
	}
	require.NoError(t, db.Commit(batch))
	snapshot, loadedGroupCount := db.NewSnapshot(), 0
	for number := 0; number < rowCount; number += groupSize {
		for isDiskActive() { // An earlier test has read from the disk.
			runtime.Gosched()
		}
		_, _, err := snapshot.Get(nil, encodeNumberedKey(number))
		require.NoError(t, err)
		if snapshot.IsCached(encodeNumberedKey(number + 1)) {
			loadedGroupCount++
		}
	}
	require.Positive(t, loadedGroupCount)
	require.Less(t, loadedGroupCount, rowCount/groupSize/2)
	require.NoError(t, snapshot.Close())
	require.NoError(t, db.Close())
}
