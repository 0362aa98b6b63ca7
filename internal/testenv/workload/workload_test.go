package workload

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestRowsHaveTheStatedSizeAndCompressibility(t *testing.T) {
	dataset := NewDataset(1, 4<<20)
	var content []byte
	for _, table := range tables {
		for r := range dataset.iterateInitialRows(table) {
			content = append(content, strings.Join(dataset.formatValues(r, 0), "")...)
		}
	}
	require.InEpsilon(t, AverageRowBytes, int64(len(content))/dataset.RowCount(), 0.03)

	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(32<<10))
	require.NoError(t, err)
	require.InDelta(t, 3, float64(len(content))/float64(len(encoder.EncodeAll(content, nil))), 0.5)
}

func TestTransactionKeysAreSkewed(t *testing.T) {
	dataset := NewDataset(1, 2<<30)
	const transactionCount = 20_000
	counts := map[rowKey]int{}
	highestCount := 0
	for id := range int64(transactionCount) {
		key := dataset.buildTransaction(dataset.FirstTransactionID() + id).incremented
		counts[key]++
		highestCount = max(highestCount, counts[key])
	}
	require.Greater(t, float64(highestCount), 100*transactionCount/float64(dataset.orderCount))
}

func TestCheckCommittedComparesOutcomesWithPresence(t *testing.T) {
	history := History{{ID: 1, Outcome: Acknowledged}, {ID: 2, Outcome: Rejected, Err: errors.New("1290")}, {ID: 3, Outcome: Unknown}}
	require.NoError(t, history.CheckCommitted([]int64{1}))
	require.NoError(t, history.CheckCommitted([]int64{1, 3}))
	require.ErrorContains(t, history.CheckCommitted([]int64{3}), "transaction 1 is missing")
	require.ErrorContains(t, history.CheckCommitted([]int64{1, 2}), "transaction 2 is present")
	require.ErrorContains(t, history.CheckCommitted([]int64{1, 4}), "no client sent")
}

func TestFindLongestGapIgnoresUnacknowledgedTransactions(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	history := History{{Outcome: Acknowledged, End: at(1)}, {Outcome: Rejected, End: at(4)}, {Outcome: Acknowledged, End: at(8)}}
	require.Equal(t, 7*time.Second, history.FindLongestGap(at(0), at(10)))
	require.Equal(t, 12*time.Second, history.FindLongestGap(at(0), at(20)))
}
