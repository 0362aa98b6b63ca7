package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const retransmissionTimeoutMilliseconds = 3000

// limitRetransmission ends a connection whose data stays unacknowledged. After a
// long partition TCP's backoff would otherwise delay the first message by minutes.
func limitRetransmission(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, retransmissionTimeoutMilliseconds)
	})
}
