package statemachine_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The leader's files omit large cells that it stores apart, so a follower that catches up in larger batches must store them so too.
func TestStoredFormOfARowDoesNotDependOnTheBatchesOfApply(t *testing.T) {
	row := rowcodec.AppendRow(nil, &catalog.Table{Columns: make([]catalog.Column, 1)}, rowcodec.Row{make([]byte, 2000)})
	var entries []logentry.Entry
	for number, version := range []byte{logentry.MinimumFormatVersion, logentry.MinimumFormatVersion, logentry.NewestFormatVersion, logentry.MinimumFormatVersion} {
		entries = append(entries, newEntry(t, uint64(number+1), &logentry.Transaction{Writes: []logentry.Write{{Key: getKey(3, number), Value: row}}}))
		entries[number].Data[0] = version
	}
	for _, batchLength := range []int{1, 3, 4} {
		machine := openMachine(t, vfs.NewMem(), statemachine.Options{})
		for batch := range slices.Chunk(entries, batchLength) {
			require.NoError(t, machine.Apply(batch))
		}
		view := machine.View()
		iterator, err := view.NewIterator(rowcodec.IndexBounds(3))
		require.NoError(t, err)
		var isSeparated []bool
		for iterator.Next() {
			isSeparated = append(isSeparated, rowcodec.IsSeparatedRow(iterator.StoredValue()))
		}
		require.NoError(t, iterator.Close())
		view.Close()
		require.NoError(t, machine.Close())
		require.Equal(t, []bool{false, false, true, true}, isSeparated, "batches of %d entries", batchLength)
	}
}
