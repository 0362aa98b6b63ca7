package load

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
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

func TestStreamDeletesLargeCellsOfRowsThatShrinkOrAreDeleted(t *testing.T) {
	epoch, tables := startWithTables(t, "id INT PRIMARY KEY, content BLOB")
	table := tables[0]
	var rows []logentry.RowChange
	// A size of -1 deletes the row.
	for _, cellSizes := range [][]int{{2000, 2000, 2000, 10}, {-1, 10, 2000, 20}} {
		for id, cellSize := range cellSizes {
			row := rowcodec.Row{rowcodec.AppendInt(nil, &table.Columns[0].Type, int64(id)), make([]byte, max(cellSize, 0))}
			if id == len(rows) {
				rows = append(rows, logentry.RowChange{TableID: table.ID, Key: rowcodec.AppendPrimaryKey(nil, table, row)})
			}
			if rows[id].Before, rows[id].After = rows[id].After, rowcodec.AppendRow(nil, table, row); cellSize < 0 {
				rows[id].After = nil
			}
		}
		require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Origin: logentry.OriginSource, HasExactBeforeImages: true, Rows: rows}))
	}
	view := epoch.Machine().View()
	defer view.Close()
	for id, row := range rows {
		_, hasLargeCells, err := view.Get(nil, storage.GetLargeCellBound(row.Key))
		require.NoError(t, err)
		require.Equal(t, id == 2, hasLargeCells, "row %d", id)
	}
}
