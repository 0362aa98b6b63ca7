package storage_test

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestVisitTablesDecompressesRows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.sst")
	expected := rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, 1)}, rowcodec.Row{make([]byte, 4000)})
	writer, err := storage.NewTableWriter(path)
	require.NoError(t, err)
	require.NoError(t, (&storage.RowWriter{Output: writer, Compresses: true}).Set(rowcodec.IndexPrefix(1), expected))
	require.NoError(t, writer.Close())
	var actual []byte
	require.NoError(t, storage.VisitTables(vfs.Default, []string{path}, nil, nil, func(_, value []byte) error {
		actual = append(actual, value...)
		return nil
	}))
	require.Equal(t, expected, actual)
}
