package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestBlockCacheShrinksWhileTheLiveHeapNearsItsLimit(t *testing.T) {
	limiter := cacheLimiter{cache: pebble.NewCache(400), release: func() {}}
	defer limiter.cache.Unref()
	for _, step := range []struct{ cycleCount, liveBytes, expectedBytes int64 }{
		{1, 800, 0}, {2, 900, 100}, {3, 900, 100}, {4, 800, 100}, {5, 2000, 200}, {7, 750, 150}, {9, 100, 0},
	} {
		limiter.adjustReservation(heapSample{step.cycleCount, step.liveBytes, 1000})
		require.Equal(t, step.expectedBytes, limiter.reservedBytes, "cycle %d", step.cycleCount)
	}
	require.Positive(t, readHeapSample().limitBytes)
}
