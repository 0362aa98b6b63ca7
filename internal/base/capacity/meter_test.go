package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEstimateOmitsStolenTimeAndSlowReadings(t *testing.T) {
	startTime := time.Now()
	readings := []reading{{startTime, 100, 1000, 500, time.Second}, {startTime.Add(10 * time.Second), 130, 1045, 515, time.Second / 128}}
	require.Equal(t, Estimate{Capacity: 6 * 128, Utilization: 0.5}, computeEstimate(readings, 8))
}

func TestMeterNeedsAFullWindow(t *testing.T) {
	var meter Meter
	for range windowLength {
		require.Zero(t, meter.Measure())
	}
	require.Positive(t, meter.Measure().Capacity)
	require.Positive(t, meter.Measure().Capacity)
	require.Len(t, meter.readings, windowLength+1)
}
