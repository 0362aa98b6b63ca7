package witness

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootTime returns the present wall-clock time minus the time since the boot, suspensions included.
func readBootTime() (bootTime time.Time, isKnown bool) {
	// A delay between the two clocks' readings would look like a step.
	for {
		var uptime unix.Timespec
		now := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
			return time.Time{}, false
		}
		if time.Since(now) < maximumClockStep/10 {
			return now.Round(0).Add(-time.Duration(uptime.Nano())), true
		}
	}
}
