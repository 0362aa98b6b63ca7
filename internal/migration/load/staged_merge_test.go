package load

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

// stagedTable loads and changes the rows of one table, and remembers them.
type stagedTable struct {
	*testing.T
	*loader
	table  *catalog.Table
	random *rand.Rand
	// rows is indexed by id, and has nil for a deleted row.
	rows []rowcodec.Row
}

func (s *stagedTable) generateRow(id int) rowcodec.Row {
	// Long keys fill many blocks, and few values make a changed entry return.
	name := fmt.Appendf(nil, "%x%0200d", s.random.IntN(40), 0)
	if s.random.IntN(20) == 0 {
		name = nil
	}
	return rowcodec.Row{rowcodec.AppendInt(nil, &s.table.Columns[0].Type, int64(id)), name, fmt.Appendf(nil, "%05d%0200d", id, s.random.IntN(2))}
}

func (s *stagedTable) loadRows(rowCount int, stagesIndexes bool) {
	c := newChunk(s.epoch, s.table, true)
	defer c.close()
	c.stagesIndexes = stagesIndexes
	c.covered = &scan.Range{Lower: scan.NewBound(s.table, s.generateRow(len(s.rows))), Upper: scan.NewBound(s.table, s.generateRow(len(s.rows)+rowCount))}
	for range rowCount {
		row := s.generateRow(len(s.rows))
		s.rows = append(s.rows, row)
		require.NoError(s, c.addRow(rowcodec.AppendPrimaryKey(nil, s.table, row), row))
	}
	require.NoError(s, c.finish())
	c.files, c.replicationError = s.epoch.ReplicateOutput(s.Context(), c.sortedRows)
	require.NoError(s, s.commitGroups(s.Context(), []*chunk{c}, nil))
}

func (s *stagedTable) changeRows() {
	var transaction logentry.Transaction
	for range 300 {
		id := s.random.IntN(len(s.rows))
		after := s.generateRow(id)
		change := logentry.RowChange{TableID: s.table.ID, Key: rowcodec.AppendPrimaryKey(nil, s.table, after)}
		if s.rows[id] != nil {
			change.Before = rowcodec.AppendRow(nil, s.table, s.rows[id])
		}
		if s.rows[id] = nil; change.Before == nil || s.random.IntN(3) > 0 {
			s.rows[id], change.After = after, rowcodec.AppendRow(nil, s.table, after)
		}
		transaction.Rows = append(transaction.Rows, change)
	}
	require.NoError(s, s.epoch.Commit(s.Context(), &transaction))
}

// mergeRanges also requires that a follower can derive the step.
func (s *stagedTable) mergeRanges(index *catalog.Index) (isMerged bool) {
	record, err := readStagedIndexRecord(s.epoch.State(), index.ID)
	require.NoError(s, err)
	step := &mergeStep{IndexID: index.ID, Record: record, RangeBytes: 1 + s.random.IntN(16<<10)}
	parameters, err := json.Marshal(indexDerivation{Step: step})
	require.NoError(s, err)
	_, err = DeriveIndexFiles(s.Context(), s.epoch.Machine(), parameters, nil, s.epoch.NewFilePath)
	require.NoError(s, err)
	isMerged, err = commitMergeStep(s.Context(), s.epoch, step)
	require.NoError(s, err)
	return isMerged
}

func (s *stagedTable) requireEntries(index *catalog.Index) {
	var expected, actual []string
	for _, row := range s.rows {
		if row != nil {
			key, value := rowcodec.AppendIndexEntry(nil, s.table, index, row, rowcodec.AppendPrimaryKey(nil, s.table, row))
			expected = append(expected, string(key)+string(value))
		}
	}
	slices.Sort(expected)
	view := s.epoch.Machine().View()
	defer view.Close()
	entries, err := view.NewIterator(rowcodec.IndexBounds(index.ID))
	require.NoError(s, err)
	for entries.Next() {
		actual = append(actual, string(entries.Key())+string(entries.Value()))
	}
	require.NoError(s, entries.Close())
	require.True(s, slices.Equal(expected, actual), "index %s: expected %d entries, actual %d", index.Name, len(expected), len(actual))
}

func TestMergedIndexesHaveExactlyTheEntriesOfTheRows(t *testing.T) {
	for seed := range uint64(2) {
		epoch, tables := startWithTables(t, "id INT PRIMARY KEY, name VARBINARY(300), code VARBINARY(300), KEY (name, code), KEY (name DESC, code), UNIQUE KEY (code)")
		s := &stagedTable{T: t, loader: &loader{epoch: epoch, options: Options{Logger: slog.New(slog.DiscardHandler)}}, table: tables[0], random: rand.New(rand.NewPCG(seed, 1))}
		// With an odd seed, the indexes also get entries before they are staged and while they are merged.
		loadsUnstagedRows := seed%2 == 1
		for runIndex := range 6 {
			s.loadRows(1000, runIndex > 0 || !loadsUnstagedRows)
			s.changeRows()
		}
		for _, index := range s.table.Indexes {
			require.True(t, commit.IsStagedIndex(epoch.State(), index.ID))
			stepCount := 1
			for ; !s.mergeRanges(index); stepCount++ {
				if s.changeRows(); loadsUnstagedRows {
					s.loadRows(400, false)
				}
			}
			require.Greater(t, stepCount, 1)
			s.changeRows()
			s.requireEntries(index)
		}
	}
}

func TestStagedEntriesEndWithTheirMergeOrTheirTable(t *testing.T) {
	epoch, tables := startWithTables(t, "id INT PRIMARY KEY, name VARBINARY(300), code VARBINARY(300), KEY (name, code)")
	s := &stagedTable{T: t, loader: &loader{epoch: epoch, options: Options{Logger: slog.New(slog.DiscardHandler)}}, table: tables[0], random: rand.New(rand.NewPCG(1, 1))}
	s.loadRows(5000, true)
	s.changeRows()
	countBlocks := func() (count int) {
		view, prefix := epoch.Machine().View(), rowcodec.StagedRunPrefix(s.table.Indexes[0].ID, 1)
		defer view.Close()
		blocks, err := view.NewIterator(prefix, rowcodec.AppendPrefixEnd(nil, prefix))
		require.NoError(t, err)
		for ; blocks.Next(); count++ {
		}
		require.NoError(t, blocks.Close())
		return count
	}
	blockCount := countBlocks()
	record, err := readStagedIndexRecord(epoch.State(), s.table.Indexes[0].ID)
	require.NoError(t, err)
	_, err = commitMergeStep(t.Context(), epoch, &mergeStep{IndexID: s.table.Indexes[0].ID, Record: record, RangeBytes: 8 << 10})
	require.NoError(t, err)
	require.Equal(t, blockCount-rangesPerMergeStep, countBlocks(), "each range has one block")
	_, err = discardTable(t.Context(), epoch, s.table, false)
	require.NoError(t, err)
	require.False(t, commit.IsStagedIndex(epoch.State(), s.table.Indexes[0].ID))
	s.rows = nil
	s.requireEntries(s.table.Indexes[0])
}
