package commit_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestRowsOfEntriesAndFilesAreSeparatedAndCompressed(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	row := rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, 1)}, rowcodec.Row{make([]byte, 4000)})
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Writes: []logentry.Write{{Key: getKey(1), Value: row}}}))
	files, err := epoch.WriteFiles(t.Context(), func(output storage.Writer) error { return output.Set(getKey(2), row) })
	require.NoError(t, err)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Files: files}))

	view := node.Machine.View()
	iterator, err := view.NewIterator(getKey(0), getKey(9))
	require.NoError(t, err)
	for range 2 {
		require.True(t, iterator.Next())
		require.True(t, rowcodec.IsSeparatedRow(iterator.StoredValue()))
		require.Equal(t, row, iterator.Value())
	}
	require.NoError(t, iterator.Close())
	iterator, err = view.NewIterator(storage.GetLargeCellBound(getKey(0)), storage.GetLargeCellBound(getKey(9)))
	require.NoError(t, err)
	for range 2 {
		require.True(t, iterator.Next())
		require.True(t, rowcodec.IsCompressedRow(iterator.StoredValue()))
	}
	require.NoError(t, iterator.Close())
	require.NoError(t, storage.VisitKeys(view.Reader, slices.All([][]byte{getKey(1), getKey(2)}), func(_ int, value []byte, _ bool) bool {
		require.Equal(t, row, value)
		return true
	}))
	view.Close()
}
