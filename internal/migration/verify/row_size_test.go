package verify

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestClusterRowsCorrectOnlyAnEstimateThatIsFarTooLow(t *testing.T) {
	const rowBytes, estimatedRowCount = 1000, 1_000_000
	db, err := storage.Open("db", storage.Options{FS: vfs.NewMem(), MemoryBudget: 16 << 20, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	defer db.Close()
	table, emptyTable := &catalog.Table{Primary: &catalog.Index{ID: 7}}, &catalog.Table{Primary: &catalog.Index{ID: 8}}
	batch := db.NewBatch(0)
	for id := range uint64(100) {
		require.NoError(t, batch.Set(rowcodec.AppendRowIDKey(nil, table, id), make([]byte, rowBytes)))
	}
	require.NoError(t, db.Commit(batch))
	for _, c := range []struct {
		table             *catalog.Table
		estimatedRowBytes int64
		expected          float64
	}{{table, 24, rowBytes}, {table, 600, 0}, {table, 5000, 0}, {emptyTable, 0, 0}} {
		target := &scan.Target{Table: c.table, Ranges: []scan.Range{{}}, EstimatedRows: estimatedRowCount, EstimatedBytes: c.estimatedRowBytes * estimatedRowCount}
		require.NoError(t, correctRowSize(db, target))
		require.Equal(t, c.expected, target.RowBytes, "%+v", c)
	}
}
