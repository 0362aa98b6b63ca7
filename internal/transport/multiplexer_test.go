package transport

import (
	"bytes"
	"io"
	"net"
	"regexp"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestMultiplexedStreamsAreIndependent(t *testing.T) {
	dialed, accepted := net.Pipe()
	dialer, acceptor := NewMultiplexer(dialed, true), NewMultiplexer(accepted, false)
	defer dialer.Close()
	openPair := func() (near, far net.Conn) {
		near, err := dialer.Open()
		require.NoError(t, err)
		far, err = acceptor.Accept()
		require.NoError(t, err)
		return near, far
	}
	stalled, _ := openPair()
	results := make(chan error)
	for _, transfer := range []func([]byte) (int, error){stalled.Read, stalled.Write} {
		go func() {
			_, err := transfer(make([]byte, 8*maximumBatchSize))
			results <- err
		}()
	}
	near, far := openPair()
	go func() { _, _ = near.Write(make([]byte, 8*maximumBatchSize)) }()
	_, err := io.CopyN(io.Discard, far, 8*maximumBatchSize)
	require.NoError(t, err, "a stream that nobody reads delays no other")

	require.NoError(t, stalled.Close())
	require.Error(t, <-results)
	require.Error(t, <-results)
	require.NoError(t, acceptor.Close())
	_, err = near.Read(make([]byte, 1))
	require.Error(t, err)
}

func TestOnlyABusyConnectionWithALongRoundTripDelaysWrites(t *testing.T) {
	const microsecond = time.Microsecond
	for _, c := range []struct{ roundTripTime, timeBetweenWrites, expected time.Duration }{
		{0, microsecond, 0},
		{200 * microsecond, microsecond, 0},
		{2000 * microsecond, 1000 * microsecond, 0},
		{2000 * microsecond, 100 * microsecond, 500 * microsecond},
		{80_000 * microsecond, 100 * microsecond, maximumBatchInterval},
	} {
		require.Equal(t, c.expected, computeBatchInterval(c.roundTripTime, c.timeBetweenWrites), "%+v", c)
	}
}

// simulatedNetwork describes each direction of a connection, in the virtual time of synctest.
type simulatedNetwork struct {
	delay          time.Duration
	bytesPerSecond int
}

// relayBytes buffers without a practical limit, so that a ping waits behind all data that was sent before it.
func (n simulatedNetwork) relayBytes(source, destination net.Conn) {
	type packet struct {
		data        []byte
		arrivalTime time.Time
	}
	packets := make(chan packet, 1<<16)
	defer close(packets)
	go func() {
		for received := range packets {
			time.Sleep(time.Until(received.arrivalTime))
			time.Sleep(time.Duration(len(received.data)) * time.Second / time.Duration(n.bytesPerSecond))
			_, _ = destination.Write(received.data)
		}
	}()
	for buffer := make([]byte, 4096); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:count]), time.Now().Add(n.delay)}
	}
}

// transferBytes sends size bytes on each of streamCount streams at once, and returns the virtual duration.
func (n simulatedNetwork) transferBytes(t *testing.T, streamCount, size int) time.Duration {
	dialed, dialerRelay := net.Pipe()
	accepted, acceptorRelay := net.Pipe()
	go n.relayBytes(dialerRelay, acceptorRelay)
	go n.relayBytes(acceptorRelay, dialerRelay)
	defer time.Sleep(time.Hour) // The relays finish.
	dialer, acceptor := NewMultiplexer(dialed, true), NewMultiplexer(accepted, false)
	defer dialer.Close()
	defer acceptor.Close()
	startTime, results := time.Now(), make(chan error, streamCount)
	for range streamCount {
		stream, err := dialer.Open()
		require.NoError(t, err)
		go func() { _, _ = stream.Write(make([]byte, size)) }()
		peerStream, err := acceptor.Accept()
		require.NoError(t, err)
		go func() {
			_, err := io.CopyN(io.Discard, peerStream, int64(size))
			results <- err
		}()
	}
	for range streamCount {
		require.NoError(t, <-results)
	}
	require.False(t, dialer.IsClosed() || acceptor.IsClosed())
	return time.Since(startTime)
}

func TestWindowGrowsWithTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simulatedNetwork{delay: 40 * time.Millisecond, bytesPerSecond: 1 << 30}
		roundTripCount := int(network.transferBytes(t, 1, 128*initialWindowSize) / (2 * network.delay))
		require.Less(t, roundTripCount, 32)
	})
}

func TestSlowConnectionStaysOpenWhileBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duration := simulatedNetwork{bytesPerSecond: 10_000}.transferBytes(t, 4, 2*initialWindowSize)
		require.Greater(t, duration, 10*maximumSilentIntervals*pingInterval)
	})
}

func TestStreamCountIsNotLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { simulatedNetwork{bytesPerSecond: 1 << 30}.transferBytes(t, 10_000, 1) })
}

func TestSilentPeerClosesStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, _ := net.Pipe()
		stream, err := NewMultiplexer(dialed, true).Open()
		require.NoError(t, err)
		startTime := time.Now()
		_, err = stream.Read(make([]byte, 1))
		require.Error(t, err)
		require.Equal(t, maximumSilentIntervals*pingInterval, time.Since(startTime))
	})
}

// blockedCloseConn blocks in Close until unblocked is closed.
type blockedCloseConn struct {
	net.Conn
	unblocked chan struct{}
}

func (c blockedCloseConn) Close() error {
	<-c.unblocked
	return c.Conn.Close()
}

func TestReaderDoesNotSpinWhileMultiplexerCloses(t *testing.T) {
	dialed, _ := net.Pipe()
	connection := blockedCloseConn{dialed, make(chan struct{})}
	defer close(connection.unblocked)
	dialer := NewMultiplexer(connection, true)
	stream, err := dialer.Open()
	require.NoError(t, err)
	go dialer.Close()
	<-dialer.CloseChan()
	go func() { _, _ = stream.Read(make([]byte, 1)) }()
	blockedReader, stacks := regexp.MustCompile(`\[select[^\n]*\n[^\n]*\(\*Stream\)\.Read`), make([]byte, 1<<20)
	require.Eventually(t, func() bool { return blockedReader.Match(stacks[:runtime.Stack(stacks, true)]) }, time.Minute, time.Millisecond)
}

func TestWindowGrowthIsBoundedAndReleased(t *testing.T) {
	budget := semaphore.NewWeighted(initialWindowSize)
	first, second := &windowReservation{budget: budget}, &windowReservation{budget: budget}
	require.NoError(t, first.ReserveMemory(2*initialWindowSize, 0))
	require.NoError(t, second.ReserveMemory(initialWindowSize, 0), "a stream opens without budget")
	require.ErrorIs(t, second.ReserveMemory(1, 0), errWindowCannotGrow)
	first.Done()
	first.Done()
	require.ErrorIs(t, first.ReserveMemory(1, 0), errWindowCannotGrow)
	require.NoError(t, second.ReserveMemory(initialWindowSize, 0))
	require.ErrorIs(t, second.ReserveMemory(1, 0), errWindowCannotGrow)
}

func TestMultiplexerWithoutStreamIDsServesItsStreamsAndThenCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, accepted := net.Pipe()
		dialer, acceptor := NewMultiplexer(dialed, true), NewMultiplexer(accepted, false)
		defer acceptor.Close()
		dialer.openCount.Store(maximumOpenCount - 1)
		require.True(t, dialer.IsUsable())
		near, err := dialer.Open()
		require.NoError(t, err)
		far, err := acceptor.Accept()
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.False(t, dialer.IsUsable())
		require.False(t, dialer.IsClosed())
		require.NoError(t, near.Close())
		require.NoError(t, far.Close())
		time.Sleep(time.Minute)
		require.True(t, dialer.IsClosed())
	})
}
