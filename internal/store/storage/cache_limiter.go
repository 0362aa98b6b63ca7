package storage

import (
	"context"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/transload/transload/internal/base/poll"
)

const (
	heapPollInterval = 100 * time.Millisecond
	// The live heap should leave 1/garbageDivisor of Go's memory limit. With less, collections run almost continuously.
	garbageDivisor = 5
)

// heapSample describes the heap after the last collection.
type heapSample struct{ cycleCount, liveBytes, limitBytes int64 }

func readHeapSample() heapSample {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return heapSample{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
}

// cacheLimiter shrinks a block cache, by up to half, while the rest of the process needs the memory.
type cacheLimiter struct {
	cache         *pebble.Cache
	reservedBytes int64
	release       func()
	// nextCycle is the first collection that has started after the last change of reservedBytes.
	nextCycle int64
}

func (l *cacheLimiter) adjustReservation(heap heapSample) {
	excessBytes := heap.liveBytes - (heap.limitBytes - heap.limitBytes/garbageDivisor)
	reservedBytes := min(max(0, l.reservedBytes+excessBytes), l.cache.MaxSize()/2)
	if heap.cycleCount < l.nextCycle || reservedBytes == l.reservedBytes {
		return
	}
	l.release()
	l.reservedBytes, l.release, l.nextCycle = reservedBytes, l.cache.Reserve(int(reservedBytes)), heap.cycleCount+2
}

// startCacheLimiter returns a function that must be called before cache is freed.
func startCacheLimiter(cache *pebble.Cache) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		limiter := cacheLimiter{cache: cache, release: func() {}}
		for poll.Sleep(ctx, heapPollInterval) == nil {
			limiter.adjustReservation(readHeapSample())
		}
		limiter.release()
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}
