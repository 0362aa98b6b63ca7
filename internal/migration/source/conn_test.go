package source

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatedGreetingIsATransientError(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			_, _ = socket.Write([]byte{1, 0, 0, 0, 10})
			socket.Close()
		}
	}()
	config, err := ParseURL("mysql://root@" + listener.Addr().String())
	require.NoError(t, err)
	_, err = Connect(t.Context(), config)
	require.ErrorContains(t, err, "malformed handshake")
	require.True(t, IsTransient(err))
}
