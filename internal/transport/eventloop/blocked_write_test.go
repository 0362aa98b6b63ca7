package eventloop

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWriteThatMustWaitIsReported(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, received := NewSocket(accepted), make(chan []byte, 1)
	socket.BeforeBlockedWrite = func() { t.Error("the socket's buffer had room") }
	first, second := bytes.Repeat([]byte{1}, minObservedWriteSize), bytes.Repeat([]byte{2, 3, 4}, 16<<20)
	_, err = socket.Write(first)
	require.NoError(t, err)
	// Nothing reads until the report.
	socket.BeforeBlockedWrite = func() {
		go func() {
			content, _ := io.ReadAll(client)
			received <- content
		}()
	}
	_, err = socket.Write(second)
	require.NoError(t, err)
	require.NoError(t, socket.Close())
	require.True(t, bytes.Equal(append(first, second...), receiveValue(t, received)))
}
