package scan

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

var errSampleComplete = errors.New("the sample is complete")

// RateSample is how fast a Run has read some targets.
type RateSample struct {
	// BytesPerSecond counts each row as the EstimatedBytes of its target divided by the EstimatedRows.
	BytesPerSecond float64
	// ValueByteRatio is the size of the values divided by those bytes.
	ValueByteRatio float64
}

// SampleRate reads and discards rows of targets, in that order, as a load would beside the source's application. It stops after
// duration, and ignores the first third of it. It takes no lock that delays a write. The result is zero if no row arrives.
func SampleRate(ctx context.Context, config source.Config, targets []*Target, duration time.Duration) (RateSample, error) {
	snapshot, err := source.OpenSnapshot(ctx, config, source.SnapshotOptions{
		ConnectionCount: GetDefaultConnectionCount(), AdaptsCompression: true, WaitsForBaseline: true, IsApproximate: true,
	})
	if err != nil {
		return RateSample{}, err
	}
	defer snapshot.Close()
	jobs, rowBytesByTable := make([]*Job, len(targets)), map[*catalog.Table]int64{}
	for i, target := range targets {
		jobs[i], rowBytesByTable[target.Table] = &Job{Targets: []*Target{target}}, int64(math.Ceil(target.estimateRowBytes()))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, duration, errSampleComplete)
	defer cancel()
	var estimatedBytes, valueBytes atomic.Int64
	type reading struct {
		time  time.Time
		bytes int64
	}
	var first atomic.Pointer[reading]
	first.Store(&reading{time: time.Now()})
	defer time.AfterFunc(duration/3, func() { first.Store(&reading{time.Now(), estimatedBytes.Load()}) }).Stop()
	startTime := time.Now()
	err = Run(ctx, snapshot, jobs, Options{Limiter: rate.NewLimiter(rate.Inf, 1)}, func(ctx context.Context, rangeQuery *RangeQuery) error {
		rowBytes := rowBytesByTable[rangeQuery.Table]
		return rangeQuery.Read(ctx, func(_ []byte, row rowcodec.Row) error {
			size := 0
			for _, value := range row {
				size += len(value)
			}
			estimatedBytes.Add(rowBytes)
			valueBytes.Add(int64(size))
			return nil
		})
	})
	start := first.Load()
	if err == nil {
		start = &reading{time: startTime}
	} else if !errors.Is(context.Cause(ctx), errSampleComplete) {
		return RateSample{}, err
	}
	return RateSample{
		BytesPerSecond: float64(estimatedBytes.Load()-start.bytes) / time.Since(start.time).Seconds(),
		ValueByteRatio: float64(valueBytes.Load()) / float64(max(1, estimatedBytes.Load())),
	}, nil
}
