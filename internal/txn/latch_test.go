package txn

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatchExcludesAndWakesEveryWaiter(t *testing.T) {
	const workerCount, roundCount = 16, 500
	l, total := newLatch(), 0
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for round := range roundCount {
				l.Lock()
				previous := total
				if round%100 == 0 {
					// The others stop spinning and park.
					time.Sleep(time.Millisecond)
				}
				total = previous + 1
				l.Unlock()
			}
		})
	}
	workers.Wait()
	require.Equal(t, workerCount*roundCount, total)
}
