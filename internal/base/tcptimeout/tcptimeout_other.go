//go:build !linux

package tcptimeout

import "time"

// LimitRetransmission needs TCP_USER_TIMEOUT. Without it, the kernel's default applies.
func LimitRetransmission(uintptr, time.Duration) {}
