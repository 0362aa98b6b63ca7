package bulk

import (
	"sync"
	"time"
)

const (
	// A link has spare capacity if it could carry all stored files requiredCapacityRatio times. A member also relays most of them.
	requiredCapacityRatio = 3
	// minimumMeasuredBytes keeps a short burst of a slow link from counting as its capacity.
	minimumMeasuredBytes = 2 << 20
	usageWindowDuration  = 30 * time.Second
)

// linkUsage compares the rate at which files are stored, derived ones included, with that of the fastest recent download.
// See journal/load-node-cost.md.
type linkUsage struct {
	mutex             sync.Mutex
	previous, current usageWindow
}

type usageWindow struct {
	startTime          time.Time
	storedBytes        int64
	peakBytesPerSecond float64
}

// advanceWindows needs the mutex.
func (u *linkUsage) advanceWindows(now time.Time) {
	empty := usageWindow{startTime: now}
	if age := now.Sub(u.current.startTime); age >= 2*usageWindowDuration {
		u.previous, u.current = empty, empty
	} else if age >= usageWindowDuration {
		u.previous, u.current = u.current, empty
	}
}

// recordFile adds a file that was stored at now. downloadDuration is zero for a derived one.
func (u *linkUsage) recordFile(size int64, downloadDuration time.Duration, now time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.advanceWindows(now)
	if u.current.storedBytes += size; size >= minimumMeasuredBytes && downloadDuration > 0 {
		u.current.peakBytesPerSecond = max(u.current.peakBytesPerSecond, float64(size)/downloadDuration.Seconds())
	}
}

func (u *linkUsage) hasSpareCapacity(now time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.advanceWindows(now)
	capacityBytes := max(u.previous.peakBytesPerSecond, u.current.peakBytesPerSecond) * now.Sub(u.previous.startTime).Seconds()
	return capacityBytes > requiredCapacityRatio*float64(u.previous.storedBytes+u.current.storedBytes)
}
