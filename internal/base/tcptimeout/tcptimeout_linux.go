// Package tcptimeout bounds the time for which a TCP connection retransmits data.
package tcptimeout

import (
	"time"

	"golang.org/x/sys/unix"
)

// LimitRetransmission ends the connection of descriptor once sent data has been unacknowledged for timeout.
// Keepalive does not apply in that state, and the kernel's default is about 15 minutes.
func LimitRetransmission(descriptor uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
