package executor

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPredictedKeysStayAheadOfTheScan(t *testing.T) {
	const origin, width = 1 << 40, 1000
	for _, direction := range []int64{1, -1} {
		encodeKey := func(distance int64) []byte {
			return binary.BigEndian.AppendUint64(nil, uint64(origin+direction*distance))
		}
		var predictor keyPredictor
		var end, frontier int64
		for end < 100*width {
			end += width
			for _, key := range predictor.predictKeys(encodeKey(end-width), encodeKey(end), 9*prefetchStepSize) {
				distance := (int64(binary.BigEndian.Uint64(key)) - origin) * direction
				require.Greater(t, distance, max(end, frontier))
				require.LessOrEqual(t, distance, end+prefetchDistance*width)
				frontier = distance
			}
		}
		require.Greater(t, frontier, end+(prefetchDistance-1)*width)
		require.Empty(t, predictor.predictKeys(encodeKey(end), encodeKey(end+1000*width), 9*prefetchStepSize), "after a gap")
	}
}
