package transport

import (
	"context"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"
	"golang.org/x/sync/semaphore"
)

const (
	pingInterval = time.Second
	// maximumSilentIntervals bounds how long a paused or partitioned peer keeps a statement waiting or a lock held.
	maximumSilentIntervals = 5
	// acceptBacklog lets all clients of a node open their streams at once, as they do after a leader change.
	acceptBacklog = 8192
	// maximumStreamFrameSize bounds the data that a short message waits behind, since yamux queues 64 frames.
	maximumStreamFrameSize = 8 << 10
	// maximumOpenCount is half of yamux's stream IDs, which it does not reuse.
	maximumOpenCount = 1 << 30
)

// Multiplexer carries many streams, each with its own flow control, on one stream of a Transport. They share packets, and
// opening one takes no round trip. It is a net.Listener for those that the peer opens. It closes, with all of its streams,
// if no byte arrives for maximumSilentIntervals.
type Multiplexer struct {
	*yamux.Session
	openCount *atomic.Int64
}

// NewMultiplexer takes over stream. isDialer must be true at exactly one end.
func NewMultiplexer(stream net.Conn, isDialer bool) Multiplexer {
	config := yamux.DefaultConfig()
	config.LogOutput, config.EnableKeepAlive = io.Discard, false
	config.AcceptBacklog, config.MaxIncomingStreams = acceptBacklog, math.MaxUint32
	config.MaxStreamWindowSize, config.MaxMessageSize = maximumWindowSize, maximumStreamFrameSize
	// This bounds only Ping, so that a response that is queued behind data does not delay the next ping.
	config.ConnectionWriteTimeout = pingInterval
	newSession, connection := yamux.Server, &monitoredConn{batchingConn: newBatchingConn(stream)}
	if isDialer {
		newSession = yamux.Client
	}
	budget := semaphore.NewWeighted(windowGrowthBudget)
	session, err := newSession(connection, config, func() (yamux.MemoryManager, error) { return &windowReservation{budget: budget}, nil })
	if err != nil {
		panic(err) // Only an invalid config is refused.
	}
	m := Multiplexer{session, new(atomic.Int64)}
	go m.sendPings(connection.batchingConn)
	go m.closeWhenSilent(connection)
	return m
}

// waitForInterval reports whether the multiplexer is still open after pingInterval.
func (m Multiplexer) waitForInterval() bool {
	select {
	case <-time.After(pingInterval):
		return true
	case <-m.CloseChan():
		return false
	}
}

// sendPings gives the peer bytes to receive, and keeps the least round trip time in connection.
func (m Multiplexer) sendPings(connection *batchingConn) {
	for isOpen := true; isOpen; isOpen = m.waitForInterval() {
		duration, err := m.Ping()
		if least := connection.roundTripTime.Load(); err == nil && (least == 0 || int64(duration) < least) {
			connection.roundTripTime.Store(int64(duration))
		}
	}
}

// closeWhenSilent counts intervals instead of measuring time, so a pause of this process is not taken for silence.
func (m Multiplexer) closeWhenSilent(connection *monitoredConn) {
	defer m.Close()
	for silentCount := 0; silentCount < maximumSilentIntervals && m.waitForInterval(); {
		if silentCount++; connection.hasReceived.Swap(false) {
			silentCount = 0
		}
	}
}

// IsUsable reports whether new streams belong on m. After maximumOpenCount of them they need another Multiplexer, and m closes with its last stream.
func (m Multiplexer) IsUsable() bool { return !m.IsClosed() && m.openCount.Load() < maximumOpenCount }

func (m Multiplexer) closeWhenUnused() {
	for m.waitForInterval() && m.NumStreams() > 0 {
	}
	m.Close()
}

// Open returns a new stream.
func (m Multiplexer) Open() (net.Conn, error) {
	if m.openCount.Add(1) == maximumOpenCount {
		go m.closeWhenUnused()
	}
	return convertStreamError(m.Session.Open(context.Background()))
}

// Accept returns the next stream that the peer has opened.
func (m Multiplexer) Accept() (net.Conn, error) { return convertStreamError(m.Session.Accept()) }

func convertStreamError(stream net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, net.ErrClosed
	}
	return stream, nil
}

// monitoredConn records the arrival of bytes.
type monitoredConn struct {
	*batchingConn
	hasReceived atomic.Bool
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	count, err := c.batchingConn.Read(buffer)
	if count > 0 {
		c.hasReceived.Store(true)
	}
	return count, err
}

// SetWriteDeadline ignores the deadline of yamux, which would close a connection that is only slow.
func (*monitoredConn) SetWriteDeadline(time.Time) error { return nil }
