package source

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// These bound the typical interval, so that the 99th percentile of the latency about doubles. Several reads can occupy all
	// cores that the application leaves, which raises the tail more than the mean. One read raises both alike.
	toleratedLatencyRatio, singleReadLatencyRatio = 1.5, 2
	// A stall has stallRatio times the running statements of the baseline's tail.
	stallRatio = 5
	// toleratedRunningCount absorbs the sampling error of an application that is nearly idle.
	toleratedRunningCount = 0.2
	// toleratedRateRatio protects an application whose clients wait for each reply. The snapshot and the binlog cost it some more.
	toleratedRateRatio = 0.96
)

// activity is the application's traffic on the source during some interval.
//
// By Little's law, the running statements are their rate times their latency. A statement that arrives finds as many as a sample does,
// and its latency grows with them. So the highest samples stand for the tail latency.
type activity struct {
	// meanCount is the mean number of running statements without the highest quarter of the samples, and tailCount their 90th percentile.
	meanCount, tailCount float64
	// highestTailCount is the highest tailCount of the intervals that the activity summarizes. Many sources stall without any read.
	highestTailCount    float64
	statementsPerSecond float64
	// rateError is the relative standard error of statementsPerSecond if statements arrive at random.
	rateError     float64
	roundTripTime time.Duration
}

// newActivity sorts samples, which is not empty.
func newActivity(samples []int, statementCount int64, duration time.Duration) activity {
	slices.Sort(samples)
	sum, typical, tailCount := 0, samples[:len(samples)-len(samples)/4], float64(samples[len(samples)*9/10])
	for _, sample := range typical {
		sum += sample
	}
	return activity{
		meanCount: float64(sum) / float64(len(typical)), tailCount: tailCount, highestTailCount: tailCount,
		statementsPerSecond: float64(statementCount) / duration.Seconds(), rateError: 1 / math.Sqrt(float64(max(1, statementCount))),
	}
}

// computeMedianActivity takes the lower median of each field, so that one stall of the source does not count.
func computeMedianActivity(activities []activity) activity {
	computeMedian := func(getField func(activity) float64) float64 {
		values := make([]float64, len(activities))
		for i, measured := range activities {
			values[i] = getField(measured)
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	if len(activities) == 0 {
		return activity{}
	}
	return activity{
		highestTailCount:    slices.MaxFunc(activities, func(a, b activity) int { return cmp.Compare(a.tailCount, b.tailCount) }).tailCount,
		meanCount:           computeMedian(func(a activity) float64 { return a.meanCount }),
		tailCount:           computeMedian(func(a activity) float64 { return a.tailCount }),
		statementsPerSecond: computeMedian(func(a activity) float64 { return a.statementsPerSecond }),
	}
}

func (a activity) computeRateRatio(baseline activity) float64 {
	if baseline.statementsPerSecond == 0 {
		return 1
	}
	return a.statementsPerSecond / baseline.statementsPerSecond
}

// isHealthy reports whether the application is served about as well as in baseline, which was measured without reads.
func (a activity) isHealthy(baseline activity) bool {
	return a.hasLatencyWithin(toleratedLatencyRatio, baseline)
}

// getToleratedLatencyRatio interpolates between one read and two.
func getToleratedLatencyRatio(readLimit float64) float64 {
	return singleReadLatencyRatio - (singleReadLatencyRatio-toleratedLatencyRatio)*min(max(readLimit-1, 0), 1)
}

// isIdle reports whether a has too few statements to measure their latency.
func (a activity) isIdle() bool { return a.isHealthy(activity{}) }

func (a activity) hasLatencyWithin(latencyRatio float64, baseline activity) bool {
	rateRatio := a.computeRateRatio(baseline)
	// Clients that wait for each reply lose their rate. A lower rate at the same latency is the application's own choice.
	if rateRatio < toleratedRateRatio-2*a.rateError {
		latencyRatio = min(latencyRatio, 1/toleratedRateRatio)
	}
	// A count is a whole number, so the tail has a margin of one.
	return a.meanCount <= latencyRatio*rateRatio*baseline.meanCount+toleratedRunningCount && a.tailCount <= latencyRatio*rateRatio*baseline.highestTailCount+1
}
