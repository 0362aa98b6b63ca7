package storage

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBulkLoadDefersCompactionsUpToALimit(t *testing.T) {
	for _, runCount := range []int{maximumDeferredRunCount, maximumSmallRunCount} {
		filesystem := vfs.NewMem()
		db, err := Open("db", Options{FS: filesystem, MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
		require.NoError(t, err)
		for run := range runCount {
			writer, err := NewTableWriterOn(filesystem, "run.sst")
			require.NoError(t, err)
			for key := range 10 {
				require.NoError(t, writer.Set(fmt.Appendf(nil, "%d-%d", key, run), nil))
			}
			require.NoError(t, writer.Close())
			db.DeferCompactions()
			require.NoError(t, db.Ingest([]string{"run.sst"}))
		}
		require.Equal(t, runCount, db.GetStatistics().ReadAmplification)
		if runCount < maximumSmallRunCount {
			db.ResumeCompactions()
		} else {
			db.DeferCompactions()
		}
		require.Eventually(t, func() bool { return db.GetStatistics().ReadAmplification < 10 }, time.Minute, time.Millisecond)
		require.NoError(t, db.Close())
	}
}
