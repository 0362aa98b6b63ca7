package node

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus"
)

func TestBackfillReadsAtAFractionOfTheSnapshotRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 4 << 20
		n, startTime := &node{Config: Config{Consensus: consensus.Config{SnapshotBytesPerSecond: bytesPerSecond}}}, time.Now()
		content, err := io.ReadAll(pacedReader{t.Context(), bytes.NewReader(make([]byte, bytesPerSecond+binlogBurstSize)), n.newBinlogLimiter(backfillRateDivisor)})
		require.NoError(t, err)
		require.Len(t, content, bytesPerSecond+binlogBurstSize)
		require.InDelta(t, backfillRateDivisor, time.Since(startTime).Seconds(), 0.01)
	})
}
