package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var sourceLimitedSample = readSample{connectionCount: 1, bytesPerSecond: 200e6, waitShare: 0.95, backlogSeconds: 60}

func TestProbeStartsOnlyIfTheSourceLimitsALongBacklog(t *testing.T) {
	require.True(t, new(connectionPolicy).shouldStartProbe(sourceLimitedSample))
	for name, change := range map[string]func(*readSample){
		"limited by the cluster": func(sample *readSample) { sample.waitShare = 0.5 },
		"short backlog":          func(sample *readSample) { sample.backlogSeconds = 1 },
		"fast link":              func(sample *readSample) { sample.bytesPerSecond = 700e6 },
	} {
		sample := sourceLimitedSample
		change(&sample)
		require.False(t, new(connectionPolicy).shouldStartProbe(sample), name)
	}
}

func TestWithdrawnProbesBecomeRare(t *testing.T) {
	var policy connectionPolicy
	var delays []int
	for _, intervalCount := range []int{6, 6, 6, 6, 6, 6, 6, 6, 100, 6} {
		policy.finishProbe(&probe{intervalCount: intervalCount})
		delay := 0
		for !policy.shouldStartProbe(sourceLimitedSample) {
			delay++
		}
		delays = append(delays, delay)
	}
	require.Equal(t, []int{5, 10, 20, 40, 80, 160, 300, 300, 0, 5}, delays)
}

func TestProbeLastsWhileItIsFasterAndHarmless(t *testing.T) {
	for name, test := range map[string]struct {
		rates []float64
		// health has a minus sign for each unhealthy interval.
		health         string
		expectedCounts []int
	}{
		"faster":             {[]float64{0, 2, 2, 2, 2, 2, 2}, "+++++++", []int{4, 4, 4, 4, 4, 4, 4}},
		"short pause":        {[]float64{0, 2, 2, 2, 2, 0, 0}, "+++++++", []int{4, 4, 4, 4, 4, 4, 4}},
		"not faster":         {[]float64{0, 1, 1, 1, 1, 1}, "++++++", []int{4, 4, 4, 4, 4, 1}},
		"isolated slowdowns": {[]float64{2, 2, 2, 2}, "-+-+", []int{4, 4, 4, 4}},
		"two are harmless":   {[]float64{2, 2, 2, 2}, "--++", []int{4, 2, 2, 2}},
		"saturated source":   {[]float64{2, 2, 2, 2}, "----", []int{4, 2, 2, 1}},
	} {
		running, count := probe{singleRate: 1}, automaticConnectionCount
		var actual []int
		for index, rate := range test.rates {
			count, _ = running.selectConnectionCount(readSample{connectionCount: count, bytesPerSecond: rate}, test.health[index] == '+')
			actual = append(actual, count)
		}
		require.Equal(t, test.expectedCounts, actual, name)
	}
}
