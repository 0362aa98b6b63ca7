package storage

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const tracedRowCount = 2 * maxTraceLength

// openColdSnapshot returns a database whose rows are in no cache, about one in each block.
func openColdSnapshot(t *testing.T) (*DB, Snapshot) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 128 << 20, CachesRows: true, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	writer, err := NewTableWriterOn(db.filesystem, "rows.sst")
	require.NoError(t, err)
	value, random := make([]byte, 2000), rand.NewChaCha8([32]byte{})
	for number := range tracedRowCount {
		_, _ = random.Read(value)
		require.NoError(t, writer.Set(encodeNumberedKey(number), value))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, db.Ingest([]string{"rows.sst"}))
	snapshot := db.NewSnapshot()
	t.Cleanup(func() { require.NoError(t, snapshot.Close()) })
	return db, snapshot
}

// readWorkingSet does maxTraceLength lookups and scans.
func readWorkingSet(t *testing.T, reader Reader) {
	for index := range maxTraceLength {
		if index < maxTraceLength-2 {
			_, found, err := reader.Get(nil, encodeNumberedKey(index))
			require.True(t, found, err)
			continue
		}
		require.NoError(t, replayScan(reader, TracedRead{encodeNumberedKey(maxTraceLength + 100), encodeNumberedKey(tracedRowCount - 100), index%2 == 0}))
	}
}

func TestReplayOfATraceLeavesNoBlockToRead(t *testing.T) {
	_, leader := openColdSnapshot(t)
	followerDB, follower := openColdSnapshot(t)
	require.Zero(t, leader.TakeReadTrace(0))
	readWorkingSet(t, leader)
	trace := leader.TakeReadTrace(0)
	require.Len(t, trace.Reads, maxTraceLength)
	require.Empty(t, leader.TakeReadTrace(trace.Number).Reads)

	_, err := trace.Replay(t.Context(), follower, rate.NewLimiter(rate.Inf, 0))
	require.NoError(t, err)
	expectedMissCount := followerDB.GetStatistics().BlockCacheMissCount
	require.Greater(t, expectedMissCount, int64(maxTraceLength/16))
	readWorkingSet(t, follower)
	require.Equal(t, expectedMissCount, followerDB.GetStatistics().BlockCacheMissCount)
}

// diskReader counts each lookup as a miss of the page cache.
type diskReader struct{ Reader }

func (diskReader) Get(dst, _ []byte) ([]byte, bool, error) {
	diskReads.missCount.Add(1)
	return dst, false, nil
}

func TestReplayIsColdOnlyIfItReadsMoreFromTheDiskThanTheTrace(t *testing.T) {
	const readCount, burst = 100, 1000
	for diskReadCount, expected := range map[uint64]bool{0: true, readCount / 2: true, readCount: false} {
		limiter := rate.NewLimiter(1e-9, burst)
		isCold, err := ReadTrace{Reads: make([]TracedRead, readCount), DiskReadCount: diskReadCount}.Replay(t.Context(), diskReader{}, limiter)
		require.NoError(t, err)
		require.Equal(t, expected, isCold, "diskReadCount = %d", diskReadCount)
		require.InDelta(t, burst-readCount, limiter.Tokens(), 0.1)
	}
}
