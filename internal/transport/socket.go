package transport

import (
	"time"

	"github.com/transload/transload/internal/base/tcptimeout"
	"github.com/transload/transload/internal/transport/eventloop"
)

const retransmissionTimeout = 3 * time.Second

// LimitRetransmission ends a connection whose data stays unacknowledged. After a
// long partition TCP's backoff would otherwise delay the first message by minutes.
func LimitRetransmission(socket *eventloop.Socket) {
	_ = socket.Control(func(descriptor uintptr) { tcptimeout.LimitRetransmission(descriptor, retransmissionTimeout) })
}
