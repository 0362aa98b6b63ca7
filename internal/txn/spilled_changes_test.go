package txn

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func listLoggedRows(t *testing.T, store changeStore) (rows []logentry.RowChange) {
	require.NoError(t, store.visitRows(func(chunk []logentry.RowChange) error {
		rows = append(rows, chunk...)
		return nil
	}))
	return rows
}

func listFrozenChanges(store changeStore) (changes []change) {
	frozen := store.freeze()
	defer frozen.close()
	lower, upper := rowcodec.IndexBounds(1)
	cursor := frozen.openCursor(lower, upper, false)
	for key, isFound := cursor.Seek(nil); isFound; key, isFound = cursor.Next() {
		value, _ := cursor.Read()
		changes = append(changes, change{key, value})
	}
	return changes
}

func TestSpilledChangesEqualThoseInMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var expected, actual changeSet
	addRow := func(number uint32) {
		row := logentry.RowChange{TableID: 1, Key: binary.BigEndian.AppendUint32(rowcodec.IndexPrefix(1), number)}
		if row.Before, _ = findChange(expected.store, row.Key); row.Before == nil || random.IntN(3) > 0 {
			row.After = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(rowChunkSize/16))
		}
		expected.add(row, len(row.After))
		actual.add(row, len(row.After))
	}
	addRow(0)
	directory := filepath.Join(t.TempDir(), "spill")
	spilled, err := spillChanges(actual.store.(*memoryChanges), directory, minimumSpillMemory)
	require.NoError(t, err)
	defer spilled.close()
	actual.store = spilled
	for number := uint32(1); number < 3000; number++ {
		switch draw := random.IntN(400); {
		case draw < 1:
			require.Equal(t, listFrozenChanges(expected.store), listFrozenChanges(actual.store))
		case draw < 5:
			count := max(expected.count-random.IntN(100), 0)
			expected.truncate(count)
			actual.truncate(count)
		case draw < 15:
			addRow(number - min(number, 1+random.Uint32N(80)))
		default:
			addRow(number)
		}
	}
	require.Equal(t, expected.size, actual.size)
	require.Equal(t, listLoggedRows(t, expected.store), listLoggedRows(t, actual.store))
	require.Equal(t, listFrozenChanges(expected.store), listFrozenChanges(actual.store))

	content, err := os.ReadFile(filepath.Join(directory, "changes"))
	require.NoError(t, err)
	copy(content[100:], "corrupt")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "changes"), content, 0o600))
	require.ErrorIs(t, spilled.visitRows(func([]logentry.RowChange) error { return nil }), errSpillFailed)
}
