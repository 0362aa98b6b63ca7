package source

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsFollowTheFasterTransport(t *testing.T) {
	var l link
	random := rand.New(rand.NewPCG(1, 1))
	// Each read takes up to a half longer by chance, and those of the second table take ten times as long.
	measureShare := func(speedup float64, allowsCompression bool) float64 {
		const readCount = 2000
		compressedCount := 0
		for range readCount {
			tableID := random.Uint32N(2)
			read := timedRead{l.selectsCompression(), 8 << 20, time.Duration(1e8 * (1 + random.Float64()/2) * float64(1+9*tableID))}
			if read.isCompressed {
				read.duration, compressedCount = time.Duration(float64(read.duration)/speedup), compressedCount+1
			}
			l.addRead(tableID, read, allowsCompression)
		}
		return float64(compressedCount) / readCount
	}
	require.Less(t, measureShare(1, true), 0.03)
	require.False(t, l.prefersCompression())
	require.Greater(t, measureShare(3, true), 0.9)
	require.True(t, l.prefersCompression())
	require.Less(t, measureShare(0.5, true), 0.1)
	require.Less(t, measureShare(3, false), 0.03)
}
