package source

// ThrottleStatus explains why this process reads a server no faster. It is immutable.
type ThrottleStatus struct {
	// IsAtMinimumRate means that the application is slower than tolerated, and only the minimum rate keeps the reads going.
	IsAtMinimumRate       bool    `json:"at_minimum_rate"`
	BytesPerSecond        float64 `json:"bytes_per_second"`
	MinimumBytesPerSecond float64 `json:"min_bytes_per_second"`
	ReadLimit             float64 `json:"read_limit"`
	// LatencyRatio and RateRatio compare the application's statements with those during pauses of the reads.
	LatencyRatio float64 `json:"application_latency_ratio"`
	RateRatio    float64 `json:"application_rate_ratio"`
}

// GetThrottleStatus returns the status of the last few seconds, or nil unless reads wait to protect the server's application.
func GetThrottleStatus(config Config) *ThrottleStatus { return getUsage(config).throttle.getStatus() }

func (t *healthThrottle) getStatus() *ThrottleStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.status
}

// describeRecentIntervals needs the mutex.
func (t *healthThrottle) describeRecentIntervals() *ThrottleStatus {
	status := &ThrottleStatus{MinimumBytesPerSecond: t.minimumRate.bytesPerSecond, ReadLimit: t.limit, LatencyRatio: 1}
	var activities []activity
	var limitingCount, unhealthyCount int
	for _, interval := range t.recent {
		activities = append(activities, interval.activity)
		status.BytesPerSecond += interval.bytesPerSecond / float64(len(t.recent))
		if interval.isLimiting {
			limitingCount++
		}
		if !interval.isHealthy {
			unhealthyCount++
		}
	}
	if unhealthyCount == 0 || 2*limitingCount < len(t.recent) {
		return nil
	}
	median := computeMedianActivity(activities)
	status.RateRatio = median.computeRateRatio(t.baseline)
	status.IsAtMinimumRate = 2*unhealthyCount > len(t.recent) && status.BytesPerSecond < 1.5*status.MinimumBytesPerSecond
	if expectedCount := status.RateRatio * t.baseline.meanCount; expectedCount > 0 {
		status.LatencyRatio = median.meanCount / expectedCount
	}
	return status
}
