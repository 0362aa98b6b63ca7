package eventloop

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = time.Minute

func startLoop(t *testing.T, stallTimeout time.Duration) *Loop {
	loop, err := newLoop(func() {}, stallTimeout)
	require.NoError(t, err)
	if loop == nil {
		t.Skip("this system has no event loop")
	}
	t.Cleanup(loop.Release)
	return loop
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value arrived within testTimeout")
	}
	return value
}

// requireBlockedTasksStart submits more tasks than the loop has workers. Each calls prepare and then blocks.
func requireBlockedTasksStart(t *testing.T, loop *Loop, prepare func()) {
	started := make(chan bool)
	for range 2*loop.processorCount + 2 {
		loop.Submit(func() {
			prepare()
			started <- true
			<-t.Context().Done()
		})
		receiveValue(t, started)
	}
}

func TestMonitorReplacesStalledWorkers(t *testing.T) {
	requireBlockedTasksStart(t, startLoop(t, defaultStallTimeout), func() {})
}

func TestReplaceWorkersNeedsNoStallTimeout(t *testing.T) {
	loop := startLoop(t, time.Hour)
	requireBlockedTasksStart(t, loop, loop.ReplaceWorkers)
}

func TestBacklogUsesEveryProcessor(t *testing.T) {
	loop, started := startLoop(t, time.Hour), make(chan bool)
	loop.Submit(slices.Repeat([]func(){func() {
		select {
		case started <- true:
		case <-t.Context().Done():
		}
		<-t.Context().Done()
	}}, (activationBacklog+1)*int(loop.processorCount))...)
	for range loop.processorCount {
		receiveValue(t, started)
	}
}

func connectSocket(t *testing.T) (socket *Socket, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket = NewSocket(accepted)
	t.Cleanup(func() { _, _ = socket.Close(), peer.Close() })
	return socket, peer
}

func TestHandlerReceivesEveryByteAndTheEndOfTheStream(t *testing.T) {
	for name, test := range map[string]struct {
		closesLocally bool
		expected      error
	}{"peer closes": {false, io.EOF}, "socket closes": {true, net.ErrClosed}} {
		t.Run(name, func(t *testing.T) {
			socket, peer := connectSocket(t)
			received, ended := make(chan byte, 1), make(chan error, 1)
			handler := func() {
				for buffer := make([]byte, 8); ; {
					switch _, err := socket.Read(buffer); {
					case err == nil:
						received <- buffer[0]
					case !errors.Is(err, ErrWouldBlock):
						ended <- err
						return
					case socket.Release():
						return
					}
				}
			}
			socket.IsNonblocking = true
			require.NoError(t, socket.Attach(startLoop(t, defaultStallTimeout), handler))
			handler()
			for index := range 2000 {
				_, err := peer.Write([]byte{byte(index)})
				require.NoError(t, err)
				require.Equal(t, byte(index), receiveValue(t, received))
			}
			if test.closesLocally {
				require.NoError(t, socket.Close())
			} else {
				require.NoError(t, peer.Close())
			}
			require.ErrorIs(t, receiveValue(t, ended), test.expected)
		})
	}
}
