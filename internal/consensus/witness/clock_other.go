//go:build !linux

package witness

import "time"

func readBootTime() (bootTime time.Time, isKnown bool) { return time.Time{}, false }
