package load

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestStreamedUpdatesDoNotRewriteLoadedLargeCells(t *testing.T) {
	const rowCount, cellSize = 200, 4000
	epoch, tables := startWithTables(t, "id INT PRIMARY KEY, version INT, content BLOB, KEY (version)")
	table, machine := tables[0], epoch.Machine()
	inserts := &logentry.Transaction{Origin: logentry.OriginSource, HasExactBeforeImages: true}
	updates := new(*inserts)
	for id := range int64(rowCount) {
		row := rowcodec.Row{rowcodec.AppendInt(nil, &table.Columns[0].Type, id*7919%rowCount), make([]byte, 4), make([]byte, cellSize)}
		_, _ = rand.Read(row[2])
		change := logentry.RowChange{TableID: table.ID, Key: rowcodec.AppendPrimaryKey(nil, table, row), After: rowcodec.AppendRow(nil, table, row)}
		inserts.Rows = append(inserts.Rows, change)
		if row[1][0]++; id%50 == 0 {
			row[2][0]++
		}
		change.Before, change.After = change.After, rowcodec.AppendRow(nil, table, row)
		updates.Rows = append(updates.Rows, change)
	}
	var writtenBytes []uint64
	for _, transaction := range []*logentry.Transaction{inserts, updates} {
		require.NoError(t, epoch.Commit(t.Context(), transaction))
		require.NoError(t, machine.Flush())
		writtenBytes = append(writtenBytes, machine.GetStatistics().WrittenBytes)
	}
	require.Less(t, writtenBytes[1]-writtenBytes[0], uint64(rowCount*cellSize/10))
	view := machine.View()
	defer view.Close()
	for _, change := range updates.Rows {
		actual, _, err := view.Get(nil, change.Key)
		require.NoError(t, err)
		require.Equal(t, change.After, actual)
	}
}
