package storage

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"
)

func TestCompactionWithoutDiskSpaceIsNoFailure(t *testing.T) {
	var hasSpace atomic.Bool
	filesystem, listOpenFiles := vfstest.WithOpenFileTracking(vfs.NewMem())
	db, err := Open("db", Options{FS: filesystem, MemoryBudget: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HasCompactionSpace: hasSpace.Load, OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	rows, deletions, random, value := db.NewBatch(0), db.NewBatch(0), rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for i := range 40000 {
		_, _ = random.Read(value)
		require.NoError(t, rows.Set(fmt.Appendf(nil, "%05d", i), value))
		require.NoError(t, deletions.Delete(fmt.Appendf(nil, "%05d", i/2*2)))
	}
	require.NoError(t, db.Commit(rows))
	require.NoError(t, db.Flush())
	require.NoError(t, db.Commit(deletions))
	require.NoError(t, db.ReclaimSpace(t.Context()))
	require.Greater(t, db.GetStatistics().TableBytes, int64(8e6))
	hasSpace.Store(true)
	require.NoError(t, db.ReclaimSpace(t.Context()))
	require.InDelta(t, 4.2e6, db.GetStatistics().TableBytes, 0.3e6)

	// An open file keeps its disk space after its removal.
	var openFiles strings.Builder
	require.NoError(t, db.Close())
	listOpenFiles(&openFiles)
	require.Empty(t, openFiles.String())
}

func TestSnapshotThatPreventsACompactionCountsAsObsoleteData(t *testing.T) {
	db, err := Open("db", Options{FS: vfs.NewMem(), MemoryBudget: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HasCompactionSpace: func() bool { return false }, OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	rows, random, value := db.NewBatch(0), rand.NewChaCha8([32]byte{}), make([]byte, 200)
	for i := range 40000 {
		_, _ = random.Read(value)
		require.NoError(t, rows.Set(fmt.Appendf(nil, "%05d", i), value))
	}
	require.NoError(t, db.Commit(rows))
	require.NoError(t, db.Flush())
	snapshot, drop := db.NewSnapshot(), db.NewBatch(0)
	require.NoError(t, drop.DeleteRange([]byte("0"), []byte("9")))
	require.NoError(t, db.Commit(drop))
	require.NoError(t, db.ReclaimSpace(t.Context()))
	pinnedBytes := db.GetStatistics().ObsoleteBytes
	require.NoError(t, snapshot.Close())
	require.Greater(t, pinnedBytes, int64(8e6))
	require.NoError(t, db.ReclaimSpace(t.Context()))
	require.Less(t, db.GetStatistics().TableBytes, int64(1e5))
	require.Zero(t, db.unreclaimedBytes.Load())
}
