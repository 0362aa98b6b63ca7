package offload

import (
	"time"

	"github.com/transload/transload/internal/base/failpoint"
)

// A timer fires late when every processor is busy, whether with this process, with others, or because of a quota.
// So its delay shows the shortage that neither the processor time nor the number of processors does.
const (
	pressureSampleInterval = 10 * time.Millisecond
	pressureWindow         = 250 * time.Millisecond
	// busyDelay is the mean delay in a window from which the node counts as busy for busyDuration. An idle node has about 0.5 ms.
	busyDelay    = 2 * time.Millisecond
	busyDuration = 3 * time.Second
	// saturatedWindowCount busy windows in a row show that offloading does not suffice.
	saturatedWindowCount = 4
)

// pressure tracks whether this process waits for processors.
type pressure struct {
	windowStartTime time.Time
	sampleCount     int
	totalDelay      time.Duration
	// busyWindowCount is the number of busy windows in a row, and busyTime the end of the last busy one.
	busyWindowCount int
	busyTime        time.Time
}

// addSample records the delay of a timer, and reports whether a window has ended.
func (p *pressure) addSample(now time.Time, delay time.Duration) bool {
	if p.sampleCount == 0 {
		p.windowStartTime = now.Add(-delay - pressureSampleInterval)
	}
	if p.sampleCount, p.totalDelay = p.sampleCount+1, p.totalDelay+delay; now.Sub(p.windowStartTime) < pressureWindow {
		return false
	}
	if p.totalDelay >= busyDelay*time.Duration(p.sampleCount) {
		p.busyWindowCount, p.busyTime = p.busyWindowCount+1, now
	} else {
		p.busyWindowCount = 0
	}
	p.sampleCount, p.totalDelay = 0, 0
	return true
}

func (p *pressure) isBusy(now time.Time) bool {
	return now.Sub(p.busyTime) < busyDuration || IsForced()
}

// IsForced reports whether a test has all decoding offloaded, whatever its cost.
func IsForced() bool { return failpoint.IsArmed("offload-always") }

func (p *pressure) isSaturated() bool { return p.busyWindowCount >= saturatedWindowCount }
