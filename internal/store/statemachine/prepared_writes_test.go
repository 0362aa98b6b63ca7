package statemachine_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestPreparedWritesGiveTheStateOfAnUnpreparedApply(t *testing.T) {
	s, random := newScript(t, 11, 30), rand.New(rand.NewPCG(11, 1))
	for range 60 {
		transactions := make([]*logentry.Transaction, 1+random.IntN(5))
		for position := range transactions {
			transaction := &logentry.Transaction{Conditions: logentry.Conditions{NoTables: random.IntN(4) == 0}}
			for range random.IntN(6) {
				value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(3))
				transaction.Writes = append(transaction.Writes, logentry.Write{Key: getKey(3, random.IntN(8)), Value: value, Delete: random.IntN(4) == 0})
				transaction.Rows = append(transaction.Rows, logentry.RowChange{Key: getKey(3, random.IntN(8)), After: [][]byte{nil, value}[random.IntN(2)]})
			}
			if random.IntN(10) == 0 {
				transaction.DeleteSpans = []logentry.Span{{Start: getKey(3, 2), End: getKey(3, 6)}}
			}
			transactions[position] = transaction
		}
		s.entries = append(s.entries, newEntry(t, uint64(len(s.entries)+1), transactions...))
	}
	expected, actual := openMachine(t, s.cloneFS(), statemachine.Options{}), openMachine(t, s.cloneFS(), statemachine.Options{})
	defer expected.Close()
	defer actual.Close()
	preparedCount := 0
	for entries := range slices.Chunk(s.entries, 1) {
		entry := &entries[0]
		if len(entry.Data) > 0 {
			entry.Data[0] = logentry.NewestFormatVersion
		}
		require.NoError(t, expected.Apply(entries))
		if entry.StoredWrites = actual.PrepareWrites(entry.Data); entry.StoredWrites != nil {
			preparedCount++
		}
		require.NoError(t, actual.Apply(entries))
		require.Equal(t, computeHash(t, expected), computeHash(t, actual), "entry %d", entry.Index)
	}
	require.Greater(t, preparedCount, 50)
	require.Positive(t, actual.RejectedCount())
}
