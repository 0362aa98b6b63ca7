package binlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/rowcodec"
)

func TestRowIDsOfEveryOperationRoundTrip(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 2)), NewEncoder(1)
	encoder.Begin(getTestGTID(1), time.Unix(1, 0))
	var expected, actual []uint64
	for _, images := range [][2]rowcodec.Row{{nil, buildRow(1, "")}, {buildRow(1, ""), buildRow(2, "")}, {buildRow(2, ""), nil}} {
		for id, count := uint64(0), 0; count < 3000; count++ {
			if id++; random.IntN(3) == 0 {
				id = 1 + random.Uint64N(1<<random.IntN(60))
			}
			encoder.AddKeylessRow(testTable, id, images[0], images[1], true)
			expected = append(expected, id)
		}
	}
	transaction, err := newTestReader(1<<20, encoder.Commit(LogicalClock{}, 0)).Next()
	require.NoError(t, err)
	var decoder RowsDecoder
	for _, event := range transaction.RowsEvents {
		require.NoError(t, decoder.Reset(&event, testTable))
		for ids := event.RowIDs(); ; actual = append(actual, ids.Next()) {
			hasRow, err := decoder.Next()
			if require.NoError(t, err); !hasRow {
				break
			}
		}
	}
	require.Equal(t, expected, actual)
}
