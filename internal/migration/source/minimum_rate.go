package source

import "time"

// DefaultMinimumRate, in bytes of rows per second, costs a source from a fiftieth of a core for wide rows to a seventh for JSON.
const DefaultMinimumRate = 4e6

// minimumRate tracks whether the reads of about the last second have reached a rate.
type minimumRate struct {
	bytesPerSecond float64
	// surplusBytes is what was read above the rate until updateTime. It stays within one second's bytes of zero.
	surplusBytes float64
	updateTime   time.Time
	// totalBytes is all that was read.
	totalBytes int64
}

func (m *minimumRate) addBytes(byteCount int64) {
	now := time.Now()
	surplusBytes := max(m.surplusBytes-m.bytesPerSecond*now.Sub(m.updateTime).Seconds(), -m.bytesPerSecond)
	m.surplusBytes, m.updateTime = min(surplusBytes+float64(byteCount), m.bytesPerSecond), now
	m.totalBytes += byteCount
}

func (m *minimumRate) isMissed() bool {
	m.addBytes(0)
	return m.surplusBytes < 0
}

// SetMinimumRate sets the bytes per second that this process reads from a server whatever its application's health. Zero selects the default.
func SetMinimumRate(config Config, bytesPerSecond int64) {
	t := getUsage(config).throttle
	t.update(func() {
		if t.minimumRate.bytesPerSecond = float64(bytesPerSecond); bytesPerSecond == 0 {
			t.minimumRate.bytesPerSecond = DefaultMinimumRate
		}
	})
}
