package preflight

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
)

// The rates of a source that is not measured.
const (
	assumedBytesPerSecond              = 200e6
	assumedBytesPerSecondPerConnection = 40e6
)

const (
	// minimumMeasuredBytes take a few seconds to migrate at any rate.
	minimumMeasuredBytes = 64 << 20
	// The tables are divided into stratumCount strata of equal size, and a sample of each is read for stratumDuration.
	stratumCount    = 3
	stratumDuration = 1500 * time.Millisecond
	// keysPerProcessorSecond counts the rows and index entries that a load stores. It limits tables of narrow rows.
	keysPerProcessorSecond = 700e3
	// fixedDuration is that of the snapshots and the last commit. durationPerTable is that of a table's definition in both passes.
	fixedDuration    = 1500 * time.Millisecond
	durationPerTable = 3 * time.Millisecond
)

// estimateDuration returns the time for which byteCount bytes are read at bytesPerSecond, or at the operator's limit.
func (c *checker) estimateDuration(byteCount int64, bytesPerSecond float64) time.Duration {
	if c.options.MaxBytesPerSecond > 0 {
		bytesPerSecond = min(bytesPerSecond, float64(c.options.MaxBytesPerSecond))
	}
	return convertSeconds(float64(byteCount) / bytesPerSecond)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// estimateLoadDuration returns the time of a load of targets if reading them takes readDuration.
func estimateLoadDuration(targets []*scan.Target, readDuration time.Duration) time.Duration {
	var keyCount int64
	for _, target := range targets {
		keyCount += target.EstimatedRows * int64(1+len(target.Table.Indexes))
	}
	return max(readDuration, convertSeconds(float64(keyCount)/keysPerProcessorSecond/float64(runtime.GOMAXPROCS(0))))
}

// assumeReadDuration returns the time of one pass over targets at the assumed rates.
func (c *checker) assumeReadDuration(targets []*scan.Target) time.Duration {
	duration := c.estimateDuration(c.report.EstimatedBytes, assumedBytesPerSecond)
	for _, target := range targets {
		if !scan.IsOrdered(target.Table) {
			duration = max(duration, c.estimateDuration(target.EstimatedBytes, assumedBytesPerSecondPerConnection))
		}
	}
	return duration
}

// estimateTakeover sets the report's duration. It follows the other checks, since only a source without errors can be read.
func (c *checker) estimateTakeover(ctx context.Context) error {
	if len(c.targets) == 0 {
		return nil
	}
	readDuration := c.assumeReadDuration(c.targets)
	if c.options.MeasuresReadRate && c.report.EstimatedBytes >= scale.Divide[int64](minimumMeasuredBytes) && c.report.Err() == nil {
		measured, err := c.measureReadDuration(ctx)
		if err != nil && !source.IsTransient(err) {
			c.addWarning("estimate", "a sample of the rows could not be read: "+err.Error(), "repair the cause, which would also stop the load")
		}
		if c.report.IsRateMeasured = measured > 0; measured > 0 {
			readDuration = measured
		}
	}
	c.report.EstimatedSeconds = (fixedDuration + time.Duration(len(c.targets))*durationPerTable + estimateLoadDuration(c.targets, readDuration) + readDuration).Seconds()
	return context.Cause(ctx)
}

// stratum is the targets from firstIndex on, whose first rows stand for weight times 1/stratumCount of all bytes.
type stratum struct{ firstIndex, weight int }

// listStrata starts a stratum at each of the sorted targets that has the middle of 1/stratumCount of their bytes.
func listStrata(targets []*scan.Target) (strata []stratum) {
	var endBytes int64
	totalBytes := max(1, scan.SumEstimatedBytes(targets))
	coveredCount := 0
	for index, target := range targets {
		endBytes += target.EstimatedBytes
		if count := int((2*stratumCount*endBytes/totalBytes + 1) / 2); count > coveredCount {
			strata, coveredCount = append(strata, stratum{index, count - coveredCount}), count
		}
	}
	return strata
}

// measureReadDuration returns the time of one pass over the tables, or zero if a sample has failed or has no rows.
func (c *checker) measureReadDuration(ctx context.Context) (duration time.Duration, _ error) {
	sorted := slices.SortedStableFunc(slices.Values(c.targets), func(a, b *scan.Target) int { return cmp.Compare(b.EstimatedBytes, a.EstimatedBytes) })
	// A read of another engine would block the table's writers.
	sorted = slices.DeleteFunc(sorted, func(target *scan.Target) bool { return !target.Table.HasTransactionalEngine() })
	for _, selected := range listStrata(sorted) {
		var targets []*scan.Target
		for index, target := range sorted[selected.firstIndex:] {
			// One connection reads a large table without key ranges, so the other tables must not raise its rate.
			if index == 0 || selected.weight == 1 || scan.IsOrdered(sorted[selected.firstIndex].Table) {
				targets = append(targets, new(*target))
			}
		}
		sample, err := scan.SampleRate(ctx, c.options.Source, targets, time.Duration(selected.weight)*stratumDuration)
		if err != nil || sample.BytesPerSecond*sample.ValueByteRatio == 0 {
			return 0, err
		}
		// The operator's limit counts the bytes of the values.
		valueBytes := float64(c.report.EstimatedBytes) * sample.ValueByteRatio * float64(selected.weight) / stratumCount
		duration += c.estimateDuration(int64(valueBytes), sample.BytesPerSecond*sample.ValueByteRatio)
	}
	return duration, nil
}
